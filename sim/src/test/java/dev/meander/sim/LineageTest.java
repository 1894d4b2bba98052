package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.server.range.history.Lineage;
import dev.meander.wire.Timeline;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LineageTest {
    @Test
    void eachStageOfABarrierNeedsANewTimeline() {
        Lineage lineage = Lineage.NONE.reaching(
                Timeline.newBuilder().setId(1).setBarrierStage(1).build());

        assertThat(lineage.covers(Timeline.newBuilder().setBarrierStage(1))).isTrue();
        assertThat(lineage.covers(Timeline.newBuilder().setBarrierStage(2))).isFalse();
    }

    /** Logs of 0.5.0, whose timelines had no other limit, are applied by this rule. */
    @Test
    void aTimelineLastsAnHourWithinABarrier() {
        Timeline.Builder inBarrier = Timeline.newBuilder().setId(1).setBarrierStage(1);
        Lineage lineage = Lineage.NONE.reaching(inBarrier.build());

        assertThat(lineage.covers(inBarrier.setTime(Duration.ofMinutes(59).toNanos())))
                .isTrue();
        assertThat(lineage.covers(inBarrier.setTime(Duration.ofMinutes(61).toNanos())))
                .isFalse();
    }

    @Test
    void aCursorOutlastsAnyNumberOfBarriers() {
        Lineage first = next(Lineage.NONE);

        Lineage last = Stream.iterate(first, LineageTest::next)
                .skip(2 * 512)
                .findFirst()
                .orElseThrow();

        assertThat(last.has(first.last().getId())).isTrue();
        assertThat(last.timelines()).hasSize(1);
    }

    @Test
    void aRestoredClusterLacksTheLaterTimelinesOfTheSameMaker() {
        Lineage copied = next(next(Lineage.NONE));
        Lineage restored = next(next(copied, 2000), 2000);

        assertThat(restored.has(copied.last().getId())).isTrue();
        assertThat(restored.has(next(copied).last().getId())).isFalse();
    }

    private static Lineage next(Lineage lineage) {
        return next(lineage, 1000);
    }

    private static Lineage next(Lineage lineage, long maker) {
        return lineage.reaching(Timeline.newBuilder()
                .setId(maker)
                .setMaker(maker)
                .setBarrierStage(lineage.last().getBarrierStage() + 1)
                .build());
    }
}
