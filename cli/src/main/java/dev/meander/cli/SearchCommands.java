package dev.meander.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import dev.meander.client.Answer;
import dev.meander.client.Cursor;
import dev.meander.client.Explain;
import dev.meander.client.Lookup;
import dev.meander.client.MeanderClient;
import dev.meander.client.Search;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.json.GeoJson;
import dev.meander.gateway.json.ItemsJson;
import dev.meander.gateway.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The searches. Answers are printed a page at a time, so their size is not bounded by memory. */
final class SearchCommands {
    private SearchCommands() {}

    static final class Conditions {
        @Option(
                names = {"-w", "--where"},
                paramLabel = "CONDITION",
                description = "Only items that meet this, such as 'battery>30'; may be repeated.")
        private List<String> conditions = new ArrayList<>();

        @Option(
                names = "--filter",
                paramLabel = "CQL2",
                description = "Likewise with AND, OR, NOT, IN, BETWEEN and IS NULL, such as \"size IN ('M','L')\".")
        private List<String> filters = new ArrayList<>();

        boolean isEmpty() {
            return conditions.isEmpty() && filters.isEmpty();
        }

        Lookup addTo(Lookup all) {
            Lookup lookup = all;
            for (String condition : conditions) {
                lookup = lookup.where(condition);
            }
            for (String expression : filters) {
                lookup = lookup.filter(expression);
            }
            return lookup;
        }

        Search addTo(Search area) {
            Search search = area;
            for (String condition : conditions) {
                search = search.where(condition);
            }
            for (String expression : filters) {
                search = search.filter(expression);
            }
            return search;
        }
    }

    abstract static class Find extends ClientCommand {
        @Option(
                names = {"-l", "--layer"},
                description = "Only this layer; may be repeated. Default: all.")
        private List<String> layers = new ArrayList<>();

        @Mixin
        private Conditions conditions = new Conditions();

        @Option(
                names = {"-n", "--limit"},
                paramLabel = "N",
                description = "Only the first N: by --order, or else along the route, or else the nearest.")
        private @Nullable Integer limit;

        @Option(
                names = "--order",
                paramLabel = "[-]FIELD",
                description = "Sort by this numeric field, least first, or with the minus greatest first.")
        private @Nullable String order;

        @Option(names = "--sort", description = "Nearest first. The whole answer must then fit in memory.")
        private boolean sort;

        @Option(
                names = "--after",
                paramLabel = "CURSOR",
                description = "With a limit: the page after the one that gave this cursor.")
        private @Nullable String after;

        @Option(names = "--count", description = "Print only how many there are.")
        private boolean count;

        @Option(names = "--no-values", description = "Leave the values out.")
        private boolean noValues;

        @Option(names = "--geojson", description = "Print a GeoJSON feature collection.")
        private boolean geoJson;

        @Option(names = "--explain", description = "Also show the ranges read and the servers contacted.")
        private boolean explain;

        private @Nullable Answer lastPage;
        private long found;

        abstract Search area() throws IOException;

        final byte[] read(Path file) throws IOException {
            return file.toString().equals("-") ? terminal().in().readAllBytes() : Files.readAllBytes(file);
        }

        @Override
        public final Integer call() throws IOException {
            Search search = search();
            try (MeanderClient client = cluster.connect()) {
                if (count && json) {
                    terminal().print(Json.count(client.count(search)));
                } else if (count) {
                    terminal().print(Long.toString(client.count(search)));
                } else if (json || geoJson) {
                    printJson(client, noValues ? search.withoutValues() : search);
                } else {
                    printText(client, noValues ? search.withoutValues() : search);
                }
            }
            return Exit.OK;
        }

        private Search search() throws IOException {
            checkArgument(order == null || !sort, "give --order or --sort, not both");
            Search search = conditions.addTo(layers.isEmpty() ? area() : area().layers(layers));
            search = order == null ? search : search.orderBy(order);
            search = limit != null ? search.limit(limit) : sort ? search.sorted() : search;
            return after == null ? search : search.after(after);
        }

        private @Nullable String next() {
            return lastPage == null ? null : lastPage.next().orElse(null);
        }

        private void printJson(MeanderClient client, Search search) {
            Bytes text = new Bytes();
            ItemsJson items = new ItemsJson(new ItemsJson.Style(geoJson, !noValues, true), text);
            items.begin();
            client.stream(search, page -> {
                lastPage = page;
                for (Cursor row = page.cursor(); row.next(); ) {
                    items.add(row);
                }
                terminal().write(text.take());
            });
            items.end(next(), explanation());
            terminal().print(text.take());
        }

        private void printText(MeanderClient client, Search search) {
            client.stream(search, page -> {
                lastPage = page;
                for (Cursor row = page.cursor(); row.next(); found++) {
                    terminal()
                            .print(String.join(
                                    "\t",
                                    Terminal.visible(row.layer()),
                                    Terminal.visible(row.id()),
                                    Double.toString(row.lat()),
                                    Double.toString(row.lon()),
                                    Terminal.decimal(row.distanceMeters(), 1) + " m"
                                            + (Double.isNaN(row.alongMeters())
                                                    ? ""
                                                    : "\t" + Terminal.decimal(row.alongMeters(), 1) + " m along"),
                                    ItemCommands.describe(row.value())
                                            + ItemCommands.describe(row.fields(), row.timeLeft(), "\t")));
                }
            });
            terminal().flush();
            Explain how = explanation();
            terminal()
                    .say(Terminal.number(found)
                            + (found == 1 ? " item" : " items")
                            + (how == null
                                    ? ""
                                    : ", from ranges " + how.ranges() + " on servers " + how.servers() + ", of which "
                                            + how.witnesses() + " only witnessed"));
            if (how != null) {
                terminal()
                        .say("Milliseconds: "
                                + Joiner.on(", ").withKeyValueSeparator(" ").join(Json.millisOf(how.stages())));
            }
            if (next() != null) {
                terminal().say("For the next page: --after " + next());
            }
        }

        private @Nullable Explain explanation() {
            return explain && lastPage != null ? lastPage.explain() : null;
        }
    }

    @Command(name = "near", description = "Find the items within a radius, or the nearest of them.")
    static final class Near extends Find {
        private static final Pattern DISTANCE = Pattern.compile("(-?\\d*\\.?\\d+(?:e[+-]?\\d+)?) ?(m|km|mi|ft|)");

        @Parameters(index = "0", paramLabel = "LAT")
        private double lat;

        @Parameters(index = "1", paramLabel = "LON")
        private double lon;

        @Parameters(index = "2", paramLabel = "RADIUS", description = "Metres, or with a unit: 500m, 2km, 3mi, 90ft.")
        private String radius = "";

        @Override
        Search area() {
            return Search.circle(lat, lon, meters(radius));
        }

        static double meters(String text) {
            Matcher parts = DISTANCE.matcher(text.toLowerCase(Locale.ROOT));
            if (!parts.matches()) {
                throw new IllegalArgumentException(
                        "the radius must be like 500, 500m, 1.5km, 3mi or 90ft, not " + text);
            }
            return Double.parseDouble(parts.group(1))
                    * switch (parts.group(2)) {
                        case "km" -> 1000;
                        case "mi" -> 1609.344;
                        case "ft" -> 0.3048;
                        default -> 1;
                    };
        }
    }

    @Command(name = "box", description = "Find the items in a box. WEST above EAST crosses the antimeridian.")
    static final class Box extends Find {
        @Parameters(index = "0", paramLabel = "SOUTH")
        private double south;

        @Parameters(index = "1", paramLabel = "WEST")
        private double west;

        @Parameters(index = "2", paramLabel = "NORTH")
        private double north;

        @Parameters(index = "3", paramLabel = "EAST")
        private double east;

        @Override
        Search area() {
            return Search.box(south, west, north, east);
        }
    }

    @Command(name = "within", description = "Find the items in a polygon.")
    static final class Within extends Find {
        @Parameters(
                paramLabel = "FILE",
                description = "A GeoJSON Polygon or MultiPolygon, or features of them; - for input.")
        private Path file = Path.of("-");

        @Override
        Search area() throws IOException {
            return GeoJson.polygon(read(file));
        }
    }

    @Command(name = "along", description = "Find the items near a route, in order along it.")
    static final class Along extends Find {
        @Parameters(
                index = "0",
                paramLabel = "FILE",
                description = "A GeoJSON LineString, or a feature of one; - for input.")
        private Path file = Path.of("-");

        @Parameters(index = "1", paramLabel = "RADIUS", description = "Metres, or with a unit: 500m, 2km, 3mi, 90ft.")
        private String radius = "";

        @Override
        Search area() throws IOException {
            return Search.along(GeoJson.route(read(file)), Near.meters(radius));
        }
    }
}
