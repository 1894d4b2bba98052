package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportHeapTest {
    private static final int ITEMS = 300_000;

    @ParameterizedTest
    @ValueSource(ints = {0, 16})
    void smallItemsThatWaitForASlowReaderFitInASmallHeap(int fields, @TempDir Path dir)
            throws IOException, InterruptedException {
        StringBuilder rows = new StringBuilder("id,lat,lon,fields\n");
        String cell = IntStream.range(0, fields)
                .mapToObj(i -> "\"\"" + (char) ('a' + i) + "\"\":1")
                .collect(Collectors.joining(",", "\"{", "}\""));
        for (int i = 0; i < ITEMS; i++) {
            rows.append("i" + i + "," + i % 80 + "." + i % 997 + "," + i % 170 + "." + i % 991 + "," + cell + "\n");
        }
        Path cluster = dir.resolve("cluster");
        Run.meander("cluster", "start", "--dir", cluster, "--nodes", 1, "--port", 0)
                .ok();
        try {
            Run.on(cluster, "import", Files.writeString(dir.resolve("items.csv"), rows))
                    .ok();
            Process export = new ProcessBuilder(
                            System.getProperty("java.home") + "/bin/java",
                            "-Xmx40m",
                            "-XX:+ExitOnOutOfMemoryError",
                            "-cp",
                            System.getProperty("java.class.path"),
                            Main.class.getName(),
                            "export",
                            "--format",
                            "jsonl",
                            "--cluster",
                            cluster.toString())
                    .redirectError(dir.resolve("log").toFile())
                    .start();
            try (BufferedReader out = export.inputReader()) {
                assertThat(out.readLine()).isNotNull();
                assertThat(export.waitFor(3, TimeUnit.SECONDS))
                        .as("it ended while its pipe was full")
                        .isFalse();
                assertThat(out.lines().count()).isEqualTo(ITEMS - 1);
                assertThat(export.waitFor()).isZero();
            } finally {
                export.destroyForcibly();
            }
        } finally {
            Run.meander("cluster", "stop", "--dir", cluster);
        }
    }
}
