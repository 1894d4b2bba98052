package dev.meander.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.CausalClock;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.server.base.Caller;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Ticket;
import dev.meander.server.base.VersionClock;
import dev.meander.server.gate.Gate;
import dev.meander.testkit.StillLoop;
import dev.meander.wire.Message;
import dev.meander.wire.Warmth;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
    private final Host host = new Host();
    private final VersionClock clock = new VersionClock(host);
    private final Caller caller =
            new Caller(host, 1, 1, 1, Warmth.WARM, clock, new CausalClock(host), Ticket.of("", null, 0, 0), _ -> {});
    private final ReadQueue queue =
            new ReadQueue(host, new Gate(host, new Counters(), 64 << 20), new Counters(), () -> 0, _ -> true);
    private final List<String> events = new ArrayList<>();

    @Test
    void smallRepliesAreWrittenBeforeTheNextPageIsBegun() {
        queue.submitPage(read("page", 250), caller);
        queue.submit(1, read("small", 20), caller);

        host.pass();
        assertThat(events).containsExactly("small");
        host.pass();
        assertThat(events).containsExactly("small", "page");
    }

    @Test
    void pagesKeepAFifthOfTheTimeWhenEveryPassBringsSmallReads() {
        for (int i = 0; i < 100; i++) {
            queue.submitPage(read("page", 250), caller);
        }

        for (int i = 0; i < 500; i++) {
            queue.submit(1, read("small", 100), caller);
            host.pass();
        }

        assertThat(events).filteredOn("page"::equals).hasSizeBetween(45, 50);
    }

    @Test
    void aBacklogIsBorneAsABurstButNotOnceItStands() {
        submit(3900);
        host.now += 100_000_000;
        assertThat(queue.hasRoomForLargeAnswer(host.now)).as("during a burst").isTrue();
        host.pass();
        assertThat(host.refusals).as("of a burst of 490 ms").isZero();
        assertThat(queue.hasRoomForLargeAnswer(host.now)).isTrue();

        submit(400);
        for (long end = host.now + 600_000_000; host.now < end; ) {
            int before = events.size();
            host.deferred.remove().run();
            submit(events.size() - before);
        }
        assertThat(host.refusals).as("while 40 ms stand").isZero();

        submit(600);
        host.pass();
        assertThat(host.refusals).as("once 100 ms stand").isBetween(490, 510);

        submit(1000);
        host.pass();
        assertThat(host.refusals)
                .as("and again in a lane that refusals emptied")
                .isBetween(980, 1020);
        assertThat(queue.hasRoomForLargeAnswer(host.now))
                .as("large answers keep their share")
                .isTrue();

        queue.submitPage(read("page", 250), caller);
        host.now += 60_000_000;
        assertThat(queue.hasRoomForLargeAnswer(host.now)).isFalse();
    }

    @Test
    void aBurstOfPagesRefusesNoLargeAnswer() {
        queue.submitPage(read("page", 250), caller);
        host.now += 400_000_000;
        assertThat(queue.hasRoomForLargeAnswer(host.now)).isTrue();

        host.now += 100_000_000;
        assertThat(queue.hasRoomForLargeAnswer(host.now)).isFalse();
    }

    @Test
    void aServerThatLoadsItsRangesRefusesAStandingBacklogLikeAnyOther() {
        queue.warming(host.now);
        submit(19_000);
        host.pass();
        assertThat(host.refusals).as("of a backlog of 1.9 s").isBetween(13_900, 14_000);
    }

    @Test
    void readsThatWaitedLongForRoomOnTheirLinkGoOnAtOnceAndInOrder() {
        host.writable = false;
        queue.submit(1, read("first", 20), caller);
        for (int i = 0; i < 900; i++) {
            host.now += 1_000_000;
            host.pass();
        }
        assertThat(host.lastDelayNanos).isLessThanOrEqualTo(500_000);
        queue.submit(2, read("second", 20), caller);
        host.pass();
        assertThat(events).isEmpty();

        host.writable = true;
        queue.submit(3, read("third", 20), caller);
        host.pass();
        assertThat(events).containsExactly("first", "second", "third");
        assertThat(host.refusals).isZero();
    }

    @Test
    void aReadIsRefusedWhenItsLinkStaysFull() {
        host.writable = false;
        submit(3);
        host.pass();
        host.now += 1_000_000_000;
        host.pass();
        assertThat(events).isEmpty();
        assertThat(host.refusals).isEqualTo(3);
    }

    private void submit(int reads) {
        for (int i = 0; i < reads; i++) {
            queue.submit(1, read("small", 100), caller);
        }
    }

    /** A grid's first request waits among the small reads of its range. */
    @Test
    void oneCallersGridsDelayNoOtherCallerOfTheirRange() {
        for (int i = 0; i < 64; i++) {
            queue.submit(1, read("grid", 500), caller);
        }
        queue.submit(
                1,
                read("small", 20),
                new Caller(
                        new Host(),
                        1,
                        1,
                        1,
                        Warmth.WARM,
                        clock,
                        new CausalClock(host),
                        Ticket.of("", null, 0, 0),
                        _ -> {}));
        host.pass();
        assertThat(events).contains("small");
        assertThat(events.indexOf("small")).as("grids before it").isLessThan(2);
    }

    @Test
    void aCrowdInOneRangeDoesNotDelayAnother() {
        for (int i = 0; i < 1000; i++) {
            queue.submit(1, read("crowd", 20), caller);
        }
        queue.submit(2, read("neighbour", 20), caller);
        host.pass();
        assertThat(events).hasSize(1001).element(1).isEqualTo("neighbour");
    }

    @Test
    void aCrowdCostsNoOtherCallerItsReadOfTheSameRange() {
        for (int i = 0; i < 10_000; i++) {
            queue.submit(1, read("crowd", 1000), caller);
        }
        queue.submit(
                1,
                read("calm", 20),
                new Caller(
                        new Host(),
                        2,
                        1,
                        1,
                        Warmth.WARM,
                        clock,
                        caller.causalClock(),
                        Ticket.of("", null, 0, 0),
                        _ -> {}));
        for (int i = 0; i < 10_000; i++) {
            host.pass();
        }

        assertThat(host.refusals).isPositive();
        assertThat(events).contains("calm");
    }

    @Test
    void aCancelledReadIsAnsweredButNotRun() {
        queue.submit(1, read("cancelled", 20), caller);
        queue.submit(
                2,
                read("other", 20),
                new Caller(
                        host, 2, 1, 1, Warmth.WARM, clock, caller.causalClock(), Ticket.of("", null, 0, 0), _ -> {}));
        queue.cancel(host, caller.call());
        host.pass();
        assertThat(events).containsExactly("other");
        assertThat(host.refusals).isOne();
    }

    @Test
    void readsGetThreeQuartersOfASaturatedLoop() {
        for (int i = 0; i < 1000; i++) {
            queue.submit(1, read("small", 20), caller);
        }
        host.now += 2_000_000;

        host.deferred.remove().run();

        assertThat(events).hasSize(300);
    }

    @Test
    void aReadThatThrowsFailsAlone() {
        queue.submit(
                1,
                (_, _, _) -> {
                    throw new ArrayIndexOutOfBoundsException(64);
                },
                caller);
        queue.submit(1, read("small", 20), caller);
        host.pass();
        assertThat(host.refusals).isOne();
        assertThat(events).containsExactly("small");
    }

    private Read read(String name, long micros) {
        return (_, _, _) -> {
            events.add(name);
            host.now += 1000 * micros;
            return Message.newBuilder();
        };
    }

    private static final class Host extends StillLoop implements Loop, Link {
        private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
        private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
        long now;
        int refusals;
        long lastDelayNanos;
        boolean writable = true;

        /** As in the real loop, replies are written at the end, and only a timer is sure to wait for that. */
        void pass() {
            deferred.addAll(timers);
            timers.clear();
            while (!deferred.isEmpty()) {
                deferred.remove().run();
            }
        }

        @Override
        public long nanos() {
            return now;
        }

        @Override
        public void execute(Runnable task) {
            deferred.add(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            lastDelayNanos = delayNanos;
            timers.add(task);
        }

        @Override
        public void send(Message message) {
            refusals += message.hasFailure() ? 1 : 0;
        }

        @Override
        public boolean writable() {
            return writable;
        }

        @Override
        public Access access() {
            return Access.READ;
        }

        @Override
        public void close() {}
    }
}
