package dev.meander.server.range.history;

import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.HistoryRecord;
import dev.meander.server.base.Counters;
import dev.meander.server.base.HistoryUse;
import dev.meander.server.base.Protos;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.storage.Changes;
import dev.meander.storage.Disk;
import dev.meander.storage.HistoryEdit;
import dev.meander.wire.HistoryBlock;
import dev.meander.wire.HistoryCoverage;
import dev.meander.wire.RangeDescriptor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records of all of a server's replicas, in the order in which it applied or copied them. The checkpoint that holds an entry
 * holds its records too, so a restart neither loses nor repeats one. The last few blocks stay in memory. Blocks are deleted in the order of their times, not of the file, where copies come after newer records.
 *
 * <p>For the loop, but for {@link #append}, which the threads that apply entries call while the loop waits for them.
 */
public final class HistoryLog implements RangeHistory.Log {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryLog.class);

    public static final long COVERAGE_RECORD = ClockCeilings.RECORD + 1;

    /** The blocks take turns at so many ids of records, from this one on. */
    private static final int MAX_BLOCKS = 1 << 15;

    private static final int MIN_BLOCK_BYTES = 1 << 10;
    private static final int BLOCKS_WHEN_FULL = 4096;
    /** Only held records fill so many. Further blocks are larger, or the ids would run out. */
    private static final int MANY_BLOCKS = 2 * BLOCKS_WHEN_FULL;

    private static final int CACHED_BLOCKS = 16;
    private static final int BLOCKS_PER_RETENTION = 16;
    private static final int MAX_MEASURING_BYTES = 16 << 20;

    private final Services services;
    private final Disk disk;
    private final long maxBytes;
    private final long retentionMillis;
    private final int blockBytes;
    private final Coverage coverage;
    private final Holds holds;

    /** In the order of the file. Only the last takes records, and only it may be empty. */
    private final NavigableSet<Block> blocks = new TreeSet<>(Comparator.comparingLong(block -> block.serial));

    private final ArrayDeque<Block> cached = new ArrayDeque<>();
    /** Blocks age by a clock that runs only while the server does, so that no jump of any other deletes them early. */
    private final long offsetMillis;

    private long openedMillis;
    private long bytes;
    private long cachedBytes;
    private long measuringBytes;
    private volatile long unsavedBytes;

    /** No block that is only on the disk has a later record. */
    private long evictedTime;

    private @Nullable Runnable onAppend;
    private @Nullable Runnable onFirstAppend;
    private @Nullable Thinning thinning;

    /** @param saved the manifest's records that it {@link #owns} */
    public HistoryLog(Services services, Disk disk, Map<Long, byte[]> saved) {
        this.services = services;
        this.disk = disk;
        this.maxBytes = services.settings().get(Setting.HISTORY_MB) << 20;
        this.retentionMillis = services.settings().get(Setting.HISTORY_RETENTION_MS);
        this.blockBytes = (int) Math.max(MIN_BLOCK_BYTES, maxBytes / BLOCKS_WHEN_FULL);
        HistoryCoverage covered =
                Protos.parse(HistoryCoverage.parser(), saved.getOrDefault(COVERAGE_RECORD, new byte[0]));
        this.coverage = new Coverage(covered);
        this.holds = new Holds(services.settings(), disk, covered.getReaderTimesList());
        saved.entrySet().stream()
                .filter(record -> record.getKey() >= MAX_BLOCKS)
                .map(record -> new Block(Protos.parse(HistoryBlock.parser(), record.getValue())))
                .forEach(blocks::add);
        offsetMillis =
                blocks.stream().mapToLong(block -> block.savedMillis).max().orElse(0)
                        - services.loop().nanos() / 1_000_000;
        evictedTime = blocks.stream().mapToLong(Block::maxTime).max().orElse(0);
        bytes = blocks.stream().mapToLong(Block::length).sum();
        openBlock(blocks.isEmpty() ? coverage.savedOffset : end());
    }

    /** Whether the manifest's record of this id is the history's. */
    public static boolean owns(long id) {
        return id == ClockCeilings.RECORD || id == COVERAGE_RECORD || (id >= MAX_BLOCKS && id < 2 * MAX_BLOCKS);
    }

    @Override
    public synchronized void append(HistoryRecord record) {
        if (isTooFullFor(record)) {
            openBlock(end());
        }
        blocks.getLast().add(record, fullBytes());
        bytes += record.length();
        cachedBytes += record.length();
        unsavedBytes += record.length();
        if (onAppend != null) {
            services.loop().execute(onAppend);
            onAppend = null;
        }
        if (onFirstAppend != null) {
            services.loop().execute(onFirstAppend);
            onFirstAppend = null;
        }
    }

    /** Runs the task on the loop, after the first record since the start. */
    public synchronized void afterFirstRecord(Runnable task) {
        onFirstAppend = task;
    }

    /** Runs the task once, on the loop, after the next record. It replaces any other. */
    public synchronized void afterNextRecord(Runnable task) {
        onAppend = task;
    }

    @Override
    public boolean hasReaders() {
        return !holds.times().isEmpty();
    }

    /** Takes the times of all named readers. They are saved, since a start may not hear them again before old blocks go. */
    public void holdFor(List<Long> readerTimes, Changes changes) {
        if (holds.learn(readerTimes)) {
            saveCoverage(changes);
        }
    }

    public Coverage coverage() {
        return coverage;
    }

    public long bytes() {
        return bytes;
    }

    /** Of the records that it has yet to {@link #save}. */
    public long unsavedBytes() {
        return unsavedBytes;
    }

    public HistoryUse use(int waitingFeeds) {
        long saved = blocks.stream().filter(block -> !block.remnant).findFirst().orElseThrow().savedMillis;
        return new HistoryUse(bytes(), maxBytes, saved == 0 ? 0 : millis() - saved, waitingFeeds);
    }

    /** The offset of the next record. */
    public long end() {
        return blocks.getLast().end();
    }

    /** The blocks with records after this time, by their earliest. A replica that lags appends old times. */
    public List<Block> blocksAfter(long time) {
        return (time < evictedTime ? blocks : cached)
                .stream()
                        .filter(block -> block.maxTime() > time)
                        .sorted(Comparator.comparingLong(Block::minTime))
                        .toList();
    }

    /** The records from an earlier {@link #end} on, or null if some have left memory. */
    public @Nullable List<HistoryRecord> recordsFrom(long offset) {
        if (offset < cached.getFirst().offset) {
            return null;
        }
        List<HistoryRecord> records = new ArrayList<>();
        for (Block block : cached) {
            for (long at = Math.max(0, offset - block.offset);
                    at < block.length();
                    at += records.getLast().length()) {
                records.add(new HistoryRecord(Objects.requireNonNull(block.bytes()), (int) at));
            }
        }
        return records;
    }

    /** Reads a block that has left memory. If it is not whole, the history up to its end is given up. */
    public void read(Block block, Consumer<byte[]> done, Runnable lost) {
        disk.readHistory(block.offset, block.length(), read -> {
            if (block.isIntact(read)) {
                done.accept(read);
                return;
            }
            if (blocks.contains(block) && coverage.trim(block.maxTime())) {
                services.counters().count(Counters.Event.HISTORY_BLOCKS_DAMAGED);
                LOG.warn("a block of the history is damaged or missing; feeds that need it ask other servers");
            }
            lost.run();
        });
    }

    /** At the start, for each replica, which has applied the records up to that time. */
    public void loaded(RangeDescriptor range, long time) {
        coverage.resume(range, time);
    }

    /** A new replica, or a snapshot, has brought these keys as of that time. */
    public void acquired(RangeDescriptor range, long time, Changes changes) {
        if (coverage.begin(range, time)) {
            saveCoverage(changes);
        }
    }

    /** The replica of these keys is given up, having applied the records up to that time. */
    public void released(Span span, long time, Changes changes) {
        coverage.end(span, time);
        save(changes);
        saveCoverage(changes);
    }

    /** The history of these keys up to that time is not to be had with all these layers. */
    public void giveUp(Span keys, long layers, long time, Changes changes) {
        coverage.giveUp(keys, layers, time);
        saveCoverage(changes);
    }

    /** These nodes too may have history of the keys from before they came here. */
    public void addHolders(Span keys, Set<Long> nodes, Changes changes) {
        if (coverage.addHolders(keys, nodes)) {
            saveCoverage(changes);
        }
    }

    /** How much to copy from another server at a time. */
    public int copyBytes() {
        return CACHED_BLOCKS / 4 * fullBytes();
    }

    /** Whether far more is in memory than should be. */
    public boolean awaitsCheckpoint() {
        return cachedBytes > 4L * CACHED_BLOCKS * blockBytes;
    }

    /** Takes all the records of these keys between two times, of which it has none, but for those of some layers. */
    public void copied(
            List<HistoryRecord> records, SpanSet keys, long after, long through, long without, Changes changes) {
        appendOld(records);
        keys.spans().forEach(span -> coverage.add(span, after, through, without));
        save(changes);
        saveCoverage(changes);
    }

    /**
     * They get blocks of their own, since one with old and new times would be read for every time between. Each has its own
     * segment, so that its space is freed when it goes.
     */
    private void appendOld(List<HistoryRecord> records) {
        if (!records.isEmpty()) {
            openSegment();
            for (HistoryRecord record :
                    records.stream().sorted(HistoryRecord.ORDER).toList()) {
                if (isTooFullFor(record)) {
                    openSegment();
                }
                append(record);
            }
            openSegment();
        }
    }

    @Override
    public void save(Changes changes) {
        if (lacksIds()) {
            while (lacksIds()) {
                delete(blocks.getFirst(), changes);
            }
            saveCoverage(changes);
        }
        for (Block block : cached) {
            if (!block.isSaved()) {
                changes.putRecord(recordOf(block), block.save(changes, millis()).toByteArray());
            }
        }
        unsavedBytes = 0;
    }

    /** Gives up memory, and the oldest blocks. Items come first on a disk that is filling up. */
    public void tick(Changes changes, long durableNumber) {
        long now = millis();
        if (blocks.getLast().length() == 0) {
            openedMillis = now;
        } else if (now - openedMillis > retentionMillis / BLOCKS_PER_RETENTION && !isStretched()) {
            openBlock(end());
        }
        while (cachedBytes > (long) CACHED_BLOCKS * blockBytes
                && cached.size() > 1
                && cached.getFirst().isSaved()
                && cached.getFirst().savedIn <= durableNumber) {
            evictedTime = Math.max(evictedTime, cached.getFirst().maxTime());
            cachedBytes -= cached.getFirst().length();
            cached.remove().evict();
        }
        boolean diskHasRoom = disk.hasRoom() || disk.awaitsRoom();
        long held = holds.after(bytes, coverage.trimmed(HistoryRecord.ALL_LAYERS));
        if (diskHasRoom) {
            thin(held, changes);
        }
        int before = blocks.size();
        long room = diskHasRoom
                ? Long.MAX_VALUE
                : Math.max((long) CACHED_BLOCKS * blockBytes, bytes() - bytes() / BLOCKS_PER_RETENTION);
        for (Block old : blocks.stream()
                .filter(block ->
                        now - block.savedMillis > retentionMillis && block.maxTime() <= held && isClosed(block))
                .toList()) {
            coverage.outdate(old.maxTime());
            delete(old, changes);
        }
        if (bytes > room || blocks.size() < before) {
            closedOldestFirst()
                    .takeWhile(oldest -> bytes > room || oldest.maxTime() <= coverage.trimmed(0))
                    .forEach(oldest -> delete(oldest, changes));
        }
        boolean aged = coverage.age(now, retentionMillis, held);
        if (aged || blocks.size() < before) {
            saveCoverage(changes);
        }
    }

    private void thin(long held, Changes changes) {
        finishThinning(changes);
        if (!measure()
                || thinning != null
                || bytes <= maxBytes
                || blocks.stream().noneMatch(block -> block.maxTime() <= held && isClosed(block))) {
            return;
        }
        Thinning next = new Thinning(this, blocks, maxBytes, bytes - maxBytes + (long) CACHED_BLOCKS * blockBytes);
        // Any other block would keep its segment from being freed. And a remnant must move on before its id is needed.
        closedOldestFirst()
                .takeWhile(block -> block.maxTime() <= held)
                .filter(block -> !block.remnant
                        || (block.layers() & next.large) != 0
                        || blocks.getLast().serial - block.serial > MAX_BLOCKS / 2)
                .takeWhile(_ -> next.wantsMore())
                .forEach(next::add);
        thinning = next.spared.isEmpty() ? null : next;
        finishThinning(changes);
    }

    /** Reads some of the blocks that do not say how large their layers are. True once none is left. */
    private boolean measure() {
        if (measuringBytes > 0) {
            return false;
        }
        List<Block> left = blocks.stream().filter(block -> block.unmeasured).toList();
        for (int i = 0; i < left.size() && measuringBytes < MAX_MEASURING_BYTES; i++) {
            Block block = left.get(i);
            block.unmeasured = false;
            measuringBytes += block.length();
            Runnable ended = () -> measuringBytes -= block.length();
            read(
                    block,
                    read -> {
                        block.measure(read);
                        ended.run();
                    },
                    ended);
        }
        return left.isEmpty();
    }

    private void finishThinning(Changes changes) {
        Thinning done = thinning;
        if (done == null || !done.isDone()) {
            return;
        }
        thinning = null;
        long grain = Math.max(1, retentionMillis / BLOCKS_PER_RETENTION);
        Map<Long, List<HistoryRecord>> byAge = new TreeMap<>();
        done.spared.keySet().retainAll(blocks);
        done.spared.forEach((block, records) -> {
            coverage.thin(block.layers() & done.large, block.maxTime());
            services.counters().count(Counters.Event.HISTORY_BLOCKS_DELETED_EARLY);
            remove(block, changes);
            byAge.computeIfAbsent(Math.ceilDiv(block.savedMillis, grain) * grain, _ -> new ArrayList<>())
                    .addAll(records);
        });
        byAge.forEach((savedMillis, records) -> {
            if (!records.isEmpty()) {
                openSegment();
                Block first = blocks.getLast();
                appendOld(records);
                for (Block block : blocks.subSet(first, blocks.getLast())) {
                    block.remnant = true;
                    block.savedMillis = Math.min(savedMillis, millis());
                }
            }
        });
        save(changes);
        saveCoverage(changes);
    }

    /** Of a copy. */
    private Stream<Block> closedOldestFirst() {
        return List.copyOf(blocks).stream().filter(this::isClosed).sorted(Comparator.comparingLong(Block::maxTime));
    }

    private long millis() {
        return offsetMillis + services.loop().nanos() / 1_000_000;
    }

    private boolean isTooFullFor(HistoryRecord record) {
        int length = blocks.getLast().length();
        return length > 0 && length + record.length() > fullBytes();
    }

    private int fullBytes() {
        return isStretched() ? (int) Math.max(blockBytes, holds.maxBytes / MANY_BLOCKS) : blockBytes;
    }

    private boolean isStretched() {
        return blocks.size() > MANY_BLOCKS && hasReaders();
    }

    private boolean isClosed(Block block) {
        return block.isSaved() && !block.equals(blocks.getLast());
    }

    private boolean lacksIds() {
        return blocks.getLast().serial - blocks.getFirst().serial >= MAX_BLOCKS;
    }

    private void delete(Block block, Changes changes) {
        if (coverage.trim(block.maxTime()) && !coverage.isOutdated(block.maxTime() - 1)) {
            services.counters().count(Counters.Event.HISTORY_BLOCKS_DELETED_EARLY);
        }
        remove(block, changes);
    }

    /** Not the last. */
    private void remove(Block block, Changes changes) {
        blocks.remove(block);
        bytes -= block.length();
        cachedBytes -= cached.remove(block) ? block.length() : 0;
        changes.deleteRecord(recordOf(block));
        Block before = blocks.lower(block);
        changes.editHistory(new HistoryEdit.Delete(
                before == null ? 0 : before.end(), Objects.requireNonNull(blocks.higher(block)).offset));
    }

    private void openSegment() {
        openBlock(Math.ceilDiv(end(), HistoryEdit.SEGMENT_BYTES) * HistoryEdit.SEGMENT_BYTES);
    }

    /** In the place of the last, if that is empty. */
    private void openBlock(long offset) {
        long serial = blocks.isEmpty() ? 0 : blocks.getLast().serial + 1;
        if (!blocks.isEmpty() && blocks.getLast().length() == 0) {
            serial = blocks.removeLast().serial;
            cached.removeLast();
        }
        blocks.add(new Block(serial, offset));
        cached.add(blocks.getLast());
        openedMillis = millis();
    }

    private void saveCoverage(Changes changes) {
        changes.putRecord(
                COVERAGE_RECORD,
                coverage.save()
                        .setExplicit(true)
                        .addAllReaderTimes(holds.times())
                        .setOffset(blocks.getFirst().offset)
                        .build()
                        .toByteArray());
    }

    private static long recordOf(Block block) {
        return MAX_BLOCKS + block.serial % MAX_BLOCKS;
    }
}
