package dev.meander.cli;

import static dev.meander.cli.Terminal.number;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.protocol.RangeKind;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.server.recovery.coordinator.Findings.LostRange;
import dev.meander.server.recovery.coordinator.Findings.Remnant;
import dev.meander.server.recovery.coordinator.Recovery;
import dev.meander.server.recovery.coordinator.RestoredDisks;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description =
                "Show the ranges that have lost their majority for good, and bring them back from the copies left.")
final class RecoverCommand extends ClientCommand {
    /** Of the heap, for the items that are being compared. The rest is for replies, and for the collector. */
    private static final double PASS_SHARE = 0.4;

    private static final int ITEMS_SHOWN = 20;

    @Option(
            names = "--accept-loss",
            description =
                    "Do it, and give up the servers that do not answer. Needs --plan. Without this, nothing is changed.")
    private boolean acceptLoss;

    @Option(
            names = "--plan",
            paramLabel = "CODE",
            description =
                    "The code that a run without --accept-loss printed. It stops if more would be lost than that showed.")
    private @Nullable String plan;

    @Option(
            names = "--salvage",
            description = "With --accept-loss: also use disks that were restored from snapshots which are not all of"
                    + " one `meander snapshot begin`. Items of any age may then be lost or come back.")
    private boolean salvage;

    @Option(
            names = "--unsure-dir",
            paramLabel = "DIR",
            description =
                    "Where to write the file of items that may have been deleted or lost. Default: the working directory.")
    private Path unsureDir = Path.of("");

    @Override
    public Integer call() {
        if (acceptLoss && plan == null) {
            throw new MeanderException(
                    ErrorCode.INVALID,
                    "--accept-loss needs --plan CODE. Run `meander recover` without options"
                            + " first: it shows what would be lost, and prints the code");
        }
        ClientOptions options = cluster.clientOptions();
        long passBytes = (long) (Runtime.getRuntime().maxMemory() * PASS_SHARE);
        Coordinators.run(
                "recover",
                cluster,
                loop -> new Recovery(
                                loop,
                                loop,
                                options.servers(),
                                options.cluster(),
                                passBytes,
                                new UnsureItemFile(unsureDir, terminal()::say),
                                terminal()::say)
                        .start(acceptLoss ? plan : null, salvage, this::show));
        return Exit.OK;
    }

    private void show(Findings findings) {
        if (json) {
            terminal().printJson(toJson(findings));
        } else {
            print(findings);
        }
        if (acceptLoss && findings.lost().stream().anyMatch(range -> range.kind() == RangeKind.CONTROL)) {
            terminal()
                    .say(
                            "All grants are gone, since an old copy could hold revoked ones. Make any that there were again"
                                    + " with `meander credentials grant`.");
        }
        terminal().flush();
    }

    private void print(Findings findings) {
        if (!findings.needsRecovery()) {
            line("Every range has its majority, and homes and ground agree. There is nothing to recover.");
            return;
        }
        if (!findings.lost().isEmpty()) {
            printLost(findings);
        }
        if (findings.unfinished()) {
            line("An earlier recovery was interrupted before it had finished.");
        }
        if (findings.disagreements() > 0) {
            line("Items on which homes and ground " + (acceptLoss ? "disagreed: " : "disagree: ")
                    + number(findings.disagreements()));
        }
        printItems("Items that went back to an older version", findings.setBack());
        printItems("Items of which no copy is left", findings.gone());
        printItems("Items that may have been deleted or lost", findings.unsure());
        findings.unsureFiles()
                .forEach(file -> line("Their last known rows are in " + file
                        + ". Remove the lines that you do not want back, and load the rest with `meander import`."));
        line(
                acceptLoss
                        ? "Recovered. The cluster serves."
                        : "Nothing was changed. Servers that can come back with their disks lose nothing, so try that"
                                + " first. Otherwise run this again with --accept-loss"
                                + (findings.restored().needSalvage() ? " --salvage" : "")
                                + " --plan " + findings.plan());
    }

    private void printLost(Findings findings) {
        line("Ranges that " + (acceptLoss ? "had" : "have") + " lost their majority: "
                + number(findings.lost().stream().map(LostRange::id).distinct().count()));
        Table table = new Table(5, "RANGE", "KIND", "MISSING", "BEST COPY", "OTHER COPIES", "ITEMS");
        for (LostRange range : findings.lost()) {
            List<String> copies = Lists.transform(range.copies(), RecoverCommand::describe);
            table.add(
                    range.id() == 0 ? "unknown" : Long.toString(range.id()),
                    kind(range),
                    String.join(",", range.missing()),
                    copies.isEmpty() ? "none" : copies.getFirst(),
                    copies.stream().skip(1).collect(joining(", ")),
                    copies.isEmpty() ? "" : number(range.copies().getFirst().items()));
        }
        line("");
        table.lines().forEach(terminal()::print);
        line("");
        printRestored(findings.restored());
        line("What may be lost:");
        findings.lost().stream()
                .sorted(Comparator.comparing(LostRange::kind))
                .map(RecoverCommand::mayLose)
                .distinct()
                .forEach(loss -> line("  " + loss));
        findings.unreadable().forEach(folder -> line("A set-aside folder cannot be read, and is not used: " + folder));
        if (!findings.givenUp().isEmpty()) {
            line("Disks that " + (acceptLoss ? "were" : "would be") + " given up: "
                    + String.join(", ", findings.givenUp())
                    + ". Should one come back, its server sets the folder aside and starts empty.");
            if (!acceptLoss) {
                line(
                        "Before you go on, make sure that those of these servers that do not answer are switched off. If they"
                                + " are only cut off from the others, they may go on serving clients, and what they save is lost.");
            }
        }
    }

    private void printRestored(RestoredDisks restored) {
        if (restored.needSalvage()) {
            line("This is a salvage: " + restored.misfit() + ". Any item that was moved or deleted between those"
                    + " moments may be lost or come back, however old it is, and some such items cannot be listed.");
        } else if (restored.barrier() != 0) {
            line("The disks have been restored from the snapshots of barrier " + restored.barrier()
                    + ". Each copy shown as best has every write from before that barrier.");
        }
    }

    private static String mayLose(LostRange range) {
        return switch (range.kind()) {
            case GROUND -> {
                if (range.copies().isEmpty()) {
                    yield "Ground with no copy: every item on it.";
                }
                yield range.copies().getFirst().damaged()
                        ? "Ground with a damaged copy: the items in its bad blocks, as far as no other copy has them, and the writes that it had not received."
                        : "Ground with a copy: the writes that this copy had not received.";
            }
            case HOME ->
                "Homes: no item that is on the ground, from which they are rebuilt; only writes that were in progress, and the changes of policies and indexes that no other disk has.";
            case CONTROL ->
                "The control range: no item, but all grants, whose applications are then locked out, and the names of readers.";
        };
    }

    private static String describe(Remnant copy) {
        return copy.server()
                + (copy.folder().isEmpty() ? "" : "/" + copy.folder())
                + (copy.damaged() ? " (damaged)" : "");
    }

    private void printItems(String what, Findings.Items items) {
        if (items.count() > 0) {
            line(what + ": " + number(items.count()));
            items.first().stream().limit(ITEMS_SHOWN).forEach(name -> line("  " + name));
            if (items.count() > ITEMS_SHOWN) {
                line("  and " + number(items.count() - ITEMS_SHOWN) + " more");
            }
        }
    }

    private void line(String text) {
        terminal().print(Terminal.visible(text));
    }

    private Map<String, ?> toJson(Findings findings) {
        Map<String, Object> all = new TreeMap<>(Map.of(
                "needed", findings.needsRecovery(),
                "recovered", acceptLoss && findings.needsRecovery(),
                "ranges", Lists.transform(findings.lost(), RecoverCommand::toJson),
                "plan", findings.plan(),
                "given_up", findings.givenUp(),
                "unreadable", findings.unreadable(),
                "unfinished", findings.unfinished(),
                "disagreements", findings.disagreements(),
                "items_set_back", toJson(findings.setBack()),
                "items_lost", toJson(findings.gone())));
        RestoredDisks restored = findings.restored();
        all.put("items_unsure", toJson(findings.unsure()));
        all.put("unsure_files", findings.unsureFiles());
        all.put("salvage", restored.needSalvage());
        all.put("barrier", restored.barrier() == 0 ? "" : Long.toString(restored.barrier()));
        return all;
    }

    private static Map<String, ?> toJson(LostRange range) {
        return new TreeMap<>(Map.of(
                "id", range.id(),
                "kind", kind(range),
                "missing", range.missing(),
                "may_lose", mayLose(range),
                "copies", Lists.transform(range.copies(), RecoverCommand::toJson)));
    }

    private static Map<String, ?> toJson(Remnant copy) {
        return new TreeMap<>(Map.of(
                "server", copy.server(),
                "folder", copy.folder(),
                "items", copy.items(),
                "last_index", copy.lastIndex(),
                "damaged", copy.damaged()));
    }

    private static Map<String, ?> toJson(Findings.Items items) {
        return new TreeMap<>(Map.of(
                "count",
                items.count(),
                "first",
                Lists.transform(items.first(), name -> new TreeMap<>(Map.of("layer", name.layer(), "id", name.id())))));
    }

    private static String kind(LostRange range) {
        return range.kind().name().toLowerCase(Locale.ROOT);
    }
}
