package dev.meander.client.internal.read;

import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.client.internal.rows.SeenNames;
import dev.meander.geo.Area;
import dev.meander.protocol.IdHash;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the first copy of each name. Remembering names is most of the work of a long answer, so it is done in
 * slices, between which the loop serves other calls.
 */
public abstract class DistinctRows implements Results {
    /** About a tenth of a millisecond. */
    private static final int SLICE_ROWS = 1024;
    /** With so many replies waiting, no more are asked for. */
    private static final int MAX_BACKLOG = 4;

    private final Scope scope;
    private final Area area;
    /** Drawn whether or not they are needed, so that a simulation does not depend on {@link IdHash}. */
    private final long key0;

    private final long key1;
    private @Nullable SeenNames seen;

    /** The replies whose names have yet to be looked at. */
    private final ArrayDeque<Iterator<Chunk>> backlog = new ArrayDeque<>(0);
    /** The rows so far of the first of them. */
    private List<Chunk> fresh = List.of();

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
        if (alone && (!mayRepeat || areDistinct(chunks))) {
            deliver(chunks);
            return;
        }
        if (seen == null) {
            seen = scope.seenNames(key0, key1, Chunk.count(chunks));
            fresh = new ArrayList<>();
        }
        List<Chunk> pieces = new ArrayList<>();
        chunks.forEach(chunk -> chunk.addPieces(SeenNames.MAX_ROWS, pieces));
        backlog.add(pieces.iterator());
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
        Iterator<Chunk> reply = backlog.element();
        for (int left = SLICE_ROWS; left > 0 && reply.hasNext(); ) {
            Chunk chunk = reply.next();
            chunk.addWithout(names.addAll(chunk), fresh);
            left -= chunk.count;
        }
        scope.holdNames(names.bytes());
        if (scope.hasEnded()) {
            return false;
        }
        boolean finished = !reply.hasNext();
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

    /** Repeats are rare, and ruling them out takes a third of the time of remembering names. May wrongly say no. */
    static boolean areDistinct(List<Chunk> chunks) {
        int[] prints = new int[4 * Integer.highestOneBit(1 + Chunk.count(chunks) * 3 / 2)];
        for (Chunk chunk : chunks) {
            byte[] layerBytes = chunk.layerBytes();
            long layer = IdHash.of(layerBytes, 0, layerBytes.length);
            for (RowGroup rows = chunk.rows(); rows.next(); ) {
                long hash = Rows.idHash(chunk.bytes, rows.headAt()) + 2 * layer;
                int print = (int) hash | 1;
                int slot = (int) (hash >>> 32) & (prints.length - 1);
                for (; prints[slot] != 0; slot = (slot + 1) & (prints.length - 1)) {
                    if (prints[slot] == print) {
                        return false;
                    }
                }
                prints[slot] = print;
            }
        }
        return true;
    }
}
