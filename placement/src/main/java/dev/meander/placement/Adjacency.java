package dev.meander.placement;

import dev.meander.geo.Span;
import dev.meander.protocol.RangeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which ranges are searched together. It follows from their spans alone, so it is kept until one of them changes. */
final class Adjacency {
    static final Adjacency NONE = new Adjacency(List.of());

    private static final double ALONG_CURVE = 0.04;
    /** The leaf cells of about 150 m square. Neighbours along the curve that are this small are searched as one. */
    private static final long TINY_CELLS = 1L << 28;

    private static final double ALONG_CURVE_TINY = 0.4;

    /** The links of one range, both ways. Flat, because the balancer does little else than walk them. */
    static final class Links {
        int count;
        /** The range at the other end. */
        int[] ends = new int[4];
        /** The share of the searches starting at one end that reach the other; negative when they start there. */
        float[] shares = new float[4];

        private void add(int end, double share) {
            if (count == ends.length) {
                ends = Arrays.copyOf(ends, 2 * count);
                shares = Arrays.copyOf(shares, 2 * count);
            }
            ends[count] = end;
            shares[count++] = (float) share;
        }
    }

    private final List<Span> spans;
    private final long[] starts;
    private final Map<Span, long[]> probes = new HashMap<>();
    private final List<Links> links = new ArrayList<>();

    /** Has no links until each piece has been {@linkplain #connect connected}. */
    Adjacency(List<Piece> pieces) {
        spans = pieces.stream().map(piece -> piece.span).toList();
        starts = spans.stream().mapToLong(span -> span.start().cell()).toArray();
        spans.forEach(span -> links.add(new Links()));
    }

    boolean fits(List<Piece> pieces) {
        return pieces.size() == spans.size()
                && pieces.stream().allMatch(piece -> piece.span.equals(spans.get(piece.index)));
    }

    Links links(Piece piece) {
        return links.get(piece.index);
    }

    void connect(Piece piece, Adjacency earlier) {
        int from = piece.index;
        boolean tiny = piece.span.end().cell() - piece.span.start().cell() < TINY_CELLS;
        if (from + 1 < starts.length) {
            link(from, from + 1, tiny ? ALONG_CURVE_TINY : ALONG_CURVE);
        }
        if (piece.kind != RangeKind.GROUND) {
            return;
        }
        long[] known = earlier.probes.get(piece.span);
        long[] cells = known == null ? Probes.around(piece.span) : known;
        probes.put(piece.span, cells);
        int[] reached = new int[cells.length];
        double[] shares = new double[cells.length];
        int count = 0;
        for (int probe = 0; probe < cells.length; probe++) {
            int found = Arrays.binarySearch(starts, cells[probe]);
            int to = Math.max(0, found >= 0 ? found : -found - 2);
            int slot = 0;
            while (slot < count && reached[slot] != to) {
                slot++;
            }
            count = Math.max(count, slot + 1);
            reached[slot] = to;
            shares[slot] += Probes.weight(probe);
        }
        for (int slot = 0; slot < count; slot++) {
            if (reached[slot] != from) {
                link(from, reached[slot], shares[slot]);
            }
        }
    }

    private void link(int from, int to, double share) {
        links.get(from).add(to, share);
        links.get(to).add(from, -share);
    }
}
