package dev.meander.protocol;

import dev.meander.wire.QueryRequestOrBuilder;

/**
 * An order of items by one numeric field. Clients and servers both go by an item's <em>rank</em>, least first, which is the nearest double
 * to its number, and negated if the greatest comes first. Several long numbers may have one rank, and then go by their <em>rest</em>.
 */
public final class Order {
    /** The rank of an item whose field is no number, or that has none. */
    public static final double LAST = Double.POSITIVE_INFINITY;

    private final String text;
    private final boolean descending;
    private final byte[] entry;

    /**
     * @param text a field's name, after a minus if the greatest comes first
     * @throws IllegalArgumentException if that is no name
     */
    public Order(String text) {
        this.text = text;
        this.descending = text.startsWith("-");
        this.entry = Attributes.entry(text.substring(descending ? 1 : 0), null);
    }

    /** Whether the request's limit counts from its centre outward, so that its area shrinks. Any other limit goes by rank. */
    public static boolean isNearest(QueryRequestOrBuilder request) {
        return request.getLimit() != 0 && request.getOrder().isEmpty() && !request.hasCorridor();
    }

    public boolean isDescending() {
        return descending;
    }

    /** An entry of {@link Attributes} with the field's name. Not to be changed. */
    public byte[] entry() {
        return entry;
    }

    /** Where the field's entry is in these attributes, or -1 unless it is a number. */
    public int find(byte[] attributes, int from, int to) {
        for (int at = from; at < to; at = Attributes.next(attributes, at)) {
            if (Attributes.haveSameName(entry, 0, attributes, at)) {
                return Attributes.isNumber(attributes, at) ? at : -1;
            }
        }
        return -1;
    }

    /** For what {@link #find} has returned. */
    public double rank(byte[] attributes, int at) {
        return at < 0 ? LAST : signed(Attributes.number(attributes, at));
    }

    /** Likewise. */
    public int rest(byte[] attributes, int at) {
        return at < 0 ? 0 : (descending ? -1 : 1) * Attributes.roundedOff(attributes, at);
    }

    /** The rank of a number, and the number of a rank. It is never the negative zero. */
    public double signed(double number) {
        return 0.0 + (descending ? -number : number);
    }

    /** Whether items of this rank may differ in their rest. */
    public static boolean isRounded(double rank) {
        return Math.abs(rank) >= 0x1p53 && rank != LAST;
    }

    @Override
    public String toString() {
        return text;
    }
}
