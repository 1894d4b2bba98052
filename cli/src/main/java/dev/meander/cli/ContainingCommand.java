package dev.meander.cli;

import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Search;
import dev.meander.client.Shapes;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.json.ItemsJson;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "containing", description = "Find the shapes that contain a point.")
final class ContainingCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "LAT")
    private double lat;

    @Parameters(index = "1", paramLabel = "LON")
    private double lon;

    @Option(
            names = {"-l", "--layer"},
            description = "Only this layer; may be repeated. Default: all.")
    private List<String> layers = new ArrayList<>();

    @Mixin
    private SearchCommands.Conditions conditions = new SearchCommands.Conditions();

    @Option(names = "--no-values", description = "Leave the values out.")
    private boolean noValues;

    @Option(names = "--geometry", description = "Also show each one's outline.")
    private boolean geometry;

    @Option(names = "--geojson", description = "Print a GeoJSON feature collection of the outlines.")
    private boolean geoJson;

    @Option(names = "--explain", description = "Also show the range read and the servers contacted.")
    private boolean explain;

    @Override
    public Integer call() {
        Search point = Search.point(lat, lon);
        point = conditions.addTo(layers.isEmpty() ? point : point.layers(layers));
        point = noValues ? point.withoutValues() : point;
        Shapes found;
        try (MeanderClient client = cluster.connect()) {
            found = geometry || geoJson ? client.containingWithGeometry(point) : client.containing(point);
        }
        if (json || geoJson) {
            Bytes text = new Bytes();
            ItemsJson items = new ItemsJson(new ItemsJson.Style(geoJson, !noValues, true), text);
            items.begin();
            found.items().forEach(items::addListed);
            items.end(null, explain ? found.explain() : null);
            terminal().print(text.take());
        } else {
            found.items().forEach(shape -> terminal().print(line(shape)));
            terminal().flush();
            int count = found.items().size();
            String how = ", from ranges " + found.explain().ranges() + " on servers "
                    + found.explain().servers();
            terminal().say(Terminal.number(count) + (count == 1 ? " shape" : " shapes") + (explain ? how : ""));
        }
        return Exit.OK;
    }

    private static String line(Item shape) {
        return String.join(
                        "\t",
                        Terminal.visible(shape.layer()),
                        Terminal.visible(shape.id()),
                        ItemCommands.describe(shape.value()))
                + ItemCommands.describe(shape.fields(), shape.timeLeft(), "\t")
                + (shape.geometry() == null ? "" : "\t" + shape.geometry().toWkt());
    }
}
