package dev.meander.server.recovery;

import dev.meander.wire.Evidence;
import java.util.Comparator;

/** Orders what is known of one item. */
public final class EvidenceOrder {
    /** Of equal versions, the item itself or its delete says more than what points to it. */
    public static final Comparator<Evidence> BY_AGE = Comparator.comparingLong(Evidence::getVersion)
            .thenComparing(each -> each.getKind() == Evidence.Kind.ITEM || each.getKind() == Evidence.Kind.DELETED);

    private EvidenceOrder() {}

    /**
     * Whether a row of a home's copy is that of a change which may never have taken effect, and so has no place in that order.
     *
     * @param mark the copy's, as {@link Tail#keepCommitted} leaves it
     */
    public static boolean mayBeUncommitted(Evidence row, long mark) {
        return row.hasPending() && row.getVersion() > mark;
    }
}
