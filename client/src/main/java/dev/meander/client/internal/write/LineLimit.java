package dev.meander.client.internal.write;

/**
 * How many writes of one item may wait in a client. The servers see one at a time, and so cannot refuse the excess. A burst or
 * a stall sets no limit, but a line that keeps growing while it moves, to half a timeout of work, is then held to about a second of work.
 * So is one whose first write has too little time left to be answered, as after a long stall.
 */
final class LineLimit {
    private static final long WINDOW_NANOS = 500_000_000;
    private static final int WINDOWS_OF_WORK = 2;

    private long windowNanos;
    private long movedNanos;
    private int ended;

    /** Its least length at the end of a window, since the last stall. */
    private int shortest = Integer.MAX_VALUE;

    /** The most that it has grown in one window since then, which may have been a burst. */
    private int largestStep;

    private int lastLength;
    private int most = Integer.MAX_VALUE;
    private boolean overflowed;

    /** The most time that a write has had left at the end of the line. */
    private long timeoutNanos;

    /** When the write in progress was released, if that was from this line. */
    private long releasedNanos = Long.MIN_VALUE;

    /** How long the last two writes that were sent have taken. The shorter counts, since the other may have met a stall. */
    private long lastTookNanos;

    private long earlierTookNanos;

    boolean admits(int length) {
        return length < most;
    }

    /** Whether a write with so much time left would most likely end in doubt. It must then be refused. */
    boolean sheds(long leftNanos) {
        return leftNanos < 2 * Math.min(lastTookNanos, earlierTookNanos);
    }

    /** It has shed writes though the item takes them. */
    void overflow() {
        overflowed = true;
    }

    void released(long nowNanos) {
        releasedNanos = nowNanos;
    }

    /** A write that was sent has ended, and so many wait behind it. The last of them has so much time left. */
    void moved(int length, long leftNanos, long nowNanos) {
        timeoutNanos = Math.max(timeoutNanos, leftNanos);
        earlierTookNanos = lastTookNanos;
        lastTookNanos = releasedNanos == Long.MIN_VALUE ? 0 : nowNanos - releasedNanos;
        if (ended == 0 || nowNanos - movedNanos > WINDOW_NANOS) {
            shortest = Integer.MAX_VALUE;
            windowNanos = nowNanos;
            ended = 0;
        } else if (nowNanos - windowNanos >= WINDOW_NANOS) {
            largestStep = length <= shortest ? 0 : Math.max(largestStep, length - lastLength);
            lastLength = length;
            shortest = Math.min(shortest, length);
            boolean grows = length - shortest - largestStep > WINDOWS_OF_WORK * ended;
            if (overflowed || (grows && length > leftNanos / 2.0 / WINDOW_NANOS * ended)) {
                overflowed = true;
                most = (int) Math.ceil(Math.min(WINDOWS_OF_WORK, timeoutNanos / 2.0 / WINDOW_NANOS) * ended);
            }
            windowNanos = nowNanos;
            ended = 0;
        }
        movedNanos = nowNanos;
        ended++;
    }
}
