package dev.meander.server.ground;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.storage.Changes;
import dev.meander.wire.Note;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * The last rows of items that have left for another range. If that range is set back to before the move and this one is
 * not, no other disk has the item.
 *
 * <p>Such a row is only on the disk, and only a recovery reads it. It stays at its key for as long as its note, which is
 * marked, under a name that no item can have: the bytes 0 and 255, the note's version, and the item's name.
 */
public final class KeptRows {
    /** Smaller rows cannot pile up at one key, and are not worth a search of the notes. */
    private static final int LARGE_BYTES = 1 << 10;

    /** In versions. So the search costs the same for each byte moved, and 30 s leave about half a megabyte at a key. */
    private static final int LOOK_BACK_PER_BYTE = 64;

    private static final short PREFIX = 0x00FF;

    private KeptRows() {}

    public static boolean isKept(byte[] rowName) {
        return rowName[0] == 0 && rowName[1] == (byte) PREFIX;
    }

    public static byte[] rowName(ItemName name, long noteVersion) {
        return ByteBuffer.allocate(Short.BYTES + Long.BYTES + name.bytes().length)
                .putShort(PREFIX)
                .putLong(noteVersion)
                .put(name.bytes())
                .array();
    }

    /**
     * Before the note of this row's departure is added: deletes what the item's last stay here has left, if that was
     * recent. A recovery wants only the newest, and readers cannot end a page amid the rows of one key.
     */
    static void deleteLast(long cell, ItemName name, byte[] row, Notes notes, Changes changes) {
        Note last = row.length < LARGE_BYTES
                ? null
                : notes.newest(
                        cell,
                        name,
                        Rows.version(row, 0) - (long) row.length * LOOK_BACK_PER_BYTE,
                        Rows.version(row, 0));
        if (last != null) {
            changes.deleteRow(name.groundKey(cell), rowName(name, last.getVersion()));
        }
    }

    /** That of the note, if it has one. */
    static void delete(NotePage page, int end, Changes changes) {
        if (page.keepsRow(end)) {
            changes.deleteRow(page.origin(end), rowName(page.name(end), page.version(end)));
        }
    }

    /** Is shown all rows of a range, and finds the kept ones whose notes were in a bad block. Nothing else would delete them. */
    public static final class Orphans {
        private record Id(Key key, ByteString name) {}

        private final Set<Id> stored = new HashSet<>();
        private final Set<Id> noted = new HashSet<>();

        public void row(Key key, byte[] name, byte[] value) {
            if (isKept(name)) {
                stored.add(new Id(key, ByteString.copyFrom(name)));
            } else if (Notes.isPage(name)) {
                NotePage page = new NotePage(key, value);
                for (int end = page.end(); end > 0; end = page.previous(end)) {
                    if (page.keepsRow(end)) {
                        noted.add(new Id(
                                page.origin(end), ByteString.copyFrom(rowName(page.name(end), page.version(end)))));
                    }
                }
            }
        }

        public void delete(Changes changes) {
            stored.stream()
                    .filter(id -> !noted.contains(id))
                    .forEach(id -> changes.deleteRow(id.key, id.name.toByteArray()));
        }
    }
}
