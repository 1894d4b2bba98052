package dev.meander.check.judge;

import static dev.meander.check.history.Promise.FEED;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.meander.check.history.Change;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Changes;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Drop;
import dev.meander.check.history.Event.Given;
import dev.meander.check.history.Event.Loss;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Place;
import dev.meander.check.history.Subscription;
import dev.meander.check.judge.Life.State;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges the pages of one chain of cursors. */
final class FeedRules {
    private static final double RIM_METERS = 0.001;

    private final History history;
    private final Verdicts verdicts;
    private final Subscription feed;
    private final List<Changes> pages;
    private final List<Loss> losses;
    private final List<Drop> drops;
    private final Map<String, NavigableMap<Long, Given>> byItem = new HashMap<>();
    private final Multiset<String> dropsGiven = HashMultiset.create();

    FeedRules(History history, Verdicts verdicts, List<Changes> pages) {
        this.history = history;
        this.verdicts = verdicts;
        this.feed = pages.getFirst().feed();
        this.pages = pages;
        this.losses = history.all(Loss.class);
        this.drops = history.all(Drop.class);
    }

    void judge() {
        Call opened = null;
        Call caughtUp = null;
        for (Changes page : pages) {
            Call call = page.call();
            verdicts.count(FEED, call.ok() ? "pages" : "calls that failed: " + call.outcome(), 1);
            page.changes().forEach(change -> take(change, call));
            opened = opened == null && call.ok() ? call : opened;
            caughtUp = call.ok() && !page.more() ? call : caughtUp;
            if (opened != null && call.outcome().equals("invalid")) {
                verdicts.violated(FEED, call.end(), "a feed's own cursor was refused: " + call.message());
            }
            if (call.outcome().equals(Event.CURSOR_EXPIRED)
                    && !mayHaveExpired(history, pages.getFirst().call().start(), call)) {
                verdicts.violated(FEED, call.end(), "with no recovery to explain it, " + call.message());
            }
        }
        if (opened == null || caughtUp == null) {
            return;
        }
        for (Life life : history.livesIn(feed.layers())) {
            // The check does not know the hash that slices go by.
            if (feed.slices() == 1 || byItem.containsKey(life.item)) {
                judgeGaps(life, opened, caughtUp);
            }
        }
        judgeDrops(opened, caughtUp);
    }

    static boolean mayHaveExpired(History history, long since, Call call) {
        return history.all(Event.Recovery.class).stream()
                        .anyMatch(run -> run.start() <= call.end() && run.end() >= since)
                // Disks that have all been set back may serve before they are recovered.
                || history.all(Loss.class).stream()
                        .anyMatch(loss -> loss.ranges() == null && loss.until() <= call.end() && loss.until() >= since);
    }

    private void take(Given change, Call call) {
        verdicts.count(FEED, "changes: " + change.op(), 1);
        if (change.op().equals("drop")) {
            dropsGiven.add(change.item());
            return;
        }
        NavigableMap<Long, Given> given = byItem.computeIfAbsent(change.item(), _ -> new TreeMap<>());
        if (!given.isEmpty() && change.version() <= given.lastKey()) {
            verdicts.violated(FEED, call.end(), change + " came after version " + given.lastKey());
        }
        given.put(change.version(), change);
        Life life = history.lives.get(change.item());
        if (life == null || !feed.hasLayer(life.layer) || !hasHappened(change, life, call)) {
            verdicts.violated(FEED, call.end(), "no write explains " + change + " in " + feed);
        }
    }

    private boolean hasHappened(Given change, Life life, Call call) {
        Copy copy = change.copy();
        return (copy == null || feed.metersOutside(copy.place()) <= RIM_METERS)
                && sourcesOf(history, change, life, call).findAny().isPresent();
    }

    /** The states that explain the change. A put without its copy is a watch's leave. */
    static Stream<State> sourcesOf(History history, Given change, Life life, Call call) {
        Copy copy = change.copy();
        Predicate<State> fits = state ->
                state.sent <= call.end() && (state.version == 0 || state.version == change.version() || state.setBack);
        if (copy != null) {
            return history.alike(copy).stream()
                    .filter(fits.and(state ->
                            state.content != null && state.content.fields().equals(copy.fields())));
        }
        return life.states.stream()
                .filter(
                        change.op().equals("expire")
                                ? state -> state.content != null && state.content.timer() != null
                                : fits.and(state -> state.write != null
                                        && (state.content != null)
                                                == change.op().equals("put")));
    }

    private void judgeGaps(Life life, Call opened, Call caughtUp) {
        NavigableMap<Long, Given> given = byItem.getOrDefault(life.item, Collections.emptyNavigableMap());
        for (State state : life.states) {
            Write write = state.write;
            boolean after = state.sent > opened.end() || given.lowerKey(state.version) != null;
            boolean came = given.containsKey(state.version);
            if (write != null
                    && after
                    && state.acknowledged < caughtUp.start()
                    && isOwed(state, write)
                    && (came || !mayBeFolded(write, life))) {
                verdicts.exercised(FEED, "changes that had to come", 1);
                if (!came) {
                    verdicts.violated(FEED, state.acknowledged, feed + " lacks " + write);
                }
            }
        }
        if (feed.snapshot()
                && life.during(opened.start(), caughtUp.end()).stream().allMatch(state -> isInside(state.place))) {
            verdicts.exercised(FEED, "items that a snapshot had to give", 1);
            if (given.isEmpty()) {
                verdicts.violated(FEED, opened.end(), feed + " lacks the item " + life.item);
            }
        }
    }

    private boolean isOwed(State state, Write write) {
        return state.version != 0
                && (feed.centre() == null
                        || (isInside(state.place) && write.change().place() != null))
                && losses.stream().noneMatch(loss -> loss.threatens(write.call()));
    }

    /** Only into another write of its item that was under way at the same time. */
    static boolean mayBeFolded(Write write, Life life) {
        Call call = write.call();
        return !write.change().unfolded()
                && !write.change().deletes()
                && write.change().condition() == Change.Condition.NONE
                && life.states.stream()
                        .anyMatch(other -> other.write != null
                                && !other.write.equals(write)
                                && other.sent <= call.end()
                                && (!other.write.call().ok()
                                        || other.write.call().end() >= call.start()));
    }

    private boolean isInside(@Nullable Place place) {
        return place != null && feed.metersOutside(place) < -RIM_METERS;
    }

    private void judgeDrops(Call opened, Call caughtUp) {
        Multiset<String> owed = HashMultiset.create();
        Multiset<String> asked = HashMultiset.create();
        for (Drop drop : drops) {
            Call call = drop.call();
            asked.add(drop.layer());
            if (call.ok()
                    && call.start() > opened.end()
                    && call.end() < caughtUp.start()
                    && feed.hasLayer(drop.layer())
                    && hadItems(drop)) {
                owed.add(drop.layer());
            }
        }
        if (!Multisets.containsOccurrences(dropsGiven, owed) || !Multisets.containsOccurrences(asked, dropsGiven)) {
            verdicts.violated(FEED, caughtUp.end(), feed + " gave the drops " + dropsGiven + ", and was owed " + owed);
        }
    }

    private boolean hadItems(Drop drop) {
        long start = drop.call().start();
        return feed.centre() == null
                && Iterables.any(
                        history.livesIn(List.of(drop.layer())),
                        life -> life.during(start, start).stream().allMatch(state -> state.place != null));
    }
}
