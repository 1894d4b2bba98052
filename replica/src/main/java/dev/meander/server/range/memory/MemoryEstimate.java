package dev.meander.server.range.memory;

import dev.meander.protocol.RangeKind;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.state.RangeState;

/** What a range will take in memory: its rows, going by the ranges of its kind that have been loaded, and what it has beside them. */
final class MemoryEstimate {
    private static final class Loads {
        /** Beyond an item's {@link RangeState#bytes}. It stands until a load shows less. */
        final int mostBytesPerItem;

        long items;
        long extraBytes;

        Loads(int mostBytesPerItem) {
            this.mostBytesPerItem = mostBytesPerItem;
        }

        int bytesPerItem() {
            return items == 0 ? mostBytesPerItem : Math.clamp(Math.ceilDiv(extraBytes, items), 0, mostBytesPerItem);
        }
    }

    private final Loads homes = new Loads(20);
    private final Loads others = new Loads(40);

    long of(Replica replica) {
        return (long) (replica.bulk * usualBytes(replica)) + replica.state().memoryBesideRows();
    }

    /** For a range that has turned out to need far more than others of its size. */
    void correct(Replica replica, long bytes) {
        replica.bulk = Math.max(1, (double) (bytes - replica.state().memoryBesideRows()) / usualBytes(replica));
    }

    void loaded(Replica replica) {
        RangeState state = replica.state();
        if (!state.resident()) {
            return;
        }
        if (replica.bulk > 1) {
            correct(replica, state.memoryBytes());
        }
        loadsLike(replica).items += state.items();
        loadsLike(replica).extraBytes += state.memoryBytes() - state.memoryBesideRows() - state.bytes();
    }

    private long usualBytes(Replica replica) {
        RangeState state = replica.state();
        return Math.max(1, state.bytes() + state.items() * loadsLike(replica).bytesPerItem());
    }

    private Loads loadsLike(Replica replica) {
        return replica.kind() == RangeKind.HOME ? homes : others;
    }
}
