package dev.meander.server.query;

import static dev.meander.index.SearchPrefetch.CAPACITY;

import dev.meander.index.GroundIndex;
import dev.meander.index.Prefetch;
import dev.meander.index.SearchPrefetch;
import dev.meander.server.ground.GroundState;
import dev.meander.server.range.core.Replica;
import dev.meander.protocol.RangeKind;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The searches that wait for one thread. A search by itself waits for a dozen cache misses in a row before it reads a block. So when
 * one begins, the way is fetched for it and the next few at once, which takes a fraction of the time for each. No answer depends on this.
 */
public final class QueuedSearches {
    /** Beyond so many, the oldest are forgotten. */
    private static final int MOST = 1024;

    private static final boolean ON = !Boolean.getBoolean("off");

    /** Where a search will begin. */
    public final class Start {
        private final @Nullable Replica replica;
        private final String layer;
        private final long cell;
        private boolean passed;

        private Start(@Nullable Replica replica, String layer, long cell) {
            this.replica = replica;
            this.layer = layer;
            this.cell = cell;
        }

        /** At the gate. */
        public long lane() {
            return replica == null ? 0 : replica.id();
        }

        /** As the search is about to run. */
        public void begin() {
            if (!passed) {
                fetchFrom(this);
            }
        }

        /** The search will not run. */
        public void drop() {
            passed = true;
        }
    }

    private final ArrayDeque<Start> ahead = new ArrayDeque<>();

    /** @param layer one that it asks for, or the empty text */
    Start add(@Nullable Replica replica, String layer, long cell) {
        Start search = new Start(replica, layer, cell);
        if (ahead.size() == MOST) {
            ahead.remove();
        }
        ahead.add(search);
        return search;
    }

    private void fetchFrom(Start search) {
        Start[] batch = new Start[CAPACITY];
        int count = 0;
        for (Start next = search; next != null; next = count < CAPACITY ? ahead.poll() : null) {
            if (!next.passed && next.replica != null && next.replica.kind() == RangeKind.GROUND) {
                batch[count++] = next;
            }
            next.passed = true;
        }
        try {
            if (count > 1 && ON) {
                fetch(batch, count);
            }
        } catch (RuntimeException metWrite) {
            // It holds no lock, which would keep the loop waiting for a dozen ranges.
        }
    }

    @SuppressWarnings("NullAway") // Each of these has a replica.
    private static void fetch(Start[] batch, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            Replica replica = batch[i].replica;
            sum += replica.leaseEndNanos() + replica.span().start().cell() + replica.span().end().cell();
        }
        for (int i = 0; i < count; i++) {
            sum += batch[i].replica.descriptor().getMembers().getVoters(0);
        }
        for (int i = 0; i < count; i++) {
            sum += ((GroundState) batch[i].replica.state()).touchForSearch();
        }
        GroundIndex[] indexes = new GroundIndex[count];
        String[] layers = new String[count];
        long[] cells = new long[count];
        int resident = 0;
        for (int i = 0; i < count; i++) {
            GroundState state = (GroundState) batch[i].replica.state();
            if (state.resident()) {
                indexes[resident] = state.index();
                layers[resident] = batch[i].layer;
                cells[resident++] = batch[i].cell;
            }
        }
        Prefetch.keep((int) sum);
        SearchPrefetch.run(indexes, layers, cells, resident);
    }
}
