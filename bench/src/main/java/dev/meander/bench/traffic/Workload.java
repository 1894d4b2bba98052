package dev.meander.bench.traffic;

import java.util.Iterator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The operations of one run in one process, and the items that it can vouch for: those that nobody else writes. */
public interface Workload {
    long STRANGER = -1;

    /** One lane's operations, in order of time. No two lanes write the same item. */
    Iterator<Operation> operations(int lane, int lanes);

    /** About the most operations that are due in a second. */
    double peakRate();

    long warmUpNanos();

    long durationNanos();

    /** An item's number, or {@link #STRANGER}. */
    long number(String layer, String id);

    String layer(long item);

    String id(long item);

    /** Whether {@link #initial} is to be trusted. If not, the item may be anywhere until a write of it is saved. */
    boolean knowsInitialState(long item);

    /** Before the run; null if it did not exist. */
    @Nullable
    State initial(long item);

    /** Visits at least the items that the query would have found within this radius before the run. */
    void forEachInitial(Operation.Query query, double radiusMeters, LongConsumer visitor);
}
