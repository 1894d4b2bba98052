package dev.meander.server.range.history;

import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.storage.Changes;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.HistoryMark;
import dev.meander.wire.HistoryState;
import dev.meander.wire.RangeMeta;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the records of one ground replica, with the times that every replica of its range gives them. */
public final class RangeHistory {
    /** Where the records go. */
    public interface Log {
        void append(HistoryRecord record);

        /** Adds the new records to the checkpoint. */
        default void save(Changes changes) {}

        /** Whether some named reader needs all layers to stay recorded. */
        default boolean hasReaders() {
            return false;
        }
    }

    private Log log;
    private long layers;
    private long lastTime;
    private long lastMilestone;
    private Silences silences;
    private Lulls lulls;
    private final List<Long> halfErased;

    /** The least time of a record of the entry that is being applied. */
    private long entryTime;

    private long wallMicros;
    private long keptCut;
    private boolean thorough;
    private boolean mending;

    /** Unless null: the records that wait for {@link #release}. */
    private @Nullable List<HistoryRecord> heldBack;

    public RangeHistory(HistoryState saved, Log log) {
        this.log = log;
        this.layers = saved.getLayers();
        this.lastTime = saved.getTime();
        this.lastMilestone = saved.getMilestone();
        this.silences = Silences.of(saved);
        this.lulls = Lulls.of(saved);
        this.halfErased = new ArrayList<>(saved.getHalfErasedList());
    }

    /** Completes the meta of the range that two merge into. */
    public static RangeMeta.Builder merged(
            RangeMeta left, Span leftKeys, RangeMeta right, Span rightKeys, RangeMeta.Builder both) {
        if (left.hasHistory() || right.hasHistory()) {
            both.getHistoryBuilder()
                    .setTime(Math.max(
                            left.getHistory().getTime(), right.getHistory().getTime()))
                    .setMilestone(Math.max(
                            left.getHistory().getMilestone(), right.getHistory().getMilestone()))
                    .setLayers(
                            left.getHistory().getLayers() | right.getHistory().getLayers());
            Lulls lulls = Lulls.merged(left.getHistory(), leftKeys, right.getHistory(), rightKeys);
            both.getHistoryBuilder().addAllLulls(lulls.list()).setForgottenLull(lulls.forgotten());
        }
        if (left.getHistory().getSilencesCount() + right.getHistory().getSilencesCount() > 0) {
            Silences common = Silences.merged(left.getHistory(), right.getHistory());
            both.getHistoryBuilder()
                    .addAllSilences(common.list())
                    .setForgotten(common.forgotten())
                    .addAllHalfErased(Stream.concat(halfErased(left, right), halfErased(right, left))
                            .distinct()
                            .toList());
        }
        return both;
    }

    private static Stream<Long> halfErased(RangeMeta one, RangeMeta other) {
        return one.getErasedList().stream()
                .map(Cut::getDrop)
                .filter(drop -> one.getHistory().getHalfErasedList().contains(drop.getStamp())
                        || (drop.getStamp() > other.getErasedDrop()
                                && other.getErasedList().stream()
                                        .map(Cut::getDrop)
                                        .noneMatch(had -> had.getLayer().equals(drop.getLayer())
                                                && had.getStamp() >= drop.getStamp())))
                .map(Drop::getStamp);
    }

    public RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return lastTime == 0
                ? meta
                : meta.setHistory(HistoryState.newBuilder()
                        .setTime(lastTime)
                        .setMilestone(lastMilestone)
                        .setLayers(layers)
                        .addAllSilences(silences.list())
                        .setForgotten(silences.forgotten())
                        .addAllLulls(lulls.list())
                        .setForgottenLull(lulls.forgotten())
                        .addAllHalfErased(halfErased));
    }

    public Log log() {
        return log;
    }

    /** The {@link HistoryRecord#layerBit}s of those that it records. */
    public long layers() {
        return layers;
    }

    public void discardRecords() {
        log = _ -> {};
    }

    public long lastTime() {
        return lastTime;
    }

    /** The time of its last record or milestone. */
    public long lastEntry() {
        return Math.max(lastTime, lastMilestone);
    }

    /** The same for some of its keys. After a merge, the last entry may be of the other part. */
    public long lastEntry(Span keys) {
        return lulls.before(lastEntry(), keys);
    }

    /** Whether it is known to have had no record at this time, which must be closed. */
    public boolean wasSilentAt(long time) {
        return time > lastTime || silences.contain(time);
    }

    /** Whether it has all its silences from this time on. */
    public boolean remembers(long time) {
        return time >= silences.forgotten();
    }

    /** Of a milestone that was logged for these keys, by this range or an earlier one: whether a restore may have undone it. */
    public boolean mayLack(long milestone, Span keys) {
        return milestone > lastEntry()
                || silences.contain(milestone)
                || !remembers(milestone)
                || lulls.mayContain(milestone, keys);
    }

    /** With each checkpoint that holds the replica. */
    public void save(Changes changes) {
        if (lastTime != 0) {
            log.save(changes);
        }
    }

    /** On the loop, before another thread applies entries. All ranges share the log, which the loop reads meanwhile. */
    public void holdBack() {
        heldBack = layers == 0 ? null : new ArrayList<>();
    }

    /** On the loop, before those entries count as applied. */
    public void release() {
        if (heldBack != null) {
            heldBack.forEach(log::append);
            heldBack = null;
        }
    }

    /** Whether its entry may start or stop the recording of a layer, which the loop must see at once. */
    public static boolean changesLayers(HistoryMark mark) {
        return (mark.getStart() | mark.getStop()) != 0;
    }

    private void append(HistoryRecord record) {
        if (heldBack == null) {
            log.append(record);
        } else {
            heldBack.add(record);
        }
    }

    /** Before each entry is applied. */
    public void begin(HistoryMark mark, Span span) {
        entryTime = mark.getTime();
        wallMicros = mark.getWallUs();
        keptCut = mark.getKeptVersion();
        thorough = mark.getThorough();
        mending = mark.getMends();
        long next = (layers | mark.getStart()) & ~mark.getStop();
        long broken = mending ? layers | next : layers ^ next;
        layers = next;
        if (broken != 0) {
            append(HistoryRecord.breakOf(nextTime(), span, broken));
        }
        if (mark.getMilestone()) {
            lastMilestone = endSilence(Math.max(entryTime, lastEntry() + 1));
        }
    }

    public boolean records(ItemName name) {
        return layers != 0
                && !mending
                && !IndexEntries.isEntry(name.bytes())
                && (layers & HistoryRecord.layerBit(name.bytes(), 0)) != 0;
    }

    /** The step has stored its row. */
    public void arrived(ItemName name, ChangeRecord step) {
        if (records(name)) {
            long origin = step.isFresh() ? HistoryRecord.NO_ORIGIN : step.hasOrigin() ? step.origin() : step.cell();
            append(HistoryRecord.put(nextTime(), step.cell(), name, step.row(), origin, wallMicros));
        }
    }

    /** The step has taken this row from the cell, or replaced it there. */
    public void removed(ItemName name, ChangeRecord step, long cell, byte[] row) {
        if (records(name)) {
            append(HistoryRecord.removal(nextTime(), cell, name, row, step, wallMicros));
        }
    }

    /** A drop takes this row, of a layer that it {@link #records}. All replicas must take them in one order. */
    public void erased(ItemName name, long cut, long cell, byte[] row) {
        append(HistoryRecord.erasure(nextTime(), cell, name, row, cut, keptCut, wallMicros));
    }

    /**
     * A step that comes again leaves no record, since the layer may have new items by then. A drop of version 2 has no one cut, so
     * that no record could stand for it.
     */
    public void dropped(DropStep step, Span span, boolean foundItems, boolean repeated) {
        boolean isNew = halfErased.removeIf(cut -> cut == step.getVersion()) || !repeated;
        String layer = step.getDrop().getLayer();
        long bit = HistoryRecord.layerBits(List.of(layer));
        if ((layers & bit) != 0 && (foundItems || (isNew && thorough))) {
            append(
                    step.getRun() == 0
                            ? HistoryRecord.breakOf(nextTime(), span, bit)
                            : HistoryRecord.drop(
                                    nextTime(), span, layer, step.getVersion(), keptCut, foundItems, wallMicros));
        }
    }

    private long endSilence(long time) {
        if (thorough
                && (time - lastEntry() > Lineage.LIFE_NANOS || silences.list().isEmpty())) {
            silences = silences.and(lastEntry(), time);
        }
        lulls = lulls.leadingTo(silences);
        return time;
    }

    private long nextTime() {
        lastTime = endSilence(Math.max(entryTime, lastEntry() + 1));
        return lastTime;
    }
}
