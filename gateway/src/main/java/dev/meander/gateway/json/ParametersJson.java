package dev.meander.gateway.json;

import static dev.meander.gateway.common.Errors.invalid;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.meander.gateway.common.Errors;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads a body that stands for a query's parameters. An array stands for one that is repeated. */
public final class ParametersJson {
    private ParametersJson() {}

    public static ListMultimap<String, String> read(byte[] body) {
        return WriteFields.parse(body, json -> {
            if (json.currentToken() != JsonToken.START_OBJECT) {
                throw invalid("the body must be a JSON object");
            }
            ListMultimap<String, String> parameters = ArrayListMultimap.create();
            for (String name = json.nextName(); name != null; name = json.nextName()) {
                if (json.nextToken() == JsonToken.START_ARRAY) {
                    json.nextToken();
                    do {
                        parameters.put(name, text(name, json));
                    } while (json.nextToken() != JsonToken.END_ARRAY);
                } else if (json.currentToken() != JsonToken.VALUE_NULL) {
                    parameters.put(name, text(name, json));
                }
            }
            return parameters;
        });
    }

    private static String text(String name, JsonParser json) {
        if (!json.currentToken().isScalarValue() || json.currentToken() == JsonToken.VALUE_NULL) {
            throw invalid(Errors.quote(name) + " must be a string, a number, or an array with at least one of those");
        }
        return json.getString();
    }
}
