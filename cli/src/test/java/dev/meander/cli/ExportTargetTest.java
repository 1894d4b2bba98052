package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.transfer.Format;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportTargetTest {
    @ParameterizedTest
    @ValueSource(strings = {"x.shp", "x.GPKG", "x.geoarrow", "x.xlsx", "x.csv.zst", "x.7z", "x.fgb.gz"})
    void theNameOfAnotherFormatIsRefusedBeforeAnythingIsWritten(String name, @TempDir Path dir) {
        Run.on(dir, "export", dir.resolve(name)).exits(Exit.INVALID, "export cannot write");
        assertThat(dir).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {"items", "a.b/items.gz", "items.txt", "items.2027-01-10", "items.1", "tmp.Xa3Fk29Lq1"})
    void aNameThatPromisesNoFormatIsTaken(String name) {
        assertThat(Format.foreignEnding(name)).isEmpty();
    }

    @Test
    void theNamesOfOpenFilesAreWrittenAsTheShellOpenedThem(@TempDir Path dir) throws IOException, InterruptedException {
        Path cluster = dir.resolve("cluster");
        Run.meander("cluster", "start", "--dir", cluster, "--nodes", 1, "--port", 0)
                .ok();
        try {
            Run.on(cluster, "put", "a", 1, 2).ok();
            ProcessBuilder shell = new ProcessBuilder("bash", "-ec", """
                            m() { "$JAVA" -Xmx128m dev.meander.cli.Main export "$1" --format jsonl --cluster cluster; }
                            echo earlier >all
                            m /dev/stdout >>all
                            m /dev/fd/3 3>>all
                            m /dev/stdout | cat >>all
                            if m /dev/fd/9 9<all; then exit 1; fi
                            """)
                    .directory(dir.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(dir.resolve("log").toFile());
            shell.environment().put("JAVA", System.getProperty("java.home") + "/bin/java");
            shell.environment().put("CLASSPATH", System.getProperty("java.class.path"));
            assertThat(shell.start().waitFor()).isZero();
            String item = Run.on(cluster, "export", "--format", "jsonl").ok().out();
            assertThat(Files.readString(dir.resolve("all"))).isEqualTo("earlier\n" + item.repeat(3));
        } finally {
            Run.meander("cluster", "stop", "--dir", cluster);
        }
    }
}
