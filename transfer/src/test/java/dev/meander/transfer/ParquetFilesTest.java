package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.airlift.compress.lz4.Lz4Compressor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBWriter;
import org.locationtech.jts.io.WKTReader;

/** Parquet as other programs write it. In the metadata, {@code `} is a double quote. */
class ParquetFilesTest {
    private static final String ID = "required binary id (STRING);";
    private static final String PLACED = ID + "required double lat; required double lon;";
    private static final String POINT = "POINT (13.4 52.5)";

    @TempDir
    Path dir;

    private final Map<String, String> about = new HashMap<>();
    private WriterVersion version = WriterVersion.PARQUET_1_0;
    private CompressionCodecName codec = CompressionCodecName.UNCOMPRESSED;

    @ParameterizedTest
    @CsvSource({"x, y", "lon, lat", "longitude, latitude"})
    void theDeclaredGeometryIsThePosition(String east, String north) throws IOException {
        declare("shape");
        byte[] file = write(
                ID + "required int64 " + east + "; required int64 " + north + "; optional binary shape;",
                List.of(row ->
                        row.append("id", "a").append(east, 3L).append(north, 7L).append("shape", wkb(POINT))));

        assertThat(read(file).items()).containsExactly("default/a 52.5 13.4 ");
        assertThat(read(file).notes).singleElement().asString().contains("left out", east, north);
        assertThat(read(file, "--lon-column=2", "--lat-column=3").items()).containsExactly("default/a 7.0 3.0 ");
    }

    @ParameterizedTest
    @CsvSource({"lon, lat, 1", "x, y, 0"})
    void onlyALatitudeAndALongitudeStandInForANullGeometry(String east, String north, int rows) throws IOException {
        declare("geometry");
        Reading reading = read(write(
                ID + "required int64 " + east + "; required int64 " + north + "; optional binary geometry;",
                List.of(row -> row.append("id", "a").append(east, 3L).append(north, 7L))));

        assertThat(reading.rows).hasSize(rows);
        assertThat(reading.bad).hasSize(1 - rows);
    }

    @Test
    void numbersCountTheColumnsOfTheSchema() throws IOException {
        declare("geom");
        byte[] file = write(
                "required binary geom; optional binary value; optional group properties { optional int64 n; }"
                        + "required binary code (STRING); required binary town (STRING);",
                List.of(row -> row.append("geom", wkb(POINT))
                        .append("value", "v")
                        .append("code", "s1")
                        .append("town", "Ulm")));

        Reading reading = read(file, "--id-column=4", "--field-column=5", "--value-column=2");
        assertThat(reading.items()).containsExactly("default/s1 52.5 13.4 v");
        assertThat(reading.rows.getFirst().fields()).isEqualTo(Map.of("town", "Ulm"));
    }

    @Test
    void aNativePolygonIsAShape() throws IOException {
        about.put("geo", "{`primary_column`:`geometry`,`columns`:{`geometry`:{`encoding`:`polygon`}}}");
        Reading reading = read(write(
                ID + "required group geometry (LIST) { repeated group list { required group element (LIST) {"
                        + "repeated group list { required group element { required double x; required double y; }}}}}",
                List.of(row -> {
                    Group ring = row.append("id", "z")
                            .addGroup("geometry")
                            .addGroup("list")
                            .addGroup("element");
                    for (double[] at : new double[][] {{2, 48}, {3, 48}, {3, 49}, {2, 48}}) {
                        ring.addGroup("list")
                                .addGroup("element")
                                .append("x", at[0])
                                .append("y", at[1]);
                    }
                })));

        assertThat(reading.cleanIds()).containsExactly("z");
        assertThat(requireNonNull(reading.rows.getFirst().geometry()).toWkt())
                .isEqualTo("POLYGON ((2.0 48.0,3.0 48.0,3.0 49.0,2.0 48.0))");
    }

    @Test
    void onlyTheSystemOfTheGeometryThatIsReadCounts() throws IOException {
        about.put(
                "geo",
                "{`primary_column`:`door`,`columns`:{`door`:{`crs`:null},`old`:{`crs`:"
                        + "{`type`:`GeographicCRS`,`name`:`unknown`,`datum`:{`name`:`North American Datum 1927`}}}}}");
        byte[] file = write(
                ID + "required binary door; required binary old;",
                List.of(row -> row.append("id", "a").append("door", wkb(POINT)).append("old", wkb(POINT))));

        assertThat(read(file).notes).anyMatch(note -> note.contains("does not know the system"));
        assertThatThrownBy(() -> read(file, "--position-column=3")).hasMessageContaining(Crs.FOREIGN);
        assertThat(read(file, "--position-column=old", "--assume-wgs84").cleanIds())
                .containsExactly("a");
    }

    @ParameterizedTest
    @CsvSource({"spherical, 1", "planar, 2"})
    void aRingThatIsDeclaredToMeanItsOutsideIsNotStoredAsItsInside(String edges, int good) throws IOException {
        about.put("geo", "{`columns`:{`geometry`:{`edges`:`" + edges + "`,`orientation`:`counterclockwise`}}}");
        Reading reading = read(write(
                ID + "required binary geometry;",
                List.of(
                        row -> row.append("id", "in")
                                .append(
                                        "geometry",
                                        wkb("POLYGON((170 0,-170 0,-170 9,170 0),(-175 1,-172 3,-172 1,-175 1))")),
                        row -> row.append("id", "out").append("geometry", wkb("POLYGON((2 48,3 49,3 48,2 48))")))));

        assertThat(reading.rows).hasSize(good).first().extracting(Row::id).isEqualTo("in");
        assertThat(reading.bad).hasSize(2 - good).allMatch(why -> why.contains("on the left"));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 3})
    void aDamagedCountOfRowsIsNotBelieved(long count) throws IOException {
        byte[] file = write(PLACED, List.of(row -> placed(row, "a"), row -> placed(row, "b")));
        int end = file.length - 8;
        int start = end - ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(file, start, end - start));
        footer.getRow_groups().getFirst().setNum_rows(count);
        ByteArrayOutputStream damaged = new ByteArrayOutputStream();
        damaged.write(file, 0, start);
        Util.writeFileMetaData(footer, damaged);
        damaged.write(file, end, 8);

        assertThatThrownBy(() -> read(damaged.toByteArray())).hasMessageContaining("has a column of 2 values");
    }

    @Test
    void wholeNumbersKeepTheirDigits() throws IOException {
        Reading reading = read(
                write(
                        "required double id; required int64 layer (DECIMAL(18,9)); required float value;"
                                + "required double lat; required double lon; required double n;",
                        List.of(row -> row.append("id", 12345678.0)
                                .append("layer", 0L)
                                .append("value", 1.6e7f)
                                .append("lat", 1e-4)
                                .append("lon", 2.0)
                                .append("n", 0x1p60))),
                "--field-column=n");

        assertThat(reading.items()).containsExactly("0/12345678 1.0E-4 2.0 16000000");
        assertThat(reading.rows.getFirst().fields()).isEqualTo(Map.of("n", 1L << 60));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "(TIMESTAMP(MILLIS,false)) | | 0 250 30000 | 1970-01-01T00:00:00, 1970-01-01T00:00:00.250, 1970-01-01T00:00:30",
                "(TIMESTAMP(MICROS,true)) | | 0 250000 | 1970-01-01T00:00:00.000Z, 1970-01-01T00:00:00.250Z",
                "(TIMESTAMP(NANOS,true)) | | -1000000000 0 | 1969-12-31T23:59:59Z, 1970-01-01T00:00:00Z",
                "(TIME(MICROS,false)) | | 0 86400000000 | 00:00:00, 24:00:00",
                "(TIME(MICROS,true)) | timedelta64[ns] | 129600000000 | 129600000000 us",
                " | period[M] | 650 | 2024-03"
            },
            emptyValue = "")
    void timesKeepTheirMeaningAndTheirOrder(String type, String ofPandas, String numbers, String texts)
            throws IOException {
        about.put("pandas", "{`columns`:[{`field_name`:`t`,`numpy_type`:`" + ofPandas + "`}]}");
        byte[] file = write(
                PLACED + "optional int64 t " + (type == null ? "" : type) + ";",
                Arrays.stream(numbers.split(" "))
                        .<Consumer<Group>>map(number -> row -> placed(row, "a").append("t", Long.parseLong(number)))
                        .toList());

        assertThat(read(file, "--field-column=t").rows)
                .map(row -> row.fields().get("t"))
                .containsExactly((Object[]) texts.split(", "));
    }

    @Test
    void anIdOfBytesIsNoted() throws IOException {
        Reading reading = read(write(PLACED.replace(" (STRING)", ""), List.of(row -> placed(row, "a"))));
        assertThat(reading.cleanIds()).containsExactly("61");
        assertThat(reading.notes).singleElement().asString().contains("hexadecimal");
    }

    @ParameterizedTest
    @CsvSource({"PARQUET_1_0, SNAPPY", "PARQUET_2_0, ZSTD", "PARQUET_2_0, LZ4_RAW", "PARQUET_2_0, UNCOMPRESSED"})
    void everyPageOfEveryGroupIsRead(WriterVersion pages, CompressionCodecName packing) throws IOException {
        version = pages;
        codec = packing;
        byte[] file = write(
                PLACED + "optional int64 n;",
                LongStream.range(0, 2500)
                        .<Consumer<Group>>mapToObj(i -> row -> {
                            placed(row, "a" + i);
                            if (i % 3 > 0) {
                                row.add("n", i);
                            }
                        })
                        .toList());

        assertThat(read(file, "--field-column=n").rows)
                .map(row -> row.id() + row.fields())
                .isEqualTo(IntStream.range(0, 2500)
                        .mapToObj(i -> "a" + i + (i % 3 > 0 ? "{n=" + i + ".0}" : "{}"))
                        .toList());
        file[60] ^= 1;
        assertThatThrownBy(() -> read(file)).hasMessageContaining("damaged");
    }

    @Test
    void lz4IsReadWithAndWithoutTheFramesOfHadoop() throws IOException {
        byte[] half = "meander ".repeat(50).getBytes(UTF_8);
        byte[] page = Bytes.concat(half, half);
        byte[] block = Bytes.concat(Ints.toByteArray(lz4(half).length), lz4(half));
        byte[] frame = Bytes.concat(Ints.toByteArray(half.length), block);
        try (ParquetCodecs codecs = new ParquetCodecs()) {
            for (byte[] packed : List.of(
                    lz4(page), Bytes.concat(frame, frame), Bytes.concat(Ints.toByteArray(page.length), block, block))) {
                assertThat(codecs.unpack(CompressionCodecName.LZ4, packed, 0, page.length)
                                .toInputStream()
                                .slice(page.length))
                        .isEqualTo(ByteBuffer.wrap(page));
            }
        }
    }

    private static byte[] lz4(byte[] bytes) {
        byte[] packed = new byte[2 * bytes.length];
        return Arrays.copyOf(packed, new Lz4Compressor().compress(bytes, 0, bytes.length, packed, 0, packed.length));
    }

    private static Group placed(Group row, String id) {
        return row.append("id", id).append("lat", 1.0).append("lon", 2.0);
    }

    private void declare(String column) {
        about.put("geo", "{`primary_column`:`" + column + "`,`columns`:{`" + column + "`:{`encoding`:`WKB`}}}");
    }

    private static Binary wkb(String wkt) {
        try {
            return Binary.fromConstantByteArray(new WKBWriter().write(new WKTReader().read(wkt)));
        } catch (ParseException e) {
            throw new IllegalArgumentException(e);
        }
    }

    private byte[] write(String columns, List<Consumer<Group>> rows) throws IOException {
        MessageType schema = MessageTypeParser.parseMessageType("message rows {" + columns + "}");
        about.replaceAll((_, json) -> json.replace('`', '"'));
        Path file = dir.resolve("rows.parquet");
        try (ParquetWriter<Group> out = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withConf(new PlainParquetConfiguration())
                .withWriteMode(ParquetFileWriter.Mode.OVERWRITE)
                .withType(schema)
                .withExtraMetaData(about)
                .withWriterVersion(version)
                .withCompressionCodec(codec)
                .withPageRowCountLimit(300)
                .withRowGroupRowCountLimit(1000)
                .build()) {
            for (Consumer<Group> fill : rows) {
                Group row = new SimpleGroup(schema);
                fill.accept(row);
                out.write(row);
            }
        }
        return Files.readAllBytes(file);
    }

    private static Reading read(byte[] file, String... options) {
        return Reading.with("-", file, options);
    }
}
