package dev.meander.gateway.json;

import static dev.meander.gateway.common.Errors.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.Write;
import dev.meander.gateway.common.Errors;
import dev.meander.geo.Geometry;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.FieldValues;
import dev.meander.protocol.Filter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;

/** The fields of one write, read strictly: no unknown or repeated field, no number in quotes, nothing left over. */
public final class WriteFields {
    public static final int MAX_BATCH = 10_000;

    /** One element of a batch: a write, or why it is not one. */
    public record Entry(
            boolean delete, @Nullable Write write, @Nullable MeanderException error) {}

    private @Nullable String op;
    private @Nullable String layer;
    private @Nullable String id;
    private @Nullable String key;
    private @Nullable Double lat;
    private @Nullable Double lon;
    private byte @Nullable [] value;
    private @Nullable Map<String, @Nullable Object> fields;
    private @Nullable Double ttlSeconds;
    private @Nullable GeoJson geometry;
    private boolean geometryIsNull;
    private boolean ttlIsNull;
    private boolean valueIsNull;
    private boolean fieldsAreNull;
    private Map<String, @Nullable Object> add = Map.of();
    private boolean upsert;
    private final List<String> where = new ArrayList<>();
    private final List<String> filters = new ArrayList<>();
    private final List<String> inside = new ArrayList<>();
    private final List<String> outside = new ArrayList<>();
    private @Nullable UnaryOperator<Write> condition;
    private @Nullable MeanderException firstError;

    /** The fields of a body that holds one write. */
    public static WriteFields of(byte[] body) {
        return parse(body, WriteFields::read);
    }

    /** A bad element spoils only itself. Each is shown to the listener as it is read. */
    public static List<Entry> batch(byte[] body, Consumer<Entry> onEntry) {
        return list(body, "writes", MAX_BATCH, json -> {
            Entry entry = read(json).entry();
            onEntry.accept(entry);
            return entry;
        });
    }

    /** Of a body that has only an array of this name. */
    static <T> List<T> list(byte[] body, String name, int most, Function<JsonParser, T> element) {
        return parse(body, json -> {
            if (json.currentToken() != JsonToken.START_OBJECT
                    || !name.equals(json.nextName())
                    || json.nextToken() != JsonToken.START_ARRAY) {
                throw invalid("a batch is {\"" + name + "\": [...]}");
            }
            List<T> elements = new ArrayList<>();
            while (json.nextToken() != JsonToken.END_ARRAY) {
                if (elements.size() == most) {
                    throw new MeanderException(ErrorCode.TOO_LARGE, "a batch is limited to " + most + " " + name);
                }
                elements.add(element.apply(json));
            }
            if (json.nextToken() != JsonToken.END_OBJECT) {
                throw invalid("a batch has no field but \"" + name + "\"");
            }
            return elements;
        });
    }

    public void requireVersion(String text) {
        Long version = Longs.tryParse(text);
        if (version == null) {
            throw invalid("if_version must be a version that a reply gave, not " + Errors.quote(text));
        }
        require(true, write -> write.ifVersion(version));
    }

    public void requireAll(List<String> conditions, List<String> expressions) {
        where.addAll(conditions);
        filters.addAll(expressions);
    }

    public void requireZones(List<String> insideLayers, List<String> outsideLayers) {
        inside.addAll(insideLayers);
        outside.addAll(outsideLayers);
    }

    /** Whether {@link #toWrite} may take too long for a loop. */
    public boolean hasLargeGeometry() {
        return geometry != null && !geometry.isSmall();
    }

    /** That of the request's header. */
    public void setKey(String header) {
        agree("key", key, header);
        key = header;
    }

    public void allowInsert(boolean wanted) {
        upsert |= wanted;
    }

    public void require(boolean wanted, UnaryOperator<Write> next) {
        if (wanted) {
            if (condition != null) {
                throw invalid("give only one of if_version, if_absent and if_present");
            }
            condition = next;
        }
    }

    /** The write that a request's method and path name. Fields that repeat those must agree with them. */
    public Write toWrite(String op, String layer, String id) {
        if (firstError != null) {
            throw firstError;
        }
        agree("op", this.op, op);
        agree("layer", this.layer, layer);
        agree("id", this.id, id);
        Geometry outline = geometry == null ? null : geometry.toGeometry();
        if (outline != null && lat == null && lon == null && (op.equals("put") || upsert)) {
            lat = outline.inside().lat();
            lon = outline.inside().lon();
        }
        Write write = switch (op) {
            case "put" ->
                Write.put(layer, id, given("lat", lat), given("lon", lon), value == null ? new byte[0] : value);
            case "patch" -> patch(layer, id);
            case "delete" -> {
                if (lat != null || lon != null || value != null) {
                    throw invalid("a delete takes no lat, lon or value");
                }
                yield Write.delete(layer, id);
            }
            default -> throw invalid("op must be put, patch or delete, not " + Errors.quote(op));
        };
        write = outline != null || (geometryIsNull && op.equals("patch")) ? write.geometry(outline) : write;
        for (String each : inside) {
            write = write.inside(each);
        }
        for (String each : outside) {
            write = write.outside(each);
        }
        // Generated clients send an empty object with every write, deletes included.
        write = fields == null || fields.isEmpty() ? write : write.fields(fields);
        write = ttlSeconds == null ? write : write.ttlSeconds(ttlSeconds);
        for (String each : where) {
            write = write.where(each);
        }
        for (String each : filters) {
            write = write.filter(each);
        }
        for (Map.Entry<String, @Nullable Object> each : add.entrySet()) {
            if (!(each.getValue() instanceof Number amount)) {
                throw invalid("only a number can be added to field " + Errors.quote(each.getKey()));
            }
            write = write.add(each.getKey(), amount);
        }
        write = key == null ? write : write.key(key);
        write = upsert ? write.upsert() : write;
        return condition == null ? write : condition.apply(write);
    }

    private Write patch(String layer, String id) {
        if (ttlIsNull) {
            throw invalid("a patch cannot take a time to live away; a PUT without ttl_s does");
        }
        if (valueIsNull && value == null) {
            throw invalid("a patch's value cannot be null; give \"\" to empty it, or leave it out to keep it");
        }
        if (fieldsAreNull) {
            throw invalid("a patch's fields cannot be null; give null for each field that is to go, or leave them out");
        }
        Write patch = Write.patch(layer, id);
        patch = lat == null && lon == null ? patch : patch.at(given("lat", lat), given("lon", lon));
        return value == null ? patch : patch.value(value);
    }

    private Entry entry() {
        try {
            Write write = toWrite(
                    Objects.requireNonNullElse(op, "put"),
                    Objects.requireNonNullElse(layer, Item.DEFAULT_LAYER),
                    Objects.requireNonNullElse(id, ""));
            return new Entry("delete".equals(op), write, null);
        } catch (MeanderException e) {
            return new Entry(false, null, e);
        }
    }

    static <T> T parse(byte[] body, Function<JsonParser, T> reader) {
        if (!Utf8.isWellFormed(body)) {
            throw invalid("the body is not valid UTF-8; send other bytes as value_base64");
        }
        try (JsonParser json = Json.FACTORY.createParser(ObjectReadContext.empty(), body)) {
            if (json.nextToken() == null) {
                throw invalid("the body is empty; it must be a JSON object");
            }
            T result = reader.apply(json);
            if (json.nextToken() != null) {
                throw invalid("the body has more after its JSON object");
            }
            return result;
        } catch (JacksonException e) {
            // The parser's advice on its own features and sources means nothing to a caller.
            String cause =
                    e.getOriginalMessage().replaceFirst("(: enable `| \\(start marker| \\(for \\w+ starting).*", "");
            String where =
                    e.getLocation() == null ? "" : " at byte " + e.getLocation().getByteOffset();
            throw invalid("the body is not valid JSON" + where + ": " + cause);
        }
    }

    private static WriteFields read(JsonParser json) {
        WriteFields fields = new WriteFields();
        if (json.currentToken() != JsonToken.START_OBJECT) {
            fields.firstError = invalid("a write must be a JSON object");
            json.skipChildren();
            return fields;
        }
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            json.nextToken();
            try {
                fields.set(name, json);
            } catch (MeanderException e) {
                fields.firstError = Objects.requireNonNullElse(fields.firstError, e);
                json.skipChildren();
            }
        }
        return fields;
    }

    private void set(String name, JsonParser json) {
        switch (name) {
            case "op" -> op = text(name, json);
            case "layer" -> layer = text(name, json);
            case "id" -> id = text(name, json);
            case "key" -> key = json.currentToken() == JsonToken.VALUE_NULL ? null : text(name, json);
            case "lat" -> lat = number(name, json);
            case "lon" -> lon = number(name, json);
            case "value", "value_base64" -> setValue(name, json);
            case "fields" -> {
                fieldsAreNull = json.currentToken() == JsonToken.VALUE_NULL;
                fields = fieldsAreNull ? null : readFields(name, json);
            }
            case "add" -> add = readFields(name, json);
            case "upsert" -> allowInsert(flag(name, json));
            case "filter" -> filters.add(text(name, json));
            case "ttl_s" -> {
                ttlIsNull = json.currentToken() == JsonToken.VALUE_NULL;
                ttlSeconds = ttlIsNull ? null : number(name, json);
            }
            case "geometry" -> {
                geometryIsNull = json.currentToken() == JsonToken.VALUE_NULL;
                geometry = geometryIsNull ? null : GeoJson.member(json);
            }
            case "where" -> readTexts(name, json, where);
            case "inside" -> readTexts(name, json, inside);
            case "outside" -> readTexts(name, json, outside);
            case "if_version" -> requireVersion(text(name, json));
            case "if_absent" -> require(flag(name, json), Write::ifAbsent);
            case "if_present" -> require(flag(name, json), Write::ifPresent);
            default ->
                throw invalid(
                        "unknown field " + Errors.quote(name) + "; a write has lat, lon, value or value_base64,"
                                + " fields, geometry, add, ttl_s, upsert, key, where, filter, inside, outside, and if_version, if_absent or if_present");
        }
    }

    /** The write judges the fields, so that a bad one does not stop the reading of a batch. */
    private Map<String, @Nullable Object> readFields(String member, JsonParser json) {
        expect(json.currentToken() == JsonToken.START_OBJECT, member, "an object", json);
        Map<String, @Nullable Object> read = new HashMap<>();
        int nulls = 0;
        int values = 0;
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            Object field = switch (json.nextToken()) {
                case VALUE_NULL -> null;
                case VALUE_TRUE, VALUE_FALSE -> json.getBooleanValue();
                case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> exactNumber(name, json);
                case VALUE_STRING -> json.getString();
                default -> List.of();
            };
            json.skipChildren();
            // One too many of either kind refuses the write, but for nulls in a put, which mean nothing.
            if ((field == null ? nulls++ : values++) <= Attributes.MAX_FIELDS) {
                read.put(name, field);
            }
        }
        return read;
    }

    /** Does not throw, since the rest of the object must still be read. */
    private Number exactNumber(String name, JsonParser json) {
        try {
            return FieldValues.number(json.getString());
        } catch (IllegalArgumentException e) {
            firstError = Objects.requireNonNullElse(
                    firstError, invalid("field " + Errors.quote(name) + ": " + e.getMessage()));
            return 0;
        }
    }

    private static void readTexts(String name, JsonParser json, List<String> texts) {
        if (!json.isExpectedStartArrayToken()) {
            texts.add(text(name, json));
            return;
        }
        boolean sound = true;
        while (json.nextToken() != JsonToken.END_ARRAY) {
            sound &= json.currentToken() == JsonToken.VALUE_STRING;
            if (texts.size() <= Filter.MAX_CONDITIONS) {
                texts.add(json.getString());
            }
            json.skipChildren();
        }
        if (!sound) {
            throw invalid(name + " must be a string or an array of strings");
        }
    }

    private void setValue(String name, JsonParser json) {
        if (json.currentToken() == JsonToken.VALUE_NULL) {
            valueIsNull = true;
            return;
        }
        if (value != null) {
            throw invalid("give value or value_base64, not both");
        }
        String text = name.equals("value") && json.currentToken().isStructStart() ? structure(json) : text(name, json);
        try {
            if (name.equals("value")) {
                // Throws at an unpaired surrogate, which getBytes would turn into '?'.
                int _ = Utf8.encodedLength(text);
                value = text.getBytes(UTF_8);
            } else {
                value = Base64.getDecoder().decode(text);
            }
        } catch (IllegalArgumentException e) {
            throw invalid(name + " is malformed: " + e.getMessage());
        }
    }

    /** The object or array that the parser is on, as compact JSON. Numbers keep their spelling. */
    private static String structure(JsonParser json) {
        StringWriter text = new StringWriter();
        try (JsonGenerator copy = Json.FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
            copy.copyCurrentEvent(json);
            while (!copy.streamWriteContext().inRoot()) {
                if (json.nextToken().isNumeric()) {
                    copy.writeNumber(json.getString());
                } else {
                    copy.copyCurrentEvent(json);
                }
            }
        }
        return text.toString();
    }

    private static String text(String name, JsonParser json) {
        expect(json.currentToken() == JsonToken.VALUE_STRING, name, "a string", json);
        return json.getString();
    }

    private static double number(String name, JsonParser json) {
        expect(json.currentToken().isNumeric(), name, "a number", json);
        return json.getDoubleValue();
    }

    private static boolean flag(String name, JsonParser json) {
        expect(json.currentToken().isBoolean(), name, "true or false", json);
        return json.getBooleanValue();
    }

    private static void expect(boolean holds, String name, String wanted, JsonParser json) {
        if (!holds) {
            String found = switch (json.currentToken()) {
                case START_OBJECT -> "an object";
                case START_ARRAY -> "an array";
                case VALUE_STRING -> "the string " + Errors.quote(json.getString());
                default -> json.getString();
            };
            throw invalid(name + " must be " + wanted + ", not " + found);
        }
    }

    private static double given(String name, @Nullable Double number) {
        if (number == null) {
            throw invalid(name + " is missing");
        }
        return number;
    }

    private static void agree(String name, @Nullable String field, String wanted) {
        if (field != null && !field.equals(wanted)) {
            throw invalid("the body's " + name + " is " + Errors.quote(field) + ", but the request is for "
                    + Errors.quote(wanted));
        }
    }
}
