package dev.meander.client.internal.routing;

import java.util.Arrays;

/**
 * Paces a thread's new reads while all its links share a full network, as when the client is sent more than its own interface carries.
 * No server sees that queue. Nor could each server's {@link Window} empty it, since among a thousand a link has about one request a second.
 *
 * <p>A long queue shows in that even the quickest reply is ever later. A short one loses packets, and then most replies are far later than
 * the quickest. A longer route does neither. If half the pace does not help, the delays are taken as they are. See journal/cold-clients.md.
 */
public final class SharedQueue {
    private static final long PERIOD_NANOS = 100_000_000;
    private static final long TARGET_NANOS = 80_000_000;

    /** The quickest reply's time changes by less from one period to the next, unless a queue grows or drains. */
    private static final long NOISE_NANOS = 5_000_000;

    /** A few servers may all be slow by themselves. */
    private static final int LEAST_SERVERS = 8;

    /** If more of a period's replies say that their server is late, that is for the windows. */
    private static final int REPLIES_PER_LATE = 10;

    private static final int SAMPLES = 128;
    private static final double CUT = 0.8;
    private static final double RISE = 1.03;
    private static final int MOST_CUTS = 5;

    /** How far the reads may be ahead of the pace, or behind it. */
    private static final long BURST_NANOS = 5_000_000;

    private static final long MOST_DEBT_NANOS = PERIOD_NANOS;
    private static final double NO_LIMIT = Double.POSITIVE_INFINITY;

    private final Attention attention;

    // Of the present period.
    private final long[] latest = new long[SAMPLES];
    private long startNanos;
    private long startAttention;
    private long quickestNanos = Long.MAX_VALUE;
    private int replies;
    private int answers;
    private int late;

    /** A bit for each server that has replied. Some share one. */
    private long servers;

    private long quickestBeforeNanos;
    private long risenNanos;
    private int rises;
    private long toleratedNanos;

    private double readsPerNano = NO_LIMIT;
    private long nextReadNanos;
    private long nextCutNanos;
    private int cuts;

    SharedQueue(Attention attention) {
        this.attention = attention;
    }

    public boolean hasRoom(long now) {
        return now >= nextReadNanos;
    }

    /** Any read counts, though only new ones wait. */
    void sent(long now) {
        long after = Math.max(nextReadNanos, now - BURST_NANOS) + (long) (1 / readsPerNano);
        nextReadNanos = Math.min(after, now + MOST_DEBT_NANOS);
    }

    /** A server has said that it is short of time. */
    void late() {
        late++;
    }

    /** A ping or a small read has taken so long. */
    void observe(Peer peer, boolean hasRows, long nanos, long now) {
        if (now - startNanos >= PERIOD_NANOS) {
            endPeriod(now);
        }
        latest[replies++ % SAMPLES] = nanos;
        answers += hasRows ? 1 : 0;
        quickestNanos = Math.min(quickestNanos, nanos);
        servers |= 1L << peer.node();
    }

    private void endPeriod(long now) {
        long lengthNanos = now - startNanos;
        // A thread that is held up reads all its replies late.
        boolean attentive = attention.at(now) - startAttention > lengthNanos * 3 / 4;
        if (lengthNanos > 2 * PERIOD_NANOS || Long.bitCount(servers) < LEAST_SERVERS) {
            readsPerNano = NO_LIMIT;
            rises = 0;
        } else if (attentive && late * REPLIES_PER_LATE < replies) {
            judge((double) Math.max(LEAST_SERVERS, answers) / lengthNanos, now);
        } else {
            readsPerNano *= RISE;
            rises = 0;
        }
        startNanos = now;
        startAttention = attention.at(now);
        quickestBeforeNanos = quickestNanos;
        quickestNanos = Long.MAX_VALUE;
        replies = 0;
        answers = 0;
        late = 0;
        servers = 0;
    }

    private void judge(double answersPerNano, long now) {
        int samples = Math.min(replies, SAMPLES);
        Arrays.sort(latest, 0, samples);
        long medianNanos = latest[samples / 2];
        long spreadNanos = medianNanos - quickestNanos;
        long change = quickestNanos - quickestBeforeNanos;
        rises = change > NOISE_NANOS ? rises + 1 : 0;
        // The first may be a longer route.
        risenNanos = rises > 1 ? risenNanos + change : 0;
        toleratedNanos = spreadNanos < TARGET_NANOS / 2 ? 0 : toleratedNanos;
        if (risenNanos > TARGET_NANOS / 2 || spreadNanos > TARGET_NANOS + toleratedNanos) {
            cut(answersPerNano, medianNanos, now);
        } else if (now >= nextCutNanos && change > -NOISE_NANOS) {
            cuts = 0;
            readsPerNano = readsPerNano > 2 * answersPerNano ? NO_LIMIT : readsPerNano * RISE;
        }
    }

    private void cut(double answersPerNano, long medianNanos, long now) {
        if (now < nextCutNanos) {
            return;
        }
        // Its effect shows in the replies to what is sent after it.
        nextCutNanos = now + PERIOD_NANOS + medianNanos;
        if (++cuts <= MOST_CUTS) {
            readsPerNano = CUT * Math.min(readsPerNano, answersPerNano);
        } else {
            cuts = 0;
            readsPerNano = NO_LIMIT;
            toleratedNanos = 2 * medianNanos;
        }
    }
}
