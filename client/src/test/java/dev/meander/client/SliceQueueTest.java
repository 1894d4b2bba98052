package dev.meander.client;

import static dev.meander.client.VirtualLoop.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.internal.call.SliceQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SliceQueueTest {
    private static final long SLICE_NANOS = MS / 10;

    private final VirtualLoop loop = new VirtualLoop(1);
    private final SliceQueue queue = new SliceQueue(loop);
    private final List<Long> waits = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 100})
    void shortWorkWaitsForOneSliceHoweverManyJobsThereAre(int jobs) {
        runBeside(jobs, SLICE_NANOS);

        assertThat(waits).containsOnly(SLICE_NANOS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 100})
    void theJobsShareAFifthOfABusyLoopEqually(int jobs) {
        IntSummaryStatistics slices = runBeside(jobs, 8 * MS);

        // The first turn comes before any other work.
        assertThat(waits.subList(1, waits.size())).containsOnly(2 * MS);
        assertThat(slices.getMax() - slices.getMin()).isLessThanOrEqualTo(1);
    }

    /** Gives how many slices the jobs had. */
    private IntSummaryStatistics runBeside(int jobs, long otherNanos) {
        int[] slices = new int[jobs];
        for (int job = 0; job < jobs; job++) {
            keepSlicing(slices, job);
        }
        keepWorking(otherNanos);
        loop.runFor(200 * MS);
        return Arrays.stream(slices).summaryStatistics();
    }

    private void keepSlicing(int[] slices, int job) {
        queue.execute(() -> {
            loop.spend(SLICE_NANOS);
            slices[job]++;
            keepSlicing(slices, job);
        });
    }

    private void keepWorking(long nanos) {
        long since = loop.nanos();
        loop.execute(() -> {
            waits.add(loop.nanos() - since);
            loop.spend(nanos);
            keepWorking(nanos);
        });
    }
}
