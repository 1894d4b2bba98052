package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ChangesTest {
    @Test
    void reusedRoomHoldsOnlyTheNewRowsInTheirOrder() {
        Changes written = new Changes();
        put(written, 0, 2000, 1000);
        Changes next = new Changes();
        put(next, 5000, 5010, 1000);
        next.reuse(written);
        put(next, 5010, 5500, 1000);
        put(next, 5500, 5502, 1 << 20);
        put(next, 5502, 8000, 1000);

        List<Long> cells = new ArrayList<>();
        next.replayPacked(new Changes.PackedTarget() {
            @Override
            public void row(PackedRow row) {
                cells.add(row.cell);
            }

            @Override
            public void deleteRows(Span span) {}

            @Override
            public void setRecord(long id, byte @Nullable [] value) {}
        });
        assertThat(cells).isEqualTo(LongStream.range(5000, 8000).boxed().toList());
    }

    private static void put(Changes changes, long fromCell, long toCell, int valueBytes) {
        for (long cell = fromCell; cell < toCell; cell++) {
            changes.putRow(new Key(cell, 0), new byte[] {1}, new byte[valueBytes]);
        }
    }
}
