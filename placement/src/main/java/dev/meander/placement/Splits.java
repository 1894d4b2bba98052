package dev.meander.placement;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.wire.Order;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The splits that a range cannot see the need for: homes, so that every server leads its part of the writes, and
 * everything ahead of a bulk import. Coarse cuts come first and the rest once the pieces are in
 * place, so that no server ever holds all the ranges of a large import.
 */
final class Splits {
    static final int MAX_WAYS = 32;
    /** Enough for the balancer to bend a small cluster's borders before anything moves. */
    private static final int LEAST_COARSE_PARTS = 128;

    /** Homes that a split by size left slightly wider than planned are not worth another. */
    private static final double WIDTH_SLACK = 0.1;

    private static final double UNEVEN_LEADERS = 1.35;
    private static final double FEW_SERVERS = 0.03;

    private final int servers;
    private final double widestHome;
    private final boolean unevenHomes;
    private final @Nullable Forecast forecast;

    Splits(int servers, List<Piece> homes, @Nullable Forecast forecast) {
        this.servers = Math.max(1, servers);
        this.forecast = forecast;
        widestHome = homes.stream().mapToDouble(home -> width(home.span)).max().orElse(0);
        // With 13 homes for 12 servers, one server leads twice the writes of any other.
        double mostLed = Math.ceilDiv(homes.size(), this.servers) * widestHome * this.servers;
        // Halving every home of a large cluster is too dear a way to spare a few of its servers.
        int surplus = homes.size() % this.servers;
        boolean few = surplus > 0 && surplus < FEW_SERVERS * this.servers;
        unevenHomes = !few
                && homes.size() < 3 * this.servers
                && mostLed > UNEVEN_LEADERS
                && parts(widestHome, this.servers) == 1;
    }

    /** A home's share of all names. */
    static double width(Span span) {
        return (double) (span.end().cell() - span.start().cell()) / (Key.CONTROL.cell() - Key.FIRST_HOME.cell());
    }

    /** The cuts to make before the piece is placed. */
    long[] coarse(Piece piece) {
        if (piece.kind == RangeKind.HOME) {
            double width = width(piece.span);
            return evenly(piece.span, unevenHomes && width > 0.75 * widestHome ? 2 : parts(width, servers));
        }
        // A multiple of the servers, so that the borders of the chain are among them.
        return forecastCuts(piece, Math.ceilDiv(LEAST_COARSE_PARTS, servers) * servers);
    }

    long[] fine(Piece piece) {
        if (piece.kind == RangeKind.HOME && forecast != null) {
            return evenly(piece.span, parts(width(piece.span), forecast.homes()));
        }
        return forecastCuts(piece, Integer.MAX_VALUE);
    }

    private long[] forecastCuts(Piece piece, int parts) {
        if (forecast == null || piece.kind != RangeKind.GROUND) {
            return new long[0];
        }
        double expected = forecast.size(piece.span);
        return expected > 0.9 && piece.stored < expected / 2 ? forecast.cutsInside(piece.span, parts) : new long[0];
    }

    private static int parts(double width, double homes) {
        return (int) Math.clamp(Math.ceil(width * homes - WIDTH_SLACK), 1, 100_000);
    }

    private static long[] evenly(Span span, int parts) {
        long step = (span.end().cell() - span.start().cell()) / parts;
        return LongStream.range(1, parts)
                .map(part -> span.start().cell() + part * step)
                .toArray();
    }

    /** With more cuts than it may make, an even choice of them. */
    static Order.Builder order(Piece piece, long[] cuts, int maxWays) {
        Order.Split.Builder split = Order.Split.newBuilder();
        int stride = Math.ceilDiv(cuts.length + 1, maxWays);
        for (int i = stride - 1; i < cuts.length; i += stride) {
            split.addKeys(Wire.of(new Key(cuts[i], 0)));
        }
        return piece.order().setSplit(split);
    }
}
