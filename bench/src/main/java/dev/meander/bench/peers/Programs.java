package dev.meander.bench.peers;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;

/** A scratch folder and the servers that run in it, all of which go when it is closed or this process is stopped. */
final class Programs implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    final Path dir;
    /** The command that pins a server to its cores, or nothing. */
    final List<String> pin;

    private final Deque<Runnable> stops = new ConcurrentLinkedDeque<>();
    private final Thread hook = new Thread(this::stopAll);

    Programs(Path parent, List<String> pin) throws IOException {
        this.pin = pin;
        dir = Files.createTempDirectory(parent, "meander-peers");
        // PostgreSQL may run as another user, who must reach its own folder.
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwx--x--x"));
        Runtime.getRuntime().addShutdownHook(hook);
    }

    static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    void onClose(Runnable stop) {
        stops.push(stop);
    }

    Process start(String name, List<String> command) throws IOException {
        Process process = new ProcessBuilder(
                        Stream.concat(pin.stream(), command.stream()).toList())
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve(name + ".log").toFile())
                .start();
        onClose(() -> {
            process.destroy();
            process.onExit().join();
        });
        return process;
    }

    /** Waits until the test neither throws nor is false, and otherwise fails with the program's log. */
    void await(String name, Process process, Callable<Boolean> ready) throws IOException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        Exception last = null;
        for (boolean alive = true; alive && System.nanoTime() < deadline; ) {
            alive = process.isAlive();
            try {
                if (ready.call()) {
                    return;
                }
            } catch (Exception e) {
                last = e;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
        throw new IOException(name + " did not start: " + Files.readString(dir.resolve(name + ".log")), last);
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(hook);
        stopAll();
    }

    private void stopAll() {
        for (Runnable stop = stops.poll(); stop != null; stop = stops.poll()) {
            stop.run();
        }
        try {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            System.err.println("Could not delete " + dir + ": " + e.getMessage());
        }
    }
}
