package dev.meander.transfer;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.LogicalTypeAnnotation.GeographyLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.GeometryLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads Parquet and GeoParquet. Each row becomes a line of JSON, so columns are found and checked as in any other file. */
final class ParquetReader {
    static final int MAGIC_BYTES = 5;

    private static final String GEOMETRY = JsonRecord.GEOMETRY;
    private static final Pattern DURATION = Pattern.compile("(?:timedelta64|duration)\\[(\\w+)]");

    private final Rows rows;
    private final MessageType schema;
    private final String primary;
    private final boolean isExport;
    private final List<String> fieldColumns;
    private final boolean valueIsBytes;

    /** Parquet has them as bare numbers, which would pass for seconds. */
    private final Map<String, String> durationUnits = new HashMap<>();

    private ParquetReader(ParquetFileReader file, Rows rows) {
        this.rows = rows;
        schema = file.getFileMetaData().getSchema();
        Map<String, String> about = file.getFileMetaData().getKeyValueMetaData();
        JsonNode geo = parse(about.getOrDefault("geo", "{}"));
        geo.path("columns").forEach(column -> checkCrs(column.path("crs")));
        for (Type column : schema.getFields()) {
            String crs = switch (column.getLogicalTypeAnnotation()) {
                case GeometryLogicalTypeAnnotation flat -> flat.getCrs();
                case GeographyLogicalTypeAnnotation round -> round.getCrs();
                case null, default -> null;
            };
            if (crs != null) {
                String defined = about.getOrDefault(crs.replaceFirst("^projjson:", ""), crs);
                checkCrs(defined.startsWith("{") ? parse(defined) : JsonValue.JSON.valueToTree(defined));
            }
        }
        ReadOptions options = rows.options;
        Set<String> named = Stream.of(
                        options.columns().values(),
                        options.fieldColumns(),
                        options.overrides().textColumns())
                .flatMap(each -> each.stream())
                .map(option -> option.substring(option.indexOf('=') + 1))
                .collect(toSet());
        String geometry = geo.path("primary_column").asString(GEOMETRY);
        primary = named.contains(geometry) || named.contains(GEOMETRY) ? GEOMETRY : geometry;
        isExport = about.containsKey(GeoParquetWriter.FIELD_COLUMNS);
        fieldColumns = parse(about.getOrDefault(GeoParquetWriter.FIELD_COLUMNS, "[]"))
                .valueStream()
                .map(JsonNode::asString)
                .filter(name -> !named.contains(name))
                .toList();
        valueIsBytes = !named.contains("value") && schema.containsField("value") && isBytes(schema.getType("value"));
        for (JsonNode column : parse(about.getOrDefault("pandas", "{}")).path("columns")) {
            Matcher duration = DURATION.matcher(column.path("numpy_type").asString(""));
            if (duration.lookingAt()) {
                durationUnits.put(column.path("field_name").asString(""), duration.group(1));
            }
        }
    }

    /** Of a file's first bytes. A text could start with the same letters, but has no control character after them. */
    static boolean isMagic(byte[] start) {
        return start.length == MAGIC_BYTES
                && Arrays.equals(start, 0, 4, new byte[] {'P', 'A', 'R', '1'}, 0, 4)
                && (start[4] == 0x15 || start[4] == 0x19);
    }

    /** @param bytes those of the file, unpacked. Parquet is read from its end, so what is no plain file is first copied to one. */
    static void read(String name, InputStream bytes, Rows rows) throws IOException {
        if (!Format.isCompressed(name) && !name.equals("-") && Files.isRegularFile(Path.of(name))) {
            read(Path.of(name), bytes, rows);
            return;
        }
        Path folder = Files.createTempDirectory("meander-import-");
        Path copy = folder.resolve("copy");
        try {
            Files.copy(bytes, copy, REPLACE_EXISTING);
            read(copy, bytes, rows);
        } finally {
            Files.deleteIfExists(copy);
            Files.delete(folder);
        }
    }

    private static void read(Path path, InputStream bytes, Rows rows) throws IOException {
        ParquetReadOptions options = ParquetReadOptions.builder(new PlainParquetConfiguration())
                .withCodecFactory(new ParquetCodecs())
                .usePageChecksumVerification(true)
                .build();
        try (ParquetFileReader file = decoding(() -> ParquetFileReader.open(
                new LocalInputFile(path) {
                    @Override
                    public String toString() {
                        return "it";
                    }
                },
                options))) {
            ParquetReader reader = new ParquetReader(file, rows);
            JsonReader json = new JsonReader(rows);
            long row = 0;
            for (BlockMetaData group : file.getRowGroups()) {
                // Callers follow the progress by the stream, and end the reading through it.
                IOUtils.skip(bytes, group.getCompressedSize());
                if (group.getRowCount() > 0) {
                    RecordReader<Group> records = decoding(() -> new ColumnIOFactory()
                            .getColumnIO(reader.schema)
                            .getRecordReader(file.readNextRowGroup(), new GroupRecordConverter(reader.schema)));
                    for (long i = 0; i < group.getRowCount(); i++) {
                        json.readPart(decoding(() -> reader.line(records.read())), row++);
                    }
                }
            }
            json.finish();
        }
    }

    private String line(Group row) {
        Map<String, @Nullable Object> cells = ParquetCells.members(row);
        durationUnits.forEach((name, unit) -> cells.computeIfPresent(name, (_, count) -> count + " " + unit));
        if (!primary.equals(GEOMETRY)) {
            Object secondary = cells.put(GEOMETRY, cells.remove(primary));
            if (secondary != null) {
                cells.put("secondary " + GEOMETRY, secondary);
            }
        }
        if (valueIsBytes && cells.remove("value") instanceof String hex) {
            cells.put(
                    "value_base64",
                    Base64.getEncoder().encodeToString(HexFormat.of().parseHex(hex)));
        }
        if (isExport) {
            cells.values().removeIf(cell -> cell == null);
            // Beside its coordinates a point says nothing new, unless the file has been edited.
            if (cells.get("lon") instanceof Double lon && cells.get("lat") instanceof Double lat) {
                cells.remove(GEOMETRY, "0101000000" + littleEndian(lon) + littleEndian(lat));
            }
            Map<String, Object> fields = new LinkedHashMap<>();
            if (cells.remove("fields") instanceof String rest) {
                parse(rest).properties().forEach(field -> fields.put(field.getKey(), field.getValue()));
            }
            for (String name : fieldColumns) {
                Object value = cells.remove(name);
                if (value != null) {
                    fields.put(name, value);
                }
            }
            if (!fields.isEmpty()) {
                cells.put("fields", fields);
            }
        }
        return JsonValue.JSON.writeValueAsString(cells);
    }

    private static String littleEndian(double number) {
        return HexFormat.of().toHexDigits(Long.reverseBytes(Double.doubleToLongBits(number)));
    }

    /** Takes a name, or PROJJSON. */
    private void checkCrs(JsonNode crs) {
        JsonNode id = crs.path("id");
        String name = id.isObject()
                ? id.path("authority").asString("") + ":" + id.path("code").asString("")
                : crs.path("type").asString("").equals("GeographicCRS")
                        ? crs.path("name").asString("")
                        : crs.isObject() ? "a projection" : crs.asString("");
        rows.checkCrs(1, "crs", JsonValue.ofText(name));
    }

    private static boolean isBytes(Type column) {
        return column.isPrimitive()
                && column.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY
                && column.getLogicalTypeAnnotation() == null;
    }

    private static JsonNode parse(String json) {
        return decoding(() -> JsonValue.JSON.readTree(json));
    }

    /** The library has many exceptions for a damaged file, most of them unchecked. */
    private static <T> T decoding(Callable<T> step) {
        try {
            return step.call();
        } catch (Exception e) {
            throw new BadFileException("this Parquet file is cut short, damaged or of a kind that cannot be read: "
                    + Throwables.getRootCause(e).getMessage());
        }
    }
}
