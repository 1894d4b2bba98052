package dev.meander.server.home.admission;

import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the work that homes have logged and the ground has yet to finish, since a logged write can no longer be refused.
 * There is room for a least amount, and for as much again as has lately been finished. So the window doubles with each round
 * trip while the ground keeps up. Other writes wait unlogged. While it is congested, those that would not finish before
 * their clients doubt them are refused.
 */
public final class Window {
    private static final long CONGESTED_NANOS = 4_000_000_000L;

    private static final int FEW_OF_LEAST = 16;

    private static final Failure NO_TIME = Wire.failure(
            Failure.Code.NOT_SENT, Wire.GROUND_SILENT, "the ground that the write needs is behind with earlier ones");

    /** One write's wait for room, and then its part of that. */
    public static final class Turn {
        private final long deadlineNanos;
        private final Consumer<@Nullable Failure> verdict;
        private @Nullable Window holder;

        /** When it began to wait, and later when it got its room. */
        private long sinceNanos;

        private boolean ended;

        /** The verdict is null once it has room. None comes after its end. */
        public Turn(long deadlineNanos, Consumer<@Nullable Failure> verdict) {
            this.deadlineNanos = deadlineNanos;
            this.verdict = verdict;
        }

        /** Says whether the ground has done its work. */
        public void end(boolean finished) {
            if (!ended && holder != null) {
                holder.release(this, finished);
            }
            ended = true;
        }
    }

    private final long least;
    private final long memoryNanos;
    private final LongSupplier clock;
    private final Executor soon;
    private final Supplier<Failure> overloaded;
    private final ArrayDeque<Turn> waiting = new ArrayDeque<>(0);
    private long held;

    /** What has been finished, fading over {@link #memoryNanos}. */
    private double earned;

    /** The longest that a write has lately held its room. It fades at a quarter of the clock's pace. */
    private long slowestNanos;

    /** When it last began to move. The stall of a failure is not counted against a write, so that it refuses none. */
    private long movingNanos;

    private long finishedNanos;
    private long congestedUntilNanos = Long.MIN_VALUE;
    private boolean due;

    public Window(long least, long memoryNanos, LongSupplier clock, Executor soon, Supplier<Failure> overloaded) {
        this.least = least;
        this.memoryNanos = memoryNanos;
        this.clock = clock;
        this.soon = soon;
        this.overloaded = overloaded;
        this.finishedNanos = clock.getAsLong();
        this.movingNanos = finishedNanos;
    }

    /** The verdict comes at once if there is room. */
    public void enter(Turn turn) {
        long now = clock.getAsLong();
        turn.sinceNanos = now;
        if (isTooLate(turn, now)) {
            turn.verdict.accept(overloaded.get());
        } else if (waiting.isEmpty() && hasRoom(turn, now)) {
            grant(turn, now);
        } else {
            waiting.add(turn);
        }
    }

    /** Says that writes come faster than the ground takes them. */
    public void congest(long nowNanos) {
        congestedUntilNanos = nowNanos + CONGESTED_NANOS;
    }

    public boolean isIdle(long nowNanos) {
        return held == 0 && waiting.isEmpty() && nowNanos >= congestedUntilNanos;
    }

    /** To be called on every tick too. */
    public void proceed() {
        due = false;
        long now = clock.getAsLong();
        for (Turn turn; (turn = waiting.peek()) != null; ) {
            if (now - turn.sinceNanos > Admission.LATE_NANOS) {
                congest(now);
            }
            if (turn.ended) {
                waiting.remove();
            } else if (now >= turn.deadlineNanos) {
                waiting.remove().verdict.accept(NO_TIME);
            } else if (isTooLate(turn, now)) {
                waiting.remove().verdict.accept(overloaded.get());
            } else if (hasRoom(turn, now)) {
                grant(waiting.remove(), now);
            } else {
                return;
            }
        }
    }

    private boolean hasRoom(Turn turn, long now) {
        return (held < least || held < least + earned(now)) && (now >= congestedUntilNanos || wouldFinish(turn, now));
    }

    /** Whether those ahead of it take half of its time at most, at the ground's latest pace. A few may always try that pace. */
    private boolean wouldFinish(Turn turn, long now) {
        return held <= least / FEW_OF_LEAST || 2.0 * held * memoryNanos < earned * (double) timeLeft(turn, now);
    }

    private boolean isTooLate(Turn turn, long now) {
        return now < congestedUntilNanos && 2 * slowestNanos(now) >= timeLeft(turn, now);
    }

    /** A ground that is behind answers in bursts, so one gap between those does not count. */
    private static long timeLeft(Turn turn, long now) {
        return turn.deadlineNanos - Admission.STANDSTILL_NANOS - now;
    }

    private void grant(Turn turn, long now) {
        held++;
        turn.holder = this;
        turn.sinceNanos = now;
        turn.verdict.accept(null);
    }

    private void release(Turn turn, boolean finished) {
        held--;
        if (finished) {
            long now = clock.getAsLong();
            earned = earned(now) + 1;
            movingNanos = now - finishedNanos > Admission.STANDSTILL_NANOS ? now : movingNanos;
            slowestNanos = Math.max(slowestNanos(now), now - Math.max(turn.sinceNanos, movingNanos));
            finishedNanos = now;
        }
        if (!waiting.isEmpty() && !due) {
            due = true;
            soon.execute(this::proceed);
        }
    }

    private long slowestNanos(long now) {
        return Math.max(0, slowestNanos - (now - finishedNanos) / 4);
    }

    private double earned(long now) {
        return earned * Math.max(0, 1 - (double) (now - finishedNanos) / memoryNanos);
    }
}
