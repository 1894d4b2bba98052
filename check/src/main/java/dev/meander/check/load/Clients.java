package dev.meander.check.load;

import dev.meander.check.history.Change;
import dev.meander.check.history.Event;
import dev.meander.check.history.Event.Call;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Count;
import dev.meander.check.history.Event.Drop;
import dev.meander.check.history.Event.Read;
import dev.meander.check.history.Event.Role;
import dev.meander.check.history.Event.Write;
import dev.meander.check.history.Place;
import dev.meander.check.history.Promise;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.history.Ranking;
import dev.meander.check.history.Recorder;
import dev.meander.check.history.Subscription;
import dev.meander.check.history.WatchTerms;
import dev.meander.check.history.Where;
import dev.meander.check.load.Door.Row;
import dev.meander.check.load.Door.Rows;
import dev.meander.check.load.Door.Saved;
import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Several clients, so that no one of them knows all writes. Every call through them is recorded. */
public final class Clients implements AutoCloseable {
    /** Short, so that load goes on through faults and some writes end in doubt. */
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(3);

    /** Small, so that modest answers take many pages. */
    private static final int PAGE_BYTES = 4096;

    /** Each has connections of its own, which a server may serve on different threads. */
    private static final int CLIENTS = 6;

    private static final Duration LAYOUT_PATIENCE = Duration.ofSeconds(15);
    private static final double HTTP_SHARE = 0.15;

    /** A read, with what it showed. */
    record Seen(Read read, List<Row> rows) {
        boolean ok() {
            return read.call().ok();
        }
    }

    private final Recorder recorder;
    private final List<JavaDoor> hasty = new ArrayList<>();
    private final JavaDoor patient;
    private final @Nullable Door http;
    private final Set<String> written = ConcurrentHashMap.newKeySet();
    private final AtomicLong values = new AtomicLong();

    public Clients(
            Recorder recorder,
            ClientOptions options,
            Function<ClientOptions, MeanderClient> connect,
            @Nullable URI gateway) {
        this.recorder = recorder;
        ClientOptions hurried = options.withTimeout(LOAD_TIMEOUT);
        for (int i = 0; i < CLIENTS; i++) {
            hasty.add(new JavaDoor(
                    connect.apply(i % 2 == 0 ? hurried : hurried.withPageBytes(PAGE_BYTES)), LOAD_TIMEOUT));
        }
        patient = new JavaDoor(connect.apply(options), options.timeout());
        http = gateway == null ? null : new HttpDoor(gateway);
    }

    /** A put with a value that no other has, or without a place a delete. */
    Change change(String item, @Nullable Place place) {
        written.add(item);
        return Change.of(item, place, "w" + values.incrementAndGet());
    }

    /** Every item of these layers that may ever have been put. */
    List<String> written(List<String> layers) {
        return written.stream()
                .filter(item -> layers.contains(Query.layerOf(item)))
                .toList();
    }

    Write write(Change change, RandomGenerator random) {
        return write(change, Role.LOAD, anyDoor(random));
    }

    Write write(Change change, Role role) {
        return write(change, role, patient);
    }

    /**
     * Sends a put that has a request key through any doors, until it is saved or so many tries have failed, and records that as one
     * write. Null, with nothing recorded, if the cluster takes no keys now.
     */
    @Nullable
    Write writeUntilSaved(Change change, int tries, RandomGenerator random) {
        long start = recorder.now();
        MeanderException failure = null;
        Door door = patient;
        for (int i = 0; i < tries; i++) {
            door = anyDoor(random);
            try {
                Saved saved = door.write(change, () -> {});
                Write write =
                        new Write(change, ended(Role.LOAD, door, start, false, null), saved.version(), saved.existed());
                recorder.add(write);
                return write;
            } catch (MeanderException e) {
                if (takesNoKeys(e)) {
                    break;
                }
                failure = failure != null && failure.code() == ErrorCode.OUTCOME_UNKNOWN ? failure : e;
            }
        }
        if (failure == null) {
            return null;
        }
        Write failed = new Write(change, ended(Role.LOAD, door, start, false, failure), 0, null);
        recorder.add(failed);
        return failed;
    }

    /** For some minutes after a recovery. This try has changed nothing. */
    private static boolean takesNoKeys(MeanderException failure) {
        String message = String.valueOf(failure.getMessage());
        return message.contains("a recovery may have lost");
    }

    /** Of a saved put with a request key. It is not recorded as a write, so the judge finds any effect unexplained. */
    void repeat(Write first, RandomGenerator random) {
        String told;
        try {
            told = "version " + anyDoor(random).write(first.change(), () -> {}).version();
        } catch (MeanderException e) {
            if (e.code() != ErrorCode.INVALID) {
                return;
            }
            told = e.toString();
        }
        recorder.expect(
                Promise.DURABLE,
                "repeats of a request key that got the first outcome",
                told.equals("version " + first.version()),
                first + " was then told " + told);
    }

    Seen read(Query query, RandomGenerator random) {
        return read(query, Role.LOAD, query.kind() == Kind.EXPORT ? hasty.getLast() : anyDoor(random));
    }

    Seen read(Query query, Role role) {
        return read(query, role, patient);
    }

    Seen readOverHttp(Query query) {
        return read(query, Role.PROBE, Objects.requireNonNull(http));
    }

    /** Records all that a restored cluster holds, as what a backup read from start to end. */
    public void readRestored(MeanderClient restored, long start, long end) {
        readOther(restored, start, end, Copy::restored);
    }

    /** Likewise for a promoted standby, whose items have kept their versions. */
    public void readPromoted(MeanderClient promoted, long start, long end) {
        readOther(promoted, start, end, copy -> copy);
        recorder.expect(Promise.DURABLE, "a promoted standby was read", true, "");
    }

    private void readOther(MeanderClient other, long start, long end, UnaryOperator<Copy> judged) {
        Query query = Query.everything(Kind.BACKUP, List.of());
        int[] copies = new JavaDoor(other, Duration.ZERO)
                .read(query).rows().stream()
                        .mapToInt(row -> recorder.number(judged.apply(row.copy())))
                        .toArray();
        recorder.add(new Read(query, new Call(Role.LOAD, false, start, end, 0, Event.OK, ""), copies, 0, 0, null));
    }

    /** Now and then as the condition of a write. */
    void lookUp(String layer, Place place, RandomGenerator random) {
        Door door = anyDoor(random);
        long start = recorder.now();
        List<String> items = List.of();
        List<String> shown = List.of();
        MeanderException failure = null;
        try {
            if (door instanceof JavaDoor java && random.nextInt(5) == 0) {
                items = java.inTheWay(layer, place);
            } else {
                List<Event.Copy> shapes = door.containing(layer, place);
                items = shapes.stream().map(Event.Copy::item).toList();
                shown = shapes.stream().map(Event.Copy::value).toList();
            }
        } catch (MeanderException e) {
            failure = e;
        }
        recorder.add(new Event.Lookup(layer, place, ended(Role.LOAD, door, start, true, failure), items, shown));
    }

    void lookUp(String layer, Where where, RandomGenerator random) {
        Door door = anyDoor(random);
        long start = recorder.now();
        List<Copy> copies = List.of();
        MeanderException failure = null;
        try {
            copies = door.lookUp(layer, where, random.nextBoolean() ? 1000 : random.nextInt(5, 20));
        } catch (MeanderException e) {
            failure = e;
        }
        recorder.add(new Event.Found(layer, where, ended(Role.LOAD, door, start, false, failure), copies));
    }

    /** Builds an index or removes it, and says whether that has ended as asked. */
    boolean index(String layer, String field, boolean wanted) {
        try {
            patient.index(layer, field, wanted);
            recorder.add(new Event.Tally(Promise.BY_FIELD, wanted ? "indexes built" : "indexes removed", 1));
            return true;
        } catch (MeanderException e) {
            return false;
        }
    }

    void count(Query query, RandomGenerator random) {
        count(query, Role.LOAD, query.searches() ? anyDoor(random) : hasty.get(random.nextInt(hasty.size())));
    }

    Count count(Query query, Role role) {
        return count(query, role, patient);
    }

    private Count count(Query query, Role role, Door door) {
        long start = recorder.now();
        Count count;
        try {
            long items = door.count(query);
            count = new Count(query, ended(role, door, start, false, null), items);
        } catch (MeanderException e) {
            count = new Count(query, ended(role, door, start, false, e), 0);
        }
        recorder.add(count);
        return count;
    }

    /** Records what the list of layers says of these, as a count of each. */
    void list(List<String> layers, RandomGenerator random) {
        Door door = eitherDoor(random);
        long start = recorder.now();
        try {
            Map<String, Long> counts = door.layers();
            Call call = ended(Role.LOAD, door, start, false, null);
            layers.forEach(layer -> recorder.add(
                    new Count(Query.everything(Kind.EXPORT, List.of(layer)), call, counts.getOrDefault(layer, 0L))));
        } catch (MeanderException e) {
            // A list that fails says nothing.
        }
    }

    boolean drop(String layer, RandomGenerator random) {
        Door door = eitherDoor(random);
        long start = recorder.now();
        MeanderException failure = null;
        try {
            door.drop(layer);
        } catch (MeanderException e) {
            failure = e;
        }
        recorder.add(new Drop(layer, ended(Role.LOAD, door, start, false, failure)));
        return failure == null;
    }

    Event.Changes changes(Subscription feed, @Nullable String cursor, RandomGenerator random) {
        Door door = random.nextBoolean() ? eitherDoor(random) : anyDoor(random);
        long start = recorder.now();
        Door.Page page = new Door.Page(List.of(), "", false);
        MeanderException failure = null;
        try {
            page = door.changes(feed, cursor, random.nextInt(1, 2000), Duration.ofMillis(random.nextInt(2) * 200L));
        } catch (MeanderException e) {
            failure = e;
        }
        Call call = ended(Role.LOAD, door, start, false, failure);
        Event.Changes changes = new Event.Changes(feed, call, page.changes(), page.cursor(), page.more());
        recorder.add(changes);
        return changes;
    }

    Call watch(WatchTerms terms, @Nullable String cursor, RandomGenerator random, Door.Listener listener) {
        Door door = random.nextBoolean() ? eitherDoor(random) : anyDoor(random);
        long start = recorder.now();
        List<Event.Crossing> events = new ArrayList<>();
        AtomicLong ready = new AtomicLong();
        MeanderException failure = null;
        try {
            door.watch(terms, cursor, (event, next) -> {
                if (Event.Crossing.READY.equals(event)) {
                    ready.set(recorder.now());
                } else if (event != null) {
                    events.add(event);
                }
                return listener.told(event, next);
            });
        } catch (MeanderException e) {
            failure = e;
        }
        Call call = ended(Role.LOAD, door, start, false, failure);
        recorder.add(new Event.Watched(terms, call, events, ready.get()));
        return call;
    }

    /** For what a watch has shown, which must pass for a search from that time until now. */
    void recordAsRead(Query query, long start, Collection<Copy> shown) {
        int[] copies = shown.stream().mapToInt(recorder::number).toArray();
        recorder.add(new Read(query, ended(Role.LOAD, patient, start, false, null), copies, 1, 0, null));
    }

    long now() {
        return recorder.now();
    }

    void expectToCatchUp(Promise promise, String callers, boolean met) {
        recorder.expect(promise, callers + " that catch up at the end", met, "their calls kept failing");
    }

    /** For calls so rare that HTTP needs half of them. */
    private Door eitherDoor(RandomGenerator random) {
        return http != null && random.nextBoolean() ? http : patient;
    }

    /** Gives those that are not known to be saved. */
    List<Change> batch(List<Change> changes) {
        long start = recorder.now();
        List<Outcome> outcomes = patient.batch(changes);
        List<Change> failed = new ArrayList<>();
        for (int i = 0; i < changes.size(); i++) {
            Outcome outcome = outcomes.get(i);
            Call call = ended(Role.IMPORT, patient, start, false, outcome.error());
            recorder.add(new Write(changes.get(i), call, outcome.version(), call.ok() ? outcome.existed() : null));
            if (!call.ok()) {
                failed.add(changes.get(i));
            }
        }
        return failed;
    }

    /** Asks for a layout and waits a while for it. Importing is safe whether or not it is made. */
    void layOut(List<Change> sample, long items) {
        AtomicBoolean asked = new AtomicBoolean();
        Tasks.within(LAYOUT_PATIENCE, () -> {
            try {
                boolean done = asked.get() ? patient.client().isLaidOut() : patient.layOut(sample, items);
                asked.set(true);
                return done;
            } catch (MeanderException e) {
                return false;
            }
        });
    }

    private Door anyDoor(RandomGenerator random) {
        return http != null && random.nextDouble() < HTTP_SHARE ? http : hasty.get(random.nextInt(hasty.size()));
    }

    private Write write(Change change, Role role, Door door) {
        long start = recorder.now();
        // The earlier a write is known to have ended, the more reads must show it.
        CompletableFuture<Long> end = new CompletableFuture<>();
        Write write;
        try {
            Saved saved = door.write(change, () -> end.complete(recorder.now()));
            Call call = ended(role, door, start, end.getNow(recorder.now()), true, null);
            write = new Write(change, call, saved.version(), saved.existed());
        } catch (MeanderException e) {
            write = new Write(change, ended(role, door, start, end.getNow(recorder.now()), true, e), 0, null);
        }
        recorder.add(write);
        return write;
    }

    private Seen read(Query query, Role role, Door door) {
        long start = recorder.now();
        Rows answer = new Rows(List.of(), 0, null);
        // Any larger search may come in parts, each with a timeout of its own.
        boolean bounded = query.kind() == Kind.GET || role == Role.PROBE;
        Call call;
        try {
            answer = door.read(query);
            call = ended(role, door, start, bounded, null);
        } catch (MeanderException e) {
            call = ended(role, door, start, bounded, e);
        }
        int[] copies = answer.rows().stream()
                .mapToInt(row -> recorder.number(row.copy()))
                .toArray();
        double distanceError = answer.rows().stream()
                .filter(_ -> query.searches())
                .mapToDouble(row -> distanceError(query, row))
                .max()
                .orElse(0);
        Read read = new Read(query, call, copies, answer.pages(), distanceError, answer.route());
        recorder.add(read);
        return new Seen(read, answer.rows());
    }

    private static double distanceError(Query query, Door.Row row) {
        Ranking.Standing right = Objects.requireNonNullElse(query.ranking(), Ranking.by(""))
                .standing(query.centre(), row.copy().place(), Map.of());
        return Math.max(
                Math.abs(row.distance() - right.meters()),
                Math.max(right.leastAlong() - row.along(), row.along() - right.mostAlong()));
    }

    private Call ended(Role role, Door door, long start, boolean bounded, @Nullable MeanderException failure) {
        return ended(role, door, start, recorder.now(), bounded, failure);
    }

    private static Call ended(
            Role role, Door door, long start, long end, boolean bounded, @Nullable MeanderException failure) {
        return new Call(
                role,
                door instanceof HttpDoor,
                start,
                end,
                bounded ? door.timeout().toNanos() : 0,
                failure == null ? Event.OK : failure.code().label(),
                failure == null ? "" : String.valueOf(failure.getMessage()));
    }

    @Override
    public void close() {
        hasty.forEach(Door::close);
        patient.close();
        if (http != null) {
            http.close();
        }
    }
}
