package dev.meander.check.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.check.history.Cells;
import dev.meander.check.history.Change;
import dev.meander.check.history.Change.Extras;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Crossing;
import dev.meander.check.history.Event.Given;
import dev.meander.check.history.Event.Route;
import dev.meander.check.history.Place;
import dev.meander.check.history.Polygon;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.history.Ranking;
import dev.meander.check.history.Subscription;
import dev.meander.check.history.Values;
import dev.meander.check.history.WatchTerms;
import dev.meander.check.history.Where;
import dev.meander.client.Answer;
import dev.meander.client.ChangePage;
import dev.meander.client.ErrorCode;
import dev.meander.client.Explain;
import dev.meander.client.Feed;
import dev.meander.client.Fences;
import dev.meander.client.Geometries;
import dev.meander.client.Item;
import dev.meander.client.ItemChange;
import dev.meander.client.Lookup;
import dev.meander.client.LookupPage;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.RouteHit;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.WatchEvent;
import dev.meander.client.Write;
import dev.meander.geo.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Calls through the Java client. */
record JavaDoor(MeanderClient client, Duration timeout) implements Door {
    @Override
    public Saved write(Change change, Runnable onEnd) {
        try {
            String key = change.extras().key();
            Outcome outcome = client.async()
                    .write(key.isEmpty() ? request(change) : request(change).key(key))
                    .whenComplete((_, _) -> onEnd.run())
                    .join();
            return new Saved(outcome.version(), outcome.existed());
        } catch (CompletionException e) {
            throw e.getCause() instanceof MeanderException error ? error : e;
        }
    }

    @Override
    public List<Copy> containing(String layer, Place place) {
        return client.containing(Search.point(place.lat(), place.lon()).layers(layer)).items().stream()
                .map(shape -> row(shape).copy())
                .toList();
    }

    @Override
    public List<Copy> lookUp(String layer, Where where, int limit) {
        Lookup lookup = Lookup.in(layer).where(where.toString()).limit(limit);
        List<Copy> copies = new ArrayList<>();
        String after = null;
        int pages = 0;
        do {
            LookupPage page = client.lookUp(lookup.after(after));
            page.items().forEach(item -> copies.add(row(item).copy()));
            after = page.next().orElse(null);
        } while (after != null && ++pages < MAX_PAGES);
        return copies;
    }

    void index(String layer, String field, boolean wanted) {
        if (wanted) {
            client.createIndex(layer, field);
        } else {
            client.dropIndex(layer, field);
        }
    }

    /** The same as the ids that rule a write out. That needs an item which never exists, and so saves nothing. */
    List<String> inTheWay(String layer, Place place) {
        try {
            client.write(Write.put(layer, "nobody", place.lat(), place.lon(), new byte[0])
                    .ifPresent()
                    .outside(layer));
            throw new IllegalStateException("a put that needs its item has made one");
        } catch (MeanderException e) {
            if (e.code() != ErrorCode.CONFLICT) {
                throw e;
            }
            return e.zones().stream().map(id -> layer + "/" + id).toList();
        }
    }

    List<Outcome> batch(List<Change> changes) {
        return client.async()
                .load(changes.stream().map(JavaDoor::request).toList())
                .exceptionally(thrown -> Collections.nCopies(
                        changes.size(), new Outcome(0, false, (MeanderException) thrown.getCause())))
                .join();
    }

    /** Whether the layout is already made. */
    boolean layOut(List<Change> sample, long items) {
        double bytes = sample.stream()
                .mapToInt(change -> (change.item() + change.value()).getBytes(UTF_8).length)
                .average()
                .orElse(0);
        return client.layOut(sample.stream().map(JavaDoor::request).toList(), items, (long) (items * bytes));
    }

    @Override
    public Map<String, Long> layers() {
        return client.layers();
    }

    @Override
    public void drop(String layer) {
        client.dropLayer(layer);
    }

    @Override
    public long count(Query query) {
        return query.kind() == Kind.EXPORT ? client.count(query.layers().getFirst()) : client.count(search(query));
    }

    @Override
    public Page changes(Subscription terms, @Nullable String cursor, int limit, Duration wait) {
        Feed feed = terms.layers().isEmpty() ? Feed.ofAllLayers() : Feed.of(terms.layers());
        Place centre = terms.centre();
        feed = centre == null ? feed : feed.inCircle(centre.lat(), centre.lon(), terms.radius());
        feed = cursor != null ? feed.after(cursor) : terms.snapshot() ? feed.fromSnapshot() : feed;
        ChangePage page = client.changes(
                feed.slice(terms.slice(), terms.slices()).limit(limit).waitUpTo(wait));
        return new Page(page.changes().stream().map(JavaDoor::given).toList(), page.cursor(), page.more());
    }

    @Override
    public void watch(WatchTerms terms, @Nullable String cursor, Listener listener) {
        Watch watch = terms.fences().isEmpty()
                ? Watch.of(search(terms.search()))
                : Watch.of(fences(terms.fences()), terms.search().layers());
        client.watch(
                cursor == null ? watch : watch.after(cursor),
                page -> page.events().stream().allMatch(event -> listener.told(crossing(event), event.cursor()))
                        && listener.told(null, page.cursor()));
    }

    private static Fences fences(List<Query> shapes) {
        Fences.Builder fences = Fences.builder();
        for (int i = 0; i < shapes.size(); i++) {
            Query shape = shapes.get(i);
            if (shape.polygon() == null) {
                fences.circle("" + i, shape.centre().lat(), shape.centre().lon(), shape.radius());
            } else {
                fences.polygons(
                        "" + i, List.of(shape.polygon().closed(place -> new Position(place.lat(), place.lon()))));
            }
        }
        return fences.build();
    }

    private static Crossing crossing(WatchEvent event) {
        Copy copy = event.item() == null ? null : row(event.item()).copy();
        return event.type() == WatchEvent.Type.READY
                ? Crossing.READY
                : new Crossing(
                        event.type().label(),
                        event.fence() == null ? 0 : Integer.parseInt(event.fence()),
                        new Given(event.cause().label(), event.layer() + "/" + event.id(), event.version(), copy));
    }

    private static Given given(ItemChange change) {
        String name = change.id().isEmpty() ? change.layer() : change.layer() + "/" + change.id();
        Item item = change.item();
        return new Given(
                change.op().label(),
                name,
                change.version(),
                item == null ? null : row(item).copy());
    }

    private static Write request(Change change) {
        String layer = Query.layerOf(change.item());
        String id = Query.idOf(change.item());
        Place place = change.place();
        Extras extras = change.extras();
        byte[] value = Values.expand(change.value()).getBytes(UTF_8);
        Write write;
        if (extras.patch()) {
            write = Write.patch(layer, id);
            write = place == null ? write : write.at(place.lat(), place.lon());
            write = value.length == 0 ? write : write.value(value);
        } else {
            write = place == null ? Write.delete(layer, id) : Write.put(layer, id, place.lat(), place.lon(), value);
        }
        write = extras.sentFields().isEmpty() ? write : write.fields(extras.sentFields());
        if (extras.outline() != null) {
            write = write.geometry(Geometries.polygon(extras.outline().closed(at -> new Position(at.lat(), at.lon()))));
        }
        write = change.unfolded() ? write.unfolded() : write;
        write = extras.ttl() == 0 ? write : write.ttlSeconds(extras.ttl());
        for (Where where : extras.where()) {
            write = write.where(where.toString());
        }
        return switch (change.condition()) {
            case NONE -> write;
            case ABSENT -> write.ifAbsent();
            case PRESENT -> write.ifPresent();
            case VERSION -> write.ifVersion(change.ifVersion());
        };
    }

    private static Search search(Query query) {
        Place centre = query.centre();
        Polygon polygon = query.polygon();
        Search search = polygon == null
                ? Search.circle(centre.lat(), centre.lon(), query.radius())
                : Search.polygon(polygon.closed(place -> new Position(place.lat(), place.lon())))
                        .from(centre.lat(), centre.lon());
        Ranking ranking = query.ranking();
        if (ranking != null && ranking.hasRoute()) {
            search = Search.along(
                    ranking.route().stream()
                            .map(place -> new Position(place.lat(), place.lon()))
                            .toList(),
                    ranking.meters());
        }
        search = ranking == null || ranking.order().isEmpty() ? search : search.orderBy(ranking.order());
        search = query.layers().isEmpty() ? search : search.layers(query.layers());
        for (Where where : query.where()) {
            search = search.where(where.toString());
        }
        return query.bare() ? search.withoutValues() : search;
    }

    @Override
    public Rows read(Query query) {
        Search search = search(query);
        List<Answer> pages = new ArrayList<>();
        List<Row> rows = new ArrayList<>();
        switch (query.kind()) {
            case CIRCLE -> pages.add(client.search(search));
            case SORTED -> pages.add(client.search(search.sorted()));
            case NEAREST -> pages.add(client.search(search.nearest(query.limit())));
            case STREAM -> client.stream(search, pages::add);
            case PAGED -> {
                Search first = search.nearest(query.limit());
                Optional<Search> next = Optional.of(first);
                while (next.isPresent() && pages.size() < MAX_PAGES) {
                    pages.add(client.search(next.get()));
                    next = pages.getLast().next().map(first::after);
                }
            }
            case GET ->
                client.get(Query.layerOf(query.item()), Query.idOf(query.item()))
                        .ifPresent(item -> rows.add(row(item)));
            case EXPORT, BACKUP -> client.export(query.layers(), page -> page.forEach(item -> rows.add(row(item))));
        }
        for (Answer page : pages) {
            for (RouteHit hit : page.routeHits()) {
                double along = Double.isNaN(hit.alongMeters()) ? 0 : hit.alongMeters();
                rows.add(new Row(row(hit.item()).copy(), hit.distanceMeters(), along));
            }
        }
        return new Rows(
                rows,
                pages.size(),
                pages.isEmpty() ? null : route(pages.getLast().explain()));
    }

    private static Row row(Item item) {
        Copy copy = new Copy(
                0,
                item.layer() + "/" + item.id(),
                new Place(item.lat(), item.lon()),
                Values.shorten(item.text()),
                item.version(),
                item.fields(),
                item.timeLeft() != null);
        return new Row(copy, 0, 0);
    }

    private static Route route(Explain explain) {
        List<Cells> covering = explain.covering().stream()
                .map(span -> Cells.ofSpan(
                        span.start().cell(), span.end().cell(), span.end().hash()))
                .toList();
        return new Route(explain.servers(), covering, explain.chases());
    }

    @Override
    public void close() {
        client.close();
    }
}
