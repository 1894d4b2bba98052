package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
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

        assertThat(cells(next)).isEqualTo(LongStream.range(5000, 8000).boxed().toList());
    }

    @Test
    void takenRowsKeepTheirOrderAndTheirSourceCanBeFilledAgain() {
        Changes all = new Changes();
        Changes scratch = new Changes();
        long next = 0;
        for (int valueBytes : new int[] {10, 1000, 100_000, 1 << 20, 10, 1000}) {
            put(all, next, next + 1, 10);
            put(scratch, next + 1, next + 10, valueBytes);
            next += 10;
            long bytes = all.bytes() + scratch.bytes();
            all.takeRows(scratch);
            all.takeRows(scratch);
            assertThat(all.bytes()).isEqualTo(bytes);
        }
        assertThat(cells(all)).isEqualTo(LongStream.range(0, next).boxed().toList());
        assertThat(all.rows()).isEqualTo(60);
    }

    private static List<Long> cells(Changes changes) {
        List<Long> cells = new ArrayList<>();
        changes.replayPacked(new Changes.PackedTarget() {
            @Override
            public void row(PackedRow row) {
                cells.add(row.cell);
            }

            @Override
            public void deleteRows(Span span) {}

            @Override
            public void cullRows(Span span, byte[] prefix) {}

            @Override
            public void setRecord(long id, RecordValue value) {}
        });
        return cells;
    }

    private static void put(Changes changes, long fromCell, long toCell, int valueBytes) {
        for (long cell = fromCell; cell < toCell; cell++) {
            changes.putRow(new Key(cell, 0), new byte[] {1}, new byte[valueBytes]);
        }
    }
}
