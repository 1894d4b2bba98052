package dev.meander.server.home.link;

import java.util.ArrayDeque;

/**
 * How much one server's homes may leave unread at another server. Every server may be calling that one, so each gets a
 * share of what it can work off well within an election's time-out.
 *
 * <p>A link keeps its order, so a reply shows that all earlier calls have been read. Steps are answered only once they
 * are complete, but a call without steps at once: its delay is that of the server, and not of one range.
 */
final class LinkWindow {
    private static final long PROMPT_NANOS = 40_000_000;
    /** No more of a round trip than this is put down to the network. */
    private static final long MAX_DISTANCE_NANOS = 60_000_000;

    private static final long CLUSTER_BYTES = 2 << 20;
    private static final long LEAST_BYTES = 8 << 10;
    /** The most that a burst and its replies should cost a slow server. */
    private static final long REST_NANOS_PER_SERVER = 2_500_000;

    private static final long MAX_REST_NANOS = 1_000_000_000L;
    private static final long MIN_REST_NANOS = 2_000_000;
    private static final long MIN_PATIENCE_NANOS = 400_000_000;
    private static final long MAX_PATIENCE_NANOS = 1_500_000_000;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;
    private static final long NEVER = Long.MAX_VALUE;

    /** A {@code quick} call has no steps. */
    record Sent(long number, long nanos, int bytes, boolean quick) {}

    private final ArrayDeque<Sent> unread = new ArrayDeque<>();
    private long bytes = LEAST_BYTES;
    private long longestRestNanos;
    private long calls;
    private long unreadBytes;
    /** Since when a quick reply has been owed. */
    private long owedNanos = NEVER;

    private long heardNanos = LONG_AGO;
    private long delayNanos;
    private long quickestNanos = MAX_DISTANCE_NANOS;
    /** Between bursts. It grows until quick replies are prompt, and is 0 while calls may go freely. */
    private long restNanos;

    /** When steps were last sent. */
    private long steppedNanos = LONG_AGO;
    /** When the last quick reply came. */
    private long sampledNanos = LONG_AGO;
    /** A call has failed on its way, and nothing has been heard since. */
    private boolean lost;

    void shareAmong(int servers) {
        bytes = Math.max(LEAST_BYTES, CLUSTER_BYTES / Math.max(1, servers));
        longestRestNanos = Math.min(MAX_REST_NANOS, servers * REST_NANOS_PER_SERVER);
    }

    /** The bytes of steps that may be sent now. */
    long room(long nowNanos) {
        return isOverdue(nowNanos) || nowNanos < stepsDueNanos() ? 0 : Math.max(0, bytes - unreadBytes);
    }

    /** Whether quick calls may be sent now. Steps often wait for their answers, so they rest less. */
    boolean mayAsk(long nowNanos) {
        return !isOverdue(nowNanos) && (restNanos == 0 || (!owesReply() && nowNanos >= questionsDueNanos()));
    }

    long stepsDueNanos() {
        return restNanos == 0 ? LONG_AGO : steppedNanos + delayNanos + restNanos;
    }

    long questionsDueNanos() {
        return sampledNanos + restNanos / 2;
    }

    /** Whether a quick call should follow those just sent, to find out when they have been read. */
    boolean wantsPing(long nowNanos) {
        return !owesReply() && (restNanos > 0 || 2 * unreadBytes >= bytes || unreadNanos(nowNanos) > promptNanos());
    }

    private boolean isOverdue(long nowNanos) {
        return owesReply() && (lost || nowNanos - owedNanos > promptNanos());
    }

    boolean owesReply() {
        return owedNanos != NEVER;
    }

    /** For how long nothing has been heard. A server may also freeze after it has read all that it was sent. */
    long quietNanos(long nowNanos) {
        return unread.isEmpty() ? nowNanos - heardNanos : unreadNanos(nowNanos);
    }

    /** For how long the oldest call has not been known to be read. */
    private long unreadNanos(long nowNanos) {
        return unread.isEmpty() ? 0 : nowNanos - unread.getFirst().nanos;
    }

    /** For how long the server has owed a quick reply and said nothing at all. */
    long silenceNanos(long nowNanos) {
        return owesReply() ? nowNanos - Math.max(owedNanos, heardNanos) : 0;
    }

    /** How long a quick call may take. */
    long patienceNanos() {
        return Math.clamp(3 * delayNanos, MIN_PATIENCE_NANOS, MAX_PATIENCE_NANOS);
    }

    boolean isSilent(long nowNanos) {
        return lost || silenceNanos(nowNanos) > patienceNanos();
    }

    Sent sent(long nowNanos, int callBytes, boolean quick) {
        if (!owesReply() && nowNanos - Math.max(sampledNanos, steppedNanos) > restNanos + MAX_REST_NANOS) {
            // A link this sparse has nothing to gather.
            restNanos = 0;
        }
        Sent call = new Sent(++calls, nowNanos, callBytes, quick);
        unread.add(call);
        unreadBytes += callBytes;
        steppedNanos = quick ? steppedNanos : nowNanos;
        owedNanos = quick ? Math.min(owedNanos, nowNanos) : owedNanos;
        return call;
    }

    void answered(Sent call, long nowNanos) {
        long delay = nowNanos - call.nanos;
        boolean news = isUnread(call);
        heardNanos = nowNanos;
        quickestNanos = Math.min(quickestNanos, delay);
        delayNanos = call.quick || delay < delayNanos ? delay : delayNanos;
        if (news || lost) {
            lost = false;
            dropThrough(call);
            owedNanos = NEVER;
            for (Sent later : unread) {
                owedNanos = later.quick ? Math.min(owedNanos, later.nanos) : owedNanos;
            }
        }
        if (news && call.quick && !owesReply()) {
            restNanos = nextRest(delay);
            sampledNanos = nowNanos;
        }
    }

    /** One slow reply may be a pause of the collector, and costs next to nothing. */
    private long nextRest(long delay) {
        if (delay > promptNanos()) {
            long longer = restNanos == 0 ? MIN_REST_NANOS : Math.max(restNanos * 3 / 2, delay);
            return Math.min(longestRestNanos, longer);
        }
        long shorter = restNanos * 4 / 5;
        return shorter < MIN_REST_NANOS ? 0 : shorter;
    }

    private long promptNanos() {
        return quickestNanos + PROMPT_NANOS;
    }

    /** No reply will come. That is held against the server only if it has answered no later call. */
    void failed(Sent call, long nowNanos) {
        if (isUnread(call) && unread.remove(call)) {
            unreadBytes -= call.bytes;
            owedNanos = Math.min(owedNanos, nowNanos);
            lost = true;
        }
    }

    /** Calls take another way from now on. */
    void reset() {
        unread.clear();
        unreadBytes = 0;
        owedNanos = NEVER;
        lost = false;
    }

    private boolean isUnread(Sent call) {
        return !unread.isEmpty() && unread.getFirst().number <= call.number;
    }

    private void dropThrough(Sent call) {
        while (isUnread(call)) {
            unreadBytes -= unread.remove().bytes;
        }
    }
}
