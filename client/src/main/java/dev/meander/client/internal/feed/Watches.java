package dev.meander.client.internal.feed;

import com.google.protobuf.ByteString;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.WatchPage;
import dev.meander.client.internal.call.AwaitMap;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.PageQueue;
import dev.meander.client.internal.call.Scope;
import dev.meander.protocol.Loop;
import dev.meander.wire.FeedPosition;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The watches of one client: starts each, and finds it a reader to share. On one loop. */
public final class Watches implements SharedReader.Pool {
    public static final int MAX_WATCHES = 16_384;

    /** A start takes two or three requests for the history, of which a server works on 5,000 a second. */
    private static final long START_NANOS = 1_000_000;

    private final Set<SharedReader> readers = new LinkedHashSet<>();
    private final Set<Subscription> suspended = new HashSet<>();
    private final EventQueue.Budget budget = new EventQueue.Budget();

    /** The starts of the watches that wait their turn. One that ends leaves at once. */
    private final Set<Runnable> line = new LinkedHashSet<>();

    private boolean starting;
    private long nextStartNanos;
    private int count;

    /** The cursor of a watch's first event, with nothing listed yet. */
    public static String beforeListing(WatchSpec watch, String first) {
        FeedPosition.Builder position = FeedCursor.parse(first, watch);
        if (position.getWatch().hasListed()) {
            position.getWatchBuilder().setListed(ByteString.EMPTY);
        }
        return FeedCursor.text(position.build());
    }

    /** The watch lasts until its scope ends. */
    public void start(Scope scope, WatchSpec watch, @Nullable String cursor, PageQueue<WatchPage> pages) {
        FeedPosition.Builder position;
        try {
            position = cursor == null ? FeedCursor.of(watch) : FeedCursor.parse(cursor, watch);
        } catch (MeanderException e) {
            scope.fail(e);
            return;
        }
        if (count == MAX_WATCHES) {
            scope.fail(Errors.onLoop(ErrorCode.OVERLOADED, "there are " + MAX_WATCHES + " watches here already"));
        }
        if (scope.hasEnded()) {
            return;
        }
        count++;
        scope.onRelease(() -> count--);
        scope.giveUpPlace();
        LongConsumer subscribe = newest -> subscribe(
                new Subscription(scope, watch, position, cursor != null, new EventQueue(scope, pages, budget)),
                newest,
                pages);
        Runnable begin = () -> begin(scope, watch, position, subscribe);
        Runnable start = () -> {
            scope.renew();
            new AwaitMap(scope, begin).resume();
        };
        line.add(start);
        scope.onRelease(() -> line.remove(start));
        if (!starting) {
            nextStartNanos = Math.max(nextStartNanos, scope.cluster.loop.nanos());
            startSoon(scope.cluster.loop);
        }
    }

    private void startSoon(Loop loop) {
        starting = true;
        loop.schedule(Math.max(0, nextStartNanos - loop.nanos()), () -> {
            for (long now = loop.nanos(); !line.isEmpty() && nextStartNanos <= now; nextStartNanos += START_NANOS) {
                Runnable first = line.iterator().next();
                line.remove(first);
                first.run();
            }
            starting = false;
            if (!line.isEmpty()) {
                startSoon(loop);
            }
        });
    }

    /** By itself, so that a bad cursor or ground that is down troubles no other watch. {@code then} is given the time of the newest change. */
    private static void begin(Scope scope, WatchSpec watch, FeedPosition.Builder position, LongConsumer then) {
        Poll.Rounds rounds = (request, done) -> new HistoryRound(
                        scope, watch.covering(), new Interval(scope, request.build(), position).ofAllGround(), done)
                .resume();
        if (position.getTime() == 0) {
            Poll.open(scope, watch.feed(), position, rounds, () -> then.accept(0));
        } else if (Poll.checkCluster(scope, position)) {
            long from = position.getTime() - position.getWatch().getReplayNanos();
            rounds.read(watch.feed().request(from).setUntil(from + 1), result -> {
                Runnable checked = () -> then.accept(result.newest);
                if (Milestones.mayBeUndone(position)) {
                    long cell = result.cellForMilestone(watch.covering());
                    new Milestones(scope, watch.feed(), position, Milestones.of(position), cell, checked).renew();
                } else {
                    checked.run();
                }
            });
        }
    }

    private void subscribe(Subscription subscription, long newest, PageQueue<WatchPage> pages) {
        Scope scope = subscription.scope;
        scope.onRelease(() -> suspended.remove(subscription));
        pages.onAwaited(() -> scope.cluster.loop.execute(() -> {
            subscription.deliver(scope.cluster.loop.nanos());
            resumeIfDrained(subscription);
        }));
        subscription.prepare(newest, () -> {
            assign(subscription);
            subscription.deliver(scope.cluster.loop.nanos());
        });
    }

    private void resumeIfDrained(Subscription watch) {
        if (watch.isDrained() && suspended.remove(watch)) {
            assign(watch);
        }
    }

    private void assign(Subscription watch) {
        readers.stream()
                .filter(reader -> reader.suits(watch))
                .findFirst()
                .ifPresentOrElse(reader -> reader.add(watch), () -> regroup(List.of(watch)));
    }

    @Override
    public void regroup(List<Subscription> watches) {
        List<Subscription> alive =
                watches.stream().filter(watch -> !watch.scope.hasEnded()).toList();
        if (!alive.isEmpty()) {
            SharedReader reader = new SharedReader(this, alive);
            readers.add(reader);
            alive.get(0).scope.cluster.loop.execute(reader::read);
        }
    }

    @Override
    public void suspend(Subscription watch) {
        if (!watch.scope.hasEnded()) {
            suspended.add(watch);
        }
    }

    @Override
    public @Nullable SharedReader successorOf(SharedReader reader) {
        return readers.stream()
                .filter(other -> !other.equals(reader) && other.canTakeOver(reader))
                .findFirst()
                .orElse(null);
    }

    @Override
    public void ended(SharedReader reader) {
        readers.remove(reader);
    }
}
