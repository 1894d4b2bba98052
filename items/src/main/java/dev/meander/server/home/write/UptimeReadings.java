package dev.meander.server.home.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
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

    /** Whether the clocks can be gone by: most have been read, and none of those is surely far behind another. */
    boolean agree(HomeTime time, long now) {
        List<HomeTime.Clock> read = read(time);
        long latest = latest(time, now);
        return !time.getMended()
                && read.size() > time.getClocksCount() / 2
                && read.stream().allMatch(clock -> shown(clock) + now - began >= latest - SPREAD_MILLIS);
    }

    /** Whether the clocks are those of the voters, in the boots that have answered. */
    boolean fit(HomeTime time) {
        return time.getClocksCount() == voters.size()
                && time.getClocksList().stream()
                        .allMatch(clock -> voters.contains(clock.getNode())
                                && (isRead(clock) || !byNode.containsKey(clock.getNode())));
    }

    /**
     * Gives each voter a clock. Those that have been read show this time at their readings. The others keep
     * theirs, if they had any.
     */
    HomeTime set(HomeTime old, long millis) {
        Map<Long, HomeTime.Clock> kept =
                old.getClocksList().stream().collect(Collectors.toMap(HomeTime.Clock::getNode, clock -> clock));
        HomeTime.Builder time = old.toBuilder().clearClocks().clearMended().setReachedMs(millis);
        for (long node : voters) {
            Reading reading = byNode.get(node);
            HomeTime.Clock.Builder clock = HomeTime.Clock.newBuilder().setNode(node);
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

    private long shown(HomeTime.Clock clock) {
        return reading(clock).reply.getUptimeMs() + clock.getOffsetMs();
    }

    private long least(HomeTime.Clock clock, long now) {
        return shown(clock) + now - reading(clock).received;
    }

    private Reading reading(HomeTime.Clock clock) {
        return requireNonNull(readingOf(clock));
    }
}
