package dev.meander.server.home.write;

import static dev.meander.server.base.Counters.Event.CHANGES_RESUMED;

import com.google.common.collect.ImmutableSet;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.Ids;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.home.admission.Places;
import dev.meander.server.home.index.HomeIndexes;
import dev.meander.server.home.index.LedHome;
import dev.meander.server.home.link.GroundCaller;
import dev.meander.server.home.state.HomeReads;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.home.state.LayerCuts;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.server.shape.TilingQueue;
import dev.meander.wire.Cut;
import dev.meander.wire.Failure;
import dev.meander.wire.Write;
import dev.meander.wire.WriteResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the writes of one home, one {@link ItemWrite} at a time for each name. It lasts for one term and one span,
 * and until a recovery holds the home. Its successor finishes whatever the log says is pending.
 */
final class HomeLeader {
    /**
     * What the writes of one call have in common.
     *
     * @param granted the layers of its caller's grant; none for any other caller
     * @param deadlineNanos by then it must be answered, or its caller will doubt all its writes
     */
    record Terms(Set<String> granted, long deadlineNanos, long arrivedClock) {
        static final Terms NONE = new Terms(Set.of(), Long.MAX_VALUE, 0);

        /** By this server's clock, since a client's idea of it is behind by the delay of a reply. */
        long began(Write write) {
            return arrivedClock - Math.clamp(write.getWaitedMicros(), 0, arrivedClock);
        }
    }

    record Request(ItemName name, Write write, Terms terms, Consumer<WriteResult> reply) {}

    final Services services;
    final Replicas replicas;
    final GroundCaller ground;
    private final HomeState state;
    final HomeLog log;
    final ExpiryClock time;
    final ReceiptRoom receipts;
    final KeyedWrites keyed;
    final ShapeWrites shapes;
    final HomeIndexes indexes;

    private final HomeReads reads;
    private final Replica replica;
    private final Leadership leadership;
    final Span span;
    private final int holdChanges;
    /** A predecessor in the same term may have proposed up to here. */
    private final long inheritedIndex;

    /** Oldest first. */
    private final Map<ItemName, ItemWrite> itemWrites = new LinkedHashMap<>();

    /** Those whose change has met a floor again under its new version, until it is done. */
    final Set<ItemWrite> overtaken = new HashSet<>();

    /** Those that have been proposed. */
    private final List<BulkInsert> inserts = new ArrayList<>(0);

    private final ArrayDeque<Request> early = new ArrayDeque<>();
    private final Expirer expirer = new Expirer(this);
    private boolean resumed;
    private boolean ended;

    HomeLeader(
            Services services,
            Replicas replicas,
            GroundCaller ground,
            HomeReads reads,
            Uptimes uptimes,
            KeyRoom keyRoom,
            TilingQueue tilings,
            Replica replica,
            Leadership leadership) {
        this.services = services;
        this.replicas = replicas;
        this.ground = ground;
        this.reads = reads;
        this.replica = replica;
        this.leadership = leadership;
        this.state = (HomeState) replica.state();
        this.span = replica.span();
        this.holdChanges = replica.holdChanges();
        this.inheritedIndex = leadership.lastIndex();
        this.receipts = new ReceiptRoom(state.ledger(), ground.room, services.counters());
        this.keyed = new KeyedWrites(services, this::state, keyRoom);
        this.shapes = new ShapeWrites(
                ground, services.map(), tilings, this::isCurrent, confirmed -> leadership.confirm(confirmed, () -> {}));
        this.indexes = new HomeIndexes(
                new LedHome(services.loop(), services.counters(), replica, reads, ground, this::isCurrent));
        this.log = new HomeLog(this, leadership);
        this.time = new ExpiryClock(this, uptimes, services.clusterTime());
    }

    @SuppressWarnings("ReferenceEquality") // the very same term
    boolean isCurrent() {
        return !ended
                && replica.leadership().orElse(null) == leadership
                && replica.span().equals(span)
                && replica.holdChanges() == holdChanges;
    }

    HomeState state() {
        // Once the replica follows, other threads apply its entries.
        replica.finishApplying();
        return state;
    }

    void submit(Request request) {
        if (!resumed) {
            early.add(request);
            return;
        }
        Cut drop = state().cuts().closing(request.name);
        if (drop != null) {
            request.reply.accept(failed(whyClosed(request.name, drop)));
            return;
        }
        ItemWrite itemWrite = itemWrites.get(request.name);
        BulkInsert insert = itemWrite == null ? insertOf(request.name) : null;
        if (insert != null) {
            insert.waiting.add(request);
        } else if (itemWrite == null) {
            itemWrite = new ItemWrite(this, request.name);
            itemWrites.put(request.name, itemWrite);
            itemWrite.begin(request);
        } else {
            itemWrite.enqueue(request);
        }
    }

    /** See {@link ItemWrite#handBack}. */
    void handBack(Request request) {
        if (!isCurrent()) {
            return;
        }
        WriteResult result = failed(Wire.failure(
                Failure.Code.NOT_SENT,
                Wire.GROUND_SILENT,
                "a ground range that the write needs has not answered in time"));
        ItemWrite itemWrite = itemWrites.get(request.name);
        if (itemWrite != null) {
            itemWrite.handBack(request, result);
        } else if (inserts.stream().anyMatch(insert -> insert.waiting.remove(request))) {
            request.reply.accept(result);
        }
    }

    private @Nullable BulkInsert insertOf(ItemName name) {
        for (int i = 0; i < inserts.size(); i++) {
            if (inserts.get(i).items.positionOf(name) >= 0) {
                return inserts.get(i);
            }
        }
        return null;
    }

    /** Logs the insert, without the items that have a write in progress. Otherwise says why not. */
    @Nullable
    Failure propose(BulkInsert insert) {
        if (!isCurrent()) {
            return notLeader();
        }
        if (!resumed) {
            return Wire.failure(Failure.Code.OVERLOADED, "the home's leader is new");
        }
        BitSet busy = new BitSet();
        busy.set(0, insert.items.size(), insert.skipsAll);
        itemWrites.keySet().stream()
                .mapToInt(insert.items::positionOf)
                .filter(at -> at >= 0)
                .forEach(busy::set);
        Failure refusal = log.add(insert, busy);
        if (refusal == null) {
            inserts.add(insert);
        }
        return refusal;
    }

    /** Writes wait in their clients. Beside a drop that lasts longer than any failover, they would only pile up there. */
    private Failure whyClosed(ItemName name, Cut drop) {
        Failure closed = LayerCuts.closed(name);
        long closedNanos = 1000 * (services.clock().now() - drop.getDrop().getStamp());
        return closedNanos > services.map().failover().catchUpNanos()
                ? closed.toBuilder().setCode(Failure.Code.UNAVAILABLE).build()
                : closed;
    }

    /** Takes up what had to wait for the log. */
    void proceed() {
        if (!resumed && replica.applied() >= inheritedIndex) {
            resumed = true;
            time.resume();
            services.clock().observeRecent(state().highestVersion());
            services.clock().observe(state().forgotten());
            resume(_ -> true);
        }
        if (!early.isEmpty() && resumed) {
            List<Request> waiting = List.copyOf(early);
            early.clear();
            waiting.forEach(this::submit);
        }
    }

    /** Finishes these of the pending changes, which nobody else is doing. */
    void resume(Predicate<ChangeRecord> which) {
        state().pending().stream().filter(pending -> which.test(pending.change)).forEach(pending -> {
            services.counters().count(CHANGES_RESUMED);
            ItemWrite itemWrite = new ItemWrite(this, pending.name);
            itemWrites.put(pending.name, itemWrite);
            itemWrite.drive(pending);
        });
    }

    void tick(long nowNanos) {
        proceed();
        log.tick(nowNanos);
        Failure paused = leadership.whyPaused();
        if (paused != null) {
            // Ground that a barrier has marked answers no question, and the write would be refused after it anyway.
            List.copyOf(itemWrites.values()).forEach(itemWrite -> itemWrite.refuseIfInspecting(paused));
        }
        List.copyOf(inserts).forEach(insert -> insert.giveUpIfStuck(nowNanos));
        itemWrites.values().stream()
                .takeWhile(itemWrite -> nowNanos - itemWrite.createdNanos > Places.MOST_NANOS)
                .toList()
                .forEach(itemWrite -> itemWrite.tick(nowNanos));
    }

    /** Starts to delete items that have expired, until so many such deletes are running. */
    void expire(int most) {
        if (resumed) {
            time.tick();
            expirer.tick(most);
        }
    }

    void end() {
        if (ended) {
            return;
        }
        ended = true;
        WriteResult misrouted = failed(replica.notLeader());
        early.forEach(request -> request.reply.accept(misrouted));
        itemWrites.values().forEach(itemWrite -> itemWrite.abandon(misrouted));
        inserts.forEach(insert -> insert.abandon(misrouted));
    }

    void ended(BulkInsert insert) {
        inserts.remove(insert);
    }

    void ended(ItemWrite itemWrite) {
        itemWrites.remove(itemWrite.name);
    }

    void whenShown(Runnable answer) {
        replica.pairGate.whenShown(answer);
    }

    void fetch(ItemName name, HomeReads.Waiter waiter) {
        reads.fetch(replica, name, waiter);
    }

    /** Brings into memory the rows that have expired by this time, a few at a call. */
    void findExpired(long millis) {
        reads.sweepExpiries(replica, millis);
    }

    /** The servers of its voters. */
    Set<Long> voters() {
        return replica.descriptor().getMembers().getVotersList().stream()
                .map(Ids::nodeOf)
                .collect(ImmutableSet.toImmutableSet());
    }

    Failure notLeader() {
        return replica.notLeader();
    }

    static WriteResult failed(Failure failure) {
        return WriteResult.newBuilder().setFailure(failure).build();
    }
}
