package dev.meander.transfer;

import com.google.common.base.Utf8;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import dev.meander.client.Item;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Base64;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.NumberOutput;

/** Writes items so that {@link ItemReader} gives back every byte. */
public interface ItemWriter {
    void write(Item item);

    /** Ends the document and flushes it. Left out after a failure, so that a part of a GeoJSON file does not parse. */
    void finish() throws IOException;

    static ItemWriter of(Format format, OutputStream out) {
        return switch (format) {
            case CSV -> table(',', out);
            case TSV -> table('\t', out);
            case GEOJSON -> features(out);
            case JSONL -> lines(out);
        };
    }

    private static ItemWriter table(char separator, OutputStream out) {
        CsvWriter csv = CsvWriter.builder()
                .fieldSeparator(separator)
                .quoteStrategy(new QuoteStrategy() {
                    @Override
                    public boolean quoteValue(int line, int column, String cell) {
                        return Guard.needsQuotes(cell);
                    }
                })
                .lineDelimiter(LineDelimiter.LF)
                .build(out);
        csv.writeRecord("layer", "id", "lat", "lon", "value");
        return new ItemWriter() {
            @Override
            public void write(Item item) {
                csv.writeRecord(
                        Guard.add(item.layer(), separator),
                        Guard.add(item.id(), separator),
                        NumberOutput.toString(item.lat(), true),
                        NumberOutput.toString(item.lon(), true),
                        Guard.add(item.value(), separator));
            }

            @Override
            public void finish() throws IOException {
                csv.flush();
            }
        };
    }

    private static ItemWriter lines(OutputStream out) {
        JsonGenerator json = generator(out);
        return new ItemWriter() {
            @Override
            public void write(Item item) {
                json.writeStartObject();
                writeName(json, item);
                json.writeNumberProperty("lat", item.lat()).writeNumberProperty("lon", item.lon());
                writeValue(json, item);
                json.writeEndObject().writeRaw('\n');
            }

            @Override
            public void finish() {
                json.flush();
            }
        };
    }

    private static ItemWriter features(OutputStream out) {
        JsonGenerator json = generator(out).writeRaw("{\"type\":\"FeatureCollection\",\"features\":[");
        return new ItemWriter() {
            private String separator = "\n";

            @Override
            public void write(Item item) {
                json.writeRaw(separator).writeStartObject().writeStringProperty("type", "Feature");
                separator = ",\n";
                json.writeObjectPropertyStart("geometry").writeStringProperty("type", "Point");
                json.writeName("coordinates").writeArray(new double[] {item.lon(), item.lat()}, 0, 2);
                json.writeEndObject().writeObjectPropertyStart("properties");
                writeName(json, item);
                writeValue(json, item);
                json.writeEndObject().writeEndObject();
            }

            @Override
            public void finish() {
                json.writeRaw("\n]}\n").flush();
            }
        };
    }

    private static JsonGenerator generator(OutputStream out) {
        return JsonReader.JSON.writer().withRootValueSeparator("").createGenerator(out);
    }

    private static void writeName(JsonGenerator json, Item item) {
        json.writeStringProperty("layer", item.layer()).writeStringProperty("id", item.id());
    }

    private static void writeValue(JsonGenerator json, Item item) {
        if (Utf8.isWellFormed(item.value())) {
            json.writeName("value").writeUTF8String(item.value(), 0, item.value().length);
        } else {
            json.writeStringProperty("value_base64", Base64.getEncoder().encodeToString(item.value()));
        }
    }
}
