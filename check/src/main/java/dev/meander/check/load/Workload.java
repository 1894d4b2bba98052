package dev.meander.check.load;

import com.google.common.collect.Lists;
import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Condition;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Place;
import dev.meander.check.history.Polygon;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.history.Ranking;
import dev.meander.check.load.Clients.Seen;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The load. Each thread waits for its last call, so a slow cluster gets less of it. */
public final class Workload implements Load {
    private static final int RESIDENTS = 1200;
    private static final int BOUNCERS = 90;
    private static final int TRAVELLERS = 60;
    private static final int VISITORS = 48;
    private static final int BIKES = 4;
    private static final int RIDERS = 12;
    private static final int GATES = 40;
    private static final int FANS_PER_GATE = 20;
    private static final int TICKETS = 12;
    private static final int SEARCHERS = 36;

    /** The crowd comes for the first half of this time, and leaves in the second. */
    private static final Duration MATCH = Duration.ofSeconds(40);

    private final Clients clients;
    private final World world;
    private final Crew crew;
    private final Followers followers;
    private final List<Place> residences = new ArrayList<>();

    public Workload(Clients clients, World world, long seed) {
        this.clients = clients;
        this.world = world;
        crew = new Crew(seed);
        followers = new Followers(clients, world);
        RandomGenerator random = new SplittableRandom(seed);
        IntStream.range(0, RESIDENTS).forEach(i -> residences.add(World.inTown(i / 2, random)));
    }

    @Override
    public List<Place> places() {
        return residences;
    }

    /** Writes the items that never move, and starts about this many calls a second. */
    @Override
    public void start(double rate) {
        Tasks.atOnce(
                Lists.partition(IntStream.range(0, RESIDENTS).boxed().toList(), 20),
                some -> some.forEach(i -> clients.write(
                        tagged(clients.change(world.item("resident", i), residences.get(i)), new SplittableRandom(i)),
                        Role.LOAD)));
        crew.hire(BOUNCERS, 0.2 * rate, (i, random) -> put("bouncer", i, World.inTown(i / 2, random), random));
        crew.hire(TRAVELLERS, 0.2 * rate, (i, random) -> put("traveller", i, World.inAnyTown(random), random));
        crew.hire(VISITORS, 0.08 * rate, this::visit);
        crew.hire(RIDERS, 0.04 * rate, (i, random) -> ride(world.item("bike", i % BIKES), random));
        for (int gate = 0; gate < GATES; gate++) {
            crew.repeat(0.25 * rate / GATES, new Gate(gate)::step);
        }
        for (int i = 0; i < TICKETS; i++) {
            crew.repeat(0.02 * rate / TICKETS, new Tickets(clients, world.item("ticket", i))::step);
        }
        crew.hire(SEARCHERS, 0.2 * rate, (i, random) -> clients.read(varied(search(i, random), random), random));
        crew.hire(4, 0.01 * rate, (_, random) -> clients.read(varied(wideSearch(random), random), random));
        crew.hire(4, 0.02 * rate, (_, random) -> clients.read(anyGet(random), random));
        crew.hire(2, 0.005 * rate, (_, random) -> clients.count(anyCount(random), random));
        followers.start(crew);
        new Fleet(clients, world).start(crew, 0.12 * rate);
        new Districts(clients, world).start(crew, 0.06 * rate);
        new Rentals(clients, world).start(crew, 0.06 * rate);
        crew.repeat(0.1, new Fair(clients, world)::hold);
        if (world.alone()) {
            new Twins(clients).start(crew, 0.02 * rate);
        }
        crew.repeat(0.2, random -> clients.read(Query.everything(Kind.EXPORT, world.lasting()), random));
    }

    private void put(String kind, int number, Place place, RandomGenerator random) {
        Change change = tagged(clients.change(world.item(kind, number), place), random);
        clients.write(random.nextInt(8) == 0 ? change.emptied() : change, random);
    }

    static Change tagged(Change put, RandomGenerator random) {
        return random.nextBoolean() ? put : put.with(Extras.put(Tags.fields(random)));
    }

    static Query sometimesFiltered(Query search, RandomGenerator random) {
        return random.nextInt(4) == 0 ? search.filtered(Tags.conditions(random)) : search;
    }

    /** One search in eight is cut down to a polygon, and one nearest search in eight goes on page by page. A third of the other sorted ones are ranked. */
    static Query varied(Query search, RandomGenerator random) {
        Query query = sometimesFiltered(sometimesBare(search, random), random);
        if (query.radius() > 1 && query.radius() < Query.EVERYWHERE / 4 && random.nextInt(8) == 0) {
            query = query.within(Polygon.random(query.centre(), query.radius(), random));
        }
        if (query.kind() == Kind.NEAREST && random.nextInt(8) == 0) {
            return query.inPagesOf(query.limit() + 10);
        }
        return (query.kind() == Kind.NEAREST || query.kind() == Kind.SORTED) && random.nextInt(3) == 0
                ? ranked(query, random)
                : query;
    }

    private static Query ranked(Query search, RandomGenerator random) {
        String order = random.nextBoolean() ? "battery" : "-battery";
        boolean along = search.polygon() == null
                && search.radius() > 1
                && search.radius() < Query.EVERYWHERE / 4
                && random.nextBoolean();
        return search.rankedBy(
                along
                        ? Ranking.randomRoute(
                                random.nextInt(5) == 0 ? order : "", search.centre(), search.radius(), random)
                        : Ranking.by(order));
    }

    /** Replies without values are packed in another way. */
    static Query sometimesBare(Query search, RandomGenerator random) {
        return random.nextInt(3) == 0 ? search.withoutValues() : search;
    }

    private Query anyCount(RandomGenerator random) {
        return random.nextBoolean()
                ? Query.everything(Kind.EXPORT, List.of(world.layers().get(random.nextInt(2))))
                : sometimesFiltered(
                        Query.search(
                                Kind.CIRCLE,
                                World.inAnyTown(random),
                                random.nextDouble(50, 2 * World.TOWN_METERS),
                                world.layers()),
                        random);
    }

    /** Comes and goes, with conditions that hold about half the time. */
    private void visit(int number, RandomGenerator random) {
        Change change =
                clients.change(world.item("visitor", number), random.nextInt(5) < 2 ? null : World.inAnyTown(random));
        List<Condition> conditions = change.place() == null
                ? List.of(Condition.NONE, Condition.PRESENT)
                : List.of(Condition.NONE, Condition.PRESENT, Condition.ABSENT);
        clients.write(change.when(conditions.get(random.nextInt(conditions.size())), 0), random);
    }

    /** Several riders want each bike, and each writes only if it is as they saw it. */
    private void ride(String bike, RandomGenerator random) {
        Seen seen = clients.read(Query.get(bike), random);
        Change change = clients.change(bike, World.inAnyTown(random));
        Tasks.sleep(Duration.ofMillis(random.nextInt(100)));
        clients.write(
                seen.rows().isEmpty()
                        ? change.when(Condition.ABSENT, 0)
                        : change.when(
                                Condition.VERSION, seen.rows().getFirst().copy().version()),
                random);
    }

    /** Lets fans in, half of them onto one point, keeps them moving, and lets them out. That splits and merges. */
    private final class Gate {
        private final long opened = System.nanoTime();
        private final int firstFan;
        private int inside;

        Gate(int number) {
            firstFan = number * FANS_PER_GATE;
        }

        void step(RandomGenerator random) {
            if ((System.nanoTime() - opened) % MATCH.toNanos() < MATCH.toNanos() / 2) {
                int fan = inside < FANS_PER_GATE ? inside++ : random.nextInt(inside);
                put(
                        "fan",
                        firstFan + fan,
                        random.nextBoolean() ? World.STADIUM : World.STADIUM.scatter(250, random),
                        random);
            } else if (inside > 0) {
                Change leave = clients.change(world.item("fan", firstFan + inside - 1), null);
                inside -= clients.write(leave, random).call().ok() ? 1 : 0;
            }
        }
    }

    /** A searcher keeps to one town, so that those of other towns go on while its ground is down. */
    private Query search(int searcher, RandomGenerator random) {
        boolean stadium = searcher % World.TOWNS.size() == 0 && random.nextBoolean();
        Place centre = stadium ? World.STADIUM : World.inTown(searcher, random);
        List<String> layers = random.nextInt(4) == 0 ? List.of(world.layers().get(random.nextInt(2))) : world.layers();
        double part = stadium ? random.nextInt(3) * 150 : random.nextDouble(50, World.TOWN_METERS);
        double whole = 2.1 * World.TOWN_METERS;
        return switch (random.nextInt(8)) {
            case 0, 1 -> Query.nearest(centre, random.nextBoolean() ? whole : part, random.nextInt(1, 60), layers);
            case 2 -> Query.search(Kind.SORTED, centre, part, layers);
            case 3 -> Query.search(Kind.STREAM, centre, whole, layers);
            case 4 -> Query.search(Kind.CIRCLE, centre, whole, layers);
            default -> Query.search(Kind.CIRCLE, centre, part, layers);
        };
    }

    /** Takes in several towns, and so the travellers between their servers. */
    private Query wideSearch(RandomGenerator random) {
        Place centre = World.inAnyTown(random);
        double radius = random.nextBoolean() ? Query.EVERYWHERE : random.nextDouble(3e6, 15e6);
        return switch (random.nextInt(3)) {
            case 0 -> Query.nearest(centre, radius, random.nextInt(200, 1500), world.layers());
            case 1 -> Query.search(Kind.STREAM, centre, radius, world.layers());
            default -> Query.search(Kind.CIRCLE, centre, radius, world.layers());
        };
    }

    private Query anyGet(RandomGenerator random) {
        List<String> kinds = List.of("resident", "bouncer", "traveller", "visitor", "fan", "fleet");
        return Query.get(world.item(kinds.get(random.nextInt(kinds.size())), random.nextInt(VISITORS)));
    }

    @Override
    public void close() {
        crew.close();
        followers.catchUp();
    }
}
