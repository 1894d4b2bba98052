package dev.meander.server.home.state;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.LayerNames;
import dev.meander.storage.Changes;
import java.util.List;

/**
 * The last cut of every layer that was ever dropped, for a recovery from copies that are older than {@link LayerCuts}
 * remembers. Such a row is only on the disk. It looks like that of a deleted item with an empty id, whose version is the cut.
 */
public final class CutRows {
    /** They are evenly spread over the homes' keys, so that the loss of some homes leaves one. */
    private static final int COPIES = 4;

    private CutRows() {}

    public static boolean isCut(byte[] rowName) {
        return rowName.length == 1 + Byte.toUnsignedInt(rowName[0]);
    }

    /** Those of its rows that belong to this home. */
    static void put(String layer, long cut, Span home, Changes changes) {
        long first = Key.FIRST_HOME.cell();
        long cells = Key.CONTROL.cell() - first;
        long own = LayerNames.homeKey(layer).cell() - first;
        for (int copy = 0; copy < COPIES; copy++) {
            Key key = new Key(first + (own + cells / COPIES * copy) % cells, 0);
            if (home.contains(key)) {
                changes.putRow(key, LayerNames.prefix(layer), new HomeRow(HomeRow.NOWHERE, cut, List.of()).encode());
            }
        }
    }
}
