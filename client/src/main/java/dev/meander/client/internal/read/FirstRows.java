package dev.meander.client.internal.read;

import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.Row;
import dev.meander.geo.Corridor;
import dev.meander.geo.Key;
import dev.meander.geo.Vicinity;
import dev.meander.protocol.Bookmark;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the first N names, each by its first copy. If those are the nearest, it shrinks the circle to the last of them. */
final class FirstRows implements Results {
    /** Replies of up to this size in all are not worth copying rows out of. */
    private static final long FEW_BYTES = 1 << 20;

    private final Scope scope;
    private final SearchSpec search;
    private final int limit;
    /** If not, they send all in the area, and the bookmark's ties too. */
    private final boolean serversCut;

    private final @Nullable Bookmark after;
    private final @Nullable RouteRows route;
    private final Vicinity widest;
    private Vicinity area;
    private Key end = Key.FIRST_HOME;
    private List<Row> rows = new ArrayList<>();
    /** An answer that came whole. Whoever reads it measures the distances, off the client's loop. */
    private List<Chunk> whole = List.of();
    /** Rows added since the last cut. */
    private int uncut;

    private boolean mayRepeat;
    private boolean full;
    private @Nullable Set<ItemName> names;

    /** The replies that rows may still lie in, and the rows that have been copied out of earlier ones. */
    private long replyBytes;

    private long detachedBytes;
    private long shedAtBytes = FEW_BYTES;

    /** It counts its own memory, in place of that of the call's earlier rows. */
    FirstRows(Scope scope, SearchSpec search, int limit) {
        this.scope = scope;
        this.search = search;
        this.after = search.criteria.after();
        Corridor corridor = search.corridor();
        this.route = corridor == null ? null : new RouteRows(scope, search, corridor);
        this.widest = search.vicinity();
        this.area = widest;
        this.limit = limit;
        this.serversCut = search.limit == limit;
    }

    @Override
    public void add(List<Chunk> chunks, boolean mayRepeat, boolean alone) {
        if (route != null) {
            route.measure(chunks, measured -> {
                rows.addAll(measured);
                added(chunks, rows.size() - measured.size(), mayRepeat);
            });
            return;
        }
        int before = rows.size();
        for (Chunk chunk : chunks) {
            search.measure(chunk, rows);
        }
        added(chunks, before, mayRepeat);
    }

    /** The rows from this position on are those of the chunks. */
    private void added(List<Chunk> chunks, int before, boolean mayRepeat) {
        this.mayRepeat |= mayRepeat || before > 0;
        names = null;
        if (after != null) {
            // Only a server's own nearest N are sure to come after it.
            double meters = after.distanceMeters(area.circle());
            rows.subList(before, rows.size())
                    .removeIf(row -> row.distanceMeters < meters
                            || (row.distanceMeters == meters && !after.precedesTied(row.key(), row.name())));
        }
        uncut += rows.size() - before;
        // A great limit is filled from many pages, and sorting after each would cost their square.
        if (rows.size() >= limit && (limit <= Searches.MAX_SERVER_LIMIT || uncut >= limit / 4)) {
            cut();
        }
        replyBytes += Chunk.memory(chunks);
        if (replyBytes > shedAtBytes || memory() > scope.options.maxAnswerBytes()) {
            shed();
        }
        scope.holdInAll(memory());
    }

    @Override
    public void addWhole(List<Chunk> chunks, boolean mayRepeat) {
        if (mayRepeat || !serversCut) {
            add(chunks, mayRepeat, true);
        } else {
            whole = chunks;
            scope.holdInAll(Chunk.memory(chunks) + (long) Row.BYTES * Chunk.count(chunks));
        }
    }

    @Override
    public boolean isBehind() {
        return route != null && route.backlog() > 0;
    }

    @Override
    public void onProgress(Runnable task) {
        if (route != null) {
            route.onProgress = task;
        }
    }

    @Override
    public int room() {
        return route != null && route.backlog() >= MAX_BACKLOG ? 0 : Integer.MAX_VALUE;
    }

    Found found(SearchSpec asked, Trace trace) {
        return new Found(scope, asked, trace, whole, rows());
    }

    private long memory() {
        return replyBytes + detachedBytes + (long) Row.BYTES * rows.size();
    }

    /** One row keeps all of its reply in memory. So if that saves any, the rows that are kept are copied. */
    private void shed() {
        cut();
        long attachedBytes = 0;
        detachedBytes = 0;
        for (Row row : rows) {
            if (row.isDetached()) {
                detachedBytes += row.detachedBytes();
            } else {
                attachedBytes += row.detachedBytes();
            }
        }
        if (attachedBytes < replyBytes) {
            rows.replaceAll(Row::detached);
            detachedBytes += attachedBytes;
            replyBytes = 0;
        }
        shedAtBytes = FEW_BYTES + 2 * replyBytes + detachedBytes / 2;
    }

    @Override
    public boolean has(ItemName name) {
        if (names == null) {
            names = new HashSet<>();
            for (Row row : rows()) {
                names.add(row.name());
            }
        }
        return names.contains(name);
    }

    @Override
    public Vicinity area() {
        return area;
    }

    @Override
    public Key end() {
        return end;
    }

    /** Whether N names have been found, so that the circle has shrunk. */
    boolean isFull() {
        return full;
    }

    void clear() {
        rows.clear();
        replyBytes = 0;
        detachedBytes = 0;
        area = widest;
        end = Key.FIRST_HOME;
        full = false;
        uncut = 0;
        names = null;
    }

    /** In no particular order. */
    List<Row> rows() {
        cut();
        return rows;
    }

    private void cut() {
        if (uncut == 0) {
            return;
        }
        uncut = 0;
        if (mayRepeat || rows.size() > limit) {
            rows.sort(search.isRanked() ? Row.RANKED_CUTTING : Row.CUTTING);
            Set<ItemName> kept = new HashSet<>();
            List<Row> nearest = new ArrayList<>();
            for (int i = 0; i < rows.size() && nearest.size() < limit; i++) {
                if (kept.add(rows.get(i).name())) {
                    nearest.add(rows.get(i));
                }
            }
            rows = nearest;
        }
        if (rows.size() == limit && !search.isRanked()) {
            shrink();
        }
    }

    private void shrink() {
        full = true;
        double farthest = 0;
        for (Row row : rows) {
            farthest = Math.max(farthest, row.distanceMeters);
        }
        area = area.withRadius(farthest);
        if (farthest == 0) {
            // Nothing can be nearer, so of the rest of a pile only earlier keys matter.
            Key last = Key.FIRST;
            for (Row row : rows) {
                last = Key.max(last, row.key());
            }
            end = Wire.keyAfter(last);
        }
    }
}
