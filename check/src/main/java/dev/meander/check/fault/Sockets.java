package dev.meander.check.fault;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells which server made a connection, from Linux's {@code /proc}, so that a proxy need not understand the traffic.
 */
final class Sockets {
    static final Path TABLE = Path.of("/proc/net/tcp");

    record Ports(int local, int remote) {}

    private Sockets() {}

    /** The TCP connections of these processes, each with the name of its owner. */
    static Map<Ports, String> of(Map<String, Long> pids) {
        Map<String, String> names = new HashMap<>();
        pids.forEach((name, pid) -> addOpenFiles(pid, name, names));
        Map<Ports, String> owners = new HashMap<>();
        for (Path table : List.of(TABLE, TABLE.resolveSibling("tcp6"))) {
            for (String line : lines(table)) {
                List<String> fields = Splitter.on(' ').omitEmptyStrings().splitToList(line);
                String name = names.get("socket:[" + fields.get(9) + "]");
                if (name != null) {
                    owners.put(new Ports(port(fields.get(1)), port(fields.get(2))), name);
                }
            }
        }
        return owners;
    }

    private static void addOpenFiles(long pid, String name, Map<String, String> names) {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of("/proc/" + pid + "/fd"))) {
            for (Path file : files) {
                try {
                    names.put(Files.readSymbolicLink(file).toString(), name);
                } catch (IOException closed) {
                    // It was closed after it was listed.
                }
            }
        } catch (IOException ended) {
            // A process that has ended has no connections.
        }
    }

    private static List<String> lines(Path table) {
        try {
            return Files.exists(table) ? Files.readAllLines(table) : List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int port(String address) {
        return Integer.parseInt(address.substring(address.indexOf(':') + 1), 16);
    }
}
