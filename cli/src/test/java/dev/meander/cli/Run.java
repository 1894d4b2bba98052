package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One command, run in this process, and what it printed. */
record Run(int status, String out, String err) {
    static Run meander(Object... args) {
        return withInput(new byte[0], args);
    }

    static Run withInput(byte[] input, Object... args) {
        return run(input, false, args);
    }

    /** With a person at the terminal, who types this. */
    static Run typing(String answer, Object... args) {
        return run(answer.getBytes(UTF_8), true, args);
    }

    private static Run run(byte[] input, boolean interactive, Object... args) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        int status = Main.run(
                new Terminal(new ByteArrayInputStream(input), out, new PrintStream(err, true, UTF_8), interactive),
                Arrays.stream(args).map(Object::toString).toArray(String[]::new));
        return new Run(status, out.toString(UTF_8), err.toString(UTF_8));
    }

    /** On the local cluster in this folder. */
    static Run on(Path cluster, Object... args) {
        List<Object> all = new ArrayList<>(List.of(args));
        all.add("--cluster=" + cluster);
        return meander(all.toArray());
    }

    /** Puts the ids from 0 up at random places. Gives the lines of the file, sorted. */
    static List<String> importRows(Path cluster, int count, long seed) throws IOException {
        Random random = new Random(seed);
        List<String> rows = new ArrayList<>(List.of("layer,id,lat,lon,value"));
        for (int i = 0; i < count; i++) {
            rows.add("default," + i + "," + random.nextDouble(-90, 90) + "," + random.nextDouble(-180, 180) + ","
                    + "v".repeat(200));
        }
        on(cluster, "import", Files.write(cluster.resolve("rows.csv"), rows)).ok();
        return rows.stream().sorted().toList();
    }

    /** An export walks the homes, and a search the ground. */
    static void assertHolds(Path cluster, List<String> rows) {
        assertThat(on(cluster, "export").ok().out().lines().sorted().toList()).isEqualTo(rows);
        assertThat(on(cluster, "near", 0, 0, "30000km", "--count").ok().out()).isEqualTo(rows.size() - 1 + "\n");
    }

    Run ok() {
        return exits(Exit.OK, "");
    }

    Run exits(int expected, String saying) {
        assertThat(status).as("%s", this).isEqualTo(expected);
        assertThat(err).contains(saying).doesNotContain("\tat ");
        return this;
    }

    JsonNode json() {
        return new JsonMapper().readTree(out);
    }
}
