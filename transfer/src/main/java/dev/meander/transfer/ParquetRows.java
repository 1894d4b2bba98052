package dev.meander.transfer;

import static java.util.stream.Collectors.toSet;

import com.google.common.primitives.Ints;
import java.util.Base64;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;

/** Makes a line of JSON of the cells of a Parquet file's row, so that columns are found and checked as in any other file. */
final class ParquetRows {
    private static final String GEOMETRY = JsonRecord.GEOMETRY;
    private static final ObjectWriter WRITER =
            JsonValue.JSON.writer().with(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN);

    /** With the names of columns for their numbers, since a line does not keep its columns in their places. */
    final ReadOptions options;

    final ParquetGeometries geometries;
    final @Nullable String primary;

    private final MessageType schema;
    private final List<String> names;

    /** The columns that any option names, and those that options make fields of. */
    private final Set<String> named;

    private final Set<String> madeFields;

    /** Null unless the file is an export. */
    private final @Nullable List<String> ownFields;

    private final boolean valueIsBytes;

    ParquetRows(MessageType schema, Map<String, String> about, ReadOptions given) {
        this.schema = schema;
        names = schema.getFields().stream().map(Type::getName).toList();
        Map<Field, String> columns = new EnumMap<>(Field.class);
        given.columns().forEach((field, column) -> columns.put(field, byName(column)));
        valueIsBytes =
                isBytes("value") && columns.getOrDefault(Field.VALUE, "value").equals("value");
        if (valueIsBytes) {
            columns.remove(Field.VALUE);
        }
        options = given.with(columns, this::byName);
        madeFields =
                columnsOf(Stream.concat(options.fieldColumns().stream(), options.overrides().textColumns().stream())
                        .map(FieldColumns::columnOf));
        named = columnsOf(
                Stream.of(madeFields, columns.values(), options.overrides().sideColumns())
                        .flatMap(each -> each.stream()));
        geometries = new ParquetGeometries(schema, about);
        primary = geometries.primary(columns);
        String own = about.get(GeoParquetWriter.FIELD_COLUMNS);
        ownFields = own == null
                ? null
                : JsonValue.JSON
                        .readTree(own)
                        .valueStream()
                        .map(JsonNode::asString)
                        .toList();
    }

    /** A name that would not be read as one leaves the number as it is. */
    private String byName(String option) {
        Integer number = Ints.tryParse(option);
        String name = number == null || number < 1 || number > names.size() ? option : names.get(number - 1);
        return Ints.tryParse(name) != null || name.isEmpty() || name.contains("=") ? option : name;
    }

    private Set<String> columnsOf(Stream<String> wanted) {
        return wanted.flatMap(option -> Columns.find(option, names).stream())
                .map(place -> names.get(place.column()))
                .collect(toSet());
    }

    private boolean isBytes(String name) {
        Type column = schema.containsField(name) ? schema.getType(name) : null;
        return column != null
                && column.isPrimitive()
                && !column.isRepetition(Type.Repetition.REPEATED)
                && Set.of(PrimitiveTypeName.BINARY, PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
                        .contains(column.asPrimitiveType().getPrimitiveTypeName())
                && column.getLogicalTypeAnnotation() == null;
    }

    /** Older writers store texts as bytes. */
    void noteBytes(Rows rows) {
        for (Field field : List.of(Field.ID, Field.LAYER, Field.VALUE)) {
            Columns.find(field, names, rows.chosen).forEach(place -> noteBytes(rows, names.get(place.column())));
        }
        (options.restAsValue() ? names : madeFields).forEach(column -> noteBytes(rows, column));
    }

    private void noteBytes(Rows rows, String column) {
        if (isBytes(column) && !geometries.has(column) && !(valueIsBytes && column.equals("value"))) {
            rows.note(
                    "bytes",
                    column,
                    () -> "the column " + Columns.quote(column) + " holds bytes, which are stored in hexadecimal;"
                            + " if they are texts, save the column as one of strings first");
        }
    }

    String line(Map<String, @Nullable Object> row) {
        geometries.convert(row);
        Map<String, @Nullable Object> cells = new LinkedHashMap<>();
        row.forEach((name, cell) -> {
            if (name.equals("value") && valueIsBytes && !named.contains(name)) {
                cells.put(
                        "value_base64",
                        cell instanceof String hex
                                ? Base64.getEncoder()
                                        .encodeToString(HexFormat.of().parseHex(hex))
                                : row.get("value_base64"));
            } else if (name.equals(GEOMETRY) && primary != null && !primary.equals(name) && !named.contains(name)) {
                cells.put("secondary " + GEOMETRY, cell);
            } else {
                cells.putIfAbsent(name, cell);
            }
        });
        if (ownFields != null) {
            undoExport(cells, ownFields);
        }
        return WRITER.writeValueAsString(cells);
    }

    private void undoExport(Map<String, @Nullable Object> cells, List<String> fieldColumns) {
        // Beside its point the coordinates say nothing new, unless the file has been edited.
        if (cells.get("lon") instanceof Number lon
                && cells.get("lat") instanceof Number lat
                && ("0101000000" + littleEndian(lon) + littleEndian(lat)).equals(cells.get(GEOMETRY))) {
            boolean byCoordinates = named.contains("lat")
                    || named.contains("lon")
                    || "".equals(options.columns().get(Field.POSITION));
            if (!byCoordinates) {
                cells.keySet().removeAll(List.of("lat", "lon"));
            }
        }
        if (cells.remove(GeoParquetWriter.AS_GIVEN) instanceof String given
                && cells.get(GEOMETRY) instanceof String drawn
                && GeoParquetWriter.isDrawingOf(given, HexFormat.of().parseHex(drawn))) {
            cells.put(GEOMETRY, given);
        }
        Map<String, Object> fields = new LinkedHashMap<>();
        if (cells.remove("fields") instanceof String rest) {
            JsonValue.JSON.readTree(rest).properties().forEach(field -> fields.put(field.getKey(), field.getValue()));
        }
        for (String name : fieldColumns) {
            Object value = named.contains(name) ? cells.get(name) : cells.remove(name);
            if (value != null && !madeFields.contains(name)) {
                fields.put(name, value);
            }
        }
        cells.entrySet()
                .removeIf(cell -> cell.getValue() == null
                        && !named.contains(cell.getKey())
                        && !cell.getKey().equals(primary));
        cells.put("fields", fields.isEmpty() ? null : fields);
    }

    private static String littleEndian(Number number) {
        return HexFormat.of().toHexDigits(Long.reverseBytes(Double.doubleToLongBits(number.doubleValue())));
    }
}
