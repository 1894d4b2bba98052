package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeySortTest {
    private record Keyed(double key, int tie) {}

    @Test
    void agreesWithTheComparatorOnTiesNearTiesAndEitherSign() {
        Comparator<Keyed> order = Comparator.comparingDouble(Keyed::key).thenComparingInt(Keyed::tie);
        SplittableRandom random = new SplittableRandom(1);
        for (int size = 0; size < 300; size++) {
            List<Keyed> list = new ArrayList<>();
            while (list.size() < size) {
                double key = random.nextInt(-5, 6);
                list.add(new Keyed(key + random.nextInt(-400, 400) * Math.ulp(key), random.nextInt()));
            }
            List<Keyed> expected = list.stream().sorted(order).toList();

            KeySort.sort(list, Keyed::key, order);

            assertThat(list).isEqualTo(expected);
        }
    }
}
