package dev.meander.geo;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2Point;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds which of many areas hold a position. Each is listed under a few cells of about its own size, so a look-up is one binary
 * search for each size in use. Its cost is that of missing the processor's cache, so what it reads lies together. Immutable.
 */
public final class AreaIndex {
    /** An entry is a cell's id, with the number of an area in the low bits that no cell of 20 m or more uses. */
    private static final int NUMBER_BITS = 22;

    private static final int FINEST_LEVEL = S2CellId.MAX_LEVEL - NUMBER_BITS / 2;
    private static final int CELLS_PER_AREA = 6;
    private static final int STRIDE = 64;

    /** About 2 m, which takes in the rounding to floats. */
    private static final double SLACK_RADIANS = 3e-7;

    private static final int CELLS_OF_GROUND = 256;

    private final Area[] areas;
    private final long[] entries;

    /** Every {@link #STRIDE}th entry: few enough to stay in the cache. */
    private final long[] directory;

    /** For each entry, a ball around its area: the centre's unit vector and the radius. It rules out nine in ten. */
    private final float[] balls;

    /** The lowest set bit of each cell's id, which tells its level. */
    private final long levels;

    private final List<Span> covering;

    /** Each is a circle or a polygon. The task runs between small steps of the work, which a throw of it ends. */
    public AreaIndex(List<? extends Area> all, Runnable betweenSteps) {
        Preconditions.checkArgument(all.size() <= 1 << NUMBER_BITS);
        areas = all.toArray(Area[]::new);
        Circle[] bounds = all.stream().map(AreaIndex::boundOf).toArray(Circle[]::new);
        entries = IntStream.range(0, areas.length)
                .boxed()
                .flatMapToLong(number -> {
                    betweenSteps.run();
                    return Arrays.stream(cellsOf(bounds[number])).map(cell -> cell | number);
                })
                .toArray();
        Arrays.sort(entries);
        directory = IntStream.iterate(0, at -> at < entries.length, at -> at + STRIDE)
                .mapToLong(at -> entries[at])
                .toArray();
        FloatBuffer filling = FloatBuffer.allocate(4 * entries.length);
        for (long entry : entries) {
            betweenSteps.run();
            Circle bound = bounds[(int) (entry - cellOf(entry))];
            S2Point centre = Geo.point(bound.lat(), bound.lon());
            filling.put((float) centre.getX()).put((float) centre.getY()).put((float) centre.getZ());
            filling.put((float) (bound.radiusMeters() / Geo.EARTH_RADIUS_METERS + SLACK_RADIANS));
        }
        balls = filling.array();
        levels = Arrays.stream(entries).reduce(0, (bits, entry) -> bits | Long.lowestOneBit(cellOf(entry)));
        List<Span> cells = Lists.transform(Longs.asList(entries), entry -> {
            betweenSteps.run();
            return Cells.span(new S2CellId(cellOf(entry)));
        });
        SpanSet ground = new SpanSet();
        for (long cell : Cells.around(cells, CELLS_OF_GROUND, FINEST_LEVEL)) {
            ground.add(Cells.span(new S2CellId(cell)));
        }
        covering = ground.spans();
    }

    /** At most a few hundred sorted spans, which hold every area. */
    public List<Span> covering() {
        return covering;
    }

    /** Their places in the list, in order. */
    public ImmutableIntArray containing(double lat, double lon) {
        S2Point point = Geo.point(lat, lon);
        long leaf = S2CellId.fromPoint(point).id();
        int[] found = new int[4];
        int count = 0;
        for (long left = levels; left != 0; left &= left - 1) {
            long cell = Cells.parent(leaf, Long.lowestOneBit(left));
            for (int at = firstOf(cell); at < entries.length && cellOf(entries[at]) == cell; at++) {
                int number = (int) (entries[at] - cell);
                if (isInBall(at, point) && areas[number].contains(lat, lon)) {
                    found = Ints.ensureCapacity(found, count + 1, count);
                    found[count++] = number;
                }
            }
        }
        Arrays.sort(found, 0, count);
        return ImmutableIntArray.copyOf(found).subArray(0, count);
    }

    private int firstOf(long cell) {
        int block = search(directory, 0, directory.length, cell);
        return search(entries, Math.max(0, block - 1) * STRIDE, Math.min(entries.length, block * STRIDE), cell);
    }

    private static int search(long[] sorted, int from, int to, long least) {
        int at = Arrays.binarySearch(sorted, from, to, least);
        return at < 0 ? ~at : at;
    }

    private boolean isInBall(int entry, S2Point point) {
        int at = 4 * entry;
        return point.getDistance2(new S2Point(balls[at], balls[at + 1], balls[at + 2])) <= Geo.square(balls[at + 3]);
    }

    private static long cellOf(long entry) {
        return entry & (-1L << NUMBER_BITS);
    }

    private static Circle boundOf(Area area) {
        return area instanceof Polygon polygon ? polygon.boundingCircle() : (Circle) area;
    }

    /** Of a copy, since a circle keeps its covering, which is larger than itself. */
    private static long[] cellsOf(Circle bound) {
        return Cells.around(
                new Circle(bound.lat(), bound.lon(), bound.radiusMeters()).covering(), CELLS_PER_AREA, FINEST_LEVEL);
    }
}
