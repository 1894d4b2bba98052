package dev.meander.server.home.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.wire.RangeMeta;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayerFencesTest {
    private record Saved(String layer, long caller, long began, boolean deletes) {}

    private final LayerFences fences = new LayerFences(RangeMeta.getDefaultInstance());

    LayerFencesTest() {
        fences.met(1, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 400})
    void noWriteIsMissedAndAReplicaThatKeepsRestartingAgrees(int layers) {
        SplittableRandom random = new SplittableRandom(layers);
        List<Saved> all = new ArrayList<>();
        LayerFences restarting = fences;
        for (long now = 100; now < 2000; now++) {
            Saved write = new Saved(
                    "l" + random.nextInt(layers), random.nextInt(3), now - random.nextInt(50), random.nextBoolean());
            all.add(write);
            restarting = new LayerFences(meta(restarting));
            for (LayerFences each : List.of(fences, restarting)) {
                each.saved(write.layer, write.caller, write.began);
                if (write.deletes) {
                    each.deleted(write.layer, write.caller, write.began);
                }
            }

            assertThat(meta(restarting)).isEqualTo(meta(fences));
            Saved earlier = all.get(random.nextInt(all.size()));
            long asker = earlier.caller == 1 ? 2 : 1;
            assertThat(fences.writtenSince(earlier.layer, asker, earlier.began - 1, now))
                    .isTrue();
            assertThat(!earlier.deletes || fences.deletedSince(earlier.layer, asker, earlier.began - 1, now))
                    .isTrue();
        }
    }

    @Test
    void aCallerThatWritesMoreLayersThanAreListedIsNotStoppedByItself() {
        for (int i = 0; i < 1000; i++) {
            fences.saved("l" + i, 7, 100 + i);
            fences.deleted("l" + i, 7, 100 + i);
        }

        assertThat(fences.writtenSince("l0", 7, 50, 2000)).isFalse();
        assertThat(fences.deletedSince("l0", 7, 50, 2000)).isFalse();
    }

    @Test
    void afterARecoveryAnyLayerMayHaveBeenWritten() {
        fences.doubt(500);

        assertThat(fences.deletedSince("bikes", 7, 499, 500)).isTrue();
        assertThat(fences.writtenSince("bikes", 7, 500, 500)).isFalse();
    }

    private static RangeMeta meta(LayerFences fences) {
        return fences.describe(RangeMeta.newBuilder()).build();
    }
}
