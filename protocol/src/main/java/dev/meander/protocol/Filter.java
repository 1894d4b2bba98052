package dev.meander.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;

/**
 * Conditions on an item's fields, all of which must hold. Immutable.
 *
 * <p>A filter is a conjunction of <em>clauses</em>, and a clause holds if any of its <em>comparisons</em> does. A comparison
 * has a value of one type. An item without the field meets no comparison on it, and a field of another type meets only
 * {@code !=}. Each comparison is laid out as its operator (1 byte, with a flag if its clause goes on) and an entry of
 * {@link Attributes}.
 */
public final class Filter {
    public static final int MAX_CONDITIONS = 32;

    /** Has no conditions, so every item matches. */
    public static final Filter ALL = new Filter(new byte[0], 0);

    /** Matches every item that has a field or a deadline. It is one byte, and takes no further condition. */
    public static final Filter ANY_ATTRIBUTE = new Filter(new byte[] {-1}, 0);

    /** A condition's text has at most two readings. */
    private static final int MAX_COMPARISONS = 2 * MAX_CONDITIONS;

    /** In an operator's byte: the next comparison is of the same clause. */
    private static final int OR_NEXT = 0x40;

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

        static Operator of(String symbol) {
            for (Operator operator : ALL) {
                if (operator.symbol.equals(symbol)) {
                    return operator;
                }
            }
            throw new IllegalArgumentException("an operator is one of = != < <= > >=, not " + symbol);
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

    /** A test of one comparison, whose field and value are the entry at this offset. */
    public interface Test {
        boolean passes(Operator operator, byte[] entry, int at);
    }

    /** Is given a comparison as a {@link Test} is, and whether it is the last of its clause. */
    public interface Visitor {
        void visit(Operator operator, byte[] entry, int at, boolean last);
    }

    private final byte[] bytes;

    /** How many have been added with {@code and}. */
    private final int conditions;

    private Filter(byte[] bytes, int conditions) {
        this.bytes = bytes;
        this.conditions = conditions;
    }

    /** Throws {@link IllegalArgumentException} if it is malformed or too long. */
    public static Filter of(ByteString wire) {
        return wire.isEmpty() ? ALL : wire.equals(ANY_ATTRIBUTE.toWire()) ? ANY_ATTRIBUTE : checked(wire.toByteArray());
    }

    /**
     * With one more condition, such as {@code battery>30}. Its right side is a text if it is in double quotes, and otherwise
     * has the type of each item's field. Throws as {@link Attributes#of} does.
     */
    public Filter and(String condition) {
        ConditionText text = ConditionText.parse(condition);
        return and(text.field(), text.operator(), text.readings());
    }

    /** With a condition whose value has only its own type. */
    public Filter and(String field, String symbol, Object value) {
        return and(field, Operator.of(symbol), List.of(value));
    }

    /** The readings differ in type, so that the one of the field's type decides: the others meet {@code !=}, and nothing else. */
    @SuppressWarnings("EnumOrdinal")
    private Filter and(String field, Operator operator, List<Object> readings) {
        if (conditions == MAX_CONDITIONS) {
            throw tooMany();
        }
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.writeBytes(bytes);
        for (int i = 0; i < readings.size(); i++) {
            boolean orNext = operator != Operator.NOT_EQUAL && i + 1 < readings.size();
            out.write(operator.ordinal() | (orNext ? OR_NEXT : 0));
            out.writeBytes(Attributes.entry(field, readings.get(i)));
        }
        return new Filter(out.toByteArray(), conditions + 1);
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
        return passes((operator, entry, at) -> holds(at, attributes, from, to)) && (from < to || isEmpty());
    }

    /** Likewise for the one comparison that a {@link Test} is given this offset for. */
    public boolean holds(int comparison, byte[] attributes, int from, int to) {
        int at = from;
        while (at < to && !Attributes.haveSameName(bytes, comparison, attributes, at)) {
            at = Attributes.next(attributes, at);
        }
        return at < to && operator(comparison).holds(Attributes.compareValues(attributes, at, bytes, comparison));
    }

    /** Whether each clause has a comparison that passes the test. */
    public boolean passes(Test test) {
        boolean met = false;
        for (int at = 1; at < bytes.length; at = Attributes.next(bytes, at) + 1) {
            met = met || test.passes(operator(at), bytes, at);
            if (isLast(at)) {
                if (!met) {
                    return false;
                }
                met = false;
            }
        }
        return true;
    }

    public void forEach(Visitor visitor) {
        for (int at = 1; at < bytes.length; at = Attributes.next(bytes, at) + 1) {
            visitor.visit(operator(at), bytes, at, isLast(at));
        }
    }

    /** The comparisons of each clause, each as the wire form of a filter of its own. */
    List<List<ByteString>> clauses() {
        List<List<ByteString>> clauses = new ArrayList<>();
        List<ByteString> clause = new ArrayList<>();
        forEach((operator, entry, at, last) -> {
            byte[] comparison = Arrays.copyOfRange(entry, at - 1, Attributes.next(entry, at));
            comparison[0] &= (byte) ~OR_NEXT;
            clause.add(UnsafeByteOperations.unsafeWrap(comparison));
            if (last) {
                clauses.add(List.copyOf(clause));
                clause.clear();
            }
        });
        return clauses;
    }

    /** The conditions, with one reading of each. */
    @Override
    public String toString() {
        StringJoiner all = new StringJoiner(" and ");
        forEach((operator, entry, at, last) -> {
            if (last) {
                all.add(Attributes.name(entry, at) + operator.symbol + Attributes.value(entry, at));
            }
        });
        return all.toString();
    }

    private Operator operator(int comparison) {
        return Operator.ALL[bytes[comparison - 1] & ~OR_NEXT];
    }

    private boolean isLast(int comparison) {
        return (bytes[comparison - 1] & OR_NEXT) == 0;
    }

    private static Filter checked(byte[] bytes) {
        int count = 0;
        for (int at = 0; at < bytes.length; at = Attributes.next(bytes, at + 1)) {
            if (++count > MAX_COMPARISONS) {
                throw tooMany();
            }
            Attributes.checkEntry(bytes, at + 1, false);
            boolean dangling = (bytes[at] & OR_NEXT) != 0 && Attributes.next(bytes, at + 1) == bytes.length;
            if (bytes[at] < 0 || (bytes[at] & ~OR_NEXT) >= Operator.ALL.length || dangling) {
                throw new IllegalArgumentException("malformed condition");
            }
        }
        return new Filter(bytes, 0);
    }

    private static TooLargeException tooMany() {
        return new TooLargeException("a call has at most " + MAX_CONDITIONS + " conditions");
    }
}
