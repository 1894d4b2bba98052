package dev.meander.check.fault;

import com.google.common.io.Resources;
import dev.meander.launch.LaunchException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Gives each server clocks of its own, through a small library that is compiled here and preloaded into it. */
final class Clocks {
    private static final int MONOTONIC = 0;
    private static final int WALL = 1;

    private final Path library;
    private final Map<String, LongBuffer> lags = new HashMap<>();

    Clocks(Path dir) throws IOException {
        Path source = Files.createDirectories(dir).toAbsolutePath().resolve("clock.c");
        library = source.resolveSibling("clock.so");
        Files.write(source, Resources.toByteArray(Resources.getResource(Clocks.class, "clock.c")));
        Process compiler = new ProcessBuilder(
                        "cc", "-shared", "-fPIC", "-O2", "-o", library.toString(), source.toString(), "-ldl")
                .inheritIO()
                .start();
        if (compiler.onExit().join().exitValue() != 0) {
            throw new LaunchException("cc could not compile " + source);
        }
    }

    /** The command under which this server must run. */
    List<String> prefix(String server) {
        Path path = library.resolveSibling(server);
        try (FileChannel file =
                FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            lags.put(
                    server,
                    file.map(FileChannel.MapMode.READ_WRITE, 0, 2 * Long.BYTES)
                            .order(ByteOrder.nativeOrder())
                            .asLongBuffer());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return List.of("env", "LD_PRELOAD=" + library, "CHECK_CLOCK=" + path);
    }

    /** The server must have been frozen for at least this long, or its monotonic clock would go backwards. */
    void miss(String server, Duration time) {
        LongBuffer lag = lagsOf(server);
        lag.put(MONOTONIC, lag.get(MONOTONIC) + time.toNanos());
        setWallClock(server, time.negated());
    }

    void setWallClock(String server, Duration ahead) {
        lagsOf(server).put(WALL, -ahead.toNanos());
    }

    private LongBuffer lagsOf(String server) {
        return Objects.requireNonNull(lags.get(server));
    }
}
