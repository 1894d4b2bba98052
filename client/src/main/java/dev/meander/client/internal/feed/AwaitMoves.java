package dev.meander.client.internal.feed;

import static java.util.Objects.requireNonNull;

import dev.meander.client.internal.call.Operation;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.HomeTour;
import dev.meander.geo.Key;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Waits until the ground has followed every change that any home had logged when the wait began. */
final class AwaitMoves extends Operation {
    /** By the key at which each home started then. Homes never merge. */
    private final NavigableMap<Key, Long> highest = new TreeMap<>();

    private final Runnable then;
    private boolean first = true;
    private boolean settled;

    AwaitMoves(Scope scope, Runnable then) {
        super(scope);
        this.then = then;
    }

    @Override
    protected void advance() {
        settled = true;
        LocateRequest question =
                LocateRequest.newBuilder().setCountItems(true).setLogDone(true).build();
        new HomeTour(scope, question, this::answered, this::toured).start();
    }

    private void answered(Key home, LocateReply reply) {
        if (first) {
            highest.put(home, reply.getHighest());
        }
        settled &=
                reply.getSettled() >= requireNonNull(highest.floorEntry(home)).getValue();
    }

    private void toured() {
        first = false;
        if (settled) {
            end();
            then.run();
        } else {
            wakeBy(backOff());
        }
    }
}
