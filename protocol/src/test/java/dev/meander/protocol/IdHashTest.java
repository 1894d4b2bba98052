package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IdHashTest {
    @Test
    void everyBitAndTheLengthCountButNoByteAround() {
        Set<Long> seen = new HashSet<>();
        for (int length = 1; length <= 70; length++) {
            byte[] bytes = new byte[length + 2];
            long zeros = IdHash.of(bytes, 1, length + 1);
            assertThat(seen.add(zeros)).isTrue();
            bytes[0] = -1;
            bytes[length + 1] = -1;
            assertThat(IdHash.of(bytes, 1, length + 1)).isEqualTo(zeros);
            for (int bit = 0; bit < 8 * length; bit++) {
                bytes[1 + bit / 8] = (byte) (1 << bit % 8);
                assertThat(seen.add(IdHash.of(bytes, 1, length + 1))).isTrue();
                bytes[1 + bit / 8] = 0;
            }
        }
    }

    /** 500,000 random numbers of 32 bits hold 29 equal pairs on average. */
    @Test
    void eitherHalfCollidesAsRandomNumbersDoOnNumberedIds() {
        for (String prefix : new String[] {"", "bike-", "a-rather-long-prefix-of-an-id-"}) {
            Set<Integer> lows = new HashSet<>();
            Set<Integer> highs = new HashSet<>();
            for (int i = 0; i < 500_000; i++) {
                byte[] id = (prefix + i).getBytes(UTF_8);
                long value = IdHash.of(id, 0, id.length);
                lows.add((int) value);
                highs.add((int) (value >>> 32));
            }
            assertThat(Math.min(lows.size(), highs.size())).isGreaterThan(500_000 - 80);
        }
    }

    @Test
    void wordsThatAreEachOthersNegativesDoNotCollide() {
        byte[] one = "0A0A0A0A0A0A0A0A".getBytes(UTF_8);
        byte[] other = "ξϾϾϾξϾϾϾ".getBytes(UTF_8);

        assertThat(IdHash.of(one, 0, one.length)).isNotEqualTo(IdHash.of(other, 0, other.length));
    }
}
