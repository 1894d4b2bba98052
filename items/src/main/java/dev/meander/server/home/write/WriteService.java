package dev.meander.server.home.write;

import static dev.meander.server.base.Counters.Event.WRITES_OVERLOADED;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import dev.meander.geo.Geometry;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.RequestLimits;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.server.base.Overload;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.server.ground.StepService;
import dev.meander.server.home.admission.WriteBudget;
import dev.meander.server.home.index.HomeIndexes;
import dev.meander.server.home.link.GroundCaller;
import dev.meander.server.home.state.HomeReads;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.home.state.KeyReceipt;
import dev.meander.server.home.state.KeyReceipts;
import dev.meander.server.home.state.KeyResidency;
import dev.meander.server.home.state.RowPrefetch;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.server.shape.TilingQueue;
import dev.meander.wire.Failure;
import dev.meander.wire.Fullness;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.WireIndex;
import dev.meander.wire.Write;
import dev.meander.wire.WriteRequest;
import dev.meander.wire.WriteResult;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks and admits clients' writes, and hands each to the leader of its home. */
public final class WriteService {
    /** A replica whose period of keys lasts so long has stopped following its home. No leader is to wait for those keys to expire. */
    private static final long STALLED_PERIOD_NANOS = 3 * KeyReceipts.PERIOD_NANOS;

    /** Beside its value, a write has room for the most that its name, fields, conditions and key may each take. */
    private static final int MAX_WRITE_BYTES = ItemName.MAX_VALUE_BYTES + (64 << 10);

    private static final Failure STAMP_AHEAD =
            Wire.failure(Failure.Code.STALE_STAMP, "the write's stamp is ahead of the server's clock");

    /** Deletes of expired items that run at once, which each tick tops up. */
    private static final int MAX_EXPIRING = 8192;

    private final Services services;
    private final Replicas replicas;
    public final GroundCaller ground;
    private final HomeReads reads;
    private final WriteBudget room;
    private final KeyRoom keyRoom;
    private final KeyResidency keyResidency;
    private final Uptimes uptimes;
    private final TilingQueue tilings;
    private final WriteReplies replies;
    private final Map<Long, HomeLeader> leaders = new LinkedHashMap<>();

    /** Those of which another replica's server has no room for more pending changes, as of the last tick. */
    private final Set<HomeLeader> heldUp = new HashSet<>();

    public WriteService(Services services, Replicas replicas, StepService steps, HomeReads reads) {
        this.reads = reads;
        this.services = services;
        this.replicas = replicas;
        this.replies = new WriteReplies(services, replicas::beforeFlush);
        this.uptimes = new Uptimes(services);
        this.tilings =
                new TilingQueue(services.loop(), services.settings().heap().oldShapeRows());
        this.room = new WriteBudget(
                services.settings().get(Setting.WRITES_MAX_PENDING),
                services.settings().heap());
        this.keyResidency = new KeyResidency(replicas, services.settings());
        this.keyRoom = new KeyRoom(
                services.settings().keyReceiptBytes(), services.settings().nanos(Setting.KEYS_RETENTION_MS));
        this.ground = new GroundCaller(services, replicas, steps, room);
    }

    public void handle(WriteRequest request, long progressTag, Caller caller) {
        int requestBytes = request.getSerializedSize();
        WriteReplies.Outcomes outcomes =
                replies.begin(request.getWritesCount(), progressTag, caller, () -> room.addRequest(-requestBytes));
        long patienceNanos = request.getPatienceMs() * 1_000_000L;
        boolean hurried =
                patienceNanos > 0 && patienceNanos < services.map().failover().stallNanos();
        long deadlineNanos =
                caller.arrivedNanos() + Math.min(hurried ? patienceNanos : Long.MAX_VALUE, replies.dueNanos());
        var terms = new HomeLeader.Terms(
                grantedLayers(request, caller), deadlineNanos, services.clock().at(caller.arrivedNanos()));
        Map<Integer, Runnable> handBacks = new LinkedHashMap<>();
        ItemName[] names = new ItemName[request.getWritesCount()];
        Arrays.setAll(names, i -> ItemName.of(request.getWrites(i).getName()));
        for (int i = 0; i < names.length; i++) {
            if (i % RowPrefetch.CAPACITY == 0 && names.length > 1) {
                prefetch(names, i, Math.min(names.length, i + RowPrefetch.CAPACITY));
            }
            Write write = request.getWrites(i);
            Failure refusal = refusal(write);
            if (refusal != null) {
                outcomes.set(i, HomeLeader.failed(refusal));
                continue;
            }
            ItemName name = names[i];
            Replica home = replicas.owning(name.homeKey());
            HomeLeader leader = home == null ? null : leaderOf(home);
            if (leader == null) {
                outcomes.set(i, HomeLeader.failed(home == null ? replicas.notHere(name.homeKey()) : home.notLeader()));
                continue;
            }
            if (!heldUp.isEmpty() && heldUp.contains(leader)) {
                String why = "a server of the item's home has too many writes in progress";
                outcomes.set(i, HomeLeader.failed(Overload.refuse(services.counters(), WRITES_OVERLOADED, why)));
                continue;
            }
            // Only a leader can say. A server that has just started has yet to hear of the others' clocks.
            if (!services.clock().admitsStamp(write.getOutranksDoubt() ? write.getStampedAt() : write.getStamp())) {
                outcomes.set(i, HomeLeader.failed(STAMP_AHEAD));
                continue;
            }
            RangeDescriptor range = requireNonNull(home).descriptor();
            if (i < request.getHomeEpochsCount() && request.getHomeEpochs(i) != Ids.foundingOf(range)) {
                outcomes.set(i, fromOtherFounding(home));
                continue;
            }
            int position = i;
            int bytes = write.getSerializedSize();
            room.enter(bytes);
            HomeLeader.Request one = new HomeLeader.Request(name, toLog(name, write), terms, result -> {
                room.leave(bytes);
                if (!handBacks.isEmpty()) {
                    handBacks.remove(position);
                }
                outcomes.set(position, result);
            });
            if (hurried) {
                handBacks.put(position, () -> leader.handBack(one));
            }
            leader.submit(one);
        }
        if (!handBacks.isEmpty()) {
            services.loop()
                    .schedule(
                            Math.max(0, patienceNanos - caller.ticket().queuedNanos()),
                            () -> List.copyOf(handBacks.values()).forEach(Runnable::run));
        }
        room.addRequest(requestBytes);
        outcomes.countDown();
    }

    private static Write toLog(ItemName name, Write write) {
        return write.getKey().isEmpty()
                ? write
                : write.toBuilder()
                        .clearKey()
                        .setKeyDigest(KeyReceipt.digest(name, write))
                        .build();
    }

    /** Has the cache misses of these names' rows overlap. */
    private void prefetch(ItemName[] names, int from, int to) {
        RowPrefetch prefetch = new RowPrefetch(to - from);
        for (int i = from; i < to; i++) {
            Replica home = replicas.owning(names[i].homeKey());
            if (home != null && home.raft().isLeader()) {
                prefetch.add(((HomeState) home.state()).table(), names[i].hash());
            }
        }
        prefetch.run();
    }

    private static Set<String> grantedLayers(WriteRequest request, Caller caller) {
        Set<String> own = caller.link().principal().layers();
        return own != null
                ? own
                : request.getGrantLayersCount() == 0
                        ? Set.of()
                        : ImmutableSet.copyOf(Iterables.limit(request.getGrantLayersList(), RequestLimits.MAX_LAYERS));
    }

    private static WriteResult fromOtherFounding(Replica home) {
        Failure stale = Wire.failure(Failure.Code.STALE_STAMP, "the write's home has been recovered since it was sent");
        return WriteResult.newBuilder()
                .setFailure(stale.toBuilder().addHints(home.hint()))
                .setHomeEpoch(Ids.foundingOf(home.descriptor()))
                .build();
    }

    public void tick(long nowNanos) {
        for (HomeLeader leader : List.copyOf(leaders.values())) {
            if (!leader.isCurrent()) {
                leaders.values().remove(leader);
                leader.end();
            }
        }
        keyResidency.tick();
        tilings.oldRows.tick();
        heldUp.clear();
        long pendingBytes = 0;
        long keyBytes = 0;
        long ageingKeyBytes = 0;
        Map<String, Long> receiptBytes = new HashMap<>();
        for (Replica home : List.copyOf(replicas.overlapping(Span.HOMES))) {
            pendingBytes += home.state().pendingBytes();
            ((HomeState) home.state()).ledger().addBulkyBytesTo(receiptBytes);
            reads.sweepTombstones(home);
            KeyReceipts keys = ((HomeState) home.state()).keys();
            keyBytes += keys.chargedBytes();
            ageingKeyBytes += keys.notePeriod(nowNanos) < STALLED_PERIOD_NANOS ? keys.chargedBytes() : 0;
            HomeLeader leader = leaderOf(home);
            if (leader == null) {
                keys.dropIndex();
            } else {
                heed(leader, replicas.fullness().fullestOf(home.descriptor()));
                leader.tick(nowNanos);
                leader.expire(Math.ceilDiv(MAX_EXPIRING, leaders.size()));
            }
        }
        keyRoom.setHeld(keyBytes, nowNanos);
        room.setPendingBytes(pendingBytes);
        room.setReceiptBytes(receiptBytes);
        replicas.fullness().setOfHomes(keyRoom.shareOf(ageingKeyBytes), room.receiptShare(), room.hasTooManyPending());
        ground.tick(nowNanos);
        // After the refusals of the writes that only wait, which would otherwise count as in doubt.
        replicas.beforeFlush(() -> replies.tick(nowNanos));
    }

    private void heed(HomeLeader leader, Fullness fullest) {
        leader.keyed.fullestShare = fullest.getKeys();
        leader.receipts.fullestShare = fullest.getBulkyReceipts();
        if (fullest.getPendingChanges()) {
            heldUp.add(leader);
        }
    }

    long versionClock() {
        return services.clock().now();
    }

    /** Has a home log the changes that are done, without waiting for writes that they could ride with. */
    public void logDone(long home) {
        HomeLeader leader = leaders.get(home);
        if (leader != null) {
            leader.log.flushSoon();
        }
    }

    /** See {@link HomeIndexes#advance}. */
    public HomeIndexes.Progress advance(Replica home, WireIndex index) {
        HomeLeader leader = leaderOf(home);
        return leader == null ? HomeIndexes.Progress.STUCK : leader.indexes.advance(index);
    }

    /** Whether the home of this key is led here, and has a change that rising floors keep overtaking. */
    public boolean hasOvertakenChange(Key key) {
        Replica home = replicas.owning(key);
        HomeLeader leader = home == null ? null : leaders.get(home.id());
        return leader != null && leader.isCurrent() && !leader.overtaken.isEmpty();
    }

    /** See {@link ExpiryClock#exportMillis}. */
    OptionalLong exportMillis(Replica home) {
        HomeLeader leader = leaderOf(home);
        return leader == null ? OptionalLong.empty() : leader.time.exportMillis();
    }

    void logDone(Replica home) {
        HomeLeader leader = leaderOf(home);
        if (leader != null) {
            leader.log.flushSoon();
        }
    }

    @Nullable
    HomeLeader leaderOf(Replica home) {
        HomeLeader leader = leaders.get(home.id());
        if (leader != null && leader.isCurrent()) {
            return leader;
        }
        if (leader != null) {
            leaders.remove(home.id());
            leader.end();
        }
        Leadership leadership = home.leadership().orElse(null);
        if (leadership == null || home.isHeld()) {
            return null;
        }
        leader = new HomeLeader(services, replicas, ground, reads, uptimes, keyRoom, tilings, home, leadership);
        leaders.put(home.id(), leader);
        leader.proceed();
        return leader;
    }

    private @Nullable Failure refusal(Write write) {
        if (!ItemName.isWellFormed(write.getName())) {
            return Wire.failure(Failure.Code.INVALID, WriteRules.NAME_RULE);
        }
        if (IndexEntries.isEntry(write.getName())) {
            return Wire.failure(Failure.Code.INVALID, IndexEntries.RESERVED);
        }
        boolean marked = Outlines.isMarked(write.getAttributes());
        int outlineBytes = marked ? Geometry.MAX_BYTES : 0;
        if (write.getValue().size() > ItemName.MAX_VALUE_BYTES + outlineBytes
                || write.getSerializedSize() > MAX_WRITE_BYTES + outlineBytes) {
            return Wire.failure(Failure.Code.TOO_LARGE, "a value is at most 1 MiB");
        }
        if (write.getClient() <= 0 || write.getCaller() < 0) {
            return Wire.failure(Failure.Code.INVALID, "a write needs a client id above 0");
        }

        if (Integer.toUnsignedLong(write.getFolded()) > RequestLimits.MAX_FOLDED) {
            return Wire.failure(
                    Failure.Code.INVALID, "a write stands for at most " + RequestLimits.MAX_FOLDED + " earlier puts");
        }
        try {
            WriteRules.check(write);
        } catch (IllegalArgumentException e) {
            return Wire.failure(Failure.Code.INVALID, String.valueOf(e.getMessage()));
        }
        if (room.isFull()) {
            return Overload.refuse(
                    services.counters(), WRITES_OVERLOADED, "the server has too many writes in progress");
        }
        return null;
    }
}
