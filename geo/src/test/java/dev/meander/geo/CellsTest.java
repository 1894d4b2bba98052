package dev.meander.geo;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2CellUnion;
import java.util.Comparator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CellsTest {
    private final Places places = new Places(3);

    @Test
    void aSpanIsTheSameCellsAsS2Gives() {
        for (int i = 0; i < 10_000; i++) {
            Span span = places.spanWith(places.key(places.any()));
            long last = Math.min(span.end().cell(), Key.FIRST_HOME.cell() - 1);
            S2CellUnion expected = new S2CellUnion();
            expected.initFromMinMax(Cells.leaf(span.start().cell()), Cells.leaf(last));
            assertEquals(expected.cellIds(), Cells.of(span));
        }
    }

    @Test
    void aCellHoldsItsCentre() {
        for (int i = 0; i < 10_000; i++) {
            S2CellId cell = places.around(places.any());
            Position centre = Cells.centre(cell);
            assertEquals(cell, Cells.leaf(Geo.cell(centre.lat(), centre.lon())).parent(cell.level()));
        }
    }

    @Test
    void theCoarseKeyHasTheMostTrailingZeros() {
        for (long low = 0; low < 70; low++) {
            for (long high = low + 1; high < 70; high++) {
                long roundest = LongStream.rangeClosed(low + 1, high)
                        .boxed()
                        .max(Comparator.comparingInt(Long::numberOfTrailingZeros))
                        .orElseThrow();
                assertEquals(new Key(roundest, 0), Cells.coarseBetween(new Key(low, 9), new Key(high, 3)));
                assertEquals(new Key(7, roundest), Cells.coarseBetween(new Key(7, low), new Key(7, high)));
            }
        }
    }
}
