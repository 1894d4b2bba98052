package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.Write;
import dev.meander.geo.CoordinateSystems;
import dev.meander.geo.Geometry;
import dev.meander.protocol.FieldValues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Turns the cells of any format into items, and accounts for every row that it cannot. */
final class Rows {
    /** What undecodable bytes are read as: half a surrogate pair, which no valid text holds. */
    static final char UNDECODABLE = (char) 0xDFFF;

    static final String NAME_THE_ENCODING = "name the file's encoding, as in --encoding windows-1252";

    /** A file that starts with this many bad rows is being read the wrong way. */
    private static final int MAX_BAD_AT_START = 1000;

    /** A row is good without these. */
    private static final List<Field> OPTIONAL = List.of(Field.LAYER, Field.VALUE, Field.FIELDS, Field.TTL);

    private static final int MAX_NOTES = 20;
    private static final int MAX_HELD_ROWS = 1000;
    private static final int MAX_HELD_BYTES = 16 << 20;

    /** Makes the rows of a file once its format is known, since that may settle what the options mean. */
    static final class Opener {
        private final Report report;
        private final Consumer<Row> sink;
        private @Nullable Rows rows;

        Opener(Report report, Consumer<Row> sink) {
            this.report = report;
            this.sink = sink;
        }

        Rows open(ReadOptions options, @Nullable String geometry) {
            rows = new Rows(options, geometry, report, sink);
            return rows;
        }

        boolean isOpen() {
            return rows != null;
        }

        Rows opened() {
            return requireNonNull(rows);
        }
    }

    final ReadOptions options;

    /** The column that the file declares to be the geometry of all its rows, if any. */
    final @Nullable String geometry;

    /** The options' columns. A layer that is given rules out a layer column that is not asked for. */
    final Map<Field, String> chosen = new EnumMap<>(Field.class);

    final NamedColumns named = new NamedColumns();

    private final FieldColumns fieldColumns;
    private final Set<String> leftOut = new HashSet<>();
    private final Overrides overrides;
    private final Crs crs = new Crs();
    private final Sides sides = new Sides();
    private final List<Row> held = new ArrayList<>();
    private final Report report;
    private final Consumer<Row> sink;
    private final Map<String, Set<Object>> notedByTopic = new HashMap<>();
    private @Nullable Columns lastColumns;

    /** The kinds of row with those columns whose left-out columns have been noted. */
    private final Set<List<Boolean>> notedKinds = new HashSet<>();

    private @Nullable TableNumbers table;
    private boolean insideOnLeft;
    private long heldBytes;
    private long reports;
    private long good;
    private long bad;

    private Rows(ReadOptions options, @Nullable String geometry, Report report, Consumer<Row> sink) {
        this.geometry = options.overrides().items().isEmpty() ? geometry : null;
        this.options = options;
        overrides = options.overrides();
        fieldColumns = new FieldColumns(
                options.fieldColumns(), overrides.textColumns(), text -> note("types", text, () -> text));
        this.report = report;
        this.sink = sink;
        chosen.putAll(options.columns());
        if (options.layer() != null) {
            chosen.putIfAbsent(Field.LAYER, "");
        }
        if (chosen.values().stream().anyMatch(column -> column.equals("fields") || column.startsWith("fields."))) {
            // Some portals put all of a record under that name.
            chosen.putIfAbsent(Field.FIELDS, "");
        }
        for (Field field : OPTIONAL) {
            if (!chosen.getOrDefault(field, "").isEmpty()) {
                named.add(field.flag(), requireNonNull(chosen.get(field)));
            }
        }
        fieldColumns.wanted().forEach(field -> named.add(field.flag(), field.column()));
        overrides.sideColumns().forEach(column -> named.add("--side-column", column));
    }

    long bad() {
        return bad;
    }

    /** Throws as {@link Columns} does. */
    Columns columns(List<String> names, boolean isFeature) {
        return new Columns(
                names,
                chosen,
                List.of(Field.values()),
                geometry == null && isFeature ? JsonRecord.GEOMETRY : geometry,
                fieldColumns.wanted().stream().map(FieldColumns.Wanted::column).toList());
    }

    /** Throws unless a table has the columns that the options name, under headings that leave no doubt. */
    void checkHeader(Columns columns) {
        named.requireAmong(columns);
        checkHeadings(columns);
    }

    /** From now on fields and times to live are read as this table writes its numbers. */
    TableNumbers numbersOf(Columns columns, char separator) {
        List<Integer> used = Stream.concat(
                        fieldColumns.wanted().stream()
                                .filter(field -> !field.asText())
                                .map(field -> columns.require(field.flag(), field.column())),
                        Columns.find(Field.TTL, columns.names, chosen).stream())
                .filter(place -> place.path().isEmpty())
                .map(Columns.Place::column)
                .toList();
        table = new TableNumbers(columns, separator, overrides.decimalMark(), used);
        return table;
    }

    private void checkHeadings(Columns columns) {
        columns.requireSeconds(chosen.containsKey(Field.TTL));
        if (columns.doubt != null && !overrides.settlesSigns()) {
            throw new BadFileException(columns.doubt);
        }
    }

    /** Throws if the cell or member names another system of coordinates. */
    void checkCrs(long line, String name, JsonValue value) {
        if (value.name.equals("transform") && value.get("scale") != null && value.get("translate") != null) {
            throw new BadFileException(
                    "line " + line + ": positions are on a grid, as in TopoJSON; convert the file first, as with"
                            + " ogr2ogr items.geojsonl FILE");
        } else if (!overrides.assumeWgs84() && crs.isForeign(name, value)) {
            throw new BadFileException("line " + line + ": " + Columns.quote(name) + Crs.FOREIGN + Crs.OVERRIDE);
        }
    }

    /** For a system that the file declares, as {@link CoordinateSystems#isWgs84} takes it. */
    void requireWgs84(String column, Object system) {
        if (!overrides.assumeWgs84() && !CoordinateSystems.isWgs84(system)) {
            throw new BadFileException("the crs of " + Columns.quote(column) + Crs.FOREIGN + Crs.OVERRIDE);
        }
    }

    /** From now on a polygon is bad if its file, which has the inside on the left of each ring, means other ground than would be stored. */
    void requireInsideOnLeft() {
        insideOnLeft = true;
    }

    /**
     * Null if the row is bad, which has then been reported.
     *
     * @param guarded whether cells may carry a {@link Guard}
     * @throws BadFileException if the row shows that the file's positions cannot be taken as they are
     */
    @Nullable
    Row toRow(long line, Columns columns, List<String> cells, boolean guarded) {
        boolean isNew = columns != lastColumns;
        if (isNew) {
            lastColumns = columns;
            notedKinds.clear();
            checkHeadings(columns);
        }
        named.see(columns, cells);
        Row row;
        try {
            row = parse(line, columns, cells, guarded && !options.verbatim());
        } catch (IllegalArgumentException | MeanderException e) {
            // Numbers in another system are mostly out of range, and it is the system that should be named.
            if (isNew) {
                noteLeftOut(columns, cells, columns.has(Field.POSITION) || columns.hasGeometryBeside(cells));
            }
            checkUnused(line, columns, cells, 0, 0);
            reject(line, String.valueOf(e.getMessage()));
            return null;
        }

        checkUnused(line, columns, cells, row.lat(), row.lon());
        return row;
    }

    /** For a system of coordinates or a side, also in the members of objects and of the position. */
    private void checkUnused(long line, Columns columns, List<String> cells, double lat, double lon) {
        int latColumn = columns.indexOf(Field.LAT);
        int lonColumn = columns.indexOf(Field.LON);
        int between = Math.abs(latColumn - lonColumn) == 2 && !(cells instanceof JsonRecord)
                ? (latColumn + lonColumn) / 2
                : -1;
        for (int column : columns.rest) {
            JsonValue value = new Columns.Place(column, "").value(cells);
            if (value != null && !columns.isOnlyAField(column)) {
                boolean isJson = value.isScalar() && value.text().startsWith("{") && columns.isGeometry(column);
                checkUnused(line, columns.label(column), column == between, isJson ? value.parsed() : value, lat, lon);
            }
        }
        JsonValue position = columns.value(Field.POSITION, cells);
        if (position != null
                && (position.isObject() || position.text().stripLeading().startsWith("{"))) {
            checkUnused(line, columns.name(Field.POSITION), false, position.parsed(), lat, lon);
        }
    }

    private void checkUnused(long line, String name, boolean between, JsonValue value, double lat, double lon) {
        checkCrs(line, name, value);
        if (value.isObject()) {
            for (JsonValue member : value.children()) {
                checkUnused(line, name + "." + member.name, false, member, lat, lon);
            }
        } else if (value.isScalar() && !overrides.settlesSigns() && !name.equals("layer")) {
            sides.add(line, name, between, value.text(), lat, lon);
        }
    }

    /** Rows wait while later ones may yet show that the import must stop. */
    void save(Row row) {
        good++;
        held.add(row);
        heldBytes += row.bytes();
        boolean waits = sides.isInDoubt() || (good <= MAX_HELD_ROWS && named.isWaiting());
        if (!waits || held.size() == MAX_HELD_ROWS || heldBytes > MAX_HELD_BYTES) {
            release();
        }
    }

    void release() {
        sides.decide(good);
        held.forEach(sink);
        held.clear();
        heldBytes = 0;
    }

    /** After the last row. */
    void finish() {
        requireNamedColumns();
        release();
    }

    void requireNamedColumns() {
        if (good > 0) {
            named.requireSeen();
        }
    }

    void reject(long line, String why) {
        reject(line, 1, why);
    }

    void reject(long line, long count, String why) {
        report.badRows(line, count, why);
        bad += count;
        if (++reports == MAX_BAD_AT_START && good == 0) {
            throw new BadFileException("the first " + bad + " rows are all bad, the last at line " + line + ": " + why);
        }
    }

    /** Says each kind of thing once. */
    void note(Object kind, Supplier<String> text) {
        note("", kind, text);
    }

    /** Each topic has its own limit, so that no number of other notes hides it. */
    void note(String topic, Object kind, Supplier<String> text) {
        Set<Object> noted = notedByTopic.computeIfAbsent(topic, _ -> new HashSet<>());
        if (noted.size() < MAX_NOTES && noted.add(kind)) {
            report.note(text.get() + (noted.size() == MAX_NOTES ? ". Further notes of this kind are not shown" : ""));
        }
    }

    static byte[] base64(String text) {
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("the value is not Base64: " + e.getMessage(), e);
        }
    }

    private void noteLeftOut(Columns columns, List<String> cells, boolean usesGeometry) {
        if (!notedKinds.add(List.of(usesGeometry, columns.hasGeometryBeside(cells), columns.isFromSpare(cells)))) {
            return;
        }
        List<String> rest = Arrays.stream(columns.rest)
                .filter(column -> columns.leavesOut(column, cells, usesGeometry))
                .filter(column -> !fieldColumns.takes(columns, column))
                .filter(column -> overrides.sideColumns().stream().noneMatch(columns.names.get(column)::equals))
                .mapToObj(columns.names::get)
                .filter(name -> !name.isBlank())
                .toList();
        List<String> fresh =
                rest.stream().filter(name -> !leftOut.contains(name)).toList();
        if (!fresh.isEmpty() && !options.restAsValue() && leftOut.size() < MAX_NOTES * JsonRecord.MAX_MEMBERS) {
            leftOut.addAll(fresh);
            note(
                    "left out",
                    fresh,
                    () -> "left out: " + Columns.quote(fresh)
                            + "; keep one with --value-column or --field-column, or all with --rest-as-value");
        }
        if (!options.columns().containsKey(Field.LAYER) && rest.stream().anyMatch("layer"::equalsIgnoreCase)) {
            note(
                    "layer",
                    "",
                    () -> "every row goes in the layer " + Columns.quote(String.valueOf(options.layer()))
                            + "; --layer-column layer keeps the layers that the file names");
        }
    }

    /** What is not kept of the columns that are used, and where an option's path finds nothing. */
    private void noteGaps(long line, Columns columns, List<String> cells, Position position) {
        if (!position.rest().isEmpty()) {
            note(
                    "position",
                    position.rest(),
                    () -> "line " + line + ": only the latitude and the longitude of "
                            + Columns.quote(columns.name(Field.POSITION)) + " make the position, without "
                            + position.rest());
        }
        if (cells instanceof JsonRecord record) {
            for (String name : record.replaced) {
                note(
                        "replaced",
                        name,
                        () -> "line " + line + ": the feature's own " + Columns.quote(name)
                                + " is left out for its property of that name");
            }
        }
        for (Field field : OPTIONAL) {
            if (columns.hasPath(field) && columns.value(field, cells) == null) {
                note(
                        "paths",
                        field,
                        () -> "line " + line + " has nothing at "
                                + Overrides.option(field.flag(), requireNonNull(chosen.get(field)))
                                + "; that counts as an empty cell");
            }
        }
    }

    /** Of a row that could have its position from either a geometry or coordinates. */
    private void noteSource(long line, Columns columns, List<String> cells, boolean isDrawn) {
        if (columns.isFromSpare(cells)) {
            note(
                    "spare",
                    () -> "line " + line
                            + " has no geometry; such rows have the position of their latitude and longitude");
        } else if (columns.yieldsToGeometry && columns.mayHaveGeometryBeside()) {
            Supplier<String> both =
                    () -> Columns.quote(columns.name(Field.LON)) + " and " + Columns.quote(columns.name(Field.LAT));
            note(
                    isDrawn ? "drawn" : "undrawn",
                    () -> isDrawn
                            ? "line " + line + ": its geometry gives the position, and " + both.get()
                                    + " are left out; --lon-column and --lat-column choose them"
                            : "line " + line + " has no geometry in degrees; such rows have the position of "
                                    + both.get());
        }
    }

    private Row parse(long line, Columns columns, List<String> cells, boolean guarded) {
        Position position = columns.position(cells);
        Position drawn = columns.geometryBeside(cells);
        boolean isDrawn = drawn != null
                && (columns.yieldsToGeometry
                        || (position.lat().isBlank() && position.lon().isBlank()));
        noteSource(line, columns, cells, isDrawn);
        position = drawn != null && isDrawn ? drawn : position;
        Outline outline = drawn == null ? position.outline() : drawn.outline();
        Position beside = position.outline() == null ? position : columns.positionBeside(cells);
        double lat =
                degrees(Field.LAT, Objects.requireNonNullElse(beside, position).lat(), columns, cells);
        double lon =
                degrees(Field.LON, Objects.requireNonNullElse(beside, position).lon(), columns, cells);
        if (Math.abs(lat) > 90 && Math.abs(lat) <= 180 && Math.abs(lon) <= 90) {
            throw new IllegalArgumentException(
                    "latitude must be from -90 to 90, not " + lat + "; are latitude and longitude swapped?");
        }
        Geometry geometry = geometry(outline);
        if (geometry != null && beside == null) {
            lat = geometry.inside().lat();
            lon = geometry.inside().lon();
        }
        String layer = name(line, columns.get(Field.LAYER, cells), guarded);
        if (layer.isEmpty()) {
            layer = Objects.requireNonNullElse(options.layer(), Item.DEFAULT_LAYER);
        }
        String id = name(line, columns.id(cells), guarded);
        byte[] value = value(line, columns, cells, guarded);
        Map<String, Object> fields =
                fieldColumns.of(columns, cells, table, cell -> guarded ? unguarded(line, cell) : cell);
        String seconds = columns.get(Field.TTL, cells);
        Duration ttl = ttl(
                seconds.isEmpty() || table == null || columns.hasPath(Field.TTL)
                        ? seconds
                        : Objects.requireNonNullElse(table.plain(columns.indexOf(Field.TTL), seconds), seconds));
        noteGaps(line, columns, cells, position);
        noteLeftOut(columns, cells, outline != null || isDrawn);
        Write put = Write.put(layer, id, lat, lon, value);
        put = fields.isEmpty() ? put : put.fields(fields);
        put = geometry == null ? put : put.geometry(geometry);
        return new Row(line, layer, id, lat, lon, value, fields, ttl, geometry, ttl == null ? put : put.ttl(ttl));
    }

    private @Nullable Geometry geometry(@Nullable Outline outline) {
        if (outline != null
                && (overrides.southPositive()
                        || overrides.westPositive()
                        || !overrides.sideColumns().isEmpty())) {
            throw new IllegalArgumentException("the options that change signs are for points, and this is a polygon");
        }
        Geometry geometry = outline == null ? null : outline.build();
        if (outline != null && insideOnLeft && !WellKnown.isOriented(outline.parts())) {
            throw new IllegalArgumentException(
                    "the file declares that a polygon is on the left of its rings, and the other side of one would be stored;"
                            + " turn that ring round, or draw the ground outside it as a hole in the whole map");
        }
        return geometry;
    }

    private double degrees(Field field, String text, Columns columns, List<String> cells) {
        double degrees = Coordinate.parse(field, text);
        boolean reversed = field == Field.LAT ? overrides.southPositive() : overrides.westPositive();
        // A compass letter has given its sign already.
        if (reversed && !text.matches(".*\\p{L}\\h*")) {
            degrees = 0 - degrees;
        }
        for (String column : overrides.sideColumns()) {
            Columns.Place place = columns.require("--side-column", column);
            degrees = Sides.apply(field, degrees, place.name(columns.names), place.text(cells));
        }
        return degrees;
    }

    private static @Nullable Duration ttl(String cell) {
        if (cell.isBlank()) {
            return null;
        }
        if (!(FieldValues.guess(cell.strip()) instanceof Double seconds)) {
            throw new IllegalArgumentException("ttl_s must be a number of seconds, not " + Columns.quote(cell));
        }
        return Duration.ofMillis(Math.round(seconds * 1000));
    }

    private String name(long line, String cell, boolean guarded) {
        requireDecoded(cell);
        if (cell.strip().length() != cell.length()) {
            note(
                    "spaces",
                    () -> "line " + line + ": the spaces around " + Columns.quote(cell) + " are kept in its name");
        }
        return guarded ? unguarded(line, cell) : cell;
    }

    private String unguarded(long line, String cell) {
        if (!hasGuard(line, cell)) {
            return cell;
        }
        byte[] name = Guard.remove(cell);
        if (!Utf8.isWellFormed(name)) {
            throw new IllegalArgumentException("the cell " + Columns.quote(cell) + " does not stand for UTF-8 text");
        }
        return new String(name, UTF_8);
    }

    private byte[] value(long line, Columns columns, List<String> cells, boolean guarded) {
        String text = requireDecoded(columns.get(Field.VALUE, cells));
        String encoded = columns.get(Field.VALUE_BASE64, cells);
        if (options.restAsValue()) {
            ObjectNode object = JsonNodeFactory.instance.objectNode();
            for (int column : columns.rest) {
                String name = columns.names.get(column);
                JsonValue cell =
                        Objects.requireNonNullElse(new Columns.Place(column, "").value(cells), JsonValue.ofText(""));
                cell = guarded && columns.isExport ? JsonValue.ofText(unguarded(line, cell.text())) : cell;
                if (!name.isBlank() || !cell.text().isEmpty()) {
                    putUnique(object, name, column, cell);
                }
            }
            for (Field field : List.of(Field.VALUE, Field.VALUE_BASE64)) {
                JsonValue cell = columns.value(field, cells);
                if (cell != null && (cells instanceof JsonRecord || !cell.text().isEmpty())) {
                    putUnique(object, field.label(), columns.indexOf(field), cell);
                }
            }
            return requireDecoded(object.toString()).getBytes(UTF_8);
        }
        if (encoded.isEmpty()) {
            return guarded && hasGuard(line, text) ? Guard.remove(text) : text.getBytes(UTF_8);
        }
        if (!text.isEmpty()) {
            throw new IllegalArgumentException("there is both a value and a value_base64");
        }
        return base64(encoded);
    }

    /** A column without a name of its own gets its number, from 1. */
    private static void putUnique(ObjectNode object, String name, int column, JsonValue cell) {
        String unique = name;
        while (unique.isBlank() || object.has(unique)) {
            unique = (unique + " (" + (column + 1) + ")").strip();
        }
        object.putRawValue(unique, new RawValue(cell.unwrapped().json()));
    }

    private boolean hasGuard(long line, String cell) {
        if (!Guard.isOn(cell)) {
            return false;
        }
        note(
                "guard",
                () -> "line " + line + ": the apostrophe in " + Columns.quote(cell)
                        + " is taken for the escape that an export writes; --verbatim keeps such apostrophes");
        return true;
    }

    private String requireDecoded(String text) {
        char[] units = text.toCharArray();
        for (int i = 0; i < units.length; i++) {
            char unit = units[i];
            if (!Character.isSurrogate(unit)) {
                continue;
            }
            if (i + 1 == units.length || !Character.isSurrogatePair(unit, units[++i])) {
                throw new IllegalArgumentException(
                        Columns.quote(text) + " is not valid " + options.encoding() + "; " + NAME_THE_ENCODING);
            }
        }
        return text;
    }
}
