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
    void serversStartFromThePreparedCacheOnlyWhileItIsWholeAndOfTheseJars() throws IOException, InterruptedException {
        Launcher.installWithJars(dir);
        Files.move(dir.resolve("lib/0.jar"), dir.resolve("lib/meander-own.jar"));
        assertThat(startServer("-Xmx200m")).doesNotContain(LINKED);

        assertThat(Launcher.shell(dir, "./meander prepare").ok().err()).isEmpty();
        assertThat(startServer("-Xmx200m")).contains(LINKED);
        assertThat(startServer("-Xmx20g")).contains(LINKED);
        assertThat(startServer("-Xmx200m -XX:+UseZGC")).doesNotContain(LINKED);

        Path cache = dir.resolve("server.aot");
        FileTime made = Files.getLastModifiedTime(cache);
        Launcher.shell(dir, "./meander prepare").ok();
        assertThat(Files.getLastModifiedTime(cache)).isEqualTo(made);

        // Java itself would run the classes of the former jar.
        Path jar = dir.resolve("lib/meander-own.jar");
        FileTime installed = Files.getLastModifiedTime(jar);
        byte[] original = Files.readAllBytes(jar);
        flip(jar, 10);
        Files.setLastModifiedTime(jar, installed);
        assertThat(startServer("-Xmx200m")).doesNotContain(LINKED);
        Files.setLastModifiedTime(Files.write(jar, original), installed);
        assertThat(startServer("-Xmx200m")).contains(LINKED);

        // Among its objects, where Java itself would give up.
        flip(cache, Files.size(cache) - (1 << 20));
        assertThat(startServer("-Xmx200m")).doesNotContain(LINKED);
        Launcher.shell(dir, "./meander prepare").ok();
        assertThat(startServer("-Xmx200m")).contains(LINKED);
    }

    private static void flip(Path path, long position) throws IOException {
        path.toFile().setWritable(true);
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(position);
            int old = file.read();
            file.seek(position);
            file.write(old ^ 1);
        }
    }

    /** Returns Java's log of the cache. */
    private String startServer(String flags) throws IOException, InterruptedException {
        Run run = Launcher.shell(dir, "MEANDER_SERVER_OPTS='-Xlog:aot:stdout " + flags + "' ./meander server --help");
        assertThat(run.ok().err()).isEmpty();
        assertThat(run.out()).contains("Run one server");
        return run.out();
    }
}
