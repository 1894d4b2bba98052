package dev.meander.storage;

import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Neighbouring runs that are to become one.
 *
 * @param whole whether they include the oldest run, so that deletions have nothing left to hide
 * @param bytes a guess at the result's size
 */
record Merge(List<Run> inputs, int level, boolean whole, long bytes) {
    /** Wide, because only span reads pay for the number of runs, while every row pays for each level. */
    static final int WIDTH = 16;

    private static final long MIN_WHOLE_BYTES = 16 << 20;
    private static final int WHOLE_LEVEL = Integer.MAX_VALUE;

    /**
     * The merges that are due, best first. All runs are merged once neither the oldest nor the live rows are more
     * than half of the store, which bounds dead rows and leaves a store that only grows alone. Short of that,
     * {@link #WIDTH} runs of one level make one of the next.
     */
    static List<Merge> due(List<Run> runs, long liveBytes) {
        List<Merge> due = new ArrayList<>();
        if (runs.size() < 2) {
            return due;
        }
        SpanSet erased = new SpanSet();
        runs.forEach(run -> run.erased.forEach(erased::add));
        Run oldest = runs.getFirst();
        long kept = oldest.bytes()
                - erased.spans().stream().mapToLong(oldest::bytesIn).sum();
        if (bytes(runs) - kept >= Math.max(kept, MIN_WHOLE_BYTES) && bytes(runs) / 2 >= liveBytes) {
            due.add(new Merge(List.copyOf(runs), WHOLE_LEVEL, true, Math.max(kept, liveBytes)));
        }
        for (int end = runs.size(), start; end > 0; end = start) {
            int level = runs.get(end - 1).level;
            start = end - 1;
            while (start > 0 && runs.get(start - 1).level == level) {
                start--;
            }
            if (end - start >= WIDTH) {
                List<Run> inputs = List.copyOf(runs.subList(start, end));
                due.add(new Merge(inputs, level + 1, start == 0, bytes(inputs)));
            }
        }
        return due;
    }

    static long bytes(List<Run> runs) {
        return runs.stream().mapToLong(Run::bytes).sum();
    }

    /** Every so many rows it tells {@code progress}, which may throw, how many bytes it has read. */
    Run run(RunWriter out, LongConsumer progress) throws IOException {
        MergedRows rows = new MergedRows(inputs, Span.ALL);
        long count = 0;
        long read = 0;
        for (PackedRow row = rows.next(); row != null; row = rows.next()) {
            if (!(whole && row.isDeletion())) {
                out.add(row);
            }
            read += row.end() - row.start;
            if (++count % 1024 == 0) {
                progress.accept(read);
            }
        }
        return out.finish(level, whole ? List.of() : rows.erased());
    }
}
