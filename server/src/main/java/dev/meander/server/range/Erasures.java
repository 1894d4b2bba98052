package dev.meander.server.range;

import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.RangeMeta;
import java.util.List;
import java.util.stream.Stream;

/** What {@code RangeMeta.erased} says of a ground range. */
public final class Erasures {
    private Erasures() {}

    /**
     * Those of these keys at which the range, or else the copy that it has just been revived from, has erased neither this
     * drop nor a later one of its layer.
     */
    public static List<Span> lacking(RangeMeta meta, boolean revived, Drop drop, Span keys) {
        if (drop.getStamp() <= (revived ? meta.getErasedDropWhenLost() : meta.getErasedDrop())) {
            return List.of();
        }
        return meta.getErasedList().stream()
                .filter(each -> reaches(each.getDrop(), drop))
                .findAny()
                .map(each -> each.getUnerasedList().stream()
                        .map(Wire::span)
                        .filter(span -> each.getDrop().equals(drop) && span.overlaps(keys))
                        .map(keys::intersect)
                        .toList())
                .orElse(List.of(keys));
    }

    /** Whether erasing the one drop takes all that the other would. */
    public static boolean reaches(Drop one, Drop other) {
        return one.getLayer().equals(other.getLayer()) && one.getStamp() >= other.getStamp();
    }

    /** A drop that has reached only one of two neighbours has yet to erase the other's keys. */
    static List<Cut> merged(RangeMeta left, Span leftKeys, RangeMeta right, Span rightKeys) {
        return Stream.concat(left.getErasedList().stream(), right.getErasedList().stream())
                .map(erased -> {
                    Cut.Builder both = erased.toBuilder().clearUnerased();
                    lacking(left, false, erased.getDrop(), leftKeys).forEach(keys -> both.addUnerased(Wire.of(keys)));
                    lacking(right, false, erased.getDrop(), rightKeys).forEach(keys -> both.addUnerased(Wire.of(keys)));
                    return both.build();
                })
                .toList();
    }
}
