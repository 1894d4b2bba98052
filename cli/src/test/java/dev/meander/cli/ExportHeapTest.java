package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportHeapTest {
    private static final int ITEMS = 300_000;

    @Test
    void smallItemsThatWaitForASlowReaderFitInASmallHeap(@TempDir Path dir) throws IOException, InterruptedException {
        StringBuilder rows = new StringBuilder("id,lat,lon\n");
        for (int i = 0; i < ITEMS; i++) {
            rows.append("i" + i + "," + i % 80 + "." + i % 997 + "," + i % 170 + "." + i % 991 + "\n");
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
