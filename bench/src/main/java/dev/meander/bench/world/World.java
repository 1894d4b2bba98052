package dev.meander.bench.world;

import com.google.common.primitives.Longs;
import dev.meander.client.Item;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;

/** Items in cities of Zipf sizes. Item {@code i} follows from the seed and {@code i}, the same on every machine. */
public final class World {
    public static final long MAX_ITEMS = 4_000_000_000L;

    private static final int MAX_CITIES = 10_000;
    private static final Pattern UUID_FORM = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final int MAX_DEFAULT_CITIES = 600;
    // The size at which downtown has a radius of one kilometre.
    private static final long SMALLEST_DEFAULT_CITY = 315_000;
    // Latitude and longitude of the first cities, so that a map of them looks familiar. The rest fall anywhere.
    private static final double[][] SITES = {
        {48.857, 2.352}, {51.507, -0.128}, {40.417, -3.704}, {52.520, 13.405}, {41.903, 12.496}, {40.758, -73.986},
        {35.690, 139.692}, {-23.551, -46.633}, {28.614, 77.209}, {19.433, -99.133}, {30.044, 31.236}, {31.230, 121.474},
        {6.524, 3.379}, {34.052, -118.244}, {-6.208, 106.846}, {41.008, 28.978}, {37.567, 126.978}, {-34.604, -58.382},
        {13.756, 100.502}, {41.878, -87.630}, {-26.204, 28.047}, {-33.869, 151.209}, {4.711, -74.072}, {52.230, 21.012},
        {-1.292, 36.822}, {43.653, -79.383}, {12.972, 77.595}, {24.714, 46.675}, {39.904, 116.407}, {-12.046, -77.043}
    };

    private final long seed;
    private final long items;
    private final Layers layers;
    private final String tag;
    private final boolean randomIds;
    private final int valueBytes;
    private final List<City> cities = new ArrayList<>();
    private final long[] firsts;

    /** The peak mix's data at this size. */
    public World(long seed, long items) {
        this(seed, items, 0, Layers.PEAK);
    }

    /** With {@code cityCount} 0, as many cities as can each have a downtown of a kilometre's radius. */
    public World(long seed, long items, int cityCount, Layers layers) {
        this(seed, items, cityCount, layers, false, 0);
    }

    /**
     * @param randomIds whether ids are UUIDs that have nothing in common with their neighbours'
     * @param valueBytes the size of every value, or 0 for the peak mix's sizes
     */
    public World(long seed, long items, int cityCount, Layers layers, boolean randomIds, int valueBytes) {
        this.randomIds = randomIds;
        this.valueBytes = valueBytes;
        if (valueBytes < 0 || valueBytes > Values.MAX_BYTES) {
            throw new IllegalArgumentException(
                    "--value-bytes must be at most " + Values.MAX_BYTES + ", not " + valueBytes);
        }
        if (items < 1000 || items > MAX_ITEMS) {
            throw new IllegalArgumentException("--items must be from 1000 to " + MAX_ITEMS + ", not " + items);
        }
        if (cityCount < 0 || cityCount > Math.min(MAX_CITIES, items / 100)) {
            throw new IllegalArgumentException("--cities must be from 1 to " + Math.min(MAX_CITIES, items / 100));
        }
        this.seed = Noise.of(seed, 0);
        this.items = items;
        this.layers = layers;
        int count = cityCount > 0 ? cityCount : defaultCities(items);
        long identity = Noise.of(
                Noise.of(Noise.of(this.seed, items), count),
                layers.toString().hashCode() + 2L * valueBytes + (randomIds ? 1 : 0));
        tag = Long.toString(identity >>> 1, 36).substring(1, 6) + "-";
        firsts = new long[count];
        double total = harmonic(count);
        for (int rank = 0; rank < count; rank++) {
            firsts[rank] = (long) (harmonic(rank) / total * items);
            long end = (long) (harmonic(rank + 1) / total * items);
            long bits = Noise.of(~this.seed, rank);
            Position centre = rank < SITES.length
                    ? new Position(SITES[rank][0], SITES[rank][1])
                    : new Position(Noise.upper(bits) * 95 - 40, Noise.lower(bits) * 330 - 165);
            cities.add(new City(centre, firsts[rank], end - firsts[rank], bits));
        }
    }

    /** The position so many metres north and east of another, away from the poles and the antimeridian. */
    public static Position offset(Position from, double north, double east) {
        return new Position(
                from.lat() + north / City.METERS_PER_DEGREE,
                from.lon() + east / City.METERS_PER_DEGREE / Math.cos(Math.toRadians(from.lat())));
    }

    /** The most by which a latitude can differ within a distance, with a margin for rounding. */
    public static double latitudeReach(double meters) {
        return meters / City.METERS_PER_DEGREE + 1e-9;
    }

    /** Likewise for a longitude, around a point at this latitude. */
    public static double longitudeReach(double lat, double meters) {
        if (Math.abs(lat) + latitudeReach(meters) >= 89.9) {
            return 360;
        }
        double sine = Math.sin(meters / Geo.EARTH_RADIUS_METERS) / Math.cos(Math.toRadians(lat));
        return Math.toDegrees(Math.asin(sine)) + 1e-9;
    }

    public long seed() {
        return seed;
    }

    public long items() {
        return items;
    }

    public Layers layers() {
        return layers;
    }

    /** Starts every id, and differs between data sets, so that two of them in one cluster do not collide. */
    public String tag() {
        return tag;
    }

    /** The largest city comes first. */
    public List<Position> centres() {
        return cities.stream().map(City::centre).toList();
    }

    public String id(long item) {
        if (randomIds) {
            long high = Noise.of(~seed ^ tag.hashCode(), ~item);
            return new UUID(high, Noise.of(high, 0) ^ item).toString();
        }
        return tag + item;
    }

    /** The item that has this id, or -1. */
    public long number(String id) {
        Long item = null;
        if (id.startsWith(tag)) {
            item = Longs.tryParse(id.substring(tag.length()));
        } else if (randomIds && UUID_FORM.matcher(id).matches()) {
            UUID bits = UUID.fromString(id);
            item = Noise.of(bits.getMostSignificantBits(), 0) ^ bits.getLeastSignificantBits();
        }
        return item != null && item >= 0 && item < items && id(item).equals(id) ? item : -1;
    }

    public Position position(long item) {
        int found = Arrays.binarySearch(firsts, item);
        return cities.get(found >= 0 ? found : -found - 2)
                .position(item, layers.of(item).equals(Layers.CHECK_INS));
    }

    /** The value for an item's number, or for any other. */
    public byte[] value(long number) {
        return Values.of(Noise.of(seed, number), valueBytes);
    }

    public Item item(long item) {
        Position position = position(item);
        return new Item(layers.of(item), id(item), position.lat(), position.lon(), value(item), 0);
    }

    /** Visits every item generated within the circle, and some around it. */
    public void forEachAround(Position centre, double radiusMeters, LongConsumer visitor) {
        double latDegrees = latitudeReach(radiusMeters);
        double lonDegrees = longitudeReach(centre.lat(), radiusMeters);
        for (City city : cities) {
            city.forEachAround(centre, latDegrees, lonDegrees, visitor);
        }
    }

    /** Compact parts of about so many items at most, which together have each item once. */
    List<City.District> districts(long maxItems) {
        List<City.District> districts = new ArrayList<>();
        cities.forEach(city -> city.forEachDistrict(maxItems, districts::add));
        return districts;
    }

    private static int defaultCities(long items) {
        int count = 1;
        while (count < MAX_DEFAULT_CITIES && items / harmonic(count + 1) / (count + 1) >= SMALLEST_DEFAULT_CITY) {
            count++;
        }
        return count;
    }

    private static double harmonic(int count) {
        double sum = 0;
        for (int rank = 1; rank <= count; rank++) {
            sum += 1.0 / rank;
        }
        return sum;
    }
}
