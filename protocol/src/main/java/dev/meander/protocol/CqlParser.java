package dev.meander.protocol;

import com.google.common.base.Ascii;
import dev.meander.protocol.Filter.Operator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the basic text form of OGC's CQL2. Each rule is told whether an odd number of NOTs stand over it, and gives the
 * opposite clause if so.
 *
 * <pre>
 * disjunction = conjunction {OR conjunction}
 * conjunction = factor {AND factor}
 * factor      = {NOT} ("(" disjunction ")" | TRUE | FALSE | value operator field | field predicate)
 * predicate   = operator value | IS [NOT] NULL | [NOT] IN "(" value {"," value} ")" | [NOT] BETWEEN value AND value
 * </pre>
 */
final class CqlParser {
    private static final int MAX_DEPTH = Filter.MAX_COMPARISONS;

    private static final Set<String> KEYWORDS =
            Set.of("AND", "OR", "NOT", "IN", "BETWEEN", "IS", "NULL", "TRUE", "FALSE");

    /** Each operator, and what it becomes when its sides change places. */
    private static final Map<String, String> MIRRORED =
            Map.of("=", "=", "!=", "!=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

    private static final String VALUE = "a number, true, false or a text in single quotes";

    private final CqlTokens tokens;
    private final Iterator<?> arguments;
    private int depth;
    private int comparisons;

    private CqlParser(String text, List<?> arguments) {
        this.tokens = new CqlTokens(text);
        this.arguments = arguments.iterator();
    }

    /** @throws IllegalArgumentException naming the position of bad syntax; a {@link TooLargeException} past a limit */
    static Clause parse(String text, List<?> arguments) {
        CqlParser parser = new CqlParser(text, arguments);
        Clause clause = parser.disjunction(false);
        parser.tokens.expect("", "AND, OR or the end");
        if (parser.arguments.hasNext()) {
            throw new IllegalArgumentException("the filter has more values than question marks");
        }
        return clause;
    }

    private Clause disjunction(boolean negated) {
        return any(separated("OR", () -> all(separated("AND", () -> factor(negated)), negated)), negated);
    }

    private List<Clause> separated(String separator, Supplier<Clause> part) {
        List<Clause> parts = new ArrayList<>();
        do {
            parts.add(part.get());
        } while (tokens.take(separator));
        return parts;
    }

    private Clause factor(boolean negatedAbove) {
        boolean negated = negatedAbove;
        while (tokens.take("NOT")) {
            negated = !negated;
        }
        if (!tokens.take("(")) {
            return atField() ? predicate(field(), negated) : valueFirst(negated);
        }
        if (++depth > MAX_DEPTH) {
            throw new TooLargeException("a filter's parentheses are at most " + MAX_DEPTH + " deep");
        }
        Clause inner = disjunction(negated);
        tokens.expect(")", "AND, OR or )");
        depth--;
        return inner;
    }

    private Clause valueFirst(boolean negated) {
        Object value = value("a field's name");
        String symbol = symbol();
        if (symbol != null) {
            return compare(field(), Operator.of(MIRRORED.getOrDefault(symbol, symbol)), value, negated);
        }
        if (!(value instanceof Boolean truth)) {
            throw tokens.expected("an operator");
        }
        // Any field is either there or not.
        boolean never = truth == negated;
        return any(
                List.of(compare("_", Operator.IS_NULL, false, never), compare("_", Operator.IS_NOT_NULL, false, never)),
                never);
    }

    private Clause predicate(String field, boolean negatedAbove) {
        String symbol = symbol();
        if (symbol != null) {
            return compare(field, Operator.of(symbol), value(VALUE), negatedAbove);
        }
        boolean is = tokens.take("IS");
        boolean negated = negatedAbove != tokens.take("NOT");
        if (is) {
            tokens.expect("NULL", "NULL");
            return compare(field, Operator.IS_NULL, false, negated);
        }
        if (tokens.take("IN")) {
            return list(field, negated);
        }
        tokens.expect("BETWEEN", negated == negatedAbove ? "one of = <> < <= > >= IN BETWEEN IS" : "IN or BETWEEN");
        Clause least = compare(field, Operator.AT_LEAST, value(VALUE), negated);
        tokens.expect("AND", "AND");
        return all(List.of(least, compare(field, Operator.AT_MOST, value(VALUE), negated)), negated);
    }

    private Clause list(String field, boolean negated) {
        tokens.expect("(", "(");
        List<Clause> parts = separated(",", () -> {
            Object value = value(VALUE);
            Collection<?> values = value instanceof Collection<?> many ? many : List.of(value);
            if (values.isEmpty()) {
                throw new IllegalArgumentException("IN needs at least one value");
            }
            return any(
                    values.stream()
                            .map(each -> compare(field, Operator.EQUAL, given(each), negated))
                            .toList(),
                    negated);
        });
        tokens.expect(")", "a comma or )");
        return any(parts, negated);
    }

    private boolean atField() {
        String token = tokens.current();
        return !token.isEmpty()
                && (token.charAt(0) == '"' || token.charAt(0) == '_' || Character.isLetterOrDigit(token.charAt(0)))
                && !FieldValues.isNumber(token)
                && !KEYWORDS.contains(Ascii.toUpperCase(token));
    }

    private String field() {
        if (!atField()) {
            throw tokens.expected("a field's name");
        }
        String name = tokens.current().startsWith("\"") ? tokens.content() : tokens.current();
        return passed(() -> {
            Attributes.checkName(name);
            return name;
        });
    }

    private @Nullable String symbol() {
        String symbol = tokens.current().equals("<>") ? "!=" : tokens.current();
        return MIRRORED.containsKey(symbol) ? passed(() -> symbol) : null;
    }

    private Object value(String expected) {
        String token = tokens.current();
        if (token.startsWith("'")) {
            return passed(tokens::content);
        }
        if (FieldValues.isNumber(token)) {
            return passed(() -> FieldValues.number(token));
        }
        if (tokens.take("TRUE") || tokens.take("FALSE")) {
            return Boolean.valueOf(token);
        }
        if (arguments.hasNext() && tokens.take("?")) {
            return given(arguments.next());
        }
        throw tokens.expected(expected);
    }

    /** What the token stands for, after which the next one is due. */
    private <T> T passed(Supplier<T> reading) {
        T read;
        try {
            read = reading.get();
        } catch (IllegalArgumentException e) {
            throw e instanceof TooLargeException ? e : tokens.error(String.valueOf(e.getMessage()));
        }
        tokens.advance();
        return read;
    }

    private Clause compare(String field, Operator operator, Object value, boolean negated) {
        if (++comparisons > Filter.MAX_COMPARISONS) {
            throw Filter.tooManyComparisons();
        }
        return Clause.comparison(field, negated ? operator.negated() : operator, value);
    }

    private static Object given(@Nullable Object argument) {
        if (argument == null) {
            throw new IllegalArgumentException("a filter's value cannot be null; IS NULL finds items without a field");
        }
        return argument;
    }

    private static Clause any(List<Clause> parts, boolean negated) {
        return Clause.group(negated ? Filter.ALL_OF : Filter.ANY_OF, parts);
    }

    private static Clause all(List<Clause> parts, boolean negated) {
        return any(parts, !negated);
    }
}
