package dev.meander.check.load;

import dev.meander.check.history.Change;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One import after another, each laid out on ground of its own. Servers keep such rows out of memory until something
 * reads or changes them, so the other calls are few and narrow: some ranges are read while they fill, and some not
 * until the end.
 */
public final class Import implements Load {
    private static final int SECONDS = 30;
    private static final int DISTRICTS = 30;
    private static final int DISTRICTS_AT_ONCE = 6;
    private static final int BATCHES_PER_SECOND = 10;
    private static final int SAMPLE = 3000;
    private static final double DISTRICT_METERS = 20_000;

    private record Sent(String item, Place place) {}

    private final Clients clients;
    private final World world;
    private final Crew crew;
    private final List<Place> places;
    private final List<Change> failed = new ArrayList<>();
    private List<Place> districts;
    private int rows;

    /** One row of each batch. */
    private final List<Sent> sent = new CopyOnWriteArrayList<>();

    public Import(Clients clients, World world, long seed) {
        this.clients = clients;
        this.world = world;
        crew = new Crew(seed);
        districts = newDistricts(new SplittableRandom(seed));
        places = districts;
    }

    /** A limit at which a district fills about two ranges. */
    public static int rangeItems(int rate) {
        return Math.max(120, rate * SECONDS / DISTRICTS);
    }

    private static List<Place> newDistricts(RandomGenerator random) {
        return IntStream.range(0, DISTRICTS)
                .mapToObj(_ -> new Place(random.nextDouble(-80, 80), random.nextDouble(-180, 180)))
                .toList();
    }

    @Override
    public List<Place> places() {
        return places;
    }

    @Override
    public void start(double rate) {
        int batchRows = (int) Math.ceil(rate / BATCHES_PER_SECOND);
        crew.repeat(BATCHES_PER_SECOND, random -> sendBatch(batchRows, random));
        crew.repeat(1, this::disturb);
        crew.repeat(
                1,
                random -> clients.count(
                        Query.everything(Kind.EXPORT, List.of(world.layers().get(random.nextInt(2)))), random));
    }

    /** Like the importer, it saves the rows that failed before it goes on. */
    private void sendBatch(int batchRows, RandomGenerator random) {
        List<Change> batch = failed.isEmpty()
                ? newRows(batchRows, random)
                : failed.stream()
                        .map(row -> clients.change(row.item(), row.place()))
                        .toList();
        failed.clear();
        failed.addAll(clients.batch(batch));
    }

    private List<Change> newRows(int batchRows, RandomGenerator random) {
        int total = batchRows * BATCHES_PER_SECOND * SECONDS;
        if (rows % total == 0) {
            districts = rows == 0 ? districts : newDistricts(random);
            clients.layOut(
                    random.ints(SAMPLE, rows, rows + total)
                            .mapToObj(number -> row(number, total, random))
                            .toList(),
                    total);
        }
        List<Change> batch = IntStream.range(rows, rows + batchRows)
                .mapToObj(number -> row(number, total, random))
                .toList();
        rows += batchRows;
        Change any = batch.get(random.nextInt(batchRows));
        sent.add(new Sent(any.item(), Objects.requireNonNull(any.place())));
        return batch;
    }

    /** The districts open and fill a few at a time, so that a fault meets empty, filling and full ranges. */
    private Change row(int number, int total, RandomGenerator random) {
        int first = (int) ((long) number % total * DISTRICTS / total);
        Place district = districts.get((first + random.nextInt(DISTRICTS_AT_ONCE)) % DISTRICTS);
        Change row = clients.change(world.item("row", number), district.scatter(DISTRICT_METERS, random));
        return random.nextInt(8) == 0 ? row.emptied() : row;
    }

    /** Reads or changes a row of one of the last batches, which may still be on its way. */
    private void disturb(RandomGenerator random) {
        if (sent.isEmpty()) {
            return;
        }
        Sent row = sent.get(Math.max(0, sent.size() - 1 - random.nextInt(random.nextBoolean() ? 2 : 50)));
        switch (random.nextInt(6)) {
            case 0 -> clients.read(Query.get(row.item()), random);
            case 1 -> clients.write(clients.change(row.item(), null), random);
            case 2 -> clients.write(clients.change(row.item(), row.place().scatter(DISTRICT_METERS, random)), random);
            default ->
                clients.read(
                        Workload.sometimesBare(
                                Query.search(Kind.CIRCLE, row.place(), DISTRICT_METERS / 2, world.layers()), random),
                        random);
        }
    }

    @Override
    public void close() {
        crew.close();
    }
}
