package dev.meander.server.home.admission;

import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the writes in one queue, and keeps the others in a line before it, where they can still be refused. The package has the rules. */
public final class Window {
    /** A write gives its places up after so long, or one that waits for another range would hold up this one's writers. */
    public static final long PLACE_NANOS = 1_000_000_000;

    /** A queue that is not late has room for a burst of so many, beyond its size. */
    private static final int BURST = 1024;

    /** Added in each round trip. It is the least size, and brings the windows of different servers to like sizes. */
    private static final int FAIR_STEP = 32;

    /** For a write's time in the window, beyond what it takes with none ahead of it. */
    private static final long TARGET_NANOS = 300_000_000;

    private static final long MOST_TARGET_NANOS = 1_500_000_000;

    /** How much faster than writes leave a line may refill the window. All at once, they would travel as one lump. */
    private static final double PACE = 1.25;

    private static final long TICK_NANOS = 100_000_000;
    private static final long LATE_NANOS = 250_000_000;

    /** Longer than a slow disk leaves between two syncs, and shorter than an election. */
    private static final long STANDSTILL_NANOS = 750_000_000;

    /** A standstill so soon after another is no stall, but the queue's way of finishing. */
    private static final long LUMPS_NANOS = 3 * STANDSTILL_NANOS;

    /** For how long a late line must move without getting shorter, before it counts as growing. */
    private static final long PATIENCE_NANOS = 700_000_000;

    /** The work that a burst may leave in a line, or a stall that is too short to be seen as a failure. */
    private static final long BURST_NANOS = 2_000_000_000;

    /** Until a line is so far behind, too few writes have finished to say how much work it holds. */
    private static final long UNSURE_NANOS = 1_000_000_000;

    /** Longer than clients take to send the writes that such a stall has held up. */
    private static final long LASTING_NANOS = 4_000_000_000L;

    private static final int FEW_INVITATIONS = 32;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private static final Failure NO_TIME = Wire.failure(
            Failure.Code.NOT_SENT, Wire.GROUND_SILENT, "a range that the write needs is behind with earlier ones");

    private record Waiter(long sinceNanos, long deadlineNanos, Consumer<@Nullable Failure> verdict) {}

    private final LongSupplier clock;
    private final Executor soon;
    private final Supplier<Failure> overloaded;
    private final ArrayDeque<Waiter> line = new ArrayDeque<>(0);
    private int held;

    private double size = FAIR_STEP;
    private long targetNanos = TARGET_NANOS;

    /** The line's next write goes no sooner. */
    private long pacedNanos = LONG_AGO;

    private long finishedNanos = LONG_AGO;

    /** When it last came out of a stall, and how long the last write has taken since. */
    private long movingNanos = LONG_AGO;

    private long tookNanos;
    private long lateNanos = LONG_AGO;
    private boolean late;
    private boolean stuck;
    private boolean due;

    /** When the line, late and moving, was last measured, and how long it was then. */
    private long watchedNanos;

    private int watchedLength;
    private boolean growing;

    /** Since when it has been late and moving, and how many writes have finished since. */
    private long standingNanos;

    private long finishedStanding;

    private long sheddingUntilNanos = LONG_AGO;

    private int finishedInTick;
    private int invitations = FEW_INVITATIONS;

    /** {@code overloaded} makes a refusal. */
    public Window(LongSupplier clock, Executor soon, Supplier<Failure> overloaded) {
        this.clock = clock;
        this.soon = soon;
        this.overloaded = overloaded;
    }

    /** False if the write must {@link #await} room. Otherwise it must {@link #leave} later. */
    public boolean tryEnter() {
        boolean room = line.isEmpty() && hasRoom();
        held += room ? 1 : 0;
        return room;
    }

    /** The verdict is null once the write has entered. */
    public void await(long deadlineNanos, Consumer<@Nullable Failure> verdict) {
        line.add(new Waiter(clock.getAsLong(), deadlineNanos, verdict));
    }

    public void leave() {
        held--;
        proceedSoon();
    }

    /** A write that has had a place is done. It had room everywhere from {@code enteredNanos} on. */
    public void done(long enteredNanos, long nowNanos) {
        tookNanos = nowNanos - Math.max(enteredNanos, movingNanos);
        double gain = Math.min(2, (double) targetNanos / Math.max(1, nowNanos - enteredNanos));
        if (gain < 1 || size < 2 * (held + line.size())) {
            size = Math.max(FAIR_STEP, size + gain - 1 + FAIR_STEP / size);
        }
    }

    /** Whether a write that could wait, such as an expiry, should come now. It needs no room. Such writes get half of a late queue. */
    public boolean invite() {
        return !stuck && invitations-- > 0;
    }

    public boolean hasLine() {
        return !line.isEmpty();
    }

    /** Whether a write has lately waited long, in the queue or in the line. */
    boolean isLate() {
        return late;
    }

    /** Whether the queue holds a write that has waited longer than a failure explains. It is then to be given no more. */
    boolean isStuck() {
        return stuck;
    }

    /** The queue has done its part of so many writes, with or without a place. */
    public void finished(int writes, long nowNanos) {
        if (!isMoving(nowNanos) && !line.isEmpty() && nowNanos - movingNanos > LUMPS_NANOS) {
            movingNanos = nowNanos;
        }
        finishedNanos = nowNanos;
        finishedInTick += writes;
        finishedStanding += writes;
    }

    /**
     * To be called on every tick.
     *
     * @param waitedNanos the age of the oldest write in the queue, or 0
     * @param idleNanos about what a write takes with none ahead of it
     * @param explainedNanos the longest wait that a failure explains
     * @param excused whether a backlog is that of a failure or a move, and so will pass
     */
    public void tick(long waitedNanos, long idleNanos, long explainedNanos, boolean excused) {
        long now = clock.getAsLong();
        targetNanos = Math.min(MOST_TARGET_NANOS, TARGET_NANOS + 2 * idleNanos);
        boolean lineIsLate = !line.isEmpty() && now - line.element().sinceNanos > LATE_NANOS;
        lateNanos = lineIsLate || waitedNanos > LATE_NANOS + idleNanos ? now : lateNanos;
        late = now - lateNanos < PATIENCE_NANOS;
        stuck = waitedNanos > explainedNanos;
        boolean idle = line.isEmpty() && waitedNanos <= LATE_NANOS / 2;
        invitations = FEW_INVITATIONS + finishedInTick / 2 + (idle ? finishedInTick : 0);
        finishedInTick = 0;
        boolean standing = lineIsLate && isMoving(now) && !excused;
        if (!standing || (now - watchedNanos >= PATIENCE_NANOS && finishedNanos > watchedNanos)) {
            growing = standing && line.size() >= watchedLength;
            watchedNanos = now;
            watchedLength = line.size();
        }
        standingNanos = standing ? standingNanos : now;
        finishedStanding = standing ? finishedStanding : 0;
        if (growing && !mayPass(now)) {
            growing = false;
            sheddingUntilNanos = now + PATIENCE_NANOS;
        }
        proceed();
    }

    /** Whether a growing line could still be that of a burst. One that has lately been refusing has met the same overload again. */
    private boolean mayPass(long now) {
        long stoodNanos = now - standingNanos;
        boolean small = line.size() * stoodNanos <= finishedStanding * BURST_NANOS;
        return (small || now - line.element().sinceNanos <= UNSURE_NANOS)
                && stoodNanos <= LASTING_NANOS
                && now - sheddingUntilNanos > LASTING_NANOS;
    }

    private boolean hasRoom() {
        return held < size + (late ? 0 : BURST);
    }

    private boolean isMoving(long now) {
        return now - finishedNanos < STANDSTILL_NANOS;
    }

    private void proceedSoon() {
        if (!line.isEmpty() && !due) {
            due = true;
            soon.execute(this::proceed);
        }
    }

    private void proceed() {
        due = false;
        long now = clock.getAsLong();
        for (Waiter next; (next = line.peek()) != null; ) {
            if (now >= next.deadlineNanos) {
                line.remove().verdict.accept(NO_TIME);
            } else if (now < sheddingUntilNanos && now - next.sinceNanos > LATE_NANOS) {
                sheddingUntilNanos = now + PATIENCE_NANOS;
                lateNanos = now;
                line.remove().verdict.accept(overloaded.get());
            } else if (stuck || (hasRoom() && isMoving(now) && next.deadlineNanos - now < 2 * tookNanos)) {
                // It would most likely end in doubt.
                line.remove().verdict.accept(overloaded.get());
            } else if (hasRoom() && now >= pacedNanos) {
                held++;
                pacedNanos = Math.max(pacedNanos, now - TICK_NANOS) + (late ? (long) (tookNanos / size / PACE) : 0);
                line.remove().verdict.accept(null);
            } else {
                return;
            }
        }
    }
}
