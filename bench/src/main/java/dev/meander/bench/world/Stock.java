package dev.meander.bench.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Write;
import dev.meander.protocol.ClusterMap;
import dev.meander.transfer.Layout;
import dev.meander.transfer.Loader;
import dev.meander.transfer.Row;
import dev.meander.transfer.Sample;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Keeps one shard's part of a world in a cluster. A marker item for each shard says whether its part is loaded and
 * whether a run has left it changed, so a later run knows what the cluster holds without reading it.
 */
public final class Stock {
    private static final String MARKERS = "bench-markers";
    private static final String AS_GENERATED = "as generated";
    private static final String CHANGED = "changed";
    private static final int DISTRICT_ITEMS = 6000;
    /** Homes grow in number with the items, and so must the districts of a large world in size. */
    private static final int LARGE_WORLD_DISTRICTS = 10_000;

    private static final int MIN_SAMPLE = 200_000;
    private static final Duration LAYOUT_PATIENCE = Duration.ofMinutes(10);
    private static final Duration SHARD_PATIENCE = Duration.ofMinutes(30);
    // A prime above any number of districts, so its multiples visit each once.
    private static final long STRIDE = 2_147_483_647;

    private final World world;
    private final Shard shard;
    private final List<MeanderClient> clients;
    private final Consumer<String> progress;

    public Stock(World world, Shard shard, List<MeanderClient> clients, Consumer<String> progress) {
        this.world = world;
        this.shard = shard;
        this.clients = clients;
        this.progress = progress;
    }

    /** Loads this shard's part unless it is there, and waits for the other shards' parts. */
    public void load() {
        if (marker(shard.toString()).isEmpty()) {
            layOut();
            loadItems();
            mark(shard.toString(), AS_GENERATED);
        }
        for (int other = 0; other < shard.count(); other++) {
            String name = new Shard(other, shard.count()).toString();
            await(
                    "shard " + name + " to load",
                    SHARD_PATIENCE,
                    () -> marker(name).isPresent());
        }
        Layout.finish(clients.getFirst());
    }

    public boolean isAsGenerated() {
        return marker(shard.toString()).equals(Optional.of(AS_GENERATED));
    }

    /** Puts back the bikes that an earlier run may have left anywhere. */
    public void putBikesBack() {
        if (!isAsGenerated()) {
            progress.accept("Putting the bikes back where they were generated");
            long bikes = shard.size(world.layers().bikesBefore(world.items()));
            endChanges(
                    LongStream.range(0, bikes).mapToObj(n -> put(world.layers().itemOfBike(shard.nth(n)))));
        }
    }

    /** Before a run that writes. */
    public void beginChanges() {
        mark(shard.toString(), CHANGED);
    }

    /** After a run: undoes its writes, so that the next one starts from the same data. */
    public void endChanges(Stream<Row> undo) {
        save(undo);
        mark(shard.toString(), AS_GENERATED);
    }

    /** The write that makes an item what it was generated as. */
    public Row put(long item) {
        return row(world.item(item));
    }

    public static Row delete(String layer, String id) {
        return new Row(0, layer, id, 0, 0, new byte[0], Write.delete(layer, id));
    }

    private void layOut() {
        if (shard.index() > 0 || marker("layout").isPresent()) {
            await(
                    "shard 0 to lay out the ranges",
                    SHARD_PATIENCE,
                    () -> marker("layout").isPresent());
            return;
        }
        long size = Math.min(Math.max(MIN_SAMPLE, Sample.sizeFor(world.items())), world.items());
        Sample sample = new Sample(
                Arrays.stream(new SplittableRandom(world.seed())
                                .longs(size, 0, world.items())
                                .toArray())
                        .parallel()
                        .mapToObj(item -> Sample.Entry.of(put(item)))
                        .toList(),
                world.items());
        MeanderClient client = clients.getFirst();
        if (!client.layOut(sample.places(), sample.items(), sample.bytes())) {
            await("the ranges to be laid out", LAYOUT_PATIENCE, () -> Layout.isDone(client));
        }
        mark("layout", "done");
    }

    // Districts are taken in a scattered order. Each gives every home several items for one ground range, which share a
    // step. Much larger ones swamp a range.
    private void loadItems() {
        List<City.District> districts =
                world.districts(Math.max(DISTRICT_ITEMS, world.items() / LARGE_WORLD_DISTRICTS));
        long started = System.nanoTime();
        AtomicLong sent = new AtomicLong();
        AtomicLong reported = new AtomicLong(started);
        int lanes = Math.max(clients.size(), Math.min(4, Runtime.getRuntime().availableProcessors() / 8));
        IntStream.range(0, lanes).parallel().forEach(lane -> {
            Shard part = shard.part(lane, lanes);
            Loader loader = loader(clients.get(lane % clients.size()));
            for (long n = 0; n < part.size(districts.size()); n++) {
                City.District district = districts.get((int) (part.nth(n) * STRIDE % districts.size()));
                district.items().mapToObj(this::put).forEach(loader);
                long total = sent.addAndGet(district.size());
                long last = reported.get();
                if (System.nanoTime() - last > 2e9 && reported.compareAndSet(last, System.nanoTime())) {
                    progress.accept("Loading: %,d of %,d items".formatted(total, shard.size(world.items())));
                }
            }
            loader.finish();
        });
        double seconds = (System.nanoTime() - started) / 1e9;
        progress.accept(
                "Loaded %,d items in %.1f s, %,.0f a second".formatted(sent.get(), seconds, sent.get() / seconds));
    }

    private void save(Stream<Row> rows) {
        Loader loader = loader(clients.getFirst());
        rows.forEach(loader);
        loader.finish();
    }

    private Loader loader(MeanderClient client) {
        return new Loader(List.of(Loader.Sender.of(client.async())), servers());
    }

    private int servers() {
        return clients.getFirst().readMap(ClusterMap::serverCount);
    }

    private Optional<String> marker(String name) {
        return clients.getFirst().get(MARKERS, world.tag() + name).map(Item::text);
    }

    private void mark(String name, String state) {
        save(Stream.of(row(new Item(MARKERS, world.tag() + name, -90, 0, state.getBytes(UTF_8), 0))));
    }

    private static Row row(Item item) {
        Write write = Write.put(item.layer(), item.id(), item.lat(), item.lon(), item.value());
        return new Row(0, item.layer(), item.id(), item.lat(), item.lon(), item.value(), write);
    }

    private void await(String what, Duration patience, BooleanSupplier done) {
        long deadline = System.nanoTime() + patience.toNanos();
        for (int polls = 0; !done.getAsBoolean(); polls++) {
            if (System.nanoTime() > deadline) {
                throw new IllegalStateException("gave up waiting for " + what);
            }
            if (polls % 50 == 0) {
                progress.accept("Waiting for " + what);
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
        }
    }
}
