package dev.meander.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.meander.geo.Area;
import dev.meander.geo.Box;
import dev.meander.geo.Circle;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import dev.meander.geo.SpanSet;
import dev.meander.geo.Tile;
import dev.meander.protocol.Filter;
import dev.meander.protocol.Wire;
import dev.meander.wire.GridPart;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class GridSearchTest {
    private static final Box WORLD = new Box(-90, -180, 90, 180);

    private final Searcher searcher = new Searcher();
    private int fullPages;

    @Test
    void pagesOfCountsAddUpToBruteForce() {
        for (int seed = 0; seed < 40; seed++) {
            World world = new World(seed);
            world.churn(world.random.nextInt(1, 15_000), 0.1);
            for (int zoom = 0; zoom <= Tile.MAX_ZOOM; zoom++) {
                Position a = world.position();
                Position b = world.position();
                check(world, WORLD, zoom);
                check(world, new Box(Math.min(a.lat(), b.lat()), a.lon(), Math.max(a.lat(), b.lat()), b.lon()), zoom);
                check(
                        world,
                        new Circle(a.lat(), a.lon(), Geo.distanceMeters(a.lat(), a.lon(), b.lat(), b.lon())),
                        zoom);
                if (world.random.nextInt(8) == 0) {
                    world.ranges.split(world.someKey());
                }
            }
        }
        assertThat(fullPages).isGreaterThan(100);
    }

    private void check(World world, Area area, int zoom) {
        List<String> layers = world.random.nextBoolean() ? List.of() : List.of(world.layer());
        Filter where = world.random.nextBoolean() ? Filter.ALL : Filter.ALL.and("side=east");
        Multiset<Tile> expected = HashMultiset.create();
        world.items.values().stream()
                .filter(item -> area.contains(item.lat(), item.lon()))
                .filter(item -> layers.isEmpty() || layers.contains(item.name().layer()))
                .filter(item -> where.isEmpty() || "east".equals(item.fields().get("side")))
                .forEach(item -> expected.add(Tile.of(zoom, item.lat(), item.lon())));

        QueryRequest request = QueryRequest.newBuilder()
                .addAllLayers(layers)
                .setWhere(where.toWire())
                .setGridZoom(zoom)
                .build();
        Multiset<Tile> counted = HashMultiset.create();
        for (SpanSet open = new SpanSet(area.covering()); !open.isEmpty(); ) {
            QueryReply.Builder reply = QueryReply.newBuilder();
            searcher.search(request, area, world.ranges.ground(open.spans()), reply);
            assertThat(reply.getGridCount()).isPositive();
            fullPages += reply.getPageFull() ? 1 : 0;
            for (GridPart part : reply.getGridList()) {
                open.remove(Wire.span(part.getSpan()));
                for (int i = 0; i < part.getCountsCount(); i++) {
                    counted.add(Tile.of(zoom, part.getLats(i), part.getLons(i)), (int) part.getCounts(i));
                }
            }
        }
        assertThat(counted).isEqualTo(expected);
    }
}
