package dev.meander.server.home.state;

import com.google.protobuf.ByteString;
import dev.meander.protocol.Wire;
import dev.meander.protocol.WriteRecord;
import dev.meander.server.home.state.HomeRow.Receipt;
import dev.meander.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a write that has waited in a gateway from undoing a later one.
 *
 * <p>The problem: a caller deletes an item, hears nothing, gives up, and puts the item through another connection. The delete
 * still waits in the first gateway, which cannot know that its caller has gone. Made now, it would undo the put.
 *
 * <p>So a gateway's write names its connection, and its <em>fence</em>: the earliest time at which its caller may have given it up.
 * Invariant: it takes no effect after a write of another connection that began after its fence. Beginnings are compared, and not
 * commits, or writes that queue for a busy item, or through a failover, would refuse each other.
 *
 * <p>An instance is what one row says: no saved write of the name began after {@code began}. If {@code caller} is not 0, that
 * connection made the last one, and no other's had begun after that write's fence. A connection's fences never fall, so its next
 * write passes too, which a long pipeline needs.
 *
 * <p>The row keeps this as its <em>mark</em>: a receipt with the connection's number inverted in place of a client, {@code began} in place
 * of a stamp, and a version of its own. Once anything newer is in the row, that version stands for both. So a gateway's write
 * and a conflict
 * always leave a mark, and any other write only if its version is {@linkplain #PROMPT_MICROS not about its beginning}.
 *
 * <p>Whatever erases rows, be it a delete, an expiry or a drop, hands their beginnings to {@link LayerFences}.
 *
 * <p>After a patch the mark also has {@link PartFences}, so that patches of different parts do not stop each other.
 *
 * <p>Marks expire, and a deleted item's row goes with them. A write may be older than that, since a pipeline can last for any time. A row
 * then no longer says whose its last write was, nor whether a missing item was deleted since the fence, and assumes the worst. The write
 * still passes if {@link LayerFences} shows that no other caller has written the layer since, or has deleted in it.
 */
record WriteFence(long caller, long began, PartFences parts) {
    /** A version that is no further past its write's beginning stands for it. With the transit that a client allows, that is under 0.1 s. */
    static final long PROMPT_MICROS = 20_000;

    enum Verdict {
        /** Nobody has passed it. */
        IN_ORDER,
        /** Another has, but it only adds, or sets other parts. */
        HARMLESS,
        REFUSED
    }

    static final Failure OVERTAKEN = Wire.failure(
            Failure.Code.CONFLICT,
            Wire.OVERTAKEN,
            "the write waited in the gateway, and would now overwrite a later one of another connection; send it again if you still want it");

    static final Failure TOO_OLD = Wire.failure(
            Failure.Code.CONFLICT,
            Wire.OVERTAKEN,
            "the write waited in the gateway for longer than notes.retention-ms, and may now overwrite a later one of another connection; send it again if you still want it");

    /** Replicas drop what is forgotten at different times, so nothing older than that may count. */
    static WriteFence of(HomeRow row, long forgotten) {
        Receipt mark = markOf(row, forgotten);
        if (mark != null) {
            return new WriteFence(~mark.client(), mark.stamp(), PartFences.of(mark));
        }
        long saved = lastSaved(row);
        return new WriteFence(0, saved > forgotten ? saved : row.exists() ? row.version() : forgotten, PartFences.NONE);
    }

    /** Null unless the row has one that is up to date. */
    static @Nullable Receipt markOf(HomeRow row, long forgotten) {
        for (Receipt receipt : row.receipts()) {
            if (receipt.client() < 0 && receipt.version() > forgotten && receipt.version() == lastSaved(row)) {
                return receipt;
            }
        }
        return null;
    }

    /**
     * No saved write of the name, and no mark, has a later version. A conflict saves nothing. But without an item its receipt may have
     * replaced that of its client's delete, so there it counts, and leaves a mark to say otherwise.
     */
    private static long lastSaved(HomeRow row) {
        long newest = row.version();
        for (Receipt receipt : row.receipts()) {
            if (!receipt.conflict() || !row.exists()) {
                newest = Math.max(newest, receipt.version());
            }
        }
        return newest;
    }

    /** Versions may run ahead of the clock, so without this test they would stop a write that has only just come. */
    static boolean hasWaited(WriteRecord write, long clock) {
        return write.fence() != 0 && write.fence() < clock;
    }

    /**
     * For a write that {@link #hasWaited}. The row and its layer each err only on the safe side, so the word of either lets it pass.
     *
     * @param layerPassed what {@link LayerFences} says: of the layer's writes if the row has a place, and otherwise of its deletes
     * @param dropPassed whether another caller has asked for a drop of the layer after the write's fence
     */
    Verdict judge(WriteRecord write, boolean exists, boolean layerPassed, boolean dropPassed, long forgotten) {
        boolean rowPassed = began > write.fence() && caller != write.caller();
        if (!dropPassed && !(rowPassed && layerPassed)) {
            return Verdict.IN_ORDER;
        }
        return exists && (write.onlyAdds() || !parts.stop(write, forgotten)) ? Verdict.HARMLESS : Verdict.REFUSED;
    }

    /** Whether a row that is given this version would say too little without a mark. */
    static boolean isLate(long began, long version) {
        return version - began > PROMPT_MICROS;
    }

    /**
     * Once the write is saved.
     *
     * @param existed whether it has found an item
     */
    WriteFence after(WriteRecord write, boolean existed, Verdict verdict, long forgotten) {
        boolean overtaken = verdict != Verdict.IN_ORDER;
        return new WriteFence(
                overtaken ? 0 : write.caller(),
                Math.max(began, write.began()),
                existed && write.caller() != 0
                        ? parts.after(write, this, overtaken && parts.stop(write, forgotten), forgotten)
                        : PartFences.NONE);
    }

    /** These receipts with this as their mark. Its version must be above all others of the row. */
    List<Receipt> marking(List<Receipt> receipts, long version) {
        List<Receipt> marked = new ArrayList<>(receipts.size() + 1);
        for (Receipt receipt : receipts) {
            if (receipt.client() >= 0) {
                marked.add(receipt);
            }
        }
        long stamp = Math.min(began, version - 1);
        boolean onlyMoved = parts.isOnlyMove(caller, stamp);
        marked.add(
                new Receipt(~caller, stamp, version, onlyMoved, false, onlyMoved ? ByteString.EMPTY : parts.encode()));
        return marked;
    }
}
