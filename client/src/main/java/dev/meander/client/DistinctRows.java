package dev.meander.client;

import dev.meander.geo.Area;
import dev.meander.protocol.IdHash;
import dev.meander.protocol.ItemName;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Passes on the first copy of each name as it comes. */
abstract class DistinctRows implements Results {
    private final Area area;
    /** Drawn whether or not they are needed, so that a simulation does not depend on {@link IdHash}. */
    private final long key0;

    private final long key1;
    private @Nullable SeenNames seen;

    DistinctRows(Area area, RandomGenerator random) {
        this.area = area;
        this.key0 = random.nextLong();
        this.key1 = random.nextLong();
    }

    abstract void deliver(List<Chunk> chunks);

    @Override
    public final void add(List<Chunk> chunks, boolean mayRepeat, boolean alone) {
        if (alone && (!mayRepeat || areDistinct(chunks))) {
            deliver(chunks);
            return;
        }
        if (seen == null) {
            seen = new SeenNames(key0, key1, Chunk.count(chunks));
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

    /** Repeats are rare, and ruling them out takes a third of the time of remembering names. May wrongly say no. */
    private static boolean areDistinct(List<Chunk> chunks) {
        int[] prints = new int[4 * Integer.highestOneBit(1 + Chunk.count(chunks) * 3 / 2)];
        byte[] ids = {};
        for (Chunk chunk : chunks) {
            byte[] layerBytes = chunk.layerBytes();
            long layer = IdHash.of(layerBytes, 0, layerBytes.length);
            ids = chunk.ids(ids);
            int at = 0;
            for (int row = 0; row < chunk.count; row++) {
                int end = at + chunk.idBytes(row);
                long hash = IdHash.of(ids, at, end) + 2 * layer;
                int print = (int) hash | 1;
                int slot = (int) (hash >>> 32) & (prints.length - 1);
                for (; prints[slot] != 0; slot = (slot + 1) & (prints.length - 1)) {
                    if (prints[slot] == print) {
                        return false;
                    }
                }
                prints[slot] = print;
                at = end;
            }
        }
        return true;
    }

    private static void cutAround(BitSet repeats, Chunk chunk, List<Chunk> into) {
        if (repeats.isEmpty()) {
            into.add(chunk);
            return;
        }
        for (int from = repeats.nextClearBit(0); from < chunk.count; ) {
            int repeat = repeats.nextSetBit(from);
            int to = repeat < 0 ? chunk.count : repeat;
            into.add(new Chunk(chunk, from, to));
            from = repeats.nextClearBit(to + 1);
        }
    }
}
