package dev.meander.protocol;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Conditions on an item's fields, all of which must hold. An item without the field meets no condition on it, and a value
 * of another type meets only {@code !=}. Immutable. Each condition is laid out as its operator (1 byte) and an entry of
 * {@link Attributes}.
 */
public final class Filter {
    public static final int MAX_CONDITIONS = 32;

    /** Has no conditions, so every item matches. */
    public static final Filter ALL = new Filter(new byte[0]);

    /** Matches every item that has a field or a deadline. It is one byte, and takes no further condition. */
    public static final Filter ANY_ATTRIBUTE = new Filter(new byte[] {-1});

    private static final Pattern CONDITION = Pattern.compile("([^=!<>]*)(<=|>=|!=|=|<|>)(.*)", Pattern.DOTALL);

    /** Leading zeros make a text, such as a postcode. */
    private static final Pattern NUMBER =
            Pattern.compile("[-+]?((0|[1-9][0-9]*+)(\\.[0-9]*+)?|\\.[0-9]++)([eE][-+]?[0-9]++)?");

    /** The order is that of the wire. */
    public enum Operator {
        EQUAL("="),
        NOT_EQUAL("!="),
        LESS("<"),
        AT_MOST("<="),
        GREATER(">"),
        AT_LEAST(">=");

        private static final Operator[] ALL = values();

        private final String symbol;

        Operator(String symbol) {
            this.symbol = symbol;
        }

        /** Takes the field's value less the condition's, or anything of the same sign; NaN if their types differ. */
        public boolean holds(double difference) {
            return switch (this) {
                case EQUAL -> difference == 0;
                case NOT_EQUAL -> difference != 0;
                case LESS -> difference < 0;
                case AT_MOST -> difference <= 0;
                case GREATER -> difference > 0;
                case AT_LEAST -> difference >= 0;
            };
        }
    }

    /** A test of one condition, whose field and value are the entry at this offset. */
    public interface Test {
        boolean passes(Operator operator, byte[] entry, int at);
    }

    private final byte[] bytes;

    private Filter(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Throws {@link IllegalArgumentException} if it is malformed or too long. */
    public static Filter of(ByteString wire) {
        return wire.isEmpty() ? ALL : wire.equals(ANY_ATTRIBUTE.toWire()) ? ANY_ATTRIBUTE : checked(wire.toByteArray());
    }

    /** A number, true or false if the text reads as one, and otherwise the text. */
    public static Object valueOf(String text) {
        if (text.equals("true") || text.equals("false")) {
            return Boolean.valueOf(text);
        }
        return NUMBER.matcher(text).matches() ? (Object) Double.valueOf(text) : text;
    }

    /** With one more condition, such as {@code battery>30}. Throws as {@link Attributes#of} does. */
    public Filter and(String condition) {
        Matcher parts = CONDITION.matcher(condition);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "a condition is a field, one of = != < <= > >=, and a value, as in battery>30");
        }
        return and(parts.group(1), parts.group(2), valueOf(parts.group(3)));
    }

    public Filter and(String field, String symbol, Object value) {
        for (Operator operator : Operator.ALL) {
            if (operator.symbol.equals(symbol)) {
                @SuppressWarnings("EnumOrdinal")
                byte[] code = {(byte) operator.ordinal()};
                return checked(Bytes.concat(bytes, code, Attributes.entry(field, value)));
            }
        }
        throw new IllegalArgumentException("an operator is one of = != < <= > >=, not " + symbol);
    }

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    public ByteString toWire() {
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    public boolean matches(ByteString attributes) {
        return isEmpty() || matches(attributes.toByteArray(), 0, attributes.size());
    }

    /** Whether the item with these {@link Attributes} meets every condition. */
    public boolean matches(byte[] attributes, int from, int to) {
        for (int condition = 1; condition < bytes.length; condition = Attributes.next(bytes, condition) + 1) {
            if (!holds(condition, attributes, from, to)) {
                return false;
            }
        }
        return from < to || isEmpty();
    }

    /** Likewise for the one condition that a {@link Test} is given this offset for. */
    public boolean holds(int condition, byte[] attributes, int from, int to) {
        int at = from;
        while (at < to && !Attributes.haveSameName(bytes, condition, attributes, at)) {
            at = Attributes.next(attributes, at);
        }
        return at < to && operator(condition).holds(Attributes.compareValues(attributes, at, bytes, condition));
    }

    public boolean allPass(Test test) {
        for (int condition = 1; condition < bytes.length; condition = Attributes.next(bytes, condition) + 1) {
            if (!test.passes(operator(condition), bytes, condition)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public String toString() {
        StringJoiner all = new StringJoiner(" and ");
        allPass((operator, entry, at) -> {
            all.add(Attributes.name(entry, at) + operator.symbol + Attributes.value(entry, at));
            return true;
        });
        return all.toString();
    }

    private Operator operator(int condition) {
        return Operator.ALL[bytes[condition - 1]];
    }

    private static Filter checked(byte[] bytes) {
        int count = 0;
        for (int at = 0; at < bytes.length; at = Attributes.next(bytes, at + 1)) {
            if (++count > MAX_CONDITIONS) {
                throw new TooLargeException("a call has at most " + MAX_CONDITIONS + " conditions");
            }
            if (bytes[at] < 0 || bytes[at] >= Operator.ALL.length) {
                throw new IllegalArgumentException("malformed condition");
            }
            Attributes.checkEntry(bytes, at + 1, false);
        }
        return new Filter(bytes);
    }
}
