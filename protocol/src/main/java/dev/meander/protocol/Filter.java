package dev.meander.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Conditions on an item's fields, all of which must hold. Immutable.
 *
 * <p>A filter is a list of <em>clauses</em>. Each is a <em>comparison</em>, or a group of clauses of which any or all must
 * hold. There is no negation, so a comparison that holds never counts against an item. A comparison has a value of one
 * type. An item without the field meets only {@code IS NULL}, and a field of another type only {@code !=} and
 * {@code IS NOT NULL}.
 *
 * <pre>clause = operator (1 byte), an entry of {@link Attributes} | ANY_OF or ALL_OF (1), clauses, END (1)</pre>
 *
 * It runs as a packet filter does: each comparison leads to one of two later ones, so that none is made twice.
 */
public final class Filter {
    public static final int MAX_CONDITIONS = 32;
    public static final int MAX_COMPARISONS = 256;

    /** Has no conditions, so every item matches. */
    public static final Filter ALL = new Filter(new byte[0], ByteString.EMPTY, 0);

    /** Matches every item that has a field or a deadline. It is one byte, and takes no further condition. */
    public static final Filter ANY_ATTRIBUTE = new Filter((byte) -1);

    /** Likewise, every shape. Only for scans, since version 5. */
    public static final Filter ANY_OUTLINE = new Filter((byte) -2);

    static final byte ANY_OF = 0x40;
    static final byte ALL_OF = 0x41;
    static final byte END = 0x42;

    private static final int OBJECT_BYTES = 128;
    private static final int MATCH = -1;
    private static final int NO_MATCH = -2;

    /** The order is that of the wire. */
    public enum Operator {
        EQUAL("="),
        NOT_EQUAL("!="),
        LESS("<"),
        AT_MOST("<="),
        GREATER(">"),
        AT_LEAST(">="),
        /** This and the next ignore their value. */
        IS_NULL(" IS NULL"),
        IS_NOT_NULL(" IS NOT NULL");

        static final Operator[] ALL = values();

        final String symbol;

        Operator(String symbol) {
            this.symbol = symbol;
        }

        static Operator of(String symbol) {
            for (Operator operator : ALL) {
                if (operator.symbol.equals(symbol) && operator.hasValue()) {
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
                case IS_NULL -> false;
                case IS_NOT_NULL -> true;
            };
        }

        public boolean hasValue() {
            return this != IS_NULL && this != IS_NOT_NULL;
        }

        /** As in SQL, neither holds where the values cannot be compared. */
        Operator negated() {
            return switch (this) {
                case EQUAL -> NOT_EQUAL;
                case NOT_EQUAL -> EQUAL;
                case LESS -> AT_LEAST;
                case AT_MOST -> GREATER;
                case GREATER -> AT_MOST;
                case AT_LEAST -> LESS;
                case IS_NULL -> IS_NOT_NULL;
                case IS_NOT_NULL -> IS_NULL;
            };
        }
    }

    /** A test of one comparison, whose field and value are the entry at this offset. */
    public interface Test {
        boolean passes(Operator operator, byte[] entry, int at);
    }

    /** Is given a comparison as a {@link Test} is. */
    public interface Visitor {
        void visit(Operator operator, byte[] entry, int at);
    }

    private static final class Comparison {
        final int at;
        int ifTrue = MATCH;
        int ifFalse = NO_MATCH;

        Comparison(int at) {
            this.at = at;
        }
    }

    private final byte[] bytes;
    private final ByteString identity;
    /** The offset of each comparison's entry. A batch may have thousands of filters, so there is no object for each. */
    private final int[] comparisons;
    /** For each comparison, the next if it holds and the next if it does not. */
    private final short[] jumps;

    /** How many have been added with {@code and}. */
    private final int conditions;

    private Filter(byte only) {
        this.bytes = new byte[] {only};
        this.identity = ByteString.copyFrom(bytes);
        this.comparisons = new int[0];
        this.jumps = new short[0];
        this.conditions = 0;
    }

    private Filter(byte[] bytes, ByteString identity, int conditions) {
        ByteString wire = UnsafeByteOperations.unsafeWrap(bytes);
        this.identity = identity.equals(wire) ? wire : identity;
        this.bytes = bytes;
        this.conditions = conditions;
        List<Comparison> linked = new ArrayList<>();
        if (linkGroup(0, ALL_OF, 0, linked) != bytes.length) {
            throw malformed();
        }
        redirect(linked, MATCH, linked.size());
        redirect(linked, NO_MATCH, linked.size() + 1);
        this.comparisons = new int[linked.size()];
        this.jumps = new short[2 * linked.size()];
        for (int i = 0; i < comparisons.length; i++) {
            comparisons[i] = linked.get(i).at;
            jumps[2 * i] = (short) linked.get(i).ifTrue;
            jumps[2 * i + 1] = (short) linked.get(i).ifFalse;
        }
    }

    /** Throws {@link IllegalArgumentException} if it is malformed or too long. */
    public static Filter of(ByteString wire) {
        return wire.isEmpty()
                ? ALL
                : wire.equals(ANY_ATTRIBUTE.toWire())
                        ? ANY_ATTRIBUTE
                        : wire.equals(ANY_OUTLINE.toWire()) ? ANY_OUTLINE : new Filter(wire.toByteArray(), wire, 0);
    }

    /**
     * With one more condition, such as {@code battery>30}. Its right side is a text if it is in double quotes, and otherwise
     * has the type of each item's field. Throws as {@link Attributes#of} does.
     */
    public Filter and(String condition) {
        ConditionText text = ConditionText.parse(condition);
        Clause whole = clauseOf(text, text.readings());
        return and(text.tested().equals(text.readings()) ? whole : clauseOf(text, text.tested()), whole);
    }

    /** The readings differ in type, so the one of the field's type decides: the others meet !=, and nothing else. */
    private static Clause clauseOf(ConditionText text, List<Object> readings) {
        return Clause.group(
                text.operator() == Operator.NOT_EQUAL ? ALL_OF : ANY_OF,
                readings.stream()
                        .map(reading -> Clause.comparison(text.field(), text.operator(), reading))
                        .toList());
    }

    /** With a condition whose value has only its own type. */
    public Filter and(String field, String symbol, Object value) {
        return and(Clause.comparison(field, Operator.of(symbol), value));
    }

    /** With an expression in CQL2's text form, in which each {@code ?} stands for the next of the values. */
    public Filter andCql(String expression, List<?> values) {
        return and(CqlParser.parse(expression, values));
    }

    private Filter and(Clause clause) {
        return and(clause, clause);
    }

    private Filter and(Clause clause, Clause withAllReadings) {
        if (conditions == MAX_CONDITIONS) {
            throw new TooLargeException("a call has at most " + MAX_CONDITIONS + " conditions");
        }
        return new Filter(
                toWire().concat(clause.within(ALL_OF)).toByteArray(),
                identity.concat(withAllReadings.within(ALL_OF)),
                conditions + 1);
    }

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    /** What a cursor knows its conditions by, in every release: they have all their readings, tested or not. */
    public ByteString identity() {
        return identity;
    }

    public ByteString toWire() {
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    public boolean matches(ByteString attributes) {
        return isEmpty() || matches(attributes.toByteArray(), 0, attributes.size());
    }

    /** Whether the item with these {@link Attributes} meets every condition. */
    public boolean matches(byte[] attributes, int from, int to) {
        if (size() == 0) {
            return isEmpty()
                    || (bytes[0] == ANY_OUTLINE.bytes[0] ? Outlines.length(attributes, from, to) != 0 : from < to);
        }
        return passes((operator, entry, at) -> holds(at, attributes, from, to));
    }

    /** Likewise for the one comparison that a {@link Test} is given this offset for. */
    public boolean holds(int comparison, byte[] attributes, int from, int to) {
        int at = from;
        while (at < to && !Attributes.haveSameName(bytes, comparison, attributes, at)) {
            at = Attributes.next(attributes, at);
        }
        Operator operator = operatorOf(comparison);
        return at < to
                ? operator.holds(Attributes.compareValues(attributes, at, bytes, comparison))
                : operator == Operator.IS_NULL;
    }

    /** Whether it holds if just those comparisons do that pass the test. */
    public boolean passes(Test test) {
        int index = 0;
        while (index < comparisons.length) {
            index = next(index, test.passes(operatorOf(comparisons[index]), bytes, comparisons[index]));
        }
        return index == comparisons.length;
    }

    /** The number of comparisons. */
    public int size() {
        return comparisons.length;
    }

    /** The index of the comparison to make after this one: {@link #size} for a match, and one more for none. */
    public int next(int index, boolean held) {
        return jumps[2 * index + (held ? 0 : 1)];
    }

    /** In the order of their indexes. */
    public void forEach(Visitor visitor) {
        for (int comparison : comparisons) {
            visitor.visit(operatorOf(comparison), bytes, comparison);
        }
    }

    /** About how many bytes of the heap it takes. */
    public int memory() {
        int copies = identity.size() == bytes.length ? 0 : 2 * identity.size();
        return isEmpty() ? 0 : OBJECT_BYTES + bytes.length + copies + (Integer.BYTES + 2 * Short.BYTES) * size();
    }

    private Operator operatorOf(int comparison) {
        return Operator.ALL[bytes[comparison - 1]];
    }

    /** The fields to which it allows only one value, in the order of its conditions, and that value in one of its readings. */
    public Map<String, Object> equalities() {
        Map<String, Object> values = new LinkedHashMap<>();
        for (Clause clause : clauses()) {
            Set<List<Object>> comparisons = new HashSet<>();
            of(clause.wire())
                    .forEach((operator, entry, at) -> comparisons.add(List.of(
                            operator, Attributes.name(entry, at), IndexEntries.normal(Attributes.value(entry, at)))));
            List<Object> first = comparisons.iterator().next();
            if (comparisons.size() == 1 && first.get(0) == Operator.EQUAL) {
                values.putIfAbsent((String) first.get(1), first.get(2));
            }
        }
        return values;
    }

    List<Clause> clauses() {
        return size() == 0 ? List.of() : Clause.split(toWire());
    }

    @Override
    public String toString() {
        return clauses().stream().map(Clause::toString).collect(Collectors.joining(" and "));
    }

    /** Checks the clauses of a group, and adds their comparisons. Returns where the last one ends. */
    private int linkGroup(int from, byte kind, int depth, List<Comparison> linked) {
        int at = from;
        for (int previous = linked.size(); at < bytes.length && bytes[at] != END; ) {
            redirect(linked.subList(previous, linked.size()), kind == ALL_OF ? MATCH : NO_MATCH, linked.size());
            previous = linked.size();
            at = linkClause(at, depth, linked);
        }
        return at;
    }

    private int linkClause(int at, int depth, List<Comparison> linked) {
        if (linked.size() == MAX_COMPARISONS || depth == MAX_COMPARISONS) {
            throw tooManyComparisons();
        }
        if (bytes[at] == ANY_OF || bytes[at] == ALL_OF) {
            int end = linkGroup(at + 1, bytes[at], depth + 1, linked);
            if (end == at + 1 || end == bytes.length) {
                throw malformed();
            }
            return end + 1;
        }
        if (bytes[at] < 0 || bytes[at] >= Operator.ALL.length) {
            throw malformed();
        }
        Attributes.checkEntry(bytes, at + 1, false);
        linked.add(new Comparison(at + 1));
        return Attributes.next(bytes, at + 1);
    }

    private static void redirect(List<Comparison> some, int from, int to) {
        for (Comparison comparison : some) {
            comparison.ifTrue = comparison.ifTrue == from ? to : comparison.ifTrue;
            comparison.ifFalse = comparison.ifFalse == from ? to : comparison.ifFalse;
        }
    }

    static TooLargeException tooManyComparisons() {
        return new TooLargeException("the conditions of a call have at most " + MAX_COMPARISONS
                + " comparisons, counting each value of an IN");
    }

    private static IllegalArgumentException malformed() {
        return new IllegalArgumentException("malformed condition");
    }
}
