package dev.meander.server.ground;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.server.range.Erasures;
import dev.meander.server.range.RangeState;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.RangeMeta;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery may delete the layer's items at keys that a drop has yet to erase, so no other keys may pass for those. */
class ErasedDropsTest {
    private static final Span LEFT = new Span(Key.FIRST, new Key(100, 0));
    private static final Span RIGHT = new Span(LEFT.end(), Key.FIRST_HOME);
    private static final DropStep ERASE = DropStep.newBuilder()
            .setKind(DropStep.Kind.ERASE)
            .setTracked(true)
            .setDrop(Drop.newBuilder().setLayer("bikes").setId(7).setStamp(10))
            .build();

    @Test
    void absorbedKeysLackADropOnlyUntilItsStepComes() {
        RangeMeta none = RangeMeta.getDefaultInstance();
        ErasedDrops left = new ErasedDrops(none);
        left.add(ERASE);

        ErasedDrops merged = new ErasedDrops(RangeState.merged(meta(left), LEFT, none, RIGHT));
        assertThat(lacking(merged)).containsExactly(RIGHT);

        merged.add(ERASE);
        assertThat(lacking(merged)).isEmpty();
    }

    private static List<Span> lacking(ErasedDrops drops) {
        return Erasures.lacking(meta(drops), false, ERASE.getDrop(), Span.GROUND);
    }

    private static RangeMeta meta(ErasedDrops drops) {
        return drops.describe(RangeMeta.newBuilder()).build();
    }
}
