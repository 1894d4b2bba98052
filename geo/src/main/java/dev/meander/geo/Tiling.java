package dev.meander.geo;

import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2EdgeUtil;
import com.google.common.geometry.S2Point;
import com.google.common.primitives.ImmutableDoubleArray;
import com.google.common.primitives.ImmutableIntArray;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A polygon, or some of it, cut into S2 cells. Each cell has the few edges that come near it, and knows whether its own centre is
 * inside. So a position is tested with its cell alone, and gets the answer of {@link Polygon#contains}. Ground in no cell is
 * outside. Immutable. A <em>leaf</em> is a ground {@link Key#cell}.
 *
 * <p>A cell's <em>words</em> are, for each part of the polygon that reaches it: twice the number of its runs, plus 1 if the centre is
 * in that part; and then the runs. A <em>run</em> is a chain of edges: its first vertex in the high 16 bits, and the number of its edges.
 */
public final class Tiling {
    /** The words of a cell that is all inside. */
    static final int FILLED = 1;

    static final int RUN_BITS = 16;
    private static final int RUN_MASK = (1 << RUN_BITS) - 1;

    /** S2 ids, in the order of the curve. */
    private final long[] cells;

    /** Where each cell's words end. */
    private final int[] ends;

    private final int[] words;

    /** Three numbers for each: a point of the unit sphere. */
    private final double[] vertices;

    /** A position to be tested. */
    public static final class Probe {
        private final S2Point point;
        public final long leaf;

        public Probe(double lat, double lon) {
            this.point = Geo.point(lat, lon);
            this.leaf = Geo.cell(lat, lon);
        }

        /** The id of its cell of this level. */
        public long cell(int level) {
            return Cells.parent(leaf << 1 | 1, S2CellId.lowestOnBitForLevel(level));
        }
    }

    Tiling(long[] cells, int[] ends, int[] words, double[] vertices) {
        this.cells = cells;
        this.ends = ends;
        this.words = words;
        this.vertices = vertices;
    }

    static Tiling filling(long[] cells) {
        int[] ends = new int[cells.length];
        int[] words = new int[cells.length];
        Arrays.setAll(ends, i -> i + 1);
        Arrays.fill(words, FILLED);
        return new Tiling(cells, ends, words, new double[0]);
    }

    /** The reverse of {@link #encode}. It trusts the bytes, which only servers make. */
    public static Tiling decode(ByteBuffer bytes) {
        long[] cells = new long[bytes.getInt()];
        int[] ends = new int[cells.length];
        int[] words = new int[bytes.getInt()];
        double[] vertices = new double[bytes.getInt()];
        Arrays.setAll(cells, i -> bytes.getLong());
        Arrays.setAll(ends, i -> bytes.getInt());
        Arrays.setAll(words, i -> bytes.getInt());
        Arrays.setAll(vertices, i -> bytes.getDouble());
        return new Tiling(cells, ends, words, vertices);
    }

    /** A storage format. */
    public byte[] encode() {
        ByteBuffer bytes = ByteBuffer.allocate(bytes());
        bytes.putInt(cells.length).putInt(words.length).putInt(vertices.length);
        Arrays.stream(cells).forEach(bytes::putLong);
        Arrays.stream(ends).forEach(bytes::putInt);
        Arrays.stream(words).forEach(bytes::putInt);
        Arrays.stream(vertices).forEach(bytes::putDouble);
        return bytes.array();
    }

    /** Of {@link #encode}. */
    public int bytes() {
        return Integer.BYTES * (3 + ends.length + words.length) + Long.BYTES * (cells.length + vertices.length);
    }

    /** How many cells it has. */
    public int size() {
        return cells.length;
    }

    /** The S2 id of one of them. */
    public long cell(int index) {
        return cells[index];
    }

    public static int levelOf(long cell) {
        return S2CellId.MAX_LEVEL - Long.numberOfTrailingZeros(cell) / 2;
    }

    /** The first leaf from this one on that is in some cell, or {@code Long.MAX_VALUE}. */
    public long firstLeaf(long from) {
        int at = firstEndingAfter(from);
        return at == cells.length ? Long.MAX_VALUE : Math.max(from, start(at));
    }

    /** One past the last leaf before this one that is in some cell, or 0. */
    public long endLeaf(long to) {
        int past = countStartingBefore(to);
        return past == 0 ? 0 : Math.min(to, end(past - 1));
    }

    /** Only the cells that have some of these leaves, whole, and only their vertices. */
    public Tiling clip(long from, long to) {
        int first = firstEndingAfter(from);
        int past = Math.max(first, countStartingBefore(to));
        if (first == 0 && past == cells.length) {
            return this;
        }
        int base = wordsAt(first);
        int[] keptWords = Arrays.copyOfRange(words, base, wordsAt(past));
        ImmutableIntArray.Builder runs = ImmutableIntArray.builder();
        BitSet used = new BitSet();
        for (int at = 0; at < keptWords.length; ) {
            for (int left = keptWords[at++] >>> 1; left > 0; left--, at++) {
                int vertex = keptWords[at] >>> RUN_BITS;
                used.set(vertex, vertex + (keptWords[at] & RUN_MASK) + 1);
                runs.add(at);
            }
        }
        int[] kept = used.stream().toArray();
        runs.build()
                .forEach(at -> keptWords[at] =
                        Arrays.binarySearch(kept, keptWords[at] >>> RUN_BITS) << RUN_BITS | (keptWords[at] & RUN_MASK));
        ImmutableDoubleArray.Builder keptVertices = ImmutableDoubleArray.builder(3 * kept.length);
        for (int vertex : kept) {
            keptVertices.add(vertices[3 * vertex]).add(vertices[3 * vertex + 1]).add(vertices[3 * vertex + 2]);
        }
        return new Tiling(
                Arrays.copyOfRange(cells, first, past),
                Arrays.stream(ends, first, past).map(end -> end - base).toArray(),
                keptWords,
                keptVertices.build().toArray());
    }

    public boolean contains(Probe probe) {
        int index = firstEndingAfter(probe.leaf);
        return index < cells.length && probe.leaf >= start(index) && new Cell(this, index).contains(probe);
    }

    /** One cell, with all that a test in it reads. An index of cells extends it, and so saves a miss of the cache for each. */
    public static class Cell {
        private final long id;
        private final int from;
        private final int to;
        private final boolean filled;
        private final int[] words;
        private final double[] vertices;

        public Cell(Tiling tiling, int index) {
            id = tiling.cells[index];
            from = tiling.wordsAt(index);
            to = tiling.ends[index];
            words = tiling.words;
            vertices = tiling.vertices;
            filled = words[from] == FILLED;
        }

        /** Begins to fetch what a test reads, beside the same for other cells. Returns a number that the caller must seem to use. */
        public final int prefetch() {
            return filled ? 0 : words[from] + vertices.length;
        }

        /** For a position in this cell. */
        public final boolean contains(Probe probe) {
            if (filled) {
                return true;
            }
            S2EdgeUtil.EdgeCrosser way = new S2EdgeUtil.EdgeCrosser(new S2CellId(id).toPoint(), probe.point);
            for (int at = from; at < to; ) {
                boolean inside = (words[at] & 1) == 1;
                for (int left = words[at++] >>> 1; left > 0; left--, at++) {
                    int first = words[at] >>> RUN_BITS;
                    way.restartAt(vertex(first));
                    for (int i = first; i < first + (words[at] & RUN_MASK); i++) {
                        if (isOnEdge(probe.point, i)) {
                            return true;
                        }
                        inside ^= way.edgeOrVertexCrossing(vertex(i + 1));
                    }
                }
                if (inside) {
                    return true;
                }
            }
            return false;
        }

        private boolean isOnEdge(S2Point point, int first) {
            // Nearly every point is far from the edge's plane, which this tells without a square root.
            S2Point start = vertex(first);
            S2Point end = vertex(first + 1);
            S2Point normal = S2Point.crossProd(S2Point.add(start, end), S2Point.sub(end, start));
            return Geo.square(S2Point.sub(point, start).dotProd(normal))
                            <= Geo.square(2 * Polygon.EDGE_RADIANS) * normal.norm2()
                    && new EdgeTree(vertex(first), vertex(first + 1)).isNear(point, Polygon.EDGE_RADIANS);
        }

        private S2Point vertex(int index) {
            return new S2Point(vertices[3 * index], vertices[3 * index + 1], vertices[3 * index + 2]);
        }
    }

    private int wordsAt(int cell) {
        return cell == 0 ? 0 : ends[cell - 1];
    }

    private long start(int cell) {
        return (cells[cell] - Long.lowestOneBit(cells[cell])) >>> 1;
    }

    private long end(int cell) {
        return start(cell) + Long.lowestOneBit(cells[cell]);
    }

    private int firstEndingAfter(long leaf) {
        int low = 0;
        for (int high = cells.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (end(middle) > leaf) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private int countStartingBefore(long leaf) {
        int at = firstEndingAfter(leaf);
        return at < cells.length && start(at) < leaf ? at + 1 : at;
    }
}
