package dev.meander.server.home.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.RangeMeta;
import org.junit.jupiter.api.Test;

class LayerCutsTest {
    private static final Drop DROP =
            Drop.newBuilder().setLayer("bikes").setStamp(10).build();
    private static final DropStep AGAIN = DropStep.newBuilder()
            .setDrop(DROP)
            .setTracked(true)
            .setBackdated(true)
            .build();

    private final RangeMeta.Builder revived = RangeMeta.newBuilder().setMarkWhenLost(50);

    /** What lies between the cut and the end of the copy was put after the drop. */
    @Test
    void aRevivedHomeThatForgetsItsCutDoesNotCutAgainAtTheEndOfItsCopy() {
        LayerCuts cuts = new LayerCuts(revived.addCuts(Cut.newBuilder()
                        .setDrop(DROP)
                        .setVersion(11)
                        .setCleared(12)
                        .setTracked(true))
                .build());

        cuts.forget(60);

        assertThat(cuts.all()).isEmpty();
        assertThat(cuts.version2.backdatedVersion(AGAIN)).isEqualTo(10);
        assertThat(new LayerCuts(cuts.describe(RangeMeta.newBuilder()).build()).version2.backdatedVersion(AGAIN))
                .isEqualTo(10);
    }

    @Test
    void oneWhoseCopyHadNoCutDoes() {
        assertThat(new LayerCuts(revived.build()).version2.backdatedVersion(AGAIN))
                .isEqualTo(50);
    }
}
