package dev.meander.client.internal.write;

import dev.meander.client.internal.call.Checks;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.Wire;
import dev.meander.wire.LayoutRequest;
import java.util.List;

/** Describes a bulk import to the cluster. */
public final class Layout {
    private static final int MAX_SAMPLE = 200_000;

    private Layout() {}

    public static LayoutRequest request(List<WriteSpec> sample, long items, long bytes) {
        if (items < 0 || bytes < 0) {
            throw Checks.invalid("the numbers of items and bytes must not be negative");
        }
        LayoutRequest.Builder request =
                LayoutRequest.newBuilder().setItems(items).setBytes(bytes);
        long[] cells = sample.stream()
                .filter(write -> !write.delete)
                .mapToLong(write -> Geo.cell(write.lat, write.lon))
                .sorted()
                .toArray();
        // Thinned after sorting, a large sample keeps its precision: the keys that are sent are its quantiles.
        int count = Math.min(MAX_SAMPLE, cells.length);
        for (int i = 0; i < count; i++) {
            request.addSample(Wire.of(new Key(cells[(int) ((long) i * cells.length / count)], 0)));
        }
        return request.build();
    }
}
