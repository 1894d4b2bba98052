package dev.meander.server.range.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Loop;
import dev.meander.server.base.VersionClock;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ProposalBatcherTest {
    private final Host host = new Host();
    private final VersionClock clock = new VersionClock(host);
    private final List<Long> waits = new ArrayList<>();
    private final List<Long> moments = new ArrayList<>();
    private long gapInRangeNanos = 1_000_000;
    private ProposalBatcher batcher = new ProposalBatcher(host, clock, 2000, host);

    @Test
    void aLoneWriterNeverWaitsHoweverFast() {
        write(1000, 110, 100);

        assertThat(waits).hasSize(1000).containsOnly(0L);
    }

    @Test
    void writesThatSeldomOverlapDoNotWait() {
        write(1000, 10_000, 15_000);

        assertThat(waits).hasSize(1000).containsOnly(0L);
    }

    @Test
    void aCrowdProposesOnTheSharedClockAndWaitsOnePeriodAtMost() {
        clock.observe(clock.now() + 777);
        write(1000, 110, 8000);

        assertThat(moments.subList(200, 1000)).allMatch(micros -> micros % 2000 == 0);
        assertThat(waits).hasSize(1000).allMatch(micros -> micros <= 2000);
    }

    @Test
    void theWriterWhoOutlastsACrowdStopsWaiting() {
        write(1000, 110, 8000);
        write(100, 3000, 100);

        assertThat(waits.subList(1060, 1100)).containsOnly(0L);
    }

    @Test
    void aPeriodOfZeroTurnsItOff() {
        batcher = new ProposalBatcher(host, clock, 0, host);
        write(1000, 110, 8000);

        assertThat(waits).hasSize(1000).containsOnly(0L);
    }

    @Test
    void writesGatherOnlyWhileAStragglerIsFed() {
        batcher = new ProposalBatcher(host, clock, 0, host);
        write(1000, 110, 8000);
        batcher.setFeedsStraggler(true);
        write(1000, 110, 8000);
        batcher.setFeedsStraggler(false);
        write(1000, 110, 8000);

        assertThat(moments.subList(1200, 2000)).allMatch(micros -> micros % 8000 == 0);
        assertThat(waits.subList(2000, 3000)).containsOnly(0L);
    }

    @Test
    void writesThatAreSpreadOverManyRangesDoNotWaitForAStraggler() {
        batcher = new ProposalBatcher(host, clock, 0, host);
        gapInRangeNanos = 100_000_000;
        write(1000, 110, 8000);
        batcher.setFeedsStraggler(true);
        write(1000, 110, 8000);

        assertThat(waits).containsOnly(0L);
    }

    private void write(int count, long apartMicros, long openMicros) {
        for (int i = 0; i < count; i++) {
            host.schedule(i * apartMicros * 1000, () -> {
                long added = clock.now();
                batcher.add(() -> {
                    waits.add(clock.now() - added);
                    moments.add(clock.now());
                    batcher.proposed(gapInRangeNanos);
                    host.schedule(openMicros * 1000, () -> batcher.ended(1));
                });
            });
        }
        host.run();
    }

    private static final class Host implements Loop {
        final TreeMap<Long, List<Runnable>> timers = new TreeMap<>();
        long now;

        void run() {
            while (!timers.isEmpty()) {
                now = timers.firstKey();
                timers.pollFirstEntry().getValue().forEach(Runnable::run);
            }
        }

        @Override
        public long nanos() {
            return now;
        }

        @Override
        public void execute(Runnable task) {
            schedule(0, task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            timers.computeIfAbsent(now + delayNanos, _ -> new ArrayList<>()).add(task);
        }

        @Override
        public long wallMicros() {
            return 123_456;
        }

        @Override
        public RandomGenerator random() {
            throw new UnsupportedOperationException();
        }
    }
}
