package dev.meander.geo;

import static dev.meander.geo.Geo.square;

import com.google.common.geometry.S2Point;
import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The edges of a stretch of a route that passes one place again and again, as laps and the track of a parked vehicle do. There the route's order
 * rules out nothing. So edges that lie alike are grouped, and each group has a box that is turned to fit it. Immutable.
 */
final class Tangle {
    /** Takes the edges that may be near a point. */
    interface Seeker {
        /** Of a group whose earliest edge is this one, and whose box is at this squared distance. */
        boolean wants(int first, double squared);

        void offer(int edge, S2Point point);
    }

    private static final int LEAF_EDGES = 4;

    /** More than the rounding of a coordinate of length 1. */
    private static final double MARGIN = 1e-14;

    /** The part of space between two planes, which are square to a vector of length 1. */
    private record Slab(S2Point direction, double least, double most) {
        double squaredTo(S2Point point) {
            double at = direction.dotProd(point);
            return at < least ? square(least - at) : at > most ? square(at - most) : 0;
        }
    }

    /** The edges in {@link #order} from one place up to another. {@code first} is the earliest of them. */
    private record Group(
            int from,
            int to,
            int first,
            Slab along,
            Slab across,
            Slab up,
            @Nullable Group one,
            @Nullable Group other) {
        double squaredTo(S2Point point) {
            return along.squaredTo(point) + across.squaredTo(point) + up.squaredTo(point);
        }
    }

    private final int start;
    private final S2Point[] vertices;

    /** Without those that repeat an earlier one, since the first pass counts. */
    private final int[] order;

    private final Group root;

    /** It keeps the array. {@code start} is the number of its first edge in the route. */
    Tangle(int start, S2Point[] vertices) {
        this.start = start;
        this.vertices = vertices;
        Set<List<S2Point>> seen = new HashSet<>();
        order = IntStream.range(0, vertices.length - 1)
                .filter(edge -> seen.add(List.of(vertices[edge], vertices[edge + 1])))
                .toArray();
        root = group(0, order.length);
    }

    /** Offers every edge that the seeker may want: early ones first if {@code inOrder}, and otherwise near ones. */
    void seek(S2Point point, Seeker seeker, boolean inOrder) {
        seek(root, root.squaredTo(point), point, seeker, inOrder);
    }

    private void seek(Group group, double squared, S2Point point, Seeker seeker, boolean inOrder) {
        if (!seeker.wants(start + group.first, squared)) {
            return;
        }
        Group one = group.one;
        Group other = group.other;
        if (one == null || other == null) {
            for (int i = group.from; i < group.to; i++) {
                seeker.offer(start + order[i], point);
            }
            return;
        }
        double toOne = one.squaredTo(point);
        double toOther = other.squaredTo(point);
        boolean swaps = inOrder ? other.first < one.first : toOther < toOne;
        seek(swaps ? other : one, swaps ? toOther : toOne, point, seeker, inOrder);
        seek(swaps ? one : other, swaps ? toOne : toOther, point, seeker, inOrder);
    }

    private Group group(int from, int to) {
        S2Point up = vertices[order[from]];
        S2Point along = widestDirection(from, to, up);
        Slab length = slab(from, to, along);
        Slab width = slab(from, to, up.crossProd(along));
        Slab height = slab(from, to, up);
        if (to - from <= LEAF_EDGES) {
            return new Group(
                    from, to, Arrays.stream(order, from, to).min().orElseThrow(), length, width, height, null, null);
        }
        sort(from, to, length, width);
        int half = (from + to) >>> 1;
        Group one = group(from, half);
        Group other = group(half, to);
        return new Group(from, to, Math.min(one.first, other.first), length, width, height, one, other);
    }

    /** The principal axis of the edges' ends, in the plane that touches the globe at {@code up}. */
    private S2Point widestDirection(int from, int to, S2Point up) {
        S2Point xAxis = up.ortho();
        S2Point yAxis = up.crossProd(xAxis);
        double x = 0;
        double y = 0;
        double squares = 0;
        double products = 0;
        for (int i = 2 * from; i < 2 * to; i++) {
            S2Point end = vertices[order[i / 2] + i % 2];
            double atX = xAxis.dotProd(end);
            double atY = yAxis.dotProd(end);
            x += atX;
            y += atY;
            squares += atX * atX - atY * atY;
            products += atX * atY;
        }
        double ends = 2.0 * (to - from);
        double degrees =
                Math.toDegrees(StrictMath.atan2(2 * (products - x * y / ends), squares - (x * x - y * y) / ends)) / 2;
        return xAxis.mul(Degrees.cos(degrees))
                .add(yAxis.mul(Degrees.sin(degrees)))
                .normalize();
    }

    /** An edge lies in the triangle of its ends and the point where their tangents meet. */
    private Slab slab(int from, int to, S2Point direction) {
        double least = Double.POSITIVE_INFINITY;
        double most = Double.NEGATIVE_INFINITY;
        for (int i = from; i < to; i++) {
            S2Point begin = vertices[order[i]];
            S2Point end = vertices[order[i] + 1];
            double stretch = 2 / begin.add(end).norm2();
            double atBegin = direction.dotProd(begin);
            double atEnd = direction.dotProd(end);
            double atApex = (atBegin + atEnd) * stretch;
            least = Math.min(least, Math.min(atApex, Math.min(atBegin, atEnd)) - 2 * MARGIN * stretch);
            most = Math.max(most, Math.max(atApex, Math.max(atBegin, atEnd)) + 2 * MARGIN * stretch);
        }
        return new Slab(direction, least, most);
    }

    /** By that coordinate of one of their ends which promises the smallest halves. */
    private void sort(int from, int to, Slab length, Slab width) {
        // Along and across, for the rear end and then for the front one.
        double[][] coordinates = new double[4][to - from];
        for (int i = 0; i < to - from; i++) {
            int edge = order[from + i];
            int rear = length.direction.dotProd(vertices[edge]) < length.direction.dotProd(vertices[edge + 1]) ? 0 : 1;
            for (int end = 0; end < 2; end++) {
                S2Point vertex = vertices[edge + (rear ^ end)];
                coordinates[2 * end][i] = length.direction.dotProd(vertex);
                coordinates[2 * end + 1][i] = width.direction.dotProd(vertex);
            }
        }
        double[] across = spread(coordinates[1]) > spread(coordinates[3]) ? coordinates[1] : coordinates[3];
        // Parting long edges by where they begin leaves both halves about as long and as wide.
        double shift = Math.min(spread(coordinates[0]), spread(coordinates[2]));
        double[] best = shift * square(shift / (length.most - length.least)) > spread(across) ? coordinates[0] : across;
        double least = Doubles.min(best);
        long[] keys = new long[to - from];
        for (int i = 0; i < keys.length; i++) {
            keys[i] = (long) Float.floatToIntBits((float) (best[i] - least)) << Integer.SIZE | order[from + i];
        }
        Arrays.sort(keys);
        for (int i = 0; i < keys.length; i++) {
            order[from + i] = (int) keys[i];
        }
    }

    private static double spread(double[] values) {
        return Doubles.max(values) - Doubles.min(values);
    }
}
