package dev.meander.client.internal.feed;

import com.google.common.math.LongMath;
import dev.meander.client.ChangePage;
import dev.meander.client.ErrorCode;
import dev.meander.client.RecordPage;
import dev.meander.client.internal.call.AwaitMap;
import dev.meander.client.internal.call.Checks;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.wire.FeedPosition;
import dev.meander.wire.HistoryRequest;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call for a page of changes. It reads until it has all that was acknowledged before it began, or the page is full. */
public final class Poll {
    /** A caller that waits for changes is given at least so much time's worth, so that it cannot keep the servers busy. */
    static final long MIN_STEP_NANOS = 4_000_000;

    interface Rounds {
        void read(HistoryRequest.Builder request, Consumer<Interval> then);
    }

    private final Scope scope;
    private final FeedSpec feed;
    private final BiConsumer<Poll, Boolean> done;
    private final FeedPosition.Builder position;
    private final PageBuilder page;
    private final long waitEndNanos;

    /** The time to read up to, or 0 until a round has told it. */
    private long goal;

    /** A call that takes longer returns what it has, so that a failure cannot undo much. */
    private long hurryNanos;

    /** Where the page begins. */
    private FeedPosition start;

    /** The cell of the milestone that the page's cursors need, if they do. */
    private OptionalLong milestoneCell = OptionalLong.empty();

    private Poll(
            Scope scope,
            FeedSpec feed,
            FeedPosition.Builder position,
            PageBuilder page,
            Duration wait,
            BiConsumer<Poll, Boolean> done) {
        this.scope = scope;
        this.feed = feed;
        this.done = done;
        this.position = position;
        this.page = page;
        this.start = position.build();
        this.waitEndNanos = scope.cluster.loop.nanos() + wait.toNanos();
        renew();
    }

    /** Throws at once if the cursor is not one of this feed. Without a cursor, it starts now. */
    public static BiConsumer<Scope, Consumer<ChangePage>> of(
            FeedSpec feed, @Nullable String cursor, boolean snapshot, int limit, Duration wait, boolean itemized) {
        PageBuilder.Form form = itemized ? PageBuilder.Form.ITEMIZED_CHANGES : PageBuilder.Form.CHANGES;
        return of(feed, cursor, snapshot, limit, wait, form, Poll::changes);
    }

    /** Likewise, for a feed of all ground. */
    public static BiConsumer<Scope, Consumer<RecordPage>> ofRecords(
            FeedSpec feed, @Nullable String cursor, boolean snapshot, int limit, Duration wait, boolean forMirror) {
        if (feed.area() != null) {
            throw Checks.invalid("a feed of records has no area");
        }
        PageBuilder.Form form = forMirror ? PageBuilder.Form.RECORDS_FOR_MIRROR : PageBuilder.Form.RECORDS;
        BiConsumer<Scope, Consumer<RecordPage>> call =
                of(feed, cursor, snapshot, limit, wait, form, (poll, more) -> poll.records());
        return (scope, done) -> {
            scope.bePatient();
            call.accept(scope, done);
        };
    }

    private ChangePage changes(boolean more) {
        return new ChangePage(page.changes(), FeedCursor.text(position.build()), more, page.cursors());
    }

    private RecordPage records() {
        return new RecordPage(
                page.records(),
                FeedCursor.text(position.build()),
                position.getCluster(),
                position.getEpoch(),
                position.getTime(),
                goal,
                scope.cluster.peers.timeMillis());
    }

    private static <T> BiConsumer<Scope, Consumer<T>> of(
            FeedSpec feed,
            @Nullable String cursor,
            boolean snapshot,
            int limit,
            Duration wait,
            PageBuilder.Form form,
            BiFunction<Poll, Boolean, T> result) {
        FeedPosition.Builder position = cursor == null ? FeedCursor.of(feed) : FeedCursor.parse(cursor, feed);
        return (scope, done) -> {
            PageBuilder page = new PageBuilder(feed, position, limit, form, scope);
            Poll poll = new Poll(
                    scope, feed, position, page, wait, (ended, more) -> done.accept(result.apply(ended, more)));
            new AwaitMap(scope, cursor == null ? () -> poll.open(snapshot) : poll::resume).resume();
        };
    }

    private void open(boolean snapshot) {
        Runnable begun = page.isFull() ? () -> finish(true) : this::resume;
        Consumer<Runnable> opened = next -> {
            start = position.build();
            page.clear();
            next.run();
        };
        open(
                scope,
                feed,
                position,
                this::round,
                snapshot
                        ? () -> Snapshot.begin(scope, position, () -> opened.accept(begun))
                        : () -> opened.accept(() -> finish(false)));
    }

    /** Sets the position to now. The first round starts the recording, and the second has all ranges close a time after that. */
    static void open(Scope scope, FeedSpec feed, FeedPosition.Builder position, Rounds rounds, Runnable then) {
        position.setEpoch(Long.MAX_VALUE);
        rounds.read(
                feed.request(0),
                started ->
                        rounds.read(feed.request(0).setAtLeast(started.newest).setUntil(started.newest), closed -> {
                            position.setCluster(scope.cluster.feed.cluster())
                                    .setTime(closed.through)
                                    .setEpoch(Math.max(started.epoch, lastRecovery(scope)));
                            then.run();
                        }));
    }

    /** The cursor expires at any recovery of ground that is later than this one. */
    public static long epochOf(String cursor) {
        return FeedCursor.epochOf(cursor);
    }

    /** Fails the call, and returns false, if the position is of another cluster. */
    static boolean checkCluster(Scope scope, FeedPosition.Builder position) {
        if (position.getCluster() != scope.cluster.feed.cluster()) {
            scope.fail(Errors.onLoop(ErrorCode.INVALID, "the cursor is of another cluster"));
        }
        return !scope.hasEnded();
    }

    /** Of any ground: a range takes a neighbour's epoch when the two merge. */
    private static long lastRecovery(Scope scope) {
        return scope.cluster.map.routes(Span.GROUND).stream()
                .mapToLong(route -> Ids.epochOf(route.generation()))
                .max()
                .orElse(0);
    }

    private void resume() {
        if (!checkCluster(scope, position)) {
            return;
        }
        if (position.hasSnapshot()) {
            new Snapshot(scope, feed, position, page).readPage(() -> goOn(this::resume));
        } else {
            read(isWaiting() ? position.getTime() + MIN_STEP_NANOS : 0);
        }
    }

    private void read(long atLeast) {
        long after = position.getTime();
        long until = position.getWindow() == 0 ? Long.MAX_VALUE : LongMath.saturatedAdd(after, position.getWindow());
        HistoryRequest.Builder request = feed.request(after).setDepartures(page.itemized);
        round(request.setAtLeast(atLeast).setUntil(until).setLimit(page.room()), result -> {
            goal = goal == 0 ? Math.max(1, result.newest) : goal;
            boolean tookAll = page.addAll(result.records, result.through);
            if (!tookAll || result.full) {
                narrow(after, result);
            } else if (result.through == until) {
                position.setWindow(result.records.isEmpty() ? 0 : LongMath.saturatedMultiply(position.getWindow(), 2));
            }
            if (!tookAll || position.getTime() < goal) {
                goOn(() -> read(goal));
                return;
            }
            position.setWindow(0);
            if (page.isEmpty() && isWaiting() && !Milestones.mayBeUndone(position)) {
                await(result);
            } else {
                finish(false);
            }
        });
    }

    /** Each server fills its reply, and all that is later than the page's end is thrown away. So the next asks for less time. */
    private void narrow(long after, Interval result) {
        long taken = result.records.stream()
                .filter(record -> record.time() <= position.getTime())
                .count();
        double pages = page.room() == 0 ? (double) page.size() / Math.max(1, taken) : 1;
        position.setWindow((long) (1 + (double) (position.getTime() - after) * pages * 1.1));
    }

    private void await(Interval last) {
        scope.holdInAll(page.bytes());
        long left = waitEndNanos - scope.cluster.loop.nanos();
        LongConsumer woken = news -> {
            goal = 0;
            renew();
            read(Math.max(news, position.getTime() + MIN_STEP_NANOS));
        };
        new AwaitNews(scope.cluster, feed.request(position.getTime()), left, woken).start(last.leaders);
    }

    private void round(HistoryRequest.Builder request, Consumer<Interval> next) {
        Consumer<Interval> then = result -> {
            if (result.milestone != 0 && (!result.records.isEmpty() || !position.hasMilestone())) {
                milestoneCell = OptionalLong.of(result.cellForMilestone(feed.covering()));
            }
            next.accept(result);
        };
        Supplier<Interval> interval = () -> new Interval(scope, request.build(), position).ofAllGround();
        Runnable byRoutes = () -> new HistoryRound(scope, feed.covering(), interval.get(), then).resume();
        // A backlog often needs former servers, and its pages are too large to read twice.
        if (feed.area() == null && position.getWindow() == 0) {
            new BroadcastRound(scope, interval.get(), then, byRoutes).start();
        } else {
            byRoutes.run();
        }
    }

    private void goOn(Runnable next) {
        scope.holdInAll(page.bytes());
        if (page.isFull() || scope.cluster.loop.nanos() > hurryNanos) {
            finish(true);
        } else {
            scope.renew();
            next.run();
        }
    }

    private boolean isWaiting() {
        return scope.cluster.loop.nanos() < waitEndNanos;
    }

    private void renew() {
        scope.renew();
        hurryNanos = scope.cluster.loop.nanos() + scope.options.timeout().toNanos() / 2;
    }

    private void finish(boolean more) {
        if (milestoneCell.isEmpty() && !Milestones.mayBeUndone(position)) {
            done.accept(this, more);
            return;
        }
        long cell = milestoneCell.orElse(feed.covering().get(0).start().cell());
        milestoneCell = OptionalLong.empty();
        new Milestones(scope, feed, position, Milestones.of(position), cell, () -> passedMilestone(more)).renew();
    }

    private void passedMilestone(boolean more) {
        if (position.getTimeline() == start.getTimeline()) {
            finish(more);
            return;
        }
        start = start.toBuilder()
                .setTimeline(position.getTimeline())
                .setMilestone(position.getMilestone())
                .build();
        position.clear().mergeFrom(start);
        page.clear();
        goal = 0;
        renew();
        if (page.isFull()) {
            finish(true);
        } else {
            resume();
        }
    }
}
