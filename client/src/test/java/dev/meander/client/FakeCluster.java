package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Link;
import dev.meander.protocol.Network;
import dev.meander.protocol.Wire;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Servers n1, n2, ... in virtual time. At first n1 to n3 hold everything, and n1 leads. */
final class FakeCluster implements Network {

    static final long HOP_NANOS = MS / 10;

    final VirtualLoop loop;
    final FakeStore store;
    /** Where the ranges really are. */
    ClusterMap truth = new ClusterMap(1);
    /** What map requests are told. */
    ClusterMap published = new ClusterMap(2);

    long clockJumpMicros;

    /** The time that the client's clock has missed in pauses of its machine. */
    long missedNanos;

    /** Runs before any server takes a request. */
    Runnable beforeRequest = () -> {};

    /** No server takes a request before then. */
    long pauseUntilNanos;

    /** What making a request costs the client's thread. */
    long sendNanos;
    /** What every link says of a reply that is partly in. */
    long quietNanos = Long.MAX_VALUE;

    /** By the causal clock. If set, answers rest on a lease that needs a witness. */
    long leaseEndNanos;
    /** The server that answers a search has missed as much time as the client. */
    boolean searcherHasStoppedClock;

    boolean publishing = true;
    int retentionMs = 30_000;

    private final List<FakeServer> servers = new ArrayList<>();
    private final List<FakeLink> links = new ArrayList<>();
    private long generation;

    FakeCluster(int size, long seed) {
        loop = new VirtualLoop(seed);
        store = new FakeStore(loop);
        for (int id = 1; id <= size; id++) {
            servers.add(new FakeServer(this, id));
            published.learn(Server.newBuilder()
                    .setId(id)
                    .setName("n" + id)
                    .setAddress("n:" + id)
                    .build());
        }
        place(Span.GROUND, 1, 2, 3);
        place(Span.HOMES, 1, 2, 3);
    }

    static Key keyAt(double lat, double lon) {
        return new Key(Geo.cell(lat, lon), 0);
    }

    FakeServer server(int id) {
        return servers.get(id - 1);
    }

    long clockMicros() {
        return clockJumpMicros + 1_800_000_000_000_000L + loop.nanos() / 1000;
    }

    /** Makes the span a range on these servers, led by the first. Returns its id, which follows from its start. */
    long place(Span span, int... nodes) {
        Members.Builder members = Members.newBuilder();
        for (int node : nodes) {
            members.addVoters(Ids.replica(node, 0));
        }
        RangeHint hint = RangeHint.newBuilder()
                .setRange(RangeDescriptor.newBuilder()
                        .setId(1
                                + Math.floorMod(
                                        span.start().cell() * 31 + span.start().hash(), 1_000_000_007L))
                        .setSpan(Wire.of(span))
                        .setGeneration(++generation)
                        .setRetentionMs(retentionMs)
                        .setMembers(members)
                        .addAllReaders(members.getVotersList()))
                .setLeader(nodes[0])
                .setTerm(generation)
                .build();
        truth.learn(hint);
        if (publishing) {
            published.learn(hint);
        }
        return hint.getRange().getId();
    }

    /** All servers start again from copies of their disks that were made at the beginning. The items stay. */
    void restore() {
        List<Server> roster = published.servers();
        truth = new ClusterMap(3);
        published = new ClusterMap(4);
        roster.forEach(published::learn);
        generation = 0;
        place(Span.GROUND, 1, 2, 3);
        place(Span.HOMES, 1, 2, 3);
    }

    AsyncClient client() {
        return client(options -> options);
    }

    AsyncClient client(UnaryOperator<ClientOptions> change) {
        AsyncClient client = AsyncClient.on(loop, this, change.apply(ClientOptions.of("n:" + servers.size())));
        loop.await(client.ready());
        return client;
    }

    <T> List<T> read(Pages<T> pages) {
        return Stream.generate(() -> loop.await(pages.next()))
                .takeWhile(Optional::isPresent)
                .map(Optional::get)
                .toList();
    }

    MeanderException failure(CompletableFuture<?> future) {
        return catchThrowableOfType(MeanderException.class, () -> loop.await(future));
    }

    /** The requests of this kind that all servers have had. */
    List<Message> received(Message.BodyCase kind) {
        return servers.stream()
                .flatMap(server -> server.received(kind).stream())
                .toList();
    }

    void kill(int id) {
        server(id).dead = true;
        links.stream().filter(link -> link.server.id == id).forEach(FakeLink::close);
    }

    @Override
    public Link connect(String address, Link.Handler handler) {
        FakeLink link = new FakeLink(server(Integer.parseInt(address.substring(2))), handler);
        links.add(link);
        loop.schedule(2 * HOP_NANOS, () -> {
            if (link.server.dead) {
                link.close();
            } else if (!link.closed) {
                handler.opened(link);
            }
        });
        return link;
    }

    @Override
    public void listen(String address, Link.Handler handler) {
        throw new AssertionError("a client does not listen");
    }

    private final class FakeLink implements Link {
        final FakeServer server;
        final Handler handler;
        boolean closed;

        FakeLink(FakeServer server, Handler handler) {
            this.server = server;
            this.handler = handler;
        }

        @Override
        public void send(Message request) {
            loop.spend(sendNanos);
            loop.schedule(HOP_NANOS + server.delayNanos + Math.max(0, pauseUntilNanos - loop.nanos()), () -> {
                beforeRequest.run();
                Message reply = closed ? null : server.handle(request);
                loop.schedule(HOP_NANOS + server.replyDelayNanos + loop.random().nextLong(HOP_NANOS), () -> {
                    if (reply != null && !closed) {
                        handler.received(this, reply);
                    }
                });
            });
        }

        @Override
        public long quietNanos() {
            return quietNanos;
        }

        @Override
        public boolean writable() {
            return true;
        }

        @Override
        public Access access() {
            return Access.ADMIN;
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                loop.execute(() -> handler.closed(this, "connection refused"));
            }
        }
    }
}
