package dev.meander.cli;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.launch.ClusterOptions;
import dev.meander.wire.ClusterStatus;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Mixin;

/** A command that talks to a cluster. */
abstract class ClientCommand extends Subcommand {
    /** Writes need no control range, so they do not wait long for its status. */
    private static final int STATUS_WAIT_S = 2;

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    /** Fails soon where there is no cluster, or a standby. A loader would take either for an outage, and wait. */
    static void requireWritable(MeanderClient client) {
        client.async().ready().join();
        if (client.async()
                .status()
                .thenApply(ClusterStatus::hasMirror)
                .exceptionally(_ -> false)
                .completeOnTimeout(false, STATUS_WAIT_S, TimeUnit.SECONDS)
                .join()) {
            throw new MeanderException(
                    ErrorCode.UNAVAILABLE, "the cluster is a standby, so nothing was loaded. Load its source instead");
        }
    }
}
