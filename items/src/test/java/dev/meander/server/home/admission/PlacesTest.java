package dev.meander.server.home.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that pass through several model queues, one after the other. */
class PlacesTest {
    private static final long MS = 1_000_000;

    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long now;
    private final Queue a = new Queue();
    private final Queue b = new Queue();
    private final Queue c = new Queue();

    private final class Queue {
        final Window window = new Window(() -> now, tasks::add, () -> Wire.failure(Failure.Code.OVERLOADED, ""));
        final ArrayDeque<Write> writes = new ArrayDeque<>();

        /** In a millisecond. */
        int capacity = 5;

        void run() {
            for (int i = 0; i < capacity && !writes.isEmpty(); i++) {
                window.finished(1, now);
                writes.remove().step();
            }
            if (now % (100 * MS) == 0) {
                writes.forEach(write -> write.places.leaveIfLate(now));
                window.tick(writes.isEmpty() ? 0 : now - writes.element().queuedNanos, 0, 4000 * MS, false);
            }
        }
    }

    /** The writes that take one way. */
    private final class Flow {
        final List<Queue> way;
        boolean waits = true;
        int saved;
        int refused;
        long longestNanos;

        Flow(Queue... way) {
            this.way = List.of(way);
        }

        void offer(int count) {
            for (int i = 0; i < count; i++) {
                Write write = new Write(this);
                new Asking(way.stream().map(queue -> queue.window).toList(), () -> waits, write::decided)
                        .ask(write.places, now + 3700 * MS);
            }
        }
    }

    private final class Write {
        final Flow flow;
        final Places places = new Places(() -> now);
        final long offeredNanos = now;
        long queuedNanos;
        int next;

        Write(Flow flow) {
            this.flow = flow;
        }

        void decided(Failure refusal) {
            if (refusal == null) {
                step();
            } else {
                flow.refused++;
            }
        }

        void step() {
            if (next == flow.way.size()) {
                places.doneInAll(now);
                flow.saved++;
                flow.longestNanos = Math.max(flow.longestNanos, now - offeredNanos);
                return;
            }
            if (next > 0) {
                places.doneInFirst(now);
            }
            queuedNanos = now;
            flow.way.get(next++).writes.add(this);
        }
    }

    @Test
    void writesThatCrossGoOnAfterAStall() {
        List<Flow> flows = List.of(new Flow(a, b), new Flow(b, a));
        a.capacity = b.capacity = 0;
        run(1100, () -> flows.forEach(flow -> flow.offer(2)));
        a.capacity = b.capacity = 10;
        run(3000, () -> flows.forEach(flow -> flow.offer(2)));
        run(100, () -> {});

        assertThat(flows).allMatch(flow -> flow.saved == 2 * 4100);
    }

    @Test
    void thoseThatLeaveADeadRangeTakeNothingFromTheirDestination() {
        Flow leaving = new Flow(b, a);
        Flow local = new Flow(b);
        a.capacity = 0;
        b.capacity = 10;
        run(6000, () -> {
            leaving.offer(5);
            local.offer(1);
        });

        assertThat(local.refused).isZero();
        assertThat(local.longestNanos).isLessThan(10 * MS);
    }

    @Test
    void norDoThoseThatAreBoundForOneRefuseTheWritesOfTheirOrigin() {
        Flow leaving = new Flow(a, b);
        Flow local = new Flow(b);
        a.capacity = 0;
        run(6000, () -> {
            leaving.offer(5);
            local.offer(1);
        });

        assertThat(local.refused).isZero();
        assertThat(local.longestNanos).isLessThan(500 * MS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aWriteThatNeedsSeveralFullWindowsGetsItsShareAndKeepsThemShort(int seed) {
        Random random = new Random(seed);
        List<Flow> own = List.of(new Flow(a), new Flow(b), new Flow(c));
        List<Flow> shared = List.of(new Flow(a, b), new Flow(b, a), new Flow(c, b, a));
        Runnable load = () -> {
            own.forEach(flow -> flow.offer(random.nextInt(16)));
            shared.forEach(flow -> flow.offer(random.nextInt(10) == 0 ? 1 : 0));
        };
        run(6000, load);
        Stream.concat(own.stream(), shared.stream()).forEach(flow -> flow.longestNanos = flow.saved = flow.refused = 0);
        run(10_000, load);

        assertThat(own).allSatisfy(flow -> {
            assertThat(flow.saved).isGreaterThan(40_000);
            assertThat(flow.longestNanos).isLessThan(1000 * MS);
        });
        assertThat(shared).allSatisfy(flow -> {
            assertThat(flow.saved).isGreaterThan(flow.refused / 2);
            assertThat(flow.longestNanos).isLessThan(2500 * MS);
        });
    }

    @Test
    void writesThatNoLongerWaitUseUpNoTurn() {
        Flow live = new Flow(a);
        Flow gone = new Flow(a);
        a.capacity = 0;
        live.offer(1056);
        gone.offer(5000);
        run(400, () -> {});
        live.offer(1);
        gone.waits = false;
        a.capacity = 100;
        run(20, () -> {});

        assertThat(gone.saved).isZero();
        assertThat(live.saved).isEqualTo(1057);
    }

    private void run(int millis, Runnable load) {
        for (int milli = 0; milli < millis; milli++) {
            now += MS;
            load.run();
            List.of(a, b, c).forEach(Queue::run);
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
    }
}
