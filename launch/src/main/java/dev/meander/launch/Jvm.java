package dev.meander.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.sun.management.OperatingSystemMXBean;
import dev.meander.files.OwnerOnly;
import dev.meander.server.config.Settings;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts JVMs on this one's class path, and finds them again from another command. */
final class Jvm {
    private static final String MARK = "-Dmeander.process=";
    private static final String ERROR_FILE = "-XX:ErrorFile=";
    private static final String CRASH = ".crash";
    private static final String SERVER_OPTS = "MEANDER_SERVER_OPTS";
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");

    /** Java takes more flags from these. */
    static final List<String> JAVA_VARIABLES = List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS");

    private Jvm() {}

    /**
     * @param mark what {@link #find} knows it by
     * @param ownSession whether it gets a session of its own, so that it outlives the terminal of this one
     * @param prefix a command that executes the rest of its arguments in its own place, as {@code taskset} does
     * @param extraFlags override the usual ones, and are overridden by {@code MEANDER_SERVER_OPTS}
     */
    static Process start(
            String mark,
            boolean ownSession,
            List<String> prefix,
            List<String> extraFlags,
            Class<?> main,
            List<String> args,
            Path log) {
        try {
            List<String> command = new ArrayList<>();
            if (ownSession) {
                command.add(LINUX ? "setsid" : "nohup");
            }
            command.addAll(prefix);
            command.add(java());
            // First, because only the start of another process's command line can be read.
            command.add(MARK + mark);
            command.addAll(serverFlags());
            AotCache.ofInstallation().ifPresent(cache -> command.addAll(cache.flags()));
            command.addAll(extraFlags);
            command.add(ERROR_FILE + log + CRASH);
            command.addAll(Splitter.on(CharMatcher.whitespace())
                    .omitEmptyStrings()
                    .splitToList(System.getenv().getOrDefault(SERVER_OPTS, "")));
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
            command.addAll(args);
            OwnerOnly.createDirectories(Objects.requireNonNull(log.getParent()));
            OwnerOnly.open(log, StandardOpenOption.CREATE, StandardOpenOption.APPEND)
                    .close();
            return new ProcessBuilder(command)
                    .redirectInput(new File("/dev/null"))
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(log.toFile()))
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    /** Those of every server and gateway. */
    static List<String> serverFlags() {
        return Stream.of("common.flags", "server.flags", "linux.flags")
                .filter(resource -> LINUX || !resource.equals("linux.flags"))
                .flatMap(resource -> flags(resource).stream())
                .toList();
    }

    static long machineBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    /** Empty if the process has ended, whoever has its pid now. */
    static Optional<ProcessHandle> find(@Nullable Long pid, String mark) {
        return Optional.ofNullable(pid)
                .flatMap(ProcessHandle::of)
                .filter(process -> commandLine(process).contains(MARK + mark + " "));
    }

    /** The running processes whose marks end so. */
    static Stream<ProcessHandle> findAll(String endOfMark) {
        Pattern mark = Pattern.compile(Pattern.quote(MARK) + "\\S*" + Pattern.quote(endOfMark + " "));
        return ProcessHandle.allProcesses()
                .filter(process -> mark.matcher(commandLine(process)).find());
    }

    /** The log that it was started with, which every release has named in one flag. Empty if that cannot be read. */
    static Optional<Path> log(ProcessHandle process) {
        String line = commandLine(process);
        int end = line.indexOf(CRASH + " ");
        int flag = line.lastIndexOf(ERROR_FILE, end);
        try {
            return flag < 0 ? Optional.empty() : Optional.of(Path.of(line.substring(flag + ERROR_FILE.length(), end)));
        } catch (InvalidPathException notInThisLocale) {
            return Optional.empty();
        }
    }

    private static String commandLine(ProcessHandle process) {
        return process.info().commandLine().orElse("");
    }

    /** Half the machine goes to heaps; the page cache and clients need the rest. */
    static String heapFlag(int sharers) {
        return "-Xmx" + Math.clamp((machineBytes() >> 20) / 2 / sharers, 192, 16 << 10) + "m";
    }

    /** Left alone, each of several servers would start collectors, compilers and query threads for the whole machine. */
    static List<String> threadFlags(int servers) {
        int processors = Runtime.getRuntime().availableProcessors();
        int cores = Math.max(2, processors / servers);
        return List.of(
                "-XX:ParallelGCThreads=" + Math.min(cores, 8),
                "-XX:ConcGCThreads=" + Math.ceilDiv(Math.min(cores, 8), 4),
                "-XX:CICompilerCount=" + Math.min(cores, 4),
                "-D" + Settings.MOST_QUERY_THREADS + "=" + Math.ceilDiv(processors, servers));
    }

    private static List<String> flags(String resource) {
        try {
            return Resources.readLines(Resources.getResource(Jvm.class, resource), UTF_8).stream()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
