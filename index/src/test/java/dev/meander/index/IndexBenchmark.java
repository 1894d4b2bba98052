package dev.meander.index;

import com.sun.management.ThreadMXBean;
import dev.meander.geo.Circle;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Times the index alone on two million items in 20 cities of Zipf sizes, in ranges of 100,000. Every call goes to a
 * random item's place, so processor caches are cold. Arguments: the value size, and a pattern for the lines to run.
 * With {@code -Duuids=true} the ids are random.
 */
final class IndexBenchmark {
    private static final int ITEMS = 2_000_000;
    private static final int RANGE_ITEMS = 100_000;
    private static final int PILE = 200_000;
    private static final int CALLS = 40_000;
    private static final boolean UUIDS = Boolean.getBoolean("uuids");
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final SplittableRandom random = new SplittableRandom(42);
    private final Searcher searcher = new Searcher();
    private final Ranges ranges = new Ranges();
    private final Ground ground = ranges.ground(List.of(Span.GROUND));
    private final Item[] items = new Item[ITEMS];
    private final int valueBytes;
    private final String pattern;

    private IndexBenchmark(int valueBytes, String pattern) {
        this.valueBytes = valueBytes;
        this.pattern = pattern;
    }

    public static void main(String[] args) {
        new IndexBenchmark(Integer.parseInt(args[0]), args.length > 1 ? args[1] : ".*").run();
    }

    private void run() {
        load();
        time("covering 1 km", CALLS, at(1000, circle -> circle.covering().size()));
        time(
                "covering 1 km on a cube corner",
                CALLS,
                i -> new Circle(35.26, 45, 1000).covering().size());
        time("covering 1,000 km", 2000, at(1e6, circle -> circle.covering().size()));
        time("meets a neighbour range", CALLS, at(1000, circle -> circle.meets(neighbour(circle)) ? 1 : 0));
        time("distance to it", CALLS, at(1000, circle -> circle.minDistanceMeters(neighbour(circle)) < 1000 ? 1 : 0));
        for (double meters : new double[] {51, 171, 543, 1760}) {
            time("radius " + meters, meters < 200 ? CALLS : (int) (4e6 / meters), at(meters, search(0, "main")));
            QueryRequest.Builder bare =
                    QueryRequest.newBuilder().addLayers("main").setWithoutValues(true);
            time("no values, radius " + meters, meters < 200 ? CALLS : (int) (4e6 / meters), at(meters, search(bare)));
        }
        time("nearest 20 in 1 km", CALLS, at(1000, search(20, "main")));
        time("nearest 20 in 40 km", CALLS, at(40_000, search(20, "main")));
        time("nearest 50 in 40 km", CALLS, at(40_000, search(50, "main")));
        time("nearest 10,000 in 40 km", 100, at(40_000, search(10_000, "main")));
        time("nearest 20, layer of 1 in 1,000", CALLS, at(40_000, search(20, "rare")));
        if ("move".matches(pattern)) {
            moves();
            memory(ranges, "after moves");
            time("radius 171 after moves", CALLS, at(171, search(0, "main")));
            time("nearest 20 after moves", CALLS, at(1000, search(20, "main")));
        }
        if ("insert".matches(pattern)) {
            inserts();
        }
        for (int i = 0; i < ITEMS * 3 / 7; i++) {
            Item near = away(items[i], 50);
            ranges.put(Item.of("other" + i % 3, "it" + i, near.lat(), near.lon(), 1, valueBytes));
        }
        time("radius 1760, all of five layers", 1000, at(1760, search(0)));
        time("nearest 20, all of five layers", CALLS, at(40_000, search(20)));
        pile();
    }

    private void load() {
        double[] weights =
                IntStream.rangeClosed(1, 20).mapToDouble(city -> 1.0 / city).toArray();
        Arrays.parallelPrefix(weights, Double::sum);
        for (int i = 0; i < ITEMS; i++) {
            int city = ~Arrays.binarySearch(weights, random.nextDouble(weights[19]));
            String layer = i % 1000 == 0 ? "rare" : "main";
            String id = UUIDS ? new UUID(random.nextLong(), random.nextLong()).toString() : "it" + (1_000_000_000 + i);
            Item centre = Item.of(layer, id, city * 37 % 95 - 35, city * 17 - 163, 1, valueBytes);
            items[i] = away(centre, 3000 * (random.nextExponential() + random.nextExponential()));
        }
        Item[] sorted = items.clone();
        Arrays.sort(sorted, Comparator.comparing(Item::key));
        long nanos = 0;
        for (int from = 0; from < ITEMS; from += RANGE_ITEMS) {
            List<Item> range = Arrays.stream(sorted, from, from + RANGE_ITEMS)
                    .map(item -> Item.of(item.name().layer(), item.name().id(), item.lat(), item.lon(), 1, valueBytes))
                    .toList();
            List<byte[]> rows = range.stream().map(Item::row).toList();
            GroundIndex index = new GroundIndex();
            long began = THREADS.getCurrentThreadCpuTime();
            for (int i = 0; i < RANGE_ITEMS; i++) {
                index.put(range.get(i).cell(), range.get(i).name(), rows.get(i));
            }
            nanos = THREADS.getCurrentThreadCpuTime() - began;
            ranges.byStart.put(from == 0 ? Key.FIRST : range.getFirst().key(), index);
        }
        System.out.printf("load of the last range: %.1f ms%n", nanos / 1e6);
        memory(ranges, "after loading");
    }

    /** Every item in random order, into ranges that start empty, as in an import. */
    private void inserts() {
        record Insert(GroundIndex to, long cell, ItemName name, Object row) {}
        Ranges fresh = new Ranges();
        ranges.byStart.keySet().forEach(fresh::split);
        long nanos = 0;
        long allocated = 0;
        for (int from = 0; from < ITEMS; from += 10_000) {
            List<Insert> inserts = Arrays.stream(items, from, from + 10_000)
                    .map(item -> new Insert(
                            fresh.at(item.key()),
                            item.cell(),
                            new ItemName(item.name().bytes().clone()),
                            item.row()))
                    .toList();
            nanos -= THREADS.getCurrentThreadCpuTime();
            allocated -= THREADS.getCurrentThreadAllocatedBytes();
            inserts.forEach(insert -> insert.to.put(insert.cell, insert.name, (byte[]) insert.row));
            allocated += THREADS.getCurrentThreadAllocatedBytes();
            nanos += THREADS.getCurrentThreadCpuTime();
        }
        System.out.printf("%-36s %9.2f us, %d bytes allocated%n", "insert", nanos / 1e3 / ITEMS, allocated / ITEMS);
        memory(fresh, "after inserts");
    }

    private void moves() {
        record Move(GroundIndex from, Item before, GroundIndex to, Item after, Object row) {}
        double[] micros = new double[40];
        for (int pass = 0; pass < micros.length; pass++) {
            List<Move> moves = new ArrayList<>();
            for (int i = 0; i < ITEMS / 20; i++) {
                int which = random.nextInt(ITEMS);
                Item old = items[which];
                Item before = Item.of(old.name().layer(), old.name().id(), old.lat(), old.lon(), 1, valueBytes);
                Item after = away(before, random.nextDouble(100));
                items[which] = after;
                moves.add(new Move(ranges.at(before.key()), before, ranges.at(after.key()), after, after.row()));
            }
            long began = THREADS.getCurrentThreadCpuTime();
            for (Move move : moves) {
                move.from.remove(move.before.cell(), move.before.name());
                move.to.put(move.after.cell(), move.after.name(), (byte[]) move.row);
            }
            micros[pass] = (THREADS.getCurrentThreadCpuTime() - began) / 1e3 / moves.size();
        }
        Arrays.sort(micros);
        System.out.printf("%-36s %9.2f us (best %.2f)%n", "move", micros[micros.length / 2], micros[0]);
    }

    private void pile() {
        Item spot = items[1];
        for (int i = 0; i < PILE; i++) {
            ranges.put(Item.of("main", "pile" + i, spot.lat(), spot.lon(), 1, valueBytes));
        }
        Measured nearest = search(20, "main");
        IntFunction<Circle> near = i -> new Circle(spot.lat() + i % 3 * 1e-6, spot.lon(), 40_000);
        time("nearest 20 on a pile (warm)", CALLS, i -> nearest.of(near.apply(i)));
        time("nearest 20 off it (warm)", CALLS, i -> nearest.of(new Circle(spot.lat() + 0.01, spot.lon(), 40_000)));
        for (int i = 1; i < 16; i++) {
            ranges.split(new Key(spot.cell(), Long.MAX_VALUE / 16 * i));
        }
        time("nearest 20, pile in 16 (warm)", CALLS, i -> nearest.of(near.apply(i)));
    }

    private interface Measured {
        long of(Circle circle);
    }

    private Measured search(int limit, String... layers) {
        return search(QueryRequest.newBuilder().addAllLayers(List.of(layers)).setLimit(limit));
    }

    /** Reads every page, and returns the bytes of their rows. */
    private Measured search(QueryRequest.Builder wanted) {
        QueryRequest request = wanted.build();
        return circle -> {
            long bytes = 0;
            for (Ground rest = ground; ; ) {
                QueryReply.Builder reply = QueryReply.newBuilder();
                searcher.search(request, circle, rest, reply);
                bytes += reply.getRowGroups().size();
                if (!reply.getPageFull()) {
                    return bytes;
                }
                Key stop = Wire.span(reply.getAnsweredList().getLast()).end();
                rest = ranges.ground(List.of(new Span(stop, Key.FIRST_HOME)));
            }
        };
    }

    private IntToLongFunction at(double meters, Measured measured) {
        double[] places = new double[2 * CALLS];
        for (int i = 0; i < CALLS; i++) {
            Item item = items[random.nextInt(ITEMS)];
            places[2 * i] = item.lat();
            places[2 * i + 1] = item.lon();
        }
        return i -> measured.of(new Circle(places[2 * i], places[2 * i + 1], meters));
    }

    private Span neighbour(Circle circle) {
        Key end = ranges.byStart.floorKey(new Key(circle.cell(), 0));
        return new Span(end.equals(Key.FIRST) ? end : ranges.byStart.lowerKey(end), end);
    }

    private Item away(Item from, double meters) {
        double degrees = Math.toDegrees(meters / Geo.EARTH_RADIUS_METERS);
        double bearing = random.nextDouble(2 * Math.PI);
        return from.movedTo(
                from.lat() + degrees * Math.cos(bearing),
                from.lon() + degrees * Math.sin(bearing) / Math.cos(Math.toRadians(from.lat())));
    }

    /** Processor time: the median of nine passes, after seven to warm up. */
    private void time(String name, int calls, IntToLongFunction call) {
        if (!name.matches(pattern)) {
            return;
        }
        double[] micros = new double[16];
        long results = 0;
        long allocated = 0;
        for (int pass = 0; pass < micros.length; pass++) {
            results = 0;
            allocated = THREADS.getCurrentThreadAllocatedBytes();
            long began = THREADS.getCurrentThreadCpuTime();
            for (int i = 0; i < calls; i++) {
                results += call.applyAsLong(i);
            }
            micros[pass] = (THREADS.getCurrentThreadCpuTime() - began) / 1e3 / calls;
            allocated = THREADS.getCurrentThreadAllocatedBytes() - allocated;
        }
        Arrays.sort(micros, 7, 16);
        System.out.printf(
                "%-36s %9.2f us (best %.2f) %9.1f returned %7d bytes of garbage%n",
                name, micros[11], micros[7], (double) results / calls, allocated / calls);
    }

    private static void memory(Ranges ranges, String when) {
        long overhead = ranges.byStart.values().stream()
                .mapToLong(index -> index.memoryBytes() - index.bytes())
                .sum();
        System.out.printf("%s: %.1f bytes an item beyond id and value%n", when, (double) overhead / ITEMS);
    }
}
