package dev.meander.server.feed;

import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.Loop;
import dev.meander.server.range.history.Block;
import dev.meander.server.range.history.HistoryLog;
import dev.meander.wire.HistoryReply;
import dev.meander.wire.HistoryRequest;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Gathers the records of one reply, a few blocks at a time. It ends the reply at an earlier time if they are too many. */
final class HistoryScan {
    private static final int MAX_PAGE_BYTES = 4 << 20;

    /** However few records are wanted, a reply ends once so much has been read. */
    private static final int MAX_READ_BYTES = 16 << 20;

    /** In one task of the loop. */
    private static final int SLICE_BYTES = 512 << 10;

    /** Of blocks at once. One after another, each would wait for a pass of a busy loop, and a reader could never catch up. */
    private static final int MAX_READS = 12;

    private final Loop loop;
    private final HistoryLog log;
    private final HistoryRequest request;
    private final RecordFilter filter;
    private final HistoryReply.Builder reply;
    private final Runnable done;
    private final Runnable lost;
    private final ArrayDeque<Block> blocks;
    private final int pageBytes;
    private final Set<ByteBuffer> spanRecords = new HashSet<>();
    private final List<HistoryRecord> records = new ArrayList<>();
    private int recordBytes;
    private long readBytes;

    /** The tasks that will resume it. */
    private int reading;

    private boolean damaged;

    /** @param reply says up to which time records are wanted, and gets them */
    HistoryScan(
            Loop loop,
            HistoryLog log,
            HistoryRequest request,
            SpanSet keys,
            HistoryReply.Builder reply,
            Runnable done,
            Runnable lost) {
        this.loop = loop;
        this.log = log;
        this.request = request;
        this.filter = new RecordFilter(request, keys);
        this.reply = reply;
        this.done = done;
        this.lost = lost;
        this.blocks = new ArrayDeque<>(filter.blocksOf(log));
        this.pageBytes = Math.clamp(Integer.toUnsignedLong(request.getPageBytes()), 1, MAX_PAGE_BYTES);
    }

    void resume() {
        for (int slice = 0; !damaged && reading < MAX_READS && hasNext(); ) {
            if (slice >= SLICE_BYTES) {
                reading++;
                loop.executeLast(this::readEnded);
                return;
            }
            Block block = blocks.remove();
            // Without the blocks that reach back to the start, the reply could not get on at all.
            readBytes += block.minTime() > request.getAfter() + 1 ? block.length() : 0;
            byte[] cached = block.bytes();
            if (cached == null) {
                read(block);
            } else {
                take(block, cached);
                slice += block.length();
            }
        }
        if (reading == 0) {
            finish();
        }
    }

    private void read(Block block) {
        reading++;
        log.read(
                block,
                bytes -> {
                    take(block, bytes);
                    readEnded();
                },
                () -> {
                    damaged = true;
                    readEnded();
                });
    }

    private void readEnded() {
        reading--;
        resume();
    }

    private void finish() {
        if (damaged) {
            lost.run();
            return;
        }
        records.removeIf(record -> record.time() > reply.getThrough());
        reply.setRecords(UnsafeByteOperations.unsafeWrap(pack(records)));
        done.run();
    }

    private boolean hasNext() {
        Block next = blocks.peek();
        if (next == null || next.minTime() > reply.getThrough()) {
            return false;
        }
        if (readBytes >= MAX_READ_BYTES) {
            reply.setThrough(next.minTime() - 1).setFull(true);
        }
        return readBytes < MAX_READ_BYTES;
    }

    private void take(Block block, byte[] bytes) {
        long through = reply.getThrough();
        List<HistoryRecord> wanted = new ArrayList<>();
        for (int at = 0; at < block.length(); ) {
            HistoryRecord record = new HistoryRecord(bytes, at);
            if (record.time() <= through && filter.wants(record) && !isRepeat(record)) {
                HistoryRecord kept = new HistoryRecord(bytes, at);
                wanted.add(kept);
            }
            at += record.length();
        }
        // Copied, or one record would keep its whole block in memory.
        byte[] copy = pack(wanted);
        records.addAll(HistoryRecord.listOf(copy));
        recordBytes += copy.length;
        if (!wanted.isEmpty() && (recordBytes > pageBytes || records.size() > request.getLimit())) {
            keepEarliest();
        }
    }

    /**
     * A record about a span is copied along with each part of that span, so a history can have it several times. If all of those were
     * passed on, every move would multiply them.
     */
    private boolean isRepeat(HistoryRecord record) {
        return (record.kind() == HistoryRecord.Kind.DROP || record.kind() == HistoryRecord.Kind.BREAK)
                && !spanRecords.add(ByteBuffer.wrap(pack(List.of(record))));
    }

    /** Records of one time stay together. */
    private void keepEarliest() {
        records.sort(HistoryRecord.ORDER);
        int kept = 0;
        recordBytes = 0;
        while (kept < records.size()
                && ((recordBytes < pageBytes && kept < request.getLimit())
                        || records.get(kept).time() == records.get(kept - 1).time())) {
            recordBytes += records.get(kept++).length();
        }
        if (kept < records.size()) {
            reply.setThrough(records.get(kept).time() - 1).setFull(true);
            records.subList(kept, records.size()).clear();
        }
    }

    private static byte[] pack(List<HistoryRecord> records) {
        byte[] bytes = new byte[records.stream().mapToInt(HistoryRecord::length).sum()];
        int at = 0;
        for (HistoryRecord record : records) {
            record.copyTo(bytes, at);
            at += record.length();
        }
        return bytes;
    }
}
