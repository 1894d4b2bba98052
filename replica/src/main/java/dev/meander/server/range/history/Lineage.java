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

    /** Those of one maker count as one. */
    private static final int MAX_TIMELINES = 1024;

    /** Far less than the day by which the causal clock leaps when all servers start. */
    static final long LIFE_NANOS = Duration.ofHours(12).toNanos();

    private static final long LIFE_IN_BARRIER_NANOS = Duration.ofHours(1).toNanos();

    public boolean has(long id) {
        return id == 0
                || timelines.reversed().stream()
                        .anyMatch(timeline -> timeline.getId() - timeline.getEarlier() <= id && id <= timeline.getId());
    }

    public Timeline last() {
        return timelines.isEmpty() ? Timeline.getDefaultInstance() : timelines.getLast();
    }

    /** Whether the last timeline may stand for ranges that have come so far. */
    public boolean covers(TimelineOrBuilder reached) {
        Timeline last = last();
        boolean inBarrier = reached.getBarrierStage() % 2 != 0;
        long age = reached.getTime() - last.getTime();
        return reached.getBarrierStage() <= last.getBarrierStage()
                && reached.getRecoveryEpoch() <= last.getRecoveryEpoch()
                && (!inBarrier || age < LIFE_IN_BARRIER_NANOS)
                && (!reached.getExpires() || age < LIFE_NANOS);
    }

    /** With another timeline, unless it covers that one, whose id is the rise. */
    public Lineage reaching(Timeline wanted) {
        if (covers(wanted)) {
            return this;
        }
        Timeline last = last();
        boolean joins = wanted.getMaker() != 0 && wanted.getMaker() == last.getMaker();
        Timeline next = furthest(last, wanted)
                .setId(last.getId() + (joins ? 1 : wanted.getId()))
                .setMaker(wanted.getMaker())
                .setEarlier(joins ? last.getEarlier() + 1 : 0)
                .build();
        return new Lineage(
                Stream.concat(timelines.stream().limit(timelines.size() - (joins ? 1L : 0L)), Stream.of(next))
                        .skip(joins || timelines.size() < MAX_TIMELINES ? 0 : 1)
                        .toList());
    }

    /** Without an id. */
    public static Timeline.Builder furthest(TimelineOrBuilder one, TimelineOrBuilder other) {
        return Timeline.newBuilder()
                .setBarrierStage(Math.max(one.getBarrierStage(), other.getBarrierStage()))
                .setRecoveryEpoch(Math.max(one.getRecoveryEpoch(), other.getRecoveryEpoch()))
                .setExpires(one.getExpires() || other.getExpires())
                .setTime(Math.max(one.getTime(), other.getTime()));
    }
}
