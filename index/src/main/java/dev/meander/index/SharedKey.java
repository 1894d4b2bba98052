package dev.meander.index;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.wire.Place;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Pages through the rows of one key. Names that share their hash also share a key when they are in one cell, and any
 * number of such names can be made. A page that ends among them ends at a name, and the next starts after it.
 */
final class SharedKey {
    private record Row(ItemName name, int hit, int row) {}

    private SharedKey() {}

    /** For hits that are over the page, which happens only when they all have one key. */
    static void cut(Search search, Found found) {
        Hits hits = found.hits;
        List<Row> rows = takeRows(hits);
        Key key = hits.blocks[rows.getFirst().hit].key(rows.getFirst().row);
        for (Place read : search.readUpTo()) {
            ItemName last = ItemName.of(read.getName());
            if (last.groundKey(read.getCell()).equals(key)) {
                rows.removeIf(row -> row.name.compareTo(last) <= 0);
            }
        }
        rows.sort(Comparator.comparing(Row::name));
        int taken = 0;
        for (; taken < rows.size() && hits.bytes() < search.pageBytes(); taken++) {
            Row row = rows.get(taken);
            hits.choose(row.hit, hits.rows[row.hit] | 1L << row.row);
        }
        if (taken < rows.size()) {
            found.answered.remove(new Span(key, Key.END));
            found.pageFull = true;
            found.readUpTo = Place.newBuilder()
                    .setCell(key.cell())
                    .setName(rows.get(taken - 1).name.toWire())
                    .build();
        }
    }

    /** Leaves the hits without rows. */
    private static List<Row> takeRows(Hits hits) {
        List<Row> rows = new ArrayList<>();
        for (int hit = 0; hit < hits.size; hit++) {
            byte[] layer = hits.layers[hit].utf8();
            for (long rest = hits.rows[hit]; rest != 0; rest &= rest - 1) {
                int row = Long.numberOfTrailingZeros(rest);
                rows.add(new Row(ItemName.of(layer, hits.blocks[hit].id(row)), hit, row));
            }
            hits.choose(hit, 0);
        }
        return rows;
    }
}
