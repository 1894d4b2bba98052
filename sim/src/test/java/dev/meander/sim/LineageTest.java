package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.server.range.history.Lineage;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.Timeline;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LineageTest {
    @Test
    void aCursorOutlastsAnyNumberOfBarriers() {
        Lineage first = next(Lineage.NONE);

        Lineage last = Stream.iterate(first, LineageTest::next)
                .skip(2 * 512)
                .findFirst()
                .orElseThrow();

        KnownIssue.shows(
                "to be true", () -> assertThat(last.has(first.last().getId())).isTrue());
    }

    private static Lineage next(Lineage lineage) {
        return lineage.reaching(Timeline.newBuilder()
                .setId(1)
                .setBarrierStage(lineage.last().getBarrierStage() + 1)
                .build());
    }
}
