package dev.meander.protocol;

import com.google.protobuf.ByteString;
import dev.meander.protocol.Filter.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** One well-formed clause of a {@link Filter}, in its wire form. */
record Clause(ByteString wire) {
    @SuppressWarnings("EnumOrdinal")
    static Clause comparison(String field, Operator operator, Object value) {
        return new Clause(single(operator.ordinal()).concat(ByteString.copyFrom(Attributes.entry(field, value))));
    }

    static Clause group(byte kind, List<Clause> parts) {
        if (parts.size() == 1) {
            return parts.get(0);
        }
        ByteString inner = ByteString.copyFrom(
                parts.stream().map(part -> part.within(kind)).toList());
        return new Clause(single(kind).concat(inner).concat(single(Filter.END)));
    }

    /** The clauses that stand one after the other in these bytes. */
    static List<Clause> split(ByteString wire) {
        byte[] bytes = wire.toByteArray();
        List<Clause> clauses = new ArrayList<>();
        for (int start = 0, at = 0, depth = 0; at < bytes.length; ) {
            boolean compares = bytes[at] < Filter.ANY_OF;
            depth += compares ? 0 : bytes[at] == Filter.END ? -1 : 1;
            at = compares ? Attributes.next(bytes, at + 1) : at + 1;
            if (depth == 0) {
                clauses.add(new Clause(wire.substring(start, at)));
                start = at;
            }
        }
        return clauses;
    }

    /** As a part of a group of this kind, which takes the parts of another such group for its own. */
    ByteString within(byte kind) {
        return wire.byteAt(0) == kind ? wire.substring(1, wire.size() - 1) : wire;
    }

    @Override
    public String toString() {
        if (isGroup()) {
            return split(within(wire.byteAt(0))).stream()
                    .map(Clause::toString)
                    .collect(Collectors.joining(wire.byteAt(0) == Filter.ANY_OF ? " or " : " and ", "(", ")"));
        }
        byte[] bytes = wire.toByteArray();
        return Attributes.name(bytes, 1)
                + operator().symbol
                + (operator().hasValue() ? Attributes.value(bytes, 1) : "");
    }

    private boolean isGroup() {
        return wire.byteAt(0) >= Filter.ANY_OF;
    }

    private Operator operator() {
        return Operator.ALL[wire.byteAt(0)];
    }

    private static ByteString single(int code) {
        return ByteString.copyFrom(new byte[] {(byte) code});
    }
}
