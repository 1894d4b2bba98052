package dev.meander.client.internal.read;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.Row;
import java.util.ArrayList;
import java.util.List;

/**
 * What a search has found, for an {@link dev.meander.client.Answer}: the items of both lists.
 *
 * @param readMillis by the cluster's clock
 * @param rows empty unless the search is sorted
 */
public record Found(SearchSpec search, long readMillis, Trace.Snapshot trace, List<Chunk> chunks, List<Row> rows) {
    Found(Scope scope, SearchSpec search, Trace trace, List<Chunk> chunks, List<Row> rows) {
        this(search, scope.cluster.peers.timeMillis(), trace.snapshot(), chunks, rows);
    }

    public int size() {
        return rows.size() + Chunk.count(chunks);
    }

    Found withoutFields() {
        List<Row> bare = measured().stream().map(row -> row.detached(false)).toList();
        return new Found(search.withoutFields(), readMillis, trace, List.of(), bare);
    }

    /** With these rows in place of its chunks. */
    Found measuredAs(List<Row> ofChunks) {
        return new Found(search, readMillis, trace, List.of(), ImmutableList.copyOf(Iterables.concat(rows, ofChunks)));
    }

    /** Every item with its distance, in no particular order. */
    public List<Row> measured() {
        List<Row> all = new ArrayList<>(size());
        all.addAll(rows);
        for (Chunk chunk : chunks) {
            search.measure(chunk, all);
        }
        return all;
    }
}
