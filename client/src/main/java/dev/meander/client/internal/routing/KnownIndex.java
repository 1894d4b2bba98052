package dev.meander.client.internal.routing;

import dev.meander.protocol.IndexEntries;
import dev.meander.wire.WireIndex;
import java.util.random.RandomGenerator;

/** An index that was open when a client last asked, and whether its items tend to be where their entries hint. For one loop. */
public final class KnownIndex {
    private static final int TRY_ONE_IN = 16;
    private static final double WEIGHT = 0.125;

    public final IndexEntries entries;
    private double missedShare;

    public KnownIndex(WireIndex index) {
        this.entries = new IndexEntries(index);
    }

    /** A look at a hint costs about a third of a get. Where most items have moved, a few lookups still find out whether that has changed. */
    public boolean isWorthHints(RandomGenerator random) {
        return missedShare < 0.6 || random.nextInt(TRY_ONE_IN) == 0;
    }

    public void hintsMissed(double share) {
        missedShare += WEIGHT * (share - missedShare);
    }
}
