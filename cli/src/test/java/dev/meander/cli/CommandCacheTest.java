package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No trouble with the short commands' cache changes what one does. */
class CommandCacheTest {
    private static final String LINKED = "Using AOT-linked classes: true";

    @TempDir
    Path dir;

    @Test
    void aCacheThatCannotBeWrittenOrIsDamagedIsLeftOutAndMadeAgain() throws IOException, InterruptedException {
        Launcher.installWithJars(dir);
        Path cache = dir.resolve("classes.aot");
        Path cluster = dir.resolve("cluster");
        Run.meander("cluster", "start", "--dir", cluster, "--nodes", 1, "--port", 0)
                .ok();
        try {
            // As on a full disk.
            Run cramped = Launcher.shell(dir, "ulimit -f 1000; ./meander get a --cluster cluster");
            assertThat(cramped.status()).isEqualTo(Exit.NOT_FOUND);
            assertThat(cramped.err()).doesNotContain("AOT");
            assertThat(cache).doesNotExist();

            Launcher.shell(dir, "./meander status --cluster cluster").ok();
            assertThat(put()).contains(LINKED);

            cache.toFile().setWritable(true);
            try (RandomAccessFile file = new RandomAccessFile(cache.toFile(), "rw")) {
                file.seek(file.length() / 2);
                file.write(new byte[1 << 20]);
            }
            assertThat(put()).doesNotContain(LINKED);
            Launcher.shell(dir, "./meander get a --cluster cluster").ok();
            assertThat(put()).contains(LINKED);
        } finally {
            Run.meander("cluster", "stop", "--dir", cluster);
        }
    }

    /** Returns Java's log of the cache. */
    private String put() throws IOException, InterruptedException {
        return Launcher.shell(dir, "MEANDER_OPTS+=' -Xlog:aot:stdout' ./meander put a 1 2 --cluster cluster")
                .ok()
                .out();
    }
}
