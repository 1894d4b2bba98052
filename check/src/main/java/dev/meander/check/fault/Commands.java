package dev.meander.check.fault;

import dev.meander.check.load.Tasks;
import dev.meander.launch.LaunchException;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code meander} against a cluster, as an operator would. Each command has a log among the cluster's. */
final class Commands {
    /** The exit code after SIGKILL. */
    static final int KILLED = 137;

    private Commands() {}

    /** What a command that must succeed prints. */
    static JsonNode report(LocalCluster cluster, String command, String... arguments) {
        if (run(cluster, Tasks.PATIENCE, Redirect.to(printed(cluster, command).toFile()), command, arguments) != 0) {
            throw new LaunchException("meander " + command + " failed; see " + cluster.log(command));
        }
        return new JsonMapper().readTree(printed(cluster, command));
    }

    /** Gives the exit code. A command that outlasts the limit is killed. */
    static int run(LocalCluster cluster, Duration limit, String command, String... arguments) {
        return run(cluster, limit, Redirect.DISCARD, command, arguments);
    }

    private static int run(LocalCluster cluster, Duration limit, Redirect output, String command, String... arguments) {
        List<String> line = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                "dev.meander.cli.Main",
                command));
        line.addAll(List.of(arguments));
        line.addAll(List.of("--json", "--cluster", cluster.dir().toString()));
        try {
            Process process = new ProcessBuilder(line)
                    .redirectError(Redirect.appendTo(cluster.log(command).toFile()))
                    .redirectOutput(output)
                    .start();
            Tasks.within(limit, () -> !process.isAlive());
            return process.destroyForcibly().onExit().join().exitValue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The last line that the command has written to its log. */
    static String lastWords(LocalCluster cluster, String command) {
        try {
            List<String> lines = Files.readAllLines(cluster.log(command));
            return lines.isEmpty() ? "" : lines.getLast();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path printed(LocalCluster cluster, String command) {
        return cluster.log(command).resolveSibling(command + ".json");
    }
}
