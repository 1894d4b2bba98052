package dev.meander.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A user's answers to what an import would otherwise refuse as a guess. A <em>path</em> is the names of JSON members
 * from the top, joined by dots. Lists add nothing to it, {@code .} is the top, and {@code *} stands for any text.
 *
 * @param items the paths of all the items; if there are none, the items are looked for
 * @param skipped the paths at which nothing is looked for
 * @param assumeWgs84 whether the numbers are signed WGS 84 degrees, whatever else the file says
 * @param sideColumns the columns that say north or south, and east or west
 * @param southPositive whether latitudes count towards the south
 * @param westPositive whether longitudes count towards the west
 * @param shortRows whether a row that ends early lacks nothing but its last cells
 * @param decimalMark of a table's fields and times to live: a point, a comma, or empty to go by its cells
 * @param textColumns the columns that each become a field of texts, perhaps as {@code NAME=COLUMN}
 * @param counterclockwise the side that such a ring means in the zones of GBFS 2: inside, outside, or empty if unknown
 */
public record Overrides(
        List<String> items,
        List<String> skipped,
        boolean assumeWgs84,
        List<String> sideColumns,
        boolean southPositive,
        boolean westPositive,
        boolean shortRows,
        String decimalMark,
        List<String> textColumns,
        String counterclockwise) {
    public static final Overrides NONE =
            new Overrides(List.of(), List.of(), false, List.of(), false, false, false, "", List.of(), "");

    public Overrides {
        checkArgument(List.of("", ".", ",").contains(decimalMark), "--decimal-mark is . or , and not %s", decimalMark);
        checkArgument(
                List.of("", "inside", "outside").contains(counterclockwise),
                "--counterclockwise is inside or outside, and not %s",
                counterclockwise);
    }

    Overrides renamed(UnaryOperator<String> column) {
        return new Overrides(
                items,
                skipped,
                assumeWgs84,
                sideColumns.stream().map(column).toList(),
                southPositive,
                westPositive,
                shortRows,
                decimalMark,
                FieldColumns.renamed(textColumns, column),
                counterclockwise);
    }

    static String join(String path, String name) {
        return path.isEmpty() || name.isEmpty() ? path + name : path + "." + name;
    }

    /** As a message advises it. */
    static String option(String name, String path) {
        return name + " " + Columns.quote(path.isEmpty() ? "." : path, 1000);
    }

    boolean settlesSigns() {
        return assumeWgs84 || southPositive || westPositive || !sideColumns.isEmpty();
    }

    boolean skips(String path) {
        for (String pattern : skipped) {
            if (matches(pattern, path)) {
                return true;
            }
        }
        return false;
    }

    /** @param path empty for the top */
    static boolean matches(String pattern, String path) {
        if (path.isEmpty() || !pattern.contains("*")) {
            return pattern.equals(path.isEmpty() ? "." : path);
        }
        return path.matches(
                Splitter.on('*').splitToStream(pattern).map(Pattern::quote).collect(Collectors.joining(".*")));
    }
}
