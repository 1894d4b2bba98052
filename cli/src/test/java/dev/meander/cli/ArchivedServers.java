package dev.meander.cli;

import dev.meander.launch.Ports;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The folders n1, n2 and so on of an earlier release, unpacked from a test resource, and the processes of this one on them. */
final class ArchivedServers implements AutoCloseable {
    final String join;
    private final List<String> addresses;
    private final Path dir;
    private final List<Process> started = new ArrayList<>();

    ArchivedServers(String archive, int servers, Path dir) throws IOException {
        this.addresses = Stream.generate(Ports::anyFree).limit(servers).toList();
        this.join = "--join=" + String.join(",", addresses);
        this.dir = dir;
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources", archive));
                Stream<Path> files = Files.walk(zip.getPath("/"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Path copy = Path.of(dir.toString(), file.toString());
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy);
            }
        }
    }

    /** {@code security} is the option that gives them credentials, or none. */
    void start(int heapMb, String security) throws IOException {
        for (int n = 1; n <= addresses.size(); n++) {
            started.add(new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-XX:TieredStopAtLevel=1",
                            "-Xmx" + heapMb + "m",
                            "-XX:+ExitOnOutOfMemoryError",
                            "-cp",
                            System.getProperty("java.class.path"),
                            Main.class.getName(),
                            "server",
                            "--dir=" + dir.resolve("n" + n),
                            "--zone=z" + n % 3,
                            "--listen=" + addresses.get(n - 1),
                            join,
                            security)
                    .redirectErrorStream(true)
                    .redirectOutput(dir.resolve("n" + n + ".log").toFile())
                    .start());
        }
    }

    boolean areAllRunning() {
        return started.stream().allMatch(Process::isAlive);
    }

    @Override
    public void close() {
        started.forEach(process -> process.destroyForcibly().onExit().join());
    }
}
