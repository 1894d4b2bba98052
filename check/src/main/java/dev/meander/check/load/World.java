package dev.meander.check.load;

import dev.meander.check.history.Place;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Where a run's items are, and what they are called.
 *
 * @param run in the names of its layers, so that a run meets no items but its own
 * @param alone whether the cluster is the check's own, where it may also use the layer of the {@link Twins}
 */
public record World(String run, boolean alone) {
    static final double TOWN_METERS = 3000;

    static final List<Place> TOWNS = List.of(
            new Place(52.52, 13.405),
            new Place(-33.87, 151.21),
            new Place(40.71, -74.01),
            // The antimeridian, a pole, and a corner of the cube that the curve is drawn on.
            new Place(-16.8, 180),
            new Place(-90, 0),
            new Place(35.264389682754654, 45));

    static final Place STADIUM = new Place(52.5147, 13.39);

    private static final int MAX_ID_BYTES = 512;
    private static final List<String> ENDINGS = List.of("", "", "/..", " +%41", "\"\\", "\0", "?é#");

    /** Longer than one byte can count. */
    private static final String BEGINNING = "東京/".repeat(37);

    /** They part within a character, and the last sorts first in UTF-8 but last in UTF-16. */
    private static final List<String> FORKS = List.of("😀😀", "😀😁", "😀😀😀", "😀😁😀", "😀｡");

    List<String> layers() {
        return List.of(layer(0), layer(1));
    }

    /** All that keep items to the end. */
    List<String> lasting() {
        return alone
                ? Stream.concat(layers().stream(), Stream.of(Twins.LAYER, archive()))
                        .toList()
                : layers();
    }

    String archive() {
        return layer("archive");
    }

    private String layer(int number) {
        return layer(Integer.toString(number % 2));
    }

    String layer(String name) {
        return "check-" + run + "-" + name;
    }

    /** In the first layer ids have odd endings. In the second they share a long beginning, but for a few visitors'. */
    String item(String kind, int number) {
        String id = kind + number;
        if (number % 2 == 0) {
            id += number % 38 == 0 ? "x".repeat(MAX_ID_BYTES - id.length()) : ENDINGS.get(number / 2 % ENDINGS.size());
        } else if (!kind.equals("visitor") || number % 8 != 1) {
            id = BEGINNING + FORKS.get(number / 2 % FORKS.size()) + id;
        }
        return layer(number) + "/" + id;
    }

    static Place town(int number) {
        return TOWNS.get(number % TOWNS.size());
    }

    static Place inTown(int number, RandomGenerator random) {
        return town(number).scatter(TOWN_METERS, random);
    }

    static Place inAnyTown(RandomGenerator random) {
        return inTown(random.nextInt(TOWNS.size()), random);
    }
}
