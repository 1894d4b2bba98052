package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How to read a file.
 *
 * @param format null to go by the file's name, and then by its first character
 * @param encoding a byte-order mark overrides it
 * @param layer for every row, unless {@code columns} chooses a layer column; null to go by the file
 * @param columns a column's name, or its number from 1, or a path, where the names do not tell; empty for no column
 * @param restAsValue whether the columns that are left over become the value, as a JSON object
 * @param verbatim whether to keep the apostrophes that stop a spreadsheet from running a cell
 * @param fieldColumns the columns that each become a field, perhaps as {@code NAME=COLUMN}
 */
public record ReadOptions(
        @Nullable Format format,
        Charset encoding,
        @Nullable String layer,
        Map<Field, String> columns,
        boolean restAsValue,
        boolean verbatim,
        List<String> fieldColumns,
        Overrides overrides) {
    public static final ReadOptions DEFAULTS = new ReadOptions(null, UTF_8, null, Map.of(), false, false);

    public ReadOptions(
            @Nullable Format format,
            Charset encoding,
            @Nullable String layer,
            Map<Field, String> columns,
            boolean restAsValue,
            boolean verbatim) {
        this(format, encoding, layer, columns, restAsValue, verbatim, List.of(), Overrides.NONE);
    }

    /** With these columns, and with the columns of all other options renamed. */
    ReadOptions with(Map<Field, String> others, UnaryOperator<String> rename) {
        return new ReadOptions(
                format,
                encoding,
                layer,
                others,
                restAsValue,
                verbatim,
                FieldColumns.renamed(fieldColumns, rename),
                overrides.renamed(rename));
    }
}
