package dev.meander.server.range.state;

import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.RangeMeta;
import java.util.List;

/** Where the ground has yet to erase a drop of cluster version 2, by {@code RangeMeta.erased}. It goes with that version. */
public final class Erasures {
    private Erasures() {}

    /** The ground's record of any other drop has no id. */
    public static boolean isOfVersion2(Cut cut) {
        return cut.getRun() == 0 && cut.getDrop().getId() != 0;
    }

    /** Those of a range's keys at which it remembers neither this drop nor a later one of its layer. */
    public static List<Span> lacking(RangeMeta ground, Drop drop, Span keys) {
        return ground.getErasedList().stream()
                .filter(each -> reaches(each.getDrop(), drop))
                .findAny()
                .map(each -> each.getUnerasedList().stream()
                        .map(Wire::span)
                        .filter(keys::overlaps)
                        .map(keys::intersect)
                        .toList())
                .orElse(List.of(keys));
    }

    /** Whether erasing the one drop takes all that the other would. */
    public static boolean reaches(Drop one, Drop other) {
        return one.getLayer().equals(other.getLayer()) && one.getStamp() >= other.getStamp();
    }

    /** As {@link RangeState#merged}. A drop that has reached only one of the two has yet to erase the other's keys. */
    public static RangeMeta merged(RangeMeta left, Span leftKeys, RangeMeta right, Span rightKeys) {
        RangeMeta.Builder both = RangeState.merged(left, leftKeys, right, rightKeys).toBuilder();
        for (Cut.Builder erased : both.getErasedBuilderList()) {
            erased.clearUnerased();
            addLacking(left, leftKeys, erased);
            addLacking(right, rightKeys, erased);
        }
        return both.build();
    }

    private static void addLacking(RangeMeta ground, Span keys, Cut.Builder erased) {
        if (isOfVersion2(erased.build()) && erased.getDrop().getStamp() > ground.getErasedDrop()) {
            lacking(ground, erased.getDrop(), keys).forEach(span -> erased.addUnerased(Wire.of(span)));
        }
    }
}
