package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Exports of a part of the items, and with fields as columns. */
class ExtractTest {
    private static final String SQUARE =
            "{\"type\":\"Polygon\",\"coordinates\":[[[1.0,1.0],[3.0,1.0],[3.0,3.0],[1.0,3.0],[1.0,1.0]]]}";

    @TempDir
    static Path dir;

    private static Path cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = dir.resolve("cluster");
        Run.meander("cluster", "start", "--dir", cluster, "--nodes", 1, "--port", 0, "--set", "range.max-items=500")
                .ok();
        Random random = new Random(1);
        List<String> items = new ArrayList<>();
        for (int i = 0; i < 6000; i++) {
            items.add(String.format(
                    Locale.ROOT,
                    "{\"layer\":\"bikes\",\"id\":\"b%d\",\"lat\":%f,\"lon\":%f,\"fields\":{\"battery\":%d}}",
                    i,
                    random.nextDouble(-5, 5),
                    Math.IEEEremainder(random.nextDouble(-5, 5) + i % 2 * 180, 360),
                    random.nextInt(100)));
        }
        items.add("{\"layer\":\"odd\",\"id\":\"zone\",\"lat\":2,\"lon\":2,\"geometry\":" + SQUARE
                + ",\"fields\":{\"big\":9007199254740993,\"mixed\":1,\"ID\":true,\"rate\":2,\"note\":\"=1+1\"}}");
        items.add("""
                {"layer":"odd","id":"point","lat":1,"lon":2,"value_base64":"/wA=",\
                "fields":{"big":1,"mixed":"1","rate":0.5,"free":false}}""");
        Run.on(cluster, "import", Files.write(dir.resolve("items.jsonl"), items))
                .ok();
        Files.writeString(dir.resolve("square.json"), SQUARE);
    }

    @AfterAll
    static void stop() {
        Run.meander("cluster", "stop", "--dir", cluster);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --near 1,2,200km                  | near 1 2 200km
            --box -2,178,3,-177 -w battery>50 | box -2 178 3 -177 -w battery>50
            --within SQUARE                   | within SQUARE
            --filter battery<10               | box -90 -180 90 180 --filter battery<10
            """)
    void anExportHasWhatTheSearchFinds(String options, String search) {
        assertThat(names("export " + options, ",").skip(1))
                .hasSizeBetween(50, 1000)
                .containsExactlyInAnyOrderElementsOf(names(search, "\t").toList());
    }

    @Test
    void aShapeThatIsChosenKeepsItsOutline() {
        assertThat(Run.on(cluster, "export", "--format", "jsonl", "-w", "rate=2")
                        .ok()
                        .out())
                .hasLineCount(1)
                .contains(SQUARE);
    }

    @Test
    void parquetGivesBackEveryFieldWithItsType() {
        Path file = dir.resolve("all.parquet");
        assertThat(Run.on(cluster, "export", file).ok().err()).contains("field mixed stays", "field ID stays");
        Run back = Run.meander("import", "--print", file).ok();
        assertThat(back.err()).doesNotContain("note");
        assertThat(back.out().lines().sorted().toList())
                .hasSize(6002)
                .isEqualTo(Run.on(cluster, "export", "--format", "jsonl")
                        .ok()
                        .out()
                        .lines()
                        .sorted()
                        .toList());
    }

    @Test
    void aTableGetsAColumnForEachFieldOfOneType() {
        List<String> lines = Run.on(cluster, "export", "-l", "odd", "--fields-as-columns", "--format", "tsv")
                .ok()
                .out()
                .lines()
                .toList();
        assertThat(lines.getFirst()).endsWith("geometry\tbig\tfree\tnote\trate");
        assertThat(lines).anyMatch(line -> line.endsWith("\t9007199254740993\t\t'=1+1\t2"));
        assertThat(lines).anyMatch(line -> line.endsWith("\t1\tfalse\t\t0.5") && line.contains("mixed"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --near 1,2                  | --near takes
            --box 1,2,3                 | --box takes
            --near 1,2,3 --box 1,2,3,4  | only one of
            """)
    void aBadAreaIsRefused(String options, String message) {
        Run.on(cluster, (Object[]) ("export " + options).split(" ")).exits(Exit.INVALID, message);
    }

    /** The first two cells of each line. */
    private static Stream<List<String>> names(String command, String separator) {
        String[] words =
                command.replace("SQUARE", dir.resolve("square.json").toString()).split(" ");
        return Run.on(cluster, (Object[]) words)
                .ok()
                .out()
                .lines()
                .map(line -> List.of(line.split(separator)).subList(0, 2));
    }
}
