package dev.meander.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import dev.meander.geo.Area;
import dev.meander.geo.Box;
import dev.meander.geo.Circle;
import dev.meander.geo.ClippedCircle;
import dev.meander.geo.Degrees;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Polygon;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.geo.Vicinity;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.Bookmark;
import dev.meander.protocol.Filter;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SearcherTest {
    private static final int SEEDS = Integer.getInteger("seeds", 120);
    private static final List<Span> ALL = List.of(Span.GROUND);

    /** {@code KernelsTest} shows that the plain set does the same. */
    private final Searcher searcher = new Searcher(new VectorKernels());

    private int gaveUp;

    /** There, most rows are taken by their bounds alone. */
    @Test
    void nearestSearchesEqualBruteForceWhereNoNameRepeats() {
        for (int seed = 0; seed < SEEDS; seed++) {
            World world = new World(seed);
            world.churn(world.random.nextInt(1, 8000), 0.1);
            world.finishMoves();
            for (int query = 0; query < 40; query++) {
                checkNearest(world, circle(world));
                checkNearest(world, new ClippedCircle(circle(world), box(world)));
                if (query >= 30) {
                    world.ranges.split(world.someKey());
                }
            }
        }
    }

    /** As when the loop takes in a lease while a query thread searches. */
    @Test
    void groundThatAppearsDuringANearestSearchIsReadWholeOrNotAnswered() {
        for (int seed = 0; seed < SEEDS; seed++) {
            World world = new World(seed);
            world.churn(world.random.nextInt(1, 4000), 0.1);
            for (int query = 0; query < 40; query++) {
                if (query % 8 == 0) {
                    world.ranges.split(world.someKey());
                }
                Circle circle = circle(world);
                Span late = world.ranges
                        .ground(ALL)
                        .ceiling(world.someItem().key(), Key.END)
                        .span();
                SpanSet early = new SpanSet(ALL);
                early.remove(late);
                int[] callsLeft = {world.random.nextInt(1, 12)};
                Ground ground = (key, limit) -> world.ranges
                        .ground(callsLeft[0]-- > 0 ? early.spans() : ALL)
                        .ceiling(key, limit);
                QueryRequest request = QueryRequest.newBuilder()
                        .setLimit(world.random.nextInt(1, 200))
                        .build();
                QueryReply.Builder reply = QueryReply.newBuilder();
                searcher.search(request, circle, ground, reply);
                List<Item> found = items(reply);

                QueryReply.Builder calm = QueryReply.newBuilder();
                searcher.search(
                        request,
                        circle,
                        world.ranges.ground(answered(reply, new SpanSet(ALL)).spans()),
                        calm);
                assertEquals(new HashSet<>(items(calm)), new HashSet<>(found), "seed " + seed);
            }
        }
    }

    @Test
    void everySearchEqualsBruteForce() {
        for (int seed = 0; seed < SEEDS; seed++) {
            World world = new World(seed);
            for (int round = 0; round < 3; round++) {
                world.churn(world.random.nextInt(1, 4000), round * 0.2);
                for (int query = 0; query < 8; query++) {
                    try {
                        checkPages(world, circle(world));
                        checkPages(world, box(world));
                        checkNearest(world, circle(world));
                        Area shape = world.random.nextBoolean() ? box(world) : triangle(world);
                        checkPages(world, world.random.nextBoolean() ? shape : new ClippedCircle(circle(world), shape));
                        checkNearest(world, new ClippedCircle(circle(world), shape));
                    } catch (AssertionError e) {
                        throw new AssertionError("seed " + seed, e);
                    }
                    if (query % 2 == round) {
                        world.ranges.split(world.someKey());
                    }
                }
            }
        }
        assertThat(gaveUp).isLessThan(SEEDS);
    }

    /** Piles of thousands at equal distances, a ring, and a smear that is finer than any estimate, in several ranges. */
    @Test
    void pagesThroughTiesGiveEachItemOnceAndInOrder() {
        for (Position centre : List.of(new Position(0, 0), new Position(48, 179.75), new Position(-90, 3))) {
            Circle circle = new Circle(centre.lat(), centre.lon(), 1e6);
            List<Item> all =
                    IntStream.range(0, 15_000).mapToObj(i -> tied(centre, i)).toList();
            Ranges ranges = new Ranges();
            all.forEach(ranges::put);
            ranges.at(Key.FIRST).quantiles(7).forEach(ranges::split);
            List<Item> expected = all.stream().sorted(nearestFirst(circle)).toList();
            QueryRequest.Builder request = QueryRequest.newBuilder();
            for (int from = 0, page = 0; from < all.size(); page++) {
                int to = Math.min(all.size(), from + new int[] {1, 20, 64, 65, 700}[page % 5]);
                QueryReply.Builder reply = QueryReply.newBuilder();
                searcher.search(request.setLimit(to - from).build(), circle, ranges.ground(ALL), reply);
                assertEquals(new HashSet<>(expected.subList(from, to)), new HashSet<>(items(reply)), "from " + from);
                Item last = expected.get(to - 1);
                request.setAfter(new Bookmark(last.lat(), last.lon(), last.name()).toWire());
                from = to;
            }
        }
    }

    private static Item tied(Position centre, int i) {
        double north = new double[] {0, 0.5, 0.5, 0.01 * Math.abs(Degrees.sin(i)), 0.3 + i * 1e-14}[i % 5];
        double east = new double[] {0, 0.5, -0.5, 0.01 * Degrees.cos(i), 0}[i % 5];
        return Item.of("l" + i % 3, "id" + i, centre.lat() + north, Math.IEEEremainder(centre.lon() + east, 360), 1, 0);
    }

    private static Comparator<Item> nearestFirst(Circle circle) {
        return Comparator.comparingDouble((Item item) -> circle.distanceMeters(item.lat(), item.lon()))
                .thenComparing(Item::key);
    }

    @Test
    void aFilterSkipsWhatCannotMatchAndGivesUpOnWhatItCannotSkip() {
        Ranges ranges = new Ranges();
        for (int i = 0; i < 200_000; i++) {
            ranges.put(Item.of("l", "id" + i, 48 + i % 500 * 1e-3, 11 + Math.floor(i / 500.0) * 1e-3, 1, 0)
                    .with(Map.of("a", i == 199_999 ? 9.0 : i % 2, "b", (double) (i % 2))));
        }
        Circle circle = new Circle(48, 11, 1e6);
        QueryRequest.Builder request = QueryRequest.newBuilder().setLimit(5);
        QueryReply.Builder skipping = QueryReply.newBuilder();
        searcher.search(request.setWhere(Filter.ALL.and("a>5").toWire()).build(), circle, ranges.ground(ALL), skipping);
        assertThat(items(skipping)).extracting(item -> item.name().id()).containsExactly("id199999");

        QueryReply.Builder vain = QueryReply.newBuilder();
        searcher.search(
                request.setWhere(Filter.ALL.and("a=1").and("b=0").toWire()).build(), circle, ranges.ground(ALL), vain);
        assertThat(vain.getGaveUpAtM()).isBetween(1000.0, 50_000.0);
    }

    @Test
    void nearestAsksOnlyForGroundNearItsAnswer() {
        Ranges ranges = new Ranges();
        for (int i = 0; i < 40_000; i++) {
            ranges.put(Item.of("l", "id" + i, 48 + i % 200 * 1e-3, 11 + Math.floor(i / 200.0) * 1e-3, 1, 0));
        }
        ranges.at(Key.FIRST).quantiles(40).forEach(ranges::split);
        for (int i = 0; i < 200; i++) {
            Circle circle = new Circle(48 + i * 0.00097, 11.19 - i * 0.00093, 40_000);
            List<Span> given = new ArrayList<>();
            Ground ground = (key, limit) -> {
                Ground.Part part = ranges.ground(ALL).ceiling(key, limit);
                given.add(part.span());
                return part;
            };
            QueryRequest request = QueryRequest.newBuilder().setLimit(20).build();
            double radius = searcher.search(request, circle, ground, QueryReply.newBuilder());
            assertThat(given).allMatch(circle.withRadius(8 * radius)::meets);
        }
    }

    @Test
    void aPageEndsAfterBoundedWorkEvenIfNothingMatches() {
        Ranges ranges = new Ranges();
        for (int i = 0; i < 50_000; i++) {
            ranges.put(Item.of("l", "id" + i, 10 + i * 1e-14, 20, 1, 0));
        }
        Circle justShort = new Circle(9.999, 20, Geo.distanceMeters(9.999, 20, 10, 20) - 1e-4);
        QueryReply.Builder reply = QueryReply.newBuilder();
        searcher.search(QueryRequest.getDefaultInstance(), justShort, ranges.ground(ALL), reply);
        assertTrue(reply.getPageFull());
        assertEquals(List.of(), items(reply));
    }

    @Test
    void oneLayerMayTakeAllTheWorkOfAWholeAnswer() {
        Ranges ranges = new Ranges();
        for (int i = 0; i < 20_000; i++) {
            ranges.put(Item.of(i < 9 ? "small" + i : "large", "id" + i, 10 + i * 1e-7, 20, 1, 0));
        }
        Circle all = new Circle(10, 20, 1000);
        QueryRequest request =
                QueryRequest.newBuilder().setPageBytes(Searcher.MAX_PAGE_BYTES).build();

        Found found = searcher.find(Search.of(request, all), ranges.ground(ALL), all.covering());

        assertFalse(found.pageFull());
        assertThat(itemsOf(found)).hasSize(20_000);
    }

    @Test
    void aPolygonThatIsDearToTestGetsShorterPages() {
        Ranges ranges = new Ranges();
        for (int i = 0; i < 1000; i++) {
            ranges.put(Item.of("l", "id" + i, i * 1e-4, 0.1, 1, 0));
        }
        List<Position> star = IntStream.range(0, 2000)
                .mapToObj(i ->
                        new Position((i % 2 + 0.001) * Degrees.sin(i * 0.18), (i % 2 + 0.001) * Degrees.cos(i * 0.18)))
                .toList();
        QueryReply.Builder reply = QueryReply.newBuilder();
        searcher.search(
                QueryRequest.getDefaultInstance(), new Polygon(List.of(List.of(star))), ranges.ground(ALL), reply);
        assertTrue(reply.getPageFull());
    }

    @Test
    void aHugeNearestReplyLeavesOutItsValues() {
        Ranges ranges = new Ranges();
        for (int i = 0; i < 12; i++) {
            ranges.put(Item.of("l", "id" + i, i, 0, 1, ItemName.MAX_VALUE_BYTES));
        }
        for (int limit : new int[] {7, 9}) {
            QueryReply.Builder reply = QueryReply.newBuilder();
            QueryRequest request = QueryRequest.newBuilder().setLimit(limit).build();
            searcher.search(request, new Circle(0, 0, 1e7), ranges.ground(ALL), reply);
            assertEquals(limit == 9, reply.getPageFull());
            assertThat(items(reply)).hasSize(limit).allMatch(item -> (item.valueBytes() == 0) == (limit == 9));
        }
    }

    @Test
    void repeatsAreFlaggedAcrossRangesOrWhenARangeSaysSo() {
        Ranges ranges = new Ranges();
        ranges.put(Item.of("l", "a", 1, 1, 1, 0));
        ranges.put(Item.of("l", "b", 1.001, 1, 1, 0));
        assertFalse(mayRepeat(ranges));
        ranges.at(Key.FIRST).setMayRepeat(true);
        assertTrue(mayRepeat(ranges));
        ranges.at(Key.FIRST).setMayRepeat(false);
        ranges.at(Key.FIRST).quantiles(2).forEach(ranges::split);
        assertTrue(mayRepeat(ranges));
    }

    @Test
    void aLimitPastTheLargestIsRefused() {
        QueryRequest request = QueryRequest.newBuilder().setLimit(-1).build();
        Ground ground = new Ranges().ground(ALL);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> searcher.search(request, new Circle(0, 0, 1), ground, QueryReply.newBuilder()))
                .withMessageContaining("10000");
    }

    private boolean mayRepeat(Ranges ranges) {
        QueryReply.Builder reply = QueryReply.newBuilder();
        searcher.search(QueryRequest.getDefaultInstance(), new Circle(1, 1, 1000), ranges.ground(ALL), reply);
        return reply.getMayRepeat();
    }

    /** Each page must hold exactly the matches in the spans it answers, and the pages must tile the covering. */
    void checkPages(World world, Area area) {
        int pageBytes = world.random.nextBoolean() ? 0 : world.random.nextInt(1, 60_000);
        QueryRequest request = request(world).setPageBytes(pageBytes).build();
        List<Span> asked = spans(world);
        List<Item> matches = matches(world, request, area, asked).toList();
        SpanSet left = new SpanSet(asked);
        int pages = 0;
        for (boolean more = true; more; pages++) {
            QueryReply.Builder reply = QueryReply.newBuilder();
            QueryRequest next = request.toBuilder().setLaterPage(pages > 0).build();
            searcher.search(next, area, world.ranges.ground(left.spans()), reply);
            SpanSet answered = answered(reply, left);
            List<Item> page = items(reply);
            assertEquals(
                    matches.stream()
                            .filter(item -> answered.contains(item.key()))
                            .toList(),
                    page.stream().sorted(Comparator.comparing(Item::key)).toList());
            int bytes = reply.getRowGroups().size();
            assertTrue(page.size() <= 1 || bytes <= (pageBytes == 0 ? Searcher.DEFAULT_PAGE_BYTES : pageBytes));
            more = reply.getPageFull();
            assertFalse(more && answered.isEmpty());
            answered.spans().forEach(left::remove);
        }
        assertThat(left.spans()).noneMatch(span -> area.covering().stream().anyMatch(span::overlaps));

        Found whole = searcher.find(Search.of(request, area), world.ranges.ground(asked), area.covering());
        // Only a page takes a single row that is over its size.
        boolean isOversized = matches.size() == 1
                && whole.mostBytes() > Search.of(request, area).pageBytes();
        assertFalse(pages == 1 && whole.pageFull() && !isOversized);
        if (!whole.pageFull()) {
            assertEquals(matches, itemsOf(whole));
        }
    }

    /** In the order of their keys. */
    private static List<Item> itemsOf(Found found) {
        ByteBuffer rows = ByteBuffer.allocate(found.mostBytes());
        found.copyTo(rows);
        return items(QueryReply.newBuilder().setRowGroups(ByteString.copyFrom(rows.flip()))).stream()
                .sorted(Comparator.comparing(Item::key))
                .toList();
    }

    private void checkNearest(World world, Vicinity area) {
        Circle circle = area.circle();
        int limit = 1 + world.random.nextInt(world.random.nextInt(5) == 0 ? 3000 : 60);
        QueryRequest.Builder request = request(world).setLimit(limit);
        List<Span> asked = spans(world);
        Comparator<Item> order = nearestFirst(circle);
        Item after = world.random.nextBoolean() ? world.someItem() : null;
        if (after != null) {
            request.setAfter(new Bookmark(after.lat(), after.lon(), after.name()).toWire());
        }
        Set<ItemName> seen = new HashSet<>();
        List<Item> expected = matches(world, request.build(), area, asked)
                .filter(item -> after == null || order.compare(after, item) < 0)
                .sorted(order)
                .filter(item -> seen.add(item.name()))
                .limit(limit)
                .toList();

        QueryReply.Builder reply = QueryReply.newBuilder();
        double radius = searcher.search(request.build(), area, world.ranges.ground(asked), reply);
        if (reply.hasGaveUpAtM()) {
            assertEquals(0, reply.getAnsweredCount() + reply.getRowGroups().size());
            gaveUp++;
            return;
        }
        Comparator<Item> byKey = Comparator.comparing(Item::key);
        assertEquals(
                expected.stream().sorted(byKey).toList(),
                items(reply).stream().sorted(byKey).toList());
        Item last = expected.size() == limit ? expected.getLast() : null;
        assertEquals(last == null ? circle.radiusMeters() : circle.distanceMeters(last.lat(), last.lon()), radius);
        SpanSet left = new SpanSet(asked);
        answered(reply, left).spans().forEach(left::remove);
        assertThat(left.spans()).noneMatch(area.withRadius(radius)::meets);
    }

    static SpanSet answered(QueryReply.Builder reply, SpanSet asked) {
        List<Span> spans = reply.getAnsweredList().stream().map(Wire::span).toList();
        assertEquals(new SpanSet(spans).spans(), spans);
        assertThat(spans).allMatch(asked::covers);
        return new SpanSet(spans);
    }

    static Stream<Item> matches(World world, QueryRequest request, Area area, List<Span> asked) {
        SpanSet spans = new SpanSet(asked);
        return world.items.values().stream()
                .filter(item -> request.getLayersCount() == 0
                        || request.getLayersList().contains(item.name().layer()))
                .filter(item -> spans.contains(item.key()) && area.contains(item.lat(), item.lon()))
                .filter(item ->
                        Filter.of(request.getWhere()).matches(ByteString.copyFrom(Attributes.of(item.fields(), false))))
                .map(item -> request.getWithoutAttributes() ? item.with(Map.of()) : item)
                .map(item -> request.getWithoutValues() ? item.withoutValue() : item);
    }

    static QueryRequest.Builder request(World world) {
        QueryRequest.Builder request = QueryRequest.newBuilder().setWithoutValues(world.random.nextInt(4) == 0);
        for (int i = world.random.nextInt(-1, 4); i > 0; i--) {
            request.addLayers(world.layer());
        }
        Filter where = Filter.ALL;
        for (int i = world.random.nextInt(-1, 3); i > 0; i--) {
            List<Map.Entry<String, Object>> fields =
                    List.copyOf(new TreeMap<>(world.someItem().fields()).entrySet());
            Map.Entry<String, Object> field =
                    fields.isEmpty() ? Map.entry("any", 50) : fields.get(world.random.nextInt(fields.size()));
            where = where.and(
                    field.getKey(),
                    List.of("=", "!=", "<", "<=", ">", ">=").get(world.random.nextInt(6)),
                    field.getValue());
        }
        return request.setWhere(where.toWire()).setWithoutAttributes(world.random.nextInt(4) == 0);
    }

    /** With items on its corners, or a box where three items make no triangle. */
    static Area triangle(World world) {
        List<Position> corners = Stream.generate(world::someItem)
                .limit(3)
                .map(item -> new Position(item.lat(), item.lon()))
                .toList();
        try {
            return new Polygon(List.of(List.of(corners)));
        } catch (IllegalArgumentException e) {
            return box(world);
        }
    }

    /** All ground, or ground with holes that belong to other servers. */
    static List<Span> spans(World world) {
        SpanSet spans = new SpanSet(ALL);
        for (int i = world.random.nextInt(-2, 5); i > 0; i--) {
            spans.remove(new Span(world.someKey(), world.someKey()));
        }
        return spans.spans();
    }

    /** Mostly with an item exactly on the rim, or just beyond it. */
    static Circle circle(World world) {
        Position centre = world.position();
        if (world.random.nextInt(6) == 0) {
            double lat = world.random.nextBoolean() ? -centre.lat() : world.random.nextDouble(-90, 90);
            centre = new Position(lat, Math.IEEEremainder(centre.lon() + 180, 360));
        }
        Item rim = world.someItem();
        double meters = Geo.distanceMeters(centre.lat(), centre.lon(), rim.lat(), rim.lon());
        double[] radii = {meters, meters, meters, Math.max(0, Math.nextDown(meters)), 0, meters * 3, 3e7};
        return new Circle(centre.lat(), centre.lon(), radii[world.random.nextInt(radii.length)]);
    }

    static Box box(World world) {
        Item a = world.someItem();
        Item b = world.someItem();
        return new Box(Math.min(a.lat(), b.lat()), a.lon(), Math.max(a.lat(), b.lat()), b.lon());
    }

    static List<Item> items(QueryReply.Builder reply) {
        List<Item> items = new ArrayList<>();
        Set<String> layers = new HashSet<>();
        byte[] groups = reply.getRowGroups().toByteArray();
        RowGroup group = new RowGroup();
        for (int at = 0; at < groups.length; at = group.end()) {
            assertTrue(layers.add(group.open(groups, at).layer()));
            assertThat(group.rows()).isPositive();
            while (group.next()) {
                String id = new String(Rows.id(groups, group.headAt()), UTF_8);
                Item item = Item.of(group.layer(), id, group.lat(), group.lon(), group.version(), group.valueBytes())
                        .with(Attributes.fields(
                                groups, group.attributesAt(), group.attributesAt() + group.attributeBytes()));
                assertArrayEquals(item.row(), group.row());
                items.add(item);
            }
        }
        assertEquals(groups.length, group.end());
        return items;
    }
}
