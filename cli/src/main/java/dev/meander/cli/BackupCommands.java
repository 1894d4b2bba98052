package dev.meander.cli;

import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.archive.Archive;
import dev.meander.transfer.archive.Moment;
import dev.meander.transfer.backup.Backup;
import dev.meander.transfer.backup.Contents;
import dev.meander.transfer.backup.OneLayer;
import dev.meander.transfer.backup.Restore;
import dev.meander.transfer.backup.Share;
import dev.meander.transfer.backup.Source;
import dev.meander.transfer.backup.Tally;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Backup and restore. */
final class BackupCommands {
    private BackupCommands() {}

    abstract static class OnFolder extends ClientCommand {
        private static final int MAX_THREADS = 256;

        @Parameters(paramLabel = "DIR", description = "The folder.")
        Path dir = Path.of("");

        @Option(names = "--share", paramLabel = "K/N", description = "Do only share K of N, as one of N machines.")
        private String share = Share.WHOLE.toString();

        @Option(
                names = "--threads",
                paramLabel = "N",
                description = "Threads that read or write parts. Default: 2 for a backup, and up to 8 for a restore.")
        int threads;

        final Tally tally = new Tally();

        OnFolder(int defaultThreads) {
            threads = defaultThreads;
        }

        abstract void run(Share own) throws IOException;

        @Override
        public final Integer call() throws IOException {
            if (threads < 1 || threads > MAX_THREADS) {
                throw new IllegalArgumentException("--threads is from 1 to " + MAX_THREADS + ", not " + threads);
            }
            run(Share.parse(share));
            return Exit.OK;
        }

        final MeanderClient connect() {
            ClientOptions options = cluster.clientOptions();
            MeanderClient client =
                    cluster.connect(options.withThreads(1).withMaxAnswerBytes(options.maxAnswerBytes() / threads));
            client.async().setScratchFolder(ExportCommand.SCRATCH);
            return client;
        }

        final Progress progress() {
            return new Progress(terminal(), tally::items, tally::fraction);
        }

        final void report(String text, Map<String, ?> figures) {
            if (json) {
                terminal().printJson(figures);
            } else {
                terminal().print(text);
            }
        }

        static String size(long items, long bytes, int parts) {
            return Terminal.number(items) + (items == 1 ? " item" : " items") + " in " + Terminal.number(parts)
                    + " parts, " + Terminal.decimal(bytes / 1e6, 1) + " MB";
        }
    }

    @Command(name = "backup", description = "Back up a live cluster into a new folder. Run it again to resume.")
    static final class Save extends OnFolder {
        @Option(
                names = "--name",
                paramLabel = "TEXT",
                description = "The same for all shares of one backup, and for no other, such as the date.")
        private @Nullable String name;

        /** More threads are faster, but slow down queries: see journal/backup.md. */
        Save() {
            super(2);
        }

        @Override
        void run(Share own) throws IOException {
            Progress progress = progress();
            Backup.Result held;
            try (progress) {
                held = new Backup(dir, own, name, this::connect, tally, terminal()::say).run(threads);
            }
            report(
                    "Backed up " + progress.summary(tally.items()) + ". "
                            + (own.of() == 1 ? "The backup" : "Share " + own) + " is whole: "
                            + size(held.items(), held.bytes(), held.parts()) + ".",
                    Map.of(
                            "items", held.items(),
                            "bytes", held.bytes(),
                            "parts", held.parts(),
                            "copied", tally.items(),
                            "seconds", progress.seconds()));
        }
    }

    @Command(
            name = "restore",
            description =
                    "Check a backup or an archive, and load it into an empty cluster, or one layer of it into a live one. Run it again to resume.")
    static final class Load extends OnFolder {
        @Option(names = "--dry-run", description = "Only check what would be loaded. Needs no cluster.")
        private boolean dryRun;

        @Option(
                names = "--mixed-shares",
                description = "Accept shares that may be of different backups of one cluster.")
        private boolean mixedShares;

        @Option(
                names = "--as-of",
                paramLabel = "TIME",
                description =
                        "From an archive: the state at this time, such as 2027-01-10T14:04:00Z. Default: its latest.")
        private @Nullable OffsetDateTime asOf;

        @Option(
                names = "--layer",
                paramLabel = "LAYER",
                description = "Only this layer. The cluster's other layers go on serving.")
        private @Nullable String layer;

        @Option(
                names = "--into",
                paramLabel = "LAYER",
                description = "The empty layer that gets its items. Default: the one of the same name.")
        private @Nullable String into;

        @Option(
                names = "--only-missing",
                description =
                        "With --layer: into a layer that is in use, and stays open. Items that it has are left as they are.")
        private boolean onlyMissing;

        @Option(
                names = "--grants",
                description =
                        "In place of items, add the grants that the cluster lacks, also any that have been revoked since. Needs admin credentials.")
        private boolean grants;

        @Option(
                names = "--scratch",
                paramLabel = "DIR",
                description = "Where the records of an archive are sorted. Default: Java's temporary folder.")
        private Path scratch = ExportCommand.SCRATCH;

        Load() {
            super(Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8));
        }

        @Override
        void run(Share own) throws IOException {
            if ((into != null || onlyMissing) && layer == null) {
                throw new IllegalArgumentException((onlyMissing ? "--only-missing" : "--into")
                        + " needs --layer, the layer to take the items from");
            }
            if (grants && (layer != null || asOf != null || dryRun)) {
                throw new IllegalArgumentException("--grants goes with none of --layer, --as-of and --dry-run");
            }
            if (!dryRun) {
                // Checking may take minutes, so a cluster that is misnamed or down fails first.
                try (MeanderClient client = connect()) {
                    requireWritable(client);
                }
            }
            if (Archive.isIn(dir)) {
                fromArchive(own);
            } else {
                fromBackup(own);
            }
        }

        private void fromBackup(Share own) throws IOException {
            if (asOf != null) {
                throw new IllegalArgumentException(
                        dir + " holds no archive, and a plain backup is of no one time; leave out --as-of");
            }
            Contents backup = Contents.check(dir, threads, mixedShares);
            String whole = "The backup is whole: " + size(backup.items(), backup.bytes(), backup.parts())
                    + ", taken from " + backup.started() + " to " + backup.finished() + ".";
            if (dryRun && layer == null) {
                report(
                        whole,
                        Map.of(
                                "items",
                                backup.items(),
                                "bytes",
                                backup.bytes(),
                                "parts",
                                backup.parts(),
                                "started",
                                backup.started().toString(),
                                "finished",
                                backup.finished().toString()));
            } else {
                terminal().say(whole);
                use(backup, own);
            }
        }

        private void fromArchive(Share own) throws IOException {
            if (asOf != null) {
                fromArchive(own, asOf.toInstant());
                return;
            }
            Optional<Instant> begun = timeUnderWay();
            Instant time = begun.isPresent() ? begun.get() : new Archive(dir).latest();
            try {
                fromArchive(own, time);
            } catch (MeanderException e) {
                // Shares that start together each find another latest time, and the first to begin decides.
                Optional<Instant> decided =
                        e.code() == ErrorCode.CONFLICT && begun.isEmpty() ? timeUnderWay() : Optional.empty();
                fromArchive(own, decided.filter(other -> !other.equals(time)).orElseThrow(() -> e));
            }
        }

        private void fromArchive(Share own, Instant time) throws IOException {
            try (Moment moment = Archive.awaiting(dir, time).at(time, layer, scratch)) {
                terminal().say("Reading the archive as of " + time + ".");
                use(moment, own);
                moment.leftOut()
                        .forEach(name -> terminal()
                                .say("The layer " + Terminal.visible(name)
                                        + " is left out: it was being restored at that time."));
            }
        }

        /** The archive has gone on since an interrupted restore chose its latest time. */
        private Optional<Instant> timeUnderWay() {
            if (dryRun || onlyMissing) {
                return Optional.empty();
            }
            try (MeanderClient client = connect()) {
                return Restore.timeUnderWay(client);
            }
        }

        private void use(Source all, Share own) throws IOException {
            if (grants) {
                List<String> added = new Restore(all, own, this::connect, tally, terminal()::say).addGrants();
                report(
                        added.isEmpty()
                                ? "The cluster lacks no grant."
                                : "Added the grants " + String.join(", ", added) + ".",
                        Map.of("grants", added));
                return;
            }
            Source source = layer == null ? all : new OneLayer(all, layer, into == null ? layer : into);
            Map<String, Object> figures = new HashMap<>();
            source.time().ifPresent(time -> figures.put("as_of", time.toString()));
            report(
                    dryRun
                            ? count(source, figures)
                            : onlyMissing ? addMissing(source, own, figures) : load(source, own, figures),
                    figures);
        }

        private static String count(Source source, Map<String, Object> figures) throws IOException {
            LongAdder items = new LongAdder();
            source.prepare(_ -> true);
            for (int part = 0; part < source.parts(); part++) {
                source.read(part, _ -> items.increment());
            }
            figures.put("items", items.sum());
            return "Items that would be restored: " + Terminal.number(items.sum()) + ".";
        }

        private String addMissing(Source source, Share own, Map<String, Object> figures) throws IOException {
            Progress progress = progress();
            long present;
            try (progress) {
                present = new Restore(source, own, this::connect, tally, terminal()::say).addMissing(threads);
            }
            figures.putAll(Map.of("copied", tally.items(), "present", present, "seconds", progress.seconds()));
            return "Added " + progress.summary(tally.items()) + ". The layer already had " + Terminal.number(present)
                    + " of those to restore.";
        }

        private String load(Source source, Share own, Map<String, Object> figures) throws IOException {
            Progress progress = progress();
            int left;
            try (progress) {
                left = new Restore(source, own, this::connect, tally, terminal()::say).run(threads);
            }
            Definitions definitions = source.definitions();
            if (left == 0
                    && definitions.grants() != null
                    && definitions.grantTable().getGrantsCount() > 0) {
                terminal().say("Its grants have not been restored. For those, run this again with --grants.");
            }
            if (source instanceof Contents backup) {
                figures.put("items", backup.items());
            }
            figures.putAll(Map.of("copied", tally.items(), "complete", left == 0, "seconds", progress.seconds()));
            return "Restored " + progress.summary(tally.items()) + ". "
                    + (left == 0 ? "The restore is complete." : "Parts left to other shares: " + left + ".");
        }
    }
}
