package dev.meander.server.rollback;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.wire.DiskState;
import dev.meander.wire.DiskState.Verdict;
import dev.meander.wire.Members;
import dev.meander.wire.NodeRecord;
import dev.meander.wire.NodeRecord.Sighting;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.Testimony;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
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

    /** The server around the detector. */
    public interface Owner {
        long syncedBatches();

        void logBeat(long beat, Runnable synced);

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
    private final long boot;
    private final long syncsAtBoot;
    private final long beatAtBoot;
    private final long patienceEndNanos;
    /** By how many beats a current sighting may lag after a loss of power, since only checkpoints save it. */
    private final long savedLagBeats;

    private final Map<Long, Testimony> testimonies = new HashMap<>();
    /** The voters that have yet to answer. Once the disk is confirmed: those that it has gone on without. */
    private final Set<Long> unheard = new TreeSet<>();

    private Verdict verdict;
    private boolean patient = true;
    private boolean changed;
    /** The last beat in the log. Peers are told of {@link #syncedBeat}, which is the same or one less. */
    private long loggedBeat;

    private long syncedBeat;
    private long syncsAtBeat;
    /** Some peer has seen the last beat, so this server is in touch and may be making promises. */
    private boolean beatSeen;

    private int ticksToBeat;

    /** {@code boot} is random for each start. {@code saved} has no cluster if the disk is new. */
    public RollbackDetector(Owner owner, Settings settings, NodeRecord saved, long boot, long nowNanos) {
        long tickNanos = settings.nanos(Setting.TICK_MS);
        this.owner = owner;
        this.sightings = new Sightings(saved.getSightingsList(), tickNanos, nowNanos);
        this.boot = boot;
        this.syncsAtBoot = owner.syncedBatches();
        this.patienceEndNanos = nowNanos + settings.nanos(Setting.CONFIRM_MS);
        this.savedLagBeats = 1 + Math.ceilDiv(settings.nanos(Setting.CHECKPOINT_MS), BEAT_TICKS * tickNanos);
        this.beatAtBoot = saved.getBeat();
        this.loggedBeat = beatAtBoot;
        this.syncedBeat = beatAtBoot;
        this.syncsAtBeat = syncsAtBoot;
        this.verdict =
                saved.getOutdated() ? Verdict.OUTDATED : saved.getCluster() == 0 ? Verdict.CONFIRMED : Verdict.WAITING;
    }

    public long boot() {
        return boot;
    }

    /** Until it is, the server must not log, vote, answer or delete anything. */
    public boolean confirmed() {
        return verdict == Verdict.CONFIRMED;
    }

    /** Unconfirmed, and not merely for the first moments of a start. */
    public boolean isStuck() {
        return verdict == Verdict.OUTDATED || (verdict == Verdict.WAITING && !patient);
    }

    /** Whether that node ran throughout and has vouched, so that it knew of every sync that it had been told of. */
    public boolean vouchedFirstHandBy(long node) {
        Testimony testimony = testimonies.get(node);
        return testimony != null && isFirstHand(testimony);
    }

    /** Whether each of the group's other voters has answered since this server started. */
    public boolean hasHeardFromAll(Members group, long self) {
        return DiskPeers.votersOf(group).allMatch(node -> node == self || testimonies.containsKey(node));
    }

    public DiskState state() {
        DiskState.Builder state = DiskState.newBuilder().setVerdict(verdict);
        return (verdict == Verdict.WAITING && !patient ? state.addAllAwaited(unheard) : state).build();
    }

    /** Fills in every batch that leaves. */
    public void sign(PeerBatch.Builder batch) {
        batch.setBoot(boot)
                .setSyncsAtBoot(syncsAtBoot)
                .setSyncs(owner.syncedBatches())
                .setBeat(syncedBeat)
                .setUnconfirmed(!confirmed())
                .setSeenSyncs(sightings.of(batch.getTo()).getSyncs());
    }

    /** Takes every batch that arrives. False if nothing else in it may be acted on. */
    public boolean admit(PeerBatch batch, long nowNanos) {
        long from = batch.getFrom();
        sightings.noteAwake(nowNanos);
        if (batch.getForkedBoot() == boot) {
            owner.forked(from);
            return false;
        }
        boolean exposed = batch.getOutdatedBoot() == boot || batch.getSeenSyncs() > owner.syncedBatches();
        if (exposed && confirmed() && unheard.contains(from)) {
            owner.batchTo(from, true).setForkedBoot(batch.getBoot());
            return false;
        }
        if (exposed && verdict != Verdict.OUTDATED) {
            verdict = Verdict.OUTDATED;
            changed = true;
            owner.outdated(from);
        }
        boolean behind = isBehindItsSighting(batch);
        // An outdated peer has said all that it ever will. One that serves nonetheless must first say if it has forked.
        if (batch.getTestimony().getBoot() == boot && (!behind || batch.getUnconfirmed())) {
            testimonies.put(from, batch.getTestimony());
            unheard.remove(from);
        }
        if (behind) {
            return false;
        }
        if (!batch.getUnconfirmed()) {
            changed |= sightings.record(batch);
        }
        if (batch.getHello()) {
            owner.batchTo(from, true).setTestimony(sightings.testimony(from, batch.getBoot()));
        }
        beatSeen |= batch.getSeenSyncs() >= syncsAtBeat;
        return true;
    }

    private boolean isBehindItsSighting(PeerBatch batch) {
        Sighting seen = sightings.of(batch.getFrom());
        if (seen.getBoot() != batch.getBoot() && batch.getSyncsAtBoot() < seen.getSyncs()) {
            owner.batchTo(batch.getFrom(), true).setOutdatedBoot(batch.getBoot());
            owner.sawOutdated(batch.getFrom());
            return true;
        }
        if (batch.getSyncs() < seen.getSyncs()) {
            // The batch was overtaken, or its machine has been restored with its memory. The sender can tell which
            // from the count in the answer.
            var _ = owner.batchTo(batch.getFrom(), true);
            return true;
        }
        return false;
    }

    public void tick(long nowNanos) {
        sightings.noteAwake(nowNanos);
        patient &= nowNanos < patienceEndNanos;
        if (verdict == Verdict.WAITING) {
            judge(owner.peers());
        }
        if (confirmed() && --ticksToBeat <= 0) {
            ticksToBeat = BEAT_TICKS;
            if (beatSeen && loggedBeat == syncedBeat) {
                logBeat();
            } else {
                announce();
            }
        }
    }

    private void judge(DiskPeers peers) {
        // A disk without replicas has promised nothing, unless it is a copy from before it had any.
        Set<Long> required = peers.voters().isEmpty() && patient ? peers.watchers() : peers.voters();
        long current = peers.all().stream()
                .map(testimonies::get)
                .filter(testimony -> testimony != null && isCurrent(testimony, savedLagBeats))
                .count();
        boolean vouched = testimonies.values().stream().anyMatch(this::isFirstHand)
                || 2 * current > peers.all().size();
        unheard.clear();
        peers.all().stream().filter(node -> !testimonies.containsKey(node)).forEach(unheard::add);
        unheard.forEach(node -> owner.batchTo(node, true).setHello(true));
        unheard.retainAll(peers.voters());
        if (testimonies.keySet().containsAll(required) || (vouched && !patient)) {
            verdict = Verdict.CONFIRMED;
        }
    }

    private boolean isFirstHand(Testimony testimony) {
        // The last beat may have been synced and not yet told.
        return testimony.getFirstHand() && isCurrent(testimony, 1);
    }

    private boolean isCurrent(Testimony testimony, long lagBeats) {
        return testimony.hasBeat() && testimony.getBeat() + lagBeats >= beatAtBoot;
    }

    private void logBeat() {
        checkState(confirmed(), "an unconfirmed disk would catch up with its sightings");
        changed = true;
        owner.logBeat(++loggedBeat, () -> {
            syncedBeat = loggedBeat;
            syncsAtBeat = owner.syncedBatches();
            beatSeen = false;
            ticksToBeat = BEAT_TICKS;
            announce();
        });
    }

    /** Followers of one range have no other reason to talk to each other. */
    private void announce() {
        DiskPeers peers = owner.peers();
        if (!peers.voters().isEmpty()) {
            for (long node : peers.all()) {
                owner.batchTo(node, false).setHello(unheard.contains(node));
            }
        }
    }

    /** Whether {@link #save} has anything new. Asking clears it. */
    public boolean takeChanged() {
        boolean was = changed;
        changed = false;
        return was;
    }

    /** For a checkpoint, which retires the logged beats. Forgets the nodes that are gone. */
    public void save(NodeRecord.Builder record, LongPredicate gone) {
        record.setBeat(loggedBeat).setOutdated(verdict == Verdict.OUTDATED).addAllSightings(sightings.without(gone));
    }
}
