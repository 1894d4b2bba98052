package dev.meander.storage;

import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * One run that is to be written from neighbouring others. It either replaces them and has the next level, which keeps
 * the stack low, or is a slice of a {@link Sweep}, which gives space back.
 *
 * @param span the keys to merge: all, but for a slice
 * @param visible those of them that no run above the inputs has erased
 * @param whole whether the inputs include the oldest run, so that deletions have nothing left to hide
 */
record Merge(Runs inputs, Span span, List<Span> visible, int level, boolean whole) {
    /** Wide, because only span reads pay for the number of runs, while every row pays for each level. */
    static final int WIDTH = 16;

    /** Larger runs are left to a sweep, so that the index of one always fits an array. */
    static final long MOST_MERGED_BYTES = 8L << 30;

    /** Checkpoints this large come in a flood, such as an import. A sweep will soon rewrite their runs, so they pile up for it. */
    private static final long FLOOD_BYTES = 12 << 20;

    private static final int FLOOD_WIDTH = 128;

    private static final int PROGRESS_ROWS = 1024;
    private static final int PROGRESS_BYTES = 1 << 20;

    static Merge of(Runs runs, int from, int to, Span span, int level) {
        return new Merge(
                runs.between(from, to), span, runs.visibleBelow(to, span).spans(), level, from == 0);
    }

    /**
     * Wherever {@link #WIDTH} neighbours of one level lie above the newest slice, they make one run of the next.
     * Those that are being merged, or have a bad block that still matters, are left alone.
     *
     * @param searched whether searches read the runs, and so pay for each that a flood leaves
     */
    static List<Merge> due(Runs runs, boolean searched, Predicate<Run> merging) {
        List<Merge> due = new ArrayList<>();
        List<Run> list = runs.list();
        int bottom = Sweep.top(runs);
        for (int end = list.size(), start; end > bottom; end = Math.min(start, end - 1)) {
            int level = list.get(end - 1).level;
            start = end;
            while (start > bottom
                    && list.get(start - 1).level == level
                    && !merging.test(list.get(start - 1))
                    && runs.damageOf(start - 1).isEmpty()) {
                start--;
            }
            int width = level == 0 && !searched && isFlood(runs.between(Math.max(start, end - WIDTH / 2), end))
                    ? FLOOD_WIDTH
                    : WIDTH;
            if (end - start >= width && runs.between(start, end).bytes() < MOST_MERGED_BYTES) {
                due.add(of(runs, start, end, Span.ALL, level + 1));
            }
        }
        return due;
    }

    private static boolean isFlood(Runs newest) {
        return newest.list().stream()
                        .filter(run -> run.bytes() >= FLOOD_BYTES && run.erased.isEmpty())
                        .count()
                >= WIDTH / 4;
    }

    /** At most about the size of the result. */
    long bytes() {
        return inputs.list().stream()
                .mapToLong(run -> visible.stream().mapToLong(run::bytesIn).sum())
                .sum();
    }

    /** Empty if it meets a bad block. Now and then it tells {@code progress}, which may throw, how much it has read. */
    Optional<Run> run(RunWriter out, LongConsumer progress) throws IOException {
        MergedRows rows = new MergedRows(inputs.list(), new SpanSet(visible));
        long count = 0;
        long read = 0;
        long told = 0;
        for (PackedRow row = rows.next(); row != null && rows.isWhole(); row = rows.next()) {
            if (!(whole && row.isDeletion())) {
                out.add(row);
            }
            read += row.end() - row.start;
            if (++count % PROGRESS_ROWS == 0 || read - told > PROGRESS_BYTES) {
                told = read;
                progress.accept(read);
            }
        }
        return rows.isWhole() ? Optional.of(out.finish(level, erased(), culls())) : Optional.empty();
    }

    private Culls culls() {
        return whole
                ? new Culls()
                : inputs.list().stream().map(run -> run.culls).reduce(new Culls(), Culls::with);
    }

    private List<Span> erased() {
        if (level == Run.SLICE) {
            return List.of(span);
        }
        return whole
                ? List.of()
                : new SpanSet(inputs.list().stream()
                                .flatMap(run -> run.erased.stream())
                                .toList())
                        .spans();
    }
}
