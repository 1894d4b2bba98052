package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Item;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeatureLinesTest {
    @ParameterizedTest
    @ValueSource(strings = {"a.geojsonl", "a.geojsonseq", "a.geojsons.gz"})
    void aFileNamedForGeoJsonHoldsAFeatureOnEachLine(String name) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ItemWriter writer = ItemWriter.of(Format.of(name).orElseThrow(), out, ItemWriter.Width.FIELDS);
        Item item = new Item("bikes", "b1", 52.5, 13.4, "red".getBytes(UTF_8), 0);
        writer.write(item);
        writer.write(item);
        writer.finish();
        assertThat(out.toString(UTF_8)).isEqualTo("""
                {"type":"Feature","geometry":{"type":"Point","coordinates":[13.4,52.5]},\
                "properties":{"layer":"bikes","id":"b1","value":"red"}}
                """.repeat(2));
    }
}
