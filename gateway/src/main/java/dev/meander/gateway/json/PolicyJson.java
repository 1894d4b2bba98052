package dev.meander.gateway.json;

import static dev.meander.gateway.common.Errors.invalid;

import tools.jackson.core.JsonToken;

/** Reads a layer's policy. */
public final class PolicyJson {
    private PolicyJson() {}

    /** Whether it protects the layer. */
    public static boolean read(byte[] body) {
        return WriteFields.parse(body, json -> {
            if (json.currentToken() == JsonToken.START_OBJECT && "protected".equals(json.nextName())) {
                JsonToken value = json.nextToken();
                if (value.isBoolean() && json.nextToken() == JsonToken.END_OBJECT) {
                    return value == JsonToken.VALUE_TRUE;
                }
            }
            throw invalid("a policy is {\"protected\": true} or {\"protected\": false}");
        });
    }
}
