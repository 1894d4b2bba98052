package dev.meander.storage;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Walks some spans of several runs in order, giving the newest change of each row that no newer run has erased or culled. */
final class MergedRows {
    private static final byte[] NO_ROW = new byte[PackedRow.HEADER_BYTES];

    /** Among dozens of runs, what was read has left the cache before its turn. Fetching rows together overlaps the misses. */
    private static final int FETCHED_BYTES = 2 << 10;

    private static final int LINE_BYTES = 64;

    private static final byte[] EMPTY = {};

    private final SpanSet lost = new SpanSet();
    private final ReadBuffers buffers = new ReadBuffers();

    // A binary heap. PriorityQueue cannot replace its top, and took twice the comparisons.
    private final Cursor[] heap;
    private int size;
    private @Nullable Run source;

    /** The runs go from oldest to newest. Takes the keys to walk, and changes that set. */
    MergedRows(List<Run> runs, SpanSet visible) {
        heap = new Cursor[runs.size()];
        Culls culls = new Culls();
        List<Span> spans = visible.spans();
        for (Run run : runs.reversed()) {
            Cursor cursor = new Cursor(run, size, spans, culls);
            if (cursor.nextSpan() && cursor.advance()) {
                heap[size++] = cursor;
            }
            culls = culls.with(run.culls);
            for (Span erased : run.erased) {
                if (visible.overlaps(erased)) {
                    visible.remove(erased);
                    spans = visible.spans();
                }
            }
        }
        Arrays.sort(heap, 0, size);
    }

    /** Whether no bad block has been skipped. While that holds, every row given so far is right. */
    boolean isWhole() {
        return lost.isEmpty();
    }

    /** The keys at which bad blocks have been skipped, so that rows may be missing or out of date. */
    List<Span> lost() {
        return lost.spans();
    }

    /** Deletions too. The row and its bytes last until the next call. */
    @Nullable
    PackedRow next() {
        if (size == 0) {
            return null;
        }
        PackedRow newest = heap[0].row;
        source = heap[0].run;
        do {
            siftDown(heap[0].advance() ? heap[0] : heap[--size]);
        } while (size > 0 && heap[0].cell == newest.cell && heap[0].row.compareTo(newest) == 0);
        return newest;
    }

    /** The run of the row that {@link #next} gave last. */
    Run source() {
        return Objects.requireNonNull(source);
    }

    /** Lets the thread's next walk use its arrays. No row may be read after this. */
    void release() {
        buffers.release();
    }

    private void siftDown(Cursor top) {
        int at = 0;
        for (int child = 1; child < size; child = 2 * at + 1) {
            if (child + 1 < size && heap[child + 1].compareTo(heap[child]) < 0) {
                child++;
            }
            if (top.compareTo(heap[child]) <= 0) {
                break;
            }
            heap[at] = heap[child];
            at = child;
        }
        heap[at] = top;
    }

    private final class Cursor implements Comparable<Cursor> {
        final Run run;
        final int age;
        final List<Span> visible;
        final Culls culled;
        int span = -1;
        Key start = Key.FIRST;
        Key end = Key.FIRST;
        int nextBlock;
        byte[] block = EMPTY;
        byte[] spare = EMPTY;
        int blockBytes;
        int at;
        int fetched;

        /** Only keeps the compiler from dropping the reads that fetch. */
        @SuppressWarnings("UnusedVariable")
        int fetchedSum;

        PackedRow row = PackedRow.at(NO_ROW, 0);
        PackedRow spareRow = PackedRow.at(NO_ROW, 0);
        long cell;

        Cursor(Run run, int age, List<Span> visible, Culls culled) {
            this.run = run;
            this.age = age;
            this.visible = visible;
            this.culled = culled;
        }

        /** The row that it leaves stays intact until the next call. */
        boolean advance() {
            while (at < blockBytes || readBlock()) {
                if (at + PackedRow.HEADER_BYTES > fetched) {
                    fetch();
                }
                PackedRow candidate = spareRow.moveTo(block, at);
                if (candidate.isBefore(end)) {
                    at = candidate.end();
                    if (!candidate.isBefore(start) && !culled.covers(candidate)) {
                        spareRow = row;
                        row = candidate;
                        cell = candidate.cell;
                        return true;
                    }
                } else if (!nextSpan()) {
                    break;
                }
            }
            return false;
        }

        private void fetch() {
            fetched = Math.min(blockBytes, at + FETCHED_BYTES);
            int sum = 0;
            for (int line = at; line < fetched; line += LINE_BYTES) {
                sum += block[line];
            }
            fetchedSum += sum;
        }

        boolean nextSpan() {
            if (++span == visible.size()) {
                return false;
            }
            start = visible.get(span).start();
            end = visible.get(span).end();
            int first = run.firstBlockFrom(start);
            if (first >= nextBlock) {
                nextBlock = first;
                at = blockBytes;
            }
            return true;
        }

        @SuppressWarnings("ReferenceEquality") // It asks whether the row lives in this very array.
        private boolean readBlock() {
            if (block == row.bytes) {
                block = spare;
                spare = row.bytes;
            }
            at = 0;
            blockBytes = 0;
            fetched = 0;
            // No block is read unless it may hold a row that is wanted, so damage elsewhere does no harm.
            while (nextBlock < run.blocks()) {
                if (!run.mayHold(nextBlock, start, end)) {
                    if (run.endsBefore(nextBlock, end)) {
                        nextBlock++;
                    } else if (!nextSpan()) {
                        return false;
                    }
                    continue;
                }
                int to = nextBlock + 1;
                while (to < run.blocks()
                        && run.bytesOf(nextBlock, to + 1) <= ReadBuffers.BYTES
                        && run.mayHold(to, start, end)) {
                    to++;
                }
                int bytes = run.bytesOf(nextBlock, to);
                if (block.length < bytes) {
                    block = buffers.take(bytes);
                }
                int sound = run.readBlocks(nextBlock, to, block);
                if (sound > nextBlock) {
                    blockBytes = run.bytesOf(nextBlock, sound);
                    nextBlock = sound;
                    return true;
                }
                for (Span keys : run.keysOfRows(nextBlock++)) {
                    visible.forEach(wanted -> lost.add(wanted.intersect(keys)));
                }
            }
            return false;
        }

        @Override
        public int compareTo(Cursor other) {
            int order = cell != other.cell ? Long.compare(cell, other.cell) : row.compareTo(other.row);
            return order != 0 ? order : Integer.compare(age, other.age);
        }
    }
}
