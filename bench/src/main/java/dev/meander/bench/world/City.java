package dev.meander.bench.world;

import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A dense downtown and suburbs that thin out, on a grid of tiles. Every city is the same shape at its own scale. Items
 * are numbered tile by tile, so a number gives a position and a circle gives numbers, and neither needs a stored item.
 */
final class City {
    static final double METERS_PER_DEGREE = Geo.MAX_DISTANCE_METERS / 180;

    private static final double DOWNTOWN_PER_KM2 = 20_500;
    // Outside downtown, density starts at this part of downtown's and falls by e over this many downtown radii.
    private static final double SUBURB_DENSITY = 0.2;
    private static final double SUBURB_FALL = 2.7;
    private static final int TILES_PER_RADIUS = 16;
    private static final int SIDE = 2 * 17 * TILES_PER_RADIUS;
    private static final int ITEMS_PER_VENUE = 40;

    // The weight of all earlier tiles, where one downtown tile weighs 1.
    private static final double[] WEIGHT_BEFORE = new double[SIDE * SIDE + 1];

    // Where to start looking for an item's tile: the tile at each of these equal steps of the whole weight.
    private static final int STEPS = 1 << 16;
    private static final int[] TILE_AT_STEP = new int[STEPS + 1];

    static {
        for (int tile = 0; tile < SIDE * SIDE; tile++) {
            int row = tile / SIDE;
            double radii = StrictMath.hypot(tile % SIDE + 0.5 - SIDE / 2.0, row + 0.5 - SIDE / 2.0) / TILES_PER_RADIUS;
            double suburb = radii * TILES_PER_RADIUS * 2 < SIDE ? SUBURB_DENSITY : 0;
            WEIGHT_BEFORE[tile + 1] =
                    WEIGHT_BEFORE[tile] + (radii < 1 ? 1 : suburb * StrictMath.exp((1 - radii) / SUBURB_FALL));
        }
        for (int step = 0, tile = 0; step <= STEPS; step++) {
            while (tile < SIDE * SIDE && WEIGHT_BEFORE[tile + 1] / WEIGHT_BEFORE[SIDE * SIDE] * STEPS <= step) {
                tile++;
            }
            TILE_AT_STEP[step] = tile;
        }
    }

    private final Position centre;
    private final long first;
    private final long size;
    private final long seed;
    private final double tileLat;
    private final double tileLon;

    City(Position centre, long first, long size, long seed) {
        this.centre = centre;
        this.first = first;
        this.size = size;
        this.seed = seed;
        double tileMeters = 1000 * Math.sqrt(size / WEIGHT_BEFORE[SIDE * SIDE] / DOWNTOWN_PER_KM2);
        tileLat = tileMeters / METERS_PER_DEGREE;
        tileLon = tileLat / StrictMath.cos(Math.toRadians(centre.lat()));
    }

    Position centre() {
        return centre;
    }

    /** An item at a venue shares its exact position with others, and a few venues draw most of them. */
    Position position(long item, boolean atVenue) {
        int tile = tileOf(item);
        long bits = Noise.of(seed, item);
        if (atVenue) {
            long venues = 1 + (firstOf(tile + 1) - firstOf(tile)) / ITEMS_PER_VENUE;
            double draw = Noise.upper(bits);
            bits = Noise.of(Noise.of(~seed, tile), (long) (draw * draw * venues));
        }
        int row = tile / SIDE;
        return new Position(
                centre.lat() + (row - SIDE / 2.0 + Noise.upper(bits)) * tileLat,
                centre.lon() + (tile % SIDE - SIDE / 2.0 + Noise.lower(bits)) * tileLon);
    }

    /** Visits at least the items within so many degrees of a point. */
    void forEachAround(Position point, double latDegrees, double lonDegrees, LongConsumer visitor) {
        double north = point.lat() - centre.lat();
        double east = point.lon() - centre.lon();
        boolean wraps = Math.abs(point.lon()) + lonDegrees >= 180;
        int left = wraps ? 0 : line((east - lonDegrees) / tileLon);
        int right = wraps ? SIDE : line((east + lonDegrees) / tileLon + 1);
        int top = line((north + latDegrees) / tileLat + 1);
        for (int row = line((north - latDegrees) / tileLat); row < top; row++) {
            for (long item = firstOf(row * SIDE + left), end = firstOf(row * SIDE + right); item < end; item++) {
                visitor.accept(item);
            }
        }
    }

    /** Divides the city into rectangles, each of at most so many items or of one tile. */
    void forEachDistrict(long maxItems, Consumer<District> visitor) {
        new District(0, SIDE, 0, SIDE).divide(maxItems, visitor);
    }

    final class District {
        private final int bottom;
        private final int top;
        private final int left;
        private final int right;

        private District(int bottom, int top, int left, int right) {
            this.bottom = bottom;
            this.top = top;
            this.left = left;
            this.right = right;
        }

        long size() {
            return IntStream.range(bottom, top)
                    .mapToLong(row -> firstOf(row * SIDE + right) - firstOf(row * SIDE + left))
                    .sum();
        }

        LongStream items() {
            return IntStream.range(bottom, top)
                    .boxed()
                    .flatMapToLong(row -> LongStream.range(firstOf(row * SIDE + left), firstOf(row * SIDE + right)));
        }

        private void divide(long maxItems, Consumer<District> visitor) {
            if ((top - bottom) * (right - left) == 1 || size() <= maxItems) {
                visitor.accept(this);
            } else if (top - bottom > right - left) {
                new District(bottom, (bottom + top) / 2, left, right).divide(maxItems, visitor);
                new District((bottom + top) / 2, top, left, right).divide(maxItems, visitor);
            } else {
                new District(bottom, top, left, (left + right) / 2).divide(maxItems, visitor);
                new District(bottom, top, (left + right) / 2, right).divide(maxItems, visitor);
            }
        }
    }

    private static int line(double tilesFromCentre) {
        return Math.clamp((long) Math.floor(tilesFromCentre + SIDE / 2.0), 0, SIDE);
    }

    private long firstOf(int tile) {
        return first + (long) (WEIGHT_BEFORE[tile] / WEIGHT_BEFORE[SIDE * SIDE] * size);
    }

    private int tileOf(long item) {
        // Its tile is the last that begins before the next item. A step to spare on each side allows for rounding.
        int step = (int) ((item + 1 - first) * STEPS / size);
        int low = TILE_AT_STEP[Math.max(0, step - 1)];
        int high = Math.min(SIDE * SIDE, TILE_AT_STEP[Math.min(STEPS, step + 2)] + 1);
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (firstOf(middle) <= item) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
