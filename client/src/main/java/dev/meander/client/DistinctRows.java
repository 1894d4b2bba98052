package dev.meander.client;

import dev.meander.geo.Area;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Passes on the first copy of each name as it comes. */
abstract class DistinctRows implements Results {
    private final Area area;
    private final RandomGenerator random;
    private @Nullable SeenNames seen;

    DistinctRows(Area area, RandomGenerator random) {
        this.area = area;
        this.random = random;
    }

    abstract void deliver(List<Chunk> chunks);

    @Override
    public final void add(List<Chunk> chunks, boolean mayRepeat, boolean alone) {
        if (alone && !mayRepeat) {
            deliver(chunks);
            return;
        }
        if (seen == null) {
            seen = new SeenNames(
                    random.nextInt(),
                    chunks.stream().mapToInt(chunk -> chunk.count).sum());
        }
        List<Chunk> fresh = new ArrayList<>(chunks.size());
        for (Chunk chunk : chunks) {
            cutAround(seen.addAll(chunk), chunk, fresh);
        }
        deliver(fresh);
    }

    @Override
    public final boolean has(ItemName name) {
        return seen != null && seen.contains(name);
    }

    @Override
    public final Area area() {
        return area;
    }

    private static void cutAround(BitSet repeats, Chunk chunk, List<Chunk> into) {
        if (repeats.isEmpty()) {
            into.add(chunk);
            return;
        }
        byte[] rows = chunk.rows;
        int start = chunk.start;
        int count = 0;
        for (int i = 0, at = start; i < chunk.count; i++, at += Rows.size(rows, at)) {
            if (!repeats.get(i)) {
                count++;
            } else {
                if (count > 0) {
                    into.add(new Chunk(chunk.layer, rows, start, at, count));
                }
                start = at + Rows.size(rows, at);
                count = 0;
            }
        }
        if (count > 0) {
            into.add(new Chunk(chunk.layer, rows, start, chunk.end, count));
        }
    }
}
