package dev.meander.server.ground;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.Filter;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.IndexGuard;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.wire.Change;
import dev.meander.wire.Note;
import dev.meander.wire.StepReply;
import dev.meander.wire.WireItem;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** An item as it is stored and held in memory, laid out as in {@link Rows}. */
public final class GroundRows {
    private GroundRows() {}

    /** False for the rows that hold pages of notes, for {@link KeptRows}, and for the pieces of shapes. */
    public static boolean isItem(byte[] rowName) {
        return isItem(rowName, 0);
    }

    static boolean isItem(byte[] bytes, int nameAt) {
        return bytes[nameAt] != 0;
    }

    /** For a row that is neither an item nor kept. Each note of an item comes with the key of the row that it keeps, if any. */
    public static void forEachNote(Key key, byte[] row, BiConsumer<Note, @Nullable Key> action) {
        NotePage page = new NotePage(key, row);
        for (int end = page.end(); end > 0; end = page.previous(end)) {
            Note note = page.toWire(end);
            if (!IndexEntries.isEntry(note.getName())) {
                action.accept(note, page.keepsRow(end) ? page.origin(end) : null);
            }
        }
    }

    public static WireItem item(ItemName name, byte[] row) {
        return WireItem.newBuilder()
                .setName(name.toWire())
                .setLat(Rows.lat(row, 0))
                .setLon(Rows.lon(row, 0))
                .setVersion(Rows.version(row, 0))
                .setValue(value(row))
                .setAttributes(UnsafeByteOperations.unsafeWrap(attributes(row)))
                .build();
    }

    /** The step that puts this row. */
    public static Change arrival(long cell, ItemName name, byte[] row) {
        return Change.newBuilder()
                .setName(name.toWire())
                .setVersion(Rows.version(row, 0))
                .setArrive(true)
                .setCell(cell)
                .setLat(Rows.lat(row, 0))
                .setLon(Rows.lon(row, 0))
                .setValue(value(row))
                .setAttributes(UnsafeByteOperations.unsafeWrap(attributes(row)))
                .build();
    }

    public static byte[] of(ItemName name, Change change) {
        return Rows.of(
                name, change.getLat(), change.getLon(), change.getVersion(), change.getValue(), change.getAttributes());
    }

    /** 0 if the item never expires. */
    public static long deadline(byte[] row) {
        return Attributes.deadline(row, Rows.attributesAt(row), row.length);
    }

    /** Answers a step that is a check. */
    static StepReply.Result verdict(byte @Nullable [] row, ChangeRecord check) {
        if (row == null || Rows.version(row, 0) != check.version()) {
            return StepReply.Result.SUPERSEDED;
        }
        if (!Filter.of(check.conditions()).matches(row, Rows.attributesAt(row), row.length)) {
            return StepReply.Result.UNMET;
        }
        return Attributes.countFields(check.attributesOver(row)) > Attributes.MAX_FIELDS
                ? StepReply.Result.TOO_MANY_FIELDS
                : StepReply.Result.DONE;
    }

    /** The answer to a guarded step that would replace this row, or null if it may be taken. */
    static @Nullable Change against(ChangeRecord step, byte @Nullable [] row) {
        boolean passes = row == null
                ? IndexGuard.holds(step, Attributes.NONE, 0, 0)
                : Rows.version(row, 0) >= step.version()
                        || IndexGuard.holds(step, row, Rows.attributesAt(row), row.length);
        return passes
                ? null
                : (row == null ? Change.newBuilder() : onlyAttributes(row).toBuilder())
                        .setGuard(step.toWire().getGuard())
                        .build();
    }

    static Change onlyAttributes(byte[] row) {
        return Change.newBuilder()
                .setAttributes(UnsafeByteOperations.unsafeWrap(attributes(row)))
                .build();
    }

    private static ByteString value(byte[] row) {
        return UnsafeByteOperations.unsafeWrap(row, Rows.HEADER_BYTES + Rows.idBytes(row, 0), Rows.valueBytes(row, 0));
    }

    private static byte[] attributes(byte[] row) {
        return Arrays.copyOfRange(row, Rows.attributesAt(row), row.length);
    }
}
