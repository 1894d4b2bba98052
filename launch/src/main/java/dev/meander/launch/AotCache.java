package dev.meander.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JDK's ahead-of-time cache for servers and gateways: their classes, loaded and linked in a {@link Rehearsal}. It suits
 * only the Java and the jars that made it, so each installation makes its own. Java does not notice every cache that is stale or
 * damaged, so one is used only while the launcher gives it the <em>seal</em> that is saved beside it. See journal/cold-code.md.
 */
final class AotCache {
    private static final Logger LOG = LoggerFactory.getLogger(AotCache.class);

    /** The launcher names the file in it. */
    private static final String PROPERTY = "meander.cache";

    /** By then a server has compiled what it needs most, and one that was only being tried has ended. */
    private static final Duration DELAY = Duration.ofMinutes(1);

    private static final Path NOTHING = Path.of("/dev/null");
    private static final long ROOM_BESIDE_HEAP = 1500L << 20;
    private static final Duration STEP_PATIENCE = Duration.ofMinutes(15);

    /**
     * Java 25 would put off profiling the methods that the rehearsal used only a little, and optimize their callers without. Later
     * ones may not know these flags. The launcher has them too.
     */
    private static final List<String> PROFILE_PROMPTLY =
            List.of("-XX:Tier0ProfileDelayFactor=1", "-XX:Tier2ProfileDelayFactor=1");

    private final Path file;

    AotCache(Path file) {
        this.file = file;
    }

    /** Empty unless the launcher has started this process, or its starter. */
    static Optional<AotCache> ofInstallation() {
        return Optional.ofNullable(System.getProperty(PROPERTY)).map(name -> new AotCache(Path.of(name)));
    }

    /** For a process that is to start from it, or else to make it. */
    List<String> flags() {
        List<String> flags = new ArrayList<>(List.of("-D" + PROPERTY + "=" + file));
        if (isCurrent()) {
            flags.add("-XX:AOTCache=" + file);
            flags.addAll(Runtime.version().feature() == 25 ? PROFILE_PROMPTLY : List.of());
        }
        return flags;
    }

    /** For the next start, with processor time that nobody else wants. */
    void makeLater() {
        Thread.ofPlatform().name("aot-cache").daemon().start(() -> {
            Uninterruptibles.sleepUninterruptibly(DELAY);
            long room = Jvm.machineBytes() - Runtime.getRuntime().maxMemory();
            if (isCurrent() || room < ROOM_BESIDE_HEAP || !Files.isWritable(file.resolveSibling(""))) {
                return;
            }
            try (FileChannel channel = openLock();
                    FileLock lock = channel.tryLock()) {
                if (lock != null && !isCurrent()) {
                    make(List.of("nice", "-n", "19"));
                    LOG.info("Made {}, with which servers start sooner", file);
                }
            } catch (IOException | LaunchException e) {
                LOG.warn("Cannot make {}, with which servers would start sooner: {}", file, Messages.of(e));
            }
        });
    }

    /** Makes it unless it is current. */
    void makeNow() throws IOException {
        if (!isCurrent()) {
            try (FileChannel channel = openLock();
                    var _ = channel.lock()) {
                if (!isCurrent()) {
                    make(List.of());
                }
            }
        }
    }

    boolean isCurrent() {
        try {
            return Files.readString(beside(".seal")).equals(seal(file));
        } catch (IOException e) {
            return false;
        }
    }

    /** Of this file's content, and of the Java and the jars that are installed now. */
    private String seal(Path cache) throws IOException {
        ProcessBuilder launcher = new ProcessBuilder(
                        file.resolveSibling("meander").toString(), "--seal", cache.toString())
                .redirectErrorStream(true);
        launcher.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = launcher.start();
        String seal = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(seal.strip());
        }
        return seal;
    }

    private FileChannel openLock() throws IOException {
        return FileChannel.open(beside(".lock"), CREATE, WRITE);
    }

    private Path beside(String suffix) {
        return file.resolveSibling(file.getFileName() + suffix);
    }

    private void make(List<String> prefix) throws IOException {
        String installed = seal(NOTHING);
        Path scratch = Files.createDirectories(beside(".work"));
        // A maker that was killed may have left a folder, and a process that still writes there.
        MoreFiles.deleteDirectoryContents(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
        Path dir = Files.createTempDirectory(scratch, "");
        try {
            Path made = dir.resolve("cache");
            step(prefix, dir, "-XX:AOTMode=record", Rehearsal.class.getName(), dir.toString());
            step(prefix, dir, "-XX:AOTMode=create", "-XX:AOTCache=" + made);
            if (!seal(NOTHING).equals(installed)) {
                throw new LaunchException("the installation has changed during the rehearsal");
            }
            Files.writeString(beside(".seal"), seal(made));
            Files.move(made, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static void step(List<String> prefix, Path dir, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(prefix);
        command.add(Jvm.java());
        command.addAll(Jvm.serverFlags());
        command.addAll(
                List.of("-Xmx512m", "-XX:ActiveProcessorCount=2", "-XX:AOTConfiguration=" + dir.resolve("record")));
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(arguments));
        Path log = dir.resolve("log");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
        // They are meant for the server, and may name an agent or a port.
        builder.environment().keySet().removeAll(Jvm.JAVA_VARIABLES);
        Process process = builder.start();
        if (!Starting.poll(STEP_PATIENCE, () -> !process.isAlive()) || process.exitValue() != 0) {
            process.destroyForcibly();
            List<String> lines = Files.readAllLines(log);
            throw new LaunchException("the rehearsal of a server failed:\n"
                    + String.join("\n", lines.subList(Math.max(0, lines.size() - 12), lines.size())));
        }
    }
}
