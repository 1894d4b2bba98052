package dev.meander.sim.load;

import static java.util.Objects.requireNonNull;

import dev.meander.client.Answer;
import dev.meander.client.AsyncClient;
import dev.meander.client.ChangePage;
import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.Feed;
import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.client.ItemKey;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Pages;
import dev.meander.client.ReadResult;
import dev.meander.client.RequestSource;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Position;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Clause;
import dev.meander.sim.check.Details;
import dev.meander.sim.check.History;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.check.Shaping;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shipped client in a process of its own, with every call written into the history. */
public final class SimClient {
    /** A write to be made; without a place or a patch, a delete. */
    public record Edit(Name name, @Nullable Point place, int padding, Change.Condition condition, Details details) {
        public Edit(Name name, @Nullable Point place, int padding, Change.Condition condition) {
            this(name, place, padding, condition, Details.NONE);
        }

        public static Edit put(Name name, Point place) {
            return new Edit(name, place, 0, Change.Condition.NONE);
        }
    }

    /** How a read ended. It is {@code excused} if it failed, saying so, for having run nearly as long as notes last. */
    public record Result(
            List<Hit> hits,
            @Nullable MeanderException error,
            boolean excused,
            @Nullable String next) {}

    /** How a stream is consumed: the wait after each page, and the chance of stopping there. */
    public record Pace(long waitNanos, double quitting) {
        public static final Pace EAGER = new Pace(0, 0);
    }

    private static final Pattern LACKS_INDEX = Pattern.compile("needs an index|being built|cursor's index");

    public final Computer computer;
    public final SimLoop loop;
    public final AsyncClient client;
    private final World world;
    private final History history;
    private final long retentionNanos;
    private int running;
    private Consumer<MeanderException> onFailure = error -> {};

    public SimClient(
            World world,
            SimNetwork network,
            Computer computer,
            ClientOptions options,
            History history,
            long retentionNanos) {
        this.retentionNanos = retentionNanos;
        this.world = world;
        this.history = history;
        this.computer = computer;
        this.loop = new SimLoop(computer);
        this.client = AsyncClient.on(loop, network.attach(loop), options);
    }

    /** Calls that have not ended. */
    public int running() {
        return running;
    }

    /** Is told of every failed call, but for conflicts, calls that have outlasted the retention time, and writes that a long drop refuses. */
    public void onFailure(Consumer<MeanderException> onFailure) {
        this.onFailure = onFailure;
    }

    public void write(List<Edit> edits, Consumer<List<Outcome>> done) {
        write(
                edits,
                writes ->
                        writes.size() == 1 ? client.write(writes.getFirst()).thenApply(List::of) : client.batch(writes),
                done);
    }

    /** Makes the edit under a request key, through any of these clients. See {@link KeyedWrite}. */
    void writeWithKey(Edit edit, List<SimClient> clients, BooleanSupplier stopped, Consumer<List<Outcome>> done) {
        long began = world.now();
        Change change = history.begin(edit.name, edit.place, edit.padding, edit.condition, edit.details, began);
        world.trace(() -> computer + " begins " + change.name + " " + change + " with a key");
        Write write = toShapedWrite(change).key(Long.toHexString(world.random().nextLong()));
        new KeyedWrite(world, clients, write, stopped, (client, outcome) -> {
                    client.record(change, outcome, began);
                    done.accept(List.of(outcome));
                })
                .start();
    }

    private record Request(long connection, long fenceNanos, long beganNanos) implements RequestSource {
        @Override
        public boolean isAbandoned() {
            return false;
        }
    }

    /** As a gateway uses it, for a request that has come just now on a connection of its own. */
    private AsyncClient asGateway() {
        long now = loop.nanos();
        return client.onBehalfOf(
                new Request(world.random().nextLong(1, Long.MAX_VALUE), now + 100 * World.MILLIS, now));
    }

    /** Outside the history, and half of the time with a fence. */
    void send(Write write, Consumer<Outcome> done) {
        begin(() -> await((world.chance(0.5) ? asGateway() : client).write(write), (outcome, error) -> {
            done.accept(outcome != null ? outcome : new Outcome(0, false, error));
            running--;
        }));
    }

    /** As an import does it. */
    public void load(List<Edit> edits, Consumer<List<Outcome>> done) {
        write(edits, client::load, done);
    }

    private void write(
            List<Edit> edits,
            Function<List<Write>, CompletableFuture<List<Outcome>>> call,
            Consumer<List<Outcome>> done) {
        begin(() -> {
            long began = world.now();
            List<Change> changes = edits.stream()
                    .map(edit -> history.begin(
                            edit.name, edit.place, edit.padding, edit.condition, edit.details, world.now()))
                    .toList();
            changes.forEach(change -> world.trace(() -> computer + " begins " + change.name + " " + change));
            List<Write> writes = changes.stream().map(SimClient::toShapedWrite).toList();
            await(call.apply(writes), (results, error) -> {
                List<Outcome> outcomes = results != null
                        ? results
                        : writes.stream()
                                .map(write -> new Outcome(0, false, error))
                                .toList();
                for (int i = 0; i < changes.size(); i++) {
                    record(changes.get(i), outcomes.get(i), began);
                }
                running--;
                done.accept(outcomes);
            });
        });
    }

    /** Drops the layer of these names, which must be all that it will ever have. */
    public void drop(List<Name> names, Runnable done) {
        begin(() -> {
            long began = world.now();
            List<Change> deletes = history.beginDrop(names, began);
            world.trace(() -> computer + " begins to drop " + names.getFirst().layer());
            await(client.dropLayer(names.getFirst().layer()), (count, error) -> {
                Change.Outcome kind = error == null
                        ? Change.Outcome.SAVED
                        : error.code() == ErrorCode.OUTCOME_UNKNOWN ? Change.Outcome.UNKNOWN : Change.Outcome.REFUSED;
                deletes.forEach(delete -> history.end(delete, kind, 0, false, world.now()));
                world.count("drop." + kind.name().toLowerCase(Locale.ROOT));
                world.trace(() -> computer + " ends the drop: " + count + " " + error);
                boolean excused =
                        String.valueOf(error).contains("longer to reach") && world.now() - began > retentionNanos;
                if (error != null && !excused) {
                    failed(error);
                }
                running--;
                done.run();
            });
        });
    }

    /** Builds an index or removes it, and says whether that has ended as asked. */
    public void index(String layer, String field, boolean wanted, Consumer<Boolean> done) {
        begin(() -> {
            world.trace(() -> computer + (wanted ? " builds " : " removes ") + layer + "." + field);
            CompletableFuture<?> call = wanted ? client.createIndex(layer, field) : client.dropIndex(layer, field);
            await(call, (_, error) -> {
                world.count(error != null ? "index.failed" : wanted ? "index.built" : "index.removed");
                world.trace(() -> computer + " has ended with " + layer + "." + field + " " + error);
                if (error != null && error.code() != ErrorCode.CONFLICT) {
                    failed(error);
                }
                running--;
                done.accept(error == null);
            });
        });
    }

    public void read(Question question, Pace pace, Consumer<Result> done) {
        begin(() -> {
            Reading reading = new Reading(question, pace, done);
            world.trace(() -> computer + " begins " + question);
            if (question.isRanked()) {
                world.count("read.ranked");
            }
            switch (question.kind()) {
                case SEARCH ->
                    reading.once(client.search(toSearch(question)), answer -> {
                        reading.next = answer.next().orElse(null);
                        return hits(answer);
                    });
                case STREAM -> reading.pages(client.stream(toSearch(question)), Answer::hits);
                case EXPORT -> reading.pages(client.export(question.layers()), SimClient::withoutDistance);
                case BY_FIELD ->
                    reading.pages(
                            new FoundPages(client, question, world.chance(0.5) ? 1000 : (int) world.between(1, 12)),
                            SimClient::withoutDistance);
                case COUNT -> await(client.count(toSearch(question)), reading::counted);
                case CONTAINING ->
                    reading.once(client.containing(toSearch(question)), shapes -> withoutDistance(shapes.items()));
                case OUTLINES ->
                    reading.once(
                            client.containingWithGeometry(toSearch(question)),
                            shapes -> withoutDistance(shapes.items()));
                case GET -> {
                    Name name = requireNonNull(question.only());
                    reading.once(
                            client.get(name.layer(), name.id()),
                            item -> withoutDistance(item.stream().toList()));
                }
            }
        });
    }

    void list(String layer, int limit, Pace pace, Runnable done) {
        world.count("read.list");
        begin(() -> new Reading(Question.export(List.of(layer)), pace, _ -> done.run())
                .pages(new ListedPages(client, layer, limit), SimClient::withoutDistance));
    }

    /** Each result is checked as a get of its own. */
    void getAll(List<Name> names, Runnable done) {
        begin(() -> {
            running += names.size() - 1;
            // They note when they begin, and the client may be paused inside the call.
            List<Reading> readings = names.stream()
                    .map(name -> new Reading(Question.get(name), Pace.EAGER, _ -> {}))
                    .toList();
            CompletableFuture<List<ReadResult<Optional<Item>>>> all = client.getAll(names.stream()
                    .map(name -> ItemKey.of(name.layer(), name.id()))
                    .toList());
            IntStream.range(0, names.size())
                    .forEach(i -> readings.get(i)
                            .once(
                                    all.thenApply(results -> results.get(i).get()),
                                    item -> withoutDistance(item.stream().toList())));
            world.count("read.many");
            await(all, (_, _) -> done.run());
        });
    }

    /** Each result is checked as a search of its own. */
    void searchAll(List<Question> questions, Runnable done) {
        begin(() -> {
            running += questions.size() - 1;
            List<Reading> readings = questions.stream()
                    .map(question -> new Reading(
                            question,
                            Pace.EAGER,
                            result -> world.count("read.among-searches", result.error() == null ? 1 : 0)))
                    .toList();
            CompletableFuture<List<ReadResult<Answer>>> all =
                    client.searchAll(questions.stream().map(SimClient::toSearch).toList());
            IntStream.range(0, questions.size())
                    .forEach(i -> readings.get(i)
                            .once(all.thenApply(results -> results.get(i).get()), this::hits));
            await(all, (_, _) -> done.run());
        });
    }

    void changes(Feed feed, BiConsumer<@Nullable ChangePage, @Nullable MeanderException> done) {
        begin(() -> await(client.changes(feed), (page, error) -> {
            running--;
            if (error != null && error.code() != ErrorCode.CURSOR_EXPIRED) {
                failed(error);
            }
            done.accept(page, error);
        }));
    }

    /** Runs the world until the write has ended. Not for use inside an event. */
    public Outcome writeNow(Edit edit) {
        return this.<List<Outcome>>now(done -> write(List.of(edit), done)).getFirst();
    }

    /** Runs the world until the read has ended. Not for use inside an event. */
    public Result readNow(Question question) {
        return now(done -> read(question, Pace.EAGER, done));
    }

    private <T> T now(Consumer<Consumer<T>> call) {
        List<T> result = new ArrayList<>();
        call.accept(result::add);
        if (!world.runUntil(() -> !result.isEmpty(), 120 * World.SECONDS)) {
            throw new Violation("liveness", "a call of " + computer + " never ended");
        }
        return result.getFirst();
    }

    private List<Hit> hits(Answer answer) {
        world.count("read.chased", answer.explain().chases());
        // One is the witness.
        world.count(
                "read.from-several-servers",
                answer.serversContacted() > 2 && answer.explain().requests() > 1 ? 1 : 0);
        return answer.hits();
    }

    private void begin(Runnable call) {
        running++;
        loop.at(world.now(), call);
    }

    private void record(Change change, Outcome outcome, long began) {
        MeanderException error = outcome.error();
        Change.Outcome kind = error == null
                ? Change.Outcome.SAVED
                : switch (error.code()) {
                    case CONFLICT, NOT_FOUND -> Change.Outcome.CONFLICT;
                    case OUTCOME_UNKNOWN -> Change.Outcome.UNKNOWN;
                    default -> Change.Outcome.REFUSED;
                };
        history.end(change, kind, error == null ? outcome.version() : 0, outcome.existed(), world.now());
        world.count("write." + kind.name().toLowerCase(Locale.ROOT));
        world.trace(() -> computer + " ends " + change.name + " " + change + " " + error);
        // Receipts last for the retention time, which some runs make shorter than a write can take amid rebalancing.
        boolean excused = kind == Change.Outcome.UNKNOWN
                && String.valueOf(error).contains("no longer remembers")
                && world.now() - began > retentionNanos;
        if (error == null || kind == Change.Outcome.CONFLICT || excused) {
            return;
        }
        failed(error);
    }

    /** Of the documented 85% of the retention, clocks that differ take a tenth, and one slow reply can take a third. */
    boolean hasOutlastedNotes(@Nullable MeanderException error, long began) {
        return String.valueOf(error).contains("for longer than") && world.now() - began > retentionNanos / 2;
    }

    void failed(MeanderException error) {
        if (!List.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.OUTCOME_UNKNOWN)
                .contains(error.code())) {
            throw new Violation("wrong error", error.code() + " for a valid call: " + error.getMessage());
        }
        onFailure.accept(error);
    }

    /** Goes on in a task of its own, since a future would swallow a failed check. */
    <T> void await(CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable MeanderException> then) {
        var _ = future.whenComplete((value, thrown) -> loop.at(world.now(), () -> {
            Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
            if (cause != null && !(cause instanceof MeanderException)) {
                throw new AssertionError("crash: a call of " + computer + " failed with " + cause, cause);
            }
            then.accept(value, (MeanderException) cause);
        }));
    }

    private final class Reading {
        final Question question;
        final Pace pace;
        final Consumer<Result> done;
        final long begin = world.now();
        final List<Hit> hits = new ArrayList<>();

        @Nullable
        String next;

        Reading(Question question, Pace pace, Consumer<Result> done) {
            this.question = question;
            this.pace = pace;
            this.done = done;
        }

        <T> void once(CompletableFuture<T> call, Function<T, List<Hit>> decode) {
            await(call, (answer, error) -> {
                if (answer != null) {
                    hits.addAll(decode.apply(answer));
                }
                end(hits.size(), error == null, error);
            });
        }

        <T> void pages(Pages<T> pages, Function<T, List<Hit>> decode) {
            await(pages.next(), (page, error) -> {
                if (page == null || page.isEmpty()) {
                    end(hits.size(), error == null, error);
                    return;
                }
                hits.addAll(decode.apply(page.get()));
                if (world.chance(pace.quitting)) {
                    pages.close();
                    end(hits.size(), false, null);
                } else {
                    loop.at(world.now() + pace.waitNanos, () -> pages(pages, decode));
                }
            });
        }

        void counted(@Nullable Long count, @Nullable MeanderException error) {
            end(count == null ? 0 : count, error == null, error);
        }

        void end(long count, boolean whole, @Nullable MeanderException error) {
            Read read = new Read(question, computer.name(), begin, world.now(), hits, count, whole);
            history.add(read);
            world.count(
                    error != null
                            ? "read.failed"
                            : "read." + question.kind().name().toLowerCase(Locale.ROOT));
            world.trace(() -> "ends " + read + " " + error);
            running--;
            boolean isQuery = question.kind() != Read.Kind.GET && question.kind() != Read.Kind.EXPORT;
            boolean excused = (isQuery && hasOutlastedNotes(error, begin))
                    || (question.kind() == Read.Kind.BY_FIELD
                            && LACKS_INDEX.matcher(String.valueOf(error)).find());
            if (error != null && !excused) {
                failed(error);
            }
            done.accept(new Result(hits, error, excused, next));
        }
    }

    private static List<Hit> withoutDistance(List<Item> items) {
        return items.stream().map(item -> new Hit(item, Double.NaN)).toList();
    }

    private static Write toShapedWrite(Change change) {
        Shaping shaping = change.details.shaping();
        Write write = toWrite(change);
        if (shaping.outline() != null || shaping.removes()) {
            write = write.geometry(
                    shaping.outline() == null ? null : shaping.outline().geometry());
        }
        for (String layer : shaping.inside()) {
            write = write.inside(layer);
        }
        for (String layer : shaping.outside()) {
            write = write.outside(layer);
        }
        return write;
    }

    private static Write toWrite(Change change) {
        Name name = change.name;
        Write write = change.isDelete() ? Write.delete(name.layer(), name.id()) : toPutOrPatch(change);
        write = change.unfolded ? write.unfolded() : write;
        for (Clause clause : change.details.where()) {
            write = clause.isComparison()
                    ? write.where(clause.field(), clause.operator(), clause.value())
                    : write.filter(clause.toString());
        }
        return switch (change.condition.kind()) {
            case NONE -> write;
            case ABSENT -> write.ifAbsent();
            case PRESENT -> write.ifPresent();
            case VERSION -> write.ifVersion(change.condition.version());
        };
    }

    private static Write toPutOrPatch(Change change) {
        Name name = change.name;
        Details.Patch patch = change.details.patch();
        Write write = patch == null
                ? Write.put(name.layer(), name.id(), 0, 0, new byte[0])
                : Write.patch(name.layer(), name.id());
        write = change.place == null ? write : write.at(change.place.lat(), change.place.lon());
        write = patch != null && patch.keepsValue() ? write : write.value(change.value());
        write = patch != null && patch.inserts() ? write.orInsert() : write;
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        change.details.fields().forEach((field, value) -> fields.put(field, value.orElse(null)));
        write = write.fields(fields);
        return change.details.ttlMillis() == 0 ? write : write.ttl(Duration.ofMillis(change.details.ttlMillis()));
    }

    static Search toSearch(Question question) {
        Search search = switch (question.area()) {
            case Area.Circle(Point centre, double meters) -> Search.circle(centre.lat(), centre.lon(), meters);
            case Area.Triangle(Point a, Point b, Point c) ->
                Search.polygon(List.of(Stream.of(a, b, c)
                        .map(corner -> new Position(corner.lat(), corner.lon()))
                        .toList()));
            case Area.Route(List<Point> vertices, double meters) ->
                Search.along(
                        vertices.stream()
                                .map(vertex -> new Position(vertex.lat(), vertex.lon()))
                                .toList(),
                        meters);
            case Area.Box box -> Search.box(box.south(), box.west(), box.north(), box.east());
        };
        search = question.layers().isEmpty() ? search : search.layers(question.layers());
        search = question.limit() > 0 ? search.nearest(question.limit()) : search;
        Read.Terms terms = question.terms();
        for (Clause clause : terms.where()) {
            search = clause.isComparison()
                    ? search.where(clause.field(), clause.operator(), clause.value())
                    : search.filter(clause.toString());
        }
        search = terms.from() == null
                ? search
                : search.from(terms.from().lat(), terms.from().lon());
        search = terms.after() == null ? search : search.after(terms.after().cursor());
        search = terms.order().isEmpty() ? search : search.orderBy(terms.order());
        search = question.sorted() ? search.sorted() : search;
        return question.values() ? search : search.withoutValues();
    }
}
