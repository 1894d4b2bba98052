package dev.meander.server.ground;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Span;
import dev.meander.index.GroundIndex;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import dev.meander.wire.StepReply;
import dev.meander.wire.Write;
import dev.meander.wire.WriteResult;
import org.jspecify.annotations.Nullable;

/** Judges a write at its item's {@link Anchor}, as the home would. One that it does not take goes to the home. */
public final class LocalWrites {
    public static final WriteResult ASK_HOME = WriteResult.newBuilder()
            .setFailure(Wire.failure(Failure.Code.ASK_HOME, ""))
            .build();

    /** Receipts expire only as notes do, so an item that stays in one place could gather them without end. */
    private static final int MAX_RECEIPTS = 64;

    private static final WriteResult CONFLICT = WriteResult.newBuilder()
            .setExisted(true)
            .setFailure(Wire.failure(Failure.Code.CONFLICT, "the item exists, and not as the condition requires"))
            .build();

    /** The step is null unless the item changes. */
    record Judgement(WriteResult result, @Nullable Change step) {}

    private LocalWrites() {}

    /** Whether the anchor may judge a write that puts its item in this cell. */
    static boolean takes(Anchor anchor, ItemName name, Write write, long cell, Span span, long floor) {
        // Counts and deadlines are the home's.
        if (write.getDelete() || write.getTtlMs() > 0 || write.getPatch().getKeepPosition()) {
            return false;
        }
        return !anchor.isSealed()
                && span.contains(name.groundKey(anchor.cell()))
                && span.contains(name.groundKey(cell))
                // An older write may have had its outcome at the home, or a receipt here that has expired.
                && write.getStamp() >= anchor.since()
                && write.getStamp() >= floor;
    }

    /** For a write that it {@link #takes}. Changes the anchor, and leaves the item to the caller. */
    static Judgement judge(
            Anchor anchor, ItemName name, Write write, long cell, long clock, long floor, GroundIndex index) {
        int last = anchor.receiptOf(write.getClient(), floor);
        if (last >= 0 && anchor.stampOf(last) == write.getStamp()) {
            return new Judgement(anchor.isConflict(last) ? CONFLICT : saved(anchor.versionOf(last)), null);
        }
        if (last >= 0 ? write.getStamp() < anchor.stampOf(last) : anchor.liveReceipts(floor) >= MAX_RECEIPTS) {
            return new Judgement(ASK_HOME, null);
        }
        long version = Math.max(
                anchor.version() + Integer.toUnsignedLong(write.getFolded()) + 1,
                Math.max(clock, write.getStamp() + 1));
        Change step = stepOf(write, anchor.cell(), cell, version);
        StepReply.Result verdict = StepReply.Result.DONE;
        if (write.hasPatch() || !write.getWhere().isEmpty()) {
            byte[] row = requireNonNull(index.get(anchor.cell(), name), "an item has left its anchor");
            verdict = GroundRows.verdict(row, checkOf(write, anchor.version()));
            step = write.hasPatch() ? GroundRows.patched(row, step) : step;
        }
        if (verdict == StepReply.Result.TOO_MANY_FIELDS) {
            return new Judgement(ASK_HOME, null);
        }
        if (verdict != StepReply.Result.DONE
                || write.getIfAbsent()
                || (write.getIfVersion() != 0 && write.getIfVersion() != anchor.version())) {
            anchor.addReceipt(write.getClient(), write.getStamp(), version, true, floor);
            return new Judgement(CONFLICT, null);
        }
        anchor.addReceipt(write.getClient(), write.getStamp(), version, false, floor);
        anchor.move(cell, version);
        return new Judgement(saved(version), step);
    }

    /** The step that asks whether the item at this version meets the write's conditions, and has room for its fields. */
    public static Change checkOf(Write write, long version) {
        Change.Builder check = Change.newBuilder().setVersion(version).setCheck(write.getWhere());
        return (write.hasPatch() ? check.setAttributes(write.getAttributes()) : check).build();
    }

    private static Change stepOf(Write write, long from, long to, long version) {
        Change.Builder step = Change.newBuilder()
                .setVersion(version)
                .setArrive(true)
                .setCell(to)
                .setLat(write.getLat())
                .setLon(write.getLon())
                .setValue(write.getValue())
                .setAttributes(write.getAttributes());
        if (write.hasPatch()) {
            step.setPatch(write.getPatch());
        }
        return (from == to ? step : step.setOrigin(from)).build();
    }

    private static WriteResult saved(long version) {
        return WriteResult.newBuilder()
                .setVersion(version)
                .setExisted(true)
                .setShortMove(true)
                .build();
    }
}
