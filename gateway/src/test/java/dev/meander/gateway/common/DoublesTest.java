package dev.meander.gateway.common;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DoublesTest {
    private final byte[] text = new byte[Doubles.MAX_BYTES];

    @Test
    void printsAsJavaDoes() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < Integer.getInteger("doubles", 200_000); i++) {
            double any = Math.scalb(random.nextDouble(1, 2), random.nextInt(-12, 26));
            check(any);
            // As people write them.
            double scale = Math.pow(10, random.nextInt(19));
            check(Math.ceil(any * scale) / scale);
            // With few bits, a double can lie halfway between two decimals.
            check(Double.longBitsToDouble(Double.doubleToLongBits(any) & (-1L << random.nextInt(53))));
        }
        for (double edge : new double[] {1e-3, 0.01, 0.1, 0.5, 1, 10, 90, 180, 1e6, 1e7, Double.MIN_NORMAL, 1e300}) {
            check(edge);
        }
    }

    private void check(double number) {
        for (double near : new double[] {number, -number, Math.nextUp(number), Math.nextDown(number)}) {
            assertThat(new String(text, 0, Doubles.write(near, text, 0), US_ASCII))
                    .isEqualTo(Double.toString(near));
        }
    }
}
