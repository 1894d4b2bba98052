package dev.meander.client.internal.write;

import dev.meander.client.internal.call.Checks;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.Wire;
import dev.meander.wire.LayoutRequest;
import java.util.List;
import java.util.stream.LongStream;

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
        int count = Math.min(MAX_SAMPLE, sample.size());
        LongStream.Builder cells = LongStream.builder();
        for (int i = 0; i < count; i++) {
            WriteSpec write = sample.get((int) ((long) i * sample.size() / count));
            if (!write.delete) {
                cells.add(Geo.cell(write.lat, write.lon));
            }
        }
        // Sorting here spares the server's event loop.
        cells.build().sorted().forEach(cell -> request.addSample(Wire.of(new Key(cell, 0))));
        return request.build();
    }
}
