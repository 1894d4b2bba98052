package dev.meander.protocol;

import dev.meander.protocol.Filter.Operator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A condition as people write it, such as {@code battery>30}.
 *
 * @param readings the right side as each type that it can be read as. The last is {@link FieldValues#guess}'s, unless it is quoted.
 */
record ConditionText(String field, Operator operator, List<Object> readings) {
    private static final Pattern PARTS = Pattern.compile("([^=!<>]*)(<=|>=|!=|=|<|>)(.*)", Pattern.DOTALL);

    /** How a second condition would begin. */
    private static final String JOINED = "(\\s(?i:and|or)\\s|&&|\\|\\|)\\s*+\\w++\\s*+(!=|[=<>])";

    private static final Pattern JOINS = Pattern.compile(" AND | OR |" + JOINED);
    private static final Pattern JOINS_AFTER_QUOTE = Pattern.compile("\"\\s{0,8}" + JOINED);

    /** @throws IllegalArgumentException if it is no condition, or seems to mean something else than it would be taken for */
    static ConditionText parse(String condition) {
        Matcher parts = PARTS.matcher(condition);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "a condition is a field, one of = != < <= > >=, and a value, as in battery>30");
        }
        Operator operator = Operator.of(parts.group(2));
        return new ConditionText(parts.group(1), operator, readings(operator, parts.group(3)));
    }

    /** The readings that count. As a text, 30 would come before "4" and "unknown". */
    List<Object> tested() {
        Object guess = readings.get(readings.size() - 1);
        return orders(operator) && !(guess instanceof String) ? List.of(guess) : readings;
    }

    private static boolean orders(Operator operator) {
        return operator != Operator.EQUAL && operator != Operator.NOT_EQUAL;
    }

    private static List<Object> readings(Operator operator, String side) {
        String quoted = FieldValues.unquoted(side);
        if (quoted != null) {
            if (JOINS_AFTER_QUOTE.matcher(quoted).find()) {
                throw new IllegalArgumentException("a condition tests one field; give several conditions instead");
            }
            return List.of(quoted);
        }
        checkUnquoted(side);
        if (side.equalsIgnoreCase("true") || side.equalsIgnoreCase("false")) {
            return with(side, Boolean.valueOf(side));
        }
        try {
            return FieldValues.isNumber(side) ? with(side, FieldValues.number(side)) : List.of(side);
        } catch (IllegalArgumentException noFieldHoldsIt) {
            return List.of(orders(operator) ? FieldValues.guess(side) : side);
        }
    }

    private static List<Object> with(String side, Object other) {
        return FieldValues.guess(side) instanceof String ? List.of(other, side) : List.of(side, other);
    }

    private static void checkUnquoted(String side) {
        if (JOINS.matcher(side).find()) {
            throw unless(
                    "a condition tests one field, without AND or OR; give several conditions, which must all hold, or a filter");
        }
        if (side.startsWith("=") || side.startsWith("<") || side.startsWith(">")) {
            throw unless("a condition's operator is one of = != < <= > >=");
        }
        if (side.strip().length() != side.length()) {
            throw unless("a condition has no spaces around its value, and in a URL a plus is written %2B");
        }
        if (side.startsWith("\"")) {
            throw unless("a condition's value begins with a double quote, but does not end with one");
        }
        if (side.length() >= 2 && side.startsWith("'") && side.endsWith("'")) {
            throw unless("a condition's text takes double quotes, not single ones");
        }
    }

    private static IllegalArgumentException unless(String rule) {
        return new IllegalArgumentException(rule + "; if that is part of a text, put the whole text in double quotes");
    }
}
