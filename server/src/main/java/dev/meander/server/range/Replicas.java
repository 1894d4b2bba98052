package dev.meander.server.range;

import static com.google.common.base.Preconditions.checkState;
import static dev.meander.server.base.Counters.Event.BAD_BLOCKS;
import static dev.meander.server.base.Counters.Event.REPLICAS_REMOVED;
import static dev.meander.server.base.Counters.Event.STALE_DISKS_SEEN;
import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Cadence;
import dev.meander.server.base.Services;
import dev.meander.server.base.Urgency;
import dev.meander.server.config.Setting;
import dev.meander.server.range.Replica.Standing;
import dev.meander.server.rollback.DiskPeers;
import dev.meander.server.rollback.RollbackDetector;
import dev.meander.storage.Disk;
import dev.meander.wire.Absent;
import dev.meander.wire.DiskHistory;
import dev.meander.wire.DiskState;
import dev.meander.wire.Failure;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ReplicaRecord;
import dev.meander.wire.Server;
import dev.meander.wire.SnapshotChunk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All the replicas on one server, which never overlap: their birth, their removal, and their turns to work. */
public final class Replicas {
    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
    /** For how many election time-outs a restarted replica holds out for a unanimous election: see {@code rollback}. */
    private static final int DOUBT_ELECTIONS = 5;

    final Services services;
    final RangeState.Factory states;
    final Cadence cadence;
    final Syncs syncs;
    final ReplicaScheduler scheduler;
    public final ProposalBatcher batcher;
    final Persistence persistence;
    public final RollbackDetector rollback;
    final Peers peers;
    final Residency residency;
    final Quarantine quarantine = new Quarantine();
    public final Strain strain;
    final SnapshotSender snapshotSender;

    private final SnapshotReceiver snapshotReceiver;
    private final Inbox inbox;
    private final ParallelApply parallelApply;
    /** The replicas that have been woken since any last took a turn. None is in it twice. */
    private final List<Replica> woken = new ArrayList<>();

    private final Map<Long, Replica> byId = new HashMap<>();
    private final TreeMap<Key, Replica> byStart = new TreeMap<>();
    /** The last replica id of each range that has been removed from here, so that no late message revives it. */
    private final Map<Long, Long> removed;

    private long ticks;
    /** Some replica may not be idle. */
    private boolean stirring = true;

    private boolean importing;

    /** {@code refuse} stops the server for good, with a message for the operator. */
    public Replicas(
            Services services, Disk disk, SavedState saved, RangeState.Factory states, Consumer<String> refuse) {
        this.services = services;
        this.states = states;
        this.cadence = Cadence.of(services.settings());
        this.syncs = new Syncs(services.loop(), cadence);
        this.scheduler = new ReplicaScheduler(services.loop(), new RoundOutput());
        this.batcher = new ProposalBatcher(
                services.loop(), services.clock(), services.settings().get(Setting.PACE_MICROS), scheduler::addTask);
        this.rollback = new RollbackDetector(
                new DiskOwner(disk, refuse),
                services.settings(),
                saved.node(),
                services.loop().random().nextLong(1, Long.MAX_VALUE),
                services.loop().nanos());
        this.persistence = new Persistence(this, disk, saved.node());
        this.peers = new Peers(this);
        this.residency = new Residency(this);
        this.strain = new Strain(this);
        this.snapshotSender = new SnapshotSender(this);
        this.snapshotReceiver = new SnapshotReceiver(this);
        this.parallelApply = new ParallelApply(
                services.loop(),
                services.settings().applyThreads(services.loop().processors()));
        this.inbox = new Inbox(this);
        this.removed = saved.removed();
        for (ReplicaRecord record : saved.replicas()) {
            RangeState state = states.create(Wire.span(record.getRange()), record.getMeta());
            Replica replica = add(new Replica(this, record, state, Standing.UNCONFIRMED));
            replica.savedGeneration = record.getRange().getGeneration();
            // The next checkpoint retires the log that this record was replayed from.
            persistence.changed(replica);
        }
        // That checkpoint also writes their pending changes into their own records again.
        saved.pendingRecords().forEach(persistence.changes()::deleteRecord);
        disk.onDamage(this::damaged);
    }

    public Persistence persistence() {
        return persistence;
    }

    boolean importing() {
        return importing;
    }

    public void setImporting(boolean importing) {
        this.importing = importing;
    }

    public boolean confirmed() {
        return rollback.confirmed();
    }

    /** For people, while {@link RollbackDetector#isStuck}. */
    public String whyStuck() {
        String name = services.nameOf(services.node());
        DiskState state = rollback.state();
        if (state.getVerdict() == DiskState.Verdict.OUTDATED) {
            return "the disk of " + name + " is an old copy";
        }
        return name + " waits for "
                + state.getAwaitedList().stream().map(services::nameOf).sorted().collect(Collectors.joining(", "))
                + " to confirm that its disk is not an old copy; if that cannot be, run `meander recover`";
    }

    public @Nullable Replica get(long range) {
        return byId.get(range);
    }

    /** In key order. A view. */
    public Collection<Replica> all() {
        return byStart.values();
    }

    public @Nullable Replica owning(Key key) {
        Map.Entry<Key, Replica> entry = byStart.floorEntry(key);
        return entry != null && entry.getValue().span().contains(key) ? entry.getValue() : null;
    }

    /** The first replica that ends after the key. */
    public @Nullable Replica ceiling(Key key) {
        Replica owner = owning(key);
        Map.Entry<Key, Replica> next = owner == null ? byStart.higherEntry(key) : null;
        return next == null ? owner : next.getValue();
    }

    /** In key order. A view. */
    public Collection<Replica> overlapping(Span span) {
        Replica first = owning(span.start());
        return byStart.subMap(first == null ? span.start() : first.span().start(), span.end())
                .values();
    }

    /** The answer to a request for a key that no replica here owns. */
    public Failure notHere(Key key) {
        Failure.Builder failure = Wire.failure(Failure.Code.MISROUTED, "the range is not on this server").toBuilder();
        ClusterMap.Route route = services.map().route(key);
        return (route == null ? failure : failure.addHints(route.hint())).build();
    }

    /** Makes one of a new cluster's first ranges, with this node as its only voter. */
    public void found(Span span, RangeMeta meta) {
        long self = Ids.replica(services.node(), 1);
        RangeDescriptor range = RangeDescriptor.newBuilder()
                .setId(Ids.newRange(services.loop().random()))
                .setSpan(Wire.of(span))
                .setGeneration(1)
                .setMembers(Members.newBuilder().addVoters(self))
                .setLeaseMs((int) services.settings().get(Setting.LEASE_MS))
                .setRetentionMs((int) services.settings().get(Setting.RETENTION_MS))
                .build();
        create(newborn(range, self), states.create(span, meta), true);
    }

    public void receive(PeerBatch batch) {
        if (peers.admit(batch) && confirmed()) {
            inbox.deliver(batch);
        }
    }

    public void receive(SnapshotChunk chunk, Consumer<Message.Builder> reply) {
        snapshotReceiver.receive(chunk, reply);
    }

    /** From now on the replicas here hand over their leadership and let their leases go. */
    public void beginStopping() {
        peers.beginStopping();
    }

    /** Whether some range that could do without this server would still notice if it stopped now. */
    public boolean isNeeded() {
        return all().stream()
                .filter(replica -> replica.raft().leader() != 0
                        && replica.descriptor().getMembers().getVotersList().stream()
                                .map(Ids::nodeOf)
                                .anyMatch(node -> node != services.node() && peers.canLead(node)))
                .anyMatch(replica -> replica.raft().isLeader()
                        || replica.descriptor().getReadersList().contains(replica.self()));
    }

    /** Called when a range has been read into memory. */
    public void onLoaded(Runnable listener) {
        residency.onLoaded(listener);
    }

    /** Runs the task once the input already read has been handled, just before messages and the log are written. */
    public void beforeFlush(Runnable task) {
        scheduler.addTask(task);
    }

    public void tick() {
        long now = services.loop().nanos();
        boolean turn = ++ticks % cadence.turn() == 0;
        strain.tick(now);
        rollback.tick(now);
        syncs.tick();
        boolean all = !peers.tick(now) || turn;
        if (all || stirring) {
            stirring = false;
            for (Replica replica : List.copyOf(all())) {
                tick(replica, now, all);
                if (turn) {
                    removeIfGarbage(replica);
                }
            }
            residency.tick(now);
        }
        if (confirmed()) {
            quarantine.outside(all().stream().map(Replica::span)).forEach(this::erase);
        }
        inbox.tick(now);
        snapshotReceiver.tick(now);
        persistence.tick(now);
    }

    private void tick(Replica replica, long nowNanos, boolean evenIfIdle) {
        if (replica.standing == Standing.UNCONFIRMED && confirmed()) {
            if (rollback.hasHeardFromAll(replica.raft().members(), services.node())) {
                replica.raft().doubtFor(DOUBT_ELECTIONS * cadence.election());
            }
            activate(replica);
        }
        if (replica.standing == Standing.ACTIVE && (evenIfIdle || !replica.idle)) {
            replica.tick(nowNanos);
            mend(replica);
        }
        stirring |= !replica.idle;
    }

    /** Works on what the replica may have lost to a bad block, of rows or at the end of the log. */
    private void mend(Replica replica) {
        if (replica.isQuarantined()) {
            Quarantine.seekRepair(
                    replica.raft(),
                    replica.self(),
                    services.loop().random(),
                    voter -> peers.to(Ids.nodeOf(voter))
                            .addAbsent(
                                    Absent.newBuilder().setRange(replica.id()).setReplica(replica.self())));
            replica.wake();
        }
        if (replica.raft().isDoubtful()) {
            // So that a checkpoint follows the end of the doubt.
            persistence.changed(replica);
            if (replica.raft().members().getVotersList().stream()
                    .anyMatch(voter -> rollback.vouchedFirstHandBy(Ids.nodeOf(voter)))) {
                replica.raft().endDoubt();
            }
        }
    }

    private void damaged(Span keys) {
        services.counters().count(BAD_BLOCKS);
        quarantine.add(keys);
        List<Replica> hit =
                overlapping(keys).stream().filter(Replica::isQuarantined).toList();
        LOG.warn(
                "the disk has lost rows of the ranges {}; they are copied again from other servers",
                hit.stream().map(Replica::id).toList());
        hit.forEach(Replica::wake);
    }

    /** Deletes the span's rows with the next checkpoint. */
    void erase(Span span) {
        persistence.changes().deleteRows(span);
        quarantine.erased(span);
    }

    /** Gives the replica every tick again. */
    void stir(Replica replica) {
        replica.idle = false;
        stirring = true;
    }

    long ticks() {
        return ticks;
    }

    /** The first state of a new range. Its log starts above zero, so a later member can only begin from a snapshot. */
    static ReplicaRecord newborn(RangeDescriptor range, long self) {
        return ReplicaRecord.newBuilder()
                .setRange(range)
                .setReplica(self)
                .setRaft(RaftState.newBuilder().setTerm(1).setBaseIndex(1).setBaseTerm(1))
                .build();
    }

    Replica create(ReplicaRecord record, RangeState state, boolean campaign) {
        Replica replica = add(new Replica(this, record, state, Standing.UNSAVED));
        activateOnceSaved(replica, () -> {
            if (campaign) {
                replica.raft().campaign();
            }
        });
        return replica;
    }

    void activateOnceSaved(Replica replica, Runnable then) {
        replica.standing = Standing.UNSAVED;
        persistence.changed(replica);
        persistence.checkpointSoon(() -> {
            if (replica.standing == Standing.UNSAVED) {
                activate(replica);
                then.run();
            }
        });
    }

    boolean wasRemoved(long range, long replica) {
        return replica <= removed.getOrDefault(range, 0L);
    }

    /** Removes the replica if the map proves that it has left its range, or its range has been absorbed. */
    void removeIfGarbage(Replica replica) {
        if (confirmed() && replica.standing != Standing.REMOVED && isSuperseded(replica.descriptor(), replica.self())) {
            RangeDescriptor successor =
                    requireNonNull(services.map().route(replica.span().start())).range();
            if (isGivenUp() || (successor.getRevived() && successor.getId() != replica.id())) {
                // It may be the best copy of some keys, or hold writes that only its folder will keep.
                replica.seal();
                return;
            }
            Replica left = get(replica.descriptor().getFrozenInto());
            // A left neighbour that has yet to apply the merge needs these rows.
            if ((left == null
                            || left.descriptor().getGeneration()
                                    > replica.descriptor().getFrozenAt())
                    && mayDiscard(replica)) {
                destroy(replica);
            }
        }
    }

    private boolean isGivenUp() {
        Server self = services.map().server(services.node());
        return self != null && self.getState() == Server.State.GONE;
    }

    boolean mayDiscard(Replica replica) {
        return rollback.mayDiscard(
                replica.descriptor().getMembers(),
                services.node(),
                services.loop().nanos());
    }

    boolean isSuperseded(RangeDescriptor range, long replica) {
        ClusterMap.Route route = services.map().route(Wire.span(range).start());
        return route != null
                && route.range().getGeneration() >= range.getGeneration()
                && (route.range().getId() != range.getId() || !Wire.isMember(route.range(), replica));
    }

    void destroy(Replica replica) {
        services.counters().count(REPLICAS_REMOVED);
        retire(replica);
        erase(replica.span());
    }

    /** Removes the replica but not its rows. */
    void retire(Replica replica) {
        replica.standing = Standing.REMOVED;
        services.layout().write(() -> {
            byId.remove(replica.id());
            byStart.remove(replica.span().start());
        });
        removed.put(replica.id(), replica.self());
        residency.cancel(replica);
        persistence.removed(replica);
        replica.resign();
    }

    void wake(Replica replica) {
        if (!replica.awake) {
            replica.awake = true;
            woken.add(replica);
            scheduler.addTurn(() -> {
                applyTogether();
                replica.awake = false;
                if (replica.standing == Standing.ACTIVE) {
                    replica.advance();
                }
            });
        }
    }

    /** Before the first of the woken replicas takes its turn. */
    private void applyTogether() {
        if (woken.size() > 1 && parallelApply.hasThreads()) {
            long now = services.loop().nanos();
            List<ParallelApply.Job> jobs = new ArrayList<>(woken.size());
            for (Replica replica : woken) {
                ParallelApply.Job job = replica.applyJob(now);
                if (job != null) {
                    jobs.add(job);
                }
            }
            parallelApply.run(jobs, persistence.changes());
        }
        woken.clear();
    }

    void flushSoon() {
        scheduler.beginSoon();
    }

    private Replica add(Replica replica) {
        checkState(overlapping(replica.span()).isEmpty(), "range %s overlaps another replica", replica.id());
        stir(replica);
        services.layout().write(() -> {
            byId.put(replica.id(), replica);
            byStart.put(replica.span().start(), replica);
        });
        services.map().learn(replica.hint());
        return replica;
    }

    private void activate(Replica replica) {
        replica.standing = Standing.ACTIVE;
        replica.wake();
        inbox.redeliver(replica);
    }

    private final class DiskOwner implements RollbackDetector.Owner {
        private final Disk disk;
        private final Consumer<String> refuse;

        DiskOwner(Disk disk, Consumer<String> refuse) {
            this.disk = disk;
            this.refuse = refuse;
        }

        @Override
        public long syncedBatches() {
            return disk.syncedBatches();
        }

        @Override
        public void log(DiskHistory history, Runnable synced) {
            persistence.logHistory(history, synced);
        }

        @Override
        public PeerBatch.Builder batchTo(long node, boolean urgent) {
            return peers.to(node, urgent ? Urgency.ROUND : Urgency.BEAT);
        }

        @Override
        public DiskPeers peers() {
            List<Members> groups = new ArrayList<>();
            for (Replica replica : all()) {
                ClusterMap.Route route = services.map().route(replica.span().start());
                if (confirmed()
                        || route == null
                        || route.range().getGeneration() <= replica.descriptor().getGeneration()) {
                    groups.add(replica.descriptor().getMembers());
                    groups.add(replica.raft().members());
                }
            }
            if (!confirmed()) {
                // The ranges may have changed while this server was down, and an old copy may lack some altogether.
                services.map().routes(Span.ALL).stream()
                        .filter(route -> Wire.replicaOn(route.range(), services.node()) != 0)
                        .forEach(route -> groups.add(route.range().getMembers()));
            }
            return DiskPeers.of(services.node(), groups, services.map());
        }

        @Override
        public void sawOutdated(long node) {
            services.counters().count(STALE_DISKS_SEEN);
        }

        @Override
        public void outdated(long prover) {
            LOG.warn(
                    "this disk is an old copy: {} has seen it further on. It serves nothing, and is set aside once its"
                            + " ranges have a majority without it",
                    services.nameOf(prover));
            List.copyOf(all()).stream()
                    .filter(replica -> replica.standing != Standing.SEALED)
                    .forEach(replica -> replica.withdraw(Standing.UNCONFIRMED));
        }

        @Override
        public void forked(long node) {
            refuse.accept(
                    services.nameOf(node) + " has gone on from an old copy of its disk while this server was away,"
                            + " so this folder may hold writes that the cluster has lost. It has not been touched. Keep it, and"
                            + " start this server with an empty one");
        }
    }

    private final class RoundOutput implements ReplicaScheduler.Output {
        @Override
        public boolean deliverToSelf() {
            return peers.deliverToSelf(inbox);
        }

        @Override
        public void send() {
            persistence.flushLog();
            peers.flush();
        }
    }
}
