package dev.meander.server.recovery;

import dev.meander.wire.Evidence;
import java.util.Comparator;

/** Orders what is known of one item. */
public final class EvidenceOrder {
    /** Of equal versions, the item itself or its delete says more than what points to it. */
    public static final Comparator<Evidence> BY_AGE = Comparator.comparingLong(Evidence::getVersion)
            .thenComparing(each -> each.getKind() == Evidence.Kind.ITEM || each.getKind() == Evidence.Kind.DELETED);

    private EvidenceOrder() {}
}
