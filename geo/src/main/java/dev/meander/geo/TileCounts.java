package dev.meander.geo;

import com.google.common.primitives.Doubles;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts positions by the {@link Tile}s of one zoom. It is quickest when each position is near the one before. */
public final class TileCounts {
    /** The positions of one tile. */
    public static final class Bin {
        public final Tile tile;
        private final Box box;
        private long count;
        private double latSum;
        private double lonSum;

        private Bin(Tile tile) {
            this.tile = tile;
            this.box = tile.box();
        }

        /** True only if the position is in the tile. It may say no on the edges of the world. */
        public boolean holds(double lat, double lon) {
            return lat > box.south() && lat <= box.north() && lon >= box.west() && lon < box.east();
        }

        /** Adds so many positions with this mean. A negative number takes them away. */
        public void add(long number, double lat, double lon) {
            count += number;
            latSum += number * lat;
            lonSum += number * lon;
        }

        public long count() {
            return count;
        }

        /** Always in the tile. The count must not be 0. */
        public Position mean() {
            return new Position(
                    Doubles.constrainToRange(latSum / count, Math.nextUp(box.south()), box.north()),
                    Doubles.constrainToRange(lonSum / count, box.west(), Math.nextDown(box.east())));
        }
    }

    public final int zoom;
    private final Map<Long, Bin> bins = new LinkedHashMap<>();
    private @Nullable Bin last;

    public TileCounts(int zoom) {
        this.zoom = zoom;
    }

    public Bin at(double lat, double lon) {
        Bin bin = last;
        if (bin == null || !bin.holds(lat, lon)) {
            bin = of(Tile.near(zoom, lat, lon));
            bin = bin.holds(lat, lon) ? bin : of(Tile.of(zoom, lat, lon));
            last = bin;
        }
        return bin;
    }

    public void add(long number, double lat, double lon) {
        at(lat, lon).add(number, lat, lon);
    }

    /** How many it keeps, empty ones included. */
    public int size() {
        return bins.size();
    }

    /** Those that are not empty. */
    public List<Bin> bins() {
        return bins.values().stream().filter(bin -> bin.count != 0).toList();
    }

    private Bin of(Tile tile) {
        // Multiplied, since a long's hash would be x ^ y, which a square of tiles shares along its diagonals.
        long key = ((long) tile.x() << Integer.SIZE | tile.y()) * 0x9E3779B97F4A7C15L;
        return bins.computeIfAbsent(key, absent -> new Bin(tile));
    }
}
