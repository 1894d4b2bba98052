package dev.meander.client;

import dev.meander.geo.Geo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;

/** Turns each kind of search into queries, and their rows into what the caller asked for. */
final class Searches {
    static final int MAX_SERVER_LIMIT = 10_000;

    private Searches() {}

    static void whole(Scope scope, Search search, Consumer<Answer> onAnswer) {
        Trace trace = new Trace();
        if (search.limit > 0) {
            nearest(
                    scope,
                    trace,
                    search,
                    rows -> onAnswer.accept(
                            new Answer(search, scope.cluster.peers.timeMillis(), trace.snapshot(), List.of(), rows)));
            return;
        }
        List<Chunk> all = new ArrayList<>(2);
        Results results = new DistinctRows(scope, search.area) {
            @Override
            void deliver(List<Chunk> chunks) {
                all.addAll(chunks);
            }

            @Override
            public boolean keepsRows() {
                return true;
            }
        };
        new Query(
                        scope,
                        trace,
                        search,
                        results,
                        () -> onAnswer.accept(
                                new Answer(search, scope.cluster.peers.timeMillis(), trace.snapshot(), all, List.of())))
                .resume();
    }

    static void count(Scope scope, Search search, LongConsumer onCount) {
        Search bare = search.bare();
        if (search.limit > 0) {
            whole(scope, bare, answer -> onCount.accept(answer.size()));
            return;
        }
        long[] count = {0};
        Results results = new DistinctRows(scope, search.area) {
            @Override
            void deliver(List<Chunk> chunks) {
                chunks.forEach(chunk -> count[0] += chunk.count);
            }
        };
        new Query(scope, new Trace(), bare, results, () -> onCount.accept(count[0])).resume();
    }

    /** The last page says how the whole search ran. */
    static void stream(Scope scope, Search search, PageQueue<Answer> pages) {
        if (search.sorted) {
            whole(scope, search, pages::finish);
            return;
        }
        Trace trace = new Trace();
        Results results = new DistinctRows(scope, search.area) {
            @Override
            void deliver(List<Chunk> chunks) {
                if (!chunks.isEmpty()) {
                    pages.add(
                            new Answer(search, scope.cluster.peers.timeMillis(), trace.snapshot(), chunks, List.of()));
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
                () -> pages.finish(
                        new Answer(search, scope.cluster.peers.timeMillis(), trace.snapshot(), List.of(), List.of())));
        pages.onRoom(query::resume);
        query.resume();
    }

    private static void nearest(Scope scope, Trace trace, Search search, Consumer<List<Row>> onRows) {
        Runnable wide = () -> guessThenRead(scope, trace, search, onRows);
        if (search.limit > MAX_SERVER_LIMIT) {
            wide.run();
        } else {
            NearestRows rows = new NearestRows(search, search.limit);
            DoubleConsumer sparse = reached -> readWithin(scope, trace, search, Math.max(1, 2 * reached), onRows);
            new NearestQuery(scope, trace, search, rows, () -> onRows.accept(rows.rows()), wide, sparse).resume();
        }
    }

    /** For a nearest N that does not fit one reply: a smaller search without values shows how dense the ground is. */
    private static void guessThenRead(Scope scope, Trace trace, Search search, Consumer<List<Row>> onRows) {
        int probed = Math.min(search.limit, MAX_SERVER_LIMIT);
        nearest(scope, trace, search.bare().nearest(probed), rows -> {
            double farthest =
                    rows.stream().mapToDouble(row -> row.distanceMeters).max().orElse(0);
            double guess = rows.size() < probed
                    ? search.centre.radiusMeters()
                    : farthest * 1.05 * Math.sqrt((double) search.limit / probed);
            readWithin(scope, trace, search, guess, onRows);
        });
    }

    /** Pages through all within the radius and keeps the nearest N; widens it if it held fewer. */
    private static void readWithin(
            Scope scope, Trace trace, Search search, double radiusMeters, Consumer<List<Row>> onRows) {
        double widest = search.centre.radiusMeters();
        double radius = radiusMeters >= Math.min(widest, Geo.MAX_DISTANCE_METERS) ? widest : radiusMeters;
        Search within = search.everythingWithin(radius);
        NearestRows rows = new NearestRows(within, search.limit);
        new Query(scope, trace, within, rows, () -> {
                    if (rows.rows().size() == search.limit || radius == widest) {
                        onRows.accept(rows.rows());
                    } else {
                        // Each round reads the last one's ground again, so where little is found they had better be
                        // few.
                        double growth = rows.rows().size() < search.limit / 4.0 ? 4 : 2;
                        readWithin(scope, trace, search, Math.max(1, growth * radius), onRows);
                    }
                })
                .resume();
    }
}
