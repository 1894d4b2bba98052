package dev.meander.client.internal.read;

import dev.meander.client.internal.rows.Chunk;
import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import java.util.List;

/** Where a query puts the rows that it reads. Keeps one copy of each name. */
interface Results {
    /** With so many replies waiting, no more are asked for. */
    int MAX_BACKLOG = 4;

    /** {@code mayRepeat}: a name may be in these rows twice. {@code alone}: no other rows have come or will. */
    void add(List<Chunk> chunks, boolean mayRepeat, boolean alone);

    /** These rows are all of the answer to the request, and no more than any limit that it had. */
    default void addWhole(List<Chunk> chunks, boolean mayRepeat) {
        add(chunks, mayRepeat, true);
    }

    boolean has(ItemName name);

    /** Where a row could still matter. It never grows. */
    Area area();

    /** No row at or past this key can matter any more. */
    default Key end() {
        return Key.FIRST_HOME;
    }

    /** Whether every row stays in memory until the query ends, so that the query counts it. */
    default boolean keepsRows() {
        return false;
    }

    /** Whether it must have the items that slip between two replies. Otherwise the query may take any length of time. */
    default boolean needsNotes() {
        return true;
    }

    /** Whether rows have been added that are yet to be passed on, and that {@link #has} does not know of. */
    default boolean isBehind() {
        return false;
    }

    /** The task runs, later on the loop, whenever {@link #room} or {@link #isBehind} may have changed by itself. */
    default void onProgress(Runnable task) {}

    /** How many more replies may be asked for now. */
    default int room() {
        return Integer.MAX_VALUE;
    }
}
