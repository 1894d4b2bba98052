package dev.meander.geo;

import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2Point;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Between keys and S2 cells. */
public final class Cells {
    private Cells() {}

    /** The S2 form of a ground {@link Key#cell}. */
    public static S2CellId leaf(long cell) {
        return new S2CellId(cell << 1 | 1);
    }

    /** The fewest cells, in curve order, that make up the span's ground. A leaf that is partly in it counts. */
    public static List<S2CellId> of(Span span) {
        LeafRun run = LeafRun.of(span);
        List<S2CellId> cells = new ArrayList<>();
        for (long at = run.from(); at < run.to(); ) {
            int aligned = Long.numberOfTrailingZeros(at | 1L << Key.FACE_SHIFT);
            int fitting = 63 - Long.numberOfLeadingZeros(run.to() - at);
            S2CellId cell = leaf(at).parent(S2CellId.MAX_LEVEL - Math.min(aligned, fitting) / 2);
            cells.add(cell);
            at += cell.lowestOnBit();
        }
        return cells;
    }

    /** The ids of the cells that hold these spans, at the finest level where that takes at most so many, which is six or more. */
    public static long[] around(List<Span> spans, int most, int finestLevel) {
        long bit = S2CellId.lowestOnBitForLevel(finestLevel);
        Set<Long> cells = new TreeSet<>();
        for (Span span : spans) {
            LeafRun run = LeafRun.of(span);
            for (long at = run.from(); at < run.to(); at = (at & -bit) + bit) {
                cells.add(parent(leaf(at).id(), bit));
                while (cells.size() > most) {
                    long coarser = bit << 2;
                    cells = cells.stream()
                            .map(cell -> parent(cell, coarser))
                            .collect(Collectors.toCollection(TreeSet::new));
                    bit = coarser;
                }
            }
        }
        return Longs.toArray(cells);
    }

    /** Of a cell's id: that of the cell around it whose own id has this lowest set bit. */
    public static long parent(long id, long lowestBit) {
        return (id & -lowestBit) | lowestBit;
    }

    /** All keys in the cell. */
    public static Span span(S2CellId cell) {
        return new Span(new Key(firstLeaf(cell), 0), new Key(firstLeaf(cell) + cell.lowestOnBit(), 0));
    }

    public static Position centre(S2CellId cell) {
        return position(cell.toPoint());
    }

    /** The centre of a ground {@link Key#cell}. */
    public static Position centre(long cell) {
        return centre(leaf(cell));
    }

    /** Four corners, counter-clockwise. The edges between them are great circles. */
    public static List<Position> corners(S2CellId cell) {
        S2Cell shape = new S2Cell(cell);
        List<Position> corners = new ArrayList<>();
        for (int k = 0; k < 4; k++) {
            corners.add(position(shape.getVertex(k)));
        }
        return corners;
    }

    /** The roundest key above {@code low} and not above {@code high}. A range cut there has the simplest border. */
    public static Key coarseBetween(Key low, Key high) {
        if (!low.isBefore(high)) {
            throw new IllegalArgumentException("no key is above " + low + " and at most " + high);
        }
        return low.cell() == high.cell()
                ? new Key(high.cell(), roundest(low.hash(), high.hash()))
                : new Key(roundest(low.cell(), high.cell()), 0);
    }

    static long firstLeaf(S2CellId cell) {
        return (cell.id() - cell.lowestOnBit()) >>> 1;
    }

    private static long roundest(long low, long high) {
        return high & -Long.highestOneBit(low ^ high);
    }

    static Position position(S2Point point) {
        S2LatLng position = new S2LatLng(point);
        return new Position(position.latDegrees(), position.lngDegrees());
    }
}
