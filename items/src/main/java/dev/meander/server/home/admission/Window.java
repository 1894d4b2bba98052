package dev.meander.server.home.admission;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.protocol.Wire;
import dev.meander.server.home.admission.Places.Waiter;
import dev.meander.wire.Failure;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Bounds the writes in one queue, and keeps the others in a line before it, where they can still be refused. The package has the rules. */
public final class Window {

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

    private static final Comparator<Waiter> OLDEST_FIRST =
            Comparator.<Waiter>comparingLong(waiter -> waiter.sinceNanos).thenComparingLong(waiter -> waiter.number);

    private final LongSupplier clock;
    private final Executor soon;
    private final Supplier<Failure> overloaded;
    private final PriorityQueue<Waiter> line = new PriorityQueue<>(1, OLDEST_FIRST);
    private long joined;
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

    /** Starts at the size of the window whose ground it has taken over. */
    public void inherit(Window parent) {
        size = parent.size;
    }

    /** Whether it has grown, so that it has something to {@linkplain #inherit hand down}. */
    public boolean isWide() {
        return size > 2 * FAIR_STEP;
    }

    /** For a write that has just come. */
    boolean isOpen() {
        return line.isEmpty() && hasRoom(0);
    }

    /** For a write whose turn has come in another line. */
    boolean letsIn(Waiter waiter) {
        return !stuck
                && (line.isEmpty() || waiter.sinceNanos <= line.element().sinceNanos)
                && hasRoom(waiter.lines * FAIR_STEP);
    }

    void add(Waiter waiter) {
        waiter.joinedNanos = clock.getAsLong();
        waiter.number = joined++;
        waiter.lines++;
        line.add(waiter);
    }

    /** A write that has waited is about to enter. */
    void pace() {
        pacedNanos =
                Math.max(pacedNanos, clock.getAsLong() - TICK_NANOS) + (late ? (long) (tookNanos / size / PACE) : 0);
    }

    void enter() {
        held++;
    }

    void leave() {
        checkState(held > 0, "a place is given up twice");
        held--;
        proceedSoon();
    }

    /** A write that has had a place is done. It had room everywhere from {@code enteredNanos} on. */
    void done(long enteredNanos, long nowNanos) {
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
        long inLineNanos = longestInLine(now);
        boolean lineIsLate = inLineNanos > LATE_NANOS;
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
        if (growing && !mayPass(inLineNanos, now)) {
            growing = false;
            sheddingUntilNanos = now + PATIENCE_NANOS;
        }
        proceed();
    }

    /** What a write has waited in other lines says nothing of this queue. */
    private long longestInLine(long now) {
        long first = now;
        for (Waiter waiter : line) {
            first = Math.min(first, waiter.joinedNanos);
        }
        return now - first;
    }

    /** Whether a growing line could still be that of a burst. One that has lately been refusing has met the same overload again. */
    private boolean mayPass(long inLineNanos, long now) {
        long stoodNanos = now - standingNanos;
        boolean small = line.size() * stoodNanos <= finishedStanding * BURST_NANOS;
        return (small || inLineNanos <= UNSURE_NANOS)
                && stoodNanos <= LASTING_NANOS
                && now - sheddingUntilNanos > LASTING_NANOS;
    }

    private boolean hasRoom(int margin) {
        return held < size + margin + (late ? 0 : BURST);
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
            if (now >= next.deadlineNanos || !next.applicant.isWaiting()) {
                line.remove().applicant.decided(NO_TIME);
            } else if (now < sheddingUntilNanos && now - next.joinedNanos > LATE_NANOS) {
                sheddingUntilNanos = now + PATIENCE_NANOS;
                lateNanos = now;
                line.remove().applicant.decided(overloaded.get());
            } else if (stuck || (hasRoom(0) && isMoving(now) && next.deadlineNanos - now < 2 * tookNanos)) {
                // It would most likely end in doubt.
                line.remove().applicant.decided(overloaded.get());
            } else if (hasRoom(0) && now >= pacedNanos) {
                line.remove().takeTurn(this);
            } else {
                return;
            }
        }
    }
}
