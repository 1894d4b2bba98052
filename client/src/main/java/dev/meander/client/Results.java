package dev.meander.client;

import dev.meander.geo.Area;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import java.util.List;

/** Where a query puts the rows that it reads. Keeps one copy of each name. */
interface Results {
    /** {@code mayRepeat}: a name may be in these rows twice. {@code alone}: no other rows have come or will. */
    void add(List<Chunk> chunks, boolean mayRepeat, boolean alone);

    boolean has(ItemName name);

    /** Where a row could still matter. It never grows. */
    Area area();

    /** No row at or past this key can matter any more. */
    default Key end() {
        return Key.FIRST_HOME;
    }

    /** Whether rows stay in memory until the query ends. */
    default boolean keepsRows() {
        return false;
    }

    /** How many more replies may be asked for now. */
    default int room() {
        return Integer.MAX_VALUE;
    }
}
