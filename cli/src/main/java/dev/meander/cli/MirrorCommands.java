package dev.meander.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.launch.LocalCluster;
import dev.meander.net.Security;
import dev.meander.transfer.mirror.Mirror;
import dev.meander.transfer.mirror.Standby;
import dev.meander.transfer.stream.PatientCalls;
import dev.meander.transfer.stream.ThreadLoop;
import dev.meander.wire.MirrorProgress;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands of a standby cluster. */
final class MirrorCommands {
    /** Each page costs a round trip between the regions, so it is as large as servers make them. */
    private static final int PAGE_BYTES = 1 << 20;

    private MirrorCommands() {}

    @Command(
            name = "mirror",
            description = "Keep a cluster a copy of another, as its standby. Runs until it is stopped.")
    static final class Run extends ClientCommand {
        @Option(names = "--from-cluster", paramLabel = "DIR", description = "The folder of the local cluster to copy.")
        private @Nullable Path fromDir;

        @Option(
                names = "--from",
                split = ",",
                paramLabel = "HOST:PORT",
                description = "Some servers of any cluster to copy.")
        private List<String> from = List.of();

        @Option(
                names = "--from-credentials",
                paramLabel = "DIR",
                description = "The admin folder of that cluster. Default: that of --credentials.")
        private @Nullable Path credentials;

        @Option(
                names = "--accept-recovery",
                paramLabel = "NUMBER",
                description =
                        "Go on after this recovery of the source, or restore of its disks, and delete what that has lost. A mirror that stops prints the number.")
        private long acceptedRecovery;

        @Override
        public Integer call() {
            checkArgument(
                    (fromDir == null) != from.isEmpty(),
                    "name the source with either --from-cluster DIR or --from HOST:PORT,...");
            ClientOptions options = fromDir == null
                    ? ClientOptions.of(from)
                    : LocalCluster.open(fromDir).clientOptions();
            try (MeanderClient source = MeanderClient.connect(
                            options.withThreads(1).withPageBytes(PAGE_BYTES),
                            credentials == null ? cluster.security() : Security.load(credentials));
                    MeanderClient standby = cluster.connect();
                    ThreadLoop loop = new ThreadLoop()) {
                PatientCalls calls = new PatientCalls(
                        loop,
                        text -> terminal()
                                .say(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + Terminal.visible(text)));
                new Mirror(calls, source.async(), standby.async(), acceptedRecovery).start();
                calls.ended().join();
            }
            return Exit.OK;
        }
    }

    @Command(name = "promote", description = "Make a standby an ordinary cluster, without the one that it copies.")
    static final class Promote extends ClientCommand {
        @Option(names = "--accept-loss", description = "Do it, though the changes that it has yet to get are lost.")
        private boolean acceptsLoss;

        @Override
        public Integer call() {
            try (MeanderClient client = cluster.connect()) {
                Standby standby = new Standby(client.async());
                if (!acceptsLoss) {
                    throw new MeanderException(
                            ErrorCode.CONFLICT,
                            describe(standby.progress().join()) + " To promote it, add --accept-loss");
                }
                MirrorProgress progress = standby.promote().join();
                if (json) {
                    Map<String, @Nullable String> times = new LinkedHashMap<>();
                    times.put("complete_until", time(progress.getCompleteUntilMs()));
                    times.put("definitions_as_of", time(progress.getDefinitionsMs()));
                    terminal().printJson(times);
                } else {
                    terminal().print("The cluster is promoted. " + describe(progress));
                }
            }
            return Exit.OK;
        }

        private static String describe(MirrorProgress progress) {
            return progress.getCompleteUntilMs() == 0
                    ? "It has no whole copy, so any item may be missing or out of date."
                    : "It has every change that was acknowledged before " + time(progress.getCompleteUntilMs())
                            + ", and may have some later ones. Its grants, policies and indexes are those of "
                            + time(progress.getDefinitionsMs()) + ".";
        }

        private static @Nullable String time(long millis) {
            return millis == 0 ? null : Instant.ofEpochMilli(millis).toString();
        }
    }
}
