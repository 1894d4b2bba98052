package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Setting;
import dev.meander.server.range.store.SavedState;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.World;
import dev.meander.wire.LogEntry;
import dev.meander.wire.NodeRecord;
import dev.meander.wire.NodeRecord.Sighting;
import dev.meander.wire.RaftState;
import dev.meander.wire.ReplicaRecord;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Loses, restores and damages disks whatever else is wrong, also when that costs ranges their majorities. It looks inside all
 * disks to keep to one rule: <b>the last copy of a log entry is never destroyed</b>. So every acknowledged write stays
 * on some disk, and the whole history must keep the promises, through any recovery.
 */
final class DiskLosses {
    private static final Comparator<RaftState> BY_LOG_END = Comparator.comparingLong(DiskLosses::lastTerm)
            .thenComparingLong(raft -> raft.getBaseIndex() + raft.getEntriesCount());

    private final SimCluster cluster;
    private final World world;
    private final Consumer<Runnable> later;
    /** Their disks are about to be lost, are lost for good, or hide a volume that is not mounted. */
    private final Set<Machine> doomed = new HashSet<>();
    /** They have set aside what may be the last copy of an entry. */
    private final Set<Machine> keepers = new HashSet<>();

    private final Set<Machine> mending = new HashSet<>();

    /** {@code later} runs a repair after a while, or when all faults end. */
    DiskLosses(SimCluster cluster, Consumer<Runnable> later) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.later = later;
    }

    /** Its disk counts as no copy, and is left alone, until the result is run. */
    Runnable doom(Machine machine) {
        doomed.add(machine);
        return () -> doomed.remove(machine);
    }

    /** Whether some running server's disk is about to be lost, or one has yet to make up for damage. */
    boolean anyUnsound() {
        mending.removeIf(machine -> machine.up() && !machine.isDamaged() && holdsAllItsRanges(machine));
        return !mending.isEmpty() || cluster.running().stream().anyMatch(doomed::contains);
    }

    /** The copy that mends a range brings none of the ranges that have split off it meanwhile. */
    private boolean holdsAllItsRanges(Machine machine) {
        return cluster.ranges(Span.ALL).stream()
                .filter(range -> cluster.holders(range).contains(machine))
                .allMatch(range -> machine.node().appliedIndexes().containsKey(range.getId()));
    }

    void wipe(Machine victim) {
        stop(victim);
        if (!keepers.contains(victim) && mayLose(victim)) {
            count("disk.wiped");
            victim.wipe();
        }
    }

    /** The copy is made now, and put back after {@code meanwhile}. */
    void restore(Machine victim, Runnable meanwhile) {
        DiskImage copy = victim.drive.image.copy();
        meanwhile.run();
        stop(victim);
        if (mayLose(victim) && isWithinTheLimit(victim, read(copy).node(), copy.syncedBatches())) {
            count("disk.restored");
            victim.restore(copy);
        }
    }

    /** Some of its rows fail their checksums while it runs. Only one disk at a time is damaged. */
    void damage(Machine victim, Span span) {
        if (!anyUnsound() && mayLose(victim)) {
            count("disk.damaged");
            victim.drive.scrubNanos = world.between(MILLIS, 10 * SECONDS);
            victim.drive.damage(span);
            mending.add(victim);
        }
    }

    /** The server starts on an empty folder. Later its volume is mounted over that, and it is restarted. */
    void unmount(Machine victim) {
        if (doomed.contains(victim) || victim.restored || victim.isDamaged()) {
            return;
        }
        victim.stop(world.chance(0.5));
        DiskImage volume = victim.drive.image;
        victim.drive.image = new DiskImage();
        Runnable spare = doom(victim);
        victim.start();
        Runnable mount = () -> {
            victim.stop(world.chance(0.5));
            spare.run();
            if (!mayLose(victim)) {
                // The operator moves what the folder has gained meanwhile to where a recovery looks.
                victim.drive.setAside();
                keepers.add(victim);
            }
            victim.drive.image = volume;
            victim.mayBeWrittenOff = true;
            victim.start();
        };
        world.runFor(world.between(100 * MILLIS, 5 * SECONDS));
        later.accept(mount);
    }

    private void stop(Machine victim) {
        victim.stop(world.chance(0.5));
        later.accept(victim::start);
    }

    private void count(String what) {
        world.count(what);
        world.trace(() -> what);
    }

    private boolean mayLose(Machine victim) {
        List<ReplicaRecord> others = cluster.machines.stream()
                .filter(other -> other != victim && !other.restored && !other.isDamaged() && !doomed.contains(other))
                .flatMap(other -> read(other.drive.image).replicas().stream())
                .toList();
        return !doomed.contains(victim)
                && read(victim.drive.image).replicas().stream()
                        .allMatch(lost -> others.stream().anyMatch(other -> covers(other, lost)));
    }

    /** A replica that is joining or leaving may be deleted, so it is no copy to rely on. */
    private static boolean covers(ReplicaRecord other, ReplicaRecord lost) {
        return other.getRange().getId() == lost.getRange().getId()
                && BY_LOG_END.compare(other.getRaft(), lost.getRaft()) >= 0
                && other.getRange().getMembers().getVotersList().contains(other.getReplica())
                && other.getRange().getLeaving() != other.getReplica()
                && Wire.isMember(lost.getRange(), other.getReplica())
                && other.getRaft().getEntriesList().stream().noneMatch(LogEntry::hasMembers);
    }

    /**
     * Whether the guarantees cover going back to this copy: it is the only old disk, and any server that last saw it
     * just when the copy was made has run on, and knows of nobody that it had parted from.
     */
    private boolean isWithinTheLimit(Machine victim, NodeRecord copy, long syncs) {
        if (cluster.machines.stream().anyMatch(machine -> machine.restored)
                || copy.getNode() != read(victim.drive.image).node().getNode()) {
            return false;
        }
        long lagBeats = 3 + 2 * cluster.settings.get(Setting.CHECKPOINT_MS) / 1000;
        List<Sighting> sightings = cluster.machines.stream()
                .flatMap(other -> read(other.drive.image).node().getSightingsList().stream())
                .filter(sighting -> sighting.getNode() == copy.getNode())
                .toList();
        return sightings.stream().anyMatch(seen -> seen.getSyncs() > syncs)
                && sightings.stream()
                        .allMatch(seen -> seen.getSyncs() > syncs
                                || seen.getBeat() + lagBeats < copy.getHistory().getBeat()
                                || (seen.hasParted() && seen.getParted().getPeersCount() == 0));
    }

    private SavedState read(DiskImage image) {
        return SavedState.read(image.recovered(), world.random());
    }

    private static long lastTerm(RaftState raft) {
        return raft.getEntriesCount() == 0
                ? raft.getBaseTerm()
                : raft.getEntriesList().getLast().getTerm();
    }
}
