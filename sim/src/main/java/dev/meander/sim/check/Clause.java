package dev.meander.sim.check;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A condition on one field, which is a number or a text, or else the AND, OR or NOT of its parts. The parts
 * of an IN or a BETWEEN are the comparisons that it stands for.
 *
 * @param operator a comparison's symbol, or a keyword of CQL2
 */
public record Clause(String field, String operator, Object value, List<Clause> parts) {
    public static final String IS_NULL = "IS NULL";

    /** Truth has three values, so that AND is the least of them and OR the greatest. */
    private static final int FALSE = -1;

    private static final int UNKNOWN = 0;
    private static final int TRUE = 1;

    public Clause(String field, String operator, Object value) {
        this(field, operator, value, List.of());
    }

    public static Clause of(String keyword, List<Clause> parts) {
        return new Clause("", keyword, "", parts);
    }

    public static Clause in(String field, List<Object> values) {
        return new Clause(
                field,
                "IN",
                "",
                values.stream().map(value -> new Clause(field, "=", value)).toList());
    }

    public static Clause between(String field, Object least, Object most) {
        return new Clause(field, "BETWEEN", "", List.of(new Clause(field, ">=", least), new Clause(field, "<=", most)));
    }

    public boolean isComparison() {
        return parts.isEmpty() && !operator.equals(IS_NULL);
    }

    boolean holds(Function<String, Optional<Object>> fields) {
        return truth(fields) == TRUE;
    }

    private int truth(Function<String, Optional<Object>> fields) {
        IntStream truths = parts.stream().mapToInt(part -> part.truth(fields));
        return switch (operator) {
            case "AND", "BETWEEN" -> truths.min().orElseThrow();
            case "OR", "IN" -> truths.max().orElseThrow();
            case "NOT" -> -truths.sum();
            case IS_NULL -> fields.apply(field).isEmpty() ? TRUE : FALSE;
            default -> fields.apply(field).map(this::compare).orElse(UNKNOWN);
        };
    }

    private int compare(Object held) {
        if (operator.equals("=") || operator.equals("!=")) {
            return held.equals(value) == operator.equals("=") ? TRUE : FALSE;
        }
        if (held.getClass() != value.getClass()) {
            return UNKNOWN;
        }
        int order = value instanceof Double number
                ? ((Double) held).compareTo(number)
                : ((String) held).compareTo((String) value);
        return operator.contains(order < 0 ? "<" : order > 0 ? ">" : "=") ? TRUE : FALSE;
    }

    /** In CQL2. */
    @Override
    public String toString() {
        return switch (operator) {
            case "AND", "OR" ->
                parts.stream().map(Clause::toString).collect(Collectors.joining(" " + operator + " ", "(", ")"));
            case "NOT" -> "NOT " + parts.getFirst();
            case IS_NULL -> field + " " + IS_NULL;
            case "IN" -> parts.stream().map(Clause::literal).collect(Collectors.joining(", ", field + " IN (", ")"));
            case "BETWEEN" ->
                field + " BETWEEN " + parts.getFirst().literal() + " AND "
                        + parts.getLast().literal();
            default -> field + operator + literal();
        };
    }

    private String literal() {
        return value instanceof String ? "'" + value + "'" : value.toString();
    }
}
