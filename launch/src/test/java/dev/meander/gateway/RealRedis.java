package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;

/** A redis-server from the PATH, to compare with. */
record RealRedis(Process process, int port) implements AutoCloseable {
    static RealRedis start(Path dir) throws IOException {
        int port;
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        Process process = new ProcessBuilder(
                        Rig.program("redis-server").toString(),
                        "--port",
                        "" + port,
                        "--bind",
                        "127.0.0.1",
                        "--save",
                        "")
                .directory(dir.toFile())
                .start();
        assertThat(process.inputReader().lines().anyMatch(line -> line.contains("Ready to accept")))
                .isTrue();
        return new RealRedis(process, port);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
