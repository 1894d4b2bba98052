package dev.meander.check.load;

import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Polygon;
import dev.meander.check.history.Query;
import dev.meander.check.history.WatchTerms;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Callers of watches and fences. Each breaks off every second or so and resumes through any client or the gateway. */
final class Onlookers {
    private static final int CALLERS = 6;

    private final Clients clients;
    private final World world;
    private final AtomicLong ids = new AtomicLong();
    private final List<Onlooker> all = new ArrayList<>();

    Onlookers(Clients clients, World world) {
        this.clients = clients;
        this.world = world;
    }

    void start(Crew crew) {
        for (int i = 0; i < CALLERS; i++) {
            Onlooker caller = new Onlooker(i % 3 == 0);
            all.add(caller);
            crew.repeat(5, random -> {
                if (caller.follow(random.nextInt(1500), random.nextInt(1, 2000), random) && random.nextInt(15) == 0) {
                    caller.terms = null;
                }
            });
        }
    }

    /** Once the crew has stopped. Whether all have. */
    boolean catchUp(RandomGenerator random) {
        return all.stream()
                .allMatch(caller -> Tasks.eventually(() -> {
                    caller.compared = false;
                    return caller.follow(0, Integer.MAX_VALUE, random);
                }));
    }

    private WatchTerms anyTerms(boolean fenced, RandomGenerator random) {
        // The last is filled and dropped all the time.
        List<String> layers = Stream.concat(world.layers().stream(), Stream.of(world.layer("fair0")))
                .toList();
        Supplier<Query> shape = () -> {
            double meters = World.TOWN_METERS * random.nextDouble(0.1, 0.8);
            Query circle = Query.search(
                    Query.Kind.STREAM,
                    random.nextInt(4) == 0 ? World.STADIUM : World.inAnyTown(random),
                    meters,
                    layers);
            return random.nextBoolean() ? circle : circle.within(Polygon.random(circle.centre(), meters, random));
        };
        Query search =
                fenced || random.nextBoolean() ? shape.get() : shape.get().filtered(Tags.conditions(random));
        return new WatchTerms(
                ids.incrementAndGet(),
                search,
                Stream.generate(shape).limit(fenced ? 8 : 0).toList());
    }

    private final class Onlooker {
        private final boolean fenced;
        private final Map<String, Copy> inside = new LinkedHashMap<>();
        private @Nullable WatchTerms terms;
        private @Nullable String cursor;

        /** Whether what its events leave has been recorded as a search. */
        private boolean compared;

        private boolean ready;

        Onlooker(boolean fenced) {
            this.fenced = fenced;
        }

        /** One call, until it is ready and has lasted so long, or has had so many events. False if it fails. */
        boolean follow(long millis, int mostEvents, RandomGenerator random) {
            if (terms == null) {
                terms = anyTerms(fenced, random);
                cursor = null;
                compared = false;
                inside.clear();
            }
            Query search = terms.search();
            long start = clients.now();
            AtomicInteger left = new AtomicInteger(mostEvents);
            ready = false;
            Call call = clients.watch(terms, cursor, random, (event, next) -> {
                cursor = next;
                if (Event.Crossing.READY.equals(event)) {
                    ready = true;
                    if (!fenced && !compared) {
                        clients.recordAsRead(search, start, inside.values());
                    }
                    compared = true;
                } else if (event != null) {
                    inside.compute(
                            event.change().item(), (_, _) -> event.change().copy());
                }
                return left.decrementAndGet() > 0 && !(ready && clients.now() - start >= millis * 1_000_000);
            });
            terms = call.outcome().equals(Event.CURSOR_EXPIRED) ? null : terms;
            return call.ok();
        }
    }
}
