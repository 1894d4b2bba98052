package dev.meander.server.ground;

import com.google.protobuf.UnsafeByteOperations;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.server.base.Protos;
import dev.meander.wire.Change;
import dev.meander.wire.StoredNote;
import dev.meander.wire.WireItem;
import java.util.Arrays;

/** What a ground key holds on disk: an item laid out as in {@link Rows}, or a note behind a latitude that is NaN. */
public final class GroundRows {
    private static final int MARK_BYTES = 8;

    private GroundRows() {}

    public static boolean isNote(byte[] row) {
        return Double.isNaN(Rows.lat(row, 0));
    }

    public static StoredNote note(byte[] row) {
        return Protos.parse(
                StoredNote.parser(), UnsafeByteOperations.unsafeWrap(row, MARK_BYTES, row.length - MARK_BYTES));
    }

    public static WireItem item(ItemName name, byte[] row) {
        int valueAt = Rows.HEADER_BYTES + Rows.idBytes(row, 0);
        return WireItem.newBuilder()
                .setName(name.toWire())
                .setLat(Rows.lat(row, 0))
                .setLon(Rows.lon(row, 0))
                .setVersion(Rows.version(row, 0))
                .setValue(UnsafeByteOperations.unsafeWrap(row, valueAt, row.length - valueAt))
                .build();
    }

    static byte[] of(ItemName name, Change change) {
        int idBytes = name.bytes().length - name.idOffset();
        byte[] row = new byte[Rows.HEADER_BYTES + idBytes + change.getValue().size()];
        Rows.putHeader(
                row,
                0,
                change.getLat(),
                change.getLon(),
                change.getVersion(),
                idBytes,
                change.getValue().size());
        System.arraycopy(name.bytes(), name.idOffset(), row, Rows.HEADER_BYTES, idBytes);
        change.getValue().copyTo(row, Rows.HEADER_BYTES + idBytes);
        return row;
    }

    static byte[] of(Notes.Entry note) {
        byte[] stored = StoredNote.newBuilder()
                .setNote(note.toWire())
                .setNumber(note.number)
                .build()
                .toByteArray();
        byte[] row = new byte[MARK_BYTES + stored.length];
        Arrays.fill(row, 0, MARK_BYTES, (byte) 0xFF);
        System.arraycopy(stored, 0, row, MARK_BYTES, stored.length);
        return row;
    }
}
