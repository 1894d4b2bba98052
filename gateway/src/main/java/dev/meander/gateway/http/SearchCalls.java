package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;

import com.google.common.primitives.Longs;
import dev.meander.client.Search;
import dev.meander.gateway.common.Errors;
import dev.meander.gateway.common.GuardedClient;
import dev.meander.gateway.json.GeoJson;
import dev.meander.gateway.json.ItemsJson;
import dev.meander.gateway.json.Json;
import dev.meander.geo.Position;
import dev.meander.protocol.Areas;
import java.util.List;
import java.util.function.Consumer;

/** Turns parameters into searches. */
final class SearchCalls {
    /** What each vertex of a route takes in memory. */
    static final int VERTEX_BYTES = 200;

    private SearchCalls() {}

    static void near(Exchange exchange) {
        answer(exchange, circle(exchange.target()));
    }

    static void box(Exchange exchange) {
        answer(exchange, edges(exchange.target()));
    }

    static void within(Exchange exchange) {
        withPolygon(exchange, exchange.takeBody(), area -> answer(exchange, area));
    }

    static void along(Exchange exchange) {
        byte[] body = exchange.takeBody();
        BackgroundParse.run(
                exchange,
                body,
                built -> {
                    List<Position> route = GeoJson.route(body);
                    built.accept((long) VERTEX_BYTES * route.size());
                    return corridor(exchange.target(), route);
                },
                area -> answer(exchange, area));
    }

    static Search corridor(Target target, List<Position> route) {
        if (target.has("sort")) {
            throw invalid("the items come in order along the route, so it takes no sort");
        }
        return Search.along(route, target.number("radius_m"));
    }

    static void count(Exchange exchange) {
        count(exchange, boxOrCircle(exchange.target()));
    }

    static Search boxOrCircle(Target target) {
        return target.has("south") ? edges(target) : circle(target);
    }

    static void countWithin(Exchange exchange) {
        withPolygon(exchange, exchange.takeBody(), area -> count(exchange, area));
    }

    static boolean wantsGeoJson(Target target) {
        return "geojson".equals(target.choice("format", "json", "geojson"));
    }

    static String contentType(ItemsJson.Style style) {
        return style.geoJson() ? "application/geo+json" : Exchange.JSON;
    }

    private static void count(Exchange exchange, Search area) {
        Search search = matching(exchange.target(), area);
        exchange.target().refuseOthers();
        exchange.reply(exchange.client().count(search).thenApply(Json::count));
    }

    static Search matching(Target target, Search area) {
        List<String> layers = target.all("layer");
        return withConditions(target, layers.isEmpty() ? area : area.layers(layers));
    }

    static Search withConditions(Target target, Search all) {
        Search search = all;
        for (String condition : target.all("where")) {
            search = search.where(condition);
        }
        for (String expression : target.all("filter")) {
            search = search.filter(expression);
        }
        return search;
    }

    private static void answer(Exchange exchange, Search area) {
        Asked asked = asked(exchange.target(), area, exchange.client());
        AnswerStream.send(exchange, asked.search, asked.style, asked.explain);
    }

    /** A search, and how its answer is to be shown. */
    record Asked(Search search, ItemsJson.Style style, boolean explain) {}

    static Asked asked(Target target, Search area, GuardedClient client) {
        Search search = matching(target, area);
        String limit = target.optional("limit");
        search = limit == null ? search : search.limit(limit(limit));
        String order = target.optional("order");
        if (order != null && target.has("sort")) {
            throw invalid("give either order or sort; those that are equal by the order come nearest first");
        }
        search = order == null ? search : search.orderBy(order);
        String after = target.optional("after");
        search = after == null ? search : search.after(after);
        if (target.choice("sort", "distance") != null) {
            search = search.sorted();
        }
        ItemsJson.Style style =
                new ItemsJson.Style(wantsGeoJson(target), target.flag("values", true), target.flag("versions", false));
        boolean explain = target.flag("explain", false) && client.seesRanges();
        target.refuseOthers();
        return new Asked(style.values() ? search : search.withoutValues(), style, explain);
    }

    static Search circle(Target target) {
        return Search.circle(target.number("lat"), target.number("lon"), target.number("radius_m"));
    }

    static Search edges(Target target) {
        return centred(
                target,
                Search.wrappedBox(
                        target.number("south"), target.number("west"), target.number("north"), target.number("east")));
    }

    static void withPolygon(Exchange exchange, byte[] body, Consumer<Search> then) {
        Target target = exchange.target();
        Consumer<Search> goOn = shape -> then.accept(centred(target, shape));
        GeoJson small = body.length <= Areas.SMALL_POLYGON_BYTES ? GeoJson.read(body) : null;
        if (small != null && small.addedMemory() == 0) {
            goOn.accept(small.build());
            return;
        }
        record Built(Search shape, long addedMemory) {}
        exchange.compute(
                exchange.worker().polygons(),
                () -> {
                    GeoJson rings = GeoJson.read(body);
                    return new Built(rings.build(), rings.addedMemory());
                },
                built -> {
                    exchange.reserve(built.addedMemory());
                    goOn.accept(built.shape());
                });
    }

    /** A box or polygon may have a centre for its distances, and a radius. */
    private static Search centred(Target target, Search shape) {
        Search search =
                target.has("lat") || target.has("lon") ? shape.from(target.number("lat"), target.number("lon")) : shape;
        return target.has("radius_m") ? search.within(target.number("radius_m")) : search;
    }

    static int limit(String text) {
        Long limit = Longs.tryParse(text);
        if (limit == null || limit < 1 || limit > Integer.MAX_VALUE) {
            throw invalid("limit must be a whole number from 1 up, not " + Errors.quote(text));
        }
        return limit.intValue();
    }
}
