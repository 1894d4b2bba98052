package dev.meander.client.internal.feed;

import dev.meander.client.Item;
import dev.meander.client.ItemChange;
import dev.meander.client.ItemChange.Op;
import dev.meander.client.internal.call.Scope;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Rows;
import dev.meander.wire.FeedPosition;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Turns records into the changes of one page, and moves the position past them. */
final class PageBuilder {
    /** What a page has for its changes. */
    enum Form {
        CHANGES,
        ITEMIZED_CHANGES,
        RECORDS,
        RECORDS_FOR_MIRROR
    }

    private static final long MAX_BYTES = 16 << 20;

    /** What a record takes in memory beyond its bytes. */
    private static final long RECORD_BYTES = 48;

    /** With more layers being dropped at once, a drop may come again. That does no harm: its layer has no change in between. */
    private static final int REMEMBERED_DROPS = 16;

    final boolean itemized;
    final boolean forMirror;

    private final boolean keepsRecords;
    private final FeedSpec feed;
    private final FeedPosition.Builder position;
    private final int limit;
    private final long maxHeapBytes;
    private final long beganMicros;
    private final LongSupplier timeMillis;
    private final List<ItemChange> changes = new ArrayList<>();
    private final List<HistoryRecord> records = new ArrayList<>();
    private final List<FeedPosition> positions = new ArrayList<>();
    private FeedPosition marked;
    private long storedBytes;
    private long heapBytes;

    PageBuilder(FeedSpec feed, FeedPosition.Builder position, int limit, Form form, Scope scope) {
        this.feed = feed;
        this.position = position;
        this.limit = limit;
        this.itemized = form == Form.ITEMIZED_CHANGES;
        this.forMirror = form == Form.RECORDS_FOR_MIRROR;
        this.keepsRecords = forMirror || form == Form.RECORDS;
        this.marked = position.build();
        this.beganMicros = scope.cluster.loop.wallMicros();
        this.maxHeapBytes = scope.options.maxAnswerBytes() / 4;
        this.timeMillis = scope.cluster.peers::timeMillis;
        // Timers and requests of earlier rounds may keep this object, which is then no longer counted.
        scope.onRelease(() -> {
            changes.clear();
            records.clear();
        });
    }

    /** Takes all records from the position up to that time, in order. False if they did not all fit. */
    boolean addAll(List<HistoryRecord> read, long through) {
        long firstTime = position.getTime() + 1;
        HistoryRecord last = null;
        for (HistoryRecord record : read) {
            if (record.time() == firstTime && record.hash() < position.getHash()) {
                continue;
            }
            if (last == null || HistoryRecord.ORDER.compare(last, record) != 0) {
                position.setTime(record.time() - 1).setHash(record.hash());
                mark();
                if (isFull()) {
                    return false;
                }
            }
            add(record);
            last = record;
        }
        position.setTime(through).setHash(0);
        mark();
        return true;
    }

    /** The position is now just after the last change. No position lies between those that have come since the last mark. */
    void mark() {
        if (itemized) {
            FeedPosition before = marked;
            marked = position.build();
            while (positions.size() < changes.size()) {
                positions.add(positions.size() + 1 == changes.size() ? marked : before);
            }
        }
    }

    /** Of a snapshot. */
    void addRow(ItemName name, byte[] row) {
        if (keepsRecords) {
            keep(HistoryRecord.put(0, 0, name, row, HistoryRecord.NO_ORIGIN, 0));
        } else {
            long version = KeptVersions.shown(row, Rows.attributesAt(row), row.length, Rows.version(row, 0));
            // The versions of a promoted standby are years ahead, and tell no time.
            addPut(name, row, version - beganMicros > KeptVersions.LEAD_MICROS / 2 ? beganMicros : version);
        }
    }

    private void keep(HistoryRecord record) {
        records.add(record);
        storedBytes += record.length();
        heapBytes += RECORD_BYTES + record.length();
    }

    private static Instant instant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    private void addPut(ItemName name, byte[] row, long wallMicros) {
        if (feed.contains(row)) {
            Item item = Item.ofStored(name, row, timeMillis.getAsLong());
            changes.add(new ItemChange(Op.PUT, item.layer(), item.id(), item.version(), item, instant(wallMicros)));
            storedBytes += row.length;
            heapBytes += EventQueue.bytesOf(item);
        }
    }

    boolean isFull() {
        return size() >= limit || storedBytes > MAX_BYTES || heapBytes > maxHeapBytes;
    }

    boolean isEmpty() {
        return size() == 0;
    }

    int size() {
        return changes.size() + records.size();
    }

    int room() {
        return Math.max(0, limit - size());
    }

    long bytes() {
        return heapBytes;
    }

    List<ItemChange> changes() {
        return List.copyOf(changes);
    }

    List<HistoryRecord> records() {
        return List.copyOf(records);
    }

    /** They get the milestone that the position has now. */
    List<String> cursors() {
        return positions.stream()
                .map(at -> position.hasMilestone()
                        ? at.toBuilder().setMilestone(position.getMilestone()).build()
                        : at)
                .map(FeedCursor::text)
                .toList();
    }

    /** Begins again, from the position. */
    void clear() {
        changes.clear();
        records.clear();
        positions.clear();
        marked = position.build();
        storedBytes = 0;
        heapBytes = 0;
    }

    private void add(HistoryRecord record) {
        if (keepsRecords) {
            if (record.isOfItem() || record.foundItems()) {
                keep(record);
            }
            return;
        }
        switch (record.kind()) {
            case PUT -> addPut(record.name(), record.row(), record.wallMicros());
            case DELETE, ERASE -> addRemoval(Op.DELETE, record);
            case EXPIRE -> addRemoval(Op.EXPIRE, record);
            case DROP -> addDrop(record);
            case DEPART, BREAK -> {}
        }
    }

    private void addRemoval(Op op, HistoryRecord record) {
        if (feed.contains(record.row())) {
            ItemName name = record.name();
            changes.add(new ItemChange(
                    op, name.layer(), name.id(), record.shownVersion(), null, instant(record.wallMicros())));
            storedBytes += record.length();
            heapBytes += EventQueue.bytesOf(null) + record.length();
        }
    }

    private void addDrop(HistoryRecord record) {
        long drop = new ItemName(LayerNames.prefix(record.layer())).hash() + record.version();
        List<Long> given = position.getDropsList();
        // An item that an area has given may be anywhere by now.
        if (!itemized && (record.foundItems() || feed.area() != null) && !given.contains(drop)) {
            int kept = feed.layers().size() == 1 ? 0 : REMEMBERED_DROPS - 1;
            List<Long> recent = List.copyOf(given.subList(Math.max(0, given.size() - kept), given.size()));
            position.clearDrops().addAllDrops(recent).addDrops(drop);
            changes.add(new ItemChange(
                    Op.DROP, record.layer(), "", record.shownVersion(), null, instant(record.wallMicros())));
        }
    }
}
