package dev.meander.protocol;

/**
 * The clock by which servers' silence is measured. It stands still while the thread is held up, by a pause, cold code or a starved
 * machine, since replies then lie unread and links do not open. Otherwise a late client would find all its servers stalled or dead, and
 * take on the most work when it has the least time. See journal/cold-clients.md.
 */
public final class Attention {
    /** One hold-up counts for about this long at most. So a server that is taken for stalled has missed many passes of the loop. */
    private static final long TICK_NANOS = 20_000_000;

    /** Any timer is a little late. */
    private static final long SLACK_NANOS = 1_000_000;

    private static final long IDLE = Long.MAX_VALUE / 2;

    private final Loop loop;
    private final Runnable onTick;
    private long missedNanos;
    private long dueNanos = IDLE;
    private int awaited;

    public Attention(Loop loop) {
        this(loop, () -> {});
    }

    /** {@code onTick} runs about every 20 ms while a reply is awaited. */
    Attention(Loop loop, Runnable onTick) {
        this.loop = loop;
        this.onTick = onTick;
    }

    /** Its reading at this time of the loop's, which is now or just before. */
    public long at(long nanos) {
        return nanos - missedNanos - Math.max(0, nanos - dueNanos);
    }

    /** It looks out for hold-ups only while a reply is awaited, so an idle thread sleeps. {@link #settle} must follow. */
    public void await(long now) {
        awaited++;
        if (dueNanos == IDLE) {
            tickAfter(now);
        }
    }

    public void settle() {
        awaited--;
    }

    private void tickAfter(long now) {
        dueNanos = now + TICK_NANOS + SLACK_NANOS;
        loop.schedule(TICK_NANOS, this::tick);
    }

    private void tick() {
        long now = loop.nanos();
        missedNanos += Math.max(0, now - dueNanos);
        dueNanos = IDLE;
        onTick.run();
        if (awaited > 0 && dueNanos == IDLE) {
            tickAfter(loop.nanos());
        }
    }
}
