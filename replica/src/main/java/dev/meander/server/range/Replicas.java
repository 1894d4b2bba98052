package dev.meander.server.range;

import static dev.meander.server.base.Counters.Event.BAD_BLOCKS;
import static dev.meander.server.base.Counters.Event.STALE_DISKS_SEEN;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.server.base.Services;
import dev.meander.server.base.TickIntervals;
import dev.meander.server.base.Urgency;
import dev.meander.server.config.Setting;
import dev.meander.server.lease.MembershipLease;
import dev.meander.server.range.core.LogBudget;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.Replica.Status;
import dev.meander.server.range.core.ReplicaHost;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.core.SplitPolicy;
import dev.meander.server.range.health.Quarantine;
import dev.meander.server.range.health.SyncMonitor;
import dev.meander.server.range.history.ClockCeilings;
import dev.meander.server.range.history.HistoryLog;
import dev.meander.server.range.lifecycle.Lifecycle;
import dev.meander.server.range.lifecycle.ReplicaAdmin;
import dev.meander.server.range.lifecycle.SplitMergeApplier;
import dev.meander.server.range.memory.Residency;
import dev.meander.server.range.schedule.ParallelApply;
import dev.meander.server.range.schedule.ProposalBatcher;
import dev.meander.server.range.schedule.ReplicaScheduler;
import dev.meander.server.range.snapshot.SnapshotReceiver;
import dev.meander.server.range.snapshot.SnapshotSender;
import dev.meander.server.range.state.PostRestartRetention;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.store.KeptOnFullDisk;
import dev.meander.server.range.store.Persistence;
import dev.meander.server.range.store.Remnants;
import dev.meander.server.range.store.SavedState;
import dev.meander.server.reconfig.RangeMerge;
import dev.meander.server.rollback.DiskPeers;
import dev.meander.server.rollback.RollbackDetector;
import dev.meander.server.transport.FullnessReports;
import dev.meander.server.transport.Peers;
import dev.meander.storage.BlockGuide;
import dev.meander.storage.Disk;
import dev.meander.wire.Absent;
import dev.meander.wire.Command;
import dev.meander.wire.DiskHistory;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.DiskState;
import dev.meander.wire.Failure;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.ReplicaRecord;
import dev.meander.wire.Server;
import dev.meander.wire.SnapshotChunk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts together all that keeps one server's replicas, and gives those their ticks and their turns to work. */
public final class Replicas {
    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
    /** For how many election time-outs a restarted replica holds out for a unanimous election: see {@code rollback}. */
    private static final int DOUBT_ELECTIONS = 5;

    private final Services services;
    private final RangeState.Factory states;
    private final TickIntervals intervals;
    private final SyncMonitor syncMonitor;
    private final ReplicaScheduler scheduler;
    public final ProposalBatcher batcher;
    private final Persistence persistence;
    private final LogBudget logBudget;
    private final Disk disk;
    public final RollbackDetector rollback;
    private final MembershipLease membership;
    private final Peers peers;
    private final Residency residency;
    private final BlockGuide guide;
    private final Quarantine quarantine = new Quarantine();
    public final LoadEstimator loadEstimator;
    public final PostRestartRetention postRestartRetention;
    public final HistoryLog history;
    public final ClockCeilings ceilings;
    private final SnapshotSender snapshotSender;

    private final SnapshotReceiver snapshotReceiver;
    private final KeptOnFullDisk keptOnFullDisk;
    private final Inbox inbox;
    private final ReplicaTable table;
    private final Lifecycle lifecycle;
    private final SplitMergeApplier splitMergeApplier;
    public final ParallelApply parallelApply;
    /** The replicas that have been woken since any last took a turn. None is in it twice. */
    private final List<Replica> woken = new ArrayList<>();

    /** Some replica may not be idle. */
    private boolean stirring = true;

    /** {@code refuse} stops the server for good, with a message for the operator. */
    public Replicas(
            Services services,
            Disk disk,
            SavedState saved,
            HistoryLog history,
            RangeState.Factory states,
            Consumer<String> refuse) {
        this.services = services;
        this.states = states;
        this.guide = disk;
        this.intervals = TickIntervals.of(services.settings());
        this.scheduler = new ReplicaScheduler(services.loop(), new RoundOutput());
        this.batcher = new ProposalBatcher(
                services.loop(), services.clock(), services.settings().get(Setting.PACE_MICROS), scheduler::addTask);
        this.rollback = new RollbackDetector(
                new DiskOwner(disk, saved.servers().getServersList(), refuse),
                services.settings(),
                saved.node(),
                services.loop().random().nextLong(1, Long.MAX_VALUE),
                services.loop().nanos());
        this.table = new ReplicaTable(services, saved.removed());
        this.parallelApply = new ParallelApply(
                services.loop(),
                services.settings(),
                services.counters(),
                () -> persistence().changesSoFar());
        this.persistence = new Persistence(
                services, table, rollback, scheduler::beginSoon, parallelApply::finishAll, disk, history, saved);
        this.syncMonitor = new SyncMonitor(services.loop(), intervals, persistence.work);
        this.disk = disk;
        this.history = history;
        this.ceilings = new ClockCeilings(services, saved.feedHistory());
        history.afterFirstRecord(this::raiseCeilingIfDue);
        this.logBudget = new LogBudget(services.settings(), persistence::isLogBehind, persistence::hasRoomToLog);
        this.peers = new Peers(services, intervals, new PeersHost());
        this.residency = new Residency(services, table, persistence, disk);
        this.loadEstimator = new LoadEstimator(services, table, peers, residency, syncMonitor);
        this.snapshotSender = new SnapshotSender(services, persistence);
        this.postRestartRetention = new PostRestartRetention(
                services, () -> table.overlapping(Span.GROUND).stream().map(Replica::state));
        this.keptOnFullDisk = new KeptOnFullDisk(services, table, rollback, postRestartRetention, disk);
        ReplicaHost.Parts parts = new ReplicaHost.Parts(
                services,
                intervals,
                peers,
                quarantine,
                batcher,
                syncMonitor,
                logBudget,
                postRestartRetention,
                scheduler,
                parallelApply,
                persistence,
                residency,
                new Host());
        this.lifecycle = new Lifecycle(
                parts,
                table,
                persistence,
                residency,
                rollback,
                new Remnants(services, disk, persistence, saved.remnants()),
                history,
                this::redeliver);
        this.splitMergeApplier = new SplitMergeApplier(services, table, lifecycle, persistence, states);
        this.snapshotReceiver =
                new SnapshotReceiver(services, table, lifecycle, persistence, disk, residency, states, this::confirmed);
        this.membership = new MembershipLease(
                services.node(), services.map(), TickIntervals.patienceMs(services.settings()) * 1_000_000);
        this.inbox = new Inbox(services, table, lifecycle, peers, snapshotSender, membership, rollback);
        for (ReplicaRecord record : saved.replicas()) {
            RangeState state = states.create(Wire.span(record.getRange()), record.getMeta());
            Replica replica = lifecycle.add(record, state, Status.UNCONFIRMED);
            replica.savedGeneration = record.getRange().getGeneration();
            // The next checkpoint retires the log that this record was replayed from.
            persistence.changed(replica);
        }
        // That checkpoint also writes their entries and pending changes anew.
        saved.pendingRecords().forEach(persistence.changes()::deleteRecord);
        disk.onDamage(this::damaged);
    }

    public Persistence persistence() {
        return persistence;
    }

    public void setImporting(boolean importing) {
        residency.setImporting(importing);
    }

    /** Whether the machine keeps the loop from running so much that more of it could cost this server its leads. */
    public boolean isNearlyStarved() {
        return peers.isNearlyStarved();
    }

    /** See {@link Residency#endImport}. */
    public int endImport(int threads) {
        return residency.endImport(threads);
    }

    /** Whether the disk has long stopped working, and not for lack of space. */
    public boolean diskHangs() {
        return syncMonitor.hangs() && persistence.hasRoom();
    }

    /** Whether this server may be given more replicas. */
    public boolean hasRoomToSpare() {
        return snapshotReceiver.hasRoomToSpare();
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
        if (state.getAwaitsRoom()) {
            return "the disk of " + name + " is too full for it to start; free some space there";
        }
        if (state.getAmongOldCopies()) {
            return name + " may have been restored from a copy, as several of its peers were; run `meander recover`";
        }
        return name + " waits for " + namesOf(state.getAwaitedList())
                + " to confirm that its disk is not an old copy"
                + "; if that cannot be, "
                + (state.getVouchable()
                        ? "and you know that it is not, run `meander vouch " + name + "`"
                        : "run `meander recover`");
    }

    private String namesOf(List<Long> nodes) {
        return nodes.stream().map(services::nameOf).sorted().collect(Collectors.joining(", "));
    }

    /** Takes the operator's word that this node's disk is no old copy. The answer is a failure unless it is confirmed. */
    public Message.Builder vouch(long node) {
        if (node != services.node()) {
            return Wire.failed(Failure.Code.CONFLICT, "another disk has taken its place");
        }
        if (rollback.vouch(services.loop().nanos())) {
            LOG.warn("an operator has vouched for this disk");
            return Message.newBuilder().setRecoveryReply(RecoveryReply.getDefaultInstance());
        }
        return Wire.failed(
                Failure.Code.CONFLICT, rollback.isStuck() ? whyStuck() : "it has only just started; try again");
    }

    public ReplicaAdmin admin() {
        return new ReplicaAdmin(services, table, lifecycle, persistence, disk, states, membership);
    }

    public @Nullable Replica get(long range) {
        return table.get(range);
    }

    /** In key order. A view. */
    public Collection<Replica> all() {
        return table.all();
    }

    public @Nullable Replica owning(Key key) {
        return table.owning(key);
    }

    /** The first replica that ends after the key. */
    public @Nullable Replica ceiling(Key key) {
        return table.ceiling(key);
    }

    /** In key order. A view. */
    public Collection<Replica> overlapping(Span span) {
        return table.overlapping(span);
    }

    /** The answer to a request for a key that no replica here owns. */
    public Failure notHere(Key key) {
        return table.notHere(key);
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
        lifecycle.create(Lifecycle.newborn(range, self), states.create(span, meta), true);
    }

    public void receive(PeerBatch batch) {
        long now = services.loop().nanos();
        if (batch.getTo() != services.node() || !rollback.admit(batch, now)) {
            return;
        }
        long echoNanos = batch.getEchoBoot() == rollback.boot() ? batch.getEchoNanos() : 0;
        // The recorders hear from every server. If that made them contacts, all gossip would go to them.
        if (echoNanos != 0 && (batch.getPairReportHeard() == 0 || rollback.isVoter(batch.getFrom()))) {
            membership.heardBy(batch.getFrom(), echoNanos);
        }
        stepDownIfCutOff(now);
        peers.heard(batch, echoNanos, now);
        ceilings.heard(batch.getFrom(), batch.getClockCeiling(), now);
        inbox.deliver(batch);
    }

    /** Before a batch can commit anything or renew a lease, and on each tick. */
    private void stepDownIfCutOff(long nowNanos) {
        if (membership.holds(nowNanos)) {
            return;
        }
        for (Replica replica : List.copyOf(all())) {
            if (replica.raft().isLeader() && !membership.mayLead(replica, nowNanos)) {
                LOG.warn("range {} stops: this server reaches no more than half of the servers", replica.id());
                replica.raft().stepDown();
                replica.resign();
                replica.wake();
            }
        }
    }

    public void receive(SnapshotChunk chunk, Consumer<Message.Builder> reply) {
        snapshotReceiver.receive(chunk, reply);
    }

    /** From now on the replicas here hand over their leadership and let their leases go. */
    public void beginStopping() {
        peers.beginStopping();
    }

    /** Just before the process ends. No replica takes part in anything from now on, and the peers are told so. */
    public void leave() {
        withdrawAll();
        rollback.leave();
    }

    private void withdrawAll() {
        List.copyOf(all()).stream()
                .filter(replica -> replica.status != Status.SEALED)
                .forEach(replica -> replica.withdraw(Status.UNCONFIRMED));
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

    /** For what the log or a home waits for. */
    public RangeState.Reads readsFor(Replica replica) {
        return residency.readsFor(replica);
    }

    /** These wait behind no write, and no write behind them. Null if too many are waiting. */
    public RangeState.@Nullable Reads readsForSearch(Replica replica) {
        return residency.readsForSearch(replica);
    }

    /** See {@link Residency#loadsWholeForSearch}. */
    public boolean loadsWholeForSearch(Replica replica) {
        return residency.loadsWholeForSearch(replica);
    }

    /** See {@link Residency#loadsAllWhole}. */
    public boolean loadsAllWhole() {
        return residency.loadsAllWhole();
    }

    /** See {@link Residency#unloaded}. */
    public int unloaded() {
        return residency.unloaded();
    }

    /** Whether all its rows are being read, or are about to be. */
    public boolean isAwaited(Replica replica) {
        return residency.isAwaited(replica);
    }

    /** The servers that hold replicas. */
    public ClusterQuorum holders() {
        return membership.holders();
    }

    /** What the indexes in memory say of the stored rows. */
    public BlockGuide guide() {
        return guide;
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
        peers.countTick();
        boolean turn = peers.ticks() % intervals.turn() == 0;
        stepDownIfCutOff(now);
        loadEstimator.tick(now);
        rollback.tick(now);
        syncMonitor.tick();
        logBudget.tick();
        batcher.setFeedsStraggler(peers.hasStraggler());
        boolean all = !peers.tick(now) || turn;
        if (all || stirring) {
            stirring = false;
            for (Replica replica : List.copyOf(all())) {
                tick(replica, now, all);
                if (turn) {
                    if (snapshotReceiver.isStranded(replica) && replica.raft().leader() != 0) {
                        askForCopy(replica, replica.raft().leader());
                    }
                    lifecycle.removeIfGarbage(replica);
                }
            }
            residency.tick(now);
            raiseCeilingIfDue();
        }
        if (confirmed()) {
            quarantine.outside(all().stream().map(Replica::span)).forEach(lifecycle::erase);
            lifecycle.eraseNeedlessRemnants();
        }
        inbox.tick(now);
        snapshotReceiver.tick(now);
        keptOnFullDisk.tick(now);
        history.tick(persistence.changes(), persistence.durableNumber());
        persistence.tick(now);
    }

    private void raiseCeilingIfDue() {
        if (ceilings.isDue()
                && confirmed()
                && overlapping(Span.GROUND).stream()
                        .anyMatch(replica -> replica.state().history().layers() != 0)) {
            persistence.whenDurable(
                    persistence.changes().number(), ceilings.raise(persistence.changes(), this::hailGroundPeers));
        }
    }

    private void hailGroundPeers() {
        for (Replica replica : overlapping(Span.GROUND)) {
            RangeMerge.nodes(replica.descriptor()).forEach(peers::to);
        }
    }

    private void tick(Replica replica, long nowNanos, boolean evenIfIdle) {
        if (replica.status == Status.UNCONFIRMED && confirmed()) {
            if (rollback.hasHeardFromAll(replica.raft().members(), services.node())) {
                replica.raft().doubtFor(DOUBT_ELECTIONS * intervals.election());
            }
            lifecycle.activate(replica);
        }
        if (replica.status == Status.ACTIVE && (evenIfIdle || !replica.idle)) {
            replica.tick(nowNanos);
            mend(replica);
        }
        stirring |= !replica.idle;
    }

    /** Works on what the replica may have lost to a bad block, of rows or at the end of the log. */
    private void mend(Replica replica) {
        if (replica.isQuarantined()) {
            Quarantine.seekRepair(
                    replica.raft(), replica.self(), services.loop().random(), voter -> askForCopy(replica, voter));
            replica.wake();
        }
        if (replica.raft().isDoubtful()) {
            // So that a checkpoint follows the end of the doubt.
            persistence.changed(replica);
            if (rollback.rulesOutLossIn(replica.raft().members())) {
                replica.raft().endDoubt();
            }
        }
    }

    private void askForCopy(Replica replica, long voter) {
        peers.to(Ids.nodeOf(voter))
                .addAbsent(Absent.newBuilder().setRange(replica.id()).setReplica(replica.self()));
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

    /** Before the first of the woken replicas takes its turn. */
    private void applyTogether() {
        if (!woken.isEmpty() && parallelApply.hasThreads()) {
            long bytes = 0;
            for (Replica replica : woken) {
                bytes += replica.bytesToApply();
            }
            if (parallelApply.isWorthSharing(bytes)) {
                long now = services.loop().nanos();
                // Making room for an import may wake others.
                for (int i = 0; i < woken.size(); i++) {
                    woken.get(i).queueApplying(now);
                }
                parallelApply.start(bytes);
            }
        }
        woken.clear();
    }

    private void redeliver(Replica replica) {
        inbox.redeliver(replica);
    }

    private final class Host implements ReplicaHost {
        @Override
        public @Nullable Replica neighbour(long range) {
            return table.get(range);
        }

        @Override
        public void stir(Replica replica) {
            replica.idle = false;
            stirring = true;
        }

        @Override
        public void wake(Replica replica) {
            if (!replica.awake) {
                replica.awake = true;
                woken.add(replica);
                scheduler.addTurn(() -> {
                    applyTogether();
                    replica.awake = false;
                    if (replica.status == Status.ACTIVE) {
                        replica.advance();
                    }
                });
            }
        }

        @Override
        public void reshape(Replica replica, Command command) {
            splitMergeApplier.apply(replica, command);
        }

        @Override
        public void sendSnapshot(Replica replica, long member) {
            snapshotSender.send(replica, member);
        }

        @Override
        public SplitPolicy newSplitPolicy(Replica replica) {
            return new SplitPolicy(loadEstimator.viewOf(replica), services);
        }

        @Override
        public boolean mayWrite(Replica replica) {
            return membership.mayWrite(replica, services.loop().nanos());
        }

        @Override
        public boolean hasPairReports() {
            return rollback.hasPairReports();
        }

        @Override
        public boolean mayCommitWith(long partner) {
            return rollback.mayCommitWith(partner);
        }

        @Override
        public boolean reachesRecorders() {
            return rollback.reachesRecorders(
                    services.loop().nanos(), node -> peers.isStopping(node) && !peers.isOverdue(node));
        }

        @Override
        public List<DiskProgress> progressOfVoters(Replica replica) {
            return rollback.progressOf(replica.raft().members());
        }

        @Override
        public @Nullable String whyStuck(Replica replica, boolean lacksMajority) {
            if (rollback.isStuck()) {
                return Replicas.this.whyStuck();
            }
            long now = services.loop().nanos();
            if (!membership.mayLead(replica, now)) {
                return services.nameOf(services.node()) + " reaches no more than half of the servers"
                        + (membership.mayLeadWholeRanges(now) ? ", so the range needs all its replicas" : "");
            }
            List<Long> silent = lacksMajority ? rollback.partedIn(replica.raft().members()) : List.of();
            return silent.isEmpty()
                    ? null
                    : services.nameOf(services.node()) + " is out of touch with " + namesOf(silent);
        }
    }

    public FullnessReports fullness() {
        return peers.fullness;
    }

    private final class PeersHost implements Peers.Host {
        @Override
        public void flushSoon() {
            scheduler.beginSoon();
        }

        @Override
        public boolean hasRoom() {
            return persistence.hasRoom();
        }

        @Override
        public boolean isDiskStuck() {
            return syncMonitor.isStuck();
        }

        @Override
        public boolean isImporting() {
            return residency.isImporting();
        }

        @Override
        public boolean isLoading() {
            return residency.isStarting();
        }

        @Override
        public boolean logHangs() {
            return syncMonitor.logHangs()
                    || (syncMonitor.otherWorkHangs() && all().stream().anyMatch(Replica::holdsBackEntries));
        }

        @Override
        public boolean sharesRangeWith(long node) {
            return rollback.isVoter(node);
        }

        @Override
        public void sign(PeerBatch.Builder batch, boolean hasVote) {
            batch.setClockCeiling(ceilings.own());
            rollback.sign(
                    batch.setDiskSlow(syncMonitor.isSlow()).setStopping(batch.getStopping() || rollback.isStuck()));
            if (hasVote) {
                rollback.voted();
            }
        }
    }

    private final class DiskOwner implements RollbackDetector.Owner {
        private final Disk disk;
        private final List<Server> savedServers;
        private final Consumer<String> refuse;

        DiskOwner(Disk disk, List<Server> savedServers, Consumer<String> refuse) {
            this.savedServers = savedServers;
            this.disk = disk;
            this.refuse = refuse;
        }

        @Override
        public ClusterQuorum holders() {
            return membership.holders();
        }

        @Override
        public List<Server> listedAtStart() {
            return savedServers;
        }

        @Override
        public List<Server> listed() {
            return services.map().servers();
        }

        @Override
        public void schedule(long delayNanos, LongConsumer atNanos) {
            services.loop()
                    .schedule(delayNanos, () -> atNanos.accept(services.loop().nanos()));
        }

        @Override
        public void pairRecorded() {
            all().stream().filter(replica -> replica.raft().isLeader()).forEach(Replica::wake);
        }

        @Override
        public boolean isInDoubt() {
            return all().stream()
                    .anyMatch(replica ->
                            replica.status != Status.SEALED && replica.raft().isDoubtful());
        }

        @Override
        public boolean awaitsRoom() {
            return disk.awaitsRoom();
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
                        || route.generation() <= replica.descriptor().getGeneration()) {
                    groups.add(replica.descriptor().getMembers());
                    groups.add(replica.raft().members());
                }
            }
            if (!confirmed()) {
                // The ranges may have changed while this server was down, and an old copy may lack some altogether.
                services.map()
                        .routesOn(services.node())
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
            withdrawAll();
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
            return peers.deliverToSelf(inbox::deliver) || parallelApply.finishDone();
        }

        @Override
        public void send() {
            persistence.flushLog();
            peers.flush();
        }
    }
}
