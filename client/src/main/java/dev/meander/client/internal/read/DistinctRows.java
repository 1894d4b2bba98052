package dev.meander.client.internal.read;

import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.Fingerprints;
import dev.meander.client.internal.rows.SeenNames;
import dev.meander.geo.Area;
import dev.meander.protocol.IdHash;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RowGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the first copy of each name. Remembering names is most of the work of a long answer, so it is done in
 * slices, between which the loop serves other calls.
 */
public abstract class DistinctRows implements Results {
    /** About a tenth of a millisecond. */
    private static final int SLICE_ROWS = 1024;

    private final Scope scope;
    private final Area area;
    /** Drawn whether or not they are needed, so that a simulation does not depend on {@link IdHash}. */
    private final long key0;

    private final long key1;
    private @Nullable SeenNames seen;

    /** The replies whose names have yet to be looked at. */
    private final ArrayDeque<ArrayDeque<Chunk>> backlog = new ArrayDeque<>(0);
    /** The rows so far of the first of them. */
    private List<Chunk> fresh = List.of();

    // Of the chunk that is being looked at: where it has come, and the positions of its repeats.
    private @Nullable RowGroup cursor;
    private int looked;
    private final BitSet repeats = new BitSet(0);

    private Runnable onProgress = () -> {};

    public DistinctRows(Scope scope, Area area) {
        this.scope = scope;
        this.area = area;
        this.key0 = scope.cluster.loop.random().nextLong();
        this.key1 = scope.cluster.loop.random().nextLong();
    }

    /** Takes the rows of one reply. */
    protected abstract void deliver(List<Chunk> chunks);

    /** How many more replies {@link #deliver} can take. */
    int roomForReplies() {
        return Integer.MAX_VALUE;
    }

    @Override
    public final void add(List<Chunk> chunks, boolean mayRepeat, boolean alone) {
        if (scope.hasEnded()) {
            return;
        }
        if (alone && (!mayRepeat || Fingerprints.areDistinct(chunks))) {
            deliver(chunks);
            return;
        }
        if (seen == null) {
            seen = scope.seenNames(key0, key1, Chunk.count(chunks));
            fresh = new ArrayList<>();
        }
        backlog.add(new ArrayDeque<>(chunks));
        if (backlog.size() == 1) {
            runSlice(seen);
        }
    }

    @Override
    public final int room() {
        return backlog.size() >= MAX_BACKLOG ? 0 : roomForReplies() - backlog.size();
    }

    @Override
    public final boolean isBehind() {
        return !backlog.isEmpty();
    }

    @Override
    public final void onProgress(Runnable task) {
        onProgress = task;
    }

    /** True if it has finished a reply. */
    private boolean runSlice(SeenNames names) {
        ArrayDeque<Chunk> reply = backlog.element();
        for (int left = SLICE_ROWS; left > 0 && !reply.isEmpty(); ) {
            Chunk chunk = reply.element();
            RowGroup rows = cursor == null ? chunk.rows() : cursor;
            int count = Math.min(SeenNames.MAX_ROWS, chunk.count - looked);
            for (long met = names.addNext(chunk.layer, rows, count); met != 0; met &= met - 1) {
                repeats.set(looked + Long.numberOfTrailingZeros(met));
            }
            left -= count;
            looked += count;
            cursor = rows;
            if (looked == chunk.count) {
                reply.remove().addWithout(repeats, fresh);
                repeats.clear();
                looked = 0;
                cursor = null;
            }
        }
        scope.holdNames(names.bytes());
        if (scope.hasEnded()) {
            return false;
        }
        boolean finished = reply.isEmpty();
        if (finished) {
            backlog.remove();
            List<Chunk> page = fresh;
            fresh = new ArrayList<>();
            deliver(page);
        }
        if (!backlog.isEmpty()) {
            scope.slices().execute(() -> {
                if (!scope.hasEnded() && runSlice(names)) {
                    onProgress.run();
                }
            });
        }
        return finished;
    }

    @Override
    public final boolean has(ItemName name) {
        return seen != null && !scope.hasEnded() && seen.contains(name);
    }

    @Override
    public final Area area() {
        return area;
    }
}
