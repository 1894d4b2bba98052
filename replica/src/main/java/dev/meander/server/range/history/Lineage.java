package dev.meander.server.range.history;

import dev.meander.wire.Timeline;
import dev.meander.wire.TimelineOrBuilder;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The latest timelines of the cluster's past, oldest first. The feed's {@code Timelines} has the argument. */
public record Lineage(List<Timeline> timelines) {
    public static final Lineage NONE = new Lineage(List.of());

    /** From one id to the next. */
    public static final long MAX_RISE = 1L << 38;

    /** A barrier takes two, if feeds are being read. */
    private static final int MAX_TIMELINES = 1024;

    /** Far less than the day by which the causal clock leaps when all servers start. */
    private static final long LIFE_IN_BARRIER_NANOS = Duration.ofHours(1).toNanos();

    public boolean has(long id) {
        return id == 0 || timelines.reversed().stream().anyMatch(timeline -> timeline.getId() == id);
    }

    public Timeline last() {
        return timelines.isEmpty() ? Timeline.getDefaultInstance() : timelines.getLast();
    }

    /** Whether the last timeline may stand for ranges that have come so far. */
    public boolean covers(TimelineOrBuilder reached) {
        Timeline last = last();
        boolean inBarrier = reached.getBarrierStage() % 2 != 0;
        return reached.getBarrierStage() <= last.getBarrierStage()
                && reached.getRecoveryEpoch() <= last.getRecoveryEpoch()
                && (!inBarrier || reached.getTime() - last.getTime() < LIFE_IN_BARRIER_NANOS);
    }

    /** With another timeline, unless it covers that one, whose id is the rise. */
    public Lineage reaching(Timeline wanted) {
        if (covers(wanted)) {
            return this;
        }
        Timeline next =
                furthest(last(), wanted).setId(last().getId() + wanted.getId()).build();
        return new Lineage(Stream.concat(timelines.stream(), Stream.of(next))
                .skip(timelines.size() < MAX_TIMELINES ? 0 : 1)
                .toList());
    }

    /** Without an id. */
    public static Timeline.Builder furthest(TimelineOrBuilder one, TimelineOrBuilder other) {
        return Timeline.newBuilder()
                .setBarrierStage(Math.max(one.getBarrierStage(), other.getBarrierStage()))
                .setRecoveryEpoch(Math.max(one.getRecoveryEpoch(), other.getRecoveryEpoch()))
                .setTime(Math.max(one.getTime(), other.getTime()));
    }
}
