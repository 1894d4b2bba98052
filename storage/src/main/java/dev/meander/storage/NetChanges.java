package dev.meander.storage;

import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a {@link Changes} comes to: spans erased and rows culled first, then the last change of each row and record. */
final class NetChanges implements Changes.PackedTarget {
    /** Rows are fetched this many at a time, so that their cache misses overlap. */
    private static final int WINDOW = 64;

    final SpanSet erased = new SpanSet();
    final Culls culls = new Culls();
    final Map<Long, Optional<RecordValue>> records = new HashMap<>();

    // Row changes in the order given. Sorting objects instead took most of a checkpoint's time.
    private final byte[][] arrays;
    private final int[] starts;
    private final long[] cells;
    private int count;
    /** The values of the rows of which {@link #arrays} has only the heads. */
    private final IdentityHashMap<byte[], Supplier<byte[]>> lent = new IdentityHashMap<>();

    private NetChanges(int rows) {
        arrays = new byte[rows][];
        starts = new int[rows];
        cells = new long[rows];
    }

    static NetChanges of(Changes changes) {
        NetChanges net = new NetChanges(changes.rows());
        changes.replayPacked(net);
        return net;
    }

    boolean touchesRows() {
        return count > 0 || !erased.isEmpty() || !culls.isEmpty();
    }

    /** Sorts by the cell's upper bits, with the row's number below them, and then settles ties window by window. */
    void writeRows(RunWriter out) throws IOException {
        long numberMask = 2L * Integer.highestOneBit(count | 1) - 1;
        long[] order = new long[count];
        Arrays.setAll(order, i -> (cells[i] & ~numberMask) | i);
        Arrays.sort(order);
        List<PackedRow> window = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            window.add(get((int) (order[i] & numberMask)));
            if (i + 1 == count || (window.size() >= WINDOW && (order[i] ^ order[i + 1]) > numberMask)) {
                writeLastOfEach(window, out);
                window.clear();
            }
        }
    }

    @Override
    public void row(PackedRow row) {
        arrays[count] = row.bytes;
        starts[count] = row.start;
        cells[count++] = row.cell;
    }

    @Override
    public void lentRow(PackedRow head, Supplier<byte[]> value) {
        row(head);
        lent.put(head.bytes, value);
    }

    @Override
    public void deleteRows(Span span) {
        erased.add(span);
        dropRows(span, new byte[0]);
    }

    @Override
    public void cullRows(Span span, byte[] prefix) {
        culls.add(span, prefix);
        dropRows(span, prefix);
    }

    private void dropRows(Span span, byte[] prefix) {
        int before = count;
        count = 0;
        for (int i = 0; i < before; i++) {
            PackedRow row = get(i);
            if (row.isBefore(span.start()) || !row.isBefore(span.end()) || !Changes.startsWith(row.name(), prefix)) {
                row(row);
            }
        }
    }

    @Override
    public void setRecord(long id, @Nullable RecordValue value) {
        records.put(id, Optional.ofNullable(value));
    }

    private PackedRow get(int number) {
        return PackedRow.at(arrays[number], starts[number]);
    }

    private void writeLastOfEach(List<PackedRow> rows, RunWriter out) throws IOException {
        // The sort is stable, so the changes of one row stay in order.
        rows.sort(null);
        for (int i = 0; i < rows.size(); i++) {
            if (i + 1 == rows.size() || rows.get(i).compareTo(rows.get(i + 1)) != 0) {
                PackedRow row = rows.get(i);
                Supplier<byte[]> value = lent.isEmpty() ? null : lent.get(row.bytes);
                out.add(value == null ? row : row.with(value.get()));
            }
        }
    }
}
