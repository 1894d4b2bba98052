package dev.meander.client.internal.feed;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.routing.Alarms.Alarm;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.HistoryRecord;
import dev.meander.wire.FeedPosition;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.Milestone;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the history once for all watches that have the same layers and have come about as far. A round is as slow as its slowest
 * range. So when one stalls, the watches that do not need that range go on with another reader.
 */
final class SharedReader {
    /** Somewhat longer than a server waits for its ranges. */
    private static final long STALL_NANOS = 250_000_000;

    /** A watch may join a reader that is so far behind it. An idle one reads once a second. */
    private static final long MAX_LEAD_NANOS = 2_000_000_000L;

    /** How often the watches that get no records are brought up to date. */
    private static final long SWEEP_NANOS = 500_000_000;

    /** A round ends early once its watches have so many records to judge, so that other readers get their turns. */
    private static final int MAX_DEALT = 1 << 18;

    /** The same for every reader, also where two names share their hash. */
    private static final Comparator<HistoryRecord> ORDER = HistoryRecord.ORDER.thenComparing(HistoryRecord::key);

    /** Where a reader's watches go when they leave it. */
    interface Pool {
        /** They go on together, with another reader. */
        void regroup(List<Subscription> watches);

        /** It waits for its caller. */
        void suspend(Subscription watch);

        /** Another reader that could take over this one's watches. */
        @Nullable
        SharedReader successorOf(SharedReader reader);

        void ended(SharedReader reader);
    }

    private final Pool pool;
    private final Function<Consumer<MeanderException>, Scope> scopes;
    private final Cluster cluster;
    private final FeedSpec feed;
    private final Audience audience = new Audience();

    /** They take part from the next round on. */
    private final List<Subscription> joining = new ArrayList<>();

    /** The members that have records to take, or are yet to be ready. */
    private Set<Subscription> busy = new LinkedHashSet<>();

    private long sweptNanos;
    private FeedPosition lineage;

    /** The member that has seen the latest record. If a restore has not undone that, it has undone nothing that they have seen. */
    private @Nullable Subscription furthest;

    /** Together they stand for all that the members have been dealt. */
    private final Set<Milestone> milestones = new LinkedHashSet<>();

    /** The last that it has had logged, which each member gets as it advances. */
    private @Nullable Milestone latest;

    /** Every member has been dealt its records up to here. */
    private long time;

    /** How much time a round of a backlog is expected to take in, or 0 for all that there is. */
    private long window;

    private @Nullable AwaitNews wait;
    private boolean stalled;

    /** It reads once {@link #read} is called. */
    SharedReader(Pool pool, List<Subscription> watches) {
        Subscription first = Collections.min(watches, Comparator.comparingLong(Subscription::time));
        this.pool = pool;
        this.scopes = first.scope.siblings();
        this.cluster = first.scope.cluster;
        this.feed = first.watch.feed();
        this.lineage = first.lineage();
        this.time = first.time();
        joining.addAll(watches);
    }

    boolean suits(Subscription watch) {
        return watch.watch.layers().equals(feed.layers()) && suits(watch.time(), watch.lineage());
    }

    /** The smaller gives way, so that a few that lag never hold up many. */
    boolean canTakeOver(SharedReader other) {
        return suits(other.time, other.lineage) && other.feed.equals(feed) && size() >= other.size();
    }

    void add(Subscription watch) {
        joining.add(watch);
        if (wait != null) {
            cluster.loop.execute(wait::cancel);
            wait = null;
        }
    }

    void read() {
        read(0);
    }

    private boolean suits(long otherTime, FeedPosition otherLineage) {
        return !stalled && time <= otherTime && otherTime - time <= MAX_LEAD_NANOS && lineage.equals(otherLineage);
    }

    private int size() {
        return audience.members().size() + joining.size();
    }

    private void read(long news) {
        wait = null;
        joining.forEach(audience::add);
        joining.forEach(this::noteProgress);
        joining.forEach(member -> milestones.addAll(member.milestones()));
        busy.addAll(joining);
        joining.clear();
        HistoryRequest request = feed.request(time)
                .setDepartures(true)
                .setAtLeast(Math.max(news, time + Poll.MIN_STEP_NANOS))
                .setUntil(window == 0 ? Long.MAX_VALUE : LongMath.saturatedAdd(time, window))
                .build();
        Scope scope = scopes.apply(this::failed);
        FeedPosition.Builder next = lineage.toBuilder().setLastRecord(furthest == null ? 0 : furthest.lastRecord());
        List<Span> ground = audience.ground(cluster.map);
        HistoryRound round = new HistoryRound(
                scope,
                ground,
                new Interval(scope, request, next).keepingBreaks().ofAllGround(),
                result -> scope.end(() -> logMilestone(result, ground, next.clearLastRecord())));
        watchForStall(scope, round::unanswered);
        round.resume();
    }

    /** Members that are busy without records have just joined, or have rows of a search to give. */
    private void logMilestone(Interval result, List<Span> ground, FeedPosition.Builder next) {
        if (result.milestone == 0
                || (result.records.isEmpty() && busy.isEmpty() && next.getTimeline() == lineage.getTimeline())) {
            deal(result, next.build());
            return;
        }
        Runnable logged = () -> {
            latest = next.getMilestone();
            milestones.clear();
            milestones.add(latest);
            if (next.getTimeline() != lineage.getTimeline()) {
                result.discard();
            }
            deal(result, next.clearMilestone().build());
        };
        long cell = result.cellForMilestone(ground);
        Route range = cluster.map.route(new Key(cell, 0));
        Scope scope = scopes.apply(this::failed);
        watchForStall(scope, () -> new SpanSet(range == null ? ground : List.of(range.span())));
        new Milestones(scope, feed, next, milestones, cell, () -> scope.end(logged)).renew();
    }

    private void deal(Interval result, FeedPosition next) {
        if (!next.equals(lineage)) {
            lineage = next;
            for (Subscription member : audience.members()) {
                giveMilestone(member);
                if (!member.takeLineage(next) && !member.scope.hasEnded()) {
                    remove(member);
                    busy.remove(member);
                    member.searchAgain(() -> pool.regroup(List.of(member)));
                }
            }
            handOver(List.of());
        }
        result.records.sort(ORDER);
        long nowMillis = cluster.peers.timeMillis();
        long dealt = 0;
        for (HistoryRecord record : result.records) {
            if (record.time() > result.through) {
                break;
            }
            if (record.isOfItem()) {
                dealt += audience.deal(record, nowMillis, busy);
                if (dealt >= MAX_DEALT) {
                    result.through = record.time();
                    result.full = true;
                }
            } else if (record.kind() == HistoryRecord.Kind.BREAK) {
                audience.members().stream()
                        .filter(member -> record.time() > member.time() && member.covering.overlaps(record.span()))
                        .forEach(member -> member.scope.fail(Interval.gap()));
            }
        }
        long covered = result.through - time;
        window = result.full ? covered + covered / 8 : covered == window && !result.records.isEmpty() ? 2 * window : 0;
        time = result.through;
        stalled = false;
        long now = cluster.loop.nanos();
        if (now - sweptNanos > SWEEP_NANOS || pool.successorOf(this) != null) {
            sweptNanos = now;
            advance(audience.members(), now);
        } else {
            advance(busy, now);
        }
        boolean due = !result.records.isEmpty() || time < result.newest || !busy.isEmpty() || !joining.isEmpty();
        joining.forEach(member -> time = Math.min(time, member.time()));
        goOn(result, due);
    }

    private void advance(Collection<Subscription> members, long now) {
        busy = new LinkedHashSet<>();
        for (Subscription member : members) {
            giveMilestone(member);
            if (member.scope.hasEnded() || !member.take(time)) {
                remove(member);
                pool.suspend(member);
            } else {
                noteProgress(member);
                if (!member.isReady()) {
                    busy.add(member);
                }
            }
            member.deliver(now);
        }
    }

    private void giveMilestone(Subscription member) {
        if (latest != null) {
            member.takeMilestone(latest);
        }
    }

    private void noteProgress(Subscription member) {
        if (furthest == null || member.lastRecord() > furthest.lastRecord()) {
            furthest = member;
        }
    }

    private void remove(Subscription member) {
        audience.remove(member);
        if (member.equals(furthest)) {
            furthest = null;
        }
    }

    private void goOn(Interval last, boolean due) {
        SharedReader successor = pool.successorOf(this);
        if (successor != null) {
            audience.members().forEach(successor::add);
            joining.forEach(successor::add);
        }
        if (successor != null || size() == 0) {
            pool.ended(this);
        } else if (due) {
            read();
        } else {
            wait = new AwaitNews(cluster, feed.request(time).setDepartures(true), Long.MAX_VALUE, this::read);
            wait.start(last.leaders);
        }
    }

    private void watchForStall(Scope scope, Supplier<SpanSet> unanswered) {
        Alarm alarm = cluster.alarms.set(cluster.loop.nanos() + STALL_NANOS, () -> {
            if (scope.hasEnded()) {
                return;
            }
            stalled = true;
            SpanSet missing = unanswered.get();
            handOver(audience.members().stream()
                    .filter(member -> member.scope.hasEnded()
                            || member.watch.covering().stream().noneMatch(missing::overlaps))
                    .toList());
            if (size() == 0) {
                scope.end(() -> pool.ended(this));
            } else {
                watchForStall(scope, unanswered);
            }
        });
        scope.onRelease(alarm::cancel);
    }

    /** These members, and all that are joining. */
    private void handOver(List<Subscription> members) {
        members.forEach(this::remove);
        members.forEach(busy::remove);
        pool.regroup(members);
        pool.regroup(List.copyOf(joining));
        joining.clear();
    }

    /** Unless the cause is known to concern them all, each half tries by itself. */
    private void failed(MeanderException error) {
        pool.ended(this);
        List<Subscription> members = audience.members();
        boolean alone = members.size() == 1 && members.get(0).time() <= time;
        if (alone || error.code() == ErrorCode.OVERLOADED || (stalled && error.code() == ErrorCode.UNAVAILABLE)) {
            members.forEach(member -> member.scope.fail(error));
        } else {
            Lists.partition(members, (members.size() + 1) / 2).forEach(pool::regroup);
        }
        handOver(List.of());
    }
}
