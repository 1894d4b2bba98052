package dev.meander.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** A PostgreSQL server of its own, tuned for short prepared queries. */
final class Postgres {
    private static final String SETTINGS = "shared_buffers=2GB work_mem=64MB maintenance_work_mem=1GB"
            + " max_wal_size=16GB checkpoint_timeout=1h random_page_cost=1.1 jit=off autovacuum=off"
            + " max_parallel_workers_per_gather=0 plan_cache_mode=force_generic_plan unix_socket_directories=";

    private final String password = UUID.randomUUID().toString();
    private final int port;
    private final Process server;

    Postgres(Programs programs, Path bin) throws IOException {
        port = Programs.freePort();
        Path home = Files.createDirectory(programs.dir.resolve("postgres"));
        Path secret = Files.writeString(home.resolve("password"), password);
        List<String> user = List.of();
        // PostgreSQL refuses to run as root.
        if (System.getProperty("user.name").equals("root")) {
            user = List.of("setpriv", "--reuid", "postgres", "--regid", "postgres", "--init-groups");
            Files.setOwner(
                    home, home.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("postgres"));
        }
        String data = home.resolve("data").toString();
        List<String> init = new ArrayList<>(user);
        init.addAll(List.of(bin + "/initdb", "-D", data, "--pwfile=" + secret));
        init.addAll(List.of("-A", "scram-sha-256", "-U", "postgres", "-E", "UTF8", "--no-locale"));
        Process initdb = programs.start("initdb", init);
        programs.await("initdb", initdb, () -> initdb.exitValue() == 0);
        Files.delete(secret);

        List<String> command = new ArrayList<>(user);
        command.addAll(List.of(bin + "/postgres", "-D", data, "-p", "" + port, "-h", "127.0.0.1"));
        Splitter.on(' ').split(SETTINGS).forEach(setting -> command.add("--" + setting));
        server = programs.start("postgres", command);
        programs.await("postgres", server, () -> {
            connect().close();
            return true;
        });
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port
                        + "/postgres?prepareThreshold=1&stringtype=unspecified&sslmode=disable",
                "postgres",
                password);
    }

    static Writer copyInto(Connection connection, String table) throws SQLException {
        return new BufferedWriter(new OutputStreamWriter(
                new PGCopyOutputStream(connection.unwrap(PGConnection.class), "COPY " + table + " FROM STDIN"), UTF_8));
    }

    List<ProcessHandle> processes() {
        return Stream.concat(Stream.of(server.toHandle()), server.descendants()).toList();
    }
}
