package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory by which the launcher chooses a server's heap, on a made-up machine of 64 GiB. */
class LauncherMemoryTest {
    @ParameterizedTest
    @CsvSource({
        "0::/,                memory.max,                       1073741824,          1024",
        "0::/a.slice/b,       a.slice/b/memory.max,             1073741824,          1024",
        "0::/a.slice/b,       a.slice/memory.max,               4294967296,          4096",
        "0::/a.slice/b,       a.slice/c/memory.max,             1073741824,          65536",
        "0::/a.slice/b,       a.slice/b/memory.max,             max,                 65536",
        "4:memory:/a/b,       memory/a/b/memory.limit_in_bytes, 1073741824,          1024",
        "4:memory:/docker/b,  memory/memory.limit_in_bytes,     1073741824,          1024",
        "4:memory:/,          memory/memory.limit_in_bytes,     9223372036854771712, 65536"
    })
    void theLeastLimitOfAnyEnclosingGroupCounts(String group, String file, String limit, String mb, @TempDir Path root)
            throws IOException {
        write(root.resolve("proc/meminfo"), "MemTotal:       67108864 kB");
        write(root.resolve("proc/self/cgroup"), "3:cpuset:/a.slice/c\n" + group);
        write(root.resolve("sys/fs/cgroup/" + file), limit);

        String script = "set -euo pipefail; eval \"$(sed -n '/^memory_mb/,/^}/p' ../meander)\"; memory_mb \"$0\"";
        Process shell = new ProcessBuilder("bash", "-c", script, root.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(shell.getInputStream().readAllBytes(), UTF_8)).isEqualTo(mb);
    }

    private static void write(Path file, String line) throws IOException {
        Files.createDirectories(file.resolveSibling(""));
        Files.writeString(file, line + "\n");
    }
}
