package dev.meander.bench.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import dev.meander.bench.peers.Contender.Ask;
import dev.meander.bench.peers.Contender.Move;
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
    static final String RARE = "rare";
    static final String PILE = "pile";

    /** Every other item again, with fields. Redis has none. */
    static final String FLEET = "fleet";

    /** The percentages of the fleet that the timed conditions let through. */
    static final ImmutableList<Integer> FLEET_SHARES = ImmutableList.of(100, 30, 2);

    private static final int ITEMS_PER_RARE = 2000;
    private static final int ITEMS_PER_PILED = 10;
    private static final int ITEMS_PER_FLEET = 2;
    private static final double MOVE_METERS = 50;

    final World world;
    final Position pile;

    private final boolean values;

    /** With {@code values}, ids are random UUIDs and the answers about {@link #MAIN} carry values. */
    Places(long items, boolean values) {
        this.values = values;
        world = new World(1, items, 0, new Layers(List.of(0, 0, 100, 0)), values, 0);
        pile = World.offset(world.centres().getFirst(), 60_000, 0);
    }

    boolean hasValues(String layer) {
        return values && layer.equals(MAIN);
    }

    Spot spot(long item) {
        return spot(MAIN, item, world.position(item));
    }

    /** To somewhere near where the item was loaded. */
    Move move(long item, SplittableRandom random) {
        double angle = random.nextDouble(2 * Math.PI);
        Position to = World.offset(world.position(item), MOVE_METERS * Math.sin(angle), MOVE_METERS * Math.cos(angle));
        return new Move(spot(MAIN, item, to), world.value(item));
    }

    Position centre(SplittableRandom random) {
        return world.position(random.nextLong(world.items()));
    }

    /** Of an item of the fleet: evenly from 0 to 99, whatever its place. */
    static int battery(Spot spot) {
        return Math.floorMod(
                Hashing.murmur3_32_fixed().hashUnencodedChars(spot.id()).asInt(), 100);
    }

    /** The items of any layer but {@link #MAIN}. */
    void forEachExtra(String layer, Consumer<Spot> action) {
        int step = layer.equals(RARE) ? ITEMS_PER_RARE : layer.equals(PILE) ? ITEMS_PER_PILED : ITEMS_PER_FLEET;
        for (long item = 0; item < world.items(); item += step) {
            action.accept(spot(layer, item, layer.equals(PILE) ? pile : world.position(item)));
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

    /** What is wrong with an answer about the data as loaded, if anything. Items near the rim may go either way. */
    Optional<String> judge(Ask ask, List<Spot> answer, double tolerance) {
        double rim = ask.radiusMeters();
        if (ask.limit() > 0 && answer.size() >= ask.limit()) {
            rim = Math.min(rim, meters(ask, answer.get(ask.limit() - 1)));
        }
        Map<String, Spot> truth = new HashMap<>();
        within(new Ask(ask.layer(), ask.centre(), rim + 2 * tolerance, 0, ask.battery()))
                .forEach(spot -> truth.put(spot.id(), spot));
        truth.values()
                .removeIf(spot ->
                        ask.after() != null && meters(ask, spot) <= ask.after().meters());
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
        if (ask.layer().equals(MAIN)) {
            world.forEachAround(ask.centre(), ask.radiusMeters(), item -> test.accept(spot(item)));
        } else if (ask.layer().equals(FLEET)) {
            world.forEachAround(ask.centre(), ask.radiusMeters(), item -> {
                if (item % ITEMS_PER_FLEET == 0) {
                    test.accept(spot(item));
                }
            });
        } else {
            forEachExtra(ask.layer(), test);
        }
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
