package dev.meander.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which column holds which field. */
final class Columns {
    private static final int MAX_QUOTED = 30;
    private static final Pattern REMARK = Pattern.compile("\\(.*\\)|\\[.*]");
    /** How programs write a cell without a geometry. An empty collection is of no kind, as text or as binary. */
    private static final Pattern MISSING = Pattern.compile(
            "(?i)\\s*+(?:null|none|nan?|n/a|<na>|\\\\N|-" + "|GEOMETRYCOLLECTION EMPTY|010700000000000000)?\\s*+");

    private static final CharMatcher LETTERS_AND_DIGITS =
            CharMatcher.forPredicate(Character::isLetterOrDigit).precomputed();

    /**
     * Where a value is in a row.
     *
     * @param column from 0
     * @param path within that cell, such as {@code gps.0}; empty for all of it
     */
    record Place(int column, String path) {
        /** Null if the row has nothing there. */
        @Nullable
        JsonValue value(List<String> cells) {
            if (column >= cells.size()) {
                return null;
            }
            JsonValue cell = cells instanceof JsonRecord record
                    ? record.values.get(column)
                    : JsonValue.ofText(cells.get(column));
            return path.isEmpty() ? cell : cell.at(path);
        }

        String name(List<String> names) {
            return names.get(column) + (path.isEmpty() ? "" : "." + path);
        }

        String text(List<String> cells) {
            if (path.isEmpty()) {
                return column < cells.size() ? cells.get(column) : "";
            }
            JsonValue value = value(cells);
            return value == null ? "" : value.text();
        }
    }

    final List<String> names;

    /** The columns that hold no field. */
    final int[] rest;

    /** Why the heading of a coordinate does not leave it signed WGS 84 degrees, if so. */
    @Nullable
    String doubt;

    private final List<String> labels = new ArrayList<>();
    private final Map<Field, Place> positions = new EnumMap<>(Field.class);
    private final Map<String, List<Place>> places = new HashMap<>();

    /** Whether it has the columns of an export, beside which any others are fields. */
    final boolean isExport;

    /** The names, but blank for the columns of an export that options make fields of. Those mean nothing else, whatever their names. */
    private final List<String> roles;

    /** Beside columns for both coordinates: those that may hold a polygon. */
    private final List<Place> geometries;

    /** Beside a position in one cell: the latitude and the longitude for a row where that is empty, or none. */
    private final List<Place> spare;

    /** Whether its coordinates are merely named {@code x} and {@code y}, as much else is. */
    final boolean yieldsToGeometry;

    /** Further columns with an id's name, such as {@code @id} beside {@code id}. They must agree with the first. */
    private List<Place> otherIds = List.of();

    /** Looks only for these fields. */
    Columns(List<String> names, Map<Field, String> chosen, List<Field> fields) {
        this(names, chosen, fields, null, List.of());
    }

    /**
     * @param geometry the column that the file declares to be its geometry, which is the position unless an option chooses that
     * @param fieldColumns those that options make fields of
     * @throws BadFileException if the id or the position has no column, or a field other than the id has two
     */
    Columns(
            List<String> names,
            Map<Field, String> options,
            List<Field> fields,
            @Nullable String geometry,
            List<String> fieldColumns) {
        this.names = List.copyOf(names);
        isExport = names.containsAll(List.of("layer", "id", "fields"))
                && (names.contains("value") || names.contains("value_base64"));
        roles = new ArrayList<>(names);
        fieldColumns.stream()
                .flatMap(wanted -> find(wanted, names).stream())
                .filter(place ->
                        isExport && place.path.isEmpty() && !OwnColumns.RESERVED.contains(names.get(place.column)))
                .forEach(place -> roles.set(place.column, ""));
        Map<Field, String> chosen = new EnumMap<>(Field.class);
        chosen.putAll(options);
        if (geometry != null && !chosen.containsKey(Field.LAT) && !chosen.containsKey(Field.LON)) {
            chosen.putIfAbsent(Field.POSITION, geometry);
        }
        boolean oneCell = fields.contains(Field.POSITION) && hasOneCellPosition(roles, chosen);
        for (Field field : fields) {
            if (oneCell ? field != Field.LAT && field != Field.LON : field != Field.POSITION) {
                place(field, chosen);
            }
        }
        geometries = oneCell || !fields.contains(Field.POSITION) || chosen.containsKey(Field.POSITION)
                ? List.of()
                : matching(
                        roles,
                        name -> geometry == null ? Field.OUTLINE_NAMES.contains(plain(name)) : name.equals(geometry));
        List<Place> lat = spare(Field.LAT);
        List<Place> lon = spare(Field.LON);
        spare = oneCell && lat.size() == 1 && lon.size() == 1 ? List.of(lat.getFirst(), lon.getFirst()) : List.of();
        yieldsToGeometry = !oneCell
                && Stream.of(Field.LAT, Field.LON)
                        .allMatch(field ->
                                !chosen.containsKey(field) && plain(name(field)).length() == 1);
        rest = IntStream.range(0, names.size())
                .filter(column ->
                        !positions.containsValue(new Place(column, "")) && !otherIds.contains(new Place(column, "")))
                .toArray();
        Set<String> seen = new HashSet<>(List.of(""));
        for (String name : names) {
            labels.add(seen.add(name) && Ints.tryParse(name) == null ? name : Integer.toString(labels.size() + 1));
        }
    }

    private List<Place> spare(Field field) {
        return matching(
                roles,
                name -> field.names.contains(plain(name))
                        && Heading.doubt(field, name).isEmpty());
    }

    private void place(Field field, Map<Field, String> chosen) {
        List<Place> found = find(field, chosen.containsKey(field) ? names : roles, chosen);
        if (found.size() > 1 && field != Field.ID) {
            throw new BadFileException(ambiguity(field, found.getFirst(), found.get(1)));
        }
        String wanted = chosen.getOrDefault(field, "");
        boolean needed = field == Field.ID || field == Field.LAT || field == Field.LON;
        if (found.isEmpty() && (needed || !wanted.isEmpty())) {
            throw new BadFileException("there is no " + (wanted.isEmpty() ? field.label() : quote(wanted)) + " among "
                    + quote(names) + "; name the " + field.label() + " with " + field.flag()
                    + (field == Field.LAT ? ", or a cell with both coordinates with " + Field.POSITION.flag() : ""));
        }
        if (!found.isEmpty()) {
            Place place = found.getFirst();
            positions.put(field, place);
            String name = place.name(names);
            if (doubt == null) {
                doubt = Heading.doubt(field, name)
                        .map(why -> "the column " + quote(name) + " " + why)
                        .orElse(null);
            }
        }
        if (found.size() > 1) {
            otherIds = found.subList(1, found.size());
        }
    }

    /**
     * Whether the cells are a header too, and have one of these fields in another column, or give a column another meaning.
     *
     * @param headed whether these names are from a header
     */
    boolean isContradictedBy(List<String> cells, boolean headed) {
        if (hasPosition(cells) || (score(cells, Map.of()) < 3 && !(headed && namesAPosition(cells)))) {
            return false;
        }
        if (headed
                && IntStream.range(0, Math.min(names.size(), cells.size()))
                        .anyMatch(column -> !meanTheSame(names.get(column), cells.get(column)))) {
            return true;
        }
        return positions.entrySet().stream()
                .anyMatch(field -> count(cells, Map.of(), field.getKey())
                        > count(
                                cells.stream()
                                        .skip(field.getValue().column)
                                        .limit(1)
                                        .toList(),
                                Map.of(),
                                field.getKey()));
    }

    /** By the usual names of both coordinates, or by this table's own, which may have been chosen by an option. */
    private boolean namesAPosition(List<String> cells) {
        return count(cells, Map.of(), Field.LAT, Field.LON) == 2
                || Stream.of(Field.LAT, Field.LON, Field.POSITION)
                        .filter(this::has)
                        .allMatch(field -> !name(field).isBlank()
                                && !named(name(field), cells).isEmpty());
    }

    /** The names of a position in one cell are no synonyms, as they tell its order. */
    private static boolean meanTheSame(String name, String other) {
        // Joined files keep their byte-order marks, behind which a quote does not open a cell.
        if (name.strip()
                .equalsIgnoreCase(CharMatcher.anyOf("\uFEFF\"").trimFrom(other).strip())) {
            return true;
        }
        return Stream.of(Field.values())
                .filter(field -> Heading.doubt(field, other).isEmpty())
                .filter(field -> field != Field.POSITION || plain(name).equals(plain(other)))
                .anyMatch(field -> count(List.of(name), Map.of(), field) + count(List.of(other), Map.of(), field) == 2);
    }

    private String ambiguity(Field field, Place one, Place other) {
        return "both " + quote(names.get(one.column)) + " and " + quote(names.get(other.column)) + " could be the "
                + field.label() + "; choose one with " + field.flag();
    }

    /** How many of id, latitude and longitude these names would give: the measure of a header. */
    static int score(List<String> names, Map<Field, String> chosen) {
        return coordinates(names, chosen) + count(names, chosen, Field.ID);
    }

    /** How many of latitude and longitude these names would give. */
    static int coordinates(List<String> names, Map<Field, String> chosen) {
        return hasOneCellPosition(names, chosen)
                ? 2 * count(names, chosen, Field.POSITION)
                : count(names, chosen, Field.LAT, Field.LON);
    }

    private static boolean hasOneCellPosition(List<String> names, Map<Field, String> chosen) {
        boolean asked = !chosen.getOrDefault(Field.POSITION, "").isEmpty();
        return asked
                || (!chosen.containsKey(Field.LAT)
                        && !chosen.containsKey(Field.LON)
                        && count(names, chosen, Field.LAT, Field.LON) == 0
                        && count(names, chosen, Field.POSITION) == 1);
    }

    private static int count(List<String> names, Map<Field, String> chosen, Field... fields) {
        return (int) Stream.of(fields)
                .filter(field -> !find(field, names, chosen).isEmpty())
                .count();
    }

    /** Throws unless the heading of the times to live leaves them seconds. */
    void requireSeconds(boolean chosen) {
        Place place = positions.get(Field.TTL);
        if (place != null) {
            Heading.requireSeconds(place.name(names), chosen);
        }
    }

    /** Empty if the field has no column. */
    String name(Field field) {
        Place place = positions.get(field);
        return place == null ? "" : names.get(place.column);
    }

    /** Of the first column with this name, number or path. */
    @Nullable
    Place place(String wanted) {
        return Iterables.getFirst(places.computeIfAbsent(wanted, _ -> find(wanted, names)), null);
    }

    /** As an option would name it. Columns of one name, or of none, go by their numbers. */
    String label(int column) {
        return labels.get(column);
    }

    /** Throws unless there is a column for this option. */
    Place require(String option, String wanted) {
        Place place = place(wanted);
        if (place == null) {
            throw new BadFileException("there is no " + Overrides.option(option, wanted) + " among " + quote(names));
        }
        return place;
    }

    /** Throws if the row has two different ids. */
    String id(List<String> cells) {
        String id = get(Field.ID, cells);
        for (Place column : otherIds) {
            String other = column.text(cells);
            if (id.isEmpty()) {
                id = other;
            } else if (!other.isEmpty() && !other.equals(id)) {
                throw new IllegalArgumentException(
                        ambiguity(Field.ID, requireNonNull(positions.get(Field.ID)), column));
            }
        }
        return id;
    }

    /** Throws if it is in one cell, which cannot be read. */
    Position position(List<String> cells) {
        if (isFromSpare(cells)) {
            return new Position(spare.getFirst().text(cells), spare.getLast().text(cells));
        }
        return has(Field.POSITION)
                ? Position.of(
                        requireNonNull(positions.get(Field.POSITION)).name(names),
                        Objects.requireNonNullElse(value(Field.POSITION, cells), JsonValue.ofText("")))
                : new Position(get(Field.LAT, cells), get(Field.LON, cells));
    }

    /** Whether the row's cell for a position is empty, and it has coordinates instead. */
    boolean isFromSpare(List<String> cells) {
        return !spare.isEmpty()
                && isMissing(value(Field.POSITION, cells))
                && !spare.getFirst().text(cells).isBlank();
    }

    private static boolean isMissing(@Nullable JsonValue cell) {
        return cell == null || (cell.isScalar() && MISSING.matcher(cell.text()).matches());
    }

    /**
     * The geometry that a row has beside its coordinates. Null if it has none, or only a point that cannot be used.
     *
     * @throws IllegalArgumentException if it has one that is neither a point nor a polygon, or two polygons
     */
    @Nullable
    Position geometryBeside(List<String> cells) {
        Position found = null;
        Place from = null;
        for (Place place : geometries) {
            Position read = geometryIn(place, cells);
            if (read == null || (found != null && read.outline() == null)) {
                continue;
            } else if (from != null
                    && found != null
                    && found.outline() != null
                    && !found.outline().equals(read.outline())) {
                throw new IllegalArgumentException(ambiguity(Field.POSITION, from, place));
            }
            found = read;
            from = place;
        }
        return found;
    }

    private @Nullable Position geometryIn(Place place, List<String> cells) {
        JsonValue cell = place.value(cells);
        if (cell == null || isMissing(cell) || (!yieldsToGeometry && Position.isPoint(cell))) {
            return null;
        }
        try {
            Position read = Position.of(place.name(names), cell);
            boolean usable = read.outline() != null
                    || (Math.abs(Coordinate.parse(Field.LAT, read.lat())) <= 90
                            && Math.abs(Coordinate.parse(Field.LON, read.lon())) <= 180);
            return usable ? read : null;
        } catch (IllegalArgumentException e) {
            if (Position.isPoint(cell) || isPartlyRead(place.column)) {
                return null;
            }
            throw new IllegalArgumentException(
                    e.getMessage() + ". " + Field.POSITION.flag() + " '' leaves out " + quote(place.name(names)), e);
        }
    }

    /** Whether the column may hold the row's geometry, beside its coordinates. */
    boolean isGeometry(int column) {
        return geometries.contains(new Place(column, ""));
    }

    /** Whether it is a field of an export, which says nothing about the position. */
    boolean isOnlyAField(int column) {
        return roles.get(column).isEmpty() && !names.get(column).isEmpty();
    }

    /** Whether any column that may hold a geometry beside its coordinates is filled. */
    boolean hasGeometryBeside(List<String> cells) {
        return geometries.stream().anyMatch(place -> !isMissing(place.value(cells)));
    }

    boolean mayHaveGeometryBeside() {
        return !geometries.isEmpty();
    }

    /**
     * Whether the row makes nothing of this column, which is among the {@link #rest}.
     *
     * @param usesGeometry whether it has made its outline or its position of a geometry
     */
    boolean leavesOut(int column, List<String> cells, boolean usesGeometry) {
        Place place = new Place(column, "");
        if (isGeometry(column)) {
            return !isMissing(place.value(cells))
                    && (!usesGeometry
                            || (geometries.size() > 1 && Position.isPoint(requireNonNull(place.value(cells)))));
        } else if (isFromSpare(cells)) {
            return !spare.contains(place);
        }
        return !(usesGeometry
                && positionBeside(cells) != null
                && List.of("lat", "lon").contains(names.get(column)));
    }

    /** The position that a row has beside the polygon in its one cell, as an export writes it, if any. */
    @Nullable
    Position positionBeside(List<String> cells) {
        Place lat = place("lat");
        Place lon = place("lon");
        return has(Field.POSITION)
                        && lat != null
                        && lon != null
                        && Coordinate.isNumber(lat.text(cells))
                        && Coordinate.isNumber(lon.text(cells))
                ? new Position(lat.text(cells), lon.text(cells))
                : null;
    }

    /** Whether the cells fill the columns exactly, and have a position. */
    boolean isRow(List<String> cells) {
        return cells.size() == names.size() && hasPosition(cells);
    }

    boolean hasPosition(List<String> cells) {
        try {
            return Coordinate.isNumber(position(cells).lat())
                    && Coordinate.isNumber(position(cells).lon());
        } catch (IllegalArgumentException noPosition) {
            return false;
        }
    }

    boolean has(Field field) {
        return positions.containsKey(field);
    }

    /** Whether the field is read from a path within a cell. */
    boolean hasPath(Field field) {
        Place place = positions.get(field);
        return place != null && !place.path.isEmpty();
    }

    /** Empty if there is no such column, or the row ends before it. */
    String get(Field field, List<String> cells) {
        Place place = positions.get(field);
        return place == null ? "" : place.text(cells);
    }

    @Nullable
    JsonValue value(Field field, List<String> cells) {
        Place place = positions.get(field);
        return place == null ? null : place.value(cells);
    }

    /** From 0, or -1 if the field has no column. */
    int indexOf(Field field) {
        Place place = positions.get(field);
        return place == null ? -1 : place.column;
    }

    /** Whether a field is read from a path within this column. */
    boolean isPartlyRead(int column) {
        return positions.values().stream().anyMatch(place -> place.column == column);
    }

    /** A file's text, made safe and short enough for a message. */
    static String quote(String text) {
        return quote(text, 60);
    }

    static String quote(String text, int length) {
        return '"' + Ascii.truncate(text, length, "...").replaceAll("[\\p{Cc}\\p{Cs}]", "?") + '"';
    }

    static String quote(List<String> texts) {
        return texts.stream().limit(MAX_QUOTED).map(Columns::quote).collect(Collectors.joining(", "))
                + (texts.size() > MAX_QUOTED ? " and " + (texts.size() - MAX_QUOTED) + " more" : "");
    }

    /** Every place that could be this field's. */
    static List<Place> find(Field field, List<String> names, Map<Field, String> chosen) {
        String wanted = chosen.get(field);
        if (wanted != null) {
            return find(wanted, names);
        }
        List<Place> found = matching(names, name -> field.names.contains(plain(name)));
        return found.isEmpty() ? matching(names, name -> field.lesserNames.contains(plain(name))) : found;
    }

    static List<Place> find(String wanted, List<String> names) {
        Integer number = Ints.tryParse(wanted);
        if (wanted.isEmpty()) {
            return List.of();
        } else if (number != null) {
            return number >= 1 && number <= names.size() ? List.of(new Place(number - 1, "")) : List.of();
        }
        for (int end = wanted.length(); end > 0; end = wanted.lastIndexOf('.', end - 1)) {
            String path = wanted.substring(Math.min(end + 1, wanted.length()));
            List<Place> found = named(wanted.substring(0, end), names);
            if (!found.isEmpty()) {
                return found.stream()
                        .map(place -> new Place(place.column, path))
                        .toList();
            }
        }
        boolean inProperties =
                wanted.startsWith(JsonRecord.PROPERTIES + ".") || wanted.startsWith(JsonRecord.ATTRIBUTES + ".");
        return inProperties ? find(wanted.substring(wanted.indexOf('.') + 1), names) : List.of();
    }

    private static List<Place> named(String wanted, List<String> names) {
        List<Place> exact = matching(names, wanted::equals);
        return exact.isEmpty() ? matching(names, name -> name.strip().equalsIgnoreCase(wanted.strip())) : exact;
    }

    private static List<Place> matching(List<String> names, Predicate<String> test) {
        List<Place> found = new ArrayList<>(0);
        for (int column = 0; column < names.size(); column++) {
            if (test.test(names.get(column))) {
                found.add(new Place(column, ""));
            }
        }
        return found;
    }

    /** In lower case, without its decoration. */
    static String plain(String name) {
        if (name.length() > 100) {
            return name;
        }
        boolean remarked = name.indexOf('(') >= 0 || name.indexOf('[') >= 0;
        return LETTERS_AND_DIGITS
                .retainFrom(remarked ? REMARK.matcher(name).replaceAll("") : name)
                .toLowerCase(Locale.ROOT);
    }
}
