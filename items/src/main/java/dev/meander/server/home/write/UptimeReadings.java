package dev.meander.server.home.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.meander.protocol.Clocks;
import dev.meander.wire.HomeTime;
import dev.meander.wire.UptimeReply;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The uptimes that one round of a {@link ExpiryClock} has gathered, and what they say of the home's time. Instants are by
 * the leader's own uptime. Each reading was taken between the round's start and its receipt.
 */
final class UptimeReadings {
    /** Clocks that are farther apart are set anew. A deadline is late by up to this. */
    private static final long SPREAD_MILLIS = 500;

    /** A clock becomes unbroken only in a round that is no longer. */
    private static final long SHORT_ROUND_MILLIS = 250;

    /** By how much it may then be ahead of the others. */
    private static final long AHEAD_MILLIS = SPREAD_MILLIS + 2 * SHORT_ROUND_MILLIS;

    /** What an uptime or a wall clock makes of the home's time at one instant. */
    private record Bounds(long least, long most) {}

    private record Reading(UptimeReply reply, long received) {}

    private final long began;
    private final Set<Long> voters;
    private final Map<Long, Reading> byNode = new HashMap<>();

    UptimeReadings(Set<Long> voters, long began) {
        this.voters = voters;
        this.began = began;
    }

    void add(long node, UptimeReply reply, long now) {
        byNode.put(node, new Reading(reply, now));
    }

    Set<Long> heardVoters() {
        return Sets.intersection(voters, byNode.keySet()).immutableCopy();
    }

    /**
     * The time that most of the clocks have passed. One that has not been read, or has rebooted, has passed none. Fewer
     * will do while some voter has never had a clock: every deadline has then been counted from one of them.
     */
    long passed(HomeTime time, long now) {
        int majority = time.getClocksCount() / 2 + 1;
        long running = time.getClocksList().stream()
                .filter(clock -> clock.getBoot() != 0)
                .count();
        List<Long> latestFirst = read(time).stream()
                .map(clock -> least(clock, now))
                .sorted(Comparator.reverseOrder())
                .limit(majority)
                .toList();
        boolean enough = !latestFirst.isEmpty() && latestFirst.size() > running - majority;
        return enough ? Math.max(latestFirst.getLast(), time.getReachedMs()) : time.getReachedMs();
    }

    /** No clock that has been read was later when the round began. */
    long latest(HomeTime time, long now) {
        return read(time).stream().mapToLong(clock -> least(clock, now)).reduce(time.getReachedMs(), Math::max);
    }

    /** Whether the clocks can be gone by: most have been read, and none of those, nor their wall clocks, is surely far from the latest. */
    boolean agree(HomeTime time, long now) {
        List<HomeTime.Clock> read = read(time);
        long latest = latest(time, now);
        return !time.getMended()
                && read.size() > time.getClocksCount() / 2
                && uptimesAndWallClocks(time, now).allMatch(clock -> isNear(clock, latest, SPREAD_MILLIS));
    }

    /**
     * The time to go on from, before any allowance for rates. Where a silent voter leaves too few clocks, an unbroken one will
     * do: no deadline has been counted from an earlier time than it showed.
     */
    long proven(HomeTime time, long now) {
        long passed = passed(time, now);
        if (time.getClocksList().stream().allMatch(clock -> byNode.containsKey(clock.getNode()))) {
            return passed;
        }
        return read(time).stream()
                .filter(HomeTime.Clock::getUnbroken)
                .mapToLong(clock -> passedByOne(clock, time, now))
                .reduce(passed, Math::max);
    }

    /** Unless another machine's wall clock bears it out, it is taken to have run as fast as is allowed. */
    private long passedByOne(HomeTime.Clock clock, HomeTime time, long now) {
        long shown = least(clock, now);
        long gain = mostGain(shown - time.getReachedMs());
        long checked = time.getClocksList().stream()
                .filter(other -> other.getNode() != clock.getNode())
                .flatMap(other -> wallClock(other, byNode.get(other.getNode()), now))
                .filter(wall -> isNear(wall, shown, gain + SPREAD_MILLIS))
                .mapToLong(Bounds::least)
                .min()
                .orElse(shown - gain);
        return Math.min(shown, checked) - AHEAD_MILLIS;
    }

    /**
     * The time by the slowest clock, if that is earlier than this one. A clock that lags by more than the rates allow has stood
     * still or has been set, and says nothing.
     */
    long slowest(HomeTime time, long millis, long now) {
        long earliest = millis - mostGain(millis - time.getReachedMs()) - 2 * SPREAD_MILLIS;
        return uptimesAndWallClocks(time, now)
                .filter(clock -> clock.most >= earliest)
                .mapToLong(Bounds::least)
                .reduce(millis, Math::min);
    }

    /** What one clock can gain on another in so long. */
    static long mostGain(long millis) {
        return (long) (Math.max(0, millis) * (Clocks.DRIFT - 1));
    }

    /** Notes which clocks are unbroken, after a round in which they have agreed or been set. */
    HomeTime withUnbroken(HomeTime time, long now) {
        HomeTime.Builder next = time.toBuilder();
        for (HomeTime.Clock.Builder clock : next.getClocksBuilderList()) {
            boolean begins = clock.hasWallOffsetMs() && now - began <= SHORT_ROUND_MILLIS;
            clock.setUnbroken(isRead(clock.build()) && (clock.getUnbroken() || begins));
        }
        return next.build();
    }

    /** Whether the clocks are those of the voters, in the boots that have answered. */
    boolean fit(HomeTime time) {
        return time.getClocksCount() == voters.size()
                && time.getClocksList().stream()
                        .allMatch(clock -> voters.contains(clock.getNode())
                                && (!byNode.containsKey(clock.getNode()) || isWhole(clock)));
    }

    private boolean isWhole(HomeTime.Clock clock) {
        return isRead(clock)
                && (clock.hasWallOffsetMs() || !reading(clock).reply.hasWallMs());
    }

    /**
     * Gives each voter a clock. Those that have been read show this time at their readings. The others keep
     * theirs, if they had any. What had been reached stays so.
     */
    HomeTime set(HomeTime old, long millis) {
        Map<Long, HomeTime.Clock> kept =
                old.getClocksList().stream().collect(Collectors.toMap(HomeTime.Clock::getNode, clock -> clock));
        HomeTime.Builder time =
                old.toBuilder().clearClocks().clearMended().setReachedMs(Math.max(millis, old.getReachedMs()));
        for (long node : voters) {
            Reading reading = byNode.get(node);
            HomeTime.Clock.Builder clock = HomeTime.Clock.newBuilder().setNode(node);
            if (reading != null && reading.reply.hasWallMs()) {
                clock.setWallOffsetMs(millis - reading.reply.getWallMs());
            }
            time.addClocks(
                    reading == null
                            ? kept.getOrDefault(node, clock.build())
                            : clock.setBoot(reading.reply.getBoot())
                                    .setOffsetMs(millis - reading.reply.getUptimeMs())
                                    .build());
        }
        return time.build();
    }

    /** The latest of the servers' copies, since one that has stood still is behind. 0 if none has any. */
    long clusterMillis(long now) {
        return byNode.values().stream()
                .filter(reading -> reading.reply.getClusterMs() != 0)
                .mapToLong(reading -> reading.reply.getClusterMs() + now - reading.received)
                .reduce(0, Math::max);
    }

    private List<HomeTime.Clock> read(HomeTime time) {
        return time.getClocksList().stream().filter(this::isRead).toList();
    }

    private boolean isRead(HomeTime.Clock clock) {
        return readingOf(clock) != null;
    }

    /** A server whose disk was replaced is a new one, but its machine still has the clock. */
    private @Nullable Reading readingOf(HomeTime.Clock clock) {
        Stream<Reading> sources = voters.contains(clock.getNode()) || byNode.containsKey(clock.getNode())
                ? Stream.ofNullable(byNode.get(clock.getNode()))
                : byNode.values().stream();
        return sources.filter(reading -> reading.reply.getBoot() == clock.getBoot())
                .findFirst()
                .orElse(null);
    }

    private Stream<Bounds> uptimesAndWallClocks(HomeTime time, long now) {
        return read(time).stream()
                .flatMap(clock -> Stream.concat(Stream.of(uptime(clock, now)), wallClock(clock, reading(clock), now)));
    }

    private Bounds uptime(HomeTime.Clock clock, long now) {
        Reading reading = reading(clock);
        return bounds(reading.reply.getUptimeMs() + clock.getOffsetMs(), reading, now);
    }

    private Stream<Bounds> wallClock(HomeTime.Clock clock, @Nullable Reading reading, long now) {
        return reading != null && reading.reply.hasWallMs() && clock.hasWallOffsetMs()
                ? Stream.of(bounds(reading.reply.getWallMs() + clock.getWallOffsetMs(), reading, now))
                : Stream.empty();
    }

    private Bounds bounds(long shown, Reading reading, long now) {
        return new Bounds(shown + now - reading.received, shown + now - began);
    }

    private static boolean isNear(Bounds clock, long millis, long slackMillis) {
        return clock.most >= millis - slackMillis && clock.least <= millis + slackMillis;
    }

    private long least(HomeTime.Clock clock, long now) {
        return uptime(clock, now).least;
    }

    private Reading reading(HomeTime.Clock clock) {
        return requireNonNull(readingOf(clock));
    }
}
