package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Geometries;
import dev.meander.client.Item;
import dev.meander.geo.Geometry;
import dev.meander.geo.Position;
import dev.meander.protocol.FieldValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What an export writes with fields as columns, an import reads back equal. */
class ExportAsColumnsTest {
    /** Most of them mean something to an import. */
    private static final List<String> NAMES = List.of(
            "a",
            "b",
            "A",
            "geom",
            "wkt",
            "x",
            "y",
            "latitude",
            "long",
            "Lat",
            "ID",
            "_id",
            "uuid",
            "crs",
            "datum",
            "srid",
            "lat_ref",
            "is_west",
            "side",
            "type",
            "bbox",
            "properties",
            "attributes",
            "features",
            "location",
            "ttls",
            "value_",
            "fields",
            "geometry");

    private static final List<String> PIECES = List.of(
            "",
            "'",
            "=",
            "+",
            "-",
            "−",
            "@",
            "\t",
            "\r",
            "\n",
            "\"",
            ",",
            ";",
            " ",
            "\0",
            "0",
            "12",
            "200",
            ".",
            "E3",
            "S",
            "W",
            "true",
            "False",
            "null",
            "base64:",
            "é",
            "NAD27",
            "Feature",
            "POINT (1 2)",
            "\nl,i,1,2,v,,\n");

    private static final List<Number> NUMBERS =
            List.of(0, -7, 1.234, -1e-5, 1e7, 12345678.5, 1e19, -1e300, Double.MIN_VALUE, 0.1 + 0.2);

    private static final Geometry TRIANGLE = polygon(48, 2, 48, 3, 49, 3, 48, 2);

    /** Its long edges follow parallels. */
    private static final Geometry BAND = polygon(10, -180, 10, 180, 20, 180, 20, -180, 10, -180);

    @TempDir
    Path dir;

    private final List<String> notes = new ArrayList<>();

    @ParameterizedTest
    @EnumSource
    void everyItemComesBack(Format format) throws IOException {
        for (int seed = 0; seed < 150; seed++) {
            List<Item> items = items(new Random(seed));
            byte[] file = export(format, items);
            Stream<String> columns = items.stream()
                    .flatMap(item -> item.fields().keySet().stream())
                    .distinct()
                    .filter(name -> notes.stream().noneMatch(note -> note.startsWith("the field " + name + " stays")));
            String[] options = columns.map(name -> "--field-column=" + name).toArray(String[]::new);

            Reading reading = Reading.with(
                    "items." + format, file, format == Format.PARQUET && seed % 2 == 0 ? new String[0] : options);
            assertThat(reading.bad).as("seed %d", seed).isEmpty();
            assertThat(reading.rows).as("seed %d", seed).map(Row::item).containsExactlyElementsOf(items);
        }
    }

    private static List<Item> items(Random random) {
        Map<String, Integer> types = new HashMap<>();
        random.ints(6, 0, NAMES.size()).forEach(name -> types.put(NAMES.get(name), random.nextInt(7)));
        boolean hasShapes = random.nextBoolean();
        List<Item> items = new ArrayList<>();
        for (int i = random.nextInt(12); i >= 0; i--) {
            Map<String, Object> fields = new HashMap<>();
            types.forEach((name, type) -> fields.put(name, value(random, type == 0 ? random.nextInt(1, 7) : type)));
            fields.keySet().removeIf(_ -> random.nextInt(4) == 0);
            items.add(new Item(
                    "l",
                    "i" + text(random),
                    random.nextDouble(-90, 90),
                    random.nextInt(-180, 180),
                    text(random).getBytes(UTF_8),
                    0,
                    fields,
                    random.nextBoolean() ? null : Duration.ofMillis(random.nextInt(1, 5000)),
                    hasShapes && random.nextBoolean() ? TRIANGLE : null));
        }
        return items;
    }

    private static Object value(Random random, int type) {
        return switch (type) {
            case 1 -> random.nextBoolean();
            case 2 -> FieldValues.of(random.nextLong() >> random.nextInt(64));
            case 3 -> FieldValues.of(NUMBERS.get(random.nextInt(NUMBERS.size())));
            default -> text(random);
        };
    }

    private static String text(Random random) {
        return random.ints(random.nextInt(1, 4), 0, PIECES.size())
                .mapToObj(PIECES::get)
                .collect(Collectors.joining());
    }

    @Test
    void parquetDeclaresTheEdgesOfItsShapes() throws IOException {
        assertThat(export(Format.PARQUET, List.of(item("p", null))))
                .asString(ISO_8859_1)
                .doesNotContain("edges");
        List<Item> items = List.of(item("band", BAND), item("z", TRIANGLE));
        byte[] file = export(Format.PARQUET, items);

        assertThat(file).asString(ISO_8859_1).contains("\"edges\":\"spherical\"");
        assertThat(Reading.with("-", file).rows).map(Row::item).isEqualTo(items);
        Row drawn = Reading.with(
                        "-",
                        new String(file, ISO_8859_1)
                                .replace("meander.fields", "meander.others")
                                .getBytes(ISO_8859_1))
                .rows
                .getFirst();
        assertThat(drawn.geometry())
                .extracting(shape -> shape.parts().getFirst().getFirst().size())
                .isEqualTo(7203);
    }

    @Test
    void parquetSaysWhichSideIsInsideWhereThatIsTheLargerOne() throws IOException {
        assertThat(export(Format.PARQUET, List.of(item("z", TRIANGLE))))
                .asString(ISO_8859_1)
                .doesNotContain("orientation");
        Geometry most = polygon(60, -170, 60, -60, 60, 60, 60, 170, -60, 170, -60, 60, -60, -60, -60, -170, 60, -170);
        Geometry cap = polygon(80, 120, 80, 0, 80, -120, 80, 120);
        Geometry holed = Geometries.polygon(List.of(
                most.parts().getFirst().getFirst().reversed(),
                polygon(48, 2, 48, 3, 49, 3, 48, 2).parts().getFirst().getFirst()));
        List<Item> items = List.of(item("most", most), item("cap", cap), item("holed", holed), item("p", null));
        byte[] file = export(Format.PARQUET, items);

        assertThat(file).asString(ISO_8859_1).contains("\"orientation\":\"counterclockwise\"");
        assertThat(Reading.with("-", file).rows).map(Row::item).isEqualTo(items);
        byte[] foreign = new String(file, ISO_8859_1)
                .replace("meander.fields", "meander.others")
                .getBytes(ISO_8859_1);
        assertThat(Reading.with("-", foreign).rows.subList(0, 3))
                .map(row -> requireNonNull(row.geometry()).parts().getFirst())
                .containsExactly(
                        List.of(most.parts().getFirst().getFirst().reversed()),
                        List.of(cap.parts().getFirst().getFirst().reversed()),
                        List.of(
                                holed.parts().getFirst().getFirst(),
                                holed.parts().getFirst().getLast().reversed()));
    }

    @Test
    void aFieldThatAlsoGivesTheIdStaysAField() throws IOException {
        byte[] file = export(Format.PARQUET, List.of(item("p", null)));
        assertThat(Reading.with("-", file, "--id-column=code").rows)
                .map(row -> row.id() + row.fields())
                .containsExactly("c{code=c}");
    }

    /** Servers of 0.7.0 saved any rings. */
    @ParameterizedTest
    @EnumSource
    void anOutlineThatIsNoPolygonCostsOnlyItsOwnRow(Format format) throws IOException {
        List<Item> items = List.of(
                item("crossed", unchecked(48, 2, 49, 3, 48, 3, 49, 2)),
                item("line", unchecked(48, 2, 49, 3)),
                item("bare", unchecked()),
                item("far", unchecked(1e300, 2, 49, 3, 48, 3)),
                item("z", TRIANGLE),
                item("world", polygon(-90, -180, -90, 180, 90, 180, 90, -180, -90, -180)));
        Reading reading = Reading.with("items." + format, export(format, items));

        assertThat(reading.rows).map(Row::id).containsExactly("z", "world");
        assertThat(reading.bad).hasSize(4);
    }

    private static Geometry unchecked(double... degrees) {
        int ringsAt = 2 + Long.BYTES * TRIANGLE.encoded()[1];
        ByteBuffer bytes =
                ByteBuffer.allocate(1000).put(TRIANGLE.encoded(), 0, ringsAt).putInt(1);
        if (degrees.length == 0) {
            bytes.putInt(0);
        } else {
            Arrays.stream(degrees).forEach(bytes.putInt(1).putInt(degrees.length / 2)::putDouble);
        }
        return Geometry.decode(Arrays.copyOf(bytes.array(), bytes.position()));
    }

    private static Geometry polygon(double... degrees) {
        return Geometries.polygon(List.of(IntStream.range(0, degrees.length / 2)
                .mapToObj(i -> new Position(degrees[2 * i], degrees[2 * i + 1]))
                .toList()));
    }

    private static Item item(String id, @Nullable Geometry geometry) {
        return new Item("l", id, 1, 2, new byte[0], 0, Map.of("code", "c"), null, geometry);
    }

    private byte[] export(Format format, List<Item> items) throws IOException {
        notes.clear();
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (Spool spool = new Spool(dir)) {
            spool.accept(items);
            spool.writeTo(out, format, true, notes::add);
        }
        return out.toByteArray();
    }
}
