package dev.meander.server.range;

import static com.google.common.base.Preconditions.checkState;
import static dev.meander.server.base.Counters.Event.ELECTIONS_WON;

import dev.meander.geo.Area;
import dev.meander.geo.Circle;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.raft.Output;
import dev.meander.raft.Raft;
import dev.meander.server.base.Protos;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.wire.Command;
import dev.meander.wire.Failure;
import dev.meander.wire.LogEntry;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.RangeLoad;
import dev.meander.wire.ReplicaRecord;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This server's copy of one range: its Raft member, and the state that applying the log has made. */
public final class Replica implements Output {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    /** Longer than any election that a majority would need. */
    private static final long NO_MAJORITY_NANOS = 3_000_000_000L;

    private static final long APPLY_BYTES_PER_TURN = 256 << 10;
    private static final long MAX_BEHIND_BYTES = 4 << 20;

    /** Why a replica takes no part in its group. */
    enum Standing {
        ACTIVE,
        /** Read from a disk that peers have yet to confirm. */
        UNCONFIRMED,
        /** Made by a split or a snapshot that no checkpoint holds yet, so a crash would undo it. */
        UNSAVED,
        REMOVED
    }

    private final Replicas replicas;
    private final Services services;
    private final long self;
    private final Raft raft;
    private final RangeKind kind;
    final Reader reader;
    final LogKeeper logKeeper = new LogKeeper(this);

    private RangeDescriptor descriptor;
    private Span span;
    private RangeState state;
    private long applied;
    private long complete;
    private @Nullable Leadership leadership;
    private long electedTerm;
    private long electedNanos;
    private long leaderSeenNanos;
    private boolean leaderless;
    private long announcedTerm;
    private long leaderLogBase;
    /** A synced write of entries that Raft has yet to be told of, or 0. */
    private long withheldToken;

    private long tickedIndex;

    Standing standing;
    /** The newest generation that a checkpoint is known to hold. */
    long savedGeneration;

    long usedNanos;
    /** It has a leader and a lease, and its log has stood still since its last tick. */
    boolean idle;

    boolean awake;
    boolean unsaved;

    Replica(Replicas replicas, ReplicaRecord record, RangeState state, Standing standing) {
        this.replicas = replicas;
        this.services = replicas.services;
        this.self = record.getReplica();
        this.descriptor = record.getRange();
        this.span = Wire.span(descriptor);
        this.kind = RangeKind.of(descriptor);
        this.state = state;
        this.standing = standing;
        this.applied = record.getRaft().getBaseIndex();
        this.raft = new Raft(
                descriptor.getId(),
                self,
                record.getRaft(),
                descriptor.getMembers(),
                (int) services.settings().get(Setting.ELECTION_TICKS),
                services.loop().random());
        this.reader = new Reader(this);
        this.leaderSeenNanos = services.loop().nanos();
    }

    public long id() {
        return descriptor.getId();
    }

    public RangeDescriptor descriptor() {
        return descriptor;
    }

    public Span span() {
        return span;
    }

    public RangeKind kind() {
        return kind;
    }

    public RangeState state() {
        return state;
    }

    public long applied() {
        return applied;
    }

    /** Present while this replica leads and has applied everything from earlier terms. */
    public Optional<Leadership> leadership() {
        boolean current = leadership != null && raft.isLeader() && raft.term() == electedTerm;
        return current ? Optional.ofNullable(leadership) : Optional.empty();
    }

    /** Whether it may answer queries now. Check after the request has arrived, and then read. */
    public boolean mayAnswer(long nowNanos) {
        return reader.lease.remainingNanos(nowNanos) > 0 && descriptor.getFrozenInto() == 0;
    }

    /** Whether its rows are in memory; if not, they will be soon. */
    public boolean use(long nowNanos) {
        usedNanos = nowNanos;
        if (!state.resident()) {
            replicas.residency.load(this);
        }
        return state.resident();
    }

    public void recordRead(Area area, double micros) {
        reader.readMicros.add(micros);
        if (area instanceof Circle circle) {
            leadership().ifPresent(leader -> leader.splitPolicy.recordSearch(circle));
        }
    }

    public long retentionNanos() {
        return descriptor.getRetentionMs() * 1_000_000L;
    }

    public RangeHint hint() {
        return RangeHint.newBuilder()
                .setRange(descriptor)
                .setLeader(Ids.nodeOf(raft.leader()))
                .setTerm(raft.term())
                .build();
    }

    public RangeLoad load() {
        RangeLoad.Builder load =
                RangeLoad.newBuilder().setRange(id()).setItems(state.items()).setBytes(state.bytes());
        leadership()
                .ifPresent(leader -> load.setWrites((float) leader.splitPolicy.writesPerSecond())
                        .setReadMicros((float) leader.readMicros()));
        return load.build();
    }

    /** As far as this replica can tell without asking. */
    public boolean seemsWritable() {
        return raft.leader() != 0
                && replicated()
                && !peers().isFull(Ids.nodeOf(raft.leader()))
                && leadership().map(Leadership::obstacle).isEmpty();
    }

    /** The answer to a request that only a leader can serve. */
    public Failure notLeader() {
        boolean lost = raft.leader() == 0 && services.loop().nanos() - leaderSeenNanos > NO_MAJORITY_NANOS;
        return Failure.newBuilder()
                .setCode(lost ? Failure.Code.UNAVAILABLE : Failure.Code.MISROUTED)
                .setMessage("range " + id() + (lost ? " has no majority" : " is not led here"))
                .addHints(hint())
                .build();
    }

    Services services() {
        return services;
    }

    Replicas replicas() {
        return replicas;
    }

    Peers peers() {
        return replicas.peers;
    }

    Raft raft() {
        return raft;
    }

    long self() {
        return self;
    }

    long appliedTerm() {
        return raft.termAt(applied);
    }

    long leaseNanos() {
        return descriptor.getLeaseMs() * 1_000_000L;
    }

    /** Until it has enough voters a range serves nothing, so no write ever rests on too few disks. */
    public boolean replicated() {
        int old = descriptor.getMembers().getOldVotersCount();
        int voters = descriptor.getMembers().getVotersCount();
        return (old == 0 ? voters : Math.min(old, voters))
                >= services.settings().get(Setting.REPLICAS_MIN);
    }

    ReplicaRecord record() {
        return ReplicaRecord.newBuilder()
                .setRange(descriptor)
                .setReplica(self)
                .setMeta(state.meta())
                .setRaft(raft.state(applied))
                .build();
    }

    /** As leader, proposes the next generation of the descriptor. */
    void redescribe(RangeDescriptor.Builder next) {
        next.setGeneration(descriptor.getGeneration() + 1);
        leadership()
                .orElseThrow()
                .reshape(Command.newBuilder().setRedescribe(next).build());
    }

    void wake() {
        replicas.wake(this);
    }

    void receive(RaftMessage message) {
        if (message.getType() == RaftMessage.Type.CAMPAIGN_NOW && replicas.residency.isAwaited(this)) {
            // It could serve nothing until its rows are in. The leader asks again each tick, and then keeps the range.
            return;
        }
        raft.step(message);
        if (message.getFrom() == raft.leader()) {
            complete = Math.max(complete, message.getComplete());
            leaderLogBase = message.getLogBase();
        }
        wake();
    }

    void tick(long nowNanos, boolean renewLease) {
        raft.tick();
        if (raft.leader() != 0) {
            leaderSeenNanos = nowNanos;
        }
        if (leaderless != (nowNanos - leaderSeenNanos > NO_MAJORITY_NANOS)) {
            leaderless = !leaderless;
            LOG.warn(
                    "range {} {}",
                    id(),
                    leaderless ? "has no leader: this server cannot reach a majority of it" : "has a leader again");
        }
        if (kind == RangeKind.GROUND) {
            reader.tick(nowNanos, renewLease);
        }
        leadership().ifPresent(leader -> leader.tick(nowNanos));
        long dropTo = Math.min(applied, leaderLogBase);
        if (raft.isLeader()) {
            // Also before it has committed in its term: the majority for that may need a snapshot first.
            logKeeper.tick(nowNanos);
        } else if (dropTo > raft.baseIndex()) {
            raft.compact(dropTo);
        }
        state.tidy(replicas.persistence.changes());
        idle = tickedIndex == applied
                && raft.leader() != 0
                && Leadership.isSteady(descriptor)
                && (kind != RangeKind.GROUND || reader.lease.remainingNanos(nowNanos) > leaseNanos() / 2);
        tickedIndex = raft.lastIndex();
        wake();
    }

    /** Does all that the last inputs have made possible. */
    void advance() {
        long now = services.loop().nanos();
        idle &= tickedIndex == raft.lastIndex() && raft.leader() != 0;
        followRole(now);
        applyCommitted(now);
        if (standing != Standing.ACTIVE) {
            return;
        }
        if (withheldToken != 0 && !isBehind()) {
            raft.persisted(withheldToken);
            withheldToken = 0;
            wake();
        }
        if (leadership == null && raft.isLeader() && applied >= raft.termStart()) {
            leadership = new Leadership(this, electedNanos);
        }
        if (leadership != null) {
            complete = Math.max(complete, leadership.advance(now));
        }
        state.progressed(applied, complete, now);
        if (kind == RangeKind.GROUND) {
            reader.progressed();
        }
        raft.flush(this);
    }

    private void followRole(long nowNanos) {
        if (leadership().isEmpty()) {
            resign();
        }
        if (raft.isLeader() && raft.term() != electedTerm) {
            electedTerm = raft.term();
            electedNanos = nowNanos;
            services.counters().count(ELECTIONS_WON);
        }
        if (raft.leader() != 0 && raft.term() != announcedTerm) {
            announcedTerm = raft.term();
            services.map().learn(hint());
        }
    }

    private void applyCommitted(long nowNanos) {
        long budget = APPLY_BYTES_PER_TURN;
        while (applied < raft.commit() && standing == Standing.ACTIVE && !replicas.residency.isLoading(this)) {
            if (budget < 0) {
                replicas.wakeLater(this);
                return;
            }
            LogEntry entry = raft.entry(applied + 1);
            Command command = leadership == null ? null : leadership.proposed(applied + 1);
            if (command == null) {
                command = Protos.parse(Command.parser(), entry.getCommand());
            }
            if (needsRows(command) && (!use(nowNanos) || replicas.persistence.isBacklogged())) {
                return;
            }
            budget -= entry.getCommand().size();
            applied++;
            replicas.persistence.changed(this);
            Object result = apply(entry, command);
            reader.lease.applied(applied);
            if (leadership != null) {
                leadership.applied(applied, result);
            }
        }
    }

    private static boolean needsRows(Command command) {
        return command.hasSteps() || command.hasHome() || command.hasForget() || command.hasSplit();
    }

    private @Nullable Object apply(LogEntry entry, Command command) {
        if (entry.hasMembers()) {
            describe(descriptor.toBuilder()
                    .setMembers(entry.getMembers())
                    .setGeneration(descriptor.getGeneration() + 1)
                    .build());
        }
        switch (command.getActionCase()) {
            case REDESCRIBE -> describe(command.getRedescribe());
            case SPLIT -> Reshaping.split(this, command.getSplit().getPartsList());
            case MERGE -> Reshaping.merge(this, command.getMerge());
            case ACTION_NOT_SET -> {}
            default -> {
                checkState(descriptor.getFrozenInto() == 0, "range %s changes behind its freeze", id());
                return state.apply(command, replicas.persistence.changes());
            }
        }
        return null;
    }

    void describe(RangeDescriptor next) {
        checkState(next.getGeneration() > descriptor.getGeneration(), "range %s goes back a generation", id());
        RangeDescriptor old = descriptor;
        descriptor = next;
        span = Wire.span(next);
        services.map().learn(hint());
        if (raft.isLeader()) {
            // A removed replica gets no more of the log, so it would not hear of its removal from that.
            for (long member : Wire.replicas(old.getMembers())) {
                if (!Wire.isMember(next, member)) {
                    peers().to(Ids.nodeOf(member)).addHints(hint());
                }
            }
        }
        if (next.getFrozenInto() != 0) {
            replicas.persistence.checkpointSoon(() -> Merger.reportFrozen(this));
        }
    }

    void replaceState(RangeState next) {
        replicas.residency.cancel(this);
        state = next;
    }

    /** Jumps to a snapshot. */
    void restore(ReplicaRecord record, RangeState next) {
        resign();
        raft.restore(
                record.getRaft().getBaseIndex(),
                record.getRaft().getBaseTerm(),
                record.getRange().getMembers());
        applied = record.getRaft().getBaseIndex();
        replaceState(next);
        if (record.getRange().getGeneration() > descriptor.getGeneration()) {
            describe(record.getRange());
        }
    }

    void resign() {
        Leadership ended = leadership;
        leadership = null;
        if (ended != null) {
            ended.end();
        }
    }

    @Override
    public void send(RaftMessage.Builder message) {
        if (raft.isLeader()) {
            message.setComplete(complete).setLogBase(raft.baseIndex());
        }
        // Only readers are waited for, so the followers of a home can learn of a commit with the next append.
        boolean commitNotice = message.getType() == RaftMessage.Type.APPEND && message.getEntriesCount() == 0;
        peers().send(message.build(), kind != RangeKind.HOME || !commitNotice);
    }

    @Override
    public void persist(RaftState change, long token) {
        boolean hasEntries = change.getEntriesCount() > 0;
        replicas.persistence.log(this, change, () -> {
            if (hasEntries && isBehind()) {
                withheldToken = token;
            } else {
                raft.persisted(token);
            }
            wake();
        });
    }

    /** A follower that is far behind in applying acknowledges nothing, so its leader's window bounds its log. */
    private boolean isBehind() {
        return !raft.isLeader()
                && applied < raft.commit()
                && (replicas.persistence.isBacklogged() || raft.committedBytesAfter(applied) > MAX_BEHIND_BYTES);
    }
}
