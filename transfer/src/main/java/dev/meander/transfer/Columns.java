package dev.meander.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which column holds which field. */
final class Columns {
    /** A unit in brackets, and all but letters and digits. */
    private static final Pattern DECORATION = Pattern.compile("\\(.*\\)|\\[.*]|[^\\p{L}\\p{N}]");

    final List<String> names;

    /** The columns that hold no field. */
    final int[] rest;

    final Sides sides;

    private final Map<Field, Integer> positions = new EnumMap<>(Field.class);
    private final Map<String, Integer> indexes = new HashMap<>();

    /** Further columns with an id's name, such as {@code @id} beside {@code id}. They must agree with the first. */
    private int[] otherIds = {};

    /** @throws BadFileException if the id or the position has no column, or a field other than the id has two */
    Columns(List<String> names, Map<Field, String> chosen) {
        this(names, chosen, List.of(Field.values()));
    }

    /** Looks only for these fields. */
    Columns(List<String> names, Map<Field, String> chosen, List<Field> fields) {
        this.names = List.copyOf(names);
        sides = new Sides(this.names);
        boolean oneCell = fields.contains(Field.POSITION) && hasOneCellPosition(names, chosen);
        for (Field field : fields) {
            if (oneCell ? field != Field.LAT && field != Field.LON : field != Field.POSITION) {
                place(field, chosen);
            }
        }
        rest = IntStream.range(0, names.size())
                .filter(column -> !positions.containsValue(column) && !Ints.contains(otherIds, column))
                .toArray();
    }

    private void place(Field field, Map<Field, String> chosen) {
        int[] found = find(field, names, chosen);
        if (found.length > 1 && field != Field.ID) {
            throw new BadFileException(ambiguity(field, found[0], found[1]));
        }
        String wanted = chosen.getOrDefault(field, "");
        boolean needed = field == Field.ID || field == Field.LAT || field == Field.LON;
        if (found.length == 0 && (needed || !wanted.isEmpty())) {
            throw new BadFileException("there is no " + (wanted.isEmpty() ? field.label() : quote(wanted)) + " among "
                    + quote(names) + "; name the " + field.label() + " with " + field.flag());
        }
        if (found.length > 0) {
            refuseOtherUnits(field, names.get(found[0]));
            positions.put(field, found[0]);
        }
        if (found.length > 1) {
            otherIds = Arrays.copyOfRange(found, 1, found.length);
        }
    }

    /** Under a heading such as {@code (W)}, 74 means -74, or the heading is wrong and -74 is there already. */
    private static void refuseOtherUnits(Field field, String name) {
        Heading.doubt(field, name).ifPresent(why -> {
            throw new BadFileException("the column " + quote(name) + " " + why);
        });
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
                        > count(cells.stream().skip(field.getValue()).limit(1).toList(), Map.of(), field.getKey()));
    }

    /** By the usual names of both coordinates, or by this table's own, which may have been chosen by an option. */
    private boolean namesAPosition(List<String> cells) {
        return count(cells, Map.of(), Field.LAT, Field.LON) == 2
                || Stream.of(Field.LAT, Field.LON, Field.POSITION)
                        .filter(this::has)
                        .allMatch(field -> !name(field).isBlank() && named(name(field), cells).length > 0);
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

    private String ambiguity(Field field, int one, int other) {
        return "both " + quote(names.get(one)) + " and " + quote(names.get(other)) + " could be the " + field.label()
                + "; choose one with " + field.flag();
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
                .filter(field -> find(field, names, chosen).length > 0)
                .count();
    }

    /** Empty if the field has no column. */
    String name(Field field) {
        return get(field, names);
    }

    /** The first column of this name, from 0, or -1. */
    int indexOf(String wanted) {
        return indexes.computeIfAbsent(
                wanted, _ -> IntStream.of(named(wanted, names)).findFirst().orElse(-1));
    }

    /** Throws if the row has two different ids. */
    String id(List<String> cells) {
        String id = get(Field.ID, cells);
        for (int column : otherIds) {
            String other = column < cells.size() ? cells.get(column) : "";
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
        return has(Field.POSITION)
                ? Position.ofCell(name(Field.POSITION), get(Field.POSITION, cells))
                : new Position(get(Field.LAT, cells), get(Field.LON, cells));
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

    /** Empty if there is no such column, or the row ends before it. */
    String get(Field field, List<String> cells) {
        Integer column = positions.get(field);
        return column != null && column < cells.size() ? cells.get(column) : "";
    }

    /** A file's text, made safe and short enough for a message. */
    static String quote(String text) {
        return '"' + Ascii.truncate(text, 60, "...").replaceAll("[\\p{Cc}\\p{Cs}]", "?") + '"';
    }

    static String quote(List<String> texts) {
        return texts.stream().limit(30).map(Columns::quote).collect(Collectors.joining(", "));
    }

    private static int[] find(Field field, List<String> names, Map<Field, String> chosen) {
        String wanted = chosen.get(field);
        if (wanted == null) {
            int[] found = matching(names, name -> field.names.contains(plain(name)));
            return found.length > 0 ? found : matching(names, name -> field.lesserNames.contains(plain(name)));
        }
        Integer number = Ints.tryParse(wanted);
        if (wanted.isEmpty()) {
            return new int[0];
        } else if (number != null) {
            return number >= 1 && number <= names.size() ? new int[] {number - 1} : new int[0];
        }
        return named(wanted, names);
    }

    private static int[] named(String wanted, List<String> names) {
        int[] exact = matching(names, wanted::equals);
        return exact.length > 0 ? exact : matching(names, name -> name.strip().equalsIgnoreCase(wanted.strip()));
    }

    private static int[] matching(List<String> names, Predicate<String> test) {
        return IntStream.range(0, names.size())
                .filter(column -> test.test(names.get(column)))
                .toArray();
    }

    /** In lower case, without its decoration. */
    static String plain(String name) {
        return name.length() > 100
                ? name
                : DECORATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }
}
