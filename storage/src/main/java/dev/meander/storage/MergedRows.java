package dev.meander.storage;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Walks a span of several runs in order, giving the newest change of each row that no newer run has erased. */
final class MergedRows {
    private static final PackedRow NO_ROW = PackedRow.at(new byte[PackedRow.HEADER_BYTES], 0);

    private final PriorityQueue<Cursor> others = new PriorityQueue<>();
    private final SpanSet erased = new SpanSet();

    /** Kept out of the queue, since the oldest run often gives many rows in a row. */
    private @Nullable Cursor current;

    /** The runs go from oldest to newest. */
    MergedRows(List<Run> runs, Span span) {
        SpanSet visible = new SpanSet(List.of(span));
        int age = 0;
        for (Run run : runs.reversed()) {
            requeue(new Cursor(run, age++, visible.spans()));
            run.erased.forEach(visible::remove);
            run.erased.forEach(erased::add);
        }
    }

    /** All that the runs erase in older ones. */
    List<Span> erased() {
        return erased.spans();
    }

    /** Deletions too. The row's bytes last until the next call. */
    @Nullable
    PackedRow next() {
        Cursor first = current;
        if (first == null || !first.advance()) {
            first = others.poll();
        } else if (!others.isEmpty() && others.element().compareTo(first) < 0) {
            Cursor passed = first;
            first = others.remove();
            others.add(passed);
        }
        current = first;
        if (first == null) {
            return null;
        }
        while (!others.isEmpty() && others.element().row.compareTo(first.row) == 0) {
            requeue(others.remove());
        }
        return first.row;
    }

    private void requeue(Cursor cursor) {
        if (cursor.advance()) {
            others.add(cursor);
        }
    }

    private static final class Cursor implements Comparable<Cursor> {
        final Run run;
        final int age;
        final List<Span> visible;
        int span = -1;
        Key start = Key.FIRST;
        Key end = Key.FIRST;
        int nextBlock;
        byte[] block = {};
        int blockBytes;
        int at;
        PackedRow row = NO_ROW;

        Cursor(Run run, int age, List<Span> visible) {
            this.run = run;
            this.age = age;
            this.visible = visible;
        }

        boolean advance() {
            if (span < 0 && !nextSpan()) {
                return false;
            }
            while (at < blockBytes || readBlock()) {
                PackedRow candidate = PackedRow.at(block, at);
                if (candidate.isBefore(end)) {
                    at = candidate.end();
                    if (!candidate.isBefore(start)) {
                        row = candidate;
                        return true;
                    }
                } else if (!nextSpan()) {
                    break;
                }
            }
            return false;
        }

        private boolean nextSpan() {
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

        private boolean readBlock() {
            if (nextBlock == run.blocks) {
                return false;
            }
            blockBytes = run.blockBytes(nextBlock);
            if (block.length < blockBytes) {
                block = new byte[blockBytes + 2048];
            }
            run.readBlock(nextBlock++, block);
            at = 0;
            return true;
        }

        @Override
        public int compareTo(Cursor other) {
            int order = row.compareTo(other.row);
            return order != 0 ? order : Integer.compare(age, other.age);
        }
    }
}
