package dev.meander.server.range.state;

import dev.meander.server.base.Member;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;

/**
 * Has a range forget its notes or receipts, once this leader has itself seen them complete for the retention time.
 * A leader may keep them for longer than the descriptor says. Once it has done so for that long, the descriptor may
 * promise it. A shorter time goes into the descriptor first, so no replica forgets sooner than it says.
 */
public final class Retention {
    private static final int SAMPLES_PER_RETENTION = 16;

    private record Sample(long mark, long completeNanos) {}

    /**
     * What a replica has seen of one state in all its terms as leader. Their time stands still in between, so an outage does
     * not count. A merge makes a new state, whose notes were numbered elsewhere.
     */
    public static final class Samples {
        private final ArrayDeque<Sample> oldestFirst = new ArrayDeque<>();
        private long ledNanos;
    }

    private final Member replica;
    private final LongPredicate forget;
    private Samples samples;
    private RangeState state;
    /** The newest mark, and the index that must be complete before its time starts to count. */
    private long mark;

    private long markIndex;
    private long sampledNanos;
    private long tickedNanos;

    /** For how long this leader keeps them, and since when it has. */
    private long keptNanos;

    private long keptSinceNanos;

    /** This server's setting, or 0 before the first tick. */
    private long wantedNanos;

    /** {@code forget} proposes to forget up to a mark, and says whether it could. */
    public Retention(Member replica, RangeState state, LongPredicate forget) {
        this.replica = replica;
        this.state = state;
        this.samples = state.retentionSamples();
        this.forget = forget;
    }

    /** The retention that the descriptor should now be changed to, or 0. */
    public int dueMillis(long nowNanos) {
        if (wantedNanos != 0 && wantedNanos < replica.retentionNanos()) {
            return (int) (wantedNanos / 1_000_000);
        }
        return keptNanos > replica.retentionNanos() && nowNanos - keptSinceNanos >= keptNanos
                ? (int) (keptNanos / 1_000_000)
                : 0;
    }

    @SuppressWarnings("ReferenceEquality")
    public // the very same state
    void tick(RangeState current, long nowNanos, long complete, long stallNanos, long wantedNanos) {
        samples.ledNanos += this.wantedNanos == 0 ? 0 : nowNanos - tickedNanos;
        tickedNanos = nowNanos;
        this.wantedNanos = wantedNanos;
        long keep = Math.max(wantedNanos, replica.retentionNanos());
        if (keep != keptNanos || state != current) {
            keptNanos = keep;
            keptSinceNanos = nowNanos;
        }
        if (state != current) {
            state = current;
            samples = current.retentionSamples();
            mark = 0;
            markIndex = 0;
        }
        if (markIndex != 0 && markIndex <= complete) {
            samples.oldestFirst.add(new Sample(mark, samples.ledNanos));
            markIndex = 0;
        }
        if (markIndex == 0
                && state.unforgottenMark(stallNanos) > mark
                && nowNanos - sampledNanos >= keptNanos / SAMPLES_PER_RETENTION) {
            mark = state.unforgottenMark(stallNanos);
            markIndex = replica.applied();
            sampledNanos = nowNanos;
        }
        Sample oldest = samples.oldestFirst.peek();
        if (oldest != null && samples.ledNanos - oldest.completeNanos >= keptNanos && forget.test(oldest.mark)) {
            samples.oldestFirst.remove();
        }
    }
}
