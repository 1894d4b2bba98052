package dev.meander.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.Cursor;
import dev.meander.client.Explain;
import dev.meander.client.Item;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.common.Bytes.Label;
import dev.meander.geo.Geometry;
import dev.meander.protocol.Attributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one answer, straight from the servers' rows: {@link #begin}, {@link #add} for each item, {@link #end}. The
 * output may be emptied between calls. Until the end it is not valid JSON, so a part cannot pass for the whole.
 */
public final class ItemsJson {
    private static final Label LAT = Label.of(",\"lat\":");
    private static final Label LON = Label.of(",\"lon\":");
    private static final Label DISTANCE = Label.of(",\"distance_m\":");
    private static final Label ALONG = Label.of(",\"along_m\":");
    private static final Label VERSION = Label.of(",\"version\":\"");
    private static final Label VALUE = Label.of(",\"value\":");
    private static final Label FIELDS = Label.of(",\"fields\":");
    private static final Label FIRST_FIELD = Label.of(",\"fields\":{\"");
    private static final Label NEXT_FIELD = Label.of(",\"");
    private static final Label AFTER_NAME = Label.of("\":");
    private static final Label TTL = Label.of(",\"ttl_s\":");
    private static final byte[] VALUE_BASE64 = ",\"value_base64\":\"".getBytes(UTF_8);
    private static final byte[] GEOMETRY = "},\"geometry\":{\"type\":\"Point\",\"coordinates\":[".getBytes(UTF_8);

    /** What each item shows, and whether as GeoJSON. */
    public record Style(boolean geoJson, boolean values, boolean versions) {}

    private final Style style;
    private final Bytes out;
    private final RowFields fields = new RowFields();
    /** Each item's text up to its id. Rows come grouped by layer, unless sorted. */
    private byte[] opening = {};

    private byte[] id = {};
    private String layer = "";
    private long count;

    public ItemsJson(Style style, Bytes out) {
        this.style = style;
        this.out = out;
    }

    /** One item by itself. */
    public static byte[] item(Item item, Style style) {
        ItemsJson json = new ItemsJson(style, new Bytes());
        json.add(item);
        return json.out.take();
    }

    /** Adds the next item of a list. */
    public void addListed(Item item) {
        if (count++ > 0) {
            out.add(',');
        }
        add(item);
    }

    public void add(Item item) {
        open(item.layer());
        Strings.add(out, item.id());
        Geometry geometry = item.geometry();
        position(item.lat(), item.lon());
        if (geometry != null && style.geoJson) {
            out.add(LAT).addDouble(item.lat()).add(LON).addDouble(item.lon());
        }
        content(item.version(), item.value(), 0, item.value().length);
        if (!item.fields().isEmpty()) {
            addFields(out.add(FIELDS), item.fields());
        }
        timeLeft(item.timeLeft());
        if (geometry == null) {
            close(item.lat(), item.lon());
        } else {
            out.add(style.geoJson ? "},\"geometry\":" : ",\"geometry\":")
                    .add(geometry.toGeoJson())
                    .add('}');
        }
    }

    public void begin() {
        out.add(style.geoJson ? "{\"type\":\"FeatureCollection\",\"features\":[" : "{\"items\":[");
    }

    /** Adds the item that the cursor is at. */
    public void add(Cursor row) {
        if (count++ > 0) {
            out.add(',');
        }
        // All that takes long comes first, so that the processor can work on it while the text is written.
        double lat = row.lat();
        double lon = row.lon();
        double meters = row.distanceMeters();
        int idLength = row.idLength();
        if (id.length < idLength + Long.BYTES) {
            // Strings reads whole words.
            id = new byte[2 * idLength + Long.BYTES];
        }
        row.copyId(id);
        open(row.layer());
        Strings.add(out, id, 0, idLength);
        position(lat, lon);
        out.add(DISTANCE).addDouble(meters);
        if (!Double.isNaN(row.alongMeters())) {
            out.add(ALONG).addDouble(row.alongMeters());
        }
        if (style.versions || style.values) {
            content(row.version(), row.rawBytes(), row.rawValueOffset(), row.valueLength());
        }
        if (row.fieldBytes() > 0) {
            row.visitFields(fields);
            fields.end();
            timeLeft(row.timeLeft());
        }
        close(lat, lon);
    }

    /** {@code next} is the cursor of the following page. */
    public void end(@Nullable String next, @Nullable Explain explain) {
        out.add("],\"count\":").addLong(count);
        if (next != null) {
            Strings.add(out.add(",\"next\":"), next);
        }
        if (explain != null) {
            out.add(",\"explain\":").add(Json.explain(explain));
        }
        out.add('}');
    }

    private void open(String next) {
        if (!next.equals(layer)) {
            int start = out.size();
            out.add(style.geoJson ? "{\"type\":\"Feature\",\"properties\":{\"layer\":" : "{\"layer\":");
            Strings.add(out, next);
            out.add(",\"id\":");
            opening = Arrays.copyOfRange(out.room(0), start, out.size());
            layer = next;
        } else {
            out.add(opening);
        }
    }

    private void position(double lat, double lon) {
        if (!style.geoJson) {
            out.add(LAT).addDouble(lat).add(LON).addDouble(lon);
        }
    }

    private void content(long version, byte[] bytes, int offset, int length) {
        if (style.versions) {
            out.add(VERSION).addLong(version).add('"');
        }
        if (style.values) {
            int start = out.size();
            if (!Strings.add(out.add(VALUE), bytes, offset, length)) {
                out.setSize(start);
                out.add(VALUE_BASE64)
                        .add(Base64.getEncoder().encode(Arrays.copyOfRange(bytes, offset, offset + length)))
                        .add('"');
            }
        }
    }

    private void timeLeft(@Nullable Duration timeLeft) {
        if (timeLeft != null) {
            out.add(TTL).addDouble(timeLeft.toMillis() / 1000.0);
        }
    }

    /** As one object. There must be a field. */
    public static Bytes addFields(Bytes out, Map<String, Object> fields) {
        char before = '{';
        for (Map.Entry<String, Object> field : fields.entrySet()) {
            Strings.add(out.add(before), field.getKey());
            out.add(':');
            switch (field.getValue()) {
                case String text -> Strings.add(out, text);
                case Double number -> addNumber(out, number);
                default -> out.add(field.getValue().toString());
            }
            before = ',';
        }
        return out.add('}');
    }

    private static void addNumber(Bytes out, double number) {
        if (Attributes.isWhole(number)) {
            out.addLong((long) number);
        } else {
            out.addDouble(number);
        }
    }

    /** Writes the fields of one row after another, as {@link #addFields} would. */
    private final class RowFields implements Attributes.Visitor {
        private boolean begun;

        @Override
        public void name(byte[] bytes, int at, int length) {
            // A name has only letters, digits and underscores.
            out.add(begun ? NEXT_FIELD : FIRST_FIELD).add(bytes, at, length).add(AFTER_NAME);
            begun = true;
        }

        @Override
        public void text(byte[] bytes, int at, int length) {
            Strings.add(out, bytes, at, length);
        }

        @Override
        public void number(double number) {
            addNumber(out, number);
        }

        @Override
        public void other(Object value) {
            out.add(value.toString());
        }

        void end() {
            if (begun) {
                out.add('}');
                begun = false;
            }
        }
    }

    private void close(double lat, double lon) {
        if (style.geoJson) {
            out.add(GEOMETRY).addDouble(lon).add(',').addDouble(lat).add(']').add('}');
        }
        out.add('}');
    }
}
