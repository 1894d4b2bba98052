package dev.meander.client;

import static dev.meander.wire.Message.BodyCase.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.wire.WireItem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Searches against brute force, while ranges move behind the client's back and servers misbehave. */
class RandomSearchTest {
    private static final int SERVERS = 9;
    private static final List<String> LAYERS = List.of("a", "b", "rare");

    private FakeCluster cluster;
    private Random random;

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyKindOfSearchEqualsBruteForce(int seed) {
        AsyncClient client = start(seed, 600);
        cluster.beforeRequest = this::disturb;
        for (int i = 0; i < 25; i++) {
            Search search = randomSearch();
            List<String> expected = bruteForce(search);

            List<String> found = names(cluster.loop.await(client.search(search)));
            if (search.spec.sorted) {
                assertThat(found).as("%s", search).isEqualTo(expected);
            } else {
                assertThat(found.stream().sorted()).as("%s", search).isEqualTo(sorted(expected));
            }
            assertThat(sorted(streamed(client, search))).as("%s", search).isEqualTo(sorted(expected));
            assertThat(cluster.loop.await(client.count(search))).isEqualTo(expected.size());
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itemsThatKeepMovingInsideTheCircleComeExactlyOnce(int seed) {
        AsyncClient client = start(seed, 150);
        Search all = Search.circle(10, 10, 50_000);
        List<String> expected = sorted(bruteForce(all));
        cluster.beforeRequest = () -> {
            disturb();
            for (int i = 0; i < 3; i++) {
                put(random.nextInt(150));
            }
        };
        int chases = 0;
        for (int i = 0; i < 8; i++) {
            Answer answer = cluster.loop.await(client.search(i % 2 == 0 ? all : all.nearest(150)));
            assertThat(sorted(names(answer))).isEqualTo(expected);
            chases += answer.explain().chases();
        }
        assertThat(chases).isPositive();

        List<String> exported = new ArrayList<>();
        cluster.read(client.export(List.of())).stream()
                .flatMap(List::stream)
                .forEach(item -> exported.add(item.layer() + "/" + item.id()));
        assertThat(sorted(exported)).isEqualTo(expected);
    }

    @Test
    void aLimitPastTheServersOwnIsServedByPages() {
        start(1, 14_000);
        Search search = Search.circle(10, 10, 20_000_000).nearest(12_000);

        assertThat(names(cluster.loop.await(cluster.client().search(search)))).isEqualTo(bruteForce(search));
        assertThat(cluster.received(QUERY))
                .allMatch(message -> message.getQuery().getLimit() <= 10_000);
    }

    private AsyncClient start(int seed, int items) {
        cluster = new FakeCluster(SERVERS, seed);
        random = new Random(seed);
        for (int i = 0; i < items; i++) {
            put(i);
        }
        for (int i = 0; i < 20; i++) {
            moveSomeGround();
        }
        int pageBytes = List.of(200, 2000, 200_000).get(seed % 3);
        AsyncClient client = cluster.client(options -> options.withPageBytes(pageBytes));
        cluster.publishing = false;
        return client;
    }

    /** A fifth of the items pile up on one point. */
    private void put(int i) {
        boolean piled = random.nextInt(5) == 0;
        String layer = LAYERS.get(i % 20 == 0 ? 2 : i % 2);
        cluster.store.put(layer, "id" + i, piled ? 10 : near(10), piled ? 10 : near(10));
    }

    private double near(double degrees) {
        return degrees + 0.2 * (random.nextDouble() - 0.5);
    }

    private void disturb() {
        if (random.nextInt(20) == 0) {
            moveSomeGround();
        }
        FakeServer server = cluster.server(1 + random.nextInt(SERVERS));
        server.leased = random.nextInt(8) != 0;
        server.replyDelayNanos = random.nextInt(10) == 0 ? 30 * VirtualLoop.MS : 0;
    }

    /** Splits a range at an item, and moves one half. */
    private void moveSomeGround() {
        List<Key> keys = List.copyOf(cluster.store.ground.keySet());
        Key at = keys.get(random.nextInt(keys.size()));
        List<Integer> nodes =
                new ArrayList<>(IntStream.rangeClosed(1, SERVERS).boxed().toList());
        Collections.shuffle(nodes, random);
        cluster.place(new Span(at, cluster.truth.route(at).span().end()), nodes.get(0), nodes.get(1), nodes.get(2));
    }

    private Search randomSearch() {
        double radius = List.of(0.0, 300.0, 3000.0, 9000.0, 3e7).get(random.nextInt(5));
        Search circle =
                random.nextInt(3) == 0 ? Search.circle(10, 10, radius) : Search.circle(near(10), near(10), radius);
        Search search = switch (random.nextInt(5)) {
            case 0 -> circle;
            case 1 -> circle.sorted();
            case 2 -> Search.box(near(9.9), near(9.9), near(10.1), near(10.1));
            default -> circle.nearest(1 + random.nextInt(random.nextBoolean() ? 10 : 200));
        };
        return random.nextBoolean() ? search : search.layers(LAYERS.get(random.nextInt(3)));
    }

    private List<String> bruteForce(Search search) {
        Comparator<WireItem> byDistance = Comparator.comparingDouble(item ->
                Geo.distanceMeters(search.spec.centre.lat(), search.spec.centre.lon(), item.getLat(), item.getLon()));
        return cluster.store.ground.values().stream()
                .filter(item -> search.spec.area.contains(item.getLat(), item.getLon()))
                .filter(item -> search.spec.wants(ItemName.of(item.getName()).layer()))
                .sorted(byDistance)
                .limit(search.spec.limit == 0 ? Long.MAX_VALUE : search.spec.limit)
                .sorted(byDistance.thenComparing(
                        item -> ItemName.of(item.getName()).toString()))
                .map(item -> ItemName.of(item.getName()).toString())
                .toList();
    }

    private List<String> streamed(AsyncClient client, Search search) {
        return cluster.read(client.stream(search)).stream()
                .flatMap(page -> names(page).stream())
                .toList();
    }

    private static List<String> names(Answer answer) {
        assertThat(answer.items())
                .hasSize(answer.size())
                .allMatch(item -> item.text().equals("value of " + item.id()));
        return answer.items().stream()
                .map(item -> item.layer() + "/" + item.id())
                .toList();
    }

    private static List<String> sorted(List<String> names) {
        return names.stream().sorted().toList();
    }
}
