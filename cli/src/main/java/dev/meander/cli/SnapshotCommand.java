package dev.meander.cli;

import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.server.recovery.coordinator.SnapshotBarrier;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "snapshot",
        description = "Pause writes while you take snapshots of the servers' disks, so that those fit together.",
        subcommands = {SnapshotCommand.Begin.class, SnapshotCommand.End.class})
final class SnapshotCommand {
    @Command(name = "begin", description = "Pause writes, and print the id of the barrier. Searches and gets go on.")
    static final class Begin extends ClientCommand {
        private static final long MAX_SECONDS = Duration.ofDays(1).toSeconds();

        @Option(
                names = "--pause",
                paramLabel = "SECONDS",
                description = "The longest that writes stay paused. Then the barrier lapses, and `end` fails."
                        + " Default: ${DEFAULT-VALUE}.")
        private long seconds = 300;

        @Override
        public Integer call() {
            if (seconds < 1 || seconds > MAX_SECONDS) {
                throw new MeanderException(ErrorCode.INVALID, "--pause is from 1 to " + MAX_SECONDS + " seconds");
            }
            ClientOptions options = cluster.clientOptions();
            long id = Coordinators.run(
                    "snapshot",
                    cluster,
                    loop -> SnapshotBarrier.begin(
                            loop, loop, options.servers(), options.cluster(), Duration.ofSeconds(seconds)));
            if (json) {
                terminal().printJson(Map.of("barrier", Long.toString(id)));
            } else {
                terminal().print(Long.toString(id));
                terminal()
                        .say("Writes are paused. Take a snapshot of every server's disk, and run `meander snapshot end "
                                + id + "` within " + seconds + " s.");
            }
            return Exit.OK;
        }
    }

    @Command(name = "end", description = "Let writes go on. If this fails, do not use the snapshots.")
    static final class End extends ClientCommand {
        @Parameters(
                paramLabel = "BARRIER",
                arity = "0..1",
                description = "The id that `begin` printed. Default: the barrier that is in force.")
        private @Nullable Long barrier;

        @Override
        public Integer call() {
            if (barrier != null && barrier <= 0) {
                throw new MeanderException(ErrorCode.INVALID, barrier + " is not the id of a barrier");
            }
            ClientOptions options = cluster.clientOptions();
            long asked = barrier == null ? 0 : barrier;
            long id = Coordinators.run(
                    "snapshot",
                    cluster,
                    loop -> SnapshotBarrier.end(loop, loop, options.servers(), options.cluster(), asked));
            if (json) {
                terminal().printJson(Map.of("barrier", Long.toString(id)));
            } else {
                terminal().print("Barrier " + id + " held until now, so its snapshots fit together. Writes go on.");
            }
            return Exit.OK;
        }
    }
}
