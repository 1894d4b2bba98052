package dev.meander.server.base;

import dev.meander.protocol.Loop;
import dev.meander.protocol.Loop.Uptime;
import dev.meander.server.base.WallClock.Bounds;
import dev.meander.wire.ClockLead;
import dev.meander.wire.Report;
import dev.meander.wire.TimeMemory;
import java.util.OptionalLong;

/**
 * What this server keeps on its disk of the time by which items expire: the wall clocks' lead, which so outlives the
 * control range, and the time at one reading of the machine's uptime, by which it can be carried over a restart of the
 * process without a wall clock. It also keeps how far the time has got, which bounds it from below after a reboot. For the
 * loop only.
 */
public final class SavedTime {
    /** It is saved anew when the uptime has drifted so far from the time. */
    private static final long STRAY_MILLIS = 500;

    private final Loop loop;
    private TimeMemory memory = TimeMemory.getDefaultInstance();

    /** The moment of its time, by the loop's clock. Empty if that was in another boot. */
    private OptionalLong atNanos = OptionalLong.empty();

    private boolean changed;

    SavedTime(Loop loop) {
        this.loop = loop;
    }

    public void restore(TimeMemory saved) {
        memory = saved;
        Uptime up = loop.uptime();
        if (up.boot() != 0 && up.boot() == saved.getBoot() && up.millis() >= saved.getUptimeMs()) {
            atNanos = OptionalLong.of(loop.nanos() - (up.millis() - saved.getUptimeMs()) * 1_000_000);
        }
    }

    void update(ClockLead lead, Bounds now) {
        // This is no news, since the node's record is saved every second anyway.
        memory = memory.toBuilder().setReachedMs(now.earliest()).build();
        long expected = memory.getTimeMs() + (now.nanos() - atNanos.orElse(0)) / 1_000_000;
        if (atNanos.isPresent()
                && lead.equals(memory.getLead())
                && expected > now.earliest() - STRAY_MILLIS
                && expected < now.latest() + STRAY_MILLIS) {
            return;
        }
        Uptime up = loop.uptime();
        memory = memory.toBuilder()
                .setLead(lead)
                .setTimeMs(now.earliest())
                .setBoot(up.boot())
                .setUptimeMs(up.millis())
                .build();
        atNanos = OptionalLong.of(now.nanos());
        changed = true;
    }

    /** What a report says of it, for the present moment. */
    public Report recall() {
        Report.Builder report = Report.newBuilder();
        if (memory.getTimeMs() != 0) {
            report.setRemembered(memory);
        }
        atNanos.ifPresent(nanos -> report.setRememberedMsAgo((loop.nanos() - nanos) / 1_000_000));
        return report.build();
    }

    public TimeMemory memory() {
        return memory;
    }

    public boolean takeChanged() {
        boolean was = changed;
        changed = false;
        return was;
    }
}
