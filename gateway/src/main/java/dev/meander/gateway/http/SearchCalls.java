package dev.meander.gateway.http;

import static dev.meander.gateway.common.Errors.invalid;

import com.google.common.primitives.Longs;
import dev.meander.client.Search;
import dev.meander.gateway.common.Errors;
import dev.meander.gateway.json.ItemsJson;
import dev.meander.gateway.json.Json;

/** Turns parameters into searches. */
final class SearchCalls {
    private SearchCalls() {}

    static void near(Exchange exchange) {
        Target target = exchange.target();
        Search search = circle(target);
        String limit = target.optional("limit");
        answer(exchange, limit == null ? search : search.nearest(limit(limit)));
    }

    static void box(Exchange exchange) {
        answer(exchange, edges(exchange.target()));
    }

    static void count(Exchange exchange) {
        Target target = exchange.target();
        Search search = (target.has("south") ? edges(target) : circle(target)).layers(target.all("layer"));
        target.refuseOthers();
        exchange.reply(exchange.worker().client().count(search).thenApply(Json::count));
    }

    static boolean wantsGeoJson(Target target) {
        return "geojson".equals(target.choice("format", "json", "geojson"));
    }

    static String contentType(ItemsJson.Style style) {
        return style.geoJson() ? "application/geo+json" : Exchange.JSON;
    }

    private static void answer(Exchange exchange, Search area) {
        Target target = exchange.target();
        Search search = area.layers(target.all("layer"));
        if (target.choice("sort", "distance") != null) {
            search = search.sorted();
        }
        ItemsJson.Style style =
                new ItemsJson.Style(wantsGeoJson(target), target.flag("values", true), target.flag("versions", false));
        boolean explain = target.flag("explain", false);
        target.refuseOthers();
        AnswerStream.send(exchange, style.values() ? search : search.withoutValues(), style, explain);
    }

    private static Search circle(Target target) {
        return Search.circle(target.number("lat"), target.number("lon"), target.number("radius_m"));
    }

    private static Search edges(Target target) {
        return Search.box(target.number("south"), target.number("west"), target.number("north"), target.number("east"));
    }

    private static int limit(String text) {
        Long limit = Longs.tryParse(text);
        if (limit == null || limit < 1 || limit > Integer.MAX_VALUE) {
            throw invalid("limit must be a whole number from 1 up, not " + Errors.quote(text));
        }
        return limit.intValue();
    }
}
