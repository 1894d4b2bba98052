package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportTargetTest {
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
