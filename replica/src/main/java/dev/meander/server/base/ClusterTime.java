package dev.meander.server.base;

import dev.meander.protocol.CausalClock;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Loop.Uptime;
import dev.meander.wire.Message;
import dev.meander.wire.TimeBounds;
import dev.meander.wire.TimeMemory;
import dev.meander.wire.UptimeReply;
import java.util.List;

/**
 * This server's copy of the <em>cluster time</em>: milliseconds that all servers share, in which the ground holds
 * deadlines, so that any server can say how long an item has left. It starts from the wall clocks, once in a cluster's
 * life, and from then on runs on the machines' uptimes. The control range's leader keeps the copies together.
 *
 * <p>It does not decide when an item goes: each home has a time of its own for that. For the loop only, but for
 * {@link #tell}.
 */
public final class ClusterTime {
    /** Readers are told a time that is so much later, or one copy being ahead would show more time left than was given. */
    private static final long TOLD_AHEAD_MILLIS = 100;

    /** A leader of 0.4.0 gives wider bounds than this while the wall clocks disagree. */
    private static final long VAGUE_MILLIS = 5000;

    private static final long UNKNOWN = Long.MIN_VALUE;

    /** The margin of expiry covers a lag of this much. */
    private static final long HARMLESS_LAG_MILLIS = 1000;
    /** A change that was logged in a lag may get a newer version while it is pending. */
    private static final long PENDING_MICROS = 60_000_000;

    public final TimeLags lags = new TimeLags();
    public final MachineClock machine;
    public final Pauses pauses;

    private final Loop loop;
    private final VersionClock versions;

    /** The time less the machine's uptime. */
    private volatile long offsetMillis = UNKNOWN;

    /** When it asked for the last answer that it has taken since its start. */
    private long askedNanos = UNKNOWN;

    /** The lowest version with a deadline that has passed here since another server last told the time. */
    private long firstUnchecked = Long.MAX_VALUE;

    /** Likewise, since that instant. */
    private long firstRecent = Long.MAX_VALUE;

    private long recentNanos = Long.MIN_VALUE;

    ClusterTime(Loop loop, CausalClock causal, VersionClock versions) {
        this.versions = versions;
        this.loop = loop;
        this.machine = new MachineClock(loop);
        this.pauses = new Pauses(loop, causal);
    }

    /** After a boot it resumes where it was saved, since nothing but a wall clock says how long the machine was off. */
    public void restore(TimeMemory saved) {
        saved.getLagsList().forEach(lags::add);
        if (saved.getTimeMs() != 0) {
            Uptime up = machine.read();
            offsetMillis = up.boot() == saved.getBoot() && up.millis() >= saved.getUptimeMs()
                    ? saved.getTimeMs() - saved.getUptimeMs()
                    : Math.max(saved.getTimeMs(), saved.getReachedMs()) - up.millis();
        }
    }

    public TimeMemory save() {
        UptimeReply now = read();
        return TimeMemory.newBuilder()
                .setTimeMs(now.getClusterMs())
                .setReachedMs(now.getClusterMs())
                .setBoot(now.getBoot())
                .setUptimeMs(now.getUptimeMs())
                .addAllLags(lags.all())
                .build();
    }

    /** For a new disk that joins in a recovery. If none of the servers that report had a time, it would begin anew. */
    public void adopt(long millis) {
        if (offsetMillis == UNKNOWN && millis != 0) {
            offsetMillis = millis - machine.millis();
        }
    }

    /** Takes bounds that held at some instant between that one and now, unless the copy is within the slack of them. */
    public void learn(TimeBounds told, long sinceNanos, long slackMillis) {
        if (told.getEarliestMs() == 0 || told.getLatestMs() - told.getEarliestMs() > VAGUE_MILLIS) {
            return;
        }
        long latest = told.getLatestMs() + (loop.nanos() - sinceNanos) / 1_000_000;
        long own = millis();
        if (own < told.getEarliestMs() - slackMillis || own > latest + slackMillis) {
            offsetMillis = Math.clamp(own, told.getEarliestMs(), latest) - machine.millis();
        }
        if (own != 0 && told.getEarliestMs() - own > HARMLESS_LAG_MILLIS && firstUnchecked != Long.MAX_VALUE) {
            lags.add(TimeLags.of(firstUnchecked, versions.now() + PENDING_MICROS, told.getEarliestMs() - own));
        }
        askedNanos = sinceNanos;
    }

    /** What it has just learned was from another server, and not from its own survey. */
    public void checked() {
        firstUnchecked = firstRecent = Long.MAX_VALUE;
    }

    /**
     * On the control range's leader, whom no other server tells the time.
     *
     * @param millis the time now, by readings of most servers that this machine's clock has carried forward
     * @param readNanos when the oldest of those was taken. A pause since then does not show in them.
     */
    public void compare(long millis, long readNanos) {
        if (readNanos > recentNanos && millis - millis() <= HARMLESS_LAG_MILLIS) {
            firstUnchecked = firstRecent;
            firstRecent = Long.MAX_VALUE;
            recentNanos = loop.nanos();
        }
    }

    /**
     * For the steps that this server sends or takes. Their deadlines lag if their sender's copy does, or if
     * this one turns out to.
     */
    public void saw(long senderMillis, List<ChangeRecord> steps) {
        long first = Long.MAX_VALUE;
        long last = 0;
        for (ChangeRecord step : steps) {
            if (step.hasDeadline()) {
                first = Math.min(first, step.version());
                last = Math.max(last, step.version());
            }
        }
        firstUnchecked = Math.min(firstUnchecked, first);
        firstRecent = Math.min(firstRecent, first);
        long behind = last == 0 || senderMillis == 0 ? 0 : millis() - senderMillis;
        if (behind > HARMLESS_LAG_MILLIS) {
            lags.add(TimeLags.of(first, last, behind));
        }
    }

    /** 0 until a server with a new disk has been told. */
    public long millis() {
        long offset = offsetMillis;
        return offset == UNKNOWN ? 0 : offset + machine.millis();
    }

    public UptimeReply read() {
        Uptime up = machine.read();
        return UptimeReply.newBuilder()
                .setBoot(up.boot())
                .setUptimeMs(up.millis())
                .setClusterMs(millis())
                .setWallMs(loop.wallMicros() / 1000)
                .build();
    }

    /** Whether it has been told the time since its start, and since any pause that it knows of. */
    public boolean isCurrent() {
        return !pauses.anySince(askedNanos);
    }

    /** Puts into the reply to a read the time from which its items' time left is counted. */
    public Message.Builder tell(Message.Builder reply) {
        Told told = tell();
        return reply.setTimeMs(told.millis()).setTimeIsGuessed(told.isGuessed());
    }

    /** What a client is told. */
    public record Told(long millis, boolean isGuessed) {}

    public Told tell() {
        long millis = millis();
        return new Told(millis == 0 ? loop.wallMicros() / 1000 : millis + TOLD_AHEAD_MILLIS, millis == 0);
    }
}
