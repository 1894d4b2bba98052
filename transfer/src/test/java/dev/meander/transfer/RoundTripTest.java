package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import dev.meander.client.Item;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RoundTripTest {
    private static final List<String> PIECES = List.of(
            "'",
            "'",
            "=",
            "+",
            "-",
            "@",
            "\t",
            "\r",
            "\n",
            "\"",
            ",",
            ";",
            " ",
            "#",
            "\0",
            "\\",
            "5",
            ".",
            "a",
            "base64:",
            "\uFEFF",
            "\uFFFD",
            "é",
            "\uD83F\uDFFF",
            "\u2028",
            "＝");
    private static final double[] EDGES = {0.0, -0.0, 90, -90, Double.MIN_VALUE, 1e-7, Math.nextDown(90.0)};

    @ParameterizedTest
    @EnumSource
    void everyByteComesBack(Format format) throws IOException {
        Random random = new Random(1);
        List<Item> items = new ArrayList<>();
        for (int i = 0; i < 30_000; i++) {
            byte[] value = text(random, 0).getBytes(UTF_8);
            if (i % 5 == 0) {
                value = new byte[i == 5 ? 1 << 20 : random.nextInt(9)];
                random.nextBytes(value);
            }
            double lat = i % 3 == 0 ? EDGES[random.nextInt(EDGES.length)] : random.nextDouble(-90, 90);
            items.add(new Item(text(random, 1), text(random, 1), lat, random.nextDouble(-180, 180), value, 0));
        }
        Reading reading = Reading.of("a." + format, export(format, items), ReadOptions.DEFAULTS);
        assertThat(reading.bad).isEmpty();
        assertThat(reading.rows).hasSameSizeAs(items);
        for (int i = 0; i < items.size(); i++) {
            Row row = reading.rows.get(i);
            assertThat(new Item(row.layer(), row.id(), row.lat(), row.lon(), row.value(), 0))
                    .isEqualTo(items.get(i));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"CSV", "TSV", "GEOJSON"})
    void anEmptyClusterComesBackToo(Format format) throws IOException {
        Reading reading = Reading.of("a." + format, export(format, List.of()), ReadOptions.DEFAULTS);
        assertThat(reading.rows).isEmpty();
        assertThat(reading.bad).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void fieldsAndTimeLeftComeBack(Format format) throws IOException {
        Map<String, Object> fields = Map.of("n", 80.0, "x", 1e300, "ok", true, "zip", "123", "s", "=1,\"\t\n;=2");
        List<Item> items = List.of(
                new Item("l", "a", 1, 2, new byte[0], 0, fields, Duration.ofMillis(1500)),
                new Item("l", "b", 1, 2, new byte[0], 0));
        Reading reading = Reading.of("a." + format, export(format, items), ReadOptions.DEFAULTS);
        assertThat(reading.rows).extracting(Row::item).isEqualTo(items);
        assertThat(reading.rows).extracting(Row::ttl).containsExactly(Duration.ofMillis(1500), null);
    }

    @Test
    void chosenColumnsBecomeFields() throws IOException {
        ReadOptions options =
                new ReadOptions(null, UTF_8, null, Map.of(), false, false, List.of("battery", "zip"), Overrides.NONE);
        Reading reading =
                Reading.of("a.csv", "id,lat,lon,battery,zip\na,1,2,80,01234\nb,1,2,,true\n".getBytes(UTF_8), options);
        assertThat(reading.rows)
                .extracting(Row::fields)
                .containsExactly(Map.of("battery", 80.0, "zip", "01234"), Map.of("zip", true));
    }

    @Test
    void formulasStayTextAndNumbersStayNumbers() throws IOException {
        List<Item> items = List.of(
                new Item("@a", "=1+1", -1, -2, "-2+3".getBytes(UTF_8), 0),
                new Item("'a", "-5", 1, 2, new byte[] {-1}, 0));
        assertThat(new String(export(Format.CSV, items), UTF_8)).isEqualTo("""
                layer,id,lat,lon,value
                '@a,'=1+1,-1.0,-2.0,'-2+3
                'a,-5,1.0,2.0,'base64:/w==
                """);
    }

    @ParameterizedTest
    @EnumSource(names = {"CSV", "TSV"})
    void aFormulaBehindAnotherSeparatorIsQuoted(Format format) throws IOException {
        for (String value : List.of("x;=1+1;", "x,@a", "x\t+a", "x| -a")) {
            assertThat(export(format, List.of(new Item("l", "a", 1, 2, value.getBytes(UTF_8), 0))))
                    .asString(UTF_8)
                    .endsWith('"' + value + "\"\n");
        }
    }

    @Test
    void rowsInsideACellStayInsideIt() throws IOException {
        String rows = "x\ta\t1\t2\tv\nx\tb\t3\t4\tv\n";
        byte[] file = export(Format.TSV, List.of(new Item(rows, rows, 1, 2, rows.getBytes(UTF_8), 0)));
        assertThat(Reading.of("a.tsv", file, ReadOptions.DEFAULTS).items())
                .containsExactly(rows + "/" + rows + " 1.0 2.0 " + rows);
    }

    private static String text(Random random, int least) {
        StringBuilder text = new StringBuilder();
        for (int n = random.nextInt(least, 5); n > 0; n--) {
            text.append(PIECES.get(random.nextInt(PIECES.size())));
        }
        return text.toString();
    }

    private static byte[] export(Format format, List<Item> items) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ItemWriter writer = ItemWriter.of(
                format, out, items.stream().map(ItemWriter.Width::of).reduce(ItemWriter.Width.PLAIN, Comparators::max));
        items.forEach(writer::write);
        writer.finish();
        return out.toByteArray();
    }
}
