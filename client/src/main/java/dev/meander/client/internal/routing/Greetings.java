package dev.meander.client.internal.routing;

import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import java.util.Iterator;
import java.util.function.BooleanSupplier;

/** Opens a thread's two links to every server with a ping each, a few servers at a time. */
public final class Greetings {
    private static final int AT_ONCE = 8;

    private final Peers peers;
    private final Iterator<Peer> left;
    private final BooleanSupplier wanted;

    private Greetings(Peers peers, BooleanSupplier wanted) {
        this.peers = peers;
        this.left = peers.all().toList().iterator();
        this.wanted = wanted;
    }

    /** Goes on for as long as it is wanted. */
    public static void send(Peers peers, BooleanSupplier wanted) {
        Greetings greetings = new Greetings(peers, wanted);
        for (int i = 0; i < AT_ONCE; i++) {
            greetings.next();
        }
    }

    private void next() {
        if (left.hasNext() && wanted.getAsBoolean()) {
            Peer peer = left.next();
            peers.probe(peer);
            Message.Builder ping = Message.newBuilder().setPing(Ping.getDefaultInstance());
            peers.call(peer, ping, Peers.PING_TIMEOUT_NANOS, reply -> next());
        }
    }
}
