package dev.meander.cli;

import dev.meander.client.MeanderClient;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.UpgradeReply;
import dev.meander.wire.UpgradeRequest;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
        name = "upgrade",
        description = "Once every server runs a new release, take up its cluster version. There is no way back.")
final class UpgradeCommand extends ClientCommand {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final ControlRequest REQUEST = ControlRequest.newBuilder()
            .setUpgrade(UpgradeRequest.getDefaultInstance())
            .build();

    @Override
    public Integer call() throws InterruptedException {
        try (MeanderClient client = cluster.connect()) {
            UpgradeReply reply = client.control(REQUEST).getUpgrade();
            while (!reply.getDone()) {
                Thread.sleep(POLL);
                reply = client.control(REQUEST).getUpgrade();
            }
            if (json) {
                terminal().printJson(Map.of("cluster_version", reply.getVersion()));
            } else {
                terminal().print("The cluster is at version " + reply.getVersion() + ", the newest that it has.");
            }
        }
        return Exit.OK;
    }
}
