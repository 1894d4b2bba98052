package dev.meander.sim.load;

import static dev.meander.sim.world.World.MILLIS;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import com.google.common.math.LongMath;
import dev.meander.client.Outcome;
import dev.meander.geo.Key;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Clause;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.PageEnd;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.check.Read.Terms;
import dev.meander.sim.check.Shaping;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random traffic in a few towns. Settlers are written once. Bouncers move about one town and are never deleted, so
 * every search of the whole town must find them, whatever is in flight. Drifters get every kind of write, with conditions and deadlines. Most items have fields, which half of the searches filter on.
 */
public final class Workload {
    private static final List<String> LAYERS = List.of("bikes", "shops", "é");

    private static final Pattern NO_INDEX = Pattern.compile("needs an index|being built");

    private record Resident(Name name, Town town) {}

    private final World world;
    private final List<SimClient> clients;
    private final List<Town> towns;
    private final List<Resident> residents = new ArrayList<>();
    private final List<Resident> bouncers = new ArrayList<>();
    private final List<Resident> drifters = new ArrayList<>();
    private final Map<Name, Long> versions = new HashMap<>();

    /** By layer and field: since when its index has surely been there. */
    private final Table<String, String, Long> indexedSince = HashBasedTable.create();

    private final int maxPadding;
    private final long restNanos;
    private int fairs;
    private boolean filtering;
    private boolean keyed;
    private boolean shaping;
    private boolean ranking;
    private boolean indexing;
    private boolean stopped;

    /** Large values make a server with little memory evict ranges. */
    public Workload(World world, List<SimClient> clients, long restNanos, boolean largeValues) {
        this.world = world;
        this.clients = clients;
        this.towns = Stream.generate(() -> Town.random(world))
                .limit(world.between(1, 3))
                .toList();
        this.maxPadding = largeValues ? 60_000 : 100;
        this.restNanos = restNanos;
        populate(new ArrayList<>(), "s", world.between(5, largeValues ? 120 : 250));
        populate(bouncers, "b", world.between(1, 16));
        populate(drifters, "d", world.between(1, 16));
    }

    public List<Town> towns() {
        return towns;
    }

    /** A key near the items, often inside a pile. */
    public Key groundKey() {
        long cell = world.pick(towns).place().cell();
        return world.chance(0.5)
                ? new Key(cell, 0)
                : world.pick(residents).name.stored().groundKey(cell);
    }

    public void start() {
        List<Edit> all = residents.stream().map(this::move).toList();
        for (List<Edit> batch : Lists.partition(all, (int) world.between(1, 50))) {
            world.pick(clients).load(batch, outcomes -> {});
        }
        for (SimClient client : clients) {
            for (long i = world.between(1, 3); i > 0; i--) {
                rest(() -> write(client));
                rest(() -> read(client));
            }
        }
    }

    /** Adds IN and BETWEEN, filters on writes, and many searches in one call. */
    public void startFiltering() {
        filtering = true;
    }

    /** Gives half of the single writes request keys, and repeats them. */
    public void startKeys() {
        keyed = true;
    }

    /** Makes many of the items that change into shapes, looks those up, and has puts depend on them. Before {@link #start}. */
    public void startShapes() {
        shaping = true;
    }

    /** Gives most searches an order or a route. */
    public void startRanking() {
        ranking = true;
    }

    /** Builds and removes indexes of every layer amid the load, and looks items up by field. Before {@link #start}. */
    public void startIndexes() {
        indexing = true;
        LAYERS.forEach(layer -> Change.FIELDS.forEach(field -> keepIndexing(layer, field, true)));
    }

    private void keepIndexing(String layer, String field, boolean wanted) {
        long pauseNanos = world.chance(0.3) ? 20 * MILLIS : wanted ? 1500 * MILLIS : 20_000 * MILLIS;
        world.after(world.between(1, pauseNanos), () -> {
            if (!stopped) {
                indexedSince.remove(layer, field);
                world.pick(clients).index(layer, field, wanted, ended -> {
                    if (wanted && ended) {
                        indexedSince.put(layer, field, world.now());
                    }
                    lookUp(world.pick(clients), byField(layer, field), Pace.EAGER, () -> {});
                    keepIndexing(layer, field, wanted != ended);
                });
            }
        });
    }

    private Question byField(String layer, String field) {
        List<Clause> where = new ArrayList<>(List.of(new Clause(field, "=", valueOf(field))));
        where.addAll(where(0.15));
        return Question.byField(layer, where);
    }

    /** The instant after an acknowledgement is when an entry is most likely to be missing. */
    private void lookFor(Edit edit) {
        edit.details().fields().forEach((field, value) -> {
            if (value.isPresent() && world.chance(0.3)) {
                Question question = Question.byField(edit.name().layer(), List.of(new Clause(field, "=", value.get())));
                lookUp(world.pick(clients), question, Pace.EAGER, () -> {});
            }
        });
    }

    private void lookUp(SimClient client, Question question, Pace pace, Runnable done) {
        long began = world.now();
        client.read(question, pace, result -> {
            Long since = indexedSince.get(
                    question.layers().getFirst(),
                    question.terms().where().getFirst().field());
            if (since != null
                    && since <= began
                    && NO_INDEX.matcher(String.valueOf(result.error())).find()) {
                throw new Violation("an index stays", question + " got " + result.error());
            }
            done.run();
        });
    }

    /** Adds fairs: layers whose items get every kind of write, and which are dropped a few times meanwhile. */
    public void startFairs() {
        for (long i = world.between(1, 2); i > 0; i--) {
            holdFair();
        }
    }

    /** Each has a new layer, since after a drop of unknown outcome the checks can demand little of the old one. */
    private void holdFair() {
        String layer = "fair" + fairs++;
        if (indexing) {
            keepIndexing(layer, "n", true);
        }
        List<Name> names = IntStream.range(0, (int) world.between(1, 24))
                .mapToObj(i -> new Name(layer, "f" + i))
                .toList();
        List<Edit> puts = names.stream()
                .map(name -> move(new Resident(name, world.pick(towns))))
                .toList();
        world.pick(clients).load(puts, outcomes -> dropFair(names));
    }

    private void dropFair(List<Name> names) {
        rest(() -> {
            // Writes and reads of the layer crowd round the drop, which is over in moments.
            long spanNanos = world.pick(List.of(30L, 300L)) * MILLIS;
            for (int i = 0; i < 12; i++) {
                world.after(1 + world.random().nextLong(spanNanos), () -> visit(names));
            }
            world.after(1 + world.random().nextLong(spanNanos / 2), () -> {
                if (!stopped) {
                    world.pick(clients).drop(names, () -> {
                        visit(names);
                        world.after(
                                world.between(MILLIS, 2000 * MILLIS),
                                () -> rest(world.chance(0.5) ? this::holdFair : () -> dropFair(names)));
                    });
                }
            });
        });
    }

    private void visit(List<Name> names) {
        if (stopped) {
            return;
        }
        Name name = world.pick(names);
        Question question = indexing && world.chance(0.5)
                ? byField(name.layer(), "n")
                : shaping && world.chance(0.5)
                        ? lookup(world.pick(towns).place(), List.of(name.layer()))
                        : world.chance(0.3)
                                ? Question.get(name)
                                : new Question(
                                        Kind.SEARCH,
                                        world.pick(towns).circle(),
                                        List.of(name.layer()),
                                        null,
                                        0,
                                        false,
                                        true,
                                        new Terms(List.of(), null, null));
        Edit edit = world.chance(0.4) ? patch(name, world.pick(towns), Condition.NONE, 0, List.of()) : drift(name);
        world.pick(clients).write(List.of(edit), outcomes -> {
            if (!stopped) {
                world.pick(clients).read(question, Pace.EAGER, result -> {});
            }
        });
    }

    public void stop() {
        stopped = true;
    }

    private void populate(List<Resident> kind, String prefix, long count) {
        for (int i = 0; i < count; i++) {
            // One id in several layers makes different items.
            kind.add(new Resident(new Name(LAYERS.get(i % LAYERS.size()), prefix + i / 2), world.pick(towns)));
        }
        residents.addAll(kind);
    }

    /** Calls come in bursts, with rests between them. */
    private void rest(Runnable next) {
        world.after(world.chance(0.5) ? 1 : world.random().nextLong(4 * restNanos), () -> {
            if (!stopped) {
                next.run();
            }
        });
    }

    private void write(SimClient client) {
        List<Edit> edits = Stream.generate(() -> world.chance(0.6) ? bounce() : drift(world.pick(drifters).name))
                .limit(world.chance(0.1) ? world.between(2, 8) : 1)
                .toList();
        Consumer<List<Outcome>> done = outcomes -> {
            for (int i = 0; i < edits.size(); i++) {
                if (outcomes.get(i).saved() && outcomes.get(i).version() > 0) {
                    versions.put(edits.get(i).name(), outcomes.get(i).version());
                }
            }
            Point place = edits.getLast().place();
            if (place != null && world.chance(0.3)) {
                // The instant after an acknowledgement is when a replica is most likely to be behind.
                world.pick(clients).read(Question.search(new Area.Circle(place, 1)), Pace.EAGER, result -> {});
            }
            if (indexing) {
                lookFor(edits.getLast());
            }
            Shaping.Outline outline = edits.getLast().details().shaping().outline();
            if (outline != null) {
                Point corner = world.pick(outline.triangles()).a();
                world.pick(clients).read(lookup(corner, List.of()), Pace.EAGER, result -> {});
            }
            rest(() -> write(client));
        };
        if (keyed && edits.size() == 1 && world.chance(0.5)) {
            client.writeWithKey(edits.getFirst(), clients, () -> stopped, done);
        } else {
            client.write(edits, done);
        }
    }

    private Edit move(Resident resident) {
        return shaped(
                new Edit(
                        resident.name,
                        resident.town.place(),
                        padding(),
                        Condition.NONE,
                        new Details(null, fields(0.8, 0), 0, List.of())),
                resident.name.id().startsWith("s") ? 0.1 : 0.6);
    }

    /** With that chance, the edit gets an outline. Otherwise a patch may take one away, and a plain put may depend on others. */
    private Edit shaped(Edit edit, double share) {
        if (!shaping) {
            return edit;
        }
        boolean patch = edit.details().patch() != null;
        boolean plain = !patch
                && edit.condition().equals(Condition.NONE)
                && edit.details().where().isEmpty();
        Shaping shape = world.chance(share)
                ? new Shaping(world.pick(towns).outline(), false, List.of(), List.of())
                : plain && !edit.name().id().startsWith("s") && world.chance(0.7)
                        ? new Shaping(null, false, someLayers(0.3), someLayers(0.2))
                        : new Shaping(null, patch && world.chance(0.15), List.of(), List.of());
        // Now and then the value is too large for the pieces.
        int padding = world.chance(0.05) ? 5000 : edit.padding();
        return new Edit(
                edit.name(),
                edit.place(),
                padding,
                edit.condition(),
                edit.details().with(shape));
    }

    private List<String> someLayers(double share) {
        return LAYERS.stream().filter(layer -> world.chance(share)).toList();
    }

    private Question lookup(Point point, List<String> layers) {
        return new Question(
                world.chance(0.8) ? Kind.CONTAINING : Kind.OUTLINES,
                new Area.Circle(point, 0),
                layers,
                null,
                0,
                false,
                true,
                new Terms(where(0.15), null, null));
    }

    private Edit bounce() {
        Resident bouncer = world.pick(bouncers);
        return world.chance(0.6) ? move(bouncer) : patch(bouncer.name, bouncer.town, Condition.NONE, 0, List.of());
    }

    /** In milliseconds. Four in ten are under 3 s, and some outlast any fault. */
    private long shortLife() {
        return LongMath.pow(world.between(1, 35), 3);
    }

    private Edit patch(Name name, Town town, Condition condition, long ttlMillis, List<Clause> where) {
        Point place = world.chance(0.75) ? town.place() : null;
        Details.Patch patch = new Details.Patch(world.chance(0.7), place != null && world.chance(0.3));
        return shaped(
                new Edit(name, place, padding(), condition, new Details(patch, fields(0.25, 0.2), ttlMillis, where)),
                0.3);
    }

    private Map<String, Optional<Object>> fields(double share, double removedShare) {
        Map<String, Optional<Object>> fields = new TreeMap<>();
        for (String name : Change.FIELDS) {
            if (world.chance(share)) {
                fields.put(name, world.chance(removedShare) ? Optional.empty() : Optional.of(valueOf(name)));
            }
        }
        return fields;
    }

    private Object valueOf(String field) {
        return field.equals("n") && world.chance(0.95)
                ? (Object) (double) world.between(0, indexing ? 2 : 9)
                : world.pick(List.of("free", "taken"));
    }

    private List<Clause> where(double share) {
        return Change.FIELDS.stream()
                .filter(field -> world.chance(share))
                .map(this::comparison)
                .toList();
    }

    private Clause comparison(String field) {
        return new Clause(field, world.pick(List.of("=", "!=", "<", "<=", ">", ">=")), valueOf(field));
    }

    private Clause inOrBetween(String field) {
        return world.chance(0.5)
                ? Clause.between(field, valueOf(field), valueOf(field))
                : Clause.in(
                        field,
                        Stream.generate(() -> valueOf(field))
                                .limit(world.between(1, 6))
                                .toList());
    }

    public Clause filter(int depth) {
        String field = world.pick(Change.FIELDS);
        if (depth == 0 || world.chance(0.2)) {
            if (filtering && world.chance(0.6)) {
                return inOrBetween(field);
            }
            return world.chance(0.2) ? new Clause(field, Clause.IS_NULL, "") : comparison(field);
        }
        return world.chance(0.25)
                ? Clause.of("NOT", List.of(filter(depth - 1)))
                : Clause.of(world.pick(List.of("AND", "OR")), List.of(filter(depth - 1), filter(depth - 1)));
    }

    private Edit drift(Name name) {
        Condition condition = switch (world.random().nextInt(8)) {
            case 0 -> Condition.ABSENT;
            case 1 -> Condition.PRESENT;
            case 2, 3 -> new Condition(Condition.Kind.VERSION, versions.getOrDefault(name, 1L));
            default -> Condition.NONE;
        };
        long ttlMillis = world.chance(0.15) ? shortLife() : world.chance(0.1) ? Details.LASTING_MILLIS : 0;
        List<Clause> where = filtering && world.chance(0.4) ? List.of(filter(2)) : where(0.15);
        if (world.chance(0.3)) {
            return patch(name, world.pick(towns), condition, ttlMillis, where);
        }
        return world.chance(0.25)
                ? new Edit(name, null, 0, condition, new Details(null, Map.of(), 0, where))
                : shaped(
                        new Edit(
                                name,
                                world.pick(towns).place(),
                                padding(),
                                condition,
                                new Details(null, fields(0.8, 0), ttlMillis, where)),
                        0.6);
    }

    private int padding() {
        return world.random().nextInt(maxPadding);
    }

    private void read(SimClient client) {
        if (indexing && world.chance(0.4)) {
            lookUp(
                    client,
                    byField(world.pick(LAYERS), world.pick(Change.FIELDS)),
                    new Pace(world.between(1, 50 * MILLIS), 0),
                    () -> rest(() -> read(client)));
            return;
        }
        if (shaping && world.chance(0.5)) {
            read(client, lookup(world.pick(towns).place(), someLayers(0.2)), Pace.EAGER);
            return;
        }
        if (filtering && world.chance(0.03)) {
            // Now and then more than the client runs at once.
            List<Question> questions = Stream.generate(this::question)
                    .filter(question -> question.kind() == Kind.SEARCH)
                    .limit(world.chance(0.1) ? 80 : world.between(1, 8))
                    .toList();
            client.searchAll(questions, () -> rest(() -> read(client)));
            return;
        }
        if (world.chance(0.04)) {
            List<Name> names = Stream.generate(() -> world.pick(world.chance(0.5) ? bouncers : drifters).name)
                    .limit(world.between(1, 30))
                    .toList();
            client.getAll(names, () -> rest(() -> read(client)));
            return;
        }
        Pace pace = world.chance(0.5) ? Pace.EAGER : new Pace(world.between(MILLIS, 400 * MILLIS), 0.01);
        if (world.chance(0.02)) {
            client.list(world.pick(LAYERS), (int) world.between(3, 40), pace, () -> rest(() -> read(client)));
        } else {
            read(client, question(), pace);
        }
    }

    private void read(SimClient client, Question question, Pace pace) {
        boolean paged = question.kind() == Kind.STREAM || question.kind() == Kind.EXPORT;
        client.read(
                question,
                paged ? pace : Pace.EAGER,
                result -> rest(() -> {
                    if (result.next() == null || world.chance(0.5)) {
                        read(client);
                        return;
                    }
                    Terms terms = question.terms();
                    world.count("read.next-page");
                    read(
                            client,
                            question.with(
                                    new Terms(terms.where(), terms.from(), PageEnd.of(result.next(), result.hits()))),
                            pace);
                }));
    }

    private Question question() {
        Town town = world.pick(towns);
        List<String> layers = world.chance(0.6)
                ? List.of()
                : LAYERS.stream().filter(layer -> world.chance(0.5)).toList();
        boolean values = world.chance(0.85);
        Area area = world.chance(0.12) ? town.box() : world.chance(0.12) ? town.shape() : town.circle();
        area = ranking && world.chance(0.4) ? town.route() : area;
        Terms terms = new Terms(
                world.chance(filtering ? 0.6 : 0.2) ? List.of(filter(3)) : where(0.3),
                area instanceof Area.Circle || area instanceof Area.Route ? null : town.place(),
                null,
                ranking && world.chance(area instanceof Area.Route ? 0.2 : 0.8)
                        ? world.pick(List.of("n", "-n", "-n", "s"))
                        : "");
        int roll = world.random().nextInt(100);
        if (roll < 10) {
            return Question.get(world.pick(world.chance(0.5) ? bouncers : drifters).name);
        } else if (roll < 13) {
            return Question.export(layers);
        } else if (roll < 18) {
            return new Question(Kind.COUNT, area, layers, null, 0, false, values, terms);
        } else if (roll < (ranking ? 80 : 45)) {
            return new Question(Kind.SEARCH, area, layers, null, (int) world.between(1, 60), true, values, terms);
        }
        return new Question(
                roll < (ranking ? 90 : 65) ? Kind.STREAM : Kind.SEARCH,
                area,
                layers,
                null,
                0,
                world.chance(0.15),
                values,
                terms);
    }
}
