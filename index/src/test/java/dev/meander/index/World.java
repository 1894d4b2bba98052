package dev.meander.index;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.meander.geo.Key;
import dev.meander.geo.Position;
import dev.meander.protocol.ItemName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;

/** Random writes and splits around one awkward spot, applied to real ranges and to a sorted map. */
final class World {
    private static final double[] LATS = {90, -90, 89.9999, 0, 45, 35.264389682754654, -70.3, 51.5};
    private static final double[] LONS = {180, -180, 179.9999, 0, 45, -135, 12.34};

    final SplittableRandom random;
    final Ranges ranges = new Ranges();
    final TreeMap<Key, Item> items = new TreeMap<>();

    private final List<Item> written = new ArrayList<>();
    private final List<Position> venues = new ArrayList<>();
    private final Position spot;
    private final double degrees;
    private final int layers;
    private final double pileShare;
    private final int largestValue;
    private final String idPrefix;
    private final double fieldShare;
    private final double uuidShare;
    private long version;

    World(long seed) {
        random = new SplittableRandom(seed);
        spot = new Position(LATS[random.nextInt(LATS.length)], LONS[random.nextInt(LONS.length)]);
        degrees = Math.pow(10, random.nextDouble(-7, 2.5));
        layers = new int[] {1, 1, 2, 4, 300}[random.nextInt(5)];
        pileShare = new double[] {0, 0.3, 0.97}[random.nextInt(3)];
        largestValue = new int[] {1, 200, 200, 40_000}[random.nextInt(4)];
        idPrefix = "i".repeat(new int[] {0, 2, 2, 36, 500}[(int) (seed % 5)]);
        fieldShare = new double[] {0, 0.02, 0.5, 1}[(int) (seed % 4)];
        uuidShare = new double[] {0, 0, 0, 0, 0.5, 0.98, 1}[(int) (seed % 7)];
        venues.add(spot);
        for (int i = random.nextInt(3) * random.nextInt(20); i > 0; i--) {
            venues.add(position());
        }
    }

    Position position() {
        if (random.nextDouble() < pileShare) {
            return venues.get(random.nextInt(venues.size()));
        }
        double spread = degrees * Math.pow(10, -random.nextInt(3));
        double lat = Math.clamp(spot.lat() + spread * random.nextGaussian(), -90, 90);
        double lon = random.nextInt(50) == 0 ? -spot.lon() : spot.lon() + spread * random.nextGaussian();
        return new Position(lat, Math.IEEEremainder(lon, 360));
    }

    String layer() {
        return "layer" + random.nextInt(1 + random.nextInt(layers));
    }

    /** One that was written, and may since have gone. */
    Item someItem() {
        return written.get(random.nextInt(written.size()));
    }

    /** Often an item's own key, or the one after it. */
    Key someKey() {
        Key key = someItem().key();
        return new Key(key.cell(), random.nextInt(3) == 0 ? 0 : key.hash() + random.nextInt(2));
    }

    /** Builds every range anew, as a restart does. */
    void reload() {
        Map<Key, BulkLoader> loaders = new HashMap<>();
        items.forEach((key, item) -> loaders.computeIfAbsent(ranges.byStart.floorKey(key), _ -> new BulkLoader())
                .add(item.cell(), item.name().bytes(), 0, item.row(), 0, item.row().length));
        ranges.byStart.replaceAll(
                (start, _) -> loaders.getOrDefault(start, new BulkLoader()).build());
    }

    /** A multiple of three steps ends with a {@link #reload}. */
    void churn(int steps, double removeShare) {
        for (int i = 0; i < steps; i++) {
            Position at = position();
            if (written.isEmpty()) {
                put(layer(), "first", at, 0);
            } else if (random.nextDouble() < removeShare) {
                remove(someItem());
            } else if (random.nextInt(4) > 0) {
                put(layer(), newId(), at, valueBytes());
            } else {
                // A new value, a nudge within the cell, or a second copy such as a move leaves for a while.
                Item old = someItem();
                Position nudged = new Position(random.nextBoolean() ? old.lat() : old.lat() * (1 - 1e-15), old.lon());
                int bytes = random.nextBoolean() ? old.valueBytes() : valueBytes();
                put(old.name().layer(), old.name().id(), random.nextBoolean() ? at : nudged, bytes);
            }
        }
        if (steps % 3 == 0) {
            reload();
        }
        // A range knows only of the names that it holds twice itself.
        IdentityHashMap<GroundIndex, Set<ItemName>> names = new IdentityHashMap<>();
        for (Item item : items.values()) {
            GroundIndex range = ranges.at(item.key());
            if (!names.computeIfAbsent(range, _ -> new HashSet<>()).add(item.name())) {
                range.setMayRepeat(true);
            }
        }
    }

    /** Leaves one copy of each name, as when no move is under way. */
    void finishMoves() {
        Set<ItemName> names = new HashSet<>();
        items.values().stream().filter(item -> !names.add(item.name())).toList().forEach(this::remove);
        ranges.byStart.values().forEach(index -> index.setMayRepeat(false));
    }

    void remove(Item item) {
        Item had = items.remove(item.key());
        assertArrayEquals(had == null ? null : had.row(), ranges.at(item.key()).remove(item.cell(), item.name()));
    }

    private void put(String layer, String id, Position at, int valueBytes) {
        Item item =
                Item.of(layer, id, at.lat(), at.lon(), ++version, valueBytes).with(fields(at));
        Item had = items.put(item.key(), item);
        assertEquals(had == null ? 0 : had.version(), ranges.at(item.key()).version(item.cell(), item.name()));
        ranges.put(item);
        written.add(item);
    }

    /** Some vary from item to item, and some from place to place or with time, so that whole nodes can be skipped. */
    private Map<String, Object> fields(Position at) {
        if (random.nextDouble() >= fieldShare) {
            return Map.of();
        }
        Map<String, Object> fields = new HashMap<>();
        fields.put("any", (double) random.nextInt(100));
        fields.put("lat", at.lat());
        fields.put("side", at.lon() > spot.lon() ? "east" : "west");
        fields.put("age", version % 1000 < 900 ? (Object) Math.floor(version / 1000.0) : (Object) (version % 2 == 0));
        if (random.nextInt(20) == 0) {
            fields.put("rare" + random.nextInt(50), "x".repeat(random.nextInt(65)));
        }
        return fields;
    }

    private String newId() {
        SplittableRandom own = new SplittableRandom(version);
        if (own.nextDouble() >= uuidShare) {
            return idPrefix + version;
        }
        String before = idPrefix.length() == 2 ? idPrefix + version : idPrefix.substring(idPrefix.length() / 20);
        return before + new UUID(own.nextLong(), own.nextLong());
    }

    private int valueBytes() {
        return random.nextInt(random.nextInt(30) == 0 ? largestValue : Math.min(largestValue, 200));
    }
}
