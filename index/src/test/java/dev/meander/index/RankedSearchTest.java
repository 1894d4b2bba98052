package dev.meander.index;

import static dev.meander.index.SearcherTest.answered;
import static dev.meander.index.SearcherTest.items;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.meander.geo.Area;
import dev.meander.geo.Circle;
import dev.meander.geo.ClippedCircle;
import dev.meander.geo.Corridor;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.geo.Vicinity;
import dev.meander.protocol.Areas;
import dev.meander.protocol.Filter;
import dev.meander.protocol.ItemName;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RankedSearchTest {
    private static final int SEEDS = Integer.getInteger("seeds", 60);
    private static final List<Span> ALL = List.of(Span.GROUND);
    private static final Circle GLOBE = new Circle(48, 11, Geo.MAX_DISTANCE_METERS);

    private final Searcher searcher = new Searcher(new VectorKernels());

    @Test
    void theFirstByAFieldOrAlongARouteEqualBruteForce() {
        for (int seed = 0; seed < SEEDS; seed++) {
            World world = new World(seed);
            for (int round = 0; round < 3; round++) {
                world.churn(world.random.nextInt(1, 4000), round * 0.2);
                for (int query = 0; query < 6; query++) {
                    String order = (world.random.nextBoolean() ? "-" : "")
                            + List.of("any", "any", "lat", "age", "side", "rare7", "none")
                                    .get(world.random.nextInt(7));
                    try {
                        check(world, SearcherTest.circle(world), order);
                        Area shape =
                                world.random.nextBoolean() ? SearcherTest.box(world) : SearcherTest.triangle(world);
                        check(world, new ClippedCircle(query < 3 ? GLOBE : SearcherTest.circle(world), shape), order);
                        check(world, new ClippedCircle(GLOBE, corridor(world)), query == 0 ? order : "");
                        new SearcherTest().checkPages(world, corridor(world));
                    } catch (AssertionError e) {
                        throw new AssertionError("seed " + seed, e);
                    }
                    if (query % 2 == round) {
                        world.ranges.split(world.someKey());
                    }
                }
            }
        }
    }

    @Test
    void numbersThatRoundToOneDoubleOrderExactly() {
        List<Object> numbers = new ArrayList<>(List.of(0x1p63, -0x1p63, 1e300, -1e300, 0.5, 0.0, 0x1p53));
        for (long i = 0; i < 700; i++) {
            numbers.addAll(List.of(Long.MAX_VALUE - i, Long.MIN_VALUE + i, (1L << 53) + 2 * i + 1));
        }
        Ranges ranges = new Ranges();
        List<Item> all = new ArrayList<>();
        for (int i = 0; i < numbers.size(); i++) {
            all.add(Item.of("l", "id" + i, 48 + i * 37 % 100 * 1e-3, 11 + i * 41 % 97 * 1e-3, 1, 0)
                    .with(Map.of("n", numbers.get(i))));
            ranges.put(all.getLast());
        }
        for (String order : List.of("n", "-n")) {
            for (int limit : new int[] {1, 2, 3, 40, 690, 710, 1000}) {
                assertEquals(
                        names(all.stream().sorted(first(GLOBE, order)).limit(limit)),
                        names(items(search(ranges, GLOBE, order, limit, QueryRequest.newBuilder())).stream()));
            }
        }
    }

    /** A page ends when its work runs out, which shows how little of the ground was read. */
    @Test
    void theBestOfManyTakeLittleWorkAndAPageEndsWhereNothingCanBeSkipped() {
        Ranges ranges = new Ranges();
        for (int i = 0; i < 700_000; i++) {
            ranges.put(Item.of(
                            "l",
                            "id" + i,
                            i < 300_000 ? 48.3 : 48 + i % 700 * 1e-3,
                            i < 300_000 ? 11 : 11 + Math.floor(i / 700.0) * 1e-3,
                            1,
                            0)
                    .with(Map.of("stars", i % 5, "price", i * 7919L % 100_003, "a", i % 2, "b", i % 2)));
        }
        ranges.at(Key.FIRST).quantiles(8).forEach(ranges::split);
        Corridor route = new Corridor(List.of(new Position(48, 11), new Position(48.7, 12)), 1e5);
        for (String order : List.of("-stars", "price", "none", "")) {
            QueryReply.Builder reply = search(
                    ranges,
                    order.isEmpty() ? new ClippedCircle(GLOBE, route) : GLOBE,
                    order,
                    20,
                    QueryRequest.newBuilder());
            assertThat(reply.getPageFull()).as(order).isFalse();
            assertThat(items(reply)).hasSize(20);
        }

        QueryRequest.Builder vain = QueryRequest.newBuilder()
                .setWhere(Filter.ALL.and("a=1").and("b=0").toWire());
        QueryReply.Builder reply = search(ranges, GLOBE, "price", 20, vain);
        assertThat(reply.getPageFull()).isTrue();
        assertThat(reply.getAnsweredList()).isNotEmpty();
    }

    @Test
    void aRouteThatPassesOnePlaceThousandsOfTimesIsAnsweredAtOnce() {
        Ranges ranges = new Ranges();
        for (int i = 0; i < 10_000; i++) {
            ranges.put(Item.of("l", "id" + i, 48 + i % 100 * 1e-4, 11 + Math.floor(i / 100.0) * 1e-4, 1, 0));
        }
        List<Position> toAndFro = IntStream.range(0, Corridor.MAX_VERTICES)
                .mapToObj(i -> new Position(47 + 2 * (i % 2), 11.005))
                .toList();
        Corridor narrow = new Corridor(toAndFro, 100);

        QueryReply.Builder reply =
                search(ranges, new ClippedCircle(GLOBE, narrow), "", 1000, QueryRequest.newBuilder());

        assertThat(reply.hasGaveUpAtM()).isFalse();
        assertThat(items(reply)).hasSize(1000);
    }

    @Test
    void aRouteOfWhichAllEdgesAreAboutAsNearIsLeftToPagesThatEndSoon() {
        Ranges ranges = new Ranges();
        for (int i = 0; i < 10_000; i++) {
            ranges.put(Item.of("l", "id" + i, i % 100 * 1e-9, Math.floor(i / 100.0) * 1e-9, 1, 0));
        }
        List<Position> ring = IntStream.range(0, Corridor.MAX_VERTICES)
                .mapToObj(i -> 2 * Math.PI * i / Corridor.MAX_VERTICES)
                .map(angle -> new Position(0.1 * Math.sin(angle), 0.1 * Math.cos(angle)))
                .toList();
        // Its rim goes through the items.
        Corridor wide = new Corridor(ring, Geo.distanceMeters(0, 0, 0, 0.1 - 7e-8));

        assertThat(search(ranges, new ClippedCircle(GLOBE, wide), "", 1000, QueryRequest.newBuilder())
                        .hasGaveUpAtM())
                .isTrue();
        QueryReply.Builder page = QueryReply.newBuilder();
        searcher.search(QueryRequest.getDefaultInstance(), wide, ranges.ground(ALL), page);
        assertThat(items(page)).hasSizeLessThan(3 * Block.MAX_ROWS);
    }

    @Test
    void aPageAlongSuchARouteEndsAsSoonWhereEachItemHasItsOwnLayer() {
        Corridor costly = new Corridor(
                IntStream.range(0, Corridor.MAX_VERTICES)
                        .mapToObj(i -> 2 * Math.PI * i / Corridor.MAX_VERTICES)
                        .map(angle -> new Position(0.1 * Math.sin(angle), 0.1 * Math.cos(angle)))
                        .toList(),
                Geo.distanceMeters(0, 0, 0, 0.1 - 7e-8));
        Ranges ranges = new Ranges();
        for (int i = 0; i < 10_000; i += 13) {
            ranges.put(Item.of("l" + i, "id", i % 100 * 1e-9, Math.floor(i / 100.0) * 1e-9, 1, 0));
        }

        QueryReply.Builder page = QueryReply.newBuilder();
        searcher.search(QueryRequest.getDefaultInstance(), costly, ranges.ground(ALL), page);

        int measured = items(page).size();
        KnownIssue.shows(
                "items measured",
                () -> assertThat(measured).as("items measured").isLessThan(3 * Block.MAX_ROWS));
    }

    private QueryReply.Builder search(
            Ranges ranges, Vicinity area, String order, int limit, QueryRequest.Builder request) {
        QueryReply.Builder reply = QueryReply.newBuilder();
        searcher.search(
                Areas.write(area, request).setOrder(order).setLimit(limit).build(), area, ranges.ground(ALL), reply);
        return reply;
    }

    private static Set<ItemName> names(Stream<Item> items) {
        return new HashSet<>(items.map(Item::name).toList());
    }

    private void check(World world, Vicinity area, String order) {
        int limit = 1 + world.random.nextInt(world.random.nextInt(5) == 0 ? 1000 : 40);
        QueryRequest request = Areas.write(area, SearcherTest.request(world))
                .setWithoutAttributes(false)
                .setLimit(limit)
                .setOrder(order)
                .build();
        SpanSet left = new SpanSet(SearcherTest.spans(world));
        QueryReply.Builder reply = QueryReply.newBuilder();
        searcher.search(request, area, world.ranges.ground(left.spans()), reply);
        SpanSet answered = answered(reply, left);

        Set<ItemName> seen = new HashSet<>();
        assertEquals(
                new HashSet<>(SearcherTest.matches(world, request, area, answered.spans())
                        .sorted(first(area, order))
                        .filter(item -> seen.add(item.name()))
                        .limit(limit)
                        .toList()),
                new HashSet<>(items(reply)));
        answered.spans().forEach(left::remove);
        assertThat(
                        reply.getPageFull()
                                ? answered.isEmpty()
                                : left.spans().stream().anyMatch(area::meets))
                .isFalse();
    }

    private static Comparator<Item> first(Vicinity area, String order) {
        Corridor route =
                area instanceof ClippedCircle clipped && clipped.shape() instanceof Corridor along ? along : null;
        Comparator<BigDecimal> way = order.startsWith("-") ? Comparator.reverseOrder() : Comparator.naturalOrder();
        Comparator<Item> byRank = order.isEmpty()
                ? Comparator.comparingDouble(
                        item -> route.offsetOf(item.lat(), item.lon()).alongMeters())
                : Comparator.comparing(
                        item -> switch (item.fields().get(order.replace("-", ""))) {
                            case Long whole -> new BigDecimal(whole);
                            case Double number -> new BigDecimal(number);
                            case null, default -> null;
                        },
                        Comparator.nullsLast(way));
        return byRank.thenComparingDouble(item -> route == null
                        ? area.circle().distanceMeters(item.lat(), item.lon())
                        : route.offsetOf(item.lat(), item.lon()).distanceMeters())
                .thenComparing(Item::key);
    }

    /** Through items, and mostly with one on the rim. */
    private static Corridor corridor(World world) {
        List<Position> route = Stream.generate(world::someItem)
                .limit(world.random.nextInt(2, world.random.nextInt(8) == 0 ? 40 : 5))
                .map(item -> new Position(item.lat(), item.lon()))
                .toList();
        Item rim = world.someItem();
        try {
            double meters =
                    new Corridor(route, 3e7).offsetOf(rim.lat(), rim.lon()).distanceMeters();
            return new Corridor(route, new double[] {meters, meters, meters * 3, 0}[world.random.nextInt(4)]);
        } catch (IllegalArgumentException antipodes) {
            return corridor(world);
        }
    }
}
