package dev.meander.server.home.admission;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.wire.Failure;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The places of one write in the windows of its queues. It takes them all at one instant, and has none while it waits. */
public final class Places {
    /** A logged write gives its places up after so long, or one that waits for another range would hold up this one's writers. */
    public static final long MOST_NANOS = 1_000_000_000;

    /** A write that waits for room. */
    public interface Applicant {
        /** A list of its own, without repeats. It is asked for at each turn, since ranges split and merge. */
        List<Window> windows();

        /** One that no longer waits is refused, and uses up no turn. */
        boolean isWaiting();

        /** Null once it has its places. */
        void decided(@Nullable Failure refusal);
    }

    /** Stands in one line at a time. */
    final class Waiter {
        final Applicant applicant;
        final long deadlineNanos;

        /** Its rank in every line. */
        final long sinceNanos = clock.getAsLong();

        /** When it came to its present line, and as which of that line's writes. */
        long joinedNanos;

        long number;

        /** How many it has stood in. */
        int lines;

        Waiter(Applicant applicant, long deadlineNanos) {
            this.applicant = applicant;
            this.deadlineNanos = deadlineNanos;
        }

        /** It has left the line of this window, which has room for it. */
        @SuppressWarnings("ReferenceEquality") // that very window
        void takeTurn(Window own) {
            List<Window> needed = applicant.windows();
            for (Window window : needed) {
                if (window != own && !window.letsIn(this)) {
                    window.add(this);
                    return;
                }
            }
            needed.forEach(Window::pace);
            take(needed);
            applicant.decided(null);
        }
    }

    private final LongSupplier clock;

    /** Those in which it has a place, or has had one if it has {@link #left}. */
    private List<Window> windows = List.of();

    private long enteredNanos;
    private boolean left;

    public Places(LongSupplier clock) {
        this.clock = clock;
    }

    /** Takes a place in each, and keeps the list. If false it has none, and must {@link #await} them. */
    public boolean tryTake(List<Window> needed) {
        for (int i = 0; i < needed.size(); i++) {
            if (!needed.get(i).isOpen()) {
                return false;
            }
        }
        take(needed);
        return true;
    }

    public void await(Applicant applicant, long deadlineNanos) {
        checkState(windows.isEmpty(), "a write waits while it has a place");
        applicant.windows().stream()
                .filter(window -> !window.isOpen())
                .findFirst()
                .orElseThrow()
                .add(new Waiter(applicant, deadlineNanos));
    }

    private void take(List<Window> needed) {
        checkState(windows.isEmpty(), "a write takes places twice");
        windows = needed;
        left = false;
        enteredNanos = clock.getAsLong();
        needed.forEach(Window::enter);
    }

    /** That queue has done its part of the write. */
    public void done(Window window, long nowNanos) {
        if (!windows.isEmpty() && windows.remove(window)) {
            window.done(enteredNanos, nowNanos);
            if (!left) {
                window.leave();
            }
        }
    }

    /** The first of the queues that are left has done its part. A single one has more to do. */
    public void doneInFirst(long nowNanos) {
        if (windows.size() > 1) {
            done(windows.getFirst(), nowNanos);
        }
    }

    public void doneInAll(long nowNanos) {
        while (!windows.isEmpty()) {
            done(windows.getLast(), nowNanos);
        }
    }

    /** For a write that is logged, and so goes on without them. */
    public void leaveIfLate(long nowNanos) {
        if (nowNanos - enteredNanos > MOST_NANOS) {
            leave();
        }
    }

    /** The write has ended. */
    public void clear() {
        leave();
        windows = List.of();
    }

    private void leave() {
        if (!left) {
            left = true;
            windows.forEach(Window::leave);
        }
    }
}
