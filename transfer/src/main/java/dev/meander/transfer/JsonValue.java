package dev.meander.transfer;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import dev.meander.protocol.FieldValues;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A JSON value, of which a bounded start is in memory. A small value is <em>whole</em>. A large one can be judged by its
 * start, and then streamed once with {@link #forEach}. Numbers keep their spelling.
 */
final class JsonValue {
    /** Python writes NaN for what is missing, and people leave comments and last commas. None is ambiguous. */
    static final JsonMapper JSON = JsonMapper.builder()
            .enable(
                    JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS,
                    JsonReadFeature.ALLOW_JAVA_COMMENTS,
                    JsonReadFeature.ALLOW_TRAILING_COMMA)
            .build();

    /** Of a whole value, in characters and {@link #OVERHEAD}s. That is about the bytes that it takes in memory. */
    private static final long MAX_SIZE = 20_000_000;

    private static final long OVERHEAD = 100;

    /** How MongoDB's Extended JSON writes ids and numbers. */
    private static final Set<String> WRAPPERS =
            Set.of("$oid", "$uuid", "$numberInt", "$numberLong", "$numberDouble", "$numberDecimal");

    /** A parser. One that fails while reading ahead throws only when the values before the fault have been used. */
    private static final class Source {
        final JsonParser json;
        final long linesBefore;

        @Nullable
        JacksonException failure;

        Source(JsonParser json, long linesBefore) {
            this.json = json;
            this.linesBefore = linesBefore;
        }
    }

    /** Empty unless it is a member of an object. */
    final String name;

    /** Where it starts. For a member that is no object or array, where its object does. */
    final long line;

    private final JsonToken token;
    private final String scalar;
    private List<JsonValue> children;
    private long size;
    private boolean whole;
    /** Null once its last token has been read. */
    private @Nullable Source source;

    private JsonValue(String name, long line, JsonToken token, String scalar) {
        this.name = name;
        this.line = line;
        this.token = token;
        this.scalar = scalar;
        whole = token.isScalarValue();
        children = whole ? List.of() : new ArrayList<>();
        size = OVERHEAD + name.length() + scalar.length();
    }

    /** Gives each value at the top of the parser's text to the action. */
    static void readAll(JsonParser json, long linesBefore, Consumer<JsonValue> action) {
        JsonValue top = new JsonValue("", 0, JsonToken.START_ARRAY, "");
        top.source = new Source(json, linesBefore);
        top.forEach(action);
    }

    static JsonValue ofText(String text) {
        return new JsonValue("", 0, JsonToken.VALUE_STRING, text);
    }

    /** The object or array that this is, or that this text spells. Two numbers in a text are an array. Else itself. */
    JsonValue parsed() {
        String text = scalar.strip();
        List<String> pair = Position.pair(text);
        List<JsonValue> values = new ArrayList<>();
        if (!pair.isEmpty()) {
            JsonValue array = new JsonValue(name, line, JsonToken.START_ARRAY, "");
            pair.forEach(number -> array.children.add(ofText(number)));
            array.whole = true;
            return array;
        } else if (text.startsWith("{") || text.startsWith("[")) {
            try (JsonParser json = JSON.createParser(text)) {
                readAll(json, 0, values::add);
            } catch (JacksonException notJson) {
                return this;
            }
        }
        return values.size() == 1 && values.getFirst().whole ? values.getFirst() : this;
    }

    boolean isObject() {
        return token == JsonToken.START_OBJECT;
    }

    boolean isArray() {
        return token == JsonToken.START_ARRAY;
    }

    /** An array that does not start with a plain value, and so is no row. */
    boolean isList() {
        return isArray() && (children.isEmpty() || !children.getFirst().isScalar());
    }

    boolean isScalar() {
        return token.isScalarValue();
    }

    boolean isNull() {
        return token == JsonToken.VALUE_NULL;
    }

    boolean isNumber() {
        return token.isNumeric();
    }

    boolean isBoolean() {
        return token.isBoolean();
    }

    boolean isWhole() {
        return whole;
    }

    /** About the bytes that it takes in memory. */
    long size() {
        return size;
    }

    /** The members or elements that are in memory: all of them, if it is whole. */
    List<JsonValue> children() {
        return children;
    }

    @Nullable
    JsonValue get(String member) {
        for (JsonValue child : children) {
            if (child.name.equals(member)) {
                return child;
            }
        }
        return null;
    }

    /** The value at a path such as {@code gps.0}, if there is one. */
    @Nullable
    JsonValue at(String path) {
        JsonValue value = this;
        for (String step : Splitter.on('.').omitEmptyStrings().split(path)) {
            JsonValue outer = value.parsed();
            Integer index = outer.isArray() ? Ints.tryParse(step) : null;
            value = index != null && index >= 0 && index < outer.children.size()
                    ? outer.children.get(index)
                    : outer.get(step);
            if (value == null) {
                return null;
            }
        }
        return value;
    }

    /** What MongoDB's {@code {"$oid": ...}} and the like stand for. Any other value is itself. */
    JsonValue unwrapped() {
        if (children.size() != 1 || !WRAPPERS.contains(children.getFirst().name)) {
            return this;
        }
        JsonValue inner = children.getFirst();
        return inner.name.startsWith("$number")
                ? new JsonValue(name, line, JsonToken.VALUE_NUMBER_FLOAT, inner.scalar)
                : inner;
    }

    /** As a table's cell would hold it. Null is empty. */
    String text() {
        JsonValue plain = unwrapped();
        return plain.isScalar() ? plain.scalar : json();
    }

    /** As strict JSON, in which an infinity can only be a text. */
    String json() {
        StringWriter text = new StringWriter();
        try (JsonGenerator json = JSON.createGenerator(text)) {
            write(json);
        }
        return text.toString();
    }

    private void write(JsonGenerator json) {
        switch (token) {
            case START_OBJECT -> {
                json.writeStartObject();
                children.forEach(member -> member.write(json.writeName(member.name)));
                json.writeEndObject();
            }
            case START_ARRAY -> {
                json.writeStartArray();
                children.forEach(element -> element.write(json));
                json.writeEndArray();
            }
            case VALUE_STRING -> json.writeString(scalar);
            case VALUE_NULL -> json.writeNull();
            default -> {
                if (isBoolean() || FieldValues.isNumber(scalar)) {
                    json.writeRawValue(scalar);
                } else {
                    json.writeString(scalar);
                }
            }
        }
    }

    /** Gives each member or element to the action. A value that is not whole keeps none of them afterwards. */
    void forEach(Consumer<JsonValue> action) {
        if (whole) {
            children.forEach(action);
            return;
        }
        List<JsonValue> waiting = new ArrayList<>(children.reversed());
        children = List.of();
        for (JsonValue child; (child = waiting.isEmpty() ? readChild() : waiting.removeLast()) != null; ) {
            child.readAhead();
            action.accept(child);
            child.skipRest();
        }
    }

    /** Throws if what is left of it is not JSON. */
    void skipRest() {
        if (!whole) {
            forEach(_ -> {});
        }
    }

    private void readAhead() {
        Source from = source;
        if (from != null && from.failure == null) {
            try {
                fill(MAX_SIZE);
            } catch (JacksonException e) {
                from.failure = e;
            }
        }
    }

    /** Only the last child can be unfinished. */
    private void fill(long limit) {
        while (!whole && size < limit) {
            if (!children.isEmpty() && !children.getLast().whole) {
                JsonValue last = children.getLast();
                size -= last.size;
                last.fill(limit - size);
                size += last.size;
                continue;
            }
            JsonValue child = readChild();
            whole = child == null;
            if (child != null) {
                children.add(child);
                size += child.size;
            }
        }
    }

    /** Reads the first token of the next member or element. Null after the last. */
    private @Nullable JsonValue readChild() {
        if (source == null) {
            return null;
        } else if (source.failure != null) {
            throw source.failure;
        }
        JsonParser json = source.json;
        String member = isObject() ? json.nextName() : "";
        JsonToken first = member == null ? null : json.nextToken();
        if (member == null || first == null || first.isStructEnd()) {
            source = null;
            return null;
        }
        long at = first.isScalarValue() && isObject()
                ? line
                : source.linesBefore + json.currentTokenLocation().getLineNr();
        String text = first.isScalarValue() ? json.getString() : "";
        JsonValue child = first == JsonToken.VALUE_NULL || (first.isNumeric() && text.equals("NaN"))
                ? new JsonValue(member, at, JsonToken.VALUE_NULL, "")
                : new JsonValue(member, at, first, text);
        child.source = child.whole ? null : source;
        return child;
    }
}
