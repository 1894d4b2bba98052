package dev.meander.sim.cluster;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Protos;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.home.state.HomeRow;
import dev.meander.server.home.state.KeySegment;
import dev.meander.sim.world.Violation;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RemnantRecords;
import dev.meander.wire.ReplicaRecord;
import dev.meander.wire.WireIndex;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the disks of a cluster at rest: replicas are identical, homes agree with the ground, and nothing is stray. */
final class DiskCheck {
    /** Records with lower ids are about the server itself. */
    private static final long FIRST_RANGE_ID = 1 << 16;

    /** The record of the rows that wait for their keys to be whole elsewhere. At rest there are none. */
    private static final long REMNANTS_ID = 3;

    private record Row(ItemName name, Key key) {}

    private record Whereabouts(long cell, long version, boolean expires) {}

    private final SimCluster cluster;

    DiskCheck(SimCluster cluster) {
        this.cluster = cluster;
    }

    /** Whether every replica of a range has applied equally far, has that on its disk, and has no change, drop or index pending. */
    boolean ready() {
        Map<Long, Long> applied = new HashMap<>();
        for (Machine machine : cluster.running()) {
            byte[] remnants = machine.drive.image.records().getOrDefault(REMNANTS_ID, new byte[0]);
            if (Protos.parse(RemnantRecords.parser(), remnants).getRemnantsCount() > 0) {
                return false;
            }
            for (Map.Entry<Long, Long> range : machine.node().appliedIndexes().entrySet()) {
                ReplicaRecord saved = record(machine, range.getKey());
                long index = range.getValue();
                if (applied.computeIfAbsent(range.getKey(), id -> index) != index
                        || saved.getRaft().getBaseIndex() != index
                        || saved.getMeta().getPendingCount() > 0
                        || saved.getMeta().getCutsList().stream().anyMatch(cut -> cut.getCleared() == 0)) {
                    return false;
                }
            }
        }
        return indexes().stream().allMatch(index -> index.getPhase() == WireIndex.Phase.OPEN);
    }

    private List<WireIndex> indexes() {
        RangeDescriptor keeper = cluster.rangeOf(IndexEntries.KEEPER);
        return record(cluster.holders(keeper).getFirst(), keeper.getId())
                .getMeta()
                .getIndexes()
                .getIndexesList();
    }

    void check() {
        EntryCheck.check(cluster, indexes());
        checkOrphans();
        Map<ItemName, Whereabouts> ground = new HashMap<>();
        Map<ItemName, Whereabouts> homes = new HashMap<>();
        for (RangeDescriptor range : cluster.ranges(Span.ALL)) {
            List<Machine> holders = cluster.holders(range);
            Machine first = holders.getFirst();
            holders.forEach(other -> compare(range, first, other));
            boolean home = RangeKind.of(range) == RangeKind.HOME;
            Map<ItemName, Whereabouts> items = home ? homes : ground;
            int[] held = {0};
            rows(first, range).forEach((row, content) -> {
                Whereabouts at = whereabouts(row, content);
                held[0] += at == null ? 0 : 1;
                if (at != null && !IndexEntries.isEntry(row.name.bytes()) && items.put(row.name, at) != null) {
                    throw new Violation("stray copy", row.name + " is stored twice, once at " + row.key);
                }
            });
            long counted = record(first, range.getId()).getMeta().getItems();
            if (counted != held[0]) {
                throw new Violation(
                        "item count", cluster.describe(range) + " counts " + counted + " and holds " + held[0]);
            }
        }
        if (!ground.equals(homes)) {
            throw new Violation(
                    "homes agree with the ground", "ground and homes are " + Maps.difference(ground, homes));
        }
    }

    /** Rows that no replica owns would come back to life when their keys next do. */
    private void checkOrphans() {
        for (Machine machine : cluster.running()) {
            int owned = machine.drive.image.records().keySet().stream()
                    .map(id -> record(machine, id))
                    .mapToInt(saved -> machine.drive
                            .image
                            .rows(Wire.span(saved.getRange()))
                            .size())
                    .sum();
            int orphans = machine.drive.image.rows(Span.ALL).size() - owned;
            if (orphans != 0) {
                throw new Violation("stray copy", machine + " has " + orphans + " rows outside its ranges");
            }
        }
    }

    private void compare(RangeDescriptor range, Machine first, Machine other) {
        RangeMeta ours = record(first, range.getId()).getMeta();
        RangeMeta theirs = record(other, range.getId()).getMeta();
        if (!agree(ours, theirs) || !rows(first, range).equals(rows(other, range))) {
            throw new Violation(
                    "replicas are identical",
                    cluster.describe(range) + " differs on " + first + " and " + other + ": "
                            + Maps.difference(rows(first, range), rows(other, range)) + "\n" + ours + "\n" + theirs);
        }
    }

    /** What its notes take is a replica's own figure. One that has not saved the range since the upgrade has no count of its pieces. */
    private static boolean agree(RangeMeta one, RangeMeta other) {
        boolean counted =
                one.getShapes().getPieceBytes() != 0 && other.getShapes().getPieceBytes() != 0;
        return replicated(one, counted).equals(replicated(other, counted));
    }

    private static RangeMeta replicated(RangeMeta meta, boolean withPieceBytes) {
        RangeMeta.Builder part = meta.toBuilder().clearNoteBytes();
        if (meta.hasShapes() && !withPieceBytes) {
            part.getShapesBuilder().clearPieceBytes();
        }
        return part.build();
    }

    /** Each replica sweeps expired receipts in its own time, so homes are compared without them. */
    private static Map<Row, Object> rows(Machine machine, RangeDescriptor range) {
        long forgotten = record(machine, range.getId()).getMeta().getForgotten();
        Map<Row, Object> rows = new HashMap<>();
        machine.drive.image.rows(Wire.span(range)).forEach((id, value) -> {
            Row row = new Row(new ItemName(id.name), id.key);
            if (RangeKind.of(range) == RangeKind.GROUND) {
                rows.put(row, ByteString.copyFrom(value));
                return;
            }
            if (KeySegment.isSegment(id.name)) {
                return;
            }
            HomeRow home = HomeRow.decode(ByteBuffer.wrap(value));
            List<HomeRow.Receipt> live = home.receipts().stream()
                    .filter(receipt -> receipt.version() > forgotten)
                    .toList();
            if (home.exists() || !live.isEmpty()) {
                rows.put(row, new HomeRow(home.cell(), home.exists() ? home.version() : 0, home.deadline(), live));
            }
        });
        return rows;
    }

    /** Null for a note, or the home row of a deleted item. */
    private static @Nullable Whereabouts whereabouts(Row row, Object content) {
        if (content instanceof HomeRow home) {
            return home.exists() ? new Whereabouts(home.cell(), home.version(), home.deadline() != 0) : null;
        }
        byte[] bytes = ((ByteString) content).toByteArray();
        return GroundRows.isItem(row.name.bytes())
                ? new Whereabouts(row.key.cell(), Rows.version(bytes, 0), GroundRows.deadline(bytes) != 0)
                : null;
    }

    /** Empty if the id is not that of a range on this disk. */
    private static ReplicaRecord record(Machine machine, long id) {
        byte[] bytes =
                id < FIRST_RANGE_ID ? null : machine.drive.image.records().get(id);
        return bytes == null ? ReplicaRecord.getDefaultInstance() : Protos.parse(ReplicaRecord.parser(), bytes);
    }
}
