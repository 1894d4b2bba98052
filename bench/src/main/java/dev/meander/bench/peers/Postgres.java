package dev.meander.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** One running PostgreSQL server, which keeps all its data in shared buffers and makes no checkpoint during a trial. */
final class Postgres {
    private static final String SETTINGS = "shared_buffers=2GB work_mem=64MB maintenance_work_mem=1GB"
            + " max_wal_size=16GB checkpoint_timeout=1h random_page_cost=1.1 jit=off autovacuum=off"
            + " max_parallel_workers_per_gather=0 plan_cache_mode=force_generic_plan unix_socket_directories=";

    /** PostgreSQL refuses to run as root. */
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    private final Programs programs;
    private final Path bin;
    private final String password;
    private final int port = Programs.freePort();
    private final Path home;
    private final Process process;

    Postgres(Programs programs, Path bin) throws IOException {
        this(programs, bin, List.of());
    }

    /** With a new database. {@code settings} are further ones, each as name=value. */
    Postgres(Programs programs, Path bin, List<String> settings) throws IOException {
        this(programs, bin, UUID.randomUUID().toString(), settings, Postgres::create);
    }

    /** A copy that follows this one. */
    Postgres standby(List<String> settings) throws IOException {
        return new Postgres(programs, bin, password, settings, copy -> copy.copyFrom(port));
    }

    private interface Setup {
        void fill(Postgres server) throws IOException;
    }

    private Postgres(Programs programs, Path bin, String password, List<String> settings, Setup setup)
            throws IOException {
        this.programs = programs;
        this.bin = bin;
        this.password = password;
        this.home = giveAway(Files.createDirectory(programs.dir.resolve("postgres-" + port)));
        setup.fill(this);
        List<String> command = command("postgres", "-p", "" + port, "-h", "127.0.0.1");
        Stream.concat(Splitter.on(' ').splitToStream(SETTINGS), settings.stream())
                .forEach(setting -> command.add("--" + setting));
        process = programs.start("postgres-" + port, command);
        programs.await("postgres-" + port, process, () -> {
            connect().close();
            return true;
        });
    }

    private void create() throws IOException {
        String secret = "--pwfile=" + secret(password);
        run("initdb", secret, "-A", "scram-sha-256", "-U", "postgres", "-E", "UTF8", "--no-locale");
    }

    private void copyFrom(int primaryPort) throws IOException {
        String source = "host=127.0.0.1 port=%d user=postgres passfile='%s'"
                .formatted(primaryPort, secret("*:*:*:*:" + password));
        run("pg_basebackup", "-d", source, "-c", "fast", "-R", "-C", "-S", "standby_" + port);
    }

    private Path secret(String text) throws IOException {
        Path file = Files.createFile(
                home.resolve("password"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        return giveAway(Files.writeString(file, text));
    }

    private static Path giveAway(Path path) throws IOException {
        if (IS_ROOT) {
            Files.setOwner(
                    path, path.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("postgres"));
        }
        return path;
    }

    private void run(String program, String... arguments) throws IOException {
        Process started = programs.start(program, command(program, arguments));
        programs.await(program, started, () -> started.exitValue() == 0);
    }

    private List<String> command(String program, String... arguments) {
        List<String> command = new ArrayList<>();
        if (IS_ROOT) {
            command.addAll(List.of("setpriv", "--reuid", "postgres", "--regid", "postgres", "--init-groups"));
        }
        command.addAll(List.of(bin + "/" + program, "-D", home.resolve("data").toString()));
        command.addAll(List.of(arguments));
        return command;
    }

    Connection connect() throws SQLException {
        return connect("prepareThreshold=1&stringtype=unspecified");
    }

    /** {@code options} are the driver's, as in a URL. */
    Connection connect(String options) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/postgres?sslmode=disable&" + options, "postgres", password);
    }

    static Writer copyInto(Connection connection, String table) throws SQLException {
        return new BufferedWriter(new OutputStreamWriter(
                new PGCopyOutputStream(connection.unwrap(PGConnection.class), "COPY " + table + " FROM STDIN"), UTF_8));
    }

    List<ProcessHandle> processes() {
        return Stream.concat(Stream.of(process.toHandle()), process.descendants())
                .toList();
    }
}
