package dev.meander.check.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.check.history.Cells;
import dev.meander.check.history.Change;
import dev.meander.check.history.Event.Copy;
import dev.meander.check.history.Event.Route;
import dev.meander.check.history.Place;
import dev.meander.check.history.Query;
import dev.meander.check.history.Query.Kind;
import dev.meander.check.history.Values;
import dev.meander.client.Answer;
import dev.meander.client.Explain;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.client.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Calls through the Java client. */
record JavaDoor(MeanderClient client, Duration timeout) implements Door {
    @Override
    public Saved write(Change change) {
        Outcome outcome = client.write(request(change));
        return new Saved(outcome.version(), outcome.existed());
    }

    List<Outcome> batch(List<Change> changes) {
        return client.batch(changes.stream().map(JavaDoor::request).toList());
    }

    /** Whether the layout is already made. */
    boolean layOut(List<Change> sample, long items) {
        double bytes = sample.stream()
                .mapToInt(change -> (change.item() + change.value()).getBytes(UTF_8).length)
                .average()
                .orElse(0);
        return client.layOut(sample.stream().map(JavaDoor::request).toList(), items, (long) (items * bytes));
    }

    long count(Query query) {
        return query.kind() == Kind.EXPORT ? client.count(query.layers().getFirst()) : client.count(search(query));
    }

    private static Write request(Change change) {
        String layer = Query.layerOf(change.item());
        String id = Query.idOf(change.item());
        Place place = change.place();
        Write write = place == null
                ? Write.delete(layer, id)
                : Write.put(
                        layer,
                        id,
                        place.lat(),
                        place.lon(),
                        Values.expand(change.value()).getBytes(UTF_8));
        return switch (change.condition()) {
            case NONE -> write;
            case ABSENT -> write.ifAbsent();
            case PRESENT -> write.ifPresent();
            case VERSION -> write.ifVersion(change.ifVersion());
        };
    }

    private static Search search(Query query) {
        Search search = Search.circle(query.centre().lat(), query.centre().lon(), query.radius())
                .layers(query.layers());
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
            case PAGED -> throw new UnsupportedOperationException();
            case GET ->
                client.get(Query.layerOf(query.item()), Query.idOf(query.item()))
                        .ifPresent(item -> rows.add(row(item, 0)));
            case EXPORT -> client.export(query.layers(), page -> page.forEach(item -> rows.add(row(item, 0))));
        }
        pages.forEach(page -> page.hits().forEach(hit -> rows.add(row(hit.item(), hit.distanceMeters()))));
        return new Rows(
                rows,
                pages.size(),
                pages.isEmpty() ? null : route(pages.getLast().explain()));
    }

    private static Row row(Item item, double distance) {
        Copy copy = new Copy(
                0,
                item.layer() + "/" + item.id(),
                new Place(item.lat(), item.lon()),
                Values.shorten(item.text()),
                item.version(),
                Map.of(),
                false);
        return new Row(copy, distance);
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
