package dev.meander.client.internal.read;

import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.ReadResult;
import dev.meander.client.Shapes;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.rows.Chunk;
import dev.meander.geo.Geometry;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Finds the shapes that contain a point. The range of that point knows all but their outlines and any large values, which are then got
 * by name. A shape that has changed by then is judged again, as it now is.
 */
public final class ShapeSearch {
    private final Scope scope;
    private final SearchSpec search;
    private final boolean withGeometry;
    private final Consumer<Shapes> onFound;
    private final Trace trace = new Trace();
    private final SortedMap<ItemName, Item> found = new TreeMap<>(ShapeSearch::compare);

    public ShapeSearch(Scope scope, SearchSpec point, boolean withGeometry, Consumer<Shapes> onFound) {
        this.scope = scope;
        this.search = point.containing();
        this.withGeometry = withGeometry;
        this.onFound = onFound;
    }

    public void start() {
        PlainSearch.run(scope, search, trace, this::take, this::query);
    }

    private Query query() {
        CollectedRows results = new CollectedRows(scope, search.area);
        Query query = new Query(scope, trace, search, results, () -> take(results.all));
        // The covering of a point may reach over a border, but only one range has its shapes.
        Key key = new Key(search.centre.cell(), 0);
        query.ground.close(new Span(Key.FIRST, key));
        query.ground.close(new Span(key.next(), Key.FIRST_HOME));
        return query;
    }

    private void take(List<Chunk> chunks) {
        List<ItemName> partial = new ArrayList<>();
        long nowMillis = scope.cluster.peers.timeMillis();
        for (Chunk chunk : chunks) {
            for (RowGroup rows = chunk.rows(); rows.next(); ) {
                ItemName name = ItemName.of(chunk.layerBytes(), Rows.id(chunk.bytes, rows.headAt()));
                byte[] row = rows.row();
                found.put(name, Item.ofStored(name, row, nowMillis));
                if (withGeometry || (search.values && Outlines.length(row) != 0)) {
                    partial.add(name);
                }
            }
        }
        if (partial.isEmpty()) {
            finish();
        } else {
            new MultiGet(scope, partial, true, item -> item, items -> complete(partial, items)).start();
        }
    }

    private void complete(List<ItemName> names, List<ReadResult<Optional<Item>>> items) {
        for (int i = 0; i < names.size(); i++) {
            MeanderException error = items.get(i).error();
            if (error != null) {
                scope.fail(error);
                return;
            }
            Optional<Item> now = items.get(i).get();
            found.computeIfPresent(
                    names.get(i),
                    (name, seen) -> now.filter(item -> item.version() == seen.version() || matches(item))
                            .map(item -> withGeometry ? item : item.withoutGeometry())
                            .orElse(null));
        }
        finish();
    }

    private boolean matches(Item item) {
        Geometry geometry = item.geometry();
        byte[] fields = Attributes.of(item.fields(), false);
        return geometry != null
                && search.criteria.where().matches(fields, 0, fields.length)
                && geometry.toPolygon().contains(search.centre.lat(), search.centre.lon());
    }

    private static int compare(ItemName one, ItemName other) {
        int byLayer = Arrays.compareUnsigned(one.bytes(), 1, one.idOffset(), other.bytes(), 1, other.idOffset());
        return byLayer != 0 ? byLayer : one.compareTo(other);
    }

    private void finish() {
        if (!scope.hasEnded()) {
            List<Item> items = new ArrayList<>(found.size());
            found.values().forEach(item -> items.add(search.trimmed(item)));
            Trace.Snapshot ran = trace.snapshot();
            onFound.accept(new Shapes(items, () -> ran.explain(search.area)));
        }
    }
}
