package dev.meander.transfer;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Which column holds which field. */
final class Columns {
    /** A unit in brackets, and all but letters and digits. */
    private static final Pattern DECORATION = Pattern.compile("\\(.*\\)|\\[.*]|[^\\p{L}\\p{N}]");

    final List<String> names;

    /** The columns that hold no field. */
    final int[] rest;

    private final Map<Field, Integer> positions = new EnumMap<>(Field.class);

    /** @throws BadFileException if the id or a coordinate has no column, or a field has two */
    Columns(List<String> names, Map<Field, String> chosen) {
        this.names = List.copyOf(names);
        for (Field field : Field.values()) {
            int[] found = find(field, names, chosen);
            if (found.length > 1) {
                throw new BadFileException("both " + quote(names.get(found[0])) + " and " + quote(names.get(found[1]))
                        + " could be the " + field.label() + "; choose one with " + field.flag());
            }
            String wanted = chosen.getOrDefault(field, "");
            boolean needed = field == Field.ID || field == Field.LAT || field == Field.LON;
            if (found.length == 0 && (needed || !wanted.isEmpty())) {
                throw new BadFileException("there is no " + (wanted.isEmpty() ? field.label() : quote(wanted))
                        + " among " + quote(names) + "; name the " + field.label() + " with " + field.flag());
            }
            if (found.length == 1) {
                positions.put(field, found[0]);
            }
        }
        rest = IntStream.range(0, names.size())
                .filter(column -> !names.get(column).isBlank() && !positions.containsValue(column))
                .toArray();
    }

    /** How many of id, latitude and longitude these names would give: the measure of a header. */
    static int score(List<String> names, Map<Field, String> chosen) {
        return (int) List.of(Field.ID, Field.LAT, Field.LON).stream()
                .filter(field -> find(field, names, chosen).length > 0)
                .count();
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
        int[] exact = matching(names, wanted::equals);
        return exact.length > 0 ? exact : matching(names, name -> name.strip().equalsIgnoreCase(wanted.strip()));
    }

    private static int[] matching(List<String> names, Predicate<String> test) {
        return IntStream.range(0, names.size())
                .filter(column -> test.test(names.get(column)))
                .toArray();
    }

    private static String plain(String name) {
        return name.length() > 100
                ? name
                : DECORATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }
}
