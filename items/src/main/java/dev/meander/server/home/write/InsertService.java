package dev.meander.server.home.write;

import static dev.meander.server.base.Counters.Event.WRITES_OVERLOADED;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Overload;
import dev.meander.server.base.Services;
import dev.meander.server.home.admission.ImportPace;
import dev.meander.server.home.admission.OtherCallers;
import dev.meander.server.home.admission.WriteBudget;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.wire.EndImport;
import dev.meander.wire.Failure;
import dev.meander.wire.InsertRequest;
import dev.meander.wire.Message;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks and admits the requests of imports, and hands each to the leader of its home as a {@link BulkInsert}. All servers
 * begin theirs at the same instants of the version clock, so that their steps share packets and the ground's entries. The
 * more servers there are, the fewer items two of them exchange, and the further apart those instants are.
 */
public final class InsertService {
    /** Fewer bytes are checked sooner than another thread starts. */
    private static final int SMALL_BYTES = 32 << 10;

    private static final int SERVERS_PER_TICK = 32;

    /** The pace is watched for so long after an insert. */
    private static final long WATCH_NANOS = 1_000_000_000L;

    private final Services services;
    private final Replicas replicas;
    private final WriteService writes;
    private final WriteBudget room;
    private final ImportPace pace = new ImportPace();
    private final OtherCallers callers;
    private boolean ticking;
    private long addedNanos;
    private long releasedPeriod;

    public InsertService(Services services, Replicas replicas, WriteService writes) {
        this.services = services;
        this.replicas = replicas;
        this.writes = writes;
        this.room = writes.ground.room;
        this.callers = new OtherCallers(services.counters(), services.loop().nanos());
    }

    public void handle(InsertRequest request, Consumer<Message.Builder> caller) {
        Failure refusal = refusal(request);
        if (refusal != null) {
            caller.accept(Message.newBuilder().setFailure(refusal));
            return;
        }
        int bytes = request.getSerializedSize();
        room.enter(bytes);
        Consumer<Message.Builder> reply = answer -> {
            room.leave(bytes);
            callers.expectWrites(BitSet.valueOf(
                            answer.getInsertReply().getReceipt().getSkipped().toByteArray())
                    .cardinality());
            caller.accept(answer);
        };
        long arrivedNanos = services.loop().nanos();
        addedNanos = arrivedNanos;
        pace.add(
                bytes,
                addedNanos,
                () -> checkAndBegin(request, arrivedNanos, reply),
                () -> reply.accept(Message.newBuilder().setFailure(overloaded())));
        if (!ticking) {
            ticking = true;
            tickSoon();
        }
    }

    /** Loading takes a whole processor for each range, so beside other callers it goes one range at a time. */
    public Message.Builder endImport() {
        int left = replicas.endImport(
                callers.exist(services.loop().nanos()) ? 1 : services.loop().processors());
        return Message.newBuilder().setEndImport(EndImport.newBuilder().setReplicasLeft(left));
    }

    private void tickSoon() {
        long wait =
                ImportPace.TICK_NANOS - 1000 * Math.floorMod(services.clock().now(), ImportPace.TICK_NANOS / 1000);
        long dueNanos = services.loop().nanos() + wait;
        long processorNanos = services.loop().processorNanos();
        services.loop().schedule(wait, () -> tick(dueNanos, services.loop().processorNanos() - processorNanos));
    }

    private void tick(long dueNanos, long workedNanos) {
        long now = services.loop().nanos();
        pace.tick(now - dueNanos, workedNanos, callers.exist(now), replicas.isNearlyStarved());
        long period = services.clock().now()
                / (ImportPace.TICK_NANOS / 1000 * (1 + services.map().serverCount() / SERVERS_PER_TICK));
        if (period != releasedPeriod) {
            releasedPeriod = period;
            pace.release(now);
        }
        ticking = !pace.isEmpty() || now - addedNanos < WATCH_NANOS;
        if (ticking) {
            tickSoon();
        }
    }

    private Failure overloaded() {
        return Overload.refuse(services.counters(), WRITES_OVERLOADED, "the server has too many writes in progress");
    }

    private void checkAndBegin(InsertRequest request, long arrivedNanos, Consumer<Message.Builder> reply) {
        if (request.getItems().size() < SMALL_BYTES) {
            check(request, arrivedNanos, reply).run();
        } else {
            services.loop().compute(() -> check(request, arrivedNanos, reply), Runnable::run);
        }
    }

    private @Nullable Failure refusal(InsertRequest request) {
        if (!Span.HOMES.contains(Wire.key(request.getHome()))) {
            return Wire.failure(Failure.Code.INVALID, "a bulk insert names a home");
        }
        // The client then writes the items one by one.
        if (!services.clock().admitsStamp(request.getStamp())) {
            return Wire.failure(Failure.Code.STALE_STAMP, "the insert is ahead of the server's clock");
        }
        if (room.isHalfFull() || room.isFull()) {
            return overloaded();
        }
        return request.getRestore() == 0 ? null : RestoreFence.whyUnfit(request.getRestore(), services);
    }

    /** On any thread. Gives what the loop is to do next. */
    private Runnable check(InsertRequest request, long arrivedNanos, Consumer<Message.Builder> reply) {
        try {
            NewItems items = new NewItems(request);
            return () -> begin(items, arrivedNanos, reply);
        } catch (IllegalArgumentException e) {
            return () -> reply.accept(Wire.failed(Failure.Code.INVALID, String.valueOf(e.getMessage())));
        }
    }

    private static boolean mayBeUndone(InsertRequest request, HomeLeader home) {
        return request.getDoubt() != 0 && request.getDoubt() >= home.state().forgotten();
    }

    private void begin(NewItems items, long arrivedNanos, Consumer<Message.Builder> reply) {
        Key key = Wire.key(items.request.getHome());
        Replica home = replicas.owning(key);
        HomeLeader leader = home == null ? null : writes.leaderOf(home);
        if (home == null || leader == null) {
            reply.accept(Message.newBuilder().setFailure(home == null ? replicas.notHere(key) : home.notLeader()));
        } else if (items.request.getHomeEpoch() != Ids.foundingOf(home.descriptor())) {
            Failure stale =
                    Wire.failure(Failure.Code.STALE_STAMP, "the home has been recovered since the insert was sent");
            reply.accept(Message.newBuilder().setFailure(stale.toBuilder().addHints(home.hint())));
        } else if (!items.request.getRepeat()
                && (mayBeUndone(items.request, leader)
                        || leader.state().wouldSkip(items.request.getId(), items.sample()))) {
            // It is not logged. It has waited for its turn, which paces the single writes that follow.
            callers.expectWrites(items.size());
            reply.accept(Wire.failed(Failure.Code.STALE_STAMP, "the items exist, or may have writes in doubt"));
        } else {
            new BulkInsert(leader, items, mayBeUndone(items.request, leader), reply).begin(arrivedNanos);
        }
    }
}
