package dev.meander.sim.load;

import static dev.meander.sim.world.World.MILLIS;
import static java.util.Objects.requireNonNull;

import dev.meander.client.ErrorCode;
import dev.meander.client.Feed;
import dev.meander.client.MeanderException;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Following;
import dev.meander.sim.check.History;
import dev.meander.sim.check.Point;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A consumer of the change feed. Each of its calls goes through any client, with any limit, and sometimes long after the last. */
public final class Follower {
    private final World world;
    private final History history;
    private final List<SimClient> clients;
    private final Following.Terms terms;
    private final Feed feed;
    private @Nullable Following given;
    private @Nullable String cursor;
    private @Nullable MeanderException lastError;
    private boolean stopped;
    private boolean more = true;

    public Follower(World world, History history, List<SimClient> clients, Following.Terms terms) {
        this.world = world;
        this.history = history;
        this.clients = clients;
        this.terms = terms;
        Feed names = (terms.layers().isEmpty() ? Feed.ofAllLayers() : Feed.of(terms.layers()))
                .slice(terms.slice(), terms.slices());
        this.feed = switch (terms.area()) {
            case Area.Circle(Point centre, double meters) -> names.inCircle(centre.lat(), centre.lon(), meters);
            case Area.Box box -> names.inBox(box.south(), box.west(), box.north(), box.east());
            case null, default -> names;
        };
    }

    /**
     * Reads until it is stopped, or its cursor expires.
     *
     * @param current whether a page that is not full must have all that was acknowledged. A paused machine may give an older one.
     */
    public void follow(boolean current) {
        if (!stopped && !hasExpired()) {
            int limit = world.pick(List.of(1, 3, 20, 1000, 1000));
            Duration wait = Duration.ofMillis(world.chance(0.5) ? 0 : world.between(1, 3000));
            long rest =
                    world.chance(0.05) ? world.between(MILLIS, 10_000 * MILLIS) : world.between(MILLIS, 200 * MILLIS);
            poll(limit, wait, current, () -> world.after(rest, () -> follow(current)));
        }
    }

    public void stop() {
        stopped = true;
    }

    /** Runs the world until it has all changes so far, or a call fails. Returns that failure. Not for use inside an event. */
    public @Nullable MeanderException catchUp() {
        do {
            List<Boolean> ended = new ArrayList<>();
            poll(Feed.DEFAULT_LIMIT, Duration.ZERO, true, () -> ended.add(true));
            if (!world.runUntil(() -> !ended.isEmpty(), 120 * World.SECONDS)) {
                throw new Violation("liveness", "a call for changes never ended");
            }
        } while (more && lastError == null);
        return lastError;
    }

    public boolean hasExpired() {
        return lastError != null && lastError.code() == ErrorCode.CURSOR_EXPIRED;
    }

    /** Once it has had a page. */
    public Following given() {
        return requireNonNull(given);
    }

    private void poll(int limit, Duration wait, boolean current, Runnable done) {
        Feed next = cursor != null ? feed.after(cursor) : terms.snapshot() ? feed.fromSnapshot() : feed;
        long began = world.now();
        world.pick(clients).changes(next.limit(limit).waitUpTo(wait), (page, error) -> {
            lastError = error;
            world.trace(() -> "the feed of " + terms + " gets " + page + " " + error);
            world.count(page != null ? "feed.pages" : hasExpired() ? "feed.expired" : "feed.failed");
            if (page != null) {
                if (page.changes().size() > limit) {
                    throw new Violation("feed: nothing else", "over " + limit + " changes: " + page);
                }
                given = given == null ? history.follow(terms, world.now()) : given;
                given.changes.addAll(page.changes());
                cursor = page.cursor();
                more = page.more();
                if (!more && current) {
                    given.caughtUpTo(began);
                }
            }
            done.run();
        });
    }
}
