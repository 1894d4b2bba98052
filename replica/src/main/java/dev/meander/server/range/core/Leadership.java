package dev.meander.server.range.core;

import static com.google.common.base.Preconditions.checkState;
import static dev.meander.server.base.Counters.Event.LEASES_WAITED_OUT;
import static dev.meander.server.base.Counters.Event.READERS_DROPPED;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.raft.Steady;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.server.lease.LeaseGrantor;
import dev.meander.server.range.history.HistoryLeader;
import dev.meander.server.range.schedule.ProposalBatcher;
import dev.meander.server.range.state.PostRestartRetention;
import dev.meander.server.range.state.Retention;
import dev.meander.server.reconfig.Action;
import dev.meander.server.reconfig.Barriers;
import dev.meander.server.reconfig.RangeMerge;
import dev.meander.server.reconfig.RangeSplit;
import dev.meander.server.reconfig.Reconfiguration;
import dev.meander.server.reconfig.ReplicaMove;
import dev.meander.server.transport.Peers;
import dev.meander.wire.Command;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Failure;
import dev.meander.wire.Grant;
import dev.meander.wire.Members;
import dev.meander.wire.MergeSignal;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ReaderReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's term as leader: its proposals until they are complete, and the duties that only a leader has. */
public final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
    /** Time for callers to find a new leader and be answered, before an order makes it hand over again. */
    private static final long MIN_TENURE_NANOS = 250_000_000;

    /** Two servers that are cut off together answer queries until they hand over, and a client takes some seconds to find its way to them. */
    private static final int LONG_SILENCE_TICKS = 35;

    /** Some 40,000 notes. */
    private static final long MAX_MERGED_NOTE_BYTES = 4 << 20;

    /** Takes the result of a proposal that is complete. */
    public interface Outcome extends Consumer<@Nullable Object> {
        /** Sees the result as soon as there is one, which may be long before. */
        void applied(@Nullable Object result);
    }

    private static final class Proposal {
        final long index;
        final Command command;
        final Consumer<@Nullable Object> complete;
        final Runnable lost;

        @Nullable
        Object result;

        Proposal(long index, Command command, Consumer<@Nullable Object> complete, Runnable lost) {
            this.index = index;
            this.command = command;
            this.complete = complete;
            this.lost = lost;
        }
    }

    public final SplitPolicy splitPolicy;
    public final HistoryLeader history;
    final LeaseGrantor grantor;

    private final Replica replica;
    private final ReplicaHost host;
    private final Raft raft;
    private final Services services;
    private final Peers peers;
    private final ReplicaHost.Store store;
    private final ProposalBatcher batcher;
    private final Reconfigurer reconfigurer;
    private final Retention retention;
    private final PostRestartRetention postRestartRetention;
    private final ArrayDeque<Proposal> unapplied = new ArrayDeque<>();
    private final ArrayDeque<Proposal> incomplete = new ArrayDeque<>();
    /** For the next entry: the most that has been said of each disk. */
    private final List<DiskProgress> hearsay = new ArrayList<>(0);

    /** When each voter last turned down an offer of the lead. */
    private final Map<Long, Long> declinedNanos = new TreeMap<>();

    private final Freeze freeze;
    private final long beganNanos;
    private OptionalLong orderedSuccessor = OptionalLong.empty();
    private long unappliedBytes;
    private long proposedNanos;

    /** The range and its peers were no obstacle while this lasted, which it does for a tick at most. */
    private @Nullable Steady unobstructed;
    /** The last entry that changes the descriptor. One is proposed only when the one before it has been applied. */
    private long reshapeIndex;

    /** What was committed at the last tick, and at the one before. */
    private long tickedCommit;

    private long earlierCommit;

    private long reviewedGeneration;
    private boolean reviewDue;

    /** Its server has wanted to give up its leads, and this one had a successor. */
    private boolean offered;

    Leadership(Replica replica, ReplicaHost.Parts parts, long electedNanos) {
        this.replica = replica;
        this.host = parts.host();
        this.raft = replica.raft();
        this.beganNanos = electedNanos;
        this.services = parts.services();
        this.peers = parts.peers();
        this.store = parts.store();
        this.batcher = parts.batcher();
        this.grantor = new LeaseGrantor(
                replica, replica.quiescence, new GrantingLeader(), services.loop()::nanos, electedNanos);
        this.reconfigurer = new Reconfigurer(replica, services, peers::canLead, parts.host()::neighbour);
        this.splitPolicy = parts.host().newSplitPolicy(replica);
        this.freeze = new Freeze(replica, services.loop());
        this.history = new HistoryLeader(replica, new RecordedRange(), services);
        this.postRestartRetention = parts.postRestartRetention();
        this.retention = new Retention(replica, replica.state(), this::forget);
    }

    /** Why no write should be proposed now, or null. */
    public @Nullable Failure obstacle() {
        if (unobstructed != null
                && !unobstructed.hasEnded()
                && store.hasRoom()
                && host.mayWrite(replica)
                && replica.account.mayPropose(unappliedBytes)) {
            return null;
        }
        Failure obstacle = findObstacle();
        unobstructed = obstacle == null ? raft.steady() : null;
        return obstacle;
    }

    private @Nullable Failure findObstacle() {
        if (!replica.replicated()) {
            return refusal(Failure.Code.UNAVAILABLE, "too_few_replicas", "has too few replicas to take writes");
        }
        if (Barriers.markOf(replica.descriptor()) != 0) {
            return whyPaused();
        }
        if (!store.hasRoom() || !majorityHasRoom()) {
            return refusal(Failure.Code.UNAVAILABLE, "disk_full", "takes no writes while its disks are full");
        }
        return obstacleBesideRoom();
    }

    /** Why no new write or drop may begin, or null. Those that have begun go on until there is an {@link #obstacle}. */
    public @Nullable Failure whyPaused() {
        return Barriers.whyPaused(replica.descriptor());
    }

    /** For the steps of a recovery, which may use the reserve: writes are refused everywhere until they are taken. */
    public @Nullable Failure obstacleBesideRoom() {
        if (raft.transferring() || !raft.hasQuorum() || freeze.isOn() || replica.isQuarantined()) {
            return replica.notLeader();
        }
        if (!raft.hasQuorumOf(member -> !peers.logHangs(Ids.nodeOf(member)))) {
            return refusal(Failure.Code.UNAVAILABLE, Wire.NO_MAJORITY, "has no majority whose disks are working");
        }
        if (!host.mayWrite(replica)) {
            return refusal(
                    Failure.Code.UNAVAILABLE,
                    Wire.NO_MAJORITY,
                    "takes no writes while its leader reaches no more than half of the servers");
        }
        if (!replica.account.mayPropose(unappliedBytes)) {
            return refusal(
                    Failure.Code.OVERLOADED, "range_overloaded", "has too many writes in progress (range_overloaded)");
        }
        return null;
    }

    private Failure refusal(Failure.Code code, String cause, String reason) {
        return Wire.failure(code, cause, "range " + replica.id() + " " + reason);
    }

    /** The member's disk has refused a copy of the range. If that is a move's learner, the move is given up. */
    public void copyDoesNotFit(long member) {
        reconfigurer.copyDoesNotFit(member);
        replica.wake();
    }

    /** If a merge is about to end, keeps the task until then and returns true. */
    public boolean holdWhileFrozen(Runnable retry) {
        return freeze.hold(retry);
    }

    /**
     * Logs the command. Unless this returns false, one callback runs later: {@code complete} with the result of
     * applying it, or {@code lost} when this leader will never know. A frozen range logs only a new description, such as its thaw.
     */
    public boolean propose(Command unmarked, Consumer<@Nullable Object> complete, Runnable lost) {
        if (history.isTooEarlyFor(unmarked) || (freeze.isOn() && !unmarked.hasRedescribe())) {
            return false;
        }
        Command command = history.mark(unmarked);
        ByteString bytes = command.toByteString();
        List<DiskProgress> disks = List.copyOf(hearsay);
        long streamed = command.hasSteps() || command.hasHome() ? replica.leading.propose(bytes, disks) : 0;
        long index = streamed != 0 ? streamed : raft.propose(bytes, disks);
        if (index != 0) {
            hearsay.clear();
            history.proposed(command, index);
            unapplied.add(new Proposal(index, command, complete, lost));
            unappliedBytes += command.getSerializedSize();
            replica.account.addProposed(command.getSerializedSize());
            long now = services.loop().nanos();
            batcher.proposed(now - proposedNanos);
            proposedNanos = now;
            if (streamed == 0) {
                replica.wake();
            }
        }
        return index != 0;
    }

    /** Has the next entry say how far these disks had got, since it may rest on what they hold. */
    public void addHearsay(List<DiskProgress> disks) {
        for (DiskProgress disk : disks) {
            // The batch that carries the entry says that of this disk.
            if (disk.getNode() != services.node()) {
                addHearsay(disk);
            }
        }
    }

    private void addHearsay(DiskProgress disk) {
        for (int i = 0; i < hearsay.size(); i++) {
            if (hearsay.get(i).getNode() == disk.getNode()) {
                hearsay.set(i, hearsay.get(i).getSyncs() >= disk.getSyncs() ? hearsay.get(i) : disk);
                return;
            }
        }
        hearsay.add(disk);
    }

    /** Runs {@code confirmed} once a majority has shown that the applied state is at least as new as this call. */
    public void confirm(Runnable confirmed, Runnable lost) {
        replica.confirmLead(confirmed, lost);
    }

    public long lastIndex() {
        return raft.lastIndex();
    }

    public void recordWrite(Key key) {
        splitPolicy.recordWrite(key);
    }

    public void execute(Order order) {
        if (!(order.hasLead() ? isSteady() : mayRebalance())) {
            return;
        }
        switch (order.getActionCase()) {
            case MOVE -> take(reconfigurer.beginMove(order.getMove()));
            case SPLIT -> split(keysFor(order.getSplit()));
            case MERGE ->
                take(hasManyNotes(order.getMerge()) ? Action.WAIT : reconfigurer.beginMerge(order.getMerge()));
            case LEAD -> {
                orderedSuccessor = OptionalLong.of(order.getLead());
                handOverIfOrdered(services.loop().nanos());
            }
            case ACTION_NOT_SET -> {}
        }
    }

    /** A crowd that has left may return, and splitting its ground again would copy all its notes in one task. */
    private boolean hasManyNotes(long rightId) {
        Replica right = host.neighbour(rightId);
        return right != null && replica.state().noteBytes() + right.state().noteBytes() > MAX_MERGED_NOTE_BYTES;
    }

    private void handOverIfOrdered(long nowNanos) {
        if (orderedSuccessor.isPresent() && nowNanos - beganNanos >= MIN_TENURE_NANOS) {
            if (isSteady() && !peers.isLoading(orderedSuccessor.getAsLong())) {
                handOver(orderedSuccessor.getAsLong());
            }
            orderedSuccessor = OptionalLong.empty();
        }
    }

    /** Hands leadership to the given node or, for 0, to the best other voter. False if there is none. */
    boolean handOver(long node) {
        return !waitsForReader() && handOver(node, replica.descriptor().getLeaving());
    }

    /** A successor would begin the wait for that reader's lease all over again. */
    private boolean waitsForReader() {
        return hasDepartingReader() && !peers.shouldHandOver();
    }

    private boolean handOver(long node, long passedOver) {
        long best = 0;
        for (long voter : replica.descriptor().getMembers().getVotersList()) {
            boolean fit = voter != replica.self()
                    && voter != passedOver
                    && (node == 0 || Ids.nodeOf(voter) == node)
                    && raft.isActive(voter)
                    // Writes stand still while a successor catches up, which a mere order is not worth.
                    && (node == 0 || raft.match(voter) >= earlierCommit)
                    && !raft.needsSnapshot(voter)
                    && peers.canLead(Ids.nodeOf(voter));
            if (fit && (best == 0 || isBetterSuccessor(voter, best))) {
                best = voter;
            }
        }
        if (best != 0 && !raft.transferring()) {
            raft.transferTo(best);
            replica.wake();
        }
        return best != 0;
    }

    /** The voter cannot serve, and may never be able to while this range waits for it. */
    public void declinedBy(long voter) {
        declinedNanos.put(voter, services.loop().nanos());
    }

    /** An offer stops the writes. A move can wait, so it makes none while all whom it could ask have just declined. */
    private void handOverToLeave() {
        long since = services.loop().nanos() - services.map().failover().electionNanos();
        if (replica.descriptor().getMembers().getVotersList().stream()
                .filter(voter -> voter != replica.self() && raft.isActive(voter) && peers.canLead(Ids.nodeOf(voter)))
                .anyMatch(voter -> lastDecline(voter) < since)) {
            handOver(0);
        }
    }

    private long lastDecline(long voter) {
        return declinedNanos.getOrDefault(voter, Long.MIN_VALUE);
    }

    /**
     * Those that have declined come last, in turn. A range that is moving goes to its newest member, as the older ones may be the
     * next to leave.
     */
    private boolean isBetterSuccessor(long voter, long other) {
        if (lastDecline(voter) != lastDecline(other)) {
            return lastDecline(voter) < lastDecline(other);
        }
        return replica.descriptor().getLeaving() == replica.self()
                ? ReplicaMove.joinedAt(voter) > ReplicaMove.joinedAt(other)
                : raft.match(voter) > raft.match(other);
    }

    private boolean hasLongSilentReader() {
        return replica.descriptor().getReadersList().stream()
                .anyMatch(reader -> peers.silentTicks(Ids.nodeOf(reader)) > LONG_SILENCE_TICKS);
    }

    /** One whose lease is being waited out, as its server is silent or about to stop. */
    private boolean hasDepartingReader() {
        return replica.descriptor().getReadersList().stream()
                .map(Ids::nodeOf)
                .anyMatch(node -> peers.isOverdue(node) || peers.isStopping(node));
    }

    /** Whether a change of the descriptor may be proposed. */
    public boolean mayReshape() {
        return replica.applied() >= reshapeIndex && !raft.transferring();
    }

    /** Whether a move, split or merge may begin. */
    private boolean mayRebalance() {
        return isSteady() && !Barriers.isInForce(replica.descriptor());
    }

    /** Whether no change of the descriptor is under way. */
    boolean isSteady() {
        return mayReshape() && Reconfiguration.isSteady(replica.descriptor());
    }

    void take(Action action) {
        checkState(mayReshape() || action instanceof Action.Wait, "range %s has a change under way", replica.id());
        switch (action) {
            case Action.Wait _ -> {}
            case Action.HandOver _ -> handOverToLeave();
            case Action.Signal(MergeSignal signal) ->
                RangeMerge.nodes(replica.descriptor())
                        .forEach(node -> peers.to(node).addMerges(signal));
            case Action.Propose(Command command) -> reshape(command);
            case Action.ChangeMembers _ when isJointUnknownToAReader() -> {}
            case Action.ChangeMembers(Members members) -> {
                replica.quiescence.endEpochs();
                reshapeIndex = Math.max(reshapeIndex, raft.proposeMembers(members));
                replica.wake();
            }
        }
    }

    /** Such a reader names the old voters as witnesses of its lease, so they must have their say until it has run out. */
    private boolean isJointUnknownToAReader() {
        return replica.descriptor().getMembers().getOldVotersCount() > 0
                && grantor.complete() < Math.max(reshapeIndex, raft.termStart());
    }

    private void reshape(Command command) {
        // A standing grant would outlive the descriptor that it was made for.
        replica.quiescence.endEpochs();
        // A member that joins must know an old copy of the others' disks, which would not know of it.
        if (replica.descriptor().getJoining() != 0) {
            addHearsay(host.progressOfVoters(replica));
        }
        if (propose(command, result -> {}, () -> {})) {
            reshapeIndex = raft.lastIndex();
            if (command.getRedescribe().getFrozenInto() != 0) {
                freeze.proposed(reshapeIndex);
            }
        }
    }

    public void receive(MergeSignal signal, long sender) {
        if (signal.getKind() != MergeSignal.Kind.FROZEN) {
            take(mayReshape() ? reconfigurer.answer(signal) : Action.WAIT);
        } else if (reconfigurer.frozenOn(sender, signal)) {
            reviewDue = true;
            replica.wake();
        }
    }

    /** The reader has applied the log so far, in this term. */
    public void appliedBy(long reader, long index) {
        grantor.appliedBy(reader, index);
        replica.nudge();
    }

    public void receive(ReaderReport report) {
        grantor.receive(report);
        reviewDue |= report.getReleasedAt() != 0
                || (report.getTicket() != 0
                        && !replica.descriptor().getReadersList().contains(report.getFrom()));
        replica.wake();
    }

    /** Never behind a merge, which brings in marks that were counted elsewhere, nor in a range that is being absorbed. A full disk needs it most. */
    private boolean forget(long mark) {
        return mayReshape()
                && replica.replicated()
                && obstacleBesideRoom() == null
                && (replica.kind() != RangeKind.GROUND || postRestartRetention.isOver())
                && propose(Command.newBuilder().setForget(mark).build(), result -> {}, () -> {});
    }

    double readMicros() {
        return grantor.readMicros(services.loop().nanos());
    }

    void tick(long nowNanos) {
        services.counters().add(LEASES_WAITED_OUT, grantor.tick(nowNanos) ? 1 : 0);
        long lapseNanos = grantor.nextLapseNanos();
        if (lapseNanos < nowNanos + services.settings().nanos(Setting.TICK_MS)) {
            services.loop().schedule(lapseNanos - nowNanos, this::expireGrants);
        }
        earlierCommit = tickedCommit;
        tickedCommit = raft.commit();
        freeze.tick();
        retention.tick(
                replica.state(),
                nowNanos,
                grantor.complete(),
                services.map().failover().stallNanos(),
                services.settings().nanos(Setting.RETENTION_MS));
        int due = retention.dueMillis(nowNanos);
        if (due != 0 && isSteady() && !replica.isHeld()) {
            take(Action.redescribe(Wire.withRetention(replica.descriptor(), due)));
        }
        splitPolicy.tick(nowNanos, grantor.readMicros(nowNanos));
        reviewDue = true;
        handOverIfOrdered(nowNanos);
        if (replica.pairGate.shouldHandOver()) {
            // Behind a write that cannot commit, no reader can be dropped, and no move can end or be called off.
            // So this waits for a silent reader only at first, and even a leaving voter will do.
            var _ = (hasLongSilentReader() || !waitsForReader())
                    && (handOver(0, replica.descriptor().getLeaving()) || handOver(0, 0));
        } else if (peers.shouldHandOver()) {
            giveUpLead();
        } else if (mayRebalance()) {
            split(splitPolicy.choose(nowNanos, grantor.readMicros(nowNanos)));
        }
    }

    /** A transfer takes a round trip, and has one election's time. Where that is too short, the others must elect. */
    private void giveUpLead() {
        boolean timedOut = offered && !raft.transferring();
        offered = handOver(0);
        if (timedOut && offered && peers.isStraggling() && peers.isDistant()) {
            raft.stepDown();
            replica.wake();
        }
    }

    /** Writes that wait for a dead reader need not wait for the next tick as well. */
    @SuppressWarnings("ReferenceEquality") // the very same term
    private void expireGrants() {
        if (replica.leadership().orElse(null) == this
                && grantor.expire(services.loop().nanos())) {
            services.counters().count(LEASES_WAITED_OUT);
            replica.wake();
        }
    }

    /** Returns the index up to which the log is complete. */
    long advance(long nowNanos) {
        long complete = grantor.complete();
        history.completed(complete);
        while (!incomplete.isEmpty() && incomplete.element().index <= complete) {
            Proposal proposal = incomplete.remove();
            release(proposal);
            batcher.ended(1);
            proposal.complete.accept(proposal.result);
        }
        if ((reviewDue || reviewedGeneration != replica.descriptor().getGeneration()) && mayReshape()) {
            reviewDue = false;
            reviewedGeneration = replica.descriptor().getGeneration();
            review(nowNanos);
        }
        return complete;
    }

    /** Takes the next action of whatever the descriptor says is in progress, whichever leader began it. */
    private void review(long nowNanos) {
        take(reconfigurer.nextOfMerge(nowNanos));
        if (Reconfiguration.isPinned(replica.descriptor()) || !mayReshape()) {
            return;
        }
        List<Long> readers = replica.kind() == RangeKind.GROUND ? grantor.reviseReaders(nowNanos) : null;
        take(readers == null ? reconfigurer.nextOfMove(nowNanos) : listReaders(readers));
    }

    private Action listReaders(List<Long> readers) {
        RangeDescriptor range = replica.descriptor();
        for (long reader : range.getReadersList()) {
            if (!readers.contains(reader)) {
                services.counters().count(READERS_DROPPED);
                if (reader != range.getLeaving()) {
                    LOG.info(
                            "range {} stops waiting for {}, which is slow or away",
                            replica.id(),
                            services.nameOf(Ids.nodeOf(reader)));
                }
            }
        }
        return Action.redescribe(range.toBuilder().clearReaders().addAllReaders(readers));
    }

    private List<Key> keysFor(Order.Split split) {
        return split.getWays() == 0
                ? split.getKeysList().stream().map(Wire::key).toList()
                : splitPolicy.byLoad(split.getWays(), services.loop().nanos(), readMicros());
    }

    private void split(List<Key> keys) {
        // The parts' leaders would begin the wait for that reader's lease all over again.
        if (!keys.isEmpty() && replica.replicated() && !hasDepartingReader()) {
            take(RangeSplit.begin(
                    replica.descriptor(),
                    splitPolicy.affordable(keys),
                    () -> Ids.newRange(services.loop().random())));
        }
    }

    /** The command at this index if it was proposed here, which saves parsing it again. */
    @Nullable
    Command proposed(long index) {
        for (Proposal next : unapplied) {
            if (next.index >= index) {
                return next.index == index ? next.command : null;
            }
        }
        return null;
    }

    void applied(long index, @Nullable Object result) {
        if (proposed(index) != null) {
            Proposal proposal = unapplied.remove();
            unappliedBytes -= proposal.command.getSerializedSize();
            proposal.result = result;
            if (proposal.complete instanceof Outcome outcome) {
                outcome.applied(result);
            }
            incomplete.add(proposal);
        }
    }

    void end() {
        batcher.ended(incomplete.size() + unapplied.size());
        incomplete.forEach(this::release);
        unapplied.forEach(this::release);
        incomplete.forEach(proposal -> proposal.lost.run());
        unapplied.forEach(proposal -> proposal.lost.run());
        replica.confirmations.lose();
        freeze.release();
        history.release();
    }

    private void release(Proposal proposal) {
        replica.account.addProposed(-proposal.command.getSerializedSize());
    }

    private boolean majorityHasRoom() {
        Members members = replica.descriptor().getMembers();
        int full = 0;
        for (int i = 0; i < members.getVotersCount(); i++) {
            full += peers.isFull(Ids.nodeOf(members.getVoters(i))) ? 1 : 0;
        }
        return 2 * full < members.getVotersCount();
    }

    private final class RecordedRange implements HistoryLeader.Range {
        @Override
        public long layers() {
            return replica.kind() == RangeKind.GROUND
                    ? replica.changingState().history().layers()
                    : 0;
        }

        @Override
        public boolean hasReaders() {
            return replica.changingState().history().log().hasReaders();
        }

        @Override
        public long absorbedLayers() {
            RangeDescriptor range = replica.descriptor();
            Replica right = range.hasMerge() ? host.neighbour(range.getMerge().getRight()) : null;
            return right == null ? 0 : right.state().history().layers();
        }

        @Override
        public long leaseAskedNanos() {
            return replica.leaseAskedNanos();
        }
    }

    private final class GrantingLeader implements LeaseGrantor.Leader {
        @Override
        public boolean isEligible(long member) {
            return replica.replicated()
                    && (member == replica.self() || services.settings().get(Setting.FOLLOWER_READS) == 1)
                    && !peers.isStopping(Ids.nodeOf(member))
                    && !peers.isStraggling(Ids.nodeOf(member))
                    && !isLeftToLoad(member);
        }

        /** As a reader it would hold up writes, and spend on searches the time that its loading needs. */
        private boolean isLeftToLoad(long member) {
            return peers.isLoading(Ids.nodeOf(member))
                    && !peers.isLoading(services.node())
                    && member != replica.descriptor().getJoining()
                    && !replica.descriptor().getReadersList().contains(member);
        }

        @Override
        public boolean isSteady() {
            return Leadership.this.isSteady();
        }

        @Override
        public void confirm(Runnable confirmed) {
            Leadership.this.confirm(confirmed, () -> {});
        }

        @Override
        public void send(Grant.Builder grant) {
            peers.to(Ids.nodeOf(grant.getTo())).addGrants(grant);
        }

        @Override
        public long wokeNanos(long nowNanos) {
            return peers.wokeNanos(nowNanos);
        }
    }
}
