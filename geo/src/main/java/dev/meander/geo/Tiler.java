package dev.meander.geo;

import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2EdgeUtil;
import com.google.common.geometry.S2Point;
import com.google.common.geometry.S2Polygon;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Makes a {@link Tiling}: cuts cells in four, the largest first, until each has few edges. */
final class Tiler {
    /** Testing so many takes about as long as one more miss of the cache. */
    private static final int FEW_EDGES = 16;

    /** Cells of 10 km or more that an edge crosses are cut this often, so that the tiling keeps off ranges beside the shape. */
    private static final int LARGE_LEVEL = 10;

    private static final int LARGE_CUTS = 2;

    /** Where many edges meet, no cut parts them. This is about 0.5 m. */
    private static final int FINEST_LEVEL = 24;

    /** Of cells and words together. It counts a word for each edge, though a run takes only one. */
    private static final int MAX_WORDS = 190_000;

    private static final int WORDS_PER_VERTEX = 8;
    private static final int LEAST_WORDS = 4096;
    private static final int WORDS_PER_CELL = 3;

    /** What a cell knows of one part: the edges near it, each by its first vertex, and whether its centre is inside. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Part(int[] edges, boolean inside) {}

    private record Tile(S2CellId cell, S2Point centre, List<Part> parts, int cuts) {
        int edges() {
            return parts.stream().mapToInt(part -> part.edges.length).sum();
        }

        int mostWords() {
            return WORDS_PER_CELL + parts.size() + edges();
        }
    }

    /** Each ring repeats its first vertex. */
    private final List<S2Point> vertices = new ArrayList<>();

    /** By first vertex. Those that lead from one ring to the next are never used. */
    private final List<EdgeTree> edges = new ArrayList<>();

    private Tiler() {}

    /** Within these cells, which are in order and do not overlap. */
    static Tiling tile(List<S2Polygon> parts, long[] cover) {
        return new Tiler().run(parts, cover);
    }

    private Tiling run(List<S2Polygon> parts, long[] cover) {
        List<int[]> edgesOfParts = parts.stream().map(this::addEdges).toList();
        ArrayDeque<Tile> open = new ArrayDeque<>();
        for (long id : cover) {
            S2CellId cell = new S2CellId(id);
            S2Point centre = cell.toPoint();
            List<Part> all = IntStream.range(0, parts.size())
                    .mapToObj(i -> new Part(edgesOfParts.get(i), parts.get(i).contains(centre)))
                    .toList();
            addPart(new Tile(cell, centre, all, -1), cell, open);
        }
        int room = Math.min(MAX_WORDS, LEAST_WORDS + WORDS_PER_VERTEX * vertices.size())
                - open.stream().mapToInt(Tile::mostWords).sum();
        List<Tile> done = new ArrayList<>();
        while (!open.isEmpty()) {
            Tile tile = open.remove();
            ArrayDeque<Tile> quarters = new ArrayDeque<>(4);
            if (room > 0 && isWorthCutting(tile)) {
                for (int i = 0; i < 4; i++) {
                    addPart(tile, tile.cell.child(i), quarters);
                }
                room -= quarters.stream().mapToInt(Tile::mostWords).sum() - tile.mostWords();
                if (room > 0) {
                    open.addAll(quarters);
                    continue;
                }
            }
            done.add(tile);
        }
        done.sort(Comparator.comparing(Tile::cell));
        return write(done);
    }

    private int[] addEdges(S2Polygon part) {
        ImmutableIntArray.Builder firsts = ImmutableIntArray.builder();
        for (List<S2Point> ring : Rings.outlines(part)) {
            IntStream.range(vertices.size(), vertices.size() + ring.size()).forEach(firsts::add);
            vertices.addAll(ring);
            vertices.add(ring.get(0));
            edges.addAll(EdgeTree.edgesOf(ring));
            edges.add(edges.get(edges.size() - 1));
        }
        return firsts.build().toArray();
    }

    private static boolean isWorthCutting(Tile tile) {
        int edges = tile.edges();
        int level = tile.cell.level();
        return (edges > FEW_EDGES && level < FINEST_LEVEL)
                || (edges > 0 && level < LARGE_LEVEL && tile.cuts < LARGE_CUTS);
    }

    /** Adds the tile of a cell within this one, unless that is all outside. The way between the two centres meets only the larger one's edges. */
    private void addPart(Tile whole, S2CellId cell, ArrayDeque<Tile> into) {
        S2Point centre = cell.toPoint();
        S2Cell corners = new S2Cell(cell);
        double chord = 0;
        for (int i = 0; i < 4; i++) {
            chord = Math.max(chord, centre.getDistance(corners.getVertex(i)));
        }
        double reach = Polygon.widened(chord);
        S2EdgeUtil.EdgeCrosser way = new S2EdgeUtil.EdgeCrosser(whole.centre, centre);
        List<Part> parts = new ArrayList<>(1);
        for (Part part : whole.parts) {
            boolean inside = part.inside;
            int[] near = new int[part.edges.length];
            int count = 0;
            for (int edge : part.edges) {
                inside ^= !cell.equals(whole.cell)
                        && way.edgeOrVertexCrossing(vertices.get(edge), vertices.get(edge + 1));
                if (edges.get(edge).isNear(centre, reach)) {
                    near[count++] = edge;
                }
            }
            if (count > 0) {
                parts.add(new Part(Arrays.copyOf(near, count), inside));
            } else if (inside) {
                parts = List.of(new Part(new int[0], true));
                break;
            }
        }
        if (!parts.isEmpty()) {
            into.add(new Tile(cell, centre, parts, whole.cuts + 1));
        }
    }

    private Tiling write(List<Tile> tiles) {
        int[] ends = new int[tiles.size()];
        int[] words = new int[tiles.stream().mapToInt(Tile::mostWords).sum()];
        int at = 0;
        for (int i = 0; i < ends.length; i++) {
            for (Part part : tiles.get(i).parts) {
                int head = at++;
                for (int k = 0; k < part.edges.length; k++) {
                    if (k == 0 || part.edges[k] != part.edges[k - 1] + 1) {
                        words[at++] = part.edges[k] << Tiling.RUN_BITS;
                    }
                    words[at - 1]++;
                }
                words[head] = (at - head - 1) << 1 | (part.inside ? 1 : 0);
            }
            ends[i] = at;
        }
        double[] numbers = new double[3 * vertices.size()];
        Arrays.setAll(numbers, i -> vertices.get(i / 3).get(i % 3));
        return new Tiling(
                tiles.stream().mapToLong(tile -> tile.cell.id()).toArray(), ends, Arrays.copyOf(words, at), numbers);
    }
}
