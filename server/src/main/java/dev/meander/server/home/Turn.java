package dev.meander.server.home;

import static dev.meander.server.base.Counters.Event.FLOOR_REFUSALS;
import static dev.meander.server.base.Counters.Event.MOVES_ACROSS_RANGES;
import static dev.meander.server.base.Counters.Event.RECALLS;
import static dev.meander.server.base.Counters.Event.WRITES_ITEM_BUSY;
import static dev.meander.server.base.Counters.Event.WRITES_REPEATED;
import static dev.meander.server.home.HomeLeader.failed;
import static java.util.Objects.requireNonNull;

import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Overload;
import dev.meander.server.ground.LocalWrites;
import dev.meander.server.ground.StepService;
import dev.meander.server.home.HomeLeader.Request;
import dev.meander.server.home.HomeState.Decision;
import dev.meander.server.home.HomeState.Pending;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import dev.meander.wire.Loan;
import dev.meander.wire.Place;
import dev.meander.wire.StepReply;
import dev.meander.wire.Write;
import dev.meander.wire.WriteResult;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The write of one name that is in progress, and those that wait for it: check that the ground can take it, ask the ground about any condition on fields, log it,
 * arrive, depart, acknowledge.
 */
final class Turn implements GroundCaller.Sender {
    private static final int MAX_QUEUED_PER_NAME = 1000;
    private static final long TIME_POLL_NANOS = 50_000_000;

    private final HomeLeader home;
    final ItemName name;
    final long createdNanos;

    private @Nullable ArrayDeque<Request> queued;
    /** Null when nobody waits for the outcome. */
    private @Nullable Request request;

    /** Null until it is logged. */
    private @Nullable Pending pending;

    long cell;
    /** When it began, and later when it went to the ground. */
    private long waitingNanos;

    /** The home had no row for the name, and only this turn can give it one. */
    boolean fresh;

    private boolean lent;
    private boolean proposed;
    private boolean existed;
    /** Of the step that is under way. */
    private long stepCell;

    /** What the recall of a lent item has brought back, until that is logged. */
    @Nullable
    Loan loan;

    /** The write keeps its item in one ground range, as far as this server knows. */
    private boolean staysInRange;

    private boolean shortMove;

    /** The outcome of a write that changed nothing, while its anchor is being dropped. */
    private @Nullable WriteResult settled;

    /** The question to the ground that the write waits for, if any. */
    private @Nullable Inspection inspection;

    /** Of the item before a write that needs a recall or an inspection. */
    private long originVersion;

    /** What the ground has said against the write. */
    private StepReply.Result verdict = StepReply.Result.DONE;

    Turn(HomeLeader home, ItemName name) {
        this.home = home;
        this.createdNanos = home.services.loop().nanos();
        this.name = name;
    }

    /** Waiting behind this write counts as joining the queue that it is in. */
    void enqueue(Request next) {
        if (queued == null) {
            queued = new ArrayDeque<>();
        }
        Failure refusal = queued.size() >= MAX_QUEUED_PER_NAME
                ? Overload.refuse(
                        home.services.counters(), WRITES_ITEM_BUSY, "too many writes of this item are waiting")
                : pending != null ? home.ground.admit(stepKey()) : home.log.admit();
        if (refusal == null) {
            queued.add(next);
        } else {
            next.reply().accept(failed(refusal));
        }
    }

    void begin(Request next) {
        request = next;
        proposed = false;
        pending = null;
        settled = null;
        shortMove = false;
        verdict = StepReply.Result.DONE;
        waitingNanos = home.services.loop().nanos();
        Failure refusal = home.log.admit();
        if (refusal != null) {
            refuseSoon(refusal);
            return;
        }
        Write write = next.write();
        cell = write.getDelete() || write.getPatch().getKeepPosition()
                ? HomeRow.NOWHERE
                : Geo.cell(write.getLat(), write.getLon());
        long origin = home.state.table().cell(name);
        lent = origin != HomeRow.NOWHERE && home.state.table().isLent(name);
        originVersion =
                lent || needsInspection(write) ? home.state.table().get(name).version() : 0;
        fresh = origin == HomeRow.NOWHERE && !home.state.table().has(name);
        if (write.getTtlMs() > 0 && !home.services.wallClock().isCurrent()) {
            awaitTime(next);
        } else {
            check(origin);
        }
    }

    /** A server learns the time within a second or so of starting, or of a pause that stopped its clock. */
    private void awaitTime(Request next) {
        long since = waitingNanos;
        home.services.loop().schedule(TIME_POLL_NANOS, () -> {
            if (!home.isCurrent()) {
                home.end();
            } else if (home.services.wallClock().isCurrent() && home.isReady()) {
                begin(next);
            } else if (home.services.loop().nanos() - since
                    < home.services.map().failover().stuckNanos()) {
                awaitTime(next);
            } else {
                Failure failure = Wire.failure(
                        Failure.Code.UNAVAILABLE,
                        "a time to live needs the time, and the control range has yet to tell it");
                answerQueued(failed(failure));
                finish(failed(failure));
            }
        });
    }

    private static boolean needsInspection(Write write) {
        return !write.getWhere().isEmpty()
                || (write.hasPatch() && !write.getAttributes().isEmpty());
    }

    /** Takes a lent item back. Its last change is done, so the anchor is there now or never will be. */
    private void recall(long origin) {
        if (!lent) {
            inspect(origin);
        } else if (loan == null) {
            home.services.counters().count(RECALLS);
            inspection = new Inspection(name.groundKey(origin));
            Change step = Change.newBuilder()
                    .setName(name.toWire())
                    .setArrive(true)
                    .setRecall(true)
                    .setCell(origin)
                    .setVersion(originVersion)
                    .build();
            home.ground.send(inspection.key, step, inspection);
        } else if (loan.getVersion() == 0) {
            inspect(origin);
        } else {
            // The item may have gone to ground that has not been asked yet.
            lent = false;
            originVersion = loan.getVersion();
            home.services.clock().observe(loan.getFloor());
            check(loan.getCell());
        }
    }

    /** Not lending is always safe, and an anchor is made only for a change within one range. */
    boolean lends() {
        return staysInRange && write().getLend();
    }

    /** Fields are on the ground. No other write of the name can come between this look at them and the log. */
    private void inspect(long origin) {
        Write write = write();
        Route route = origin == HomeRow.NOWHERE ? null : home.services.map().route(name.groundKey(origin));
        staysInRange = route != null && (cell == HomeRow.NOWHERE || route.span().contains(name.groundKey(cell)));
        shortMove = staysInRange && cell != HomeRow.NOWHERE && cell != origin && write.getTtlMs() == 0;
        if (origin == HomeRow.NOWHERE || !needsInspection(write)) {
            home.log.add(this);
            return;
        }
        inspection = new Inspection(name.groundKey(origin));
        Change step = LocalWrites.checkOf(write, originVersion).toBuilder()
                .setName(write.getName())
                .setArrive(true)
                .setCell(origin)
                .build();
        home.ground.send(inspection.key, step, inspection);
    }

    /** Once logged a change can only roll forward, so this is the last chance to refuse it. */
    private void check(long origin) {
        Key to = cell == HomeRow.NOWHERE ? null : name.groundKey(cell);
        Key from = origin == HomeRow.NOWHERE ? null : name.groundKey(origin);
        home.ground.check(to, from, failure -> {
            if (!home.isCurrent()) {
                home.end();
            } else if (failure == null) {
                recall(origin);
            } else {
                refuseSoon(failure);
            }
        });
    }

    /** Not at once, or a long queue for this name would be refused by recursion. */
    void refuseSoon(Failure failure) {
        home.replicas.beforeFlush(() -> refuse(failure));
    }

    private void refuse(Failure failure) {
        if (home.isCurrent()) {
            finish(failed(failure));
        } else {
            home.end();
        }
    }

    /** The write goes into an entry, and from then on may take effect. */
    Write propose() {
        proposed = true;
        loan = null;
        // Even a write that is ruled out is logged: it may be a repeat, and if not it needs a receipt.
        return verdict == StepReply.Result.DONE
                ? write()
                : write().toBuilder().setUnmet(true).clearValue().build();
    }

    Write write() {
        return requireNonNull(request).write();
    }

    void logged(Decision decision) {
        existed = decision.existed();
        if (decision.settled() != null) {
            home.services.counters().add(WRITES_REPEATED, decision.repeated() ? 1 : 0);
            WriteResult result = decision.result();
            boolean crowded = verdict == StepReply.Result.TOO_MANY_FIELDS
                    && result.getFailure().getCode() == Failure.Code.CONFLICT;
            settled = (crowded
                    ? failed(Wire.failure(
                            Failure.Code.TOO_LARGE,
                            "the patch would leave the item with more than " + Attributes.MAX_FIELDS + " fields"))
                    : result);
        }
        if (decision.pending() != null) {
            drive(decision.pending());
        } else {
            finish(requireNonNull(settled));
        }
    }

    void drive(Pending logged) {
        pending = logged;
        proposed = true;
        waitingNanos = home.services.loop().nanos();
        send(logged.change);
    }

    private void send(Change step) {
        stepCell = StepService.cellOf(step);
        home.ground.send(stepKey(), step, this);
    }

    @Override
    public boolean isWaiting() {
        return home.isCurrent();
    }

    @Override
    public void stepped(StepReply.Result result, long floor) {
        Pending current = requireNonNull(pending);
        switch (result) {
            case ARRIVED -> {
                current.arrived = true;
                home.services.counters().count(MOVES_ACROSS_RANGES);
                send(current.change.toBuilder()
                        .clearArrive()
                        .clearValue()
                        .clearAttributes()
                        .clearPatch()
                        .build());
            }
            case DEPARTED -> {
                current.arrived = true;
                send(Change.newBuilder()
                        .setName(current.change.getName())
                        .setVersion(current.change.getVersion())
                        .setDrop(current.change.getDrop())
                        .build());
            }
            case BELOW_FLOOR -> {
                home.services.counters().count(FLOOR_REFUSALS);
                home.services.clock().observe(floor + 1);
                home.log.renumber(this);
            }
            case DONE -> {
                current.arrived = true;
                home.log.done(place());
                finish(settled != null ? settled : current.result(existed, shortMove));
            }
            // Only a newer leader can have gone further, and it does so only when this change is done.
            default -> home.end();
        }
    }

    private Key stepKey() {
        return name.groundKey(stepCell);
    }

    /** A version names one change of its home. */
    Place place() {
        return Place.newBuilder()
                .setVersion(requireNonNull(pending).change.getVersion())
                .build();
    }

    void finish(WriteResult result) {
        answer(result);
        if (queued != null && !queued.isEmpty() && home.state.resident()) {
            begin(queued.remove());
        } else {
            home.ended(this, queued == null ? List.of() : queued);
        }
    }

    /** The home has another leader or span. */
    void abandon(WriteResult misrouted) {
        answer(
                proposed
                        ? failed(misrouted.getFailure().toBuilder()
                                .setCode(Failure.Code.IN_DOUBT)
                                .build())
                        : misrouted);
        answerQueued(misrouted);
    }

    void giveUpIfStuck(long nowNanos) {
        if (inspection != null
                && nowNanos - waitingNanos > home.services.map().failover().stuckNanos()) {
            WriteResult refusal = failed(Wire.failure(
                    Failure.Code.UNAVAILABLE, home.ground.describeOwner(inspection.key) + " does not answer"));
            inspection = null;
            answerQueued(refusal);
            finish(refusal);
        }
        if (pending != null
                && nowNanos - waitingNanos > home.services.map().failover().stuckNanos()) {
            String cause = home.ground.describeOwner(stepKey()) + " has yet to take an earlier change of this item";
            answer(failed(Wire.failure(Failure.Code.IN_DOUBT, cause)));
            answerQueued(failed(Wire.failure(Failure.Code.UNAVAILABLE, cause)));
        }
    }

    private void answer(WriteResult result) {
        Request answered = request;
        request = null;
        if (answered != null) {
            answered.reply().accept(result);
        }
    }

    private void answerQueued(WriteResult result) {
        while (queued != null && !queued.isEmpty()) {
            queued.remove().reply().accept(result);
        }
    }

    private final class Inspection implements GroundCaller.Sender {
        final Key key;

        Inspection(Key key) {
            this.key = key;
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // this very question
        public boolean isWaiting() {
            return inspection == this && home.isCurrent();
        }

        @Override
        public void recalled(Loan back) {
            inspection = null;
            loan = back;
            recall(key.cell());
        }

        @Override
        public void stepped(StepReply.Result result, long floor) {
            inspection = null;
            verdict = result;
            if (result == StepReply.Result.SUPERSEDED) {
                home.end();
            } else {
                home.log.add(Turn.this);
            }
        }
    }
}
