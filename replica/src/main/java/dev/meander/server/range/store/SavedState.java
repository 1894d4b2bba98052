package dev.meander.server.range.store;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Protocol;
import dev.meander.raft.Raft;
import dev.meander.server.base.ClusterVersion;
import dev.meander.server.base.Protos;
import dev.meander.server.range.history.HistoryLog;
import dev.meander.storage.Disk;
import dev.meander.wire.Change;
import dev.meander.wire.DiskHistory;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.LogBatch;
import dev.meander.wire.MapReply;
import dev.meander.wire.NodeRecord;
import dev.meander.wire.PairReport;
import dev.meander.wire.RaftState;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RemnantRecords;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * What a server finds on its disk, with the log replayed over the checkpoint. A replica's record has its range's id,
 * and the mark that a removed one leaves has that id negated. One that has both is sealed.
 *
 * @param servers with the absorbers of {@link RemovalMarks}
 * @param removed the last replica id of each range that has left this server
 * @param marked those ranges, as far as their {@link RemovalMarks} describe them
 * @param pendingRecords the ids of the {@link PendingRecords} and {@link EntryRecords} whose contents {@code replicas} now hold
 */
public record SavedState(
        NodeRecord node,
        MapReply servers,
        List<ReplicaRecord> replicas,
        Map<Long, Long> removed,
        List<RangeDescriptor> marked,
        List<Long> pendingRecords,
        RemnantRecords remnants,
        Map<Long, byte[]> feedHistory) {
    static final int FORMAT = 1;
    static final long NODE_RECORD = 1;
    static final long SERVERS_RECORD = 2;
    static final long REMNANTS_RECORD = 3;

    /** A disk that has never been in a cluster is given a new node id. */
    public static SavedState read(Disk.Recovered recovered, RandomGenerator random) {
        Map<Long, List<RaftState>> logged = new HashMap<>();
        DiskHistory history = DiskHistory.getDefaultInstance();
        int version = 0;
        long causalNanos = 0;
        List<NodeRecord.Sighting> sightings = new ArrayList<>();
        List<DiskProgress> hearsay = new ArrayList<>();
        List<PairReport> pairReports = new ArrayList<>();
        for (byte[] bytes : recovered.batches()) {
            LogBatch batch = Protos.parse(LogBatch.parser(), bytes);
            sightings.addAll(batch.getSightingsList());
            hearsay.addAll(batch.getHearsayList());
            pairReports.addAll(batch.getPairReportsList());
            version = Math.max(version, batch.getVersion());
            causalNanos = Math.max(causalNanos, batch.getCausalNanos());
            history = batch.hasHistory() ? batch.getHistory() : history;
            for (LogBatch.Record record : batch.getRecordsList()) {
                logged.computeIfAbsent(record.getRange(), range -> new ArrayList<>())
                        .add(record.getChange());
            }
        }
        byte[] nodeBytes = recovered.records().get(NODE_RECORD);
        NodeRecord node = nodeBytes == null
                ? NodeRecord.newBuilder()
                        .setFormat(FORMAT)
                        .setNode(Ids.newNode(random))
                        .build()
                : Protos.parse(NodeRecord.parser(), nodeBytes);
        checkState(
                node.getFormat() == FORMAT,
                "the data has format %s, and this version reads %s",
                node.getFormat(),
                FORMAT);
        // Throws for the folder of a later release, whose other records this one might take for damaged.
        var _ = new ClusterVersion(
                Protocol.SERVERS.versions, node.getCluster() != 0, Math.max(version, node.getVersion()));
        MapReply servers = MapReply.getDefaultInstance();
        RemnantRecords remnants = RemnantRecords.getDefaultInstance();
        List<ReplicaRecord> replicas = new ArrayList<>();
        Map<Long, Long> removed = new HashMap<>();
        List<RangeDescriptor> marked = new ArrayList<>();
        Map<Long, List<Change>> pending = PendingRecords.read(recovered.records());
        Map<Long, List<RaftState>> entries = EntryRecords.read(recovered.records());
        List<Long> pendingRecords = new ArrayList<>();
        Map<Long, byte[]> feedHistory = new HashMap<>();
        for (Map.Entry<Long, byte[]> entry : recovered.records().entrySet()) {
            long id = entry.getKey();
            if (id == NODE_RECORD) {
                continue;
            }
            if (id == SERVERS_RECORD) {
                servers = Protos.parse(MapReply.parser(), entry.getValue());
            } else if (id == REMNANTS_RECORD) {
                remnants = Protos.parse(RemnantRecords.parser(), entry.getValue());
            } else if (HistoryLog.owns(id)) {
                feedHistory.put(id, entry.getValue());
            } else if (PendingRecords.owns(id) || EntryRecords.owns(id)) {
                pendingRecords.add(id);
            } else if (id < 0) {
                removed.put(-id, Longs.fromByteArray(entry.getValue()));
                RemovalMarks.rangeIn(entry.getValue()).ifPresent(marked::add);
            } else {
                ReplicaRecord record = Protos.parse(ReplicaRecord.parser(), entry.getValue());
                RaftState saved = EntryRecords.withEntries(record.getRaft(), entries.getOrDefault(id, List.of()));
                RaftState raft = Raft.replay(saved, logged.getOrDefault(id, List.of()));
                replicas.add(record.toBuilder()
                        .setRaft(
                                recovered.doubtfulTail()
                                        ? raft.toBuilder().setDoubtful(true).build()
                                        : raft)
                        .setMeta(record.getMeta().toBuilder().addAllPending(pending.getOrDefault(id, List.of())))
                        .build());
            }
        }
        if (node.getCluster() == 0) {
            // It holds nothing, but may be a copy from before its id joined and made promises.
            node = node.toBuilder().setNode(Ids.newNode(random)).build();
        }
        if (history.getSerial() > node.getHistory().getSerial()) {
            node = node.toBuilder().setHistory(history).build();
        }
        node = node.toBuilder().setVersion(Math.max(version, node.getVersion())).build();
        node = node.toBuilder()
                .setCausalNanos(Math.max(causalNanos, node.getCausalNanos()))
                .addAllSightings(sightings)
                .addAllHearsay(hearsay)
                .addAllPairReports(pairReports)
                .setOutdated(node.getOutdated() || recovered.lostWrites())
                .setCutTail(node.getCutTail() || (recovered.doubtfulTail() && !node.getOutdated()))
                .build();
        return new SavedState(node, servers, replicas, removed, marked, pendingRecords, remnants, feedHistory);
    }
}
