package dev.meander.cli;

import dev.meander.client.FieldIndex;
import dev.meander.client.Item;
import dev.meander.client.Lookup;
import dev.meander.client.LookupPage;
import dev.meander.client.MeanderClient;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.json.ItemsJson;
import dev.meander.gateway.json.Json;
import dev.meander.protocol.RequestLimits;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for indexes by field. Their JSON is the HTTP gateway's. */
@Command(
        name = "index",
        description = "Build, list and remove indexes by field.",
        subcommands = {IndexCommands.Create.class, IndexCommands.Show.class, IndexCommands.Drop.class})
final class IndexCommands {
    @Command(name = "create", description = "Build an index while writes go on, and wait until it is ready.")
    static final class Create extends ClientCommand {
        @Parameters(index = "0", paramLabel = "LAYER")
        private String layer = "";

        @Parameters(index = "1", paramLabel = "FIELD")
        private String field = "";

        @Override
        public Integer call() {
            try (MeanderClient client = cluster.connect()) {
                client.createIndex(layer, field);
            }
            if (json) {
                terminal().print(Json.index(new FieldIndex(layer, field, true)));
            } else {
                terminal().print("The index of " + Terminal.visible(layer) + " by " + field + " is ready.");
            }
            return Exit.OK;
        }
    }

    @Command(name = "list", description = "List the indexes of a layer, or of all.")
    static final class Show extends ClientCommand {
        @Parameters(arity = "0..1", paramLabel = "LAYER")
        private @Nullable String layer;

        @Override
        public Integer call() {
            List<FieldIndex> indexes;
            try (MeanderClient client = cluster.connect()) {
                indexes = layer == null ? client.indexes() : client.indexes(layer);
            }
            if (json) {
                terminal().print(Json.indexes(indexes));
            } else {
                indexes.forEach(index -> terminal()
                        .print(String.join(
                                "\t",
                                Terminal.visible(index.layer()),
                                index.field(),
                                index.ready() ? "ready" : "building")));
            }
            return Exit.OK;
        }
    }

    @Command(name = "drop", description = "Remove an index. The items stay.")
    static final class Drop extends ClientCommand {
        @Parameters(index = "0", paramLabel = "LAYER")
        private String layer = "";

        @Parameters(index = "1", paramLabel = "FIELD")
        private String field = "";

        @Override
        public Integer call() {
            boolean existed;
            try (MeanderClient client = cluster.connect()) {
                existed = client.dropIndex(layer, field);
            }
            if (json) {
                terminal().print(Json.deleted(existed));
            } else {
                terminal()
                        .print((existed ? "Removed the index of " : "There was no index of ") + Terminal.visible(layer)
                                + " by " + field + ".");
            }
            return Exit.OK;
        }
    }

    @Command(name = "lookup", description = "Find the items of a layer that have a value in an indexed field.")
    static final class Find extends ClientCommand {
        @Parameters(paramLabel = "LAYER")
        private String layer = "";

        @Mixin
        private SearchCommands.Conditions conditions = new SearchCommands.Conditions();

        @Option(
                names = {"-n", "--limit"},
                paramLabel = "N",
                description = "Only one page of so many items. Default: all pages.")
        private @Nullable Integer limit;

        @Option(names = "--after", paramLabel = "CURSOR", description = "Go on after the page that gave this.")
        private @Nullable String after;

        @Option(names = "--no-values", description = "Leave the values out.")
        private boolean noValues;

        @Option(names = "--explain", description = "Also show the servers contacted for the last page.")
        private boolean explain;

        @Override
        public Integer call() {
            Lookup lookup = conditions.addTo(Lookup.in(layer)).limit(limit == null ? RequestLimits.MAX_READS : limit);
            lookup = noValues ? lookup.withoutValues() : lookup;
            Bytes text = new Bytes();
            ItemsJson items = new ItemsJson(new ItemsJson.Style(false, !noValues, true), text);
            items.begin();
            long count = 0;
            LookupPage page;
            try (MeanderClient client = cluster.connect()) {
                do {
                    page = client.lookUp(lookup.after(after));
                    after = page.next().orElse(null);
                    count += page.items().size();
                    if (json) {
                        page.items().forEach(items::addListed);
                        terminal().write(text.take());
                    } else {
                        page.items().forEach(item -> terminal().print(line(item)));
                    }
                } while (limit == null && after != null);
            }
            if (json) {
                items.end(after, explain ? page.explain() : null);
                terminal().print(text.take());
            } else {
                terminal().flush();
                terminal()
                        .say(Terminal.number(count)
                                + (count == 1 ? " item" : " items")
                                + (explain ? ", from servers " + page.explain().servers() : "")
                                + (after == null ? "" : "; for more, add --after " + after));
            }
            return Exit.OK;
        }

        private static String line(Item item) {
            return String.join(
                            "\t",
                            Terminal.visible(item.layer()),
                            Terminal.visible(item.id()),
                            Double.toString(item.lat()),
                            Double.toString(item.lon()),
                            ItemCommands.describe(item.value()))
                    + ItemCommands.describe(item.fields(), item.timeLeft(), "\t");
        }
    }
}
