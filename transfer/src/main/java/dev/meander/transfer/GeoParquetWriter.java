package dev.meander.transfer;

import static org.apache.parquet.schema.LogicalTypeAnnotation.stringType;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import com.google.common.base.Utf8;
import com.google.common.io.CountingOutputStream;
import dev.meander.client.Item;
import dev.meander.geo.Geometry;
import dev.meander.geo.Polygon;
import dev.meander.geo.Position;
import dev.meander.geo.Winding;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.io.ByteOrderValues;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBReader;
import org.locationtech.jts.io.WKBWriter;

/** Writes GeoParquet 1.1. */
final class GeoParquetWriter implements ItemWriter {
    /** In the file's metadata: the columns that are fields, as a JSON list. */
    static final String FIELD_COLUMNS = "meander.fields";

    /** The column with the well-known text of each shape that {@code geometry} does not have as it was given. No field has such a name. */
    static final String AS_GIVEN = "geometry as given";

    /** What is held in memory, and what a reader can skip or hand to a thread. */
    private static final long ROW_GROUP_BYTES = 16 << 20;

    private final GeometryFactory geometries = new GeometryFactory();

    private final OwnColumns columns;
    private final MessageType schema;
    private final ParquetWriter<Group> file;

    private final WKBWriter wkb = new WKBWriter(2, ByteOrderValues.LITTLE_ENDIAN);

    GeoParquetWriter(OutputStream out, OwnColumns columns, boolean hasShapes) {
        this.columns = columns;
        Types.MessageTypeBuilder fields = Types.buildMessage();
        fields.addFields(text("layer"), text("id"));
        fields.required(DOUBLE).named("lat").required(DOUBLE).named("lon");
        fields.addFields(text("value"), text("value_base64"));
        columns.types().forEach((name, type) -> fields.addField(column(name, type)));
        fields.addField(text("fields"));
        fields.optional(DOUBLE).named("ttl_s").required(BINARY).named("geometry");
        if (columns.keepsGivenShapes()) {
            fields.addField(text(AS_GIVEN));
        }
        schema = fields.named("items");
        // Points have no edges, and some readers warn of spherical ones.
        String edges = hasShapes ? ",\"edges\":\"spherical\"" : "";
        String orientation = columns.hasLargeShapes() ? ",\"orientation\":\"counterclockwise\"" : "";
        String geo = """
            {"version":"1.1.0","primary_column":"geometry","columns":{"geometry":{"encoding":"WKB","geometry_types":[]%s}}}""".formatted(edges + orientation);
        String own = JsonValue.JSON.writeValueAsString(columns.types().keySet());
        try {
            file = ExampleParquetWriter.builder(new Sink(out))
                    .withConf(new PlainParquetConfiguration())
                    .withType(schema)
                    .withExtraMetaData(Map.of("geo", geo, FIELD_COLUMNS, own))
                    .withCompressionCodec(CompressionCodecName.ZSTD)
                    .withRowGroupSize(ROW_GROUP_BYTES)
                    .withMinRowCountForPageSizeCheck(1)
                    .withMaxRowCountForPageSizeCheck(100)
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void write(Item item) {
        Group row = new SimpleGroup(schema)
                .append("layer", item.layer())
                .append("id", item.id())
                .append("lat", item.lat())
                .append("lon", item.lon());
        if (Utf8.isWellFormed(item.value())) {
            row.add("value", Binary.fromConstantByteArray(item.value()));
        } else {
            row.add("value_base64", Base64.getEncoder().encodeToString(item.value()));
        }
        columns.own(item).forEach((name, value) -> add(row, name, value));
        Map<String, Object> rest = columns.rest(item);
        if (!rest.isEmpty()) {
            row.add("fields", JsonValue.JSON.writeValueAsString(rest));
        }
        if (item.timeLeft() != null) {
            row.add("ttl_s", item.timeLeft().toMillis() / 1000.0);
        }
        Geometry shape = item.geometry();
        org.locationtech.jts.geom.Geometry drawn = shape == null ? null : draw(shape);
        if (shape != null
                && columns.keepsGivenShapes()
                && (drawn == null
                        || redraws(shape)
                        || (columns.hasLargeShapes() && !WellKnown.isOriented(shape.parts())))) {
            row.add(AS_GIVEN, shape.toWkt());
        }
        byte[] geometry =
                wkb.write(drawn == null ? geometries.createPoint(new Coordinate(item.lon(), item.lat())) : drawn);
        try {
            file.write(row.append("geometry", Binary.fromConstantByteArray(geometry)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private org.locationtech.jts.geom.@Nullable Geometry draw(Geometry shape) {
        return columns.hasLargeShapes()
                ? WellKnown.oriented(shape.parts(), shape.isMultiPolygon())
                : WellKnown.of(shape.parts(), shape.isMultiPolygon());
    }

    /** Whether a reader needs the file's orientation for this shape. Without one it takes the smaller side of each ring. */
    static boolean isLarge(Geometry shape) {
        try {
            return shape.parts().stream().flatMap(List::stream).anyMatch(Winding::isLarge);
        } catch (IllegalArgumentException noPolygon) {
            // Servers of 0.7.0 saved any rings.
            return false;
        }
    }

    /** Whether the shape has an edge that follows a flat map's line, or rings that well-known binary cannot hold. */
    static boolean redraws(Geometry shape) {
        List<List<List<Position>>> parts = shape.parts();
        return WellKnown.of(parts, shape.isMultiPolygon()) == null || Polygon.addedVertices(parts) > 0;
    }

    /** Whether an export writes these bytes beside that text in {@link #AS_GIVEN}, so that nobody has edited them. */
    static boolean isDrawingOf(String given, byte[] geometry) {
        try {
            Outline outline = Outline.of(WellKnown.read(AS_GIVEN, given));
            org.locationtech.jts.geom.Geometry drawn = WellKnown.of(outline.parts(), outline.multiple());
            org.locationtech.jts.geom.Geometry found = new WKBReader().read(geometry);
            org.locationtech.jts.geom.Geometry turned = WellKnown.oriented(outline.parts(), outline.multiple());
            return drawn == null || turned == null || drawn.equalsExact(found) || turned.equalsExact(found);
        } catch (IllegalArgumentException | ParseException noPolygon) {
            // The import then reports the row.
            return true;
        }
    }

    /** A part of a Parquet file is of no use. */
    @Override
    public void flush() {}

    @Override
    public void finish() throws IOException {
        file.close();
    }

    private void add(Group row, String name, Object value) {
        switch (value) {
            case Boolean flag -> row.add(name, flag);
            case Number number
            when columns.types().get(name) == OwnColumns.Type.DOUBLE -> row.add(name, number.doubleValue());
            case Number number -> row.add(name, number.longValue());
            default -> row.add(name, value.toString());
        }
    }

    private static Type column(String name, OwnColumns.Type type) {
        return switch (type) {
            case BOOLEAN -> Types.optional(BOOLEAN).named(name);
            case SMALL_WHOLE, LONG -> Types.optional(INT64).named(name);
            case DOUBLE -> Types.optional(DOUBLE).named(name);
            case TEXT, MIXED -> text(name);
        };
    }

    private static Type text(String name) {
        return Types.optional(BINARY).as(stringType()).named(name);
    }

    /** A stream as the library's file. It stays open. */
    private record Sink(OutputStream out) implements OutputFile {
        @Override
        public PositionOutputStream create(long blockSize) {
            CountingOutputStream counted =
                    new CountingOutputStream(new BufferedOutputStream(CloseShieldOutputStream.wrap(out), 1 << 16));
            return new DelegatingPositionOutputStream(counted) {
                @Override
                public long getPos() {
                    return counted.getCount();
                }
            };
        }

        @Override
        public PositionOutputStream createOrOverwrite(long blockSize) {
            return create(blockSize);
        }

        @Override
        public boolean supportsBlockSize() {
            return false;
        }

        @Override
        public long defaultBlockSize() {
            return 0;
        }
    }
}
