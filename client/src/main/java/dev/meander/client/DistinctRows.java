package dev.meander.client;

import dev.meander.geo.Area;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.ArrayList;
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
            cutAroundRepeats(chunk, seen, fresh);
        }
        deliver(fresh);
    }

    @Override
    public final boolean has(ItemName name) {
        byte[] bytes = name.bytes();
        return seen != null
                && seen.contains(seen.salt(name.layer()), bytes, name.idOffset(), bytes.length - name.idOffset());
    }

    @Override
    public final Area area() {
        return area;
    }

    private static void cutAroundRepeats(Chunk chunk, SeenNames seen, List<Chunk> into) {
        long salt = seen.salt(chunk.layer);
        byte[] rows = chunk.rows;
        int start = chunk.start;
        int count = 0;
        for (int at = start, next; at < chunk.end; at = next) {
            next = at + Rows.size(rows, at);
            if (seen.add(salt, rows, at + Rows.HEADER_BYTES, Rows.idBytes(rows, at))) {
                count++;
            } else {
                if (count > 0) {
                    into.add(new Chunk(chunk.layer, rows, start, at, count));
                }
                start = next;
                count = 0;
            }
        }
        if (count > 0) {
            into.add(new Chunk(chunk.layer, rows, start, chunk.end, count));
        }
    }
}
