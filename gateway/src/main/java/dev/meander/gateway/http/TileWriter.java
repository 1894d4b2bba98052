package dev.meander.gateway.http;

import com.google.protobuf.CodedOutputStream;
import dev.meander.client.GridCell;
import dev.meander.client.Item;
import dev.meander.geo.Tile;
import dev.meander.wire.VectorTile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes a vector tile that has one layer of points. */
final class TileWriter {
    static final String TYPE = "application/vnd.mapbox-vector-tile";

    private static final int VERSION = 2;
    private static final int EXTENT = 4096;
    private static final int POINT = 1;
    private static final int MOVE_TO_ONE_POINT = 9;
    private static final String ID = "id";
    private static final String COUNT = "count";

    private final Tile tile;
    private final VectorTile.Layer.Builder layer;
    private final Map<String, Integer> keys = new LinkedHashMap<>();
    private final Map<Object, Integer> values = new LinkedHashMap<>();

    private TileWriter(Tile tile, String name) {
        this.tile = tile;
        this.layer = VectorTile.Layer.newBuilder()
                .setVersion(VERSION)
                .setExtent(EXTENT)
                .setName(name);
    }

    static byte[] ofCells(Tile tile, String layer, List<GridCell> cells) {
        TileWriter writer = new TileWriter(tile, layer);
        cells.forEach(cell -> writer.add(cell.lat(), cell.lon(), Map.of(COUNT, cell.count())));
        return writer.finish();
    }

    /** Leaves out those of other tiles. */
    static byte[] ofItems(Tile tile, String layer, List<Item> items) {
        TileWriter writer = new TileWriter(tile, layer);
        for (Item item : items) {
            if (tile.equals(Tile.of(tile.zoom(), item.lat(), item.lon()))) {
                Map<String, Object> properties = new LinkedHashMap<>(Map.of(ID, item.id()));
                item.fields()
                        .forEach((name, value) ->
                                properties.put(name.equals(ID) || name.equals(COUNT) ? "fields." + name : name, value));
                writer.add(item.lat(), item.lon(), properties);
            }
        }
        return writer.finish();
    }

    private void add(double lat, double lon, Map<String, Object> properties) {
        VectorTile.Feature.Builder feature = VectorTile.Feature.newBuilder()
                .setType(POINT)
                .addGeometry(MOVE_TO_ONE_POINT)
                .addGeometry(coordinate(tile.across(lon)))
                .addGeometry(coordinate(tile.down(lat)));
        properties.forEach((key, value) -> feature.addTags(keys.computeIfAbsent(key, _ -> keys.size()))
                .addTags(values.computeIfAbsent(value, _ -> values.size())));
        layer.addFeatures(feature);
    }

    private byte[] finish() {
        VectorTile.Builder whole = VectorTile.newBuilder();
        if (layer.getFeaturesCount() > 0) {
            values.keySet().forEach(value -> layer.addValues(valueOf(value)));
            whole.addLayers(layer.addAllKeys(keys.keySet()));
        }
        return whole.build().toByteArray();
    }

    /** Renderers leave a point on the far edge to the next tile. */
    private static int coordinate(double share) {
        return CodedOutputStream.encodeZigZag32(Math.clamp(Math.round(share * EXTENT), 0, EXTENT - 1));
    }

    private static VectorTile.Value.Builder valueOf(Object value) {
        VectorTile.Value.Builder wire = VectorTile.Value.newBuilder();
        return switch (value) {
            case Long whole -> whole < 0 ? wire.setNegative(whole) : wire.setWhole(whole);
            case Double number -> wire.setNumber(number);
            case Boolean flag -> wire.setFlag(flag);
            default -> wire.setText((String) value);
        };
    }
}
