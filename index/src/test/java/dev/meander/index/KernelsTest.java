package dev.meander.index;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.meander.index.VectorWarmUp.Sample;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KernelsTest {
    private final Kernels plain = new PlainKernels();
    private final Kernels vector = new VectorKernels();
    private final Random random = new Random(1);

    @Test
    void bothSetsMeasureAlikeBitForBit() {
        int[] plainScores = new int[Block.MAX_ROWS];
        int[] vectorScores = new int[Block.MAX_ROWS];
        for (int trial = 0; trial < 20_000; trial++) {
            Sample on = Sample.of(random);
            long rows = RowSets.first(on.rows());
            plain.distances(on.points(), on.rows(), on.plane(), 0.01f, 0, plainScores);
            int most = plainScores[random.nextInt(on.rows())] - random.nextInt(2);
            assertEquals(
                    plain.distances(on.points(), on.rows(), on.plane(), 0.01f, most, plainScores),
                    rows & vector.distances(on.points(), on.rows(), on.plane(), 0.01f, most, vectorScores));
            assertArrayEquals(Arrays.copyOf(plainScores, on.rows()), Arrays.copyOf(vectorScores, on.rows()));
            float square = (float) Math.pow(Ruler.meters(most) - 0.01, 2);
            assertEquals(
                    plain.within(on.points(), on.rows(), on.plane(), square),
                    rows & vector.within(on.points(), on.rows(), on.plane(), square));
        }
    }

    @Test
    void bothSetsSelectWhatASortGives() {
        for (int trial = 0; trial < 20_000; trial++) {
            Sample on = Sample.of(random);
            if (trial % 4 == 0) {
                // From the least float to those whose squares overflow.
                Arrays.setAll(on.scores(), _ -> random.nextInt(Float.floatToRawIntBits(Float.MAX_VALUE) + 1));
            }
            int[] sorted = Arrays.stream(on.scores(), 0, on.count()).sorted().toArray();
            assertEquals(sorted[on.rank()], plain.select(on.scores(), on.count(), on.rank()));
            assertEquals(sorted[on.rank()], vector.select(on.scores(), on.count(), on.rank()));
        }
    }
}
