package dev.meander.bench.world;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Deals item numbers out to the layers, in a pattern that repeats every hundred. */
public final class Layers {
    public static final String CHECK_INS = "checkins";
    public static final String BIKES = "bikes";
    public static final String LOCKERS = "lockers";
    public static final List<String> NAMES = List.of(CHECK_INS, "shops", BIKES, LOCKERS);
    public static final Layers PEAK = new Layers(List.of(70, 15, 10, 5));

    static final int PERIOD = 100;

    private final List<Integer> percents;
    private final String[] pattern = new String[PERIOD];
    private final int[] bikeSlots;

    /** Whole percentages, in the order of {@link #NAMES}. */
    public Layers(List<Integer> percents) {
        if (percents.size() != NAMES.size()
                || percents.stream().anyMatch(percent -> percent < 0 || percent > PERIOD)
                || percents.stream().mapToInt(Integer::intValue).sum() != PERIOD) {
            throw new IllegalArgumentException(
                    "--layer-shares takes four percentages that add up to 100, for " + NAMES);
        }
        this.percents = List.copyOf(percents);
        int dealt = 0;
        for (int layer = 0; layer < NAMES.size(); layer++) {
            for (int i = 0; i < percents.get(layer); i++) {
                // A stride that shares no factor with the period spreads each layer over it.
                pattern[dealt++ * 37 % PERIOD] = NAMES.get(layer);
            }
        }
        bikeSlots = IntStream.range(0, PERIOD)
                .filter(slot -> pattern[slot].equals(BIKES))
                .toArray();
    }

    public String of(long item) {
        return pattern[(int) (item % PERIOD)];
    }

    /** How many of the items below {@code item} are bikes, which is also a bike's own number. */
    public long bikesBefore(long item) {
        int found = Arrays.binarySearch(bikeSlots, (int) (item % PERIOD));
        return item / PERIOD * bikeSlots.length + (found >= 0 ? found : -found - 1);
    }

    public long itemOfBike(long bike) {
        return bike / bikeSlots.length * PERIOD + bikeSlots[(int) (bike % bikeSlots.length)];
    }

    @Override
    public String toString() {
        return percents.toString();
    }
}
