package dev.meander.client.internal.read;

import dev.meander.client.internal.call.PageQueue;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.geo.Corridor;
import dev.meander.geo.Geo;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Turns each kind of search into queries, and their rows into what the caller asked for. */
public final class Searches {
    static final int MAX_SERVER_LIMIT = 10_000;

    /** With so many edges at worst, a row costs about as much to measure as to sort and decode, which is left to its reader too. */
    private static final int FEW_EDGES = 200;

    private Searches() {}

    public static void whole(Scope scope, SearchSpec search, Consumer<Found> onFound) {
        if (search.criteria.order() != null && !search.attributes) {
            whole(scope, search.withFields(), found -> onFound.accept(found.withoutFields()));
            return;
        }
        Corridor corridor = search.corridor();
        if (corridor == null || corridor.edges() <= FEW_EDGES) {
            find(scope, search, onFound);
        } else {
            RouteRows route = new RouteRows(scope, search, corridor);
            find(scope, search, found -> route.measure(found.chunks(), rows -> onFound.accept(found.measuredAs(rows))));
        }
    }

    private static void find(Scope scope, SearchSpec search, Consumer<Found> onFound) {
        Trace trace = new Trace();
        if (search.limit > MAX_SERVER_LIMIT) {
            if (search.isRanked()) {
                readAll(scope, trace, search, onFound);
            } else {
                guessThenRead(scope, trace, search, onFound);
            }
            return;
        }
        Consumer<List<Chunk>> onRows = chunks -> {
            scope.hold(search.memoryOf(chunks));
            if (!scope.hasEnded()) {
                onFound.accept(new Found(scope, search, trace, chunks, List.of()));
            }
        };
        PlainSearch.run(
                scope,
                search,
                trace,
                onRows,
                () -> search.limit == 0
                        ? everything(scope, trace, search, onFound)
                        : search.isRanked()
                                ? ranked(scope, trace, search, onFound)
                                : nearest(scope, trace, search, onFound));
    }

    private static Query everything(Scope scope, Trace trace, SearchSpec search, Consumer<Found> onFound) {
        CollectedRows results = new CollectedRows(scope, search.area);
        return new Query(
                scope,
                trace,
                search,
                results,
                () -> onFound.accept(new Found(scope, search, trace, results.all, List.of())));
    }

    public static void count(Scope scope, SearchSpec search, LongConsumer onCount) {
        if (search.limit > 0) {
            whole(scope, search.bare(), found -> onCount.accept(found.size()));
            return;
        }
        long[] count = {0};
        positions(scope, search, chunk -> count[0] += chunk.count, () -> onCount.accept(count[0]));
    }

    /** Reads the name and position of every item, each once. */
    public static void positions(Scope scope, SearchSpec search, Consumer<Chunk> onChunk, Runnable onEnd) {
        Trace trace = new Trace();
        SearchSpec bare = search.bare();
        Consumer<List<Chunk>> onRows = chunks -> {
            chunks.forEach(onChunk);
            if (!scope.hasEnded()) {
                onEnd.run();
            }
        };
        PlainSearch.run(scope, bare, trace, onRows, () -> {
            Results results = new DistinctRows(scope, search.area) {
                @Override
                protected void deliver(List<Chunk> chunks) {
                    chunks.forEach(onChunk);
                }
            };
            return new Query(scope, trace, bare, results, onEnd);
        });
    }

    /** The last page says how the whole search ran. */
    public static <T> void stream(Scope scope, SearchSpec search, PageQueue<T> pages, Function<Found, T> toPage) {
        if (search.sorted) {
            whole(scope, search, found -> pages.finish(toPage.apply(found)));
            return;
        }
        Trace trace = new Trace();
        PlainSearch.run(
                scope,
                search,
                trace,
                chunks -> pages.finish(toPage.apply(new Found(scope, search, trace, chunks, List.of()))),
                () -> paged(scope, trace, search, pages, toPage));
    }

    private static <T> Query paged(
            Scope scope, Trace trace, SearchSpec search, PageQueue<T> pages, Function<Found, T> toPage) {
        Results results = new DistinctRows(scope, search.area) {
            @Override
            protected void deliver(List<Chunk> chunks) {
                if (!chunks.isEmpty()) {
                    pages.add(toPage.apply(new Found(scope, search, trace, chunks, List.of())));
                }
            }

            @Override
            int roomForReplies() {
                return pages.room();
            }
        };
        Query query = new Query(
                scope,
                trace,
                search,
                results,
                () -> pages.finish(toPage.apply(new Found(scope, search, trace, List.of(), List.of()))));
        pages.onRoom(query::resume);
        return query;
    }

    private static Query nearest(Scope scope, Trace trace, SearchSpec search, Consumer<Found> onFound) {
        FirstRows rows = new FirstRows(scope, search, search.limit);
        Runnable wide = () -> guessThenRead(scope, trace, search, onFound);
        DoubleConsumer sparse = reached -> readWithin(scope, trace, search, Math.max(1, 2 * reached), onFound);
        return new NearestQuery(
                scope, trace, search, rows, () -> onFound.accept(rows.found(search, trace)), wide, sparse);
    }

    private static Query ranked(Scope scope, Trace trace, SearchSpec search, Consumer<Found> onFound) {
        FirstRows rows = new FirstRows(scope, search, search.limit);
        Runnable onTooBig = () -> readAll(scope, trace, search, onFound);
        return new RankedQuery(scope, trace, search, rows, () -> onFound.accept(rows.found(search, trace)), onTooBig);
    }

    /** For a first N by rank that does not fit one reply. */
    private static void readAll(Scope scope, Trace trace, SearchSpec search, Consumer<Found> onFound) {
        readWithin(scope, trace, search, search.centre.radiusMeters(), onFound);
    }

    /** For a nearest N that does not fit one reply: a smaller search without values shows how dense the ground is. */
    private static void guessThenRead(Scope scope, Trace trace, SearchSpec search, Consumer<Found> onFound) {
        int probed = Math.min(search.limit, MAX_SERVER_LIMIT);
        Consumer<Found> onProbed = found -> {
            double farthest = found.measured().stream()
                    .mapToDouble(row -> row.distanceMeters)
                    .max()
                    .orElse(0);
            double guess = found.size() < probed
                    ? search.centre.radiusMeters()
                    : farthest * 1.05 * Math.sqrt((double) search.limit / probed);
            readWithin(scope, trace, search, guess, onFound);
        };
        nearest(scope, trace, search.bare().nearest(probed), onProbed).resume();
    }

    /** Pages through all within the radius and keeps the first N; widens it if it held fewer. */
    private static void readWithin(
            Scope scope, Trace trace, SearchSpec search, double radiusMeters, Consumer<Found> onFound) {
        double widest = search.centre.radiusMeters();
        double radius = radiusMeters >= Math.min(widest, Geo.MAX_DISTANCE_METERS) ? widest : radiusMeters;
        SearchSpec within = search.everythingWithin(radius);
        FirstRows rows = new FirstRows(scope, within, search.limit);
        new Query(scope, trace, within, rows, () -> {
                    if (rows.rows().size() == search.limit || radius == widest) {
                        onFound.accept(rows.found(search, trace));
                    } else {
                        // Each round reads the last one's ground again, so where little is found they had better be
                        // few.
                        double growth = rows.rows().size() < search.limit / 4.0 ? 4 : 2;
                        readWithin(scope, trace, search, Math.max(1, growth * radius), onFound);
                    }
                })
                .resume();
    }
}
