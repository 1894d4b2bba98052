package dev.meander.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.placement.Policy;
import dev.meander.wire.ExpectedImport;
import org.junit.jupiter.api.Test;

class BulkImportTest {
    private static final Policy POLICY =
            new Policy(100_000, 64 << 20, 4000, 300_000, 3, 50_000, 30_000, 1_800_000, 20_000);

    private static final ExpectedImport EXPECTED = ExpectedImport.newBuilder()
            .addCells(1)
            .setItems(1_000_000)
            .setItemsBefore(500_000)
            .build();

    private final BulkImport takenUp = new BulkImport(EXPECTED, POLICY, 3, 0);

    @Test
    void aNewLeaderEndsAnImportWhoseItemsAreAllThere() {
        assertThat(takenUp.follow(1_500_000, Timing.SECOND)).isFalse();
    }

    @Test
    void oneThatStallsHalfWayStillFlowsUntilItIsGivenUp() {
        assertThat(takenUp.follow(1_000_000, Timing.SECOND)).isTrue();
        assertThat(takenUp.isFlowing(25 * Timing.SECOND)).isTrue();
        assertThat(takenUp.isFlowing(40 * Timing.SECOND)).isFalse();
        assertThat(takenUp.follow(1_000_000, 40 * Timing.SECOND)).isFalse();
    }

    @Test
    void aLargeClusterAllowsForLongerStalls() {
        BulkImport large = new BulkImport(EXPECTED, POLICY, 400, 0);
        assertThat(large.follow(1_000_000, Timing.SECOND)).isTrue();
        assertThat(large.follow(1_000_000, 120 * Timing.SECOND)).isTrue();
        assertThat(large.isFlowing(120 * Timing.SECOND)).isTrue();
    }

    @Test
    void oneThatStopsJustShortOfItsEstimateSoonCountsAsNotFlowing() {
        assertThat(takenUp.follow(1_490_000, Timing.SECOND)).isTrue();
        assertThat(takenUp.isFlowing(2 * Timing.SECOND)).isTrue();
        assertThat(takenUp.isFlowing(5 * Timing.SECOND)).isFalse();
    }

    @Test
    void itsLastItemsCountEvenIfTheyAreFewerThanAStep() {
        assertThat(takenUp.follow(1_469_000, Timing.SECOND)).isTrue();
        assertThat(takenUp.follow(1_475_000, 2 * Timing.SECOND)).isTrue();
        assertThat(takenUp.isFlowing(5 * Timing.SECOND)).isFalse();
    }

    @Test
    void oneThatHasNotBegunIsWaitedFor() {
        assertThat(takenUp.follow(500_000, Timing.SECOND)).isTrue();
        assertThat(takenUp.isFlowing(20 * Timing.SECOND)).isTrue();
    }
}
