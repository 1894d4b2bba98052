package dev.meander.server.range.core;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.geo.Circle;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.Loop;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.raft.Message;
import dev.meander.raft.Raft;
import dev.meander.server.base.Member;
import dev.meander.server.base.Services;
import dev.meander.server.base.TickIntervals;
import dev.meander.server.base.Urgency;
import dev.meander.server.config.Setting;
import dev.meander.server.lease.LeaseHolder;
import dev.meander.server.lease.Quiescence;
import dev.meander.server.range.health.Quarantine;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.stream.FollowingStream;
import dev.meander.server.range.stream.LeadingStream;
import dev.meander.server.reconfig.Action;
import dev.meander.server.reconfig.RangeMerge;
import dev.meander.server.transport.Peers;
import dev.meander.wire.Declined;
import dev.meander.wire.Failure;
import dev.meander.wire.MergeSignal;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.RangeLoad;
import dev.meander.wire.ReaderReport;
import dev.meander.wire.ReplicaRecord;
import java.util.List;
import java.util.Optional;

/** This server's copy of one range: its Raft member, and the state that applying the log has made. */
public final class Replica implements Member {
    /** Why a replica takes no part in its group. */
    public enum Status {
        ACTIVE,
        /** On a disk that peers have yet to confirm, or have proved outdated. */
        UNCONFIRMED,
        /** Made by a split or a snapshot that no checkpoint holds yet, so a crash would undo it. */
        UNSAVED,
        /** A recovery is replacing its range. It keeps its rows and its log, as they are, for that. */
        SEALED,
        REMOVED
    }

    private final ReplicaHost host;
    private final ReplicaHost.Store store;
    private final ReplicaHost.Memory memory;
    private final TickIntervals intervals;
    private final Peers peers;
    private final Quarantine quarantine;
    private final Services services;
    private final long self;
    private final Raft raft;
    private final RangeKind kind;
    private final Applier applier;
    private final RaftOutput raftOutput;
    private final RoleTracker role;
    private final Caretaker caretaker;
    final Confirmations confirmations = new Confirmations(this);
    final Quiescence quiescence;
    final LeadingStream leading;
    public final FollowingStream following;
    public final PairGate pairGate;
    public final LeaseHolder lease;
    public final LogTruncation logTruncation;
    final LogBudget.Account account;

    private RangeDescriptor descriptor;
    private Span span;
    private RangeState state;
    private long complete;
    private long leaderLogBase;
    private long tickedIndex;
    private int holdChanges;

    /** Something has happened since its last turn that a stream has not dealt with. */
    private boolean disturbed;

    public Status status;
    /** The generation that was read from the disk, or that of the last freeze to be safe there. */
    public long savedGeneration;

    public long usedNanos;

    /** How many times the usual estimate its rows have turned out to take in memory. */
    public double bulk = 1;

    /** The number of the checkpoint that holds all rows from before its state was made or last evicted. */
    public long storedIn;
    /** Nothing has happened since a tick that found nothing to do, so it needs only a turn now and then. */
    public boolean idle;

    public boolean awake;
    public boolean unsaved;

    public Replica(ReplicaHost.Parts parts, ReplicaRecord record, RangeState state, Status status) {
        this.host = parts.host();
        this.store = parts.store();
        this.memory = parts.memory();
        this.intervals = parts.intervals();
        this.peers = parts.peers();
        this.quarantine = parts.quarantine();
        this.services = parts.services();

        this.self = record.getReplica();
        this.descriptor = record.getRange();
        this.span = Wire.span(descriptor);
        this.kind = RangeKind.of(descriptor);
        this.state = state;
        this.storedIn = store.changesSoFar().number();
        this.status = status;
        this.raft = new Raft(
                descriptor.getId(),
                self,
                record.getRaft(),
                descriptor.getMembers(),
                intervals.election(),
                services.loop().random());
        this.account = parts.logBudget().open(raft, kind == RangeKind.CONTROL);
        Loop loop = services.loop();
        this.quiescence = new Quiescence(this, intervals, peers::view, loop::nanos);
        this.lease = new LeaseHolder(this, quiescence, new LeaseOwner(), intervals, loop::nanos, loop.random());
        this.applier = new Applier(this, parts, record.getRaft().getBaseIndex());
        this.pairGate = new PairGate(this, host, peers, applier::commandAt, this::wake);
        raft.setGate(pairGate);
        this.raftOutput = new RaftOutput(this, parts);
        this.leading = new LeadingStream(this, raftOutput, services.counters());
        this.following = new FollowingStream(this, raftOutput, services.counters());
        this.caretaker =
                new Caretaker(this, () -> this.status == Status.ACTIVE && replicated(), quiescence, applier::commandAt);
        this.role = new RoleTracker(this, parts);
        this.logTruncation = new LogTruncation(
                this, services, account, memory::hasRoomForLogs, member -> host.sendSnapshot(this, member));
    }

    public long id() {
        return descriptor.getId();
    }

    @Override
    public RangeDescriptor descriptor() {
        return descriptor;
    }

    public Span span() {
        return span;
    }

    public RangeKind kind() {
        return kind;
    }

    /** On the loop, this {@linkplain #finishApplying finishes applying} first. So do not keep it for a later task. */
    public RangeState state() {
        if (services.loop().inLoop()) {
            finishApplying();
        }
        return state;
    }

    /** Without waiting for a thread that applies writes: only for what those leave alone, or for estimates. */
    public RangeState changingState() {
        return state;
    }

    @Override
    public long applied() {
        return applier.applied();
    }

    /** Present while this replica leads and has applied everything from earlier terms. */
    public Optional<Leadership> leadership() {
        return role.leadership();
    }

    /** Whether it leads and has applied every change of earlier terms, though it may be unable to commit. */
    public boolean leadsReads() {
        return leadership().isPresent() || caretaker.isActing();
    }

    /** Whether the range's searches or gets are answered here, though it takes no writes yet. */
    public boolean answersAsCaretaker() {
        return kind() == RangeKind.GROUND ? caretaker.mayHoldLease() : kind() == RangeKind.HOME && caretaker.isActing();
    }

    /** As {@link Leadership#confirm}, for any replica that {@link #leadsReads}. */
    public void confirmLead(Runnable confirmed, Runnable lost) {
        confirmations.add(confirmed, lost);
        wake();
    }

    /** Whether it holds a lease, by this server's clock. That clock may have stopped: see lease rule 6. */
    public boolean mayAnswer(long nowNanos) {
        return nowNanos < leaseEndNanos();
    }

    /** Until when it may answer, by this server's clock. */
    public long leaseEndNanos() {
        long own = isQuarantined() ? 0 : lease.endNanos();
        if (descriptor.getFrozenInto() == 0) {
            return own;
        }
        // The merged range's writes wait only for the absorbing replica's lease.
        Replica left = host.neighbour(descriptor.getFrozenInto());
        return left != null && RangeMerge.mayYetAbsorb(left.descriptor, descriptor)
                ? Math.min(own, left.lease.endNanos())
                : 0;
    }

    /** When its lease was asked for, by this server's clock. */
    public long leaseAskedNanos() {
        return leaseEndNanos() - leaseNanos();
    }

    /** Whether its lease was asked for after this moment. If not, it asks for a newer, and runs the task on getting it. */
    public boolean ensureLeaseAfter(long nanos, Runnable onRenewed) {
        boolean recent = leaseAskedNanos() > nanos;
        if (!recent) {
            renewAfter(nanos, onRenewed);
            Replica absorbing = host.neighbour(descriptor.getFrozenInto());
            if (absorbing != null) {
                absorbing.renewAfter(nanos, onRenewed);
            }
        }
        return recent;
    }

    /** Whether it has lost rows to a bad block, and waits for another replica's. See {@link Quarantine}. */
    public boolean isQuarantined() {
        return quarantine.affects(span);
    }

    /** Whether its rows are in memory; if not, they will be soon. */
    public boolean use(long nowNanos) {
        usedNanos = nowNanos;
        if (!state.resident()) {
            memory.load(this);
        }
        return state.resident();
    }

    /** Whether its state can give its quantiles; if not, it will soon. */
    public boolean knowsQuantiles() {
        return state.resident() || state.prepareQuantiles(memory.readsFor(this));
    }

    /**
     * Searches have taken {@code micros}. Those in circles, of which these are a sample, have taken {@code circleMicros}, and
     * {@code repeatedMicros} is the part of that which every server that a search needs has too.
     */
    public void recordReads(List<Circle> sample, double micros, double circleMicros, double repeatedMicros) {
        usedNanos = services.loop().nanos();
        host.stir(this);
        lease.readMicros.add(micros);
        leadership().ifPresent(leader -> leader.splitPolicy.recordSearches(sample, circleMicros, repeatedMicros));
    }

    public RangeHint hint() {
        return RangeHint.newBuilder()
                .setRange(descriptor)
                .setLeader(Ids.nodeOf(raft.leader()))
                .setTerm(raft.term())
                .build();
    }

    public RangeLoad load() {
        RangeLoad.Builder load = RangeLoad.newBuilder()
                .setRange(id())
                .setItems(state.items())
                .setBytes(state.bytes())
                .setExtraBytes(state.extraBytes());
        load.setInRestore(state.isInRestore())
                .setStandby(state.restoreFence().isMirror())
                .setIndexesSuspended(IndexEntries.hasSuspended(state.indexTable()))
                .setRestoreLayer(state.restoreFence().onlyLayer());
        leadership().ifPresent(leader -> leader.splitPolicy.describe(load, leader.readMicros()));
        return load.build();
    }

    /** As far as this replica can tell without asking. It ends when a needed peer misses a beat, well before an election. */
    public boolean seemsWritable() {
        return raft.leader() != 0
                && (raft.isLeader()
                        ? raft.hasQuorumOf(voter -> voter == self() || !peers.isOverdue(Ids.nodeOf(voter)))
                        : !peers.isOverdue(Ids.nodeOf(raft.leader())))
                && replicated()
                && !peers.isFull(Ids.nodeOf(raft.leader()))
                && leadership().map(Leadership::obstacle).isEmpty();
    }

    /** The answer to a request that only a leader can serve. */
    public Failure notLeader() {
        if (isHeld() && leadership().isPresent()) {
            return Wire.failure(
                    Failure.Code.UNAVAILABLE,
                    "in_recovery",
                    "range " + id() + " is out of service until `meander recover` has finished");
        }
        boolean lost = lacksMajority();
        return Failure.newBuilder()
                .setCode(lost ? Failure.Code.UNAVAILABLE : Failure.Code.MISROUTED)
                .setCause(lost ? Wire.NO_MAJORITY : "")
                .setMessage("range " + id()
                        + (lost
                                ? " has no majority"
                                : isQuarantined() ? " has a damaged copy here" : " is not led here")
                        + whyStuck(lost))
                .addHints(hint())
                .build();
    }

    /** Whether it has known no leader for longer than an election takes. */
    public boolean lacksMajority() {
        return role.lacksMajority();
    }

    private String whyStuck(boolean lacksMajority) {
        String why = host.whyStuck(this, lacksMajority);
        return why == null ? "" : "; " + why;
    }

    @Override
    public Raft raft() {
        return raft;
    }

    @Override
    public long self() {
        return self;
    }

    /** How far the log is known to be complete: no replica can answer without it. */
    @Override
    public long complete() {
        return complete;
    }

    public long appliedTerm() {
        return raft.termAt(applied());
    }

    /** Whether a recovery has taken the range out of service. */
    public boolean isHeld() {
        return descriptor.getHeldBy() != 0;
    }

    /** Changes whenever a hold begins or ends, so it shows one that was too short for anybody to see. */
    public int holdChanges() {
        return holdChanges;
    }

    /** A range serves nothing while it is held, nor until it has enough voters: no write may rest on too few disks. */
    public boolean replicated() {
        int old = descriptor.getMembers().getOldVotersCount();
        int voters = descriptor.getMembers().getVotersCount();
        return !isHeld()
                && (old == 0 ? voters : Math.min(old, voters))
                        >= services.settings().get(Setting.REPLICAS_MIN);
    }

    public ReplicaRecord record() {
        return ReplicaRecord.newBuilder()
                .setRange(descriptor)
                .setReplica(self)
                .setMeta(state().meta())
                .setRaft(raft.state(applied()))
                .build();
    }

    /** As leader, proposes the next generation of the descriptor. */
    public void redescribe(RangeDescriptor.Builder next) {
        leadership().orElseThrow().take(Action.redescribe(next.setGeneration(descriptor.getGeneration())));
    }

    private void renewAfter(long arrivedNanos, Runnable onRenewed) {
        if (lease.renewAfter(arrivedNanos, onRenewed)) {
            wake();
        }
    }

    /** Tells the absorbing range's leader, if this replica's freeze is on the disk. */
    public void reportFrozen() {
        Replica left = host.neighbour(descriptor.getFrozenInto());
        if (left != null && left.raft.leader() != 0 && savedGeneration == descriptor.getGeneration()) {
            peers.to(Ids.nodeOf(left.raft.leader()))
                    .addMerges(MergeSignal.newBuilder()
                            .setKind(MergeSignal.Kind.FROZEN)
                            .setLeft(left.id())
                            .setLeftGeneration(descriptor.getFrozenAt()));
        }
    }

    public void wake() {
        disturbed = true;
        nudge();
    }

    /** As {@link #wake}, when the only news is that more is committed, applied or complete. */
    void nudge() {
        host.stir(this);
        host.wake(this);
    }

    /** A read of the usual length does not count. */
    boolean isStalledForRows() {
        return applier.awaitsRows(
                services.loop().nanos() - services.map().failover().electionNanos() / 4);
    }

    /** Turns down an offer of the lead. The leader takes no writes until it hears so. */
    public void decline(Message offer) {
        peers.to(Ids.nodeOf(offer.from))
                .addDeclined(Declined.newBuilder().setRange(id()).setReplica(self));
    }

    /** Whether it has stopped taking or acknowledging its leader's entries. */
    public boolean holdsBackEntries() {
        return raftOutput.isWithholding() || raft.hasDroppedEntries();
    }

    /** Whether its leader's log no longer reaches back to its own. */
    public boolean needsCopy() {
        return raft.lastIndex() < leaderLogBase;
    }

    public void receive(Message message) {
        if (message.type == RaftMessage.Type.CAMPAIGN_NOW
                && (isStalledForRows() || isQuarantined() || pairGate.wouldStayShut())) {
            // It could serve nothing until its rows are in, or would only hand the lead back.
            decline(message);
            return;
        }
        if (caretaker.isEarlyVote(message)) {
            return;
        }
        settleAccount();
        raft.receive(message, account.admits(message));
        settleAccount();
        quiescence.received(message, peers.ticks());
        raftOutput.received(message);
        if (message.from == raft.leader()) {
            heardLeader(message);
            if (message.type == RaftMessage.Type.HEARTBEAT && kind == RangeKind.GROUND) {
                lease.heard(message);
            }
        }
        wake();
    }

    void heardLeader(Message message) {
        complete = Math.max(complete, message.complete);
        leaderLogBase = message.logBase;
    }

    public void tick(long nowNanos) {
        int stride = kind == RangeKind.CONTROL
                ? TickIntervals.controlTicks(services.map().serverCount())
                : 1;
        boolean settled = quiescence.tick(peers.ticks(), stride);
        pairGate.tick();
        role.tick();
        if (kind == RangeKind.GROUND) {
            settled &= lease.tick(nowNanos, peers.ticks());
        }
        leadership().ifPresent(leader -> leader.tick(nowNanos));
        settleAccount();
        long dropTo = account.mayKeepAfter(leaderLogBase) ? Math.min(applied(), leaderLogBase) : applied();
        if (raft.isLeader()) {
            // Also before it has committed in its term: the majority for that may need a snapshot first.
            logTruncation.tick(nowNanos);
        } else if (dropTo > raft.baseIndex()) {
            raft.compact(dropTo);
        }
        settleAccount();
        disturbed = true;
        host.wake(this);
        idle = settled && tickedIndex == applied() && tickedIndex == raft.lastIndex();
        tickedIndex = raft.lastIndex();
    }

    /** Of the committed entries that {@link #queueApplying} would take. */
    public long bytesToApply() {
        return applier.bytesForJob();
    }

    /** Gives the next committed entries to other threads, if they can apply them. */
    public void queueApplying(long nowNanos) {
        applier.queueJob(nowNanos);
    }

    /** Afterwards no other thread changes the state, until the next {@link #queueApplying}. May raise {@link #applied}. */
    public void finishApplying() {
        applier.finishJob();
    }

    /** Does all that the last inputs have made possible. */
    public void advance() {
        long now = services.loop().nanos();
        if (!disturbed && raft.isSteady()) {
            applier.applyCommitted(now);
            if (status == Status.ACTIVE) {
                finishEntries(now);
                leading.flush();
            }
            return;
        }
        disturbed = false;
        quiescence.follow();
        role.follow(now);
        pairGate.review();
        applier.applyCommitted(now);
        settleAccount();
        if (status != Status.ACTIVE) {
            return;
        }
        raftOutput.releaseIfCaughtUp();
        finishEntries(now);
        raftOutput.flush();
    }

    private void finishEntries(long nowNanos) {
        complete = Math.max(complete, role.lead(nowNanos));
        applier.progressed(complete, nowNanos);
        if (kind == RangeKind.GROUND) {
            lease.progressed();
        }
    }

    private void settleAccount() {
        if (status == Status.REMOVED) {
            account.close();
        } else {
            account.settle(applied(), isQuarantined() || status == Status.SEALED || status == Status.UNCONFIRMED);
        }
    }

    public void describe(RangeDescriptor next) {
        checkState(next.getGeneration() > descriptor.getGeneration(), "range %s goes back a generation", id());
        RangeDescriptor old = descriptor;
        services.layout().write(() -> {
            descriptor = next;
            span = Wire.span(next);
        });
        holdChanges += next.getHeldBy() != old.getHeldBy() ? 1 : 0;
        services.map().learn(hint());
        if (raft.isLeader()) {
            // A removed replica gets no more of the log, so it would not hear of its removal from that.
            for (long member : Wire.replicas(old.getMembers())) {
                if (!Wire.isMember(next, member)) {
                    peers.to(Ids.nodeOf(member)).addHints(hint());
                }
            }
        }
        if (next.getFrozenInto() != 0) {
            store.checkpointSoon(() -> {});
        }
    }

    public void replaceState(RangeState next) {
        finishApplying();
        memory.cancel(this);
        storedIn = store.changesSoFar().number();
        services.layout().write(() -> state = next);
        applier.stateReplaced();
    }

    /** Jumps to a snapshot. */
    public void restore(ReplicaRecord record, RangeState next) {
        resign();
        // A quarantined replica's log may be ahead of the snapshot, and then only its rows are replaced.
        if (record.getRaft().getBaseIndex() > raft.commit()) {
            raft.restore(
                    record.getRaft().getBaseIndex(),
                    record.getRaft().getBaseTerm(),
                    record.getRange().getMembers());
        }
        applier.jumpTo(record.getRaft().getBaseIndex());
        services.layout().write(() -> {
            replaceState(next);
            if (record.getRange().getGeneration() > descriptor.getGeneration()) {
                describe(record.getRange());
            }
        });
        settleAccount();
    }

    /** Until this process ends, it neither votes, logs, applies nor answers. */
    public void seal() {
        withdraw(Status.SEALED);
    }

    /** Stops taking part in its group, and answering. */
    public void withdraw(Status why) {
        status = why;
        lease.giveUp();
        resign();
    }

    /** Gives up its leadership and its ties. */
    public void resign() {
        finishApplying();
        raft.endSteady();
        quiescence.cut();
        role.resign();
        settleAccount();
    }

    private final class LeaseOwner implements LeaseHolder.Owner {
        @Override
        public boolean grantItself() {
            return leadership().map(leader -> leader.grantor.grantItself()).orElseGet(caretaker::mayHoldLease);
        }

        @Override
        public boolean awaitsRows() {
            return memory.isAwaited(Replica.this);
        }

        @Override
        public void send(long leader, ReaderReport.Builder report, Urgency urgency) {
            peers.to(Ids.nodeOf(leader), urgency).addReports(report);
        }

        @Override
        public void sendApplied(long leader) {
            if (!following.countApplied(applied())) {
                peers.sendApplied(Ids.nodeOf(leader), id(), self, raft.term(), applied());
            }
        }
    }
}
