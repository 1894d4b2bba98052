package dev.meander.server.reconfig;

import dev.meander.wire.RangeDescriptor;

/** What a descriptor says of all the protocols together. */
public final class Reconfiguration {
    private Reconfiguration() {}

    /** A range is <em>steady</em> while it is not being moved or merged. Only then may a move, split or merge begin. */
    public static boolean isSteady(RangeDescriptor range) {
        return ReplicaMove.State.of(range) == ReplicaMove.State.NONE
                && RangeMerge.State.of(range) == RangeMerge.State.NONE;
    }

    /** Whether only the merge may change the descriptor, since it applies to the generations that it was agreed for. */
    public static boolean isPinned(RangeDescriptor range) {
        RangeMerge.State state = RangeMerge.State.of(range);
        return state == RangeMerge.State.ABSORBING || state == RangeMerge.State.FROZEN;
    }
}
