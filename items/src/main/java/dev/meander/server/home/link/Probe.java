package dev.meander.server.home.link;

import dev.meander.geo.Key;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.RangeHint;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A write's question whether the ground at a key can take it, and what the replicas have said against that so far. */
final class Probe {
    final Key key;
    final long beganNanos;
    /** Takes null for yes. */
    final Consumer<@Nullable Failure> verdict;

    /** The term and the descriptor of the range that the failures are about. */
    private long term;

    private long generation;
    private int failures;
    /** Some replica has seen no want of a majority. */
    private boolean disputed;

    private boolean leaderRefused;
    private @Nullable Failure refusal;

    Probe(Key key, long beganNanos, Consumer<@Nullable Failure> verdict) {
        this.key = key;
        this.beganNanos = beganNanos;
        this.verdict = verdict;
    }

    /**
     * Returns why the write must be refused, or null to ask again. One replica's word is not enough: it may be the one
     * that is cut off, and a detour may yet reach the leader. It is {@code overdue} once it has waited out an election.
     *
     * @param servedElsewhere another of the range's servers has lately said otherwise, at second hand
     */
    @Nullable
    Failure failed(RangeHint hint, long asked, Failure failure, boolean overdue, boolean servedElsewhere) {
        // What was said under an outdated map, as by a server that has just returned, says nothing of the range today.
        if (!overdue && (hint.getTerm() != term || hint.getRange().getGeneration() != generation)) {
            term = hint.getTerm();
            generation = hint.getRange().getGeneration();
            failures = 0;
            disputed = false;
            leaderRefused = false;
            refusal = null;
        }
        if (failure.getCode() == Failure.Code.UNAVAILABLE || failure.getCode() == Failure.Code.OVERLOADED) {
            refusal = failure.toBuilder().clearHints().build();
            leaderRefused |= asked == hint.getLeader();
        }
        disputed |= failure.getCode() == Failure.Code.MISROUTED;
        if (++failures <= hint.getRange().getMembers().getVotersCount()) {
            return null;
        }
        if (refusal != null && (overdue || !(disputed || servedElsewhere) || leaderRefused)) {
            return refusal;
        }
        return overdue
                ? Wire.failure(
                        Failure.Code.UNAVAILABLE,
                        Wire.NO_MAJORITY,
                        "range " + hint.getRange().getId() + " has no majority")
                : null;
    }
}
