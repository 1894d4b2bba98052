package dev.meander.server.gate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.Arrival;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Principal;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Ticket;
import dev.meander.testkit.StillLoop;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.Ping;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.Write;
import dev.meander.wire.WriteRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A thread on which each request takes 100 µs. */
class EntranceTest extends StillLoop implements Loop {
    private static final long MS = 1_000_000;
    private static final Message.Builder QUERY = Message.newBuilder().setQuery(QueryRequest.getDefaultInstance());

    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final Entrance entrance = new Entrance(
            this,
            new Gate(this, new Counters(), 4 << 20),
            new AccessGrants(),
            UnaryOperator.identity(),
            this::serve,
            (link, _, _, _, why) -> ((Client) link).refusals.add(why));
    private final Client flood = new Client("flood");
    private long now;
    private long calls;
    private int parsed;

    @Test
    void peersAndPingsAreServedAheadOfAnyBacklog() {
        flood.send(QUERY, 1000);
        Client peer = new Client("node");

        peer.send(Message.newBuilder().setPeer(PeerBatch.getDefaultInstance()), 1);
        peer.send(Message.newBuilder().setPing(Ping.getDefaultInstance()), 1);

        assertThat(peer.served).hasSize(2);
        assertThat(flood.served).hasSizeLessThan(10);
    }

    @Test
    void aRequestWhoseTimeoutHasPassedIsRefusedUnparsed() {
        flood.send(QUERY.clone().setTimeoutMs(20), 1000);
        drain();

        assertThat(flood.served).hasSizeBetween(200, 210).hasSize(parsed);
        assertThat(flood.refusals)
                .hasSize(1000 - parsed)
                .allMatch(why -> why.getCause().equals(Wire.PAST_DEADLINE));
    }

    @Test
    void fiveTimesTooMuchKeepsTheThreadAtWorkAndTheWaitShort() {
        offer(2000, 50, () -> {});
        flood.served.clear();
        offer(1000, 50, () -> {});

        assertThat(flood.served).hasSizeBetween(9900, 10_100).allMatch(ticket -> ticket.queuedNanos() <= 50 * MS);
        assertThat(flood.refusals).allMatch(why -> why.getCause().equals(Wire.SERVER_BUSY));
    }

    @Test
    void aQuietGrantWaitsForNoBacklogOfAnotherHoweverManyLinksThatHas() {
        List<Client> links = new ArrayList<>();
        for (int i = 0; i < 64; i++) {
            links.add(new Client("flood"));
        }
        Client quiet = new Client("quiet");

        offer(2000, 0, () -> {
            links.forEach(link -> link.send(QUERY, 1));
            quiet.send(QUERY, 1);
        });

        assertThat(quiet.refusals).isEmpty();
        assertThat(quiet.served).hasSizeGreaterThan(1900).allMatch(ticket -> ticket.queuedNanos() < MS);
    }

    @Test
    void aClientThatKeepsToItsShareLosesNothingToOneOfTheSameGrantThatFloods() {
        Client modest = new Client("flood");

        offer(2000, 50, () -> modest.send(QUERY, 4));

        assertThat(modest.refusals).isEmpty();
        assertThat(flood.refusals).isNotEmpty();
    }

    @Test
    void aFullQueueRefusesTheLinkThatFilledIt() {
        Client modest = new Client("flood");
        Write large = Write.newBuilder()
                .setValue(ByteString.copyFrom(new byte[1 << 20]))
                .build();
        flood.send(QUERY, 10);
        modest.send(QUERY, 10);

        flood.send(Message.newBuilder().setWrite(WriteRequest.newBuilder().addWrites(large)), 20);

        assertThat(flood.served.size() + flood.refusals.size()).isGreaterThanOrEqualTo(30 - 5);
        assertThat(modest.refusals).isEmpty();
    }

    @Test
    void aPassBeginsOnlyAsManyWritesAsTheNextFewCanCarryOut() {
        flood.send(Message.newBuilder().setWrite(WriteRequest.getDefaultInstance()), 1000);
        now += 10 * MS;

        tasks.remove().run();

        assertThat(flood.served).hasSize(20);
    }

    @Test
    void aPassThatIsSlowForOtherReasonsBeginsMore() {
        flood.send(Message.newBuilder().setWrite(WriteRequest.getDefaultInstance()), 1000);
        now += 160 * MS;

        tasks.remove().run();

        assertThat(flood.served).hasSize(81);
    }

    @Test
    void aThreadThatSeldomGetsAProcessorStillServesWhatIsNew() {
        for (int pass = 0; pass < 20; pass++) {
            flood.served.clear();
            flood.send(QUERY, 1000);
            now += 200 * MS;
            tasks.remove().run();
        }

        assertThat(flood.served).hasSizeGreaterThan(100);
    }

    /** So many queries of the flood in each millisecond. */
    private void offer(int millis, int queries, Runnable also) {
        for (long next = now, end = now + millis * MS; now < end; ) {
            for (; next <= now; next += MS) {
                flood.send(QUERY, queries);
                also.run();
            }
            if (tasks.isEmpty()) {
                now = next;
            } else {
                tasks.remove().run();
            }
        }
    }

    private void drain() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private void serve(Link link, Message request, Ticket ticket) {
        ((Client) link).served.add(ticket);
        now += MS / 10;
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        tasks.add(task);
    }

    private final class Client implements Link {
        final List<Ticket> served = new ArrayList<>();
        final List<Failure> refusals = new ArrayList<>();
        private final Principal principal;

        Client(String grant) {
            principal = new Principal(grant, Access.GRANT, Set.of(AccessGrant.Right.READ), Set.of());
        }

        void send(Message.Builder request, int times) {
            for (int i = 0; i < times; i++) {
                Message message = request.clone().setCall(++calls).build();
                entrance.arrived(this, Arrival.peek(message.toByteArray(), () -> {
                    parsed++;
                    return message;
                }));
            }
        }

        @Override
        public void send(Message message) {}

        @Override
        public boolean writable() {
            return true;
        }

        @Override
        public Access access() {
            return Access.GRANT;
        }

        @Override
        public Principal principal() {
            return principal;
        }

        @Override
        public void close() {}
    }
}
