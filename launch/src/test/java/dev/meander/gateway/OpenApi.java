package dev.meander.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Holds replies to {@code openapi.json} as strictly as a generated client does, which fails on a field that is not described. */
final class OpenApi {
    private static final String JSON_SCHEMA = "/content/application~1json/schema";
    private static final JsonNode DESCRIPTION = closed();
    private static final SchemaRegistry REGISTRY = SchemaRegistry.withDialect(Dialects.getOpenApi30());
    private static final Map<JsonNode, Schema> COMPILED = new ConcurrentHashMap<>();

    private OpenApi() {}

    static void check(String method, String path, Http.Response reply) {
        JsonNode described = reply.status() == 200
                ? operation(method, path).at("/responses/200")
                : DESCRIPTION.at("/components/responses/Error");
        JsonNode schema = described.at(JSON_SCHEMA);
        assertThat(schema.isObject()).as("%s %s is described", method, path).isTrue();
        assertThat(COMPILED.computeIfAbsent(schema, OpenApi::compile).validate(reply.json()))
                .as("%s %s against openapi.json", method, path)
                .isEmpty();
    }

    private static JsonNode operation(String method, String path) {
        return DESCRIPTION
                .get("paths")
                .propertyStream()
                .filter(each -> path.matches(each.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow(() -> new AssertionError(path + " is not described"))
                .getValue()
                .path(method.toLowerCase(Locale.ROOT));
    }

    private static Schema compile(JsonNode schema) {
        return REGISTRY.getSchema(((ObjectNode) schema.deepCopy()).set("components", DESCRIPTION.get("components")));
    }

    private static JsonNode closed() {
        JsonNode description = Http.JSON.readTree(Gateway.class.getResourceAsStream("web/openapi.json"));
        close(description);
        return description;
    }

    private static void close(JsonNode node) {
        node.forEach(OpenApi::close);
        if (node instanceof ObjectNode schema && schema.has("properties") && !schema.has("additionalProperties")) {
            schema.put("additionalProperties", false);
        }
    }
}
