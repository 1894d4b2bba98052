package dev.meander.storage;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Gives back the space of dead rows on a disk that is too full for a {@link Sweep}, which frees most runs only at its
 * end. To <em>thin</em> a run is to write it anew, in its place, without the rows that newer runs override. That takes
 * room only for what is left of that one run, and each makes room for the next. The run keeps its id, so no commit is
 * needed, for which there may be no room.
 *
 * <p>A <em>census</em> reads all runs, to find those that are worth it and how much room each needs.
 */
final class Thinning {
    /** It needs no more room than this for as long as it is in the stack, since a dead row stays dead. */
    record Candidate(Run run, long bytes) {}

    /** The rows that count as dead though nothing overrides them: see {@link Disk#giveUp}. */
    record GivenUp(BiPredicate<Key, byte[]> rows, OptionalLong savedBeforeNanos) {
        static final GivenUp NONE = new GivenUp((_, _) -> false, OptionalLong.empty());

        boolean reaches(Run run) {
            return savedBeforeNanos.isPresent() && run.openedNanos - savedBeforeNanos.getAsLong() < 0;
        }

        boolean covers(Run run, PackedRow row) {
            return reaches(run) && !row.isDeletion() && rows.test(row.key(), row.name());
        }
    }

    /** A census finds the same for as long as these stay the same. */
    private record Counted(List<Long> ids, long reached) {
        Counted(Runs runs, GivenUp givenUp) {
            this(runs.ids(), runs.list().stream().filter(givenUp::reaches).count());
        }
    }

    private static final int MOST_BYTES_PER_DEAD = 8;
    private static final long LEAST_DEAD_BYTES = 64 << 10;

    /** A census may find nothing, so they take at most a share of the time. */
    private static final long LEAST_PAUSE_NANOS = 1_000_000_000;

    private static final int PAUSE_PER_WORK = 4;

    private List<Candidate> candidates = List.of();
    private Counted counted = new Counted(List.of(), 0);
    private long pauseEndNanos;

    Thinning(long nowNanos) {
        pauseEndNanos = nowNanos;
    }

    boolean isCensusDue(Runs runs, GivenUp givenUp, long nowNanos) {
        return nowNanos - pauseEndNanos >= 0 && !counted.equals(new Counted(runs, givenUp));
    }

    /** On any thread. It finds none if it meets a bad block. {@code running} may throw. */
    static List<Candidate> census(Runs runs, GivenUp givenUp, Runnable running) {
        Map<Run, Long> live = new HashMap<>();
        MergedRows rows = new MergedRows(runs.list(), new SpanSet(List.of(Span.ALL)));
        for (PackedRow row = rows.next(); row != null && rows.isWhole(); row = rows.next()) {
            if (!givenUp.covers(rows.source(), row)) {
                live.merge(rows.source(), (long) row.end() - row.start, Long::sum);
            }
            running.run();
        }
        return runs.list().stream()
                .filter(run -> rows.isWhole()
                        && run.bytes() - live.getOrDefault(run, 0L)
                                >= Math.max(LEAST_DEAD_BYTES, run.bytes() / MOST_BYTES_PER_DEAD))
                .map(run -> new Candidate(run, live.getOrDefault(run, 0L) + run.indexBytes()))
                .toList();
    }

    void counted(Runs runs, GivenUp givenUp, List<Candidate> found, long begunNanos, long nowNanos) {
        candidates = found;
        counted = new Counted(runs, givenUp);
        pauseEndNanos = nowNanos + Math.max(LEAST_PAUSE_NANOS, PAUSE_PER_WORK * (nowNanos - begunNanos));
    }

    /** The one that needs the least room, of those that are still in the stack and not busy. */
    Optional<Candidate> next(Runs runs, Predicate<Run> busy) {
        candidates = candidates.stream()
                .filter(candidate -> runs.list().contains(candidate.run))
                .toList();
        return candidates.stream()
                .filter(candidate -> !busy.test(candidate.run))
                .min(Comparator.comparingLong(Candidate::bytes));
    }

    /** Writes the first of the runs without what the others override. Empty if it meets a bad block. */
    static Optional<Run> thin(Runs runs, GivenUp givenUp, RunWriter out, Runnable running) throws IOException {
        Run run = runs.list().getFirst();
        MergedRows rows = new MergedRows(runs.list(), runs.visibleBelow(1, run.extent()));
        for (PackedRow row = rows.next(); row != null && rows.isWhole(); row = rows.next()) {
            if (rows.source().equals(run) && !givenUp.covers(run, row)) {
                out.add(row);
            }
            running.run();
        }
        return rows.isWhole() ? Optional.of(out.finish(run.level, run.erased, run.culls)) : Optional.empty();
    }
}
