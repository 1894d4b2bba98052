package dev.meander.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.meander.protocol.Fingerprints;
import java.util.TreeMap;

/** Stops an import before an item of one JSON list replaces an item of another, since each may number its own from 1. */
final class ListedIds {
    /** An id takes up to 64 bytes while its tables grow. */
    private static final int MAX_IDS =
            (int) Math.min(1 << 27, Runtime.getRuntime().maxMemory() / 160);

    /** Whether the user has chosen the lists, and so answers for the ids that there is no room to check. */
    private final boolean chosen;

    /** The fingerprint of each row's layer and id, in order. */
    private long[] ids = {};

    private int count;
    private boolean overflowed;

    /** The path of each list, by where its rows start in {@link #ids}. */
    private final TreeMap<Integer, String> paths = new TreeMap<>();

    /** Of the rows before the current list's. */
    private final Fingerprints earlier = new Fingerprints(0);

    private Object list = this;

    ListedIds(boolean chosen) {
        this.chosen = chosen;
    }

    /** @param of the same object for all the rows of one list */
    @SuppressWarnings("ReferenceEquality")
    void add(Object of, String path, Row row) {
        if (of != list && !overflowed) {
            list = of;
            for (int i = paths.isEmpty() ? 0 : paths.lastKey(); i < count; i++) {
                earlier.add(ids[i]);
            }
            paths.put(count, path);
        } else if (of != list && !chosen) {
            throw stop(row, "there are too many items to check that no two lists share an id", path, path);
        }
        long id = row.fingerprint() | Long.MIN_VALUE;
        if (earlier.contains(id) && of == list) {
            String other =
                    requireNonNull(paths.floorEntry(Longs.indexOf(ids, id))).getValue();
            throw stop(
                    row,
                    "the id " + Columns.quote(row.id()) + " is in the list " + Columns.quote(path)
                            + " and in the earlier list " + Columns.quote(other) + ", whose item it would replace",
                    path,
                    other);
        }
        // A list costs as much as a few ids.
        overflowed |= count + 2L * paths.size() >= MAX_IDS;
        if (!overflowed) {
            ids = Longs.ensureCapacity(ids, count + 1, count / 2);
            ids[count++] = id;
        }
    }

    private static BadFileException stop(Row row, String why, String path, String other) {
        String items = Overrides.option("--items", path);
        return new BadFileException("line " + row.line() + ": " + why + "; "
                + (path.equals(other)
                        ? items + " reads only the lists at that path, as one, in which the last row of an id wins"
                        : "import each into a --layer of its own, with " + Overrides.option("--items", other)
                                + " and then " + items));
    }
}
