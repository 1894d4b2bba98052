package dev.meander.storage;

import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a {@link Changes} comes to: spans erased first, then the last change of each row and record. */
final class NetChanges implements Changes.PackedTarget {
    final SpanSet erased = new SpanSet();
    final Map<Long, Optional<byte[]>> records = new HashMap<>();
    private final List<PackedRow> rows = new ArrayList<>();

    static NetChanges of(Changes changes) {
        NetChanges net = new NetChanges();
        changes.replayPacked(net);
        // The sort is stable, so the changes of one row stay in order.
        net.rows.sort(null);
        return net;
    }

    boolean touchesRows() {
        return !rows.isEmpty() || !erased.isEmpty();
    }

    void writeRows(RunWriter out) throws IOException {
        for (int i = 0; i < rows.size(); i++) {
            if (i + 1 == rows.size() || rows.get(i).compareTo(rows.get(i + 1)) != 0) {
                out.add(rows.get(i));
            }
        }
    }

    @Override
    public void row(PackedRow row) {
        rows.add(row);
    }

    @Override
    public void deleteRows(Span span) {
        erased.add(span);
        rows.removeIf(row -> !row.isBefore(span.start()) && row.isBefore(span.end()));
    }

    @Override
    public void setRecord(long id, byte @Nullable [] value) {
        records.put(id, Optional.ofNullable(value));
    }
}
