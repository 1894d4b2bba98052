package dev.meander.cli;

import dev.meander.client.MeanderClient;
import dev.meander.gateway.json.Json;
import picocli.CommandLine.Command;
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

    @Command(name = "drop", description = "Delete every item of a layer.")
    static final class Drop extends ClientCommand {
        @Parameters(paramLabel = "LAYER")
        private String layer = "";

        @Override
        public Integer call() {
            try (MeanderClient client = cluster.connect()) {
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
    }
}
