package dev.meander.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.meander.launch.LaunchException;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;

/** A cluster in a temporary folder, which leaves no process and no file behind, even on Ctrl-C. */
final class DemoCluster implements AutoCloseable {
    final LocalCluster local;
    private boolean closed;

    DemoCluster(int servers, int port, Map<String, String> settings) throws IOException {
        Path dir = Files.createTempDirectory("meander-demo-");
        try {
            local = LocalCluster.create(dir, servers, port, settings, false);
        } catch (LaunchException | IllegalArgumentException e) {
            delete(dir);
            throw e;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** For whatever starts a process, which must not happen after the last one was killed. */
    synchronized void change(Consumer<LocalCluster> change) {
        if (!closed) {
            change.accept(local);
        }
    }

    synchronized boolean isClosed() {
        return closed;
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            local.kill();
            delete(local.dir());
        }
    }

    private static void delete(Path dir) {
        try {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
