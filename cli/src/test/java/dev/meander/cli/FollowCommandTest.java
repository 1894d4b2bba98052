package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.launch.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands with a cursor file that are stopped and started again. A page is larger than their pipe. */
class FollowCommandTest {
    private static final int ITEMS = 1000;
    private static final String WATCH = "watch --circle 1 2 1km --limit 0";

    @TempDir
    static Path dir;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.create(dir.resolve("cluster"), 1, 0, Map.of(), true);
        cluster.start();
    }

    @AfterAll
    static void stop() {
        cluster.kill();
    }

    @Test
    void aCursorThatCannotBeReadIsNotTakenForNone() throws Exception {
        Path file = dir.resolve("loop");
        Files.createSymbolicLink(file, file);

        Run run = Run.meander("changes", "--layer=none", "--cursor-file", file, "--cluster", cluster.dir());
        assertThat(run.status()).isNotZero();
        assertThat(run.err()).contains(file.toString());
        assertThat(file).isSymbolicLink();
    }

    @ParameterizedTest
    @ValueSource(strings = {WATCH, "changes --snapshot"})
    void nothingIsRepeatedAfterASignal(String words) throws Exception {
        List<String> command = onNewLayer(words, words.substring(0, 5));

        List<String> lines = stopAfterALine(command, ProcessHandle::destroy);
        Run.meander(command.toArray()).ok().out().lines().forEach(lines::add);

        assertThat(lines).filteredOn(line -> !line.contains("\"ready\"")).hasSize(ITEMS);
    }

    @Test
    void anItemThatWasListedBeforeAKillGetsItsLeave() throws Exception {
        List<String> command = onNewLayer(WATCH, "killed");

        assertThat(stopAfterALine(command, ProcessHandle::destroyForcibly).getFirst())
                .contains("\"enter\"", "\"id\":\"0\"");
        Run.on(cluster.dir(), "delete", "--layer=killed", 0).ok();

        assertThat(Run.meander(command.toArray()).ok().out().lines())
                .filteredOn(line -> line.contains("\"id\":\"0\""))
                .singleElement()
                .asString()
                .contains("\"leave\"");
    }

    @Test
    void commandsThatResumeInAnOutageWaitForItsEnd() throws Exception {
        List<List<String>> commands = List.of(onNewLayer(WATCH, "w"), onNewLayer("changes", "c"));
        commands.forEach(command -> Run.meander(command.toArray()).ok());
        commands.getLast().add("--follow");
        List.of("w", "c")
                .forEach(layer ->
                        Run.on(cluster.dir(), "delete", "--layer", layer, 0).ok());
        List<Process> processes = new ArrayList<>();
        try {
            cluster.kill();
            try {
                for (List<String> command : commands) {
                    command.add("--timeout=1");
                    processes.add(inJava(command).redirectErrorStream(true).start());
                }
                assertThat(processes).allMatch(process -> prints(process, "Waiting"));
            } finally {
                cluster.start();
            }
            assertThat(processes).allMatch(process -> prints(process, "\"op\":\"delete\""));
        } finally {
            processes.forEach(Process::destroyForcibly);
        }
    }

    private static boolean prints(Process process, String text) {
        return process.inputReader().lines().anyMatch(line -> line.contains(text));
    }

    private static List<String> onNewLayer(String words, String layer) throws IOException {
        Stream<String> rows = IntStream.range(0, ITEMS).mapToObj(i -> layer + "," + i + ",1,2," + "v".repeat(400));
        Path file = Files.write(
                dir.resolve(layer + ".csv"),
                Stream.concat(Stream.of("layer,id,lat,lon,value"), rows).toList());
        Run.on(cluster.dir(), "import", file).ok();
        List<String> command = new ArrayList<>(List.of(words.split(" ", -1)));
        command.addAll(List.of(
                "--json", "--layer=" + layer, "--cursor-file=" + dir.resolve(layer), "--cluster=" + cluster.dir()));
        return command;
    }

    private static ProcessBuilder inJava(List<String> command) {
        List<String> java = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        java.addAll(command);
        return new ProcessBuilder(java);
    }

    /** Gives all that it has printed. */
    private static List<String> stopAfterALine(List<String> command, Consumer<ProcessHandle> signal) throws Exception {
        Process process =
                inJava(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
        try (BufferedReader out = process.inputReader()) {
            List<String> lines = new ArrayList<>(List.of(out.readLine()));
            signal.accept(process.toHandle());
            for (String line = out.readLine(); line != null; line = out.readLine()) {
                lines.add(line);
                Thread.sleep(5);
            }
            process.waitFor();
            return lines;
        }
    }
}
