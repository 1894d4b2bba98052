package dev.meander.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.meander.protocol.RangeKind;
import java.util.List;

/** A server during one round of planning. */
final class Site {
    enum Standing {
        UP,
        /** Serves and leads, but takes no new replica. */
        TIGHT,
        /** Serves, but does not lead either. */
        FULL,
        /** Has been full for too long. Each replica leaves it as soon as another server can take that. */
        EVACUATING,
        /** Silent or starting, and expected back. */
        AWAY,
        DRAINING,
        LOST
    }

    /** A shared zone counts for more than any number of shared machines in a group. */
    static final int ZONE_CROWDING = 10;

    final int index;
    final long id;
    /** A server without a zone is a zone of its own. */
    final int zone;

    /** 0 until it has reported, and then it is taken to share with none. */
    final int machine;

    final Standing standing;
    /** It is kept for the control range alone. */
    final boolean reserved;
    /** The servers with which it is meant to share ranges of any kind, once for each range. */
    final Multiset<Site> peers = HashMultiset.create();
    /** Its part of its machine. */
    double cores;
    /** Its machine has so few cores that {@link #busy} counts all that runs on them. */
    boolean small;
    /** How near it has lately been to saturation, by its own measurement: 0 to 1. */
    double busy;
    /** It gets no replica that could as well stay where it is, and no lead. */
    boolean unfit;
    /** What it can carry, in mean servers. */
    double scale = 1;
    /** Its fair part of one copy of everything. All shares add up to the number of copies. */
    double share;
    /** Microseconds a second, on the replicas that it is meant to hold. */
    double calmWork;
    /** The same for its crowds, which are kept apart so that they move no calm ground. */
    double surgeWork;

    Site(int index, long id, int zone, int machine, Standing standing, boolean reserved) {
        this.reserved = reserved;
        this.index = index;
        this.id = id;
        this.zone = zone;
        this.machine = machine;
        this.standing = standing;
    }

    boolean accepts() {
        return standing == Standing.UP && !reserved;
    }

    boolean mayLead() {
        return (standing == Standing.UP || standing == Standing.TIGHT) && !reserved;
    }

    /** Whether it runs, and is to hand over its replicas. */
    boolean isLeaving() {
        return standing == Standing.DRAINING || standing == Standing.EVACUATING;
    }

    /** Whether it goes on holding ground and homes. */
    boolean stays() {
        return keeps(RangeKind.GROUND);
    }

    boolean keeps(RangeKind kind) {
        return !isLeaving() && standing != Standing.LOST && (!reserved || kind == RangeKind.CONTROL);
    }

    boolean silent() {
        return standing == Standing.AWAY || standing == Standing.LOST;
    }

    /** How much of the group, leaving out {@code except}, would fail with this server's zone or its machine. */
    int crowding(List<Site> group, Site except) {
        int crowding = 0;
        for (int i = 0; i < group.size(); i++) {
            Site other = group.get(i);
            if (other != except) {
                crowding +=
                        (other.zone == zone ? ZONE_CROWDING : 0) + (machine != 0 && other.machine == machine ? 1 : 0);
            }
        }
        return crowding;
    }

    /** For a move that no repair needs. */
    boolean canRelieve(Site old, List<Site> group) {
        return !unfit && canReplace(old, group);
    }

    /** Whether this server can take the place of {@code old} without crowding the group into fewer zones or machines. */
    boolean canReplace(Site old, List<Site> group) {
        return accepts() && !group.contains(this) && crowding(group, old) <= old.crowding(group, old);
    }
}
