package dev.meander.server.range.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.HistoryRecord;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.HistoryMark;
import dev.meander.wire.HistoryState;
import dev.meander.wire.RangeMeta;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeHistoryTest {
    private static final long DAY = 2 * Lineage.LIFE_NANOS;
    private static final Drop BIKES =
            Drop.newBuilder().setLayer("bikes").setStamp(7).build();
    private static final DropStep ERASE =
            DropStep.newBuilder().setDrop(BIKES).setRun(1).setVersion(7).build();

    private static final Span WEST = new Span(Span.GROUND.start(), new Key(1L << 60, 0));
    private static final Span EAST = new Span(WEST.end(), Span.GROUND.end());

    private final List<HistoryRecord> records = new ArrayList<>();

    @Test
    void aMergedRangeWasSilentWhenBothWere() {
        RangeHistory merged = merge(withRecordsAt(2, 5), withRecordsAt(3, 5, 6, 9));

        assertThat(LongStream.rangeClosed(1, 10).filter(time -> !merged.wasSilentAt(time * DAY)))
                .containsExactly(2L, 3L, 5L, 6L, 9L);
    }

    /** The copies of the disks had a record of the east on day 3, and of the west on day 1. The restored clocks leapt to day 5. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aNeighboursLaterRecordHidesNoUndoneMilestone(boolean recordsBeforeTheMerge, boolean recordsAfterIt) {
        RangeHistory merged = recordsBeforeTheMerge
                ? merge(withRecordsAt(1, 5), withRecordsAt(2, 3, 5))
                : merge(withRecordsAt(1), withRecordsAt(2, 3));
        for (long time = 6 * DAY; recordsAfterIt && time < 6 * DAY + 3; time++) {
            record(merged, time);
        }
        merged = merge(merged.describe(RangeMeta.newBuilder()), withRecordsAt(3, 4));

        assertThat(merged.mayLack(3 * DAY, WEST)).isTrue();
        assertThat(merged.mayLack(DAY, WEST)).isFalse();
        assertThat(merged.mayLack(4 * DAY, EAST)).isFalse();
    }

    /** That is what a cursor gets in a barrier, where no milestone is logged. */
    @Test
    void theLastEntryOfEachPartOfAMergedRangePassesForAMilestone() {
        RangeHistory merged = merge(withRecordsAt(1), withRecordsAt(2, 3));

        assertThat(merged.mayLack(merged.lastEntry(), WEST)).isTrue();
        assertThat(merged.lastEntry(WEST)).isEqualTo(DAY);
        assertThat(merged.lastEntry(EAST)).isEqualTo(3 * DAY);
        assertThat(List.of(WEST, EAST)).noneMatch(keys -> merged.mayLack(merged.lastEntry(keys), keys));
    }

    @Test
    void aMergeWithoutASilenceLeavesNothingBehind() {
        RangeHistory merged = merge(withRecordsAt(1), withRecordsAt(1, 2));
        assertThat(merged.describe(RangeMeta.newBuilder()).getHistory().getLullsCount())
                .isOne();

        record(merged, 2 * DAY + 1);

        assertThat(merged.describe(RangeMeta.newBuilder()).getHistory().getLullsList())
                .isEmpty();
    }

    @Test
    void aRangeThatHasForgottenALullDoubtsTheMilestonesUpToItsEnd() {
        RangeHistory merged = merge(withRecordsAt(1), withRecordsAt(2));
        for (int day = 3; day < 300; day++) {
            merged = merge(merged.describe(RangeMeta.newBuilder()), withRecordsAt(day));
        }

        assertThat(merged.mayLack(2 * DAY, WEST)).isTrue();
        assertThat(merged.mayLack(299 * DAY, EAST)).isFalse();
    }

    private static void record(RangeHistory history, long time) {
        history.begin(HistoryMark.newBuilder().setTime(time).setThorough(true).build(), Span.GROUND);
        history.dropped(ERASE, Span.GROUND, true, false);
    }

    @Test
    void aRangeKnowsWhichSilencesItHasForgotten() {
        RangeHistory merged = merge(withRecordsAt(LongStream.rangeClosed(1, 66).toArray()), withRecordsAt(66));

        assertThat(merged.remembers(2 * DAY - 1)).isFalse();
        assertThat(merged.remembers(2 * DAY)).isTrue();
        assertThat(merged.wasSilentAt(2 * DAY + 1)).isTrue();
    }

    @Test
    void aDropThatOneOfTwoMergedRangesLackedIsRecordedOnce() {
        RangeHistory merged = merge(withRecordsAt(1).addErased(Cut.newBuilder().setDrop(BIKES)), withRecordsAt(2));

        for (long time = 3; time < 5; time++) {
            merged.begin(onDay(time), Span.GROUND);
            merged.dropped(ERASE, Span.GROUND, false, true);
        }

        assertThat(records).map(HistoryRecord::time).containsExactly(3 * DAY);
    }

    private RangeHistory merge(RangeMeta.Builder left, RangeMeta.Builder right) {
        return new RangeHistory(
                RangeHistory.merged(left.build(), WEST, right.build(), EAST, RangeMeta.newBuilder())
                        .getHistory(),
                records::add);
    }

    private static RangeMeta.Builder withRecordsAt(long... times) {
        RangeHistory history = new RangeHistory(
                HistoryState.newBuilder().setLayers(HistoryRecord.ALL_LAYERS).build(), _ -> {});
        for (long time : times) {
            history.begin(onDay(time), Span.GROUND);
            history.dropped(ERASE, Span.GROUND, true, false);
        }
        return history.describe(RangeMeta.newBuilder());
    }

    private static HistoryMark onDay(long time) {
        return HistoryMark.newBuilder().setTime(time * DAY).setThorough(true).build();
    }
}
