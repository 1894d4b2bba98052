package dev.meander.server.range.store;

import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.state.PostRestartRetention;
import dev.meander.storage.Disk;
import dev.meander.wire.Losses;
import dev.meander.wire.Members;
import dev.meander.wire.NodeRecord;
import dev.meander.wire.RemnantRecords;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that replicas have left behind, until their keys are known to be whole elsewhere.
 *
 * <p>A follower that has missed a split, or cannot apply it for a bad block, takes a snapshot of what is left of its range.
 * Only then can it take the new ranges, which until that moment may have no copy but their leader's. So the rows of their
 * keys stay on the disk, with the follower's last record, as a <em>remnant</em>. Nothing but a recovery reads one, and to
 * that it looks like a set-aside folder in which all other keys are damaged. The ground that a recovery replaces
 * is kept in the same way, since its successor begins with one copy too.
 *
 * <p>The ground of a replica that has moved away <em>lingers</em> for the retention time, however whole it is elsewhere: the
 * disks that it went to may be restored to before they got it. A start begins that time anew.
 *
 * <p>Their record also holds the ballots of displaced replicas, and what one run of a recovery leaves for the next, since 0.3.0 could not start with a new kind of record.
 */
public final class Remnants {
    private static final String MOVED = "moved-";
    private static final String OTHER = "remnant-";

    private record Remnant(ReplicaRecord record, SpanSet keys, boolean moved, long sinceNanos) {}

    private final Services services;
    private final Disk disk;
    private final Persistence persistence;

    /** By the name that a recovery knows each by. No two share a key, and no replica has one of their keys. */
    private final SortedMap<String, Remnant> byName = new TreeMap<>();

    /** By range: see {@code Displacement}. */
    private final Map<Long, ReplicaRecord> ballots = new TreeMap<>();

    private Losses losses;

    public Remnants(Services services, Disk disk, Persistence persistence, RemnantRecords saved) {
        this.services = services;
        this.disk = disk;
        this.persistence = persistence;
        this.losses = saved.getLosses();
        saved.getBallotsList().forEach(ballot -> ballots.put(ballot.getRange().getId(), ballot));
        saved.getRemnantsList()
                .forEach(remnant -> add(
                        remnant.getRecord(), Lists.transform(remnant.getKeysList(), Wire::span), remnant.getMoved()));
    }

    public Losses losses() {
        return losses;
    }

    /** Not those of a run that has been overtaken. */
    public void remember(Losses offered) {
        if (offered.getCluster() != losses.getCluster() || offered.getSerial() > losses.getSerial()) {
            losses = offered;
            save();
        }
    }

    public @Nullable ReplicaRecord ballotOf(long range) {
        return ballots.get(range);
    }

    public void keepBallot(ReplicaRecord ballot) {
        ballots.put(ballot.getRange().getId(), ballot);
        save();
    }

    public void dropBallots(Predicate<ReplicaRecord> which) {
        if (ballots.values().removeIf(which)) {
            save();
        }
    }

    /** To be called before the replica changes, and before any of its rows are erased. */
    public void keep(Replica replica, List<Span> keys) {
        keep(replica, keys, false);
    }

    /** Likewise. */
    public void letLinger(Replica replica) {
        keep(replica, List.of(replica.span()), true);
    }

    /** Whether the folder is the remnant of a replica that has moved away. */
    public static boolean hasMoved(String name) {
        return name.startsWith(MOVED);
    }

    public static boolean isName(String folder) {
        return hasMoved(folder) || folder.startsWith(OTHER);
    }

    public static String nameOf(ReplicaRecord record, boolean moved) {
        return (moved ? MOVED : OTHER) + record.getRange().getId() + "."
                + record.getRange().getGeneration();
    }

    private boolean lingers(Remnant remnant, PostRestartRetention postRestartRetention) {
        return remnant.moved
                && (services.loop().nanos() - remnant.sinceNanos
                                < services.settings().nanos(Setting.RETENTION_MS)
                        || !postRestartRetention.isOver());
    }

    private void keep(Replica replica, List<Span> keys, boolean moved) {
        replica.state().save(persistence.changes());
        add(replica.record(), keys, moved);
        save();
    }

    private void add(ReplicaRecord record, List<Span> keys, boolean moved) {
        byName.put(
                nameOf(record, moved),
                new Remnant(record, new SpanSet(keys), moved, services.loop().nanos()));
    }

    /** The next checkpoint erases the span's rows. */
    public void erased(Span span) {
        if (byName.values().stream().anyMatch(remnant -> remnant.keys.overlaps(span))) {
            byName.values().forEach(remnant -> remnant.keys.remove(span));
            byName.values().removeIf(remnant -> remnant.keys.isEmpty());
            save();
        }
    }

    /**
     * The keys of ranges that have elected a leader without this server, and most of whose voters are in touch. A range that
     * this server belongs to replaces the remnant by its snapshot. While a recovery holds a range, it may yet search the remnant.
     */
    public List<Span> wholeElsewhere(Predicate<Members> isInTouch, PostRestartRetention postRestartRetention) {
        List<Span> whole = new ArrayList<>();
        for (Remnant remnant : byName.values()) {
            if (lingers(remnant, postRestartRetention)) {
                continue;
            }
            for (Span keys : remnant.keys.spans()) {
                for (ClusterMap.Route route : services.map().routes(keys)) {
                    if (route.range().getGeneration()
                                    > remnant.record.getRange().getGeneration()
                            && route.hint().getLeader() != 0
                            && route.range().getHeldBy() == 0
                            && Wire.replicaOn(route.range(), services.node()) == 0
                            && isInTouch.test(route.range().getMembers())) {
                        whole.add(route.span().intersect(keys));
                    }
                }
            }
        }
        return whole;
    }

    private void save() {
        RemnantRecords.Builder all = RemnantRecords.newBuilder().addAllBallots(ballots.values());
        byName.values()
                .forEach(remnant -> all.addRemnantsBuilder()
                        .setRecord(remnant.record)
                        .setMoved(remnant.moved)
                        .addAllKeys(Lists.transform(remnant.keys.spans(), Wire::of)));
        if (losses.getCluster() != 0) {
            all.setLosses(losses);
        }
        if (byName.isEmpty() && ballots.isEmpty() && !all.hasLosses()) {
            persistence.changes().deleteRecord(SavedState.REMNANTS_RECORD);
        } else {
            persistence
                    .changes()
                    .putRecord(SavedState.REMNANTS_RECORD, all.build().toByteArray());
        }
    }

    /** Each as a folder of this server that has just one replica. */
    public SortedMap<String, Disk.Recovered> asFolders() {
        NodeRecord node = NodeRecord.newBuilder()
                .setFormat(SavedState.FORMAT)
                .setNode(services.node())
                .setCluster(persistence.cluster())
                .build();
        SortedMap<String, Disk.Recovered> folders = new TreeMap<>();
        byName.forEach((name, remnant) -> folders.put(name, asFolder(node, remnant.record)));
        return folders;
    }

    public static Disk.Recovered asFolder(NodeRecord node, ReplicaRecord replica) {
        Map<Long, byte[]> records = Map.of(
                SavedState.NODE_RECORD, node.toByteArray(), replica.getRange().getId(), replica.toByteArray());
        return new Disk.Recovered(new TreeMap<>(records), List.of(), false);
    }

    public boolean has(String name) {
        return byName.containsKey(name);
    }

    /** Gives the reader the remnant's rows in the span, and tells it that it has skipped all other keys. */
    public void read(String name, Span span, Disk.RowReader reader, Runnable done) {
        SpanSet skipped = new SpanSet(List.of(span));
        persistence.checkpointSoon(() -> {
            Remnant remnant = byName.get(name);
            if (remnant != null) {
                remnant.keys.spans().forEach(skipped::remove);
            }
            disk.read(span, skipping(skipped, reader), _ -> done.run(), done);
        });
    }

    /** Passes on the rows at all other keys. */
    public static Disk.RowReader skipping(SpanSet skipped, Disk.RowReader reader) {
        return new Disk.RowReader() {
            @Override
            public void row(Key key, byte[] rowName, byte[] value) {
                if (!skipped.contains(key)) {
                    reader.row(key, rowName, value);
                }
            }

            @Override
            public boolean isFull() {
                return reader.isFull();
            }

            @Override
            public boolean salvages() {
                return true;
            }

            @Override
            public void skipped(Span keys) {
                reader.skipped(keys);
            }

            @Override
            public void end() {
                skipped.spans().forEach(reader::skipped);
                reader.end();
            }
        };
    }
}
