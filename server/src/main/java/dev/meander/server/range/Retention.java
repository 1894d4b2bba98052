package dev.meander.server.range;

import dev.meander.wire.Command;
import java.util.ArrayDeque;

/** Has a range forget its notes or receipts, once this leader has itself seen them complete for the retention time. */
final class Retention {
    private static final int SAMPLES_PER_RETENTION = 16;

    private record Sample(long mark, long completeNanos) {}

    private final Replica replica;
    private final Leadership leadership;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private RangeState state;
    /** The newest mark, and the index that must be complete before its time starts to count. */
    private long mark;

    private long markIndex;
    private long sampledNanos;

    Retention(Replica replica, Leadership leadership) {
        this.replica = replica;
        this.leadership = leadership;
        this.state = replica.state();
    }

    @SuppressWarnings("ReferenceEquality") // the very same state
    void tick(long nowNanos, long complete) {
        if (state != replica.state()) {
            // A merge has brought in notes whose numbers were counted elsewhere.
            state = replica.state();
            samples.clear();
            mark = 0;
            markIndex = 0;
        }
        if (markIndex != 0 && markIndex <= complete) {
            samples.add(new Sample(mark, nowNanos));
            markIndex = 0;
        }
        if (markIndex == 0
                && state.unforgottenMark() > mark
                && nowNanos - sampledNanos >= replica.retentionNanos() / SAMPLES_PER_RETENTION) {
            mark = state.unforgottenMark();
            markIndex = replica.applied();
            sampledNanos = nowNanos;
        }
        Sample oldest = samples.peek();
        // Never behind a merge entry, for the same reason, nor in a range that is about to be absorbed.
        if (oldest != null
                && nowNanos - oldest.completeNanos >= replica.retentionNanos()
                && leadership.mayReshape()
                && leadership.obstacle() == null
                && leadership.propose(
                        Command.newBuilder().setForget(oldest.mark).build(), result -> {}, () -> {})) {
            samples.remove();
        }
    }
}
