package dev.meander.cli;

import dev.meander.client.ClientOptions;
import dev.meander.server.recovery.coordinator.Vouching;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "vouch",
        description = "Let restarted servers go on without the peers that they wait for. Only if their disks were not"
                + " restored from copies: later writes would be lost.")
final class VouchCommand extends ClientCommand {
    static final class Servers {
        @Parameters(paramLabel = "NAME", description = "The server that waits.")
        private @Nullable String name;

        @Option(names = "--all", description = "Every server that waits.")
        private boolean all;
    }

    @ArgGroup(multiplicity = "1")
    private Servers servers = new Servers();

    @Override
    public Integer call() {
        ClientOptions options = cluster.clientOptions();
        Vouching.Outcome outcome = Coordinators.run(
                "vouch",
                cluster,
                loop -> Vouching.start(loop, loop, options.servers(), options.cluster(), servers.name));
        if (json) {
            terminal()
                    .printJson(
                            servers.all
                                    ? Map.of("confirmed", outcome.confirmed(), "waiting", outcome.waiting())
                                    : Map.of("confirmed", outcome.confirmed().getFirst()));
        } else {
            terminal().print(describe(outcome));
        }
        return outcome.waiting().isEmpty() ? Exit.OK : Exit.CONFLICT;
    }

    private static String describe(Vouching.Outcome outcome) {
        String confirmed = switch (outcome.confirmed().size()) {
            case 0 -> "No server waits for `vouch`.";
            case 1 -> "The disk of " + names(outcome.confirmed()) + " is confirmed.";
            default -> "The disks of " + names(outcome.confirmed()) + " are confirmed.";
        };
        return outcome.waiting().isEmpty()
                ? confirmed
                : confirmed + " Still waiting: " + names(outcome.waiting())
                        + ". If they have only just started, try again; otherwise `meander status` says why.";
    }

    private static String names(List<String> names) {
        return Terminal.visible(String.join(", ", names));
    }
}
