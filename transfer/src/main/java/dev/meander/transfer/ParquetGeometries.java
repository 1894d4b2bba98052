package dev.meander.transfer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.parquet.schema.LogicalTypeAnnotation.GeographyLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.GeometryLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The columns that a Parquet file declares to be geometries, in GeoParquet's metadata or by their types. */
final class ParquetGeometries {
    /** GeoJSON's types for GeoParquet's native encodings. A point's {@code x} and {@code y} are read as they are. */
    private static final Map<String, String> NATIVE = Map.of(
            "multipoint", "MultiPoint",
            "linestring", "LineString",
            "multilinestring", "MultiLineString",
            "polygon", "Polygon",
            "multipolygon", "MultiPolygon");

    /** By column: a name, PROJJSON, or null if the file does not know. */
    private final Map<String, JsonNode> systems = new LinkedHashMap<>();

    private final Map<String, String> nativeTypes = new LinkedHashMap<>();

    /** The columns in which a ring's direction says which of its sides is inside. */
    private final List<String> oriented = new ArrayList<>();

    private final String primary;

    ParquetGeometries(MessageType schema, Map<String, String> about) {
        JsonNode geo = JsonValue.JSON.readTree(about.getOrDefault("geo", "{}"));
        for (Type column : schema.getFields()) {
            JsonNode declared = geo.path("columns").path(column.getName());
            String crs = switch (column.getLogicalTypeAnnotation()) {
                case GeometryLogicalTypeAnnotation flat -> flat.getCrs() == null ? "" : flat.getCrs();
                case GeographyLogicalTypeAnnotation round -> round.getCrs() == null ? "" : round.getCrs();
                case null, default -> declared.isMissingNode() ? null : "";
            };
            if (crs != null) {
                String defined =
                        crs.isEmpty() ? "OGC:CRS84" : about.getOrDefault(crs.replaceFirst("^projjson:", ""), crs);
                JsonNode ofType = defined.startsWith("{")
                        ? JsonValue.JSON.readTree(defined)
                        : JsonValue.JSON.valueToTree(defined);
                boolean inMetadata = declared.hasNonNull("crs") || (declared.has("crs") && crs.isEmpty());
                systems.put(column.getName(), inMetadata ? declared.path("crs") : ofType);
            }
            // An export's rings are right by their making, and an import puts back those that were turned.
            if (declared.path("edges").asString("").equals("spherical")
                    && declared.path("orientation").asString("").equals("counterclockwise")
                    && !about.containsKey(GeoParquetWriter.FIELD_COLUMNS)) {
                oriented.add(column.getName());
            }
            String type = NATIVE.get(declared.path("encoding").asString("").replace("geoarrow.", ""));
            if (type != null) {
                nativeTypes.put(column.getName(), type);
            }
        }
        primary = geo.path("primary_column").asString(JsonRecord.GEOMETRY);
    }

    boolean has(String column) {
        return systems.containsKey(column);
    }

    /**
     * Null if there is none, or if the options choose the position among several.
     *
     * @throws BadFileException if they must, and do not
     */
    @Nullable
    String primary(Map<Field, String> chosen) {
        List<String> all = List.copyOf(systems.keySet());
        if (has(primary) || all.size() == 1) {
            return has(primary) ? primary : all.getFirst();
        } else if (all.size() > 1 && !chosen.containsKey(Field.POSITION)) {
            throw new BadFileException("each of " + Columns.quote(all) + " could be the position; choose one with "
                    + Field.POSITION.flag());
        }
        return null;
    }

    /** Throws unless the geometries that are read are in WGS 84. */
    void checkSystems(Rows rows) {
        String position = rows.chosen.getOrDefault(Field.POSITION, rows.geometry);
        List<String> read = Stream.of(position, rows.chosen.get(Field.LAT), rows.chosen.get(Field.LON))
                .flatMap(Stream::ofNullable)
                .toList();
        List<String> names = List.copyOf(systems.keySet());
        for (String option : read) {
            for (Columns.Place place : Columns.find(option, names)) {
                String column = names.get(place.column());
                JsonNode crs = requireNonNull(systems.get(column));
                if (crs.isNull() || crs.asString("").matches("(?i)unknown|srid:0")) {
                    rows.note(
                            "crs",
                            () -> "the file does not know the system of coordinates of " + Columns.quote(column)
                                    + "; its numbers are taken for WGS 84 degrees");
                } else {
                    rows.requireWgs84(column, JsonValue.JSON.treeToValue(crs, Object.class));
                }
            }
        }
    }

    /** Has the rows check the directions of their rings, if the geometry that is read gives those a meaning. */
    void declareSides(Rows rows) {
        String position = rows.chosen.getOrDefault(Field.POSITION, rows.geometry);
        if (position != null && !Columns.find(position, oriented).isEmpty()) {
            rows.requireInsideOnLeft();
        }
    }

    /** Makes GeoJSON of the cells in a native encoding. */
    void convert(Map<String, @Nullable Object> cells) {
        nativeTypes.forEach((column, type) ->
                cells.computeIfPresent(column, (_, lists) -> Map.of("type", type, "coordinates", coordinates(lists))));
    }

    private static Object coordinates(@Nullable Object value) {
        return switch (value) {
            case List<?> list ->
                list.stream().map(ParquetGeometries::coordinates).toList();
            case Map<?, ?> vertex ->
                Stream.of("x", "y", "z", "m")
                        .filter(vertex::containsKey)
                        .map(axis -> coordinates(vertex.get(axis)))
                        .toList();
            case null -> "";
            default -> value;
        };
    }
}
