package dev.meander.bench.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import dev.meander.bench.peers.Contender.Ask;
import dev.meander.bench.peers.Contender.Spot;
import dev.meander.bench.world.Layers;
import dev.meander.bench.world.World;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The data, and what brute force says about it. Redis has no layers, so the cities are of one layer. */
final class Places {
    static final String MAIN = Layers.BIKES;

    /** Every other item again, with fields. Redis has none. */
    static final String FLEET = "fleet";

    /** The percentages of the fleet that the timed conditions let through. */
    static final ImmutableList<Integer> FLEET_SHARES = ImmutableList.of(100, 30, 2);

    private static final int ITEMS_PER_FLEET = 2;

    final World world;

    private final boolean values;

    /** With {@code values}, ids are random UUIDs and the answers about {@link #MAIN} carry values. */
    Places(long items, boolean values) {
        this.values = values;
        world = new World(1, items, 0, new Layers(List.of(0, 0, 100, 0)), values, 0);
    }

    boolean hasValues(String layer) {
        return values && layer.equals(MAIN);
    }

    Spot spot(long item) {
        return spot(MAIN, item, world.position(item));
    }

    Position centre(SplittableRandom random) {
        return world.position(random.nextLong(world.items()));
    }

    /** Of an item of the fleet: evenly from 0 to 99, whatever its place. */
    static int battery(Spot spot) {
        return Math.floorMod(
                Hashing.murmur3_32_fixed().hashUnencodedChars(spot.id()).asInt(), 100);
    }

    void forEachOfFleet(Consumer<Spot> action) {
        for (long item = 0; item < world.items(); item += ITEMS_PER_FLEET) {
            action.accept(spot(FLEET, item, world.position(item)));
        }
    }

    /** The radius at which a circle around an item holds this many on average. */
    double radiusFor(int results) {
        double radius = 10;
        for (int round = 0; round < 5; round++) {
            double trial = radius;
            double mean = IntStream.range(0, 1000)
                    .parallel()
                    .map(i -> count(centre(new SplittableRandom(i)), trial))
                    .average()
                    .orElseThrow();
            radius *= Math.sqrt(results / mean);
        }
        return radius;
    }

    private int count(Position centre, double radius) {
        int[] inside = {0};
        world.forEachAround(centre, radius, item -> {
            Position at = world.position(item);
            inside[0] += Geo.distanceMeters(centre.lat(), centre.lon(), at.lat(), at.lon()) <= radius ? 1 : 0;
        });
        return inside[0];
    }

    /** What is wrong with an answer, if anything. Items near the rim may go either way. */
    Optional<String> judge(Ask ask, List<Spot> answer, double tolerance) {
        double rim = ask.radiusMeters();
        if (ask.limit() > 0 && answer.size() >= ask.limit()) {
            rim = Math.min(rim, meters(ask, answer.get(ask.limit() - 1)));
        }
        Map<String, Spot> truth = new HashMap<>();
        within(new Ask(ask.layer(), ask.centre(), rim + 2 * tolerance, 0, ask.battery()))
                .forEach(spot -> truth.put(spot.id(), spot));
        for (Spot found : answer) {
            Spot real = truth.remove(found.id());
            if (real == null || Geo.distanceMeters(real.lat(), real.lon(), found.lat(), found.lon()) > tolerance) {
                return Optional.of(found + " is misplaced, repeated or outside " + ask);
            }
            if (!real.value().equals(found.value())) {
                return Optional.of(found + " has the wrong value");
            }
        }
        if (ask.limit() > 0 && answer.size() > ask.limit()) {
            return Optional.of("too many items for " + ask);
        }
        double owed = rim - 2 * tolerance;
        return truth.values().stream()
                .filter(spot -> meters(ask, spot) < owed)
                .findFirst()
                .map(spot -> spot + " is missing from " + ask);
    }

    private List<Spot> within(Ask ask) {
        List<Spot> inside = new ArrayList<>();
        Consumer<Spot> test = spot -> {
            if (meters(ask, spot) <= ask.radiusMeters() && (ask.battery() == 0 || battery(spot) >= ask.battery())) {
                inside.add(spot);
            }
        };
        int step = ask.layer().equals(FLEET) ? ITEMS_PER_FLEET : 1;
        world.forEachAround(ask.centre(), ask.radiusMeters(), item -> {
            if (item % step == 0) {
                test.accept(spot(item));
            }
        });
        return inside;
    }

    private static double meters(Ask ask, Spot spot) {
        return Geo.distanceMeters(ask.centre().lat(), ask.centre().lon(), spot.lat(), spot.lon());
    }

    private Spot spot(String layer, long item, Position position) {
        String value = hasValues(layer) ? new String(world.value(item), US_ASCII) : "";
        return new Spot(world.id(item), position.lat(), position.lon(), value);
    }
}
