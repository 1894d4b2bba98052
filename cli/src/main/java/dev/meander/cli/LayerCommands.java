package dev.meander.cli;

import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.gateway.json.Json;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands on whole layers. Their JSON is the HTTP gateway's. */
final class LayerCommands {
    private LayerCommands() {}

    @Command(name = "layers", description = "List the layers, and how many items each has.")
    static final class Layers extends ClientCommand {
        @Override
        public Integer call() {
            try (MeanderClient client = cluster.connect()) {
                if (json) {
                    terminal().print(Json.layers(client.layers()));
                } else {
                    client.layers().forEach((layer, count) -> terminal().print(Terminal.visible(layer) + "\t" + count));
                }
            }
            return Exit.OK;
        }
    }

    @Command(name = "drop", description = "Delete every item of a layer. On a terminal, it asks first.")
    static final class Drop extends ClientCommand {
        @Parameters(paramLabel = "LAYER")
        private String layer = "";

        @Option(
                names = {"-y", "--yes"},
                description = "Do not ask.")
        private boolean yes;

        @Override
        public Integer call() throws IOException {
            try (MeanderClient client = cluster.connect()) {
                if (terminal().interactive() && !yes && !isConfirmed(client)) {
                    terminal().say("Nothing was dropped.");
                    return Exit.FAILED;
                }
                long count = client.dropLayer(layer);
                if (json) {
                    terminal().print(Json.dropped(count));
                } else {
                    terminal()
                            .print("Deleted " + Terminal.number(count) + (count == 1 ? " item" : " items") + " of "
                                    + Terminal.visible(layer) + ".");
                }
            }
            return Exit.OK;
        }

        private boolean isConfirmed(MeanderClient client) throws IOException {
            return terminal().confirms("Delete " + size(client) + " of " + Terminal.visible(layer) + " for good?");
        }

        /** A grant may allow drops but no reads, and an unfinished restore answers no count. */
        private String size(MeanderClient client) {
            try {
                long count = client.count(layer);
                return count == 1 ? "the 1 item" : "all " + Terminal.number(count) + " items";
            } catch (MeanderException e) {
                terminal().say("The items cannot be counted: " + Terminal.visible(String.valueOf(e.getMessage())));
                return "all items";
            }
        }
    }

    @Command(name = "policy", description = "Show whether a layer is protected from drops, or change that.")
    static final class Policy extends ClientCommand {
        @Parameters(paramLabel = "LAYER")
        private String layer = "";

        @Option(
                names = "--protected",
                arity = "1",
                paramLabel = "true|false",
                description = "Refuse drops of the layer, or allow them again.")
        private @Nullable Truth wanted;

        /** For a Boolean, picocli would take an empty text, as from a variable that is not set, for false. */
        private enum Truth {
            TRUE,
            FALSE
        }

        @Override
        public Integer call() {
            try (MeanderClient client = cluster.connect()) {
                if (wanted != null) {
                    client.setProtected(layer, wanted == Truth.TRUE);
                }
                boolean protects = wanted != null ? wanted == Truth.TRUE : client.isProtected(layer);
                if (json) {
                    terminal().print(Json.policy(protects));
                } else {
                    terminal()
                            .print(Terminal.visible(layer) + (protects ? " is" : " is not") + " protected from drops.");
                }
            }
            return Exit.OK;
        }
    }
}
