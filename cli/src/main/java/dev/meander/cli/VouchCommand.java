package dev.meander.cli;

import dev.meander.client.ClientOptions;
import dev.meander.server.recovery.coordinator.Vouching;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "vouch",
        description = "Let a restarted server go on without the peers that it waits for. Only if its disk was not"
                + " restored from a copy: their later writes would be lost.")
final class VouchCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The server that waits.")
    private String name = "";

    @Override
    public Integer call() {
        ClientOptions options = cluster.clientOptions();
        var _ = Coordinators.run(
                "vouch", cluster, loop -> Vouching.start(loop, loop, options.servers(), options.cluster(), name));
        if (json) {
            terminal().printJson(Map.of("confirmed", name));
        } else {
            terminal().print("The disk of " + Terminal.visible(name) + " is confirmed.");
        }
        return Exit.OK;
    }
}
