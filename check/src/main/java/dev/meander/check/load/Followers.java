package dev.meander.check.load;

import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Changes;
import dev.meander.check.history.Promise;
import dev.meander.check.history.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Consumers of the change feed. Each call goes through any client or the gateway, and one whose cursor expires starts again. */
final class Followers {
    private static final int SLICES = 2;

    private final Clients clients;
    private final World world;
    private final Onlookers onlookers;
    private final AtomicLong ids = new AtomicLong();
    private final List<Follower> all = new ArrayList<>();

    Followers(Clients clients, World world) {
        this.clients = clients;
        this.world = world;
        this.onlookers = new Onlookers(clients, world);
    }

    void start(Crew crew) {
        onlookers.start(crew);
        List<String> everything = world.alone() ? List.of() : world.layers();
        hire(crew, 10, 0, id -> new Subscription(id, everything, null, 0, 0, 1, false));
        // This one lags, and so reads from the disks, and from servers that its ranges have left.
        hire(crew, 0.1, 0, id -> new Subscription(id, world.layers(), null, 0, 0, 1, true));
        hire(crew, 2, 0.1, id -> new Subscription(id, world.layers(), null, 0, (int) (id % SLICES), SLICES, true));
        hire(
                crew,
                2,
                0.05,
                id -> new Subscription(id, world.layers(), World.STADIUM, World.TOWN_METERS / 2, 0, 1, true));
    }

    /** Once the crew has stopped. */
    void catchUp() {
        RandomGenerator random = new SplittableRandom(0);
        clients.expectToCatchUp(Promise.WATCH, "watches", onlookers.catchUp(random));
        clients.expectToCatchUp(
                Promise.FEED,
                "feeds",
                all.stream().allMatch(follower -> Tasks.eventually(() -> follower.catchUp(random))));
    }

    private void hire(Crew crew, double perSecond, double restarts, LongFunction<Subscription> terms) {
        Follower follower = new Follower(terms);
        all.add(follower);
        crew.repeat(perSecond, random -> {
            if (follower.catchUp(random) && random.nextDouble() < restarts) {
                follower.restart();
            }
        });
    }

    private final class Follower {
        private final LongFunction<Subscription> terms;
        private Subscription feed;
        private @Nullable String cursor;

        Follower(LongFunction<Subscription> terms) {
            this.terms = terms;
            this.feed = terms.apply(ids.incrementAndGet());
        }

        /** False if a call fails first. */
        boolean catchUp(RandomGenerator random) {
            Changes page;
            do {
                page = clients.changes(feed, cursor, random);
                cursor = page.call().ok() ? page.cursor() : cursor;
            } while (page.more());
            if (page.call().outcome().equals(Event.CURSOR_EXPIRED)) {
                restart();
            }
            return page.call().ok();
        }

        void restart() {
            feed = terms.apply(ids.incrementAndGet());
            cursor = null;
        }
    }
}
