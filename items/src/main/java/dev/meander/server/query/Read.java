package dev.meander.server.query;

import dev.meander.wire.Message;
import org.jspecify.annotations.Nullable;

/** One search or fetch, as a {@link ReadQueue} runs it. */
public interface Read {
    /** Returns null, but only if {@code mayWait}, to be run again later: at {@link ReadQueue#unpark}, if not before. */
    Message.@Nullable Builder run(long nowNanos, long waitedNanos, boolean mayWait);

    /** After a run that returned null: true if it is to run again at {@link ReadQueue#resume} instead. */
    default boolean awaitsDisk() {
        return false;
    }
}
