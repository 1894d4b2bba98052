package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Geo;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Real query threads and disk threads beside a real loop, with several times as much data as {@code memory.mb}. Pages
 * and homes' rows are read, changed and evicted while searches, gets, exports and drops run, and ranges split and merge.
 * Only one thread writes a layer, so it knows exactly what that must hold. {@code -Dstress.rounds=N} makes it longer.
 */
class ColdGroundStressTest {
    private static final int ROUNDS = Integer.getInteger("stress.rounds", 1);
    private static final int SHOPS = 16_000;
    private static final int FLEET = 300;
    private static final int FLYERS = 3000;
    private static final double TOWN_LAT = 48;

    /** The flyers have it to themselves, so its ranges merge when they are dropped. */
    private static final double FIELD_LAT = 48.2;

    private static final Search ALL = Search.circle(48.1, 2.05, 50_000);

    /** They never change. */
    private List<Item> shops = List.of();

    /** How often each activity has been done. */
    private final Map<String, Integer> done = new ConcurrentHashMap<>();

    private volatile boolean going = true;

    @Test
    @Timeout(900)
    void everyAnswerIsExactWhilePagesComeAndGo() throws Exception {
        // The retention bounds a search, and one of a rare layer may visit every range on a slow machine.
        Map<String, String> settings =
                Map.of("threads", "4", "memory.mb", "3", "merge.after-ms", "100", "notes.retention-ms", "300000");
        try (Rig rig = new Rig(3, settings);
                ExecutorService pool = Executors.newCachedThreadPool()) {
            shops = fill(rig.client, "shops", SHOPS, TOWN_LAT, new SplittableRandom(0));
            Map<String, BiConsumer<MeanderClient, SplittableRandom>> activities = Map.of(
                    "circles", this::searchCircle,
                    "nearest", this::searchNearest,
                    "bikes", new Fleet("bikes")::change,
                    "taxis", new Fleet("taxis")::change,
                    "trams", new Fleet("trams")::change,
                    "chases", new Fleet("buses")::moveWhileSearching,
                    "exports", (client, _) -> export(client),
                    "drops", ColdGroundStressTest::fillAndDrop);
            List<Future<?>> tasks = new ArrayList<>();
            activities.forEach((name, activity) -> tasks.add(pool.submit(() -> repeat(rig, name, activity))));
            try {
                while (tasks.stream().noneMatch(Future::isDone) && !isEnough(rig, activities.size())) {
                    Thread.sleep(500);
                }
            } finally {
                going = false;
            }
            for (Future<?> task : tasks) {
                task.get();
            }
            assertThat(rig.cluster.names())
                    .allMatch(name -> rig.cluster.process(name).isPresent());
        }
    }

    private boolean isEnough(Rig rig, int activities) throws IOException {
        return done.size() == activities
                && done.values().stream().allMatch(times -> times >= 3 * ROUNDS)
                && count(rig, "pages_evicted") > 10_000 * ROUNDS
                && count(rig, "home_rows_read") > 100 * ROUNDS
                && count(rig, "merges") > 3 * ROUNDS;
    }

    /** Over all servers. */
    private static double count(Rig rig, String event) throws IOException {
        double sum = 0;
        for (String name : rig.cluster.names()) {
            try (var page = URI.create("http://" + rig.cluster.metricsAddress(name) + "/metrics")
                    .toURL()
                    .openStream()) {
                sum += new String(page.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> line.matches("meander_\\w*" + event + "_total\\W.*"))
                        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                        .sum();
            }
        }
        return sum;
    }

    /** With a client of its own, whose links get threads of their own. */
    private void repeat(Rig rig, String name, BiConsumer<MeanderClient, SplittableRandom> activity) {
        SplittableRandom random = new SplittableRandom(name.hashCode());
        try (MeanderClient client = rig.cluster.connect()) {
            while (going) {
                activity.accept(client, random);
                done.merge(name, 1, Integer::sum);
            }
        }
    }

    private void searchCircle(MeanderClient client, SplittableRandom random) {
        Item centre = shops.get(random.nextInt(SHOPS));
        double meters = random.nextDouble(800);
        assertSame(
                search(client, around(centre, meters)),
                shops.stream().filter(shop -> meters(centre, shop) <= meters).toList());
    }

    private void searchNearest(MeanderClient client, SplittableRandom random) {
        Item centre = shops.get(random.nextInt(SHOPS));
        int limit = 1 + random.nextInt(200);
        assertThat(search(client, around(centre, 50_000).nearest(limit))).isEqualTo(nearest(shops, centre, limit));
    }

    private void export(MeanderClient client) {
        List<Item> exported = new ArrayList<>();
        client.export(List.of("shops"), exported::addAll);
        assertSame(exported, shops);
    }

    private static void fillAndDrop(MeanderClient client, SplittableRandom random) {
        List<Item> flyers = fill(client, "flyers", FLYERS, FIELD_LAT, random);
        assertSame(search(client, ALL.layers("flyers")), flyers);
        assertThat(client.dropLayer("flyers")).isEqualTo(FLYERS);
        assertThat(search(client, ALL.layers("flyers"))).isEmpty();
        assertThat(client.count("flyers")).isZero();
        assertThat(client.get("flyers", flyers.getFirst().id())).isEmpty();
    }

    /** A layer that is so rare among the shops that a search of it passes over most blocks. */
    private static final class Fleet {
        private final String layer;
        private final Map<String, Item> items = new HashMap<>();

        Fleet(String layer) {
            this.layer = layer;
        }

        void change(MeanderClient client, SplittableRandom random) {
            Item next = item(layer, random.nextInt(FLEET), TOWN_LAT, random);
            Item old = items.remove(next.id());
            int choice = old == null ? 0 : random.nextInt(4);
            if (choice == 1) {
                assertThat(client.delete(layer, next.id()).existed()).isTrue();
            } else if (choice == 2) {
                Outcome moved = client.write(Write.patch(layer, next.id()).at(next.lat(), next.lon()));
                items.put(next.id(), saved(next, old.value(), moved));
            } else {
                items.put(next.id(), saved(next, next.value(), client.write(put(next))));
            }
            Item centre = old != null && random.nextBoolean() ? old : next;
            assertThat(search(client, around(centre, 50_000).nearest(2)))
                    .isEqualTo(nearest(List.copyOf(items.values()), centre, 2));
            assertThat(read(() -> client.get(layer, next.id()))).isEqualTo(Optional.ofNullable(items.get(next.id())));
        }

        /** The search needs many replies, between which items leave ground that it has yet to read. */
        void moveWhileSearching(MeanderClient client, SplittableRandom random) {
            if (items.isEmpty()) {
                fill(client, layer, FLEET, TOWN_LAT, random).forEach(item -> items.put(item.id(), item));
            }
            var answer = client.async().search(ALL.layers(layer));
            List<Item> places = new ArrayList<>(items.values());
            while (!answer.isDone()) {
                Item next = item(layer, random.nextInt(FLEET), TOWN_LAT, random);
                places.add(saved(next, next.value(), client.write(put(next))));
                items.put(next.id(), places.getLast());
            }
            List<Item> found = answer.join().items();
            assertThat(found).extracting(Item::id).containsExactlyInAnyOrderElementsOf(items.keySet());
            assertThat(found).isSubsetOf(places);
        }
    }

    /** Half of an item is in its id, so the homes outgrow memory as the ground does. */
    private static Item item(String layer, int number, double south, SplittableRandom random) {
        byte[] value = new byte[random.nextInt(800)];
        Arrays.fill(value, (byte) random.nextInt());
        return new Item(
                layer, number + "-".repeat(200), south + random.nextDouble(0.1), 2 + random.nextDouble(0.1), value, 0);
    }

    private static List<Item> fill(
            MeanderClient client, String layer, int count, double south, SplittableRandom random) {
        List<Item> items = new ArrayList<>();
        List<Item> planned = IntStream.range(0, count)
                .mapToObj(i -> item(layer, i, south, random))
                .toList();
        for (List<Item> batch : Lists.partition(planned, 500)) {
            List<Outcome> outcomes = client.batch(Lists.transform(batch, ColdGroundStressTest::put));
            for (int i = 0; i < batch.size(); i++) {
                items.add(saved(batch.get(i), batch.get(i).value(), outcomes.get(i)));
            }
        }
        return items;
    }

    private static Write put(Item item) {
        return Write.put(item.layer(), item.id(), item.lat(), item.lon(), item.value());
    }

    private static Item saved(Item item, byte[] value, Outcome outcome) {
        assertThat(outcome.error()).isNull();
        return new Item(item.layer(), item.id(), item.lat(), item.lon(), value, outcome.version());
    }

    private static Search around(Item centre, double meters) {
        return Search.circle(centre.lat(), centre.lon(), meters).layers(centre.layer());
    }

    private static List<Item> search(MeanderClient client, Search search) {
        return read(() -> client.search(search).items());
    }

    /** A server that is behind may refuse a read, which is no wrong answer. */
    private static <T> T read(Supplier<T> read) {
        while (true) {
            try {
                return read.get();
            } catch (MeanderException e) {
                if (e.code() != ErrorCode.OVERLOADED) {
                    throw e;
                }
            }
        }
    }

    private static List<Item> nearest(List<Item> items, Item centre, int limit) {
        return Ordering.from(Comparator.comparingDouble((Item item) -> meters(centre, item)))
                .leastOf(items, limit);
    }

    private static double meters(Item from, Item to) {
        return Geo.distanceMeters(from.lat(), from.lon(), to.lat(), to.lon());
    }

    private static void assertSame(List<Item> found, List<Item> expected) {
        Comparator<Item> byId = Comparator.comparing(Item::id);
        assertThat(found.size()).as("items found").isEqualTo(expected.size());
        assertThat(found.stream().sorted(byId).toList())
                .isEqualTo(expected.stream().sorted(byId).toList());
    }
}
