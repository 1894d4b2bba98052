package dev.meander.client.internal.read;

import static dev.meander.protocol.RequestLimits.MAX_CELLS;

import dev.meander.client.ErrorCode;
import dev.meander.client.GridCell;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Position;
import dev.meander.geo.TileCounts;
import dev.meander.geo.TileCounts.Bin;
import java.util.Comparator;
import java.util.List;

/** The counts by tile of one call, which it fails if they are too many. */
public final class Grid {
    private static final int CELL_BYTES = 192;

    private final Scope scope;
    private final TileCounts counts;
    private int filled;

    public Grid(Scope scope, int zoom) {
        this.scope = scope;
        this.counts = new TileCounts(zoom);
    }

    int zoom() {
        return counts.zoom;
    }

    /** As {@link Bin#add}. */
    public void add(long number, double lat, double lon) {
        int size = counts.size();
        Bin bin = counts.at(lat, lon);
        filled -= Long.signum(bin.count());
        bin.add(number, lat, lon);
        filled += Long.signum(bin.count());
        if (filled > MAX_CELLS) {
            scope.fail(Errors.onLoop(
                    ErrorCode.TOO_LARGE,
                    "a grid can have at most " + MAX_CELLS + " cells with items; take a lower zoom or a smaller area"));
        } else if (counts.size() > size) {
            scope.hold(CELL_BYTES);
        }
    }

    /** Row by row from the north-west. */
    public List<GridCell> cells() {
        return counts.bins().stream()
                .map(Grid::cell)
                .sorted(Comparator.comparingInt(GridCell::y).thenComparingInt(GridCell::x))
                .toList();
    }

    private static GridCell cell(Bin bin) {
        Position mean = bin.mean();
        return new GridCell(bin.tile.x(), bin.tile.y(), bin.count(), mean.lat(), mean.lon());
    }
}
