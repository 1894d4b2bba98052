package dev.meander.bench.placement;

import com.google.common.geometry.S2;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2Point;
import com.google.common.io.Resources;
import dev.meander.geo.Cells;
import dev.meander.geo.Circle;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A sample of where items are: real cities, each with a downtown, a few sub-centres and thinning suburbs. */
final class Population {
    enum World {
        /** The 600 largest cities. */
        GLOBAL,
        /** The 30 largest in the United States; New York holds a fifth of the items. */
        NATIONAL
    }

    /** The cells of one level-13 S2 cell, about a kilometre wide, differ only in these bits. */
    private static final int NEIGHBOURHOOD_BITS = 34;

    private record City(S2Point centre, double people) {}

    /** Sorted. */
    final long[] cells;

    Population(World world, int points, long seed) throws IOException {
        List<City> cities =
                Resources.readLines(Resources.getResource(Population.class, "cities.csv"), StandardCharsets.UTF_8)
                        .stream()
                        .map(line -> line.split(",", -1))
                        .filter(fields -> fields[0].equalsIgnoreCase(world.name()))
                        .map(fields -> new City(
                                S2LatLng.fromDegrees(Double.parseDouble(fields[1]), Double.parseDouble(fields[2]))
                                        .toPoint(),
                                Double.parseDouble(fields[3])))
                        .toList();
        double people = cities.stream().mapToDouble(City::people).sum();
        cells = IntStream.range(0, cities.size())
                .parallel()
                .mapToObj(i -> fill(
                        cities.get(i),
                        (int) (points * cities.get(i).people / people),
                        new SplittableRandom(seed * 1000 + i)))
                .flatMapToLong(Arrays::stream)
                .toArray();
        Arrays.parallelSort(cells);
    }

    /** A search around an item. Neighbourhoods differ in popularity by Zipf's law with exponent 0.7. */
    Circle search(double meters, SplittableRandom random) {
        while (true) {
            long cell = cells[random.nextInt(cells.length)];
            int rank = 1 + new SplittableRandom(cell >>> NEIGHBOURHOOD_BITS).nextInt(1000);
            if (random.nextDouble() < Math.pow(rank, -0.7)) {
                Position centre = Cells.centre(cell);
                return new Circle(centre.lat(), centre.lon(), meters);
            }
        }
    }

    private static long[] fill(City city, int count, SplittableRandom random) {
        double scale = 5000 * Math.pow(city.people / 5e6, 0.35);
        S2Point[] subCentres = new S2Point[random.nextInt(3, 7)];
        Arrays.setAll(subCentres, i -> away(city.centre, scale * random.nextDouble(0.8, 2.8), random));
        long[] cells = new long[count];
        for (int i = 0; i < count; i++) {
            double kind = random.nextDouble();
            double bell = Math.sqrt(2 * random.nextExponential());
            S2Point point;
            if (kind < 0.2) {
                point = away(city.centre, 0.2 * scale * bell, random);
            } else if (kind < 0.45) {
                point = away(subCentres[random.nextInt(subCentres.length)], 0.15 * scale * bell, random);
            } else {
                point = away(city.centre, scale * (random.nextExponential() + random.nextExponential()), random);
            }
            cells[i] = S2CellId.fromPoint(point).id() >>> 1;
        }
        return cells;
    }

    private static S2Point away(S2Point from, double meters, SplittableRandom random) {
        S2Point aside = S2.ortho(from).mul(meters / Geo.EARTH_RADIUS_METERS);
        return from.add(aside).rotate(from, random.nextDouble(2 * Math.PI)).normalize();
    }
}
