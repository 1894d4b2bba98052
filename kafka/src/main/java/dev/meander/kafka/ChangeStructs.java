package dev.meander.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import dev.meander.client.Item;
import dev.meander.client.ItemChange;
import java.util.Base64;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;

/** A change as Connect's data. A map's values have one type there, so an item's fields are in four maps. */
final class ChangeStructs {
    static final Schema KEY = SchemaBuilder.struct()
            .name("dev.meander.Name")
            .field("layer", Schema.STRING_SCHEMA)
            .field("id", Schema.STRING_SCHEMA)
            .build();

    static final Schema VALUE = SchemaBuilder.struct()
            .name("dev.meander.Change")
            .field("op", Schema.STRING_SCHEMA)
            .field("layer", Schema.STRING_SCHEMA)
            .field("id", Schema.STRING_SCHEMA)
            .field("version", Schema.INT64_SCHEMA)
            .field("lat", Schema.OPTIONAL_FLOAT64_SCHEMA)
            .field("lon", Schema.OPTIONAL_FLOAT64_SCHEMA)
            .field("value", Schema.OPTIONAL_BYTES_SCHEMA)
            .field("ttl_ms", Schema.OPTIONAL_INT64_SCHEMA)
            .field("numbers", mapOf(Schema.FLOAT64_SCHEMA))
            .field("large_integers", mapOf(Schema.INT64_SCHEMA))
            .field("texts", mapOf(Schema.STRING_SCHEMA))
            .field("booleans", mapOf(Schema.BOOLEAN_SCHEMA))
            .field("geometry", Schema.OPTIONAL_STRING_SCHEMA)
            .build();

    private ChangeStructs() {}

    static Struct key(ItemChange change) {
        return new Struct(KEY).put("layer", change.layer()).put("id", change.id());
    }

    static Struct value(ItemChange change) {
        Struct value = new Printable()
                .put("op", change.op().label())
                .put("layer", change.layer())
                .put("id", change.id())
                .put("version", change.version());
        Item item = change.item();
        return item == null
                ? value
                : value.put("lat", item.lat())
                        .put("lon", item.lon())
                        .put("value", item.value())
                        .put(
                                "ttl_ms",
                                item.timeLeft() == null ? null : item.timeLeft().toMillis())
                        .put(
                                "geometry",
                                item.geometry() == null ? null : item.geometry().toGeoJson())
                        .put("numbers", fields(item, Double.class))
                        .put("large_integers", fields(item, Long.class))
                        .put("texts", fields(item, String.class))
                        .put("booleans", fields(item, Boolean.class));
    }

    /** No layer has an empty name. */
    static Struct heartbeatKey(String slice) {
        return new Struct(KEY).put("layer", "").put("id", slice);
    }

    /** It has a change's schema, since it must pass the transforms and converters that were chosen for changes. */
    static Struct heartbeat(String slice, String cursor) {
        return new Printable()
                .put("op", "heartbeat")
                .put("layer", "")
                .put("id", slice)
                .put("version", 0L)
                .put("value", cursor.getBytes(UTF_8));
    }

    /** @param plain whether to make it as a transform would, without a text of its own */
    static Struct withValue(Struct change, Object value, boolean plain) {
        Struct copy = plain ? new Struct(VALUE) : new Printable();
        VALUE.fields().forEach(field -> copy.put(field, change.get(field)));
        return copy.put("value", value);
    }

    private static Map<String, Object> fields(Item item, Class<?> type) {
        return Maps.filterValues(item.fields(), type::isInstance);
    }

    private static Schema mapOf(Schema values) {
        return SchemaBuilder.map(Schema.STRING_SCHEMA, values).optional().build();
    }

    /** Kafka's {@code StringConverter} sends a struct's text, which would have the address of a byte array. */
    private static final class Printable extends Struct {
        Printable() {
            super(VALUE);
        }

        @Override
        public String toString() {
            return get("value") instanceof byte[] value
                    ? super.toString()
                            .replace(
                                    String.valueOf((Object) value),
                                    Base64.getEncoder().encodeToString(value))
                    : super.toString();
        }
    }
}
