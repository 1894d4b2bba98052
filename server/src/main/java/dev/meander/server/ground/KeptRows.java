package dev.meander.server.ground;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.storage.Changes;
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
    /** The cluster version that has them. */
    public static final int SINCE_VERSION = 2;

    /** A range with so many keeps no further ones. They do not make it split, and a recovery rebuilds it with them in memory. */
    static final long MAX_BYTES = 32 << 20;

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
