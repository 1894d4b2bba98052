package dev.meander.sim.check;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.client.ErrorCode;
import dev.meander.protocol.Clocks;

/** The refusal that docs/items.md allows while a drop of the write's layer has run for over 8 s. */
public final class BesideDrop {
    private static final long PATIENCE_NANOS = (long) (8 * SECONDS / Clocks.DRIFT);

    /** The drop may end while the refused write asks the other replicas, or sits out its last pause. */
    private static final long LAG_NANOS = 500 * MILLIS;

    private final Change write;
    private final Timeline item;

    /** @param write has just ended */
    BesideDrop(Change write, Timeline item) {
        this.write = write;
        this.item = item;
    }

    public boolean allows(ErrorCode code, String message) {
        return code == ErrorCode.UNAVAILABLE
                && message.contains("until its drop has ended")
                && item.changes.stream().anyMatch(this::isLongDrop);
    }

    private boolean isLongDrop(Change change) {
        return change.drop
                && change.end > Math.max(write.begin, write.end - LAG_NANOS)
                && Math.min(change.end, write.end) - change.begin > PATIENCE_NANOS;
    }
}
