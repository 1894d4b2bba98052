package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real query threads beside a real loop, which the simulator cannot interleave. A fixed fleet gathers in one corner of a
 * town after another, so its ranges keep splitting and merging while every search must find all of it.
 */
class QueryThreadsStressTest {
    private static final int FLEET = 1500;
    private static final int WRITERS = 3;
    private static final int READERS = 6;
    private static final Search TOWN = Search.circle(48.02, 2.02, 10_000);

    /** By bike. */
    private final AtomicLongArray acknowledged = new AtomicLongArray(FLEET);

    private final AtomicLong answers = new AtomicLong();
    private final AtomicBoolean going = new AtomicBoolean(true);
    private volatile int corner;

    /** With 1, other threads apply the writes beside the loop. */
    @ParameterizedTest
    @ValueSource(strings = {"0", "1"})
    @Timeout(600)
    void everySearchFindsTheWholeFleetWhileRangesChange(String shareBytes) throws Exception {
        Map<String, String> settings = Map.of(
                "threads", "4", "apply.share-bytes", shareBytes, "range.max-items", "200", "merge.after-ms", "100");
        try (Rig rig = new Rig(3, settings);
                ExecutorService pool = Executors.newCachedThreadPool()) {
            move(rig.client, 0, FLEET, new SplittableRandom(0));
            List<Future<?>> tasks = new ArrayList<>();
            for (int i = 0; i < WRITERS; i++) {
                int first = i * FLEET / WRITERS;
                tasks.add(pool.submit(() -> keepMoving(rig.client, first)));
            }
            for (int i = 0; i < READERS; i++) {
                Search search = i % 2 == 0 ? TOWN : TOWN.nearest(FLEET);
                tasks.add(pool.submit((Callable<Void>) () -> keepSearching(rig, search)));
            }
            try {
                while (tasks.stream().noneMatch(Future::isDone) && !isEnough(rig.client)) {
                    Thread.sleep(1500);
                    corner = (corner + 1) % 4;
                }
            } finally {
                going.set(false);
            }
            for (Future<?> task : tasks) {
                task.get();
            }
        }
    }

    private boolean isEnough(MeanderClient client) {
        var status = client.status();
        return answers.get() > 5000 && status.getSplits() > 60 && status.getMerges() > 30;
    }

    private void keepMoving(MeanderClient client, int first) {
        SplittableRandom random = new SplittableRandom(first + 1);
        while (going.get()) {
            int from = first + random.nextInt(FLEET / WRITERS - 20 + 1);
            move(client, from, from + 20, random);
        }
    }

    private void move(MeanderClient client, int from, int to, SplittableRandom random) {
        List<Outcome> outcomes = client.batch(IntStream.range(from, to)
                .mapToObj(bike -> {
                    double lat = 48 + 0.02 * ((corner >> 1) + random.nextDouble());
                    double lon = 2 + 0.02 * (corner % 2 + random.nextDouble());
                    return Write.put("bikes", "" + bike, lat, lon, valueAt(lat));
                })
                .toList());
        for (int bike = from; bike < to; bike++) {
            acknowledged.accumulateAndGet(bike, outcomes.get(bike - from).version(), Math::max);
        }
    }

    /** Its length and content follow from the position, so a row that was copied while it shifted shows. */
    private static byte[] valueAt(double lat) {
        int hash = Double.hashCode(lat);
        byte[] value = new byte[hash >>> 8 & 0xFF];
        Arrays.fill(value, (byte) hash);
        return value;
    }

    /** With a client of its own, whose links get threads of their own. */
    private Void keepSearching(Rig rig, Search search) {
        try (MeanderClient client = rig.cluster.connect()) {
            while (going.get()) {
                long[] least =
                        IntStream.range(0, FLEET).mapToLong(acknowledged::get).toArray();
                List<Item> items = client.search(search).items();
                assertThat(items).hasSize(FLEET);
                for (Item item : items) {
                    int bike = Integer.parseInt(item.id());
                    if (item.version() < least[bike] || !Arrays.equals(item.value(), valueAt(item.lat()))) {
                        throw new AssertionError("stale, torn or repeated: " + item);
                    }
                    least[bike] = Long.MAX_VALUE;
                }
                answers.incrementAndGet();
            }
        }
        return null;
    }
}
