package dev.meander.server.range.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ReplicaSchedulerTest {
    private static final long MS = 1_000_000;

    private final Host host = new Host();
    private final ReplicaScheduler scheduler = new ReplicaScheduler(host, host);
    private final List<String> events = new ArrayList<>();

    @Test
    void briefWorkIsOneRoundWithTasksFirst() {
        scheduler.addTurn(work("turn", 0));
        scheduler.addTask(work("task", 0));
        host.toSelf.add(() -> scheduler.addTurn(work("own message", 0)));
        host.execute(work("query", 0));

        host.run();

        assertThat(events).containsExactly("task", "turn", "own message", "sent", "query");
    }

    @Test
    void aQueryOvertakesLongWorkWhoseResultsStillLeaveTogether() {
        scheduler.addTurn(work("first", MS / 2));
        scheduler.addTurn(work("second", MS / 2));
        host.execute(work("query", 0));

        host.run();

        assertThat(events).containsExactly("first", "query", "second", "sent");
    }

    @Test
    void endlessTasksStarveNeitherTurnsNorMessages() {
        repeat(100);
        scheduler.addTurn(work("turn", 0));

        host.run();

        assertThat(events.subList(0, 6)).contains("turn", "sent");
        assertThat(events).filteredOn("sent"::equals).hasSizeBetween(30, 50);
    }

    @Test
    void aSaturatedLoopGivesTheWorkAQuarterOfTheTime() {
        repeat(100);
        readInput();

        host.run();

        assertThat(events).filteredOn("input"::equals).hasSizeBetween(14, 17);
    }

    private void readInput() {
        host.execute(() -> {
            work("input", 20 * MS).run();
            if (!host.deferred.isEmpty()) {
                readInput();
            }
        });
    }

    private void repeat(int times) {
        if (times > 0) {
            scheduler.addTask(() -> {
                work("task", MS).run();
                repeat(times - 1);
            });
        }
    }

    private Runnable work(String name, long nanos) {
        return () -> {
            events.add(name);
            host.now += nanos;
        };
    }

    private final class Host implements Loop, ReplicaScheduler.Output {
        final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
        final ArrayDeque<Runnable> toSelf = new ArrayDeque<>();
        long now;

        void run() {
            while (!deferred.isEmpty()) {
                deferred.remove().run();
            }
        }

        @Override
        public boolean deliverToSelf() {
            if (toSelf.isEmpty()) {
                return false;
            }
            toSelf.remove().run();
            return true;
        }

        @Override
        public void send() {
            events.add("sent");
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
            throw new UnsupportedOperationException();
        }

        @Override
        public long wallMicros() {
            throw new UnsupportedOperationException();
        }

        @Override
        public RandomGenerator random() {
            throw new UnsupportedOperationException();
        }
    }
}
