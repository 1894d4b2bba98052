package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Link;
import dev.meander.protocol.Network;
import dev.meander.wire.LeaseClaim;
import dev.meander.wire.Message;
import dev.meander.wire.QueryReply;
import dev.meander.wire.RangeDescriptor;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A client of 400 mock servers in three zones, in virtual time. Every answer is empty, and needs a witness. */
final class ManyServers implements Network {
    private static final int SERVERS = 400;
    private static final long SECOND = 1000 * MS;

    enum Trouble {
        NONE,
        /** Three replies in ten are lost, and hold up their link as in TCP. */
        LOSSY,
        /** All replies share one queue, which carries three quarters of what the searches need. */
        NARROW,
        /** The route to all servers is longer, whatever the load. */
        FAR,
        SERVER_DEAD,
        SERVER_SILENT,
        ZONE_DEAD,
        ZONE_SILENT
    }

    private final Random random = new Random(1);
    private final FakeCluster cluster = new FakeCluster(SERVERS, 1);
    final VirtualLoop loop = cluster.loop;
    private final AsyncClient client;
    private final int rate;
    Trouble trouble = Trouble.NONE;
    private long queuedUntilNanos;
    long messages;
    long farNanos;

    /** Those of the client's TCP that have waited in vain for a message to ride on. */
    long bareAcks;

    /** {@code rate} is the searches a second by which {@link Trouble#NARROW} is sized. */
    ManyServers(int rate) {
        this.rate = rate;
        Stream<Key> inner = Stream.generate(() -> FakeCluster.keyAt(degrees(), degrees()));
        List<Key> cuts = Stream.concat(Stream.of(Key.FIRST, Key.FIRST_HOME), inner.limit(10 * SERVERS))
                .sorted()
                .toList();
        for (int i = 1; i < cuts.size(); i++) {
            cluster.place(new Span(cuts.get(i - 1), cuts.get(i)), inZone(1), inZone(2), inZone(3));
        }
        client = AsyncClient.on(loop, this, ClientOptions.of("n:2"));
        loop.await(client.ready());
    }

    CompletableFuture<Answer> search() {
        return client.search(Search.circle(degrees(), degrees(), 100));
    }

    private double degrees() {
        return random.nextDouble(-60, 60);
    }

    private int inZone(int zone) {
        return zone + 3 * random.nextInt(SERVERS / 3);
    }

    private long delayNanos() {
        long delay = MS + random.nextLong(MS);
        for (long retry = 200 * MS; trouble == Trouble.LOSSY && random.nextDouble() < 0.3; retry *= 2) {
            delay += retry;
        }
        if (trouble == Trouble.NARROW) {
            queuedUntilNanos = Math.max(queuedUntilNanos, loop.nanos()) + 2 * SECOND / (3L * rate);
            delay += queuedUntilNanos - loop.nanos();
        }
        return delay + (trouble == Trouble.FAR ? farNanos : 0);
    }

    private Message reply(FakeServer server, Message request) {
        if (!request.hasQuery()) {
            server.received.clear();
            return server.handle(request);
        }
        Key key = FakeCluster.keyAt(
                request.getQuery().getLat(), request.getQuery().getLon());
        RangeDescriptor range = cluster.truth.route(key).range();
        Message.Builder reply = Message.newBuilder()
                .setCall(request.getCall())
                .setQueryReply(QueryReply.newBuilder().setWhole(true).addAnswered(range.getSpan()));
        if (!request.getNewLease()) {
            reply.setLease(LeaseClaim.newBuilder()
                    .setEndNanos(Long.MAX_VALUE / 2)
                    .addGroups(range.getMembers())
                    .addAllTokens(
                            range.getReadersList().stream().map(Ids::nodeOf).toList()));
        }
        return reply.build();
    }

    @Override
    public Link connect(String address, Link.Handler handler) {
        Link link = new MockLink(cluster.server(Integer.parseInt(address.substring(2))), handler);
        loop.schedule(delayNanos(), () -> handler.opened(link));
        return link;
    }

    @Override
    public void listen(String address, Link.Handler handler) {
        throw new UnsupportedOperationException();
    }

    private final class MockLink implements Link {
        private final FakeServer server;
        private final Handler handler;
        private long heldUntilNanos;
        private boolean closed;
        private long ackDueNanos;

        MockLink(FakeServer server, Handler handler) {
            this.server = server;
            this.handler = handler;
        }

        private boolean suffers(Trouble alone, Trouble withZone) {
            return (trouble == alone && server.id == 1) || (trouble == withZone && server.id % 3 == 1);
        }

        @Override
        public void send(Message request) {
            messages += closed ? 0 : 1;
            bareAcks -= loop.nanos() < ackDueNanos ? 1 : 0;
            ackDueNanos = 0;
            if (suffers(Trouble.SERVER_DEAD, Trouble.ZONE_DEAD)) {
                close();
            }
            if (closed || request.hasCancel() || suffers(Trouble.SERVER_SILENT, Trouble.ZONE_SILENT)) {
                return;
            }
            Message reply = reply(server, request);
            heldUntilNanos = Math.max(heldUntilNanos, loop.nanos() + delayNanos());
            loop.schedule(heldUntilNanos - loop.nanos(), () -> {
                if (!closed) {
                    boolean second = loop.nanos() < ackDueNanos;
                    bareAcks += second ? 0 : 1;
                    ackDueNanos = second ? 0 : loop.nanos() + 40 * MS;
                    handler.received(this, reply);
                }
            });
        }

        @Override
        public boolean writable() {
            return true;
        }

        @Override
        public Access access() {
            return Access.READ;
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                loop.execute(() -> handler.closed(this, "closed"));
            }
        }
    }
}
