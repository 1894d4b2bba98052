package dev.meander.server.ground;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeparturesTest {
    private final Departures departures = new Departures(0);

    @Test
    void aRowComesBackWholeOrNotAtAllWhileTheRingWrapsAround() {
        Random random = new Random(1);
        List<byte[]> rows = new ArrayList<>();
        int lost = 0;
        for (int i = 0; i < 3000; i++) {
            byte[] value = new byte[random.nextInt(i % 100 == 0 ? ItemName.MAX_VALUE_BYTES : 4000)];
            random.nextBytes(value);
            rows.add(Rows.of(name(i), 1, 2, 10, ByteString.copyFrom(value)));
            departures.add(i, name(i), rows.get(i), 11);
            assertThat(departures.get(i, name(i))).isEqualTo(rows.get(i));

            int earlier = random.nextInt(i + 1);
            byte[] found = departures.get(earlier, name(earlier));
            assertThat(found).isIn(null, rows.get(earlier));
            lost += found == null ? 1 : 0;
        }
        assertThat(lost).isBetween(100, 2500);
    }

    @Test
    void noRowIsLostToAnotherOfTheSameSlot() {
        List<byte[]> rows = new ArrayList<>();
        for (int i = 0; i < 30_000; i++) {
            rows.add(Rows.of(name(i), 1, 2, 10, ByteString.EMPTY));
            departures.add(i, name(i), rows.get(i), 11);
        }

        for (int i = 0; i < rows.size(); i++) {
            assertThat(departures.get(i, name(i))).isEqualTo(rows.get(i));
        }
    }

    @Test
    void aRowIsFoundOnlyAtTheKeyThatItLeft() {
        departures.add(1, name(1), Rows.of(name(1), 1, 2, 10, ByteString.EMPTY), 11);
        for (int other = 2; other < 100_000; other++) {
            assertThat(departures.get(other, name(1))).isNull();
            assertThat(departures.get(1, name(other))).isNull();
        }
    }

    private static ItemName name(int number) {
        return ItemName.of("bikes".getBytes(UTF_8), ("b" + number).getBytes(UTF_8));
    }
}
