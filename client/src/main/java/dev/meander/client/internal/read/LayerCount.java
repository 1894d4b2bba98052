package dev.meander.client.internal.read;

import dev.meander.client.internal.call.Scope;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds up the homes' counts of one layer, or of each. A name has one home however its item moves. */
public final class LayerCount {
    private final Scope scope;
    private final @Nullable String layer;
    private final Consumer<SortedMap<String, Long>> onCounts;
    private final SortedMap<String, Long> counts = new TreeMap<>();

    /** Without a layer it counts all. Layers without items are left out. */
    public LayerCount(Scope scope, @Nullable String layer, Consumer<SortedMap<String, Long>> onCounts) {
        this.scope = scope;
        this.layer = layer;
        this.onCounts = onCounts;
    }

    public void start() {
        LocateRequest question = LocateRequest.newBuilder()
                .setCountLayer(layer == null ? "" : layer)
                .setCountLayers(layer == null)
                .build();
        new HomeTour(scope, question, (start, reply) -> add(reply), () -> onCounts.accept(counts))
                .onLayer((home, total) -> counts.merge(total.getLayer(), total.getCount(), Long::sum))
                .start();
    }

    private void add(LocateReply reply) {
        if (layer != null) {
            counts.merge(layer, reply.getCount(), Long::sum);
        }
    }
}
