package dev.meander.server.home.write;

import static dev.meander.server.base.Counters.Event.FLOOR_REFUSALS;
import static dev.meander.server.base.Counters.Event.MOVES_ACROSS_RANGES;
import static dev.meander.server.base.Counters.Event.WRITES_ITEM_BUSY;
import static dev.meander.server.base.Counters.Event.WRITES_REPEATED;
import static dev.meander.server.home.write.HomeLeader.failed;
import static dev.meander.server.home.write.WriteRules.TOO_MANY_FIELDS;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.Increments;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.TooLargeException;
import dev.meander.protocol.Wire;
import dev.meander.protocol.WriteRecord;
import dev.meander.server.base.Overload;
import dev.meander.server.base.ServerStage;
import dev.meander.server.home.admission.Places;
import dev.meander.server.home.admission.Window;
import dev.meander.server.home.link.GroundCaller;
import dev.meander.server.home.link.Inspector;
import dev.meander.server.home.state.HomeRow;
import dev.meander.server.home.state.HomeState.Decision;
import dev.meander.server.home.state.HomeState.Pending;
import dev.meander.server.home.state.KeyReceipt;
import dev.meander.server.home.state.ReceiptLedger.Growth;
import dev.meander.server.home.write.HomeLeader.Request;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import dev.meander.wire.Place;
import dev.meander.wire.StepReply;
import dev.meander.wire.Write;
import dev.meander.wire.WriteResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The write of one name that is in progress, and those that wait for it: check that the ground can take it, ask the ground about any condition on fields, log it,
 * arrive, depart, acknowledge.
 */
final class ItemWrite implements GroundCaller.Sender {
    private static final int MAX_QUEUED_PER_NAME = 1000;

    private final HomeLeader home;
    final ItemName name;
    final long createdNanos;

    private @Nullable ArrayDeque<Request> queued;
    /** Null when nobody waits for the outcome. */
    private @Nullable Request request;

    /** The write as it is to be logged, from when that is known until it is proposed. */
    private @Nullable WriteRecord record;

    /** Null until it is logged. */
    private @Nullable Pending pending;

    long cell;
    /** When its present stage began. */
    private long waitingNanos;

    /** The home had no row for the name, and only this write can give it one. */
    boolean fresh;

    /** As the write found it. */
    private HomeRow row = HomeRow.ABSENT;

    private Growth reserved = Growth.NONE;

    private boolean proposed;
    private boolean existed;
    private boolean departing;
    private boolean metFloor;

    /** The pieces of the shapes that its change stores or discards are in place. */
    private boolean spread;

    /** So are its entries in the indexes of its layer. */
    private boolean entered;

    /** The attributes of the item that the write replaces, if it has found them out. */
    private @Nullable ByteString replaced;

    /** The request that waits to hear whether its ground can take it, or for room there, if any. */
    private @Nullable Request checking;

    private final Places places;

    /** How many such requests have been handed back. Their verdicts still come. */
    private int handedBack;

    /** The question to the ground that the write waits for, if any. */
    private @Nullable Inspection inspection;

    /** The version of the item whose fields the write rests on, or 0. It takes effect only while that is still the item. */
    long inspected;

    /** Whether the item's fields rule the write out. */
    private boolean unmet;

    /** Why, if not by its conditions. */
    private @Nullable Failure objection;

    ItemWrite(HomeLeader home, ItemName name) {
        this.home = home;
        this.createdNanos = home.services.loop().nanos();
        this.name = name;
        this.places = new Places(home.services.loop()::nanos);
    }

    /** Waiting behind this write counts as joining the queue that it is in. */
    void enqueue(Request next) {
        if (queued == null) {
            queued = new ArrayDeque<>();
        }
        Failure refusal = queued.size() >= MAX_QUEUED_PER_NAME
                ? Overload.refuse(
                        home.services.counters(), WRITES_ITEM_BUSY, "too many writes of this item are waiting")
                : pending != null ? null : home.log.admit();
        if (refusal != null) {
            next.reply().accept(failed(refusal));
            return;
        }
        queued.add(next);
        Pending awaited = pending;
        if (awaited != null && !isRepeat(next.write(), home.state().table().get(name))) {
            // It needs that change's ground as much as its own.
            home.ground.check(stepKey(), null, verdict -> {
                if (verdict != null && awaited.equals(pending)) {
                    answerQueued(next, failed(verdict));
                }
            });
        }
    }

    void begin(Request next) {
        request = next;
        proposed = false;
        pending = null;
        departing = false;
        metFloor = false;
        unmet = false;
        objection = null;
        waitingNanos = home.services.loop().nanos();
        if (next.write().getTtlMs() > 0) {
            home.time.await(() -> admit(next), failure -> {
                answerQueued(failed(failure));
                finish(failed(failure));
            });
        } else {
            admit(next);
        }
    }

    private void admit(Request next) {
        Failure refusal = home.log.admit();
        if (refusal != null) {
            refuseSoon(refusal);
            return;
        }
        if (home.state().rows().knows(name)) {
            look(next);
        } else {
            home.fetch(name, known -> {
                if (known && home.isCurrent()) {
                    look(next);
                } else {
                    refuseSoon(home.notLeader());
                }
            });
        }
    }

    /** The name's row is in memory. */
    private void look(Request next) {
        Write write = next.write();
        cell = write.getDelete() || write.getPatch().getKeepPosition()
                ? HomeRow.NOWHERE
                : Geo.cell(write.getLat(), write.getLon());
        row = home.state().table().get(name);
        WriteResult settled = home.keyed.settle(name.layer(), terms().granted(), write, row);
        if (settled != null) {
            // Not at once, or a long queue of repeats would be answered by recursion.
            home.replicas.beforeFlush(() -> home.whenShown(() -> tell(settled)));
            return;
        }
        boolean exists = home.state().isItem(name, row);
        boolean asks = needsInspection(write)
                || mayNameKeptVersion(write)
                || home.indexes.entries.asksFirst(name, write.getDelete());
        inspected = exists && asks ? row.version() : 0;
        replaced = exists || isRepeat(write, row) ? null : ByteString.EMPTY;
        fresh = row.equals(HomeRow.ABSENT);
        if (inspected == 0 && !ShapeWrites.hasZones(write) && isRepeat(write, row)) {
            log(ByteString.EMPTY);
        } else {
            check(row.cell());
        }
    }

    /** A repeat gives the ground no work. To refuse it for the ground's load would leave a saved write in doubt. */
    private boolean isRepeat(Write write, HomeRow known) {
        return home.state().isRepeat(known, write.getClient(), write.getStamp());
    }

    private static boolean needsInspection(Write write) {
        return !write.getWhere().isEmpty()
                || !write.getPatch().getAdd().isEmpty()
                || (ShapeWrites.hasZones(write) && write.getPatch().getKeepPosition())
                || (write.hasPatch() && !write.getAttributes().isEmpty());
    }

    /** A kept version is on the ground, like the fields. */
    private boolean mayNameKeptVersion(Write write) {
        return write.getIfVersion() != 0
                && write.getIfVersion() < row.version()
                && home.state().restoreFence().mayHaveKept(write.getIfVersion());
    }

    /** Fields are on the ground. No other write of the name can come between this look at them and the log, but a drop can. */
    private void inspect(long origin) {
        Write write = write();
        if (ShapeWrites.hasZones(write) && (inspected != 0 || cell != HomeRow.NOWHERE)) {
            judgeZones(origin);
            return;
        }
        if (inspected == 0) {
            log(ByteString.EMPTY);
            return;
        }
        inspection = new Inspection(name.groundKey(origin));
        Change step = Change.newBuilder()
                .setName(write.getName())
                .setArrive(true)
                .setCell(origin)
                .setVersion(inspected)
                .setCheck(write.getWhere())
                .setShowAttributes(!write.getPatch().getAdd().isEmpty()
                        || mayNameKeptVersion(write)
                        || home.indexes.entries.areKept(name))
                .setAttributes(write.hasPatch() ? write.getAttributes() : ByteString.EMPTY)
                .build();
        home.ground.inspect(inspection.key, ChangeRecord.of(step), inspection);
    }

    private void judgeZones(long origin) {
        inspection = new Inspection(name.groundKey(cell == HomeRow.NOWHERE ? origin : cell));
        home.shapes.judge(name, write(), origin, inspection::isWaiting, verdict -> {
            inspection = null;
            rewrite(write().toBuilder().clearInside().clearOutside().build());
            if (verdict == null) {
                inspect(origin);
            } else if (verdict.getCode() == Failure.Code.CONFLICT) {
                unmet = true;
                objection = verdict;
                log(ByteString.EMPTY);
            } else {
                refuseSoon(verdict);
            }
        });
    }

    /** A patch that adds is logged with its sums, so that its steps can be repeated. */
    private void log(ByteString attributes) {
        if (write().getIfVersion() != 0 && write().getIfVersion() == KeptVersions.of(attributes)) {
            rewrite(write().toBuilder().setIfVersion(inspected).build());
        }
        if (!unmet && !write().getPatch().getAdd().isEmpty()) {
            try {
                rewrite(Increments.resolve(write(), attributes));
            } catch (IllegalArgumentException e) {
                unmet = true;
                objection = e instanceof TooLargeException
                        ? TOO_MANY_FIELDS
                        : Wire.failure(Failure.Code.CONFLICT, String.valueOf(e.getMessage()));
            }
        }
        if (unmet) {
            // Even a write that is ruled out is logged: it may be a repeat, and if not it needs a receipt.
            Write.Builder ruledOut = write().toBuilder().setUnmet(true).clearValue();
            if (TOO_MANY_FIELDS.equals(objection) && !ruledOut.getKeyDigest().isEmpty()) {
                ruledOut.setKeyDigest(KeyReceipt.withTooManyFields(ruledOut.getKeyDigest()));
            }
            rewrite(ruledOut.build());
        }
        record = WriteRecord.of(write(), name, cell, inspected, terms().began(write()));
        if (unmet || replaced == null || !home.indexes.entries.areKept(name)) {
            home.log.add(this);
            return;
        }
        checking = request;
        int earlier = handedBack;
        home.indexes.entries.check(record.change(), replaced, refusal -> {
            if (handedBack == earlier) {
                goOn(refusal, () -> home.log.add(this));
            }
        });
    }

    private void rewrite(Write write) {
        request = new Request(name, write, terms(), requireNonNull(request).reply());
    }

    private void goOn(@Nullable Failure refusal, Runnable next) {
        checking = null;
        if (!home.isCurrent()) {
            home.end();
        } else if (refusal == null) {
            next.run();
        } else {
            refuseSoon(refusal);
        }
    }

    /** Once logged a change can only roll forward, so this is the last chance to refuse it. */
    private void check(long origin) {
        Key to = cell == HomeRow.NOWHERE ? null : name.groundKey(cell);
        Key from = origin == HomeRow.NOWHERE ? null : name.groundKey(origin);
        // A patch that keeps the position has no cell of its own.
        boolean leaves = cell != origin && !write().getPatch().getKeepPosition();
        checking = request;
        int earlier = handedBack;
        home.ground.check(to, from, refusal -> {
            if (handedBack != earlier) {
                return;
            }
            Failure failure = refusal == null && from != null && leaves ? home.ground.admitDeparture(from) : refusal;
            if (failure == null && home.isCurrent() && Outlines.isMarked(write().getAttributes())) {
                home.shapes.checkCover(write(), () -> handedBack == earlier, ofCover -> {
                    if (handedBack == earlier) {
                        goOn(ofCover, () -> awaitRoom(to, from));
                    }
                });
                return;
            }
            goOn(failure, () -> awaitRoom(to, from));
        });
    }

    private void awaitRoom(@Nullable Key to, @Nullable Key from) {
        boolean invited = terms().equals(HomeLeader.Terms.NONE);
        if (places.tryTake(invited ? List.of() : windowsOf(to, from))) {
            inspect(row.cell());
        } else {
            checking = request;
            places.await(new Waiting(to, from), terms().deadlineNanos());
        }
    }

    /** The destination's comes first. */
    private List<Window> windowsOf(@Nullable Key to, @Nullable Key from) {
        List<Window> windows = new ArrayList<>(3);
        Window destination = home.ground.windowOf(to);
        Window origin = home.ground.windowOf(from);
        if (destination != null) {
            windows.add(destination);
        }
        if (origin != null && !origin.equals(destination)) {
            windows.add(origin);
        }
        windows.add(home.log.window);
        return windows;
    }

    /** Its client is about to give up, and would not know that a write which waits unlogged for the ground has had no effect. */
    void handBack(Request hurried, WriteResult result) {
        if (checking != null && hurried.reply().equals(checking.reply())) {
            handedBack++;
            checking = null;
            finish(result);
        } else if (checking != null || inspection != null || pending != null) {
            answerQueued(hurried, result);
        }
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

    /** Until the write ends. Says why not, if there is no room. */
    @Nullable
    Failure reserveReceipt() {
        Growth growth = home.state()
                .ledger()
                .growth(row, record(), home.services.clock().now());
        Failure refusal = home.receipts.reserve(name.layer(), terms().granted(), growth);
        reserved = refusal == null ? growth : Growth.NONE;
        return refusal != null ? refusal : home.keyed.reserve(name.layer(), terms().granted(), write(), row);
    }

    /** The write goes into an entry, and from then on may take effect. */
    WriteRecord propose() {
        passed(ServerStage.HOME_QUEUE);
        proposed = true;
        WriteRecord logged = record();
        record = null;
        return logged;
    }

    WriteRecord record() {
        return requireNonNull(record);
    }

    private HomeLeader.Terms terms() {
        return requireNonNull(request).terms();
    }

    Write write() {
        return requireNonNull(request).write();
    }

    void logged(Decision decision) {
        passed(ServerStage.HOME_COMMIT);
        places.done(home.log.window, waitingNanos);
        existed = decision.existed();
        if (decision.pending() != null) {
            drive(decision.pending());
        } else {
            home.services.counters().add(WRITES_REPEATED, decision.repeated() ? 1 : 0);
            WriteResult result = decision.result();
            boolean conflict = result.getFailure().getCode() == Failure.Code.CONFLICT;
            WriteResult told = conflict && objection != null
                    ? result.toBuilder().setFailure(objection).build()
                    : result;
            // No ground has a trace of it, and without its receipt a duplicate could yet take effect.
            home.whenShown(() -> tell(told));
        }
    }

    /** The home may have split meanwhile, so that the next write of this name is no longer its own. */
    private void tell(WriteResult result) {
        if (home.isCurrent()) {
            finish(result);
        } else {
            answer(result);
            home.end();
        }
    }

    void drive(Pending logged) {
        pending = logged;
        proposed = true;
        waitingNanos = home.services.loop().nanos();
        spread = false;
        entered = false;
        ByteString old = logged.change.isFresh() ? ByteString.EMPTY : replaced;
        if (old != null && home.indexes.entries.areKept(name)) {
            differs(old);
        } else {
            proceed();
        }
    }

    @Override
    public void differs(ByteString attributes) {
        home.indexes.entries.write(requireNonNull(pending).change, attributes, () -> {
            entered = true;
            proceed();
        });
    }

    private void proceed() {
        if (!spread && requireNonNull(pending).change.hasOutline()) {
            spreadFirst();
        } else {
            sendStep();
        }
    }

    private void spreadFirst() {
        home.shapes.spread(requireNonNull(pending).change, () -> {
            spread = true;
            sendStep();
        });
    }

    private void sendStep() {
        ChangeRecord change = requireNonNull(pending).change;
        ChangeRecord step = departing ? change.departure() : change;
        step = spread ? step.spread() : step;
        home.ground.send(stepKey(), entered ? step : home.indexes.entries.guarded(step, change), this);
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
                departing = true;
                places.doneInFirst(home.services.loop().nanos());
                home.services.counters().count(MOVES_ACROSS_RANGES);
                sendStep();
            }
            case HAS_SHAPE -> spreadFirst();
            case BELOW_FLOOR -> {
                home.services.counters().count(FLOOR_REFUSALS);
                home.services.clock().observe(floor + 1);
                if (metFloor) {
                    home.overtaken.add(this);
                }
                metFloor = true;
                home.log.renumber(this);
            }
            case DONE -> {
                current.arrived = true;
                if (metFloor) {
                    home.overtaken.remove(this);
                }
                passed(ServerStage.HOME_STEPS);
                places.doneInAll(waitingNanos);
                home.log.done(current.change.version());
                WriteResult saved = current.result(existed);
                finish(
                        request == null || write().getFieldsAfter().isEmpty()
                                ? saved
                                : saved.toBuilder()
                                        .setFieldsAfter(write().getFieldsAfter())
                                        .build());
            }
            // Only a newer leader can have gone further, and it does so only when this change is done.
            default -> home.end();
        }
    }

    private void passed(ServerStage stage) {
        long now = home.services.loop().nanos();
        home.services.counters().stages.record(stage, now - waitingNanos);
        waitingNanos = now;
    }

    private Key stepKey() {
        ChangeRecord change = requireNonNull(pending).change;
        return name.groundKey(departing ? change.origin() : change.firstCell());
    }

    /** A version names one change of its home. */
    Place place() {
        return Place.newBuilder()
                .setVersion(requireNonNull(pending).change.version())
                .build();
    }

    void finish(WriteResult result) {
        answer(result);
        if (queued != null && !queued.isEmpty()) {
            begin(queued.remove());
        } else {
            home.ended(this);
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

    void refuseIfInspecting(Failure failure) {
        if (inspection != null) {
            inspection = null;
            answerQueued(failed(failure));
            finish(failed(failure));
        }
    }

    void tick(long nowNanos) {
        if (pending != null) {
            places.leaveIfLate(nowNanos);
        }
        if (inspection != null
                && nowNanos - waitingNanos > home.services.map().failover().stuckNanos()) {
            refuseIfInspecting(Wire.failure(
                    Failure.Code.UNAVAILABLE, home.ground.describeOwner(inspection.key) + " does not answer"));
        }
        if (pending != null
                && nowNanos - waitingNanos > home.services.map().failover().stuckNanos()) {
            String cause = home.ground.describeOwner(stepKey()) + " has yet to take an earlier change of this item";
            answer(failed(Wire.failure(Failure.Code.IN_DOUBT, cause)));
            answerQueued(failed(Wire.failure(Failure.Code.UNAVAILABLE, cause)));
        }
    }

    private void answer(WriteResult result) {
        places.clear();
        home.receipts.release(reserved);
        reserved = Growth.NONE;
        Request answered = request;
        request = null;
        record = null;
        if (answered != null) {
            answered.reply().accept(result);
        }
    }

    private void answerQueued(Request one, WriteResult result) {
        if (queued != null && queued.removeLastOccurrence(one)) {
            one.reply().accept(result);
        }
    }

    private void answerQueued(WriteResult result) {
        while (queued != null && !queued.isEmpty()) {
            queued.remove().reply().accept(result);
        }
    }

    private final class Waiting implements Places.Applicant {
        private final int earlier = handedBack;
        private final @Nullable Key to;
        private final @Nullable Key from;

        Waiting(@Nullable Key to, @Nullable Key from) {
            this.to = to;
            this.from = from;
        }

        @Override
        public List<Window> windows() {
            return windowsOf(to, from);
        }

        @Override
        public boolean isWaiting() {
            return handedBack == earlier && home.isCurrent();
        }

        @Override
        public void decided(@Nullable Failure refusal) {
            if (handedBack == earlier) {
                goOn(refusal, () -> inspect(row.cell()));
            }
        }
    }

    private final class Inspection implements Inspector {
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
        public void stepped(StepReply.Result result, long floor) {
            answered(result, ByteString.EMPTY);
        }

        @Override
        public void shown(ByteString attributes) {
            replaced = attributes;
            answered(StepReply.Result.DONE, attributes);
        }

        private void answered(StepReply.Result result, ByteString attributes) {
            inspection = null;
            if (home.state().isDropped(name, inspected)) {
                // What a dropped item held says nothing about a write that finds no item.
                log(ByteString.EMPTY);
            } else if (result == StepReply.Result.SUPERSEDED) {
                home.end();
            } else {
                unmet = result != StepReply.Result.DONE;
                objection = result == StepReply.Result.TOO_MANY_FIELDS ? TOO_MANY_FIELDS : null;
                log(attributes);
            }
        }
    }
}
