package dev.meander.server.ground;

import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.wire.Change;
import dev.meander.wire.Note;
import dev.meander.wire.WireItem;
import java.util.function.Consumer;

/** An item as it is stored and held in memory, laid out as in {@link Rows}. */
public final class GroundRows {
    private GroundRows() {}

    /** False for the rows that hold pages of notes. */
    public static boolean isItem(byte[] rowName) {
        return !Notes.isPage(rowName);
    }

    /** For a row that is no item. */
    public static void forEachNote(Key key, byte[] row, Consumer<Note> action) {
        NotePage page = new NotePage(key, row);
        for (int end = page.end(); end > 0; end = page.previous(end)) {
            action.accept(page.toWire(end));
        }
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
        return Rows.of(name, change.getLat(), change.getLon(), change.getVersion(), change.getValue());
    }
}
