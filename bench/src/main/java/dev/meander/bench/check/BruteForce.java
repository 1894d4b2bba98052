package dev.meander.bench.check;

import static com.google.common.base.Preconditions.checkArgument;

import dev.meander.bench.traffic.State;
import dev.meander.bench.world.World;
import dev.meander.client.Item;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** Sets of items in memory, searched by looking at every one. */
public final class BruteForce {
    public static final int MAX_ITEMS = 100_000_000;

    private static final double MIN_RADIUS = 100;
    private static final double MAX_RADIUS = 2_000_000;
    // Larger answers are compared without their values, which would make a thousand circles take an hour.
    private static final int MAX_ITEMS_WITH_VALUES = 20_000;

    /** A circle, and what a search of it must give. */
    public record Question(Position centre, double radiusMeters, boolean withValues, Digest expected) {}

    private static final class Source {
        final double[] lats;
        final double[] lons;
        final long[] hashes;
        final int[] checksums;

        Source(int size) {
            lats = new double[size];
            lons = new double[size];
            hashes = new long[size];
            checksums = new int[size];
        }
    }

    private final List<Source> sources = new ArrayList<>();
    private final Set<String> layers = new TreeSet<>();

    public void add(long size, LongFunction<Item> items) {
        checkArgument(size > 0 && size <= MAX_ITEMS, "brute force takes 1 to %s items, not %s", MAX_ITEMS, size);
        Source source = new Source((int) size);
        for (int i = 0; i < size; i++) {
            Item item = items.apply(i);
            layers.add(item.layer());
            source.lats[i] = item.lat();
            source.lons[i] = item.lon();
            source.hashes[i] = Digest.hash(item.layer(), item.id(), item.lat(), item.lon());
            source.checksums[i] = State.checksum(item.value(), 0, item.value().length);
        }
        sources.add(source);
    }

    public Set<String> layers() {
        return layers;
    }

    /** Radii are even on a log scale. One centre in five is anywhere; the rest are within two radii of an item. */
    public Question draw(RandomGenerator random) {
        double radius = MIN_RADIUS * Math.pow(MAX_RADIUS / MIN_RADIUS, random.nextDouble());
        if (random.nextInt(5) == 0) {
            return ask(
                    new Position(Math.toDegrees(Math.asin(random.nextDouble(-1, 1))), random.nextDouble(-180, 180)),
                    radius);
        }
        Source source = sources.get(random.nextInt(sources.size()));
        int item = random.nextInt(source.lats.length);
        double reach = World.latitudeReach(radius);
        double lat = Math.clamp(source.lats[item] + random.nextDouble(-reach, reach), -90, 90);
        return ask(
                new Position(lat, Math.IEEEremainder(source.lons[item] + random.nextDouble(-reach, reach), 360)),
                radius);
    }

    private Question ask(Position centre, double radius) {
        Digest full = new Digest();
        Digest bare = new Digest();
        double reach = World.latitudeReach(radius);
        for (Source source : sources) {
            for (int i = 0; i < source.lats.length; i++) {
                if (Math.abs(source.lats[i] - centre.lat()) <= reach
                        && Geo.distanceMeters(centre.lat(), centre.lon(), source.lats[i], source.lons[i]) <= radius) {
                    full.add(source.hashes[i], source.checksums[i]);
                    bare.add(source.hashes[i], 0);
                }
            }
        }
        boolean withValues = full.count() <= MAX_ITEMS_WITH_VALUES;
        return new Question(centre, radius, withValues, withValues ? full : bare);
    }
}
