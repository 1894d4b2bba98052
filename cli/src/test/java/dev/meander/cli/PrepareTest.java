package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrepareTest {
    private static final String LINKED = "Using AOT-linked classes: true";

    @TempDir
    Path dir;

    @Test
    void serversStartFromThePreparedCacheAndWithoutItOnceItIsDamaged() throws IOException, InterruptedException {
        Launcher.installWithJars(dir);
        assertThat(startServer("-Xmx200m")).doesNotContain(LINKED);

        assertThat(Launcher.shell(dir, "./meander prepare").ok().err()).isEmpty();
        assertThat(startServer("-Xmx200m")).contains(LINKED);
        assertThat(startServer("-Xmx20g")).contains(LINKED);
        assertThat(startServer("-Xmx200m -XX:+UseZGC")).doesNotContain(LINKED);

        Path cache = dir.resolve("server.aot");
        FileTime made = Files.getLastModifiedTime(cache);
        Launcher.shell(dir, "./meander prepare").ok();
        assertThat(Files.getLastModifiedTime(cache)).isEqualTo(made);

        cache.toFile().setWritable(true);
        try (RandomAccessFile file = new RandomAccessFile(cache.toFile(), "rw")) {
            file.seek(file.length() / 4);
            file.write(new byte[1 << 20]);
        }
        assertThat(startServer("-Xmx200m")).doesNotContain(LINKED);
    }

    /** Returns Java's log of the cache. */
    private String startServer(String flags) throws IOException, InterruptedException {
        Run run = Launcher.shell(dir, "MEANDER_SERVER_OPTS='-Xlog:aot:stdout " + flags + "' ./meander server --help");
        assertThat(run.ok().err()).isEmpty();
        assertThat(run.out()).contains("Run one server");
        return run.out();
    }
}
