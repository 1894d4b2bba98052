package dev.meander.server.home;

import static dev.meander.server.base.Counters.Event.CHANGES_RESUMED;
import static dev.meander.server.base.Counters.Event.FLOOR_REFUSALS;
import static dev.meander.server.base.Counters.Event.MOVES_ACROSS_RANGES;
import static dev.meander.server.base.Counters.Event.WRITES_REPEATED;
import static java.util.Objects.requireNonNull;

import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.home.HomeState.Decision;
import dev.meander.server.home.HomeState.Pending;
import dev.meander.server.range.Leadership;
import dev.meander.server.range.Replica;
import dev.meander.server.range.Replicas;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.Place;
import dev.meander.wire.StepReply;
import dev.meander.wire.Write;
import dev.meander.wire.WriteResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the writes of one home, one at a time for each name: check that the ground can take it, log it, arrive, depart,
 * acknowledge. It lasts for one term and one span; its successor finishes whatever the log says is pending.
 */
final class HomeLeader {
    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int MAX_QUEUED_PER_NAME = 1000;
    /** Longer than an election and a lease together, which is the most that one failure costs a change. */
    private static final long STUCK_NANOS = 4_500_000_000L;

    private static final long QUIET_NANOS = 1_000_000_000L;

    record Request(ItemName name, Write write, Consumer<WriteResult> reply) {}

    private final Services services;
    private final Replicas replicas;
    private final GroundCaller ground;
    private final Replica replica;
    private final Leadership leadership;
    private final HomeState state;
    private final Span span;
    /** A predecessor in the same term may have proposed up to here. */
    private final long inheritedIndex;

    /** Oldest first. */
    private final Map<ItemName, Turn> turns = new LinkedHashMap<>();

    private final ArrayDeque<Request> early = new ArrayDeque<>();
    private final List<Place> done = new ArrayList<>();
    private List<Turn> toRenumber = new ArrayList<>();
    private List<Turn> toLog = new ArrayList<>();
    private int toLogBytes;
    private long proposedNanos;
    private boolean flushDue;
    private boolean resumed;
    private boolean ended;

    HomeLeader(Services services, Replicas replicas, GroundCaller ground, Replica replica, Leadership leadership) {
        this.services = services;
        this.replicas = replicas;
        this.ground = ground;
        this.replica = replica;
        this.leadership = leadership;
        this.state = (HomeState) replica.state();
        this.span = replica.span();
        this.inheritedIndex = leadership.lastIndex();
    }

    @SuppressWarnings("ReferenceEquality") // the very same term
    boolean isCurrent() {
        return !ended
                && replica.leadership().orElse(null) == leadership
                && replica.span().equals(span);
    }

    void submit(Request request) {
        if (!early.isEmpty() || !isReady()) {
            early.add(request);
            return;
        }
        Turn turn = turns.get(request.name);
        if (turn == null) {
            turn = new Turn(request.name);
            turns.put(request.name, turn);
            turn.begin(request);
        } else {
            turn.enqueue(request);
        }
    }

    /** Takes up what had to wait for the log or for the rows. */
    void proceed() {
        if (!resumed && replica.applied() >= inheritedIndex) {
            resumed = true;
            services.clock().observe(state.highestVersion());
            state.pending().forEach(pending -> {
                services.counters().count(CHANGES_RESUMED);
                Turn turn = new Turn(pending.name);
                turns.put(pending.name, turn);
                turn.drive(pending);
            });
        }
        if (!early.isEmpty() && isReady()) {
            List<Request> waiting = List.copyOf(early);
            early.clear();
            waiting.forEach(this::submit);
        }
    }

    /** Hands each write that slow ground is keeping waiting to {@code held}. */
    void tick(long nowNanos, Consumer<Request> held) {
        proceed();
        if (!toRenumber.isEmpty() || nowNanos - proposedNanos > QUIET_NANOS) {
            flush();
        }
        List<Turn> old = turns.values().stream()
                .takeWhile(turn -> nowNanos - turn.createdNanos > GroundPace.LATE_NANOS)
                .toList();
        for (Turn turn : old) {
            turn.giveUpIfStuck(nowNanos);
            turn.reportIfHeld(nowNanos, held);
        }
    }

    void end() {
        if (ended) {
            return;
        }
        ended = true;
        WriteResult misrouted = failed(replica.notLeader());
        early.forEach(request -> request.reply.accept(misrouted));
        for (Turn turn : turns.values()) {
            turn.answer(
                    turn.proposed
                            ? failed(replica.notLeader().toBuilder()
                                    .setCode(Failure.Code.IN_DOUBT)
                                    .build())
                            : misrouted);
            turn.answerQueued(misrouted);
        }
    }

    private boolean isReady() {
        return resumed && replica.use(services.loop().nanos());
    }

    private void flushSoon() {
        if (!flushDue) {
            flushDue = true;
            replicas.beforeFlush(this::flush);
        }
    }

    /** Changes that are done ride along with the next writes, and get an entry of their own only if none come. */
    private void flush() {
        flushDue = false;
        if (!isCurrent() || (done.isEmpty() && toLog.isEmpty() && toRenumber.isEmpty())) {
            return;
        }
        List<Turn> writes = toLog;
        toLog = new ArrayList<>();
        toLogBytes = 0;
        Failure obstacle = leadership.obstacle();
        if (obstacle != null) {
            writes.forEach(turn -> turn.finish(failed(obstacle)));
            return;
        }
        List<Turn> again = toRenumber;
        toRenumber = new ArrayList<>();
        proposedNanos = services.loop().nanos();
        HomeBatch.Builder batch =
                HomeBatch.newBuilder().setClock(services.clock().now()).addAllDone(done);
        done.clear();
        again.forEach(turn -> batch.addAgain(turn.place()));
        batch.setFresh(writes.stream().allMatch(turn -> turn.fresh));
        for (Turn turn : writes) {
            turn.proposed = true;
            batch.addWrites(requireNonNull(turn.request).write).addCells(turn.cell);
            leadership.recordWrite(turn.name.homeKey());
        }
        Command command = Command.newBuilder().setHome(batch).build();
        if (!leadership.propose(
                command, result -> logged(again, writes, (Decision[]) requireNonNull(result)), this::end)) {
            end();
        }
    }

    private void logged(List<Turn> again, List<Turn> writes, Decision[] decisions) {
        if (!isCurrent()) {
            end();
            return;
        }
        services.clock().observe(state.highestVersion());
        int next = 0;
        for (Turn turn : again) {
            turn.drive(requireNonNull(decisions[next++].pending(), "a pending change has vanished"));
        }
        for (Turn turn : writes) {
            Decision decision = decisions[next++];
            turn.existed = decision.existed();
            if (decision.pending() != null) {
                turn.drive(decision.pending());
            } else {
                services.counters().add(WRITES_REPEATED, decision.repeated() ? 1 : 0);
                turn.finish(decision.result());
            }
        }
    }

    static WriteResult failed(Failure failure) {
        return WriteResult.newBuilder().setFailure(failure).build();
    }

    /** The write of one name that is in progress, and those that wait for it. */
    private final class Turn implements GroundCaller.Sender {
        final ItemName name;
        final long createdNanos = services.loop().nanos();

        @Nullable
        ArrayDeque<Request> queued;
        /** Null when nobody waits for the outcome. */
        @Nullable
        Request request;

        /** Null until it is logged. */
        @Nullable
        Pending pending;

        long cell;
        /** When it began, and later when it went to the ground. */
        long waitingNanos;

        /** The home had no row for the name, and only this turn can give it one. */
        boolean fresh;

        boolean proposed;
        boolean existed;
        boolean departing;

        Turn(ItemName name) {
            this.name = name;
        }

        void enqueue(Request next) {
            if (queued == null) {
                queued = new ArrayDeque<>();
            }
            if (queued.size() < MAX_QUEUED_PER_NAME && (!isHeld(services.loop().nanos()) || ground.hasRoomForLate())) {
                queued.add(next);
            } else {
                next.reply.accept(
                        failed(Wire.failure(Failure.Code.OVERLOADED, "too many writes of this item are waiting")));
            }
        }

        void begin(Request next) {
            request = next;
            proposed = false;
            pending = null;
            departing = false;
            waitingNanos = services.loop().nanos();
            Write write = next.write;
            cell = write.getDelete() ? HomeRow.NOWHERE : Geo.cell(write.getLat(), write.getLon());
            long origin = state.table().cell(name);
            fresh = origin == HomeRow.NOWHERE && !state.table().has(name);
            check(cell, () -> check(origin, this::log));
        }

        /** Once logged a change can only roll forward, so this is the last chance to refuse it. */
        void check(long groundCell, Runnable then) {
            if (groundCell == HomeRow.NOWHERE) {
                then.run();
                return;
            }
            ground.check(name.groundKey(groundCell), failure -> {
                if (!isCurrent()) {
                    end();
                } else if (failure == null) {
                    then.run();
                } else {
                    // Not at once, or a long queue for this name would be refused by recursion.
                    replicas.beforeFlush(() -> refuse(failure));
                }
            });
        }

        void refuse(Failure failure) {
            if (isCurrent()) {
                finish(failed(failure));
            } else {
                end();
            }
        }

        void log() {
            toLog.add(this);
            toLogBytes += requireNonNull(request).write.getSerializedSize();
            if (toLogBytes > MAX_BATCH_BYTES) {
                flush();
            } else {
                flushSoon();
            }
        }

        void drive(Pending logged) {
            pending = logged;
            proposed = true;
            waitingNanos = services.loop().nanos();
            ground.send(stepKey(), logged.change, this);
        }

        @Override
        public boolean isWaiting() {
            return isCurrent();
        }

        @Override
        public void stepped(StepReply.Result result, long floor) {
            Pending current = requireNonNull(pending);
            switch (result) {
                case ARRIVED -> {
                    current.arrived = true;
                    departing = true;
                    services.counters().count(MOVES_ACROSS_RANGES);
                    ground.send(
                            stepKey(),
                            current.change.toBuilder()
                                    .clearArrive()
                                    .clearValue()
                                    .build(),
                            this);
                }
                case BELOW_FLOOR -> {
                    services.counters().count(FLOOR_REFUSALS);
                    services.clock().observe(floor + 1);
                    toRenumber.add(this);
                    flushSoon();
                }
                case DONE -> {
                    current.arrived = true;
                    done.add(place());
                    finish(current.result(existed));
                }
                // Only a newer leader can have gone further, and it does so only when this change is done.
                default -> end();
            }
        }

        Key stepKey() {
            Change change = requireNonNull(pending).change;
            return name.groundKey(change.getArrive() && !departing ? change.getCell() : change.getOrigin());
        }

        Place place() {
            return Place.newBuilder()
                    .setName(name.toWire())
                    .setVersion(requireNonNull(pending).change.getVersion())
                    .build();
        }

        void finish(WriteResult result) {
            answer(result);
            Request next = queued == null ? null : queued.poll();
            if (next != null && state.resident()) {
                begin(next);
                return;
            }
            turns.remove(name);
            if (next != null) {
                early.add(next);
                early.addAll(requireNonNull(queued));
            }
        }

        void giveUpIfStuck(long nowNanos) {
            if (pending != null && nowNanos - waitingNanos > STUCK_NANOS) {
                String cause = ground.describeOwner(stepKey()) + " has yet to take an earlier change of this item";
                answer(failed(Wire.failure(Failure.Code.IN_DOUBT, cause)));
                answerQueued(failed(Wire.failure(Failure.Code.UNAVAILABLE, cause)));
            }
        }

        boolean isHeld(long nowNanos) {
            return nowNanos - waitingNanos > GroundPace.LATE_NANOS && (pending != null || !proposed);
        }

        void reportIfHeld(long nowNanos, Consumer<Request> held) {
            if (isHeld(nowNanos)) {
                if (request != null) {
                    held.accept(request);
                }
                if (queued != null) {
                    queued.forEach(held);
                }
            }
        }

        void answer(WriteResult result) {
            Request answered = request;
            request = null;
            if (answered != null) {
                answered.reply.accept(result);
            }
        }

        void answerQueued(WriteResult result) {
            while (queued != null && !queued.isEmpty()) {
                queued.remove().reply.accept(result);
            }
        }
    }
}
