package dev.meander.protocol;

import dev.meander.wire.Members;
import dev.meander.wire.RangeDescriptor;

/**
 * The order in which a starting server loads its ground. Clients know it too, so one number tells them which ranges a server
 * can search. Each replica of a range has it in another third, so when all start together, all ground is soon somewhere.
 */
public final class LoadOrder {
    private static final int STEPS = 300;

    private LoadOrder() {}

    /** Positive. The node loads the ranges with the highest first. */
    public static int priority(RangeDescriptor range, long node) {
        Members members = range.getMembers();
        int voters = members.getVotersCount();
        for (int turn = 0; turn < voters; turn++) {
            if (Ids.nodeOf(members.getVoters((Math.floorMod(range.getId(), voters) + turn) % voters)) == node) {
                return STEPS - turn * STEPS / voters - Math.floorMod(range.getId() / voters, STEPS / voters);
            }
        }
        return 1;
    }
}
