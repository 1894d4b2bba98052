package dev.meander.check.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * A condition on a field, written apart from the system's. It is sent as its text, so for = and != its value is also a
 * text to a field that is one.
 *
 * @param value a {@link Double}, a {@link Boolean} or a text, as fields are. A text must not read as one of the others.
 */
public record Where(String field, String operator, Object value) {
    public static final List<String> OPERATORS = List.of("=", "!=", "<", "<=", ">", ">=");

    public static boolean allHold(List<Where> conditions, Map<String, Object> fields) {
        return conditions.isEmpty() || conditions.stream().allMatch(where -> where.holds(fields));
    }

    private boolean holds(Map<String, Object> fields) {
        Object actual = fields.get(field);
        boolean asText = actual instanceof String && (operator.equals("=") || operator.equals("!="));
        if (actual == null || (actual.getClass() != value.getClass() && !asText)) {
            return actual != null && operator.equals("!=");
        }
        int order = switch (actual) {
            case Double number -> number.compareTo((Double) value);
            case Boolean flag -> flag.compareTo((Boolean) value);
            default ->
                Arrays.compareUnsigned(
                        actual.toString().getBytes(UTF_8), value.toString().getBytes(UTF_8));
        };
        return operator.equals("!=") ? order != 0 : operator.contains(order == 0 ? "=" : order < 0 ? "<" : ">");
    }

    @Override
    public String toString() {
        return field + operator + value;
    }
}
