package dev.meander.server.cluster;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.WallClock;
import dev.meander.server.base.WallClock.Bounds;
import dev.meander.wire.ClockLead;
import dev.meander.wire.Report;
import dev.meander.wire.ReportReply;
import dev.meander.wire.Server;
import dev.meander.wire.TimeBounds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time from the wall clocks of all servers, on the control range's leader. Fewer than half of them may be
 * wrong. So among any readings, once that many of the highest are set aside, the next is no higher than some right one;
 * and likewise from below. The times that the servers have <em>kept</em> on their monotonic clocks are bounded in the
 * same way, and show {@link Leaps}.
 *
 * <p>While most servers are silent, as when a large zone is out, the others' wall clocks prove nothing. A server that
 * restarts then is given the time that the others have kept. So it is while those that report disagree, since a
 * machine that was paused with its clocks would find nothing to contradict it.
 */
final class ClockSurvey {
    /** Sorting a thousand readings for each of a thousand reports would be felt. */
    private static final long REUSE_NANOS = 100 * Timing.MILLI;

    private final Host host;
    private final Leaps leaps;

    /** By node. That of a server that has fallen silent still counts, with ever wider bounds. */
    private final Map<Long, Bounds> readings = new HashMap<>();

    /** Likewise, of the servers that knew the time. */
    private final Map<Long, Bounds> kept = new HashMap<>();

    /** Those among them who trusted that time at their last report. */
    private final Set<Long> trusting = new HashSet<>();

    /** Likewise, by what they have saved, of those whose machines have not booted since. */
    private final Map<Long, Bounds> carried = new HashMap<>();

    /** What each has saved: the time, as of the moment at which it did, and the lead. */
    private final Map<Long, Bounds> savedTimes = new HashMap<>();

    private final Map<Long, ClockLead> savedLeads = new HashMap<>();

    /** How far the time had got when each was last told it, also in an earlier boot. */
    private final Map<Long, Long> reached = new HashMap<>();

    /** Servers that are silent and have no replica. Nothing waits for them, so they may never be heard of again. */
    private Set<Long> retired = Set.of();

    /** No reading is older. */
    private long clearedNanos;

    private long retiredNanos;
    private @Nullable Bounds agreed;
    private @Nullable Bounds keptByFew;

    /** The last time that was agreed while most clocks did. Deadlines may have been counted from it. */
    private @Nullable Bounds told;

    ClockSurvey(Host host) {
        this.host = host;
        this.leaps = new Leaps(host);
        this.clearedNanos = host.loop().nanos();
        this.retiredNanos = clearedNanos;
    }

    /** The report's readings must refer to an answer of this survey. */
    void heard(Report report) {
        forgetIfPaused();
        if (host.wallClock().pauses.anySince(report.getTime().getLeaderNanos())) {
            return;
        }
        long node = report.getServer().getId();
        readings.put(node, bounds(report.getTime()));
        if (report.hasKeptTime()) {
            kept.put(node, bounds(report.getKeptTime()));
        }
        if (report.getTrustsKeptTime()) {
            trusting.add(node);
        } else {
            trusting.remove(node);
        }
        savedLeads.put(node, report.getRemembered().getLead());
        reached.put(node, report.getRemembered().getReachedMs());
        if (report.hasRememberedMsAgo()) {
            long then = report.getRemembered().getTimeMs();
            long ago = report.getRememberedMsAgo();
            long nanos = report.getTime().getLeaderNanos();
            // An uptime runs at the rate of its machine's wall clock, so most of them are as good as most of those.
            carried.put(node, new Bounds(then + ago, then + ago, nanos));
            savedTimes.put(node, new Bounds(then, then, nanos - ago * Timing.MILLI));
        }
    }

    /** Begins a reply with the time as of now. Its bounds are 0 while too few servers have been heard. */
    ReportReply.Builder answer() {
        forgetIfPaused();
        long now = host.loop().nanos();
        if (agreed == null || now - agreed.nanos() > REUSE_NANOS) {
            agreed = agree(now);
        }
        ReportReply.Builder reply = ReportReply.newBuilder();
        TimeBounds.Builder answer = reply.getTimeBuilder().setLeaderNanos(now);
        if (agreed != null) {
            answer.setEarliestMs(agreed.at(now).earliest())
                    .setLatestMs(agreed.at(now).latest());
            if (host.version().current() >= Leaps.SINCE) {
                reply.setLead(host.clockLead());
            }
        }
        if (keptByFew != null) {
            reply.getKeptTimeBuilder()
                    .setEarliestMs(keptByFew.at(now).earliest())
                    .setLatestMs(keptByFew.at(now).latest());
        }
        return reply;
    }

    /** All readings run on this machine's monotonic clock, so its pause leaves them behind. */
    private void forgetIfPaused() {
        if (host.wallClock().pauses.anySince(clearedNanos)) {
            clearedNanos = host.loop().nanos();
            List.of(readings, kept, carried, savedTimes).forEach(Map::clear);
            agreed = null;
            keptByFew = null;
            told = null;
            retiredNanos = clearedNanos;
        }
    }

    private @Nullable Bounds agree(long nowNanos) {
        List<Long> listed = host.roster().stream()
                .filter(server -> server.getState() != Server.State.GONE)
                .map(Server::getId)
                .toList();
        long silence = Timing.silence(host.map());
        // The fewer the readings, the farther one wrong clock can widen the bounds, so all get time to report.
        if (nowNanos - clearedNanos < silence && !readings.keySet().containsAll(listed)) {
            return null;
        }
        if (nowNanos - retiredNanos >= silence) {
            retiredNanos = nowNanos;
            retired = withoutReplicas(listed.stream()
                    .filter(node -> !readings.containsKey(node)
                            || nowNanos - readings.get(node).nanos() > 2 * silence)
                    .toList());
        }
        List<Long> servers =
                listed.stream().filter(node -> !retired.contains(node)).toList();
        List<Long> reporting = servers.stream()
                .filter(node -> readings.containsKey(node)
                        && nowNanos - readings.get(node).nanos() < silence)
                .toList();
        Bounds wall = most(readings, servers, nowNanos);
        boolean settled = reporting.size() > mayBeWrong(servers)
                && wall != null
                && wall.latest() - wall.earliest() <= WallClock.TOLERANCE_MILLIS;
        keptByFew = settled ? null : keptByAll(reporting, nowNanos);
        if (wall == null) {
            return null;
        }
        Map<Long, Bounds> steady = new HashMap<>(kept);
        steady.replaceAll(this::orCarried);
        Bounds byMost = most(steady, servers, nowNanos);
        Map<Long, Bounds> survivors = new HashMap<>(savedTimes);
        survivors.replaceAll((node, saved) -> orKept(node, saved.at(nowNanos)));
        Bounds time = leaps.without(
                wall,
                byMost == null ? most(carried, servers, nowNanos) : noLaterThanTold(byMost),
                heard(survivors, servers, nowNanos),
                savedLeads.values(),
                reachedByMost(servers));
        if (settled && time != null) {
            told = time;
        }
        return time;
    }

    /**
     * A server that starts while the wall clocks disagree is told bounds that take them all in, and keeps those. A leap
     * within them would pass for the time. So what it has saved stands in for wide bounds, unless they rule it out.
     */
    private Bounds orCarried(long node, Bounds own) {
        Bounds saved = carried.get(node);
        return saved != null && own.width() > WallClock.TOLERANCE_MILLIS && Leaps.agree(own, saved) ? saved : own;
    }

    /**
     * A saved time widens with its age, until a pause of its machine fits in. Deadlines are counted from the time that the
     * server has kept, so that must bear the wall clocks out.
     */
    private Bounds orKept(long node, Bounds saved) {
        Bounds own = trusting.contains(node) ? kept.get(node) : null;
        return own != null && own.at(saved.nanos()).width() < saved.width() ? own : saved;
    }

    /**
     * A report shows what its server had kept before the last answer. So after most machines have stood still, the kept
     * times can have a majority for the earlier time, and then one for the later.
     */
    private Bounds noLaterThanTold(Bounds byMost) {
        if (told == null) {
            return byMost;
        }
        Bounds limit = told.at(byMost.nanos());
        return byMost.earliest() > limit.latest()
                ? limit
                : new Bounds(byMost.earliest(), Math.min(byMost.latest(), limit.latest()), byMost.nanos());
    }

    /** 0 unless more servers say so than may be wrong. */
    private long reachedByMost(List<Long> servers) {
        return servers.stream()
                .map(node -> reached.getOrDefault(node, 0L))
                .sorted(Comparator.reverseOrder())
                .skip(mayBeWrong(servers))
                .findFirst()
                .orElse(0L);
    }

    /**
     * Right if any of them is. One that ran on while most stood still is ahead of the time that was told, and may be the
     * only one that trusts its own. It can make new deadlines later, but must not make those pass that have been counted.
     */
    private @Nullable Bounds keptByAll(List<Long> servers, long nowNanos) {
        return heard(kept, servers.stream().filter(trusting::contains).toList(), nowNanos).stream()
                .reduce((one, other) -> new Bounds(
                        Math.min(one.earliest(), other.earliest()), Math.max(one.latest(), other.latest()), nowNanos))
                .map(all -> new Bounds(noLaterThanTold(all).earliest(), all.latest(), nowNanos))
                .orElse(null);
    }

    private static int mayBeWrong(List<Long> servers) {
        return (servers.size() - 1) / 2;
    }

    /** None while the map has a gap, since the range there may be on any of them. */
    private Set<Long> withoutReplicas(List<Long> servers) {
        if (servers.isEmpty()) {
            return Set.of();
        }
        Set<Long> unused = new HashSet<>(servers);
        Key covered = Key.FIRST;
        for (ClusterMap.Route route : host.map().routes(Span.ALL)) {
            covered = route.span().start().equals(covered) ? route.span().end() : covered;
            Wire.replicas(route.range().getMembers()).forEach(replica -> unused.remove(Ids.nodeOf(replica)));
        }
        return covered.equals(Key.END) ? unused : Set.of();
    }

    private static List<Bounds> heard(Map<Long, Bounds> byNode, List<Long> servers, long nowNanos) {
        return servers.stream()
                .map(byNode::get)
                .filter(Objects::nonNull)
                .map(reading -> reading.at(nowNanos))
                .toList();
    }

    private static @Nullable Bounds most(Map<Long, Bounds> byNode, List<Long> servers, long nowNanos) {
        List<Bounds> heard = heard(byNode, servers, nowNanos);
        int wrong = mayBeWrong(servers);
        if (heard.size() <= wrong) {
            return null;
        }
        long earliest = heard.stream().mapToLong(Bounds::earliest).sorted().toArray()[heard.size() - 1 - wrong];
        long latest = heard.stream().mapToLong(Bounds::latest).sorted().toArray()[wrong];
        return new Bounds(Math.min(earliest, latest), Math.max(earliest, latest), nowNanos);
    }

    private static Bounds bounds(TimeBounds reading) {
        return new Bounds(reading.getEarliestMs(), reading.getLatestMs(), reading.getLeaderNanos());
    }
}
