package dev.meander.gateway.http;

import com.google.common.primitives.Ints;
import dev.meander.client.ErrorCode;
import dev.meander.client.GridCell;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import dev.meander.gateway.common.Errors;
import dev.meander.gateway.common.GuardedClient;
import dev.meander.gateway.json.Json;
import dev.meander.geo.Box;
import dev.meander.geo.Tile;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Counts by cell, and vector tiles. */
final class TileCalls {
    private static final String SUFFIX = ".mvt";

    /** A tile with more has counts in their place. */
    private static final int MAX_ITEMS = 1024;

    /** Those counts are of the tiles so many zooms further in: 32 by 32. */
    private static final int CELL_LEVELS = 5;

    private TileCalls() {}

    static void grid(Exchange exchange) {
        Target target = exchange.target();
        Search search = SearchCalls.matching(target, SearchCalls.edges(target));
        int zoom = whole("zoom", target.required("zoom"));
        target.refuseOthers();
        exchange.reply(exchange.client().grid(search, zoom).thenApply(Json::grid));
    }

    static void tile(Exchange exchange) {
        Target target = exchange.target();
        String layer = target.segments().get(2);
        Tile tile = tileOf(target.segments());
        Search search = SearchCalls.withConditions(target, searchOf(tile.box()).layers(layer));
        target.refuseOthers();
        GuardedClient client = exchange.client();
        int zoom = Math.min(Tile.MAX_ZOOM, tile.zoom() + CELL_LEVELS);
        exchange.reply(TileWriter.TYPE, client.grid(search, zoom).thenCompose(all -> {
            // A box has all four of its edges, and a tile only two.
            List<GridCell> cells = all.stream()
                    .filter(cell -> tile.contains(new Tile(zoom, cell.x(), cell.y())))
                    .toList();
            return cells.isEmpty() || all.stream().mapToLong(GridCell::count).sum() > MAX_ITEMS
                    ? CompletableFuture.completedFuture(TileWriter.ofCells(tile, layer, cells))
                    : client.search(search.withoutValues())
                            .thenApply(answer -> TileWriter.ofItems(tile, layer, answer.items()));
        }));
    }

    private static Search searchOf(Box box) {
        return Search.box(box.south(), box.west(), box.north(), box.east());
    }

    private static Tile tileOf(List<String> path) {
        String file = path.get(5);
        if (!file.endsWith(SUFFIX)) {
            throw new MeanderException(ErrorCode.NOT_FOUND, "a tile's path ends in " + SUFFIX);
        }
        String y = file.substring(0, file.length() - SUFFIX.length());
        try {
            return new Tile(whole("z", path.get(3)), whole("x", path.get(4)), whole("y", y));
        } catch (IllegalArgumentException e) {
            throw Errors.invalid(String.valueOf(e.getMessage()));
        }
    }

    private static int whole(String name, String text) {
        Integer number = Ints.tryParse(text);
        if (number == null) {
            throw Errors.invalid(name + " must be a whole number, not " + Errors.quote(text));
        }
        return number;
    }
}
