package dev.meander.server.base;

import dev.meander.protocol.CausalClock;
import dev.meander.protocol.Loop;
import dev.meander.wire.ClockLead;
import dev.meander.wire.Message;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What time it is, by the wall clocks of most servers, less their leaps. Only expiry depends on it. The control range's leader sends
 * bounds on the time, and between its messages they run on this server's monotonic clock, and slowly widen. No item
 * expires by this server's own wall clock. Any thread may read it, but {@link #isCurrent} is for the loop.
 *
 * <p>No deadline is counted from bounds that have been carried across one of the machine's {@link Pauses}, here or in
 * the leader's survey. A home hears from its majority before it asks, so one of those that has run on is enough to show the pause.
 */
public final class WallClock {
    /** How far from the truth most servers' wall clocks may be. */
    public static final long TOLERANCE_MILLIS = 2000;

    /** How far the rates of two monotonic clocks may differ. */
    private static final double DRIFT = 1.05;

    /** A pause that is shorter makes no expiry early, since that waits out the tolerance. */
    private static final long LEAP_MILLIS = TOLERANCE_MILLIS / 2;

    /** By then the control range has new readings from servers that were paused together with this one. */
    private static final long SURVEY_NANOS = 2_000_000_000L;

    /** Bounds that are wider when they are told show that most clocks do not agree, among those that were heard. */
    private static final long VAGUE_MILLIS = 5000;

    /** The time was from {@code earliest} to {@code latest}, in milliseconds since 1970, at this instant of a monotonic clock. */
    public record Bounds(long earliest, long latest, long nanos) {
        /** What follows from them for a later instant. */
        public Bounds at(long laterNanos) {
            double millis = (laterNanos - nanos) / 1e6;
            return new Bounds(
                    earliest + (long) (millis / DRIFT), latest + (long) Math.ceil(millis * DRIFT), laterNanos);
        }

        public long width() {
            return latest - earliest;
        }
    }

    public final SavedTime saved;
    public final Pauses pauses;

    private final Loop loop;
    private volatile @Nullable Bounds bounds;

    /** When the bounds were asked for. */
    private long askedNanos;

    /** This server's wall clock less its monotonic one, at the last look. */
    private long offsetMillis;

    /** The wall clock has leapt ahead, so the monotonic one may have stood still. Bounds asked for from then on settle it. */
    private OptionalLong doubtedUntilNanos = OptionalLong.empty();

    /** The bounds were that wide from the start, so a deadline counted from them could be late by any amount. */
    private boolean vague;

    /** Since when it has been found not to be current. */
    private OptionalLong wantedNanos = OptionalLong.empty();

    public WallClock(Loop loop, CausalClock causal) {
        this.loop = loop;
        this.pauses = new Pauses(loop, causal);
        this.saved = new SavedTime(loop);
        this.offsetMillis = offsetMillis();
    }

    /** Bounds that held at some instant between that one and now. The old ones stay while they are narrower. */
    public void learn(long earliest, long latest, long sinceNanos) {
        watchForLeap();
        if (doubtedUntilNanos.isPresent() && sinceNanos >= doubtedUntilNanos.getAsLong()) {
            doubtedUntilNanos = OptionalLong.empty();
        }
        long now = loop.nanos();
        Bounds fresh = new Bounds(earliest, new Bounds(earliest, latest, sinceNanos).at(now).latest, now);
        Bounds old = bounds == null ? null : bounds.at(now);
        boolean contradicted = old != null && (fresh.latest < old.earliest || old.latest < fresh.earliest);
        boolean toldVaguely = latest - earliest > VAGUE_MILLIS;
        if (old == null
                || contradicted
                || fresh.width() <= old.width()
                || (!toldVaguely && pauses.anySince(askedNanos))) {
            bounds = fresh;
            askedNanos = sinceNanos;
            vague = toldVaguely;
        }
        if (isCurrent()) {
            wantedNanos = OptionalLong.empty();
        }
    }

    /**
     * Like {@link #learn}, with what other servers have kept since most clocks were last heard. It is taken only for want
     * of better. Their machines may have been paused meanwhile, so it is doubted as after a leap. So may this one have been, with
     * its wall clock too, so a later upper bound is always taken.
     */
    public void learnSecondHand(long earliest, long latest, long sinceNanos) {
        long now = loop.nanos();
        long theirs = new Bounds(earliest, latest, sinceNanos).at(now).latest;
        Bounds own = bounds;
        if (own != null && isCurrent()) {
            // Without the margin, servers would raise each other's bounds by every round trip.
            if (theirs > latestMillis() + LEAP_MILLIS) {
                bounds = new Bounds(own.at(now).earliest, theirs, now);
            }
        } else {
            bounds = new Bounds(earliest, theirs, now);
            askedNanos = sinceNanos;
            vague = false;
            doubtedUntilNanos = OptionalLong.of(now + SURVEY_NANOS);
            wantedNanos = isCurrent() ? OptionalLong.empty() : wantedNanos;
        }
    }

    /** After {@link #learn}: has the lead that came with the bounds saved, and the time, if that is news. */
    public void remember(ClockLead lead) {
        Bounds known = bounds;
        if (known != null && isCurrent()) {
            saved.update(lead, known.at(loop.nanos()));
        }
    }

    /** Bounds for every instant from that one, which is after the last {@link #learn}, until now. Null if there are none. */
    public @Nullable Bounds since(long nanos) {
        Bounds known = bounds;
        return known == null ? null : new Bounds(known.at(nanos).earliest, latestMillis(), loop.nanos());
    }

    /** Whether a new deadline may be counted from {@link #latestMillis}, which a pause of the machine leaves behind. */
    public boolean isCurrent() {
        watchForLeap();
        long ownMillis = loop.wallMicros() / 1000 - saved.memory().getLead().getLeadMs();
        return !pauses.anySince(askedNanos)
                && bounds != null
                && !vague
                && (doubtedUntilNanos.isEmpty() || latestMillis() + LEAP_MILLIS >= ownMillis);
    }

    /** While it is not current: for how long writes have been waiting for it. */
    public long awaitedNanos() {
        wantedNanos = OptionalLong.of(wantedNanos.orElse(loop.nanos()));
        return loop.nanos() - wantedNanos.getAsLong();
    }

    /** The time is no later than this, so a deadline counted from it is never early. 0 until the bounds are known. */
    public long latestMillis() {
        Bounds known = bounds;
        return known == null ? 0 : known.at(loop.nanos()).latest;
    }

    public boolean isKnown() {
        return bounds != null;
    }

    /**
     * Puts into the reply to a read the time from which its items' time left is counted. A backup keeps that, so however
     * wide the bounds are, it is late by no more than an expiry waits. Until they are known, this server's own clock has to do.
     */
    public Message.Builder tell(Message.Builder reply) {
        Bounds known = bounds;
        if (known == null) {
            return reply.setTimeMs(loop.wallMicros() / 1000).setTimeIsGuessed(true);
        }
        Bounds now = known.at(loop.nanos());
        return reply.setTimeMs(Math.min(now.latest, now.earliest + TOLERANCE_MILLIS));
    }

    /**
     * Deadlines up to this have passed; 0 until the bounds are known. The clocks may have been behind when a deadline was set, and be ahead now. Waiting out one of the two leaves an expiry early by the tolerance at most.
     */
    public long expiredMillis() {
        Bounds known = bounds;
        return known == null ? 0 : Math.max(0, known.at(loop.nanos()).earliest - TOLERANCE_MILLIS);
    }

    private void watchForLeap() {
        long offset = offsetMillis();
        if (offset - offsetMillis > LEAP_MILLIS) {
            doubtedUntilNanos = OptionalLong.of(loop.nanos() + SURVEY_NANOS);
        }
        offsetMillis = offset;
    }

    private long offsetMillis() {
        return loop.wallMicros() / 1000 - loop.nanos() / 1_000_000;
    }
}
