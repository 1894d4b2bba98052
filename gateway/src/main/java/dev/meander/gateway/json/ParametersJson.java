package dev.meander.gateway.json;

import static dev.meander.gateway.common.Errors.invalid;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Errors;
import dev.meander.geo.Position;
import dev.meander.protocol.RequestLimits;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads a body that stands for a query's parameters. An array stands for one that is repeated. */
public final class ParametersJson {
    private static final int MAX_PARAMETERS = 1024;

    private ParametersJson() {}

    public static ListMultimap<String, String> read(byte[] body) {
        return WriteFields.parse(body, json -> {
            ListMultimap<String, String> parameters = ArrayListMultimap.create();
            readObject("the body", json, parameters::put, null);
            return parameters;
        });
    }

    /** Reads {@code {"reads": [...]}}. The mapping must have each element read once. */
    public static <T> List<T> reads(byte[] body, Function<Element, T> mapping) {
        return WriteFields.list(
                body,
                "reads",
                RequestLimits.MAX_READS,
                json -> mapping.apply((into, route) -> readObject("a read", json, into, route)));
    }

    public interface Element {
        /** Throws {@link MeanderException} if it is not an object of parameters, which spoils no other element. */
        void readInto(BiConsumer<String, String> parameters, Consumer<List<Position>> route);
    }

    /** Reads to the object's end even if it throws. */
    private static void readObject(
            String what, JsonParser json, BiConsumer<String, String> into, @Nullable Consumer<List<Position>> route) {
        if (json.currentToken() != JsonToken.START_OBJECT) {
            json.skipChildren();
            throw invalid(what + " must be a JSON object");
        }
        String wrong = null;
        MeanderException badRoute = null;
        int count = 0;
        for (String name = json.nextName(); name != null; name = json.nextName()) {
            boolean array = json.nextToken() == JsonToken.START_ARRAY;
            if (route != null && name.equals("route")) {
                try {
                    route.accept(GeoJson.route(json));
                } catch (MeanderException e) {
                    badRoute = e;
                }
            } else if (array && json.nextToken() == JsonToken.END_ARRAY) {
                wrong = name;
            } else if (array || json.currentToken() != JsonToken.VALUE_NULL) {
                do {
                    if (!json.currentToken().isScalarValue() || json.currentToken() == JsonToken.VALUE_NULL) {
                        wrong = name;
                        json.skipChildren();
                    } else if (++count <= MAX_PARAMETERS) {
                        into.accept(name, json.getString());
                    }
                } while (array && json.nextToken() != JsonToken.END_ARRAY);
            }
        }
        if (badRoute != null) {
            throw badRoute;
        }
        if (wrong != null) {
            throw invalid(Errors.quote(wrong) + " must be a string, a number, or an array with at least one of those");
        }
        if (count > MAX_PARAMETERS) {
            throw new MeanderException(ErrorCode.TOO_LARGE, what + " has at most " + MAX_PARAMETERS + " parameters");
        }
    }
}
