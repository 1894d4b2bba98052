package dev.meander.transfer;

import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import dev.meander.client.Item;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.NumberOutput;

/** Writes items so that {@link ItemReader} gives back every byte. */
public interface ItemWriter {
    /** The columns of a table. It refuses an item that needs more. */
    enum Width {
        PLAIN(5),
        /** Also fields and the time left. */
        FIELDS(7),
        /** Also the geometry. */
        SHAPES(8);

        private final int columns;

        Width(int columns) {
            this.columns = columns;
        }

        public static Width of(Item item) {
            return item.geometry() != null ? SHAPES : item.hasFieldsOrExpires() ? FIELDS : PLAIN;
        }
    }

    void write(Item item);

    void flush() throws IOException;

    /** Ends the document and flushes it. Left out after a failure, so that a part of a GeoJSON file does not parse. */
    default void finish() throws IOException {
        flush();
    }

    static ItemWriter of(Format format, OutputStream out, Width width) {
        return of(format, out, width, OwnColumns.NONE, false);
    }

    /** {@code continued}: another writer has written the document's start, and at least one item. */
    static ItemWriter of(Format format, OutputStream out, Width width, OwnColumns own, boolean continued) {
        return switch (format) {
            case CSV -> table(',', out, width, own, continued);
            case TSV -> table('\t', out, width, own, continued);
            case GEOJSON -> features(out, own, continued);
            case JSONL -> lines(out, (json, item) -> writeObject(json, item, own));
            case GEOJSONL -> lines(out, (json, item) -> writeFeature(json, item, own));
            case PARQUET -> new GeoParquetWriter(out, own, width == Width.SHAPES);
        };
    }

    private static ItemWriter table(char separator, OutputStream out, Width width, OwnColumns own, boolean continued) {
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
        List<String> header = List.of("layer", "id", "lat", "lon", "value", "fields", "ttl_s", "geometry");
        if (!continued) {
            csv.writeRecord(Iterables.concat(
                    header.subList(0, width.columns), own.types().keySet()));
        }
        return new ItemWriter() {
            @Override
            public void write(Item item) {
                if (Width.of(item).columns > width.columns) {
                    throw new UncheckedIOException(
                            new IOException(
                                    "the first item with fields, a time to live or a geometry was written during the export; run it again"));
                }
                Map<String, Object> rest = own.restInTable(item);
                Map<String, Object> fields = own.own(item);
                boolean amidTabs = separator == '\t'
                        && (item.layer().indexOf('\t') >= 0
                                || item.id().indexOf('\t') >= 0
                                || Bytes.contains(item.value(), (byte) '\t')
                                || fields.values().stream()
                                        .anyMatch(field -> field instanceof String text && text.indexOf('\t') >= 0));
                List<String> cells = List.of(
                        Guard.add(item.layer(), amidTabs),
                        Guard.add(item.id(), amidTabs),
                        NumberOutput.toString(item.lat(), true),
                        NumberOutput.toString(item.lon(), true),
                        Guard.add(item.value(), amidTabs),
                        rest.isEmpty() ? "" : JsonValue.JSON.writeValueAsString(rest),
                        item.timeLeft() == null ? "" : seconds(item.timeLeft()).toPlainString(),
                        item.geometry() == null ? "" : item.geometry().toWkt());

                Iterable<String> more = Iterables.transform(
                        own.types().keySet(),
                        name -> fields.get(name) instanceof String text
                                ? Guard.add(text, amidTabs)
                                : fields.getOrDefault(name, "").toString());
                csv.writeRecord(Iterables.concat(cells.subList(0, width.columns), more));
            }

            @Override
            public void flush() throws IOException {
                csv.flush();
            }
        };
    }

    private static ItemWriter lines(OutputStream out, BiConsumer<JsonGenerator, Item> line) {
        JsonGenerator json = generator(out);
        return new ItemWriter() {
            @Override
            public void write(Item item) {
                line.accept(json, item);
                json.writeRaw('\n');
            }

            @Override
            public void flush() {
                json.flush();
            }
        };
    }

    private static ItemWriter features(OutputStream out, OwnColumns own, boolean continued) {
        JsonGenerator json = generator(out).writeRaw(continued ? "" : "{\"type\":\"FeatureCollection\",\"features\":[");
        return new ItemWriter() {
            private String separator = continued ? ",\n" : "\n";

            @Override
            public void write(Item item) {
                writeFeature(json.writeRaw(separator), item, own);
                separator = ",\n";
            }

            @Override
            public void flush() {
                json.flush();
            }

            @Override
            public void finish() {
                json.writeRaw("\n]}\n").flush();
            }
        };
    }

    private static JsonGenerator generator(OutputStream out) {
        return JsonValue.JSON.writer().withRootValueSeparator("").createGenerator(out);
    }

    private static void writeObject(JsonGenerator json, Item item, OwnColumns own) {
        json.writeStartObject();
        writeName(json, item);
        json.writeNumberProperty("lat", item.lat()).writeNumberProperty("lon", item.lon());
        writeValue(json, item, own);
        if (item.geometry() != null) {
            json.writeName("geometry").writeRawValue(item.geometry().toGeoJson());
        }
        json.writeEndObject();
    }

    private static void writeFeature(JsonGenerator json, Item item, OwnColumns own) {
        json.writeStartObject().writeStringProperty("type", "Feature");
        if (item.geometry() == null) {
            json.writeObjectPropertyStart("geometry").writeStringProperty("type", "Point");
            json.writeName("coordinates").writeArray(new double[] {item.lon(), item.lat()}, 0, 2);
            json.writeEndObject();
        } else {
            json.writeName("geometry").writeRawValue(item.geometry().toGeoJson());
        }
        json.writeObjectPropertyStart("properties");
        writeName(json, item);
        if (item.geometry() != null) {
            json.writeNumberProperty("lat", item.lat()).writeNumberProperty("lon", item.lon());
        }
        writeValue(json, item, own);
        json.writeEndObject().writeEndObject();
    }

    private static void writeName(JsonGenerator json, Item item) {
        json.writeStringProperty("layer", item.layer()).writeStringProperty("id", item.id());
    }

    private static void writeValue(JsonGenerator json, Item item, OwnColumns own) {
        if (Utf8.isWellFormed(item.value())) {
            json.writeName("value").writeUTF8String(item.value(), 0, item.value().length);
        } else {
            json.writeStringProperty("value_base64", Base64.getEncoder().encodeToString(item.value()));
        }
        if (!item.fields().isEmpty()) {
            own.own(item).forEach(json::writePOJOProperty);
            // Even as null, it tells an import that the members before it are fields and nothing else.
            json.writePOJOProperty("fields", own.rest(item).isEmpty() ? null : own.rest(item));
        }
        if (item.timeLeft() != null) {
            json.writeNumberProperty("ttl_s", seconds(item.timeLeft()));
        }
    }

    private static BigDecimal seconds(Duration time) {
        return BigDecimal.valueOf(time.toMillis(), 3);
    }
}
