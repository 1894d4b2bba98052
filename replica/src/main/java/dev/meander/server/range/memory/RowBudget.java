package dev.meander.server.range.memory;

import static dev.meander.server.base.Counters.Event.PAGES_EVICTED;
import static dev.meander.server.base.Counters.Event.RANGES_EVICTED;
import static dev.meander.server.range.state.RangeState.Shortage.MIN_STAY_NANOS;
import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.protocol.RangeKind;
import dev.meander.server.base.Services;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.state.RangeState.Shortage;
import dev.meander.server.range.store.Persistence;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Counts the memory that rows take, and frees some when it is short. One CLOCK hand goes round all ranges, for them to
 * give up what has not been used. It moves in slices, and frees a little more than is asked for, so reads seldom wait for it.
 */
final class RowBudget {
    /** However large the disk's indexes, this share of the budget is left for rows. */
    private static final double LEAST_ROWS_SHARE = 1.0 / 8;

    /** The hand keeps this much free, for the reads that begin between its slices. */
    private static final double SPARE_SHARE = 1.0 / 128;

    /** Pages in use are cut until so many would fill the budget, and to this size in any case. */
    private static final int LEAST_PAGES = 256;

    private static final long LARGEST_PAGE_BYTES = 1 << 20;

    // A slice ends at either.
    private static final long SLICE_NANOS = 500_000;
    private static final int SLICE_STEPS = 32;

    /** The first round may only mark what has been used, and the second finds what has not been since. */
    private static final int URGENT_ROUND = 2;

    private enum Hand {
        AT_REST,
        MOVING,
        /** It has freed all that it can, and those who asked are being told. */
        SPENT
    }

    private final Services services;
    private final ReplicaTable table;
    private final Persistence persistence;
    private final Runnable onStopped;

    /** When each range that may not be evicted yet was loaded. */
    private final Map<Replica, Long> staying = new HashMap<>();

    /** {@code memory.mb} without the disk's indexes. */
    private long limit;

    /** By rows and logs, as of the last count, read or eviction. */
    private long used;

    /** The homes' part of that. */
    private long homeBytes;

    /** For the reads in progress. */
    private long reserved;

    private Hand hand = Hand.AT_REST;

    /** In the range that is next to shed rows. */
    private Key position = Key.FIRST;

    // Since the hand began to move: the most that a read has asked for, and how many ranges it has left behind.
    private long wanted;
    private int passed;

    /** {@code onStopped} runs when the hand has stopped after more than one slice. */
    RowBudget(Services services, ReplicaTable table, Persistence persistence, Runnable onStopped) {
        this.services = services;
        this.table = table;
        this.persistence = persistence;
        this.onStopped = onStopped;
        this.limit = services.settings().memoryBytes();
    }

    long limit() {
        return limit;
    }

    long taken() {
        return used + reserved;
    }

    /** Takes a fresh count. {@code queuedBytes} are of logs and pending changes. */
    void recount(long indexBytes, long rowBytes, long homeRowBytes, long queuedBytes) {
        long budget = services.settings().memoryBytes();
        limit = Math.max(budget - indexBytes, (long) (budget * LEAST_ROWS_SHARE));
        // These shrink only once entries are applied or a snapshot is sent, so they must not take the room for that.
        used = rowBytes + Math.min(queuedBytes, limit / 2);
        homeBytes = homeRowBytes;
        makeRoom(0);
    }

    /** Either figure may be negative. */
    void add(long reservedBytes, long usedBytes) {
        reserved += reservedBytes;
        used += usedBytes;
    }

    /** Keeps a range that has just been loaded for {@link Shortage#MIN_STAY_NANOS}. */
    void spare(Replica replica) {
        staying.put(replica, services.loop().nanos());
    }

    void stopSparing(Replica replica) {
        staying.remove(replica);
    }

    /** Whether room that is lacking now may soon come by itself. */
    boolean mayYetFree() {
        return hand == Hand.MOVING || !staying.isEmpty();
    }

    /** Evicts for one slice, and says whether so much more then fits. If not, the hand may still be moving. */
    boolean makeRoom(long bytes) {
        wanted = hand == Hand.MOVING ? Math.max(wanted, bytes) : bytes;
        if (hand == Hand.AT_REST && excess() > 0) {
            passed = 0;
            hand = runSlice() ? Hand.AT_REST : Hand.MOVING;
        }
        return taken() + bytes <= limit;
    }

    /** Unless that would undo what somebody waits for. */
    boolean tryEvict(Replica replica) {
        if (!replica.state().mayEvict(shortage(true))) {
            return false;
        }
        used -= replica.state().memoryBytes();
        replica.state().save(persistence.changes());
        replica.storedIn = persistence.changes().number();
        services.layout().write(replica.state()::evict);
        return true;
    }

    private long excess() {
        return taken() + wanted + (long) (limit * SPARE_SHARE) - limit;
    }

    /** True if the hand has stopped. Otherwise its next slice is on the way. */
    private boolean runSlice() {
        long beganNanos = services.loop().nanos();
        staying.values().removeIf(loadedNanos -> beganNanos - loadedNanos > MIN_STAY_NANOS);
        for (int steps = 1; excess() > 0 && step(); steps++) {
            if (excess() > 0 && (steps == SLICE_STEPS || services.loop().nanos() - beganNanos > SLICE_NANOS)) {
                services.loop().executeLast(this::goOn);
                return false;
            }
        }
        return true;
    }

    private void goOn() {
        if (runSlice()) {
            hand = excess() > 0 ? Hand.SPENT : Hand.AT_REST;
            onStopped.run();
            hand = hand == Hand.SPENT ? Hand.AT_REST : hand;
        }
    }

    /** False if nothing is left to try. Whole ranges go last. */
    private boolean step() {
        int ranges = table.all().size();
        if (passed >= (URGENT_ROUND + 1) * ranges) {
            return passed++ < (URGENT_ROUND + 2) * ranges && evictColdest();
        }
        Replica next = table.ceiling(position);
        Replica replica = next != null ? next : requireNonNull(table.ceiling(Key.FIRST));
        boolean goesOn = holdsRows(replica) && shed(replica, shortage(passed >= URGENT_ROUND * ranges));
        passed += goesOn ? 0 : 1;
        position = goesOn ? replica.span().start() : replica.span().end();
        return true;
    }

    /** Whether the range has more to look at. */
    private boolean shed(Replica replica, Shortage shortage) {
        RangeState state = replica.state();
        long before = state.memoryBytes();
        boolean wasResident = state.resident();
        RangeState.Shed shed = state.shed(excess(), shortage);
        services.counters().add(PAGES_EVICTED, shed.pieces());
        services.counters().add(RANGES_EVICTED, wasResident && !state.resident() ? 1 : 0);
        used += state.memoryBytes() - before;
        homeBytes += replica.kind() == RangeKind.HOME ? state.memoryBytes() - before : 0;
        return shed.goesOn();
    }

    private boolean evictColdest() {
        Shortage urgent = shortage(true);
        Optional<Replica> coldest = table.all().stream()
                .filter(replica -> holdsRows(replica) && replica.state().mayEvict(urgent))
                .min(Comparator.comparingLong(replica -> replica.usedNanos));
        coldest.filter(this::tryEvict).ifPresent(_ -> services.counters().count(RANGES_EVICTED));
        return coldest.isPresent();
    }

    private boolean holdsRows(Replica replica) {
        return replica.state().memoryBytes() > 0 && !staying.containsKey(replica);
    }

    private Shortage shortage(boolean urgent) {
        return new Shortage(
                persistence.durableNumber(),
                urgent,
                homeBytes > limit / 2,
                Math.min(LARGEST_PAGE_BYTES, limit / LEAST_PAGES),
                services.loop().nanos());
    }
}
