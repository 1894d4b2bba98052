package dev.meander.server.rollback;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.meander.protocol.Ids;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.wire.DiskHistory;
import dev.meander.wire.DiskHistory.Absence;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.DiskState;
import dev.meander.wire.DiskState.Verdict;
import dev.meander.wire.LogBatch;
import dev.meander.wire.Members;
import dev.meander.wire.NodeRecord;
import dev.meander.wire.NodeRecord.Sighting;
import dev.meander.wire.PairReport;
import dev.meander.wire.Parted;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.Server;
import dev.meander.wire.Testimony;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Decides whether this server's disk may be used, and gives other servers the evidence about theirs. The package's
 * comment defines the terms and has the argument.
 *
 * <p>The verdict goes from {@code WAITING} to {@code CONFIRMED}, and from either to {@code OUTDATED}, which is final
 * and is saved. Invariant: the count of syncs rises only while the disk is confirmed.
 */
public final class RollbackDetector {
    /** From the sync of one beat to the logging of the next. */
    static final int BEAT_TICKS = 10;

    /** The detector ticks at least this often, whatever the server's tick is. Beats are how closely peers can date a copy. */
    private static final long MAX_TICK_NANOS = 100_000_000;

    /** By how many beats a saved sighting may lag and be current: the last may be untold, and the peer logs once a beat. */
    private static final int SAVED_LAG_BEATS = 2;

    /** The server around the detector. */
    public interface Owner {
        /** The servers that hold replicas. */
        ClusterQuorum holders();

        /** The servers as this disk listed them when it started. */
        List<Server> listedAtStart();

        List<Server> listed();

        void schedule(long delayNanos, LongConsumer atNanos);

        /** {@link #mayCommitWith} has become true for some partner. */
        void pairRecorded();

        /** Whether some replica may have lost the end of its log. */
        boolean isInDoubt();

        /** Whether the disk has yet to make sure of what it has read. It can testify, but must not be confirmed. */
        boolean awaitsRoom();

        long syncedBatches();

        void log(DiskHistory history, Runnable synced);

        /** The next batch to the node. Unless it is urgent, it leaves within a few ticks. */
        PeerBatch.Builder batchTo(long node, boolean urgent);

        DiskPeers peers();

        /** The node has just been refused as outdated. */
        void sawOutdated(long node);

        /** The node has proved this disk outdated. Its replicas must stop at once. */
        void outdated(long prover);

        /** The node has gone on from an old copy, without what this disk holds. This server must stop. */
        void forked(long node);
    }

    private final Owner owner;
    private final Sightings sightings;
    private final RelayedSyncCounts hearsay;
    private final AbsentVoters absentVoters;
    private final ForkGracePeriod gracePeriod;
    private final PairReporter reporter;
    private final PairRecords records;
    private final long self;
    private final long boot;
    private final long syncsAtBoot;
    private final long beatAtBoot;
    private final long patienceNanos;
    private final long tickNanos;
    private final long ticksPerServerTick;

    private final Map<Long, Testimony> testimonies = new HashMap<>();
    /** The last batch of each peer that has been sighted since this server started. */
    private final Map<Long, DiskProgress> progress = new HashMap<>();
    /** The voters that have yet to answer, while it waits, and the old copies that it waits among. */
    private final Set<Long> unheard = new TreeSet<>();

    /** The nodes whose last batch came from an old copy of their disk. */
    private final Set<Long> oldCopies = new HashSet<>();

    /** It waits because several peers have gone back in time, and nobody can tell that it has not. */
    private boolean amongOldCopies;

    /** The operator has said that this disk is no old copy. */
    private boolean vouched;

    /** It has told, or is telling, every server what it has heard of that one's disk. */
    private boolean toldAll;

    /** The process is about to end, and takes part in nothing more. */
    private boolean left;

    private Recorders recorders = new Recorders(new ClusterQuorum(Map.of()));

    /** As of the last announcement: the voters, and those of them that it said this server has parted from. */
    private Set<Long> voters = Set.of();

    private List<Long> announcedParted = List.of();

    /** Likewise the watchers. */
    private Set<Long> watchers = Set.of();

    private Verdict verdict;
    /** In this start, even if it has been proved outdated since. */
    private boolean wasConfirmed;

    /** The log's end has been cut for damage, and the disk is not known to lack more than that. */
    private boolean cutTail;

    private long patienceEndNanos;
    private boolean patient = true;
    private boolean changed;
    /** As last logged. */
    private DiskHistory history;
    /** That has yet to be synced. Only one is under way at a time. */
    private boolean logging;
    /** What peers are told: the history's beat or, while that is being logged, the one before. */
    private long syncedBeat;

    private long syncsAtBeat;
    /** Some peer has seen the last beat, so this server is in touch and may be making promises. */
    private boolean beatSeen;

    private int ticksToBeat;
    private int ticksToTell;
    private Runnable withoutContinuity = () -> {};

    /** The peers that were starting too when they testified. */
    private final Set<Long> starting = new HashSet<>();

    /** Those that were confirmed when they last testified. */
    private final Set<Long> serving = new HashSet<>();

    /** {@code boot} is random for each start. {@code saved} has no cluster if the disk is new. */
    public RollbackDetector(Owner owner, Settings settings, NodeRecord saved, long boot, long nowNanos) {
        this.ticksPerServerTick = Math.ceilDiv(settings.nanos(Setting.TICK_MS), MAX_TICK_NANOS);
        this.tickNanos = settings.nanos(Setting.TICK_MS) / ticksPerServerTick;
        this.owner = owner;
        this.sightings = new Sightings(saved.getSightingsList(), tickNanos, nowNanos);
        this.gracePeriod = new ForkGracePeriod(2 * BEAT_TICKS * tickNanos, settings.nanos(Setting.CONFIRM_MS));
        this.hearsay = new RelayedSyncCounts(saved.getHearsayList());
        this.reporter = new PairReporter(new ReporterOwner(), saved.getNode());
        this.records = new PairRecords(saved.getPairReportsList());
        this.self = saved.getNode();
        this.boot = boot;
        this.syncsAtBoot = owner.syncedBatches();
        this.patienceNanos = settings.nanos(Setting.CONFIRM_MS);
        this.patienceEndNanos = nowNanos + patienceNanos;
        this.history = saved.getHistory();
        this.absentVoters = new AbsentVoters(history.getAbsencesList());
        this.beatAtBoot = history.getBeat();
        this.syncedBeat = beatAtBoot;
        this.syncsAtBeat = syncsAtBoot;
        this.cutTail = saved.getCutTail() && saved.getCluster() != 0;
        this.verdict =
                saved.getOutdated() ? Verdict.OUTDATED : saved.getCluster() == 0 ? Verdict.CONFIRMED : Verdict.WAITING;
    }

    public long boot() {
        return boot;
    }

    /**
     * Runs just before the disk is confirmed, if nobody can say for how long this server went on after its last sync. That
     * is so if a voter is silent and no peer has run throughout. It is also so if it is a sole voter, or if a fellow voter
     * is starting too, since the two may have been a majority.
     */
    public void onConfirmedWithoutContinuity(Runnable action) {
        withoutContinuity = action;
    }

    /** Until it is, the server must not log, vote, answer or delete anything. */
    public boolean confirmed() {
        return verdict == Verdict.CONFIRMED && !left;
    }

    /** Unconfirmed, and not merely for the first moments of a start. */
    public boolean isStuck() {
        return verdict == Verdict.OUTDATED || (verdict == Verdict.WAITING && (!patient || owner.awaitsRoom()));
    }

    /**
     * Whether the group's other voters rule out that this disk has lost the end of its log: one of them has a current
     * sighting at first hand, and each of the rest has too, or had parted from this server.
     */
    public boolean rulesOutLossIn(Members group) {
        List<Long> others =
                DiskPeers.votersOf(group).filter(node -> node != self).toList();
        List<Long> rest =
                others.stream().filter(node -> !isSightedFirstHandBy(node)).toList();
        return rest.size() < others.size() && hadPartedFrom(rest);
    }

    /** Whether that node ran throughout and has testified, so that it knew of every sync that it had been told of. */
    boolean isSightedFirstHandBy(long node) {
        Testimony testimony = testimonies.get(node);
        return testimony != null && isFirstHand(testimony);
    }

    /** The group's other voters that this server has long not sighted. */
    public List<Long> partedIn(Members group) {
        return DiskPeers.votersOf(group)
                .distinct()
                .filter(node -> node != self && sightings.partings.hasPartedFrom(node))
                .toList();
    }

    /**
     * Takes the operator's word that this disk is no old copy, once its peers have had their time to prove otherwise.
     * Nobody can know that a doubtful end of the log held nothing. Returns whether the disk is confirmed.
     */
    public boolean vouch(long nowNanos) {
        vouched = !owner.isInDoubt();
        judge(nowNanos, false);
        vouched = false;
        return confirmed();
    }

    /** Whether writes that only this server and that one hold may commit. If not, it sees to it that they may. */
    public boolean mayCommitWith(long partner) {
        return reporter.isRecorded(partner);
    }

    /**
     * Whether enough servers to record a pair have been heard just now, or have yet to be missed. Each answers a report, even if it cannot log it.
     *
     * @param idle whether a node is heard, but says that it does not serve
     */
    public boolean reachesRecorders(long nowNanos, LongPredicate idle) {
        return !reporter.isOverdue()
                || recorders()
                        .areEnough(node -> node == self || gracePeriod.isInTouch(node, nowNanos) || idle.test(node));
    }

    public boolean hasPairReports() {
        return !owner.holders().isSmall();
    }

    @SuppressWarnings("ReferenceEquality") // the very same count
    private Recorders recorders() {
        if (recorders.all() != owner.holders()) {
            recorders = new Recorders(owner.holders());
        }
        return recorders;
    }

    /** Whether the node was a voter of some range here, a beat ago at most. */
    public boolean isVoter(long node) {
        return voters.contains(node);
    }

    /** Parts from all voters, so that none of them need wait for this server, nor it for them. No replica may act after this. */
    public void leave() {
        boolean wasServing = confirmed();
        left = true;
        if (wasServing) {
            announceAtOnce();
        }
    }

    /** A range may move here while one of its voters is dead. If this server died before it had said so, it would wait for that one. */
    public void replicaAdded(Members group) {
        if (confirmed() && !voters.containsAll(partedIn(group))) {
            announceAtOnce();
        }
    }

    private void announceAtOnce() {
        announce(true);
        if (hasPairReports()) {
            reporter.setParted(announcedParted);
        }
    }

    /** Whether each of the group's other voters has answered since this server started. */
    public boolean hasHeardFromAll(Members group, long self) {
        return DiskPeers.votersOf(group).allMatch(node -> node == self || testimonies.containsKey(node));
    }

    /** Whether a replica of this group may be overwritten or deleted now. If not, ask again: the wait is bounded. */
    public boolean mayDiscard(Members group, long self, long nowNanos) {
        List<Long> awaited = DiskPeers.votersOf(group)
                .filter(node -> node != self && gracePeriod.isAwaited(node, nowNanos))
                .toList();
        awaited.forEach(node -> owner.batchTo(node, false).setHello(true));
        return confirmed() && awaited.isEmpty();
    }

    /** Whether most of the group's voters have been heard just now. If not, they are asked for a word. */
    public boolean isInTouchWith(Members group, long self, long nowNanos) {
        List<Long> silent = DiskPeers.votersOf(group)
                .distinct()
                .filter(node -> node != self && !gracePeriod.isInTouch(node, nowNanos))
                .toList();
        boolean most = 2L * silent.size() < DiskPeers.votersOf(group).distinct().count();
        if (!most) {
            silent.forEach(node -> owner.batchTo(node, false).setHello(true));
        }
        return most;
    }

    public DiskState state() {
        DiskState.Builder state = DiskState.newBuilder()
                .setVerdict(verdict)
                .setAwaitsRoom(owner.awaitsRoom())
                .setLostWrites(cutTail && verdict == Verdict.OUTDATED);
        return (verdict == Verdict.WAITING && !patient
                        ? state.addAllAwaited(unheard)
                                .setAmongOldCopies(amongOldCopies)
                                .setVouchable(!amongOldCopies && !owner.isInDoubt())
                        : state)
                .build();
    }

    /** How far the disks of these voters have got. At their leader, that is past all that they have committed. */
    public List<DiskProgress> progressOf(Members group) {
        List<DiskProgress> disks = new ArrayList<>();
        addProgressOf(group, disks);
        return disks;
    }

    /** Adds those of a further group. False if the list then has all disks that are known, so that no group need follow. */
    public boolean addProgressOf(Members group, List<DiskProgress> disks) {
        for (int i = 0; i < group.getVotersCount(); i++) {
            addProgress(Ids.nodeOf(group.getVoters(i)), disks);
        }
        for (int i = 0; i < group.getOldVotersCount(); i++) {
            addProgress(Ids.nodeOf(group.getOldVoters(i)), disks);
        }
        return disks.size() <= progress.size();
    }

    private void addProgress(long node, List<DiskProgress> disks) {
        for (DiskProgress disk : disks) {
            if (disk.getNode() == node) {
                return;
            }
        }
        DiskProgress disk =
                node == self ? progress(self, boot, syncsAtBoot, owner.syncedBatches()) : progress.get(node);
        if (disk != null) {
            disks.add(disk);
        }
    }

    private static DiskProgress progress(long node, long boot, long syncsAtBoot, long syncs) {
        return DiskProgress.newBuilder()
                .setNode(node)
                .setBoot(boot)
                .setSyncsAtBoot(syncsAtBoot)
                .setSyncs(syncs)
                .build();
    }

    /** Takes another server's word on disks, before anything is logged on that word. */
    public void hear(List<DiskProgress> disks) {
        for (int i = 0; i < disks.size(); i++) {
            if (disks.get(i).getNode() != self) {
                hearsay.add(disks.get(i));
            }
        }
    }

    /** Whether hearsay shows that the sender, whose disk is among these, has started from an old copy. */
    public boolean isOldCopy(long sender, List<DiskProgress> disks) {
        return Iterables.any(disks, disk -> disk.getNode() == sender && hearsay.provesOld(disk));
    }

    /** Fills in every batch that leaves. */
    public void sign(PeerBatch.Builder batch) {
        Sighting seen = sightings.of(batch.getTo());
        batch.setBoot(boot)
                .setSyncsAtBoot(syncsAtBoot)
                .setSyncs(owner.syncedBatches())
                .setBeat(syncedBeat)
                .setUnconfirmed(verdict != Verdict.CONFIRMED || absentVoters.isWithheldFrom(batch.getTo()))
                .setSeenSyncs(seen.getSyncs())
                .setSeenBoot(seen.getBoot());
        DiskProgress said = hearsay.of(batch.getTo());
        if (said != null && said.getSyncs() > seen.getSyncs()) {
            batch.setSaidOfReceiver(said);
        }
    }

    /** A batch with a vote, or a request for one, has been signed. */
    public void voted() {
        if (absentVoters.awaitsVote()) {
            absentVoters.voted();
        }
    }

    /** Takes every batch that arrives. False if nothing else in it may be acted on. */
    public boolean admit(PeerBatch batch, long nowNanos) {
        long from = batch.getFrom();
        sightings.noteAwake(nowNanos);
        if (left) {
            return false;
        }
        if (batch.getForkedBoot() == boot) {
            owner.forked(from);
            return false;
        }
        if (!exposesThisDisk(batch) && !hearsayExposesThisDisk(batch)) {
            absentVoters.end(from);
        } else if (mayHaveForked(batch)) {
            owner.batchTo(from, true).setForkedBoot(batch.getBoot());
            return false;
        } else {
            provedOldBy(
                    from,
                    Math.max(batch.getSeenSyncs(), batch.getSaidOfReceiver().getSyncs()));
        }
        // An outdated peer's word counts too, since it has said all that it ever will.
        if (batch.getTestimony().getBoot() == boot) {
            if (batch.getSeenBoot() == boot) {
                // It has sighted this start, so it no longer speaks of the last.
                testimonies.putIfAbsent(from, Testimony.getDefaultInstance());
            } else {
                testimonies.put(from, batch.getTestimony());
            }
            long reported = PairRecords.highestSyncs(self, batch.getTestimony().getPairReportsList());
            if (verdict == Verdict.WAITING && reported > syncsAtBoot) {
                provedOldBy(from, reported);
            }
            if (batch.getUnconfirmed()) {
                starting.add(from);
                serving.remove(from);
            } else {
                serving.add(from);
            }
            hearsay.told(from);
            if (!amongOldCopies) {
                unheard.remove(from);
            }
        }
        if (isBehindItsSighting(batch)) {
            // It is from an old copy, or has only been overtaken. The sender can tell which from the answer.
            var _ = owner.batchTo(from, true);
            return false;
        }
        oldCopies.remove(from);
        if (!batch.getStopping()) {
            gracePeriod.heard(from, nowNanos);
        }
        if (!batch.getUnconfirmed()) {
            changed |= sightings.record(batch);
            progress.put(from, progress(from, batch.getBoot(), batch.getSyncsAtBoot(), batch.getSyncs()));
            if (confirmed() && announcedParted.contains(from)) {
                // The other peers and the recorders must know before anything is promised to it.
                announceAtOnce();
            }
        }
        if (batch.hasPairReport()) {
            record(batch.getPairReport());
        }
        if (batch.getPairReportHeard() != 0) {
            reporter.acknowledged(from, batch.getPairReportHeard() - boot);
        }
        if (batch.getHello()) {
            owner.batchTo(from, true)
                    .setTestimony(sightings.testimony(from, batch.getBoot()).toBuilder()
                            .setOutdated(verdict == Verdict.OUTDATED)
                            .addAllPairReports(batch.getUnconfirmed() ? records.about(from) : List.of()));
        }
        // Beats that only others see would leave no peer with a current sighting.
        beatSeen |= batch.getSeenSyncs() >= syncsAtBeat && (voters.contains(from) || watchers.contains(from));
        return true;
    }

    /** A disk that cannot log the report does not acknowledge it. The sender repeats it. */
    private void record(PairReport report) {
        changed |= records.record(report);
        var _ = owner.batchTo(report.getNode(), false);
        Runnable acknowledge =
                () -> owner.batchTo(report.getNode(), true).setPairReportHeard(report.getBoot() + report.getSerial());
        if (!records.awaitsSync(report.getNode())) {
            acknowledge.run();
        } else if (confirmed()) {
            owner.log(history, () -> {
                records.synced(report);
                acknowledge.run();
            });
        }
    }

    private void provedOldBy(long node, long seenSyncs) {
        // A restored copy may have a torn end too, but what was cut is one group, which counts as its first batch.
        if (cutTail && seenSyncs > syncsAtBoot + 1) {
            cutTail = false;
            changed = true;
        }
        if (verdict != Verdict.OUTDATED) {
            verdict = Verdict.OUTDATED;
            changed = true;
            owner.outdated(node);
        }
    }

    /** A sighting from this very start that is too high shows a machine that has been restored with its memory. */
    private boolean exposesThisDisk(PeerBatch batch) {
        Absence absence = absentVoters.of(batch.getFrom());
        long own = batch.getSeenBoot() == boot
                ? owner.syncedBatches()
                : absence == null ? syncsAtBoot : absence.getSyncs();
        return batch.getSeenSyncs() > own;
    }

    private boolean hearsayExposesThisDisk(PeerBatch batch) {
        DiskProgress said = batch.getSaidOfReceiver();
        return said.getSyncs() > (said.getBoot() == boot ? owner.syncedBatches() : syncsAtBoot);
    }

    /**
     * An old disk does harm only by voting, so until then it can simply be given up. And a disk that is exposed while it
     * waits, by a count that it never reached, may be just a copy from the time of the absence.
     */
    private boolean mayHaveForked(PeerBatch batch) {
        Absence absence = absentVoters.of(batch.getFrom());
        return absence != null
                && absence.getVoted()
                && batch.getSeenBoot() != boot
                && (wasConfirmed || (exposesThisDisk(batch) && batch.getSeenSyncs() <= syncsAtBoot));
    }

    private boolean isBehindItsSighting(PeerBatch batch) {
        Sighting seen = sightings.of(batch.getFrom());
        if (seen.getBoot() != batch.getBoot() && batch.getSyncsAtBoot() < seen.getSyncs()) {
            oldCopies.add(batch.getFrom());
            owner.sawOutdated(batch.getFrom());
            return true;
        }
        return batch.getSyncs() < seen.getSyncs();
    }

    /** For each tick of the server. */
    public void tick(long nowNanos) {
        for (long tick = 1; tick < ticksPerServerTick; tick++) {
            owner.schedule(tick * tickNanos, this::tickOnce);
        }
        tickOnce(nowNanos);
    }

    private void tickOnce(long nowNanos) {
        sightings.noteAwake(nowNanos);
        sightings.partings.tick();
        boolean wasPatient = patient;
        patient = (patient && nowNanos < patienceEndNanos) || owner.awaitsRoom();
        boolean beat = --ticksToTell <= 0;
        judge(nowNanos, beat || patient != wasPatient);
        if (beat) {
            ticksToTell = BEAT_TICKS;
            hearsay.untold().forEach(this::ask);
            changed |= sightings.keepPartings();
        }
        if (!confirmed()) {
            return;
        }
        if (--ticksToBeat <= 0) {
            ticksToBeat = BEAT_TICKS;
            if (beatSeen && !logging) {
                log(syncedBeat + 1);
            } else {
                announce(false);
                if (sightings.hasUnlogged() && !logging) {
                    log(syncedBeat);
                }
            }
        }
        if (!announcedParted.equals(partedVoters())) {
            announce(false);
        }
        if (absentVoters.needsLogging() && !logging) {
            log(syncedBeat);
        }
        if (hasPairReports()) {
            reporter.tick(announcedParted);
        }
    }

    private void ask(long node) {
        owner.batchTo(node, true).setHello(true);
    }

    /** Only a {@code thorough} judgement, about once a beat, asks servers that are no peers. */
    private void judge(long nowNanos, boolean thorough) {
        if (verdict != Verdict.WAITING || left) {
            return;
        }
        if (owner.awaitsRoom()) {
            // Its peers get their time to answer from when it first asks them.
            patienceEndNanos = nowNanos + patienceNanos;
            return;
        }
        DiskPeers peers = owner.peers();
        voters = peers.voters();
        // A disk without replicas has promised nothing, unless it is a copy from before it had any.
        Set<Long> required = voters.isEmpty() && patient ? peers.watchers() : voters;
        // Other nodes were not told of every beat, so their sightings say nothing of when this disk stopped.
        Map<Long, Testimony> current = Maps.filterEntries(
                testimonies,
                entry -> peers.all().contains(entry.getKey()) && isCurrent(entry.getValue(), SAVED_LAG_BEATS));
        boolean firstHand = current.values().stream().anyMatch(this::isFirstHand);
        if (!toldAll && !firstHand && (!patient || !Collections.disjoint(voters, testimonies.keySet()))) {
            toldAll = true;
            hearsay.tellAll();
            hearsay.untold().forEach(this::ask);
        }
        unheard.clear();
        peers.all().stream().filter(node -> !testimonies.containsKey(node)).forEach(unheard::add);
        unheard.forEach(this::ask);
        unheard.retainAll(voters);
        Set<Long> oldPeers = Sets.intersection(peers.all(), oldCopies);
        amongOldCopies = !firstHand && oldPeers.size() > 1;
        if (amongOldCopies) {
            unheard.addAll(oldPeers);
            // In case what came from them was only late.
            oldPeers.forEach(node -> owner.batchTo(node, false).setHello(true));
            return;
        }
        if (testimonies.keySet().containsAll(required)
                || (!patient && (vouched || rulesOutLaterWrites(peers, current, firstHand)))) {
            if ((!firstHand && !unheard.isEmpty()) || peers.mayHaveBeenMajority(self, starting)) {
                withoutContinuity.run();
            }
            verdict = Verdict.CONFIRMED;
            wasConfirmed = true;
            cutTail = false;
            for (long node : unheard) {
                absentVoters.begin(node, syncsAtBoot);
                gracePeriod.waited(node, nowNanos);
            }
        } else if (thorough && nowNanos > patienceEndNanos - patienceNanos / 2) {
            askFurther(peers);
        }
    }

    /** Peers are asked again, since a voter that they still hear may have parted from this server since. */
    private void askFurther(DiskPeers peers) {
        Set<Long> nodes = new TreeSet<>(Sets.union(peers.all(), answers().worthAsking()));
        nodes.remove(self);
        nodes.forEach(this::ask);
    }

    private boolean rulesOutLaterWrites(DiskPeers peers, Map<Long, Testimony> current, boolean firstHand) {
        return peersRuleOutLaterWrites(peers, current, firstHand)
                && !zonesMayHaveGoneOn(peers, current.keySet(), firstHand);
    }

    /** Whether peers saw this disk to its end, and know that the silent voters had parted from it or stopped with it. */
    private boolean peersRuleOutLaterWrites(DiskPeers peers, Map<Long, Testimony> current, boolean firstHand) {
        // A server that holds nothing is not missed, whether it is dead or was only away at the time.
        long counted = peers.all().stream()
                .filter(node -> voters.contains(node)
                        || current.containsKey(node)
                        || owner.holders().members().contains(node))
                .count();
        return ((firstHand || 2L * current.size() > counted) && hadPartedFrom(unheard))
                || 2
                                * current.values().stream()
                                        .filter(RollbackDetector::stoppedWithIt)
                                        .count()
                        > counted;
    }

    /** Whether this may be no outage of several zones, but the restore of a zone that had gone on with those that are away. */
    private boolean zonesMayHaveGoneOn(DiskPeers peers, Set<Long> current, boolean firstHand) {
        Answers answers = answers();
        return firstHand
                ? answers.isOwnZoneOut(serving) && answers.mayHaveGoneOn(unheard, Set.of())
                : answers.mayHaveGoneOn(unheard, answers.zonesThatMissedTheEnd(peers.all(), current));
    }

    private Answers answers() {
        return new Answers(self, testimonies, owner.holders(), owner.listedAtStart(), owner.listed());
    }

    private static boolean stoppedWithIt(Testimony testimony) {
        return !testimony.hasParted();
    }

    /** Whether, by the last that its peers heard, this disk cannot have gone on with any of these nodes. */
    private boolean hadPartedFrom(Collection<Long> nodes) {
        return testimonies.values().stream()
                .filter(testimony -> isCurrent(testimony, SAVED_LAG_BEATS))
                .flatMap(testimony -> testimony.getParted().getPeersList().stream())
                .filter(peer -> peer.getSyncs() <= syncsAtBoot)
                .map(Parted.Peer::getNode)
                .collect(toSet())
                .containsAll(nodes);
    }

    private boolean isFirstHand(Testimony testimony) {
        // The last beat may have been synced and not yet told.
        return testimony.getFirstHand() && isCurrent(testimony, 1);
    }

    private boolean isCurrent(Testimony testimony, long lagBeats) {
        return testimony.hasBeat() && testimony.getBeat() + lagBeats >= beatAtBoot;
    }

    private void log(long beat) {
        checkState(confirmed(), "an unconfirmed disk would catch up with its sightings");
        history = DiskHistory.newBuilder()
                .setSerial(history.getSerial() + 1)
                .setBeat(beat)
                .addAllAbsences(absentVoters.all())
                .build();
        changed = true;
        logging = true;
        Runnable absencesSynced = absentVoters.logging();
        owner.log(history, () -> {
            logging = false;
            absencesSynced.run();
            if (beat > syncedBeat) {
                syncedBeat = beat;
                syncsAtBeat = owner.syncedBatches();
                beatSeen = false;
                ticksToBeat = BEAT_TICKS;
            }
            announce(false);
        });
    }

    /** Followers of one range have no other reason to talk to each other. */
    private void announce(boolean urgent) {
        DiskPeers peers = owner.peers();
        voters = peers.voters();
        watchers = peers.watchers();
        announcedParted = partedVoters();
        // Those that a replica in doubt waits for may hold what this disk has lost, however long ago they parted.
        Parted word = sightings
                .partings
                .word(announcedParted, sightings)
                .setInDoubt(owner.isInDoubt())
                .build();
        if (!peers.voters().isEmpty()) {
            for (long node : peers.all()) {
                owner.batchTo(node, urgent || ticksPerServerTick > 1)
                        .setHello(absentVoters.of(node) != null)
                        .setParted(word);
            }
        }
    }

    private List<Long> partedVoters() {
        return voters.stream()
                .filter(node -> left || sightings.partings.hasPartedFrom(node))
                .toList();
    }

    /** Fills in every batch of the log, so that the disk holds nothing from a peer without the proof that it got so far. */
    public void addSightings(LogBatch.Builder batch) {
        sightings.logWith(batch);
        hearsay.logWith(batch, sightings);
        records.logWith(batch);
        changed |= batch.getHearsayCount() > 0;
    }

    /** Whether {@link #save} has anything new. Asking clears it. */
    public boolean takeChanged() {
        boolean was = changed;
        changed = false;
        return was;
    }

    /** For a checkpoint, which retires the logged history. Forgets the nodes that are gone. */
    public void save(NodeRecord.Builder record, LongPredicate gone) {
        absentVoters.forget(gone);
        progress.keySet().removeIf(gone::test);
        record.addAllHearsay(hearsay.without(gone)).addAllPairReports(records.without(gone));
        record.setHistory(history)
                .setOutdated(verdict == Verdict.OUTDATED)
                .setCutTail(cutTail)
                .addAllSightings(sightings.without(gone));
    }

    private final class ReporterOwner implements PairReporter.Owner {
        @Override
        public Recorders recorders() {
            return RollbackDetector.this.recorders();
        }

        @Override
        public PairReport.Builder describe(Set<Long> partners) {
            PairReport.Builder report = PairReport.newBuilder()
                    .setNode(self)
                    .setBoot(boot)
                    .setSyncsAtBoot(syncsAtBoot)
                    .setSyncs(owner.syncedBatches());
            for (long node : Sets.union(voters, partners)) {
                report.addPeersBuilder()
                        .setNode(node)
                        .setSyncs(sightings.of(node).getSyncs())
                        .setSighted(sightings.partings.hasSighted(node))
                        .setPartner(partners.contains(node));
            }
            return report;
        }

        @Override
        public void send(long node, PairReport report) {
            owner.batchTo(node, true).setPairReport(report);
        }

        @Override
        public void recorded() {
            owner.pairRecorded();
        }
    }
}
