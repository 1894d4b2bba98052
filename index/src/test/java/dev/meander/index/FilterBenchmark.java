package dev.meander.index;

import dev.meander.geo.Area;
import dev.meander.geo.Circle;
import dev.meander.geo.Degrees;
import dev.meander.geo.Key;
import dev.meander.geo.Polygon;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import dev.meander.protocol.Bookmark;
import dev.meander.protocol.Filter;
import dev.meander.protocol.ItemName;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Times filters, pages and polygons on one range of two million items, without the network. Run it as {@link IndexBenchmark} is run.
 */
public final class FilterBenchmark {
    private static final int ITEMS = 2_000_000;
    private static final int QUERIES = 20_000;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Ranges ranges = new Ranges();
    private final Searcher searcher = new Searcher();
    private final SplittableRandom random = new SplittableRandom(1);

    private FilterBenchmark(boolean withFields) {
        long began = System.nanoTime();
        for (int i = 0; i < ITEMS; i++) {
            Item item = Item.of("bikes", "bike-" + i, 52 + random.nextDouble(), 13 + random.nextDouble(), i + 1, 40);
            String state = random.nextInt(2000) == 0 ? "broken" : "free";
            ranges.put(
                    withFields
                            ? item.with(Map.of(
                                    "battery",
                                    (double) random.nextInt(100),
                                    "state",
                                    state,
                                    "kind",
                                    "kind" + random.nextInt(20),
                                    "opens",
                                    random.nextInt(24),
                                    "closes",
                                    random.nextInt(24)))
                            : item);
        }
        System.out.printf(
                "%s fields: %.1f bytes and %.2f us an item%n",
                withFields ? "with" : "without",
                (double) ranges.at(Key.FIRST).memoryBytes() / ITEMS,
                (System.nanoTime() - began) / 1e3 / ITEMS);
    }

    public static void main(String[] args) {
        new FilterBenchmark(false).nearest("nearest 10", "", 0);
        FilterBenchmark bench = new FilterBenchmark(true);
        bench.nearest("nearest 10", "", 0);
        bench.nearest("30% match", "battery>=70", 0);
        bench.nearest("2% match", "battery>=98", 0);
        bench.nearest("free, 30% match", "state='free' AND battery>=70", 0);
        bench.nearest("0.05% match", "state='broken'", 0);
        bench.nearest("12% match", "battery>=88", 0);
        bench.nearest("one kind, 5%", "kind='kind1'", 0);
        String kinds = "kind IN ('kind1','kind2','kind3','kind4','kind5')";
        bench.nearest("five kinds, 25%", kinds, 0);
        bench.nearest(
                "five kinds, open, 12%",
                kinds + " AND (opens <= 11 AND closes > 11 OR opens > 11 AND closes <= 11)", 0);
        bench.nearest("250 values, 2%", "battery IN (" + "100,".repeat(248) + "1,2)", 0);
        bench.nearest("page 50", "", 500);
        bench.nearest("page 5000", "", 50_000);
        for (int vertices : new int[] {8, 100, 2000}) {
            bench.polygon(vertices);
        }
    }

    private void nearest(String what, String conditions, int passed) {
        Filter filter = conditions.isEmpty() ? Filter.ALL : Filter.ALL.andCql(conditions, List.of());
        ItemName name = Item.of("bikes", "b", 0, 0, 1, 0).name();
        // The radius of a circle that holds so many, in degrees of latitude.
        double degrees = Math.sqrt(passed * Degrees.cos(52.5) / (Math.PI * ITEMS));
        time(what, QUERIES, () -> {
            Circle circle = new Circle(52.2 + 0.6 * random.nextDouble(), 13.2 + 0.6 * random.nextDouble(), 20_000);
            QueryRequest.Builder request =
                    QueryRequest.newBuilder().setLimit(10).setWhere(filter.toWire());
            if (passed > 0) {
                request.setAfter(new Bookmark(circle.lat() + degrees, circle.lon(), name).toWire());
            }
            search(request.build(), circle);
        });
    }

    /** A jagged ring round about a thousand items. */
    private void polygon(int vertices) {
        List<Position> ring = IntStream.range(0, vertices)
                .mapToObj(i -> {
                    double radius = 0.012 * (1 + random.nextDouble(3.0 / vertices));
                    return new Position(
                            52.5 + radius * Degrees.sin(360.0 * i / vertices),
                            13.5 + radius * Degrees.cos(360.0 * i / vertices));
                })
                .toList();
        time(
                "making a polygon of " + vertices,
                1 + QUERIES / vertices,
                () -> new Polygon(List.of(List.of(ring))).covering());
        Polygon polygon = new Polygon(List.of(List.of(ring)));
        time("searching it", QUERIES / 20, () -> search(QueryRequest.getDefaultInstance(), polygon));
    }

    private void search(QueryRequest request, Area area) {
        searcher.search(request, area, ranges.ground(List.of(Span.GROUND)), QueryReply.newBuilder());
    }

    private static void time(String what, int times, Runnable task) {
        double best = Double.MAX_VALUE;
        for (int round = 0; round < 7; round++) {
            long began = THREADS.getCurrentThreadCpuTime();
            for (int i = 0; i < times; i++) {
                task.run();
            }
            best = Math.min(best, (THREADS.getCurrentThreadCpuTime() - began) / 1e3 / times);
        }
        System.out.printf("  %-26s %9.1f us%n", what, best);
    }
}
