package dev.meander.server.home.admission;

import static dev.meander.server.base.Counters.Event.FETCHES;
import static dev.meander.server.base.Counters.Event.ITEMS_INSERTED_IN_BULK;
import static dev.meander.server.base.Counters.Event.QUERIES;
import static dev.meander.server.base.Counters.Event.WRITES;

import dev.meander.server.base.Counters;

/** Tells from a server's counters whether it has callers besides importers. */
public final class OtherCallers {
    private static final long PERIOD_NANOS = 1_000_000_000L;

    /** Fewer calls in a period are those of monitoring, or of the importer itself. */
    private static final int FEW_CALLS = 20;

    private final Counters counters;
    private long countedNanos;
    private long countedReads;
    private long countedWrites;
    private boolean exist;

    /** The single writes that importers have yet to make. They may come in any later period. */
    private long expectedWrites;

    public OtherCallers(Counters counters, long nowNanos) {
        this.counters = counters;
        this.countedNanos = nowNanos;
    }

    /** An insert has left so many items, which its importer will write one by one. */
    public void expectWrites(int count) {
        expectedWrites += count;
    }

    public boolean exist(long nowNanos) {
        if (nowNanos - countedNanos >= PERIOD_NANOS) {
            long reads = counters.get(QUERIES) + counters.get(FETCHES);
            long writes = counters.get(WRITES) - counters.get(ITEMS_INSERTED_IN_BULK);
            long importers = Math.min(writes - countedWrites, expectedWrites);
            long calls = reads - countedReads + writes - countedWrites - importers;
            exist = (double) calls * PERIOD_NANOS > FEW_CALLS * (double) (nowNanos - countedNanos);
            expectedWrites -= importers;
            countedReads = reads;
            countedWrites = writes;
            countedNanos = nowNanos;
        }
        return exist;
    }
}
