package dev.meander.protocol;

import com.google.protobuf.ByteString;
import dev.meander.wire.Write;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;

/** The numbers that a patch adds to fields. They are laid out as {@link Attributes}. */
public final class Increments {
    private Increments() {}

    /**
     * For amounts from outside.
     *
     * @param set the well-formed attributes of the same patch
     * @throws IllegalArgumentException naming the rule that they break
     */
    public static void check(ByteString amounts, ByteString set) {
        byte[] bytes = amounts.toByteArray();
        byte[] others = set.toByteArray();
        Attributes.check(bytes, false);
        for (int at = 0; at < bytes.length; at = Attributes.next(bytes, at)) {
            if (!Attributes.isNumber(bytes, at)) {
                throw new IllegalArgumentException("only a number can be added to field " + Attributes.name(bytes, at));
            }
            for (int other = 0; other < others.length; other = Attributes.next(others, other)) {
                if (Attributes.haveSameName(bytes, at, others, other)) {
                    throw new IllegalArgumentException(
                            "a patch cannot both set and add to field " + Attributes.name(bytes, at));
                }
            }
        }
    }

    /**
     * The patch that sets the sums, for an item with these attributes.
     *
     * @throws IllegalArgumentException if a field cannot hold its sum; a {@link TooLargeException} for too many fields
     */
    public static Write resolve(Write write, ByteString attributes) {
        Map<String, Object> before = fields(attributes);
        Map<String, Object> sums = new HashMap<>();
        fields(write.getPatch().getAdd())
                .forEach((name, amount) -> sums.put(name, sum(name, before.getOrDefault(name, 0.0), (Number) amount)));
        byte[] patch = Attributes.merge(write.getAttributes().toByteArray(), Attributes.of(sums, false));
        byte[] after = Attributes.merge(Attributes.merge(Attributes.of(before, false), patch), Attributes.mark(0));
        Attributes.check(after, false);
        return write.toBuilder()
                .setPatch(write.getPatch().toBuilder().clearAdd())
                .setAttributes(ByteString.copyFrom(patch))
                .setFieldsAfter(ByteString.copyFrom(after))
                .build();
    }

    public static Map<String, Object> fields(ByteString attributes) {
        return Attributes.fields(attributes.toByteArray(), 0, attributes.size());
    }

    /** Fractions are added as doubles. From 2^53 on, where those would skip whole numbers, a sum is exact or refused. */
    private static Number sum(String name, Object held, Number amount) {
        if (!(held instanceof Number number)) {
            throw new IllegalArgumentException("nothing can be added to field " + name + ", which is not a number");
        }
        double rounded = number.doubleValue() + amount.doubleValue();
        if (!(number instanceof Long) && !(amount instanceof Long) && Math.abs(rounded) < 0x1p53) {
            return rounded;
        }
        try {
            return exact(number).add(exact(amount)).longValueExact();
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException(
                    "field " + name + " cannot hold its sum exactly, as that is no whole number of 64 bits", e);
        }
    }

    private static BigDecimal exact(Number number) {
        return number instanceof Long whole ? new BigDecimal(whole) : new BigDecimal(number.doubleValue());
    }
}
