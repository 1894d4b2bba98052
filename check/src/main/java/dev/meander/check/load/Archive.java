package dev.meander.check.load;

import static dev.meander.check.history.Promise.WHOLE;

import com.google.common.collect.Lists;
import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.history.Recorder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Small items that come to several times the servers' memory, in their homes and on the ground. They lie in and around
 * the towns, so the other load's rows share their pages on disk.
 */
public final class Archive implements AutoCloseable {
    /** An id is stored in the home and on the ground, so long ones make the homes outgrow memory too. */
    private static final int ID_BYTES = 300;

    private static final int VALUE_BYTES = 150;
    private static final int BATCH = 1000;
    private static final int WORKERS = 24;
    private static final double COUNTRY_METERS = 50_000;

    /** Half the calls go to so many items, which are thus evicted and read again between their changes. */
    private static final int FAVOURITES = 600;

    private final Clients clients;
    private final String layer;
    private final Crew crew;
    private final RandomGenerator random;

    /** Where each item was last sent. */
    private final AtomicReferenceArray<Place> places;

    public Archive(Clients clients, World world, long seed, long megabytes) {
        this.clients = clients;
        layer = world.archive();
        random = new SplittableRandom(~seed);
        crew = new Crew(random.nextLong());
        places = new AtomicReferenceArray<>(Math.toIntExact((megabytes << 20) / (2 * ID_BYTES + VALUE_BYTES)));
    }

    /** Writes the items, and starts about this many calls a second. */
    public void start(Recorder recorder, double rate) {
        boolean saved = Lists.partition(
                        IntStream.range(0, places.length()).boxed().toList(), BATCH)
                .stream()
                .allMatch(this::save);
        recorder.expect(WHOLE, "small items beyond memory.mb were saved", saved, "");
        crew.hire(WORKERS, 0.6 * rate, (_, own) -> write(own));
        crew.hire(WORKERS, 0.4 * rate, (_, own) -> read(own));
    }

    private boolean save(List<Integer> numbers) {
        return Tasks.eventually(() -> {
            List<Change> puts = new ArrayList<>();
            numbers.forEach(number -> puts.add(put(number, random)));
            return clients.batch(puts).isEmpty();
        });
    }

    private String item(int number) {
        byte[] id = new byte[ID_BYTES / 2];
        new SplittableRandom(number).nextBytes(id);
        return layer + "/" + HexFormat.of().formatHex(id);
    }

    private Place move(int number, RandomGenerator own) {
        Place place = own.nextInt(8) == 0
                ? World.inAnyTown(own)
                : World.town(own.nextInt(World.TOWNS.size())).scatter(COUNTRY_METERS, own);
        places.set(number, place);
        return place;
    }

    private Change put(int number, RandomGenerator own) {
        return Workload.tagged(clients.change(item(number), move(number, own)).padded(VALUE_BYTES), own);
    }

    private int anyItem(RandomGenerator own) {
        return own.nextInt(own.nextBoolean() ? Math.min(FAVOURITES, places.length()) : places.length());
    }

    /** Patches spare the favourites, since many writes in doubt make a patched item slow to judge. */
    private void write(RandomGenerator own) {
        int number = anyItem(own);
        int kind = own.nextInt(number < FAVOURITES ? 4 : 8);
        clients.write(
                switch (kind) {
                    case 0 -> clients.change(item(number), null);
                    case 1, 2, 3 -> put(number, own);
                    default ->
                        Change.of(item(number), kind == 4 ? null : move(number, own), "")
                                .with(Extras.patch(Tags.fields(own)));
                },
                own);
    }

    private void read(RandomGenerator own) {
        int number = anyItem(own);
        Place place = places.get(number);
        Query circle = Query.search(Kind.CIRCLE, place, own.nextDouble(1, 2000), List.of(layer));
        Query nearest = Query.nearest(place, 3000, own.nextInt(1, 60), List.of(layer));
        switch (own.nextInt(8)) {
            case 0 -> clients.count(Workload.sometimesFiltered(circle, own), own);
            case 1, 2 -> clients.read(Workload.varied(circle, own), own);
            case 3, 4 -> clients.read(Workload.varied(nearest, own), own);
            default -> clients.read(Query.get(item(number)), own);
        }
    }

    @Override
    public void close() {
        crew.close();
    }
}
