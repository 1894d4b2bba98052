package dev.meander.server.home.write;

import static dev.meander.server.base.Counters.Event.WRITES_OVERLOADED;

import com.google.common.collect.Sets;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Overload;
import dev.meander.server.home.admission.WriteBudget;
import dev.meander.server.home.state.ReceiptLedger;
import dev.meander.server.home.state.ReceiptLedger.Growth;
import dev.meander.wire.Failure;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Admits the writes of one home only while there is room for the receipts that its {@link ReceiptLedger} counts. */
final class ReceiptRoom {
    /** About 40,000 writes that follow one in doubt. They may never expire, so they take no room from ordinary writes. */
    private static final int MAX_AHEAD_BYTES = 1 << 20;

    private static final int MAX_AHEAD_BYTES_OF_LAYER = MAX_AHEAD_BYTES / 4;

    private final ReceiptLedger ledger;
    private final WriteBudget budget;
    private final Counters counters;
    private long reservedAhead;

    /** See {@link WriteBudget#reserveReceipts}. */
    double fullestShare;

    ReceiptRoom(ReceiptLedger ledger, WriteBudget budget, Counters counters) {
        this.ledger = ledger;
        this.budget = budget;
        this.counters = counters;
    }

    /** Null if it is reserved, and then it must be released. The layers of a grant have one share between them. */
    @Nullable
    Failure reserve(String layer, Set<String> granted, Growth growth) {
        if (growth.equals(Growth.NONE)) {
            return null;
        }
        Set<String> layers = Sets.union(granted, Set.of(layer));
        long ahead = reservedAhead + growth.ahead();
        if (growth.ahead() > 0
                && (ledger.aheadBytes() + ahead > MAX_AHEAD_BYTES
                        || layers.stream().mapToLong(ledger::aheadBytes).sum() + ahead > MAX_AHEAD_BYTES_OF_LAYER)) {
            return refusal("too many writes have stamps that are ahead of the servers' clock");
        }
        if (growth.bulky() > 0 && !budget.reserveReceipts(layer, layers, growth.bulky(), fullestShare)) {
            return refusal("the server has no room for more receipts of items that many clients have lately written");
        }
        reservedAhead = ahead;
        return null;
    }

    void release(Growth growth) {
        reservedAhead -= growth.ahead();
        budget.releaseReceipts(growth.bulky());
    }

    private Failure refusal(String why) {
        return Overload.refuse(counters, WRITES_OVERLOADED, why);
    }
}
