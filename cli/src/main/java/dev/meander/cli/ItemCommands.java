package dev.meander.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.collect.Maps;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.json.GeoJson;
import dev.meander.gateway.json.ItemsJson;
import dev.meander.gateway.json.Json;
import dev.meander.geo.Geometry;
import dev.meander.protocol.FieldValues;
import dev.meander.protocol.ItemName;
import dev.meander.transfer.TextValues;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands on one item. Their JSON is the HTTP gateway's. */
final class ItemCommands {
    private ItemCommands() {}

    static String describe(byte[] value) {
        return Utf8.isWellFormed(value)
                ? Terminal.visible(new String(value, UTF_8))
                : "(" + value.length + " bytes, not text)";
    }

    /** Its fields as JSON and its time left, each after the separator. Empty if it has neither. */
    static String describe(Map<String, Object> fields, @Nullable Duration timeLeft, String separator) {
        String json = fields.isEmpty()
                ? ""
                : separator + describe(ItemsJson.addFields(new Bytes(), fields).take());
        return timeLeft == null
                ? json
                : json + separator + "expires in " + Terminal.decimal(timeLeft.toMillis() / 1e3, 1) + " s";
    }

    abstract static class OnItem extends ClientCommand {
        @Parameters(index = "0", paramLabel = "ID")
        String id = "";

        @Option(
                names = {"-l", "--layer"},
                description = "Default: default.")
        String layer = Item.DEFAULT_LAYER;

        final String name() {
            return Terminal.visible(layer + "/" + id);
        }
    }

    abstract static class Change extends OnItem {
        @Option(names = "--if-version", paramLabel = "V", description = "Only if the item has exactly this version.")
        @Nullable
        Long ifVersion;

        @Option(
                names = "--where",
                paramLabel = "CONDITION",
                description = "Only if the item meets this, such as state=free; may be repeated.")
        private List<String> conditions = new ArrayList<>();

        @Option(
                names = "--filter",
                paramLabel = "CQL2",
                description = "Likewise with AND, OR, NOT, IN, BETWEEN and IS NULL.")
        private List<String> filters = new ArrayList<>();

        @Option(
                names = "--key",
                paramLabel = "KEY",
                description =
                        "A request key. For ten minutes, a repeat with it changes nothing and gets the first outcome.")
        private @Nullable String key;

        /** What ends the sentence that tells of the outcome. */
        static String ending(Outcome outcome) {
            return outcome.replayed()
                    ? " (replayed: an earlier request with this key, and nothing has changed now)."
                    : ".";
        }

        final Outcome send(Write write) {
            Write conditional = ifVersion == null ? write : write.ifVersion(ifVersion);
            for (String condition : conditions) {
                conditional = conditional.where(condition);
            }
            for (String expression : filters) {
                conditional = conditional.filter(expression);
            }
            try (MeanderClient client = cluster.connect()) {
                Write keyed = key == null ? conditional : conditional.key(key);
                return json ? client.writeOrRead(keyed) : client.write(keyed);
            }
        }
    }

    abstract static class Save extends Change {
        @Option(
                names = "--value-file",
                paramLabel = "FILE",
                description = "Take the value from a file, or - for input.")
        private @Nullable Path valueFile;

        @Option(
                names = {"-f", "--field"},
                paramLabel = "NAME=VALUE",
                description =
                        "A number, true, false or else a text, which may be in double quotes; once for each field.")
        private List<String> texts = new ArrayList<>();

        @Option(names = "--ttl", paramLabel = "SECONDS", description = "Delete the item so much later.")
        private @Nullable Double ttlSeconds;

        @Option(
                names = "--geometry",
                paramLabel = "FILE",
                description =
                        "Make it a shape, with this GeoJSON Polygon or MultiPolygon; - for input. In a put or an upsert, LAT and LON then default to a point inside.")
        private @Nullable Path geometryFile;

        @Option(
                names = "--inside",
                paramLabel = "LAYER",
                description = "Only if the position is in some shape of this layer; may be repeated.")
        private List<String> inside = new ArrayList<>();

        @Option(names = "--outside", paramLabel = "LAYER", description = "Likewise, only if it is in none.")
        private List<String> outside = new ArrayList<>();

        /** Adds the position and the geometry that were given. Only a write that may insert needs a position. */
        final Write placed(Write bare, boolean mayInsert, @Nullable Double lat, @Nullable Double lon)
                throws IOException {
            checkArgument((lat == null) == (lon == null), "give LAT and LON together");
            Write write = bare;
            if (geometryFile != null) {
                Geometry geometry = GeoJson.read(
                                geometryFile.toString().equals("-")
                                        ? terminal().in().readAllBytes()
                                        : Files.readAllBytes(geometryFile))
                        .toGeometry();
                write = write.geometry(geometry);
                write = mayInsert
                        ? write.at(geometry.inside().lat(), geometry.inside().lon())
                        : write;
            }
            return lat == null || lon == null ? write : write.at(lat, lon);
        }

        final boolean hasGeometry() {
            return geometryFile != null;
        }

        /** Adds the value, fields and time to live that were given, and sends the write. */
        final int save(Write bare, @Nullable String text, List<String> removed) throws IOException {
            byte[] value = value(text);
            Map<String, @Nullable Object> fields =
                    new HashMap<>(Maps.transformValues(byName("--field", texts), this::fieldValue));
            for (String name : removed) {
                checkArgument(fields.put(name, null) == null, "the field %s is both set and removed", name);
            }
            Write write = (value == null ? bare : bare.value(value)).fields(fields);
            for (String zones : inside) {
                write = write.inside(zones);
            }
            for (String zones : outside) {
                write = write.outside(zones);
            }
            Outcome outcome = send(ttlSeconds == null ? write : write.ttlSeconds(ttlSeconds));
            if (json) {
                terminal().print(Json.saved(outcome));
            } else {
                terminal()
                        .print("Saved " + name() + " as version " + outcome.version()
                                + describe(outcome.fields(), null, ", with ") + ending(outcome));
            }
            return Exit.OK;
        }

        /** An option of the type Map would keep only the last value of a name. */
        static Map<String, String> byName(String option, List<String> pairs) {
            Map<String, String> values = new LinkedHashMap<>();
            for (String pair : pairs) {
                String[] parts = pair.split("=", 2);
                checkArgument(parts.length == 2, "%s takes NAME=VALUE, not %s", option, pair);
                checkArgument(values.put(parts[0], parts[1]) == null, "%s has the field %s twice", option, parts[0]);
            }
            return values;
        }

        private Object fieldValue(String text) {
            String quoted = FieldValues.unquoted(text);
            Object value = quoted != null ? quoted : TextValues.of(text);
            if (quoted == null && value instanceof String && FieldValues.isNumber(text)) {
                // One that no field can hold is refused, since here its user can still add quotes.
                FieldValues.guess(text);
                terminal()
                        .say("note: " + text + " is stored as a text, since a number would not keep how it is written");
            }
            return value;
        }

        private byte @Nullable [] value(@Nullable String text) throws IOException {
            if (valueFile == null) {
                return text == null ? null : text.getBytes(UTF_8);
            }
            if (text != null) {
                throw new IllegalArgumentException("give a value or --value-file, not both");
            }
            try (InputStream in =
                    valueFile.toString().equals("-") ? terminal().in() : Files.newInputStream(valueFile)) {
                byte[] value = in.readNBytes(ItemName.MAX_VALUE_BYTES);
                if (in.read() >= 0) {
                    throw new MeanderException(
                            ErrorCode.TOO_LARGE, "the value is over the limit of " + value.length + " bytes");
                }
                return value;
            }
        }
    }

    @Command(name = "put", description = "Insert an item, or replace all of it.")
    static final class Put extends Save {
        @Parameters(index = "1", arity = "0..1", paramLabel = "LAT")
        private @Nullable Double lat;

        @Parameters(index = "2", arity = "0..1", paramLabel = "LON")
        private @Nullable Double lon;

        @Parameters(index = "3", arity = "0..1", paramLabel = "VALUE", description = "Text. Default: empty.")
        private @Nullable String text;

        @Option(names = "--if-absent", description = "Only if there is no such item.")
        private boolean ifAbsent;

        @Option(names = "--if-present", description = "Only if there is such an item.")
        private boolean ifPresent;

        @Override
        public Integer call() throws IOException {
            if ((ifAbsent ? 1 : 0) + (ifPresent ? 1 : 0) + (ifVersion == null ? 0 : 1) > 1) {
                throw new IllegalArgumentException("give only one of --if-absent, --if-present and --if-version");
            }
            checkArgument(lat != null || hasGeometry(), "give LAT and LON, or --geometry");
            Write write = placed(Write.put(layer, id, 0, 0, new byte[0]), true, lat, lon);
            return save(ifAbsent ? write.ifAbsent() : ifPresent ? write.ifPresent() : write, text, List.of());
        }
    }

    @Command(name = "patch", description = "Change only some parts of an item.")
    static final class Patch extends Save {
        @Parameters(index = "1", arity = "0..1", paramLabel = "LAT")
        private @Nullable Double lat;

        @Parameters(index = "2", arity = "0..1", paramLabel = "LON")
        private @Nullable Double lon;

        @Option(names = "--value", paramLabel = "TEXT", description = "The new value.")
        private @Nullable String text;

        @Option(names = "--remove", paramLabel = "NAME", description = "Take this field away; may be repeated.")
        private List<String> removed = new ArrayList<>();

        @Option(names = "--add", paramLabel = "NAME=NUMBER", description = "Add to this field; once for each field.")
        private List<String> amounts = new ArrayList<>();

        @Option(
                names = "--upsert",
                description = "With a position: insert the item if there is none, whatever --where says.")
        private boolean upsert;

        @Option(names = "--remove-geometry", description = "Make a shape a plain item.")
        private boolean noGeometry;

        @Override
        public Integer call() throws IOException {
            checkArgument(!(noGeometry && hasGeometry()), "give --geometry or --remove-geometry, not both");
            Write write = placed(Write.patch(layer, id), upsert, lat, lon);
            write = noGeometry ? write.geometry(null) : write;
            for (Map.Entry<String, String> amount : byName("--add", amounts).entrySet()) {
                write = write.add(amount.getKey(), FieldValues.number(amount.getValue()));
            }
            return save(upsert ? write.upsert() : write, text, removed);
        }
    }

    @Command(name = "delete", description = "Delete an item, if there is one.")
    static final class Delete extends Change {
        @Override
        public Integer call() {
            Outcome outcome = send(Write.delete(layer, id));
            if (json) {
                terminal().print(Json.deleted(outcome));
            } else {
                terminal().print((outcome.existed() ? "Deleted " : "There was no ") + name() + ending(outcome));
            }
            return Exit.OK;
        }
    }

    @Command(name = "get", description = "Show an item.")
    static final class Get extends OnItem {
        @Option(names = "--geojson", description = "Print a GeoJSON feature.")
        private boolean geoJson;

        @Option(names = "--raw", description = "Print the value's bytes, and nothing else.")
        private boolean raw;

        @Override
        public Integer call() {
            Item item;
            try (MeanderClient client = cluster.connect()) {
                item = client.get(layer, id)
                        .orElseThrow(() -> new MeanderException(ErrorCode.NOT_FOUND, "there is no item " + name()));
            }
            if (raw) {
                terminal().write(item.value());
            } else if (json || geoJson) {
                terminal().print(ItemsJson.item(item, new ItemsJson.Style(geoJson, true, true)));
            } else {
                terminal()
                        .print(name() + " at " + item.lat() + ", " + item.lon() + ", version " + item.version()
                                + describe(item.fields(), item.timeLeft(), ", "));
                if (item.geometry() != null) {
                    terminal().print(item.geometry().toWkt());
                }
                if (item.value().length > 0) {
                    terminal().print(describe(item.value()));
                }
            }
            return Exit.OK;
        }
    }
}
