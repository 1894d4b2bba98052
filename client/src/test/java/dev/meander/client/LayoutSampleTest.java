package dev.meander.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import dev.meander.client.internal.write.Layout;
import dev.meander.geo.Geo;
import dev.meander.wire.WireKey;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LayoutSampleTest {
    @Test
    void ofALargeSampleTheQuantilesAreSent() {
        List<Double> lats =
                Doubles.asList(new Random(1).doubles(600_000, 50, 51).toArray());
        long[] cells = lats.stream().mapToLong(lat -> Geo.cell(lat, 8)).sorted().toArray();

        List<WireKey> sent = Layout.request(
                        Lists.transform(lats, lat -> Write.put("a", "b", lat, 8, new byte[0]).spec), 1, 0)
                .getSampleList();

        assertThat(sent.stream().mapToLong(WireKey::getCell).toArray())
                .isEqualTo(
                        IntStream.range(0, 200_000).mapToLong(i -> cells[3 * i]).toArray());
    }
}
