package dev.meander.bench.peers;

import com.google.common.collect.Lists;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.world.Layers;
import dev.meander.bench.world.World;
import dev.meander.client.Item;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/** What a program must do itself in front of a peer. Its time is not counted, which flatters the peer. */
final class Application {
    private Application() {}

    static List<String> layers(Query query) {
        return query.layer() == null ? Layers.NAMES : List.of(query.layer());
    }

    static double meters(Query query, Item item) {
        return Geo.distanceMeters(query.centre().lat(), query.centre().lon(), item.lat(), item.lon());
    }

    /** Keeps the exact circle, and for the nearest N, sorts and cuts. */
    static List<Item> finish(Query query, double radiusMeters, List<Item> items) {
        if (query.limit() == 0) {
            return items.stream()
                    .filter(item -> meters(query, item) <= radiusMeters)
                    .toList();
        }
        record Near(double meters, Item item) {}
        return items.stream()
                .map(item -> new Near(meters(query, item), item))
                .filter(near -> near.meters <= radiusMeters)
                .sorted(Comparator.comparingDouble(Near::meters).thenComparing(near -> near.item.id()))
                .limit(query.limit())
                .map(Near::item)
                .toList();
    }

    /** All the world's items by layer and along the curve, so that neighbours are stored together. */
    static List<List<MixStore.Put>> batches(World world, int size) {
        record Keyed(String layer, long cell, long number) {}
        List<Keyed> all = LongStream.range(0, world.items())
                .parallel()
                .mapToObj(number -> {
                    Position at = world.position(number);
                    return new Keyed(world.layers().of(number), Geo.cell(at.lat(), at.lon()), number);
                })
                .sorted(Comparator.comparing(Keyed::layer).thenComparingLong(Keyed::cell))
                .toList();
        return Lists.transform(
                Lists.partition(all, size),
                batch -> batch.stream()
                        .map(keyed -> MixStore.Put.of(keyed.number, world.item(keyed.number)))
                        .toList());
    }
}
