package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.check.CheckCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Of {@code meander check}, whose faults run the other commands. */
class ShortRunTest {
    private record Result(int status, JsonNode json) {}

    @Test
    void realProcessesKeepEveryPromiseAndADoctoredRecordDoesNot(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws IOException {
        Result run = check(
                "--dir=" + dir, "--duration=0", "--rate=300", "--faults=kill-all,wipe,majority-killed,freeze-others");
        assertThat(run.status).as(run.json.toPrettyString()).isZero();
        assertThat(run.json.findValuesAsString("result"))
                .as(run.json.toPrettyString())
                .hasSize(9)
                .containsOnly("HELD");
        assertThat(List.of(
                        "  patches", "  with a time to live", "  with conditions", "  in a polygon", "  page by page"))
                .allMatch(count -> run.json.findValue(count).asLong() > 0);

        // Said to be refused, these writes must not be in the answers that they are in.
        Path record = dir.resolve("history.jsonl");
        List<String> lines = Files.readAllLines(record).stream()
                .map(line -> line.contains("\"Write\"") && line.contains("/resident")
                        ? line.replace("\"outcome\":\"ok\"", "\"outcome\":\"unavailable\"")
                        : line)
                .toList();
        Files.write(record, lines);
        Result doctored = check("--history=" + record);
        assertThat(doctored.status).isOne();
        assertThat(doctored.json.at("/promises/3/result").asString()).isEqualTo("VIOLATED");
    }

    @Test
    void anImportOutlivesAKillABrokenLinkAndAnUnreadableFolder(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        Result run = check(
                "--dir=" + dir,
                "--import",
                "--nodes=3",
                "--duration=0",
                "--rate=300",
                "--faults=kill,client-link,unreadable");
        assertThat(run.status).as(run.json.toPrettyString()).isZero();
        assertThat(run.json.findValue("  rows of an import").asLong()).isPositive();
        assertThat(run.json.findValue("probes beside a broken link").asLong()).isPositive();
    }

    @Test
    void helperThreadsAndLeadersThatSyncFirstMeetFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        Result run = check(
                "--dir=" + dir,
                "--duration=0",
                "--rate=1000",
                "--set=threads=4",
                "--set=apply.share-bytes=1",
                "--faults=kill,kill-all");
        assertThat(run.status).as(run.json.toPrettyString()).isZero();
        assertThat(List.of(
                        "batches that a helper thread applied, at least",
                        "appends that a leader synced before sending, at least"))
                .as(run.json.toPrettyString())
                .allMatch(count -> run.json.findPath(count).asLong(0) > 0);
    }

    private static Result check(String... args) {
        StringWriter out = new StringWriter();
        String[] all = Stream.concat(Stream.of("--json"), Stream.of(args)).toArray(String[]::new);
        int status =
                new CommandLine(new CheckCommand()).setOut(new PrintWriter(out)).execute(all);
        return new Result(status, new JsonMapper().readTree(out.toString()));
    }
}
