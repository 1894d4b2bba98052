package dev.meander.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import dev.meander.client.ClientOptions;
import dev.meander.client.MeanderClient;
import dev.meander.transfer.archive.Archive;
import dev.meander.transfer.archive.Archiver;
import dev.meander.transfer.archive.Catalog;
import dev.meander.transfer.archive.ShareFolder;
import dev.meander.transfer.backup.Share;
import dev.meander.transfer.stream.PatientCalls;
import dev.meander.transfer.stream.ThreadLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "archive",
        description =
                "Keep every change of a cluster in a folder, so that any time can be restored. Runs until it is stopped.")
final class ArchiveCommand extends ClientCommand {
    private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,5})([smhd])");

    @Parameters(paramLabel = "DIR", description = "The archive's folder.")
    private Path dir = Path.of("");

    @Option(
            names = "--show",
            description = "Only print the times that can be restored, and the latest drops. Needs no cluster.")
    private boolean show;

    @Option(names = "--check", description = "Only read all of it, and name what is damaged. Needs no cluster.")
    private boolean check;

    @Option(
            names = "--keep",
            paramLabel = "DURATION",
            description = "How far back times can be restored, such as 90m, 36h or 7d. Default: 7d.")
    private String keep = "7d";

    @Option(names = "--base-every", paramLabel = "DURATION", description = "The time between two bases. Default: 1d.")
    private String baseEvery = "1d";

    @Option(names = "--new-base", description = "Begin with a new base, as after damage.")
    private boolean newBase;

    @Option(names = "--share", paramLabel = "K/N", description = "Keep only share K of N, as one of N machines.")
    private String share = Share.WHOLE.toString();

    @Override
    public Integer call() throws IOException {
        if (show || check) {
            Archive archive = new Archive(dir);
            List<String> faults = check ? archive.check() : List.of();
            if (!faults.isEmpty()) {
                throw new IllegalArgumentException(
                        "the archive is damaged. Times that need these files cannot be restored:\n"
                                + String.join("\n", faults));
            }
            describe(archive);
        } else {
            run(new Archiver.Schedule(duration("--base-every", baseEvery), duration("--keep", keep)));
        }
        return Exit.OK;
    }

    private void run(Archiver.Schedule schedule) throws IOException {
        ClientOptions options = cluster.clientOptions().withThreads(2);
        try (MeanderClient client = cluster.connect(options);
                ShareFolder folder = Archive.write(dir, Share.parse(share));
                ThreadLoop loop = new ThreadLoop()) {
            PatientCalls calls = new PatientCalls(
                    loop,
                    text -> terminal()
                            .say(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + Terminal.visible(text)));
            calls.note("Keeping the changes in " + dir + ", as the reader "
                    + folder.catalog().reader() + ".");
            folder.cutShort()
                    .forEach(series -> calls.note("The last file of " + series
                            + " is missing or cut short. Times that need it are given up, and a new base begins."));
            Archiver archiver = new Archiver(calls, client.async(), folder, schedule);
            folder.definitions()
                    .keep(
                            calls,
                            client.async(),
                            () -> archiver.start(newBase || !folder.cutShort().isEmpty()));
            calls.ended().join();
        }
    }

    private void describe(Archive archive) {
        List<Archive.Period> periods = archive.periods();
        if (json) {
            Map<String, @Nullable Object> shown = new HashMap<>();
            shown.put(
                    "from", periods.isEmpty() ? null : periods.getLast().from().toString());
            shown.put(
                    "until",
                    periods.isEmpty() ? null : periods.getLast().until().toString());
            shown.put(
                    "periods",
                    Lists.transform(
                            periods,
                            period -> ImmutableMap.of(
                                    "from",
                                    period.from().toString(),
                                    "until",
                                    period.until().toString())));
            shown.put(
                    "drops",
                    Lists.transform(
                            archive.drops(), drop -> ImmutableMap.of("layer", drop.layer(), "time", timeOf(drop))));
            shown.put("bytes", archive.bytes());
            terminal().printJson(shown);
            return;
        }
        terminal()
                .print("The archive has " + Terminal.decimal(archive.bytes() / 1e6, 1) + " MB"
                        + (check ? ", and no damage." : "."));
        if (periods.isEmpty()) {
            terminal().print("No time can be restored until it has a whole base.");
        }
        periods.forEach(period -> terminal().print("It can restore any time " + period + "."));
        archive.drops()
                .forEach(drop -> terminal()
                        .print("At " + timeOf(drop) + ", the layer " + Terminal.visible(drop.layer())
                                + " was dropped."));
    }

    private static String timeOf(Catalog.Drop drop) {
        return Instant.ofEpochMilli(drop.wallMillis()).toString();
    }

    private static Duration duration(String option, String text) {
        Matcher parts = DURATION.matcher(text);
        checkArgument(parts.matches(), "%s is a number and a unit, such as 30s, 90m, 36h or 7d, not %s", option, text);
        return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
    }
}
