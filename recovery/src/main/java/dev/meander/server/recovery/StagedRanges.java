package dev.meander.server.recovery;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.Rows;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.home.state.HomeRow;
import dev.meander.server.home.state.KeySegment;
import dev.meander.server.range.lifecycle.ReplicaAdmin;
import dev.meander.storage.Changes;
import dev.meander.storage.Disk;
import dev.meander.wire.RangeMeta;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Writes what a {@link Rebuild} gives to this server's disk, where it counts for nothing until the ranges are founded. */
final class StagedRanges {
    private final ReplicaAdmin replicas;
    private final List<Span> spans;
    private final Consumer<String> failed;
    private final List<Disk.Stage> stages = new ArrayList<>();
    private final List<RangeMeta> metas = new ArrayList<>();

    /** Those that the meta of the span in progress lists. */
    private final Set<String> shapeLayers = new HashSet<>();

    StagedRanges(ReplicaAdmin replicas, List<Span> spans, Consumer<String> failed) {
        this.replicas = replicas;
        this.spans = spans;
        this.failed = failed;
    }

    /**
     * @param rebuild must be of the same spans
     * @param pages gives the rows of the span with that index
     */
    void write(Rebuild rebuild, IntFunction<KeptElsewhere> pages, Runnable durable) {
        int next = stages.size();
        if (next == spans.size()) {
            for (int i = 0; i < next; i++) {
                metas.set(
                        i,
                        rebuild.meta(i)
                                .clearItems()
                                .clearBytes()
                                .clearExpiring()
                                .mergeFrom(metas.get(i))
                                .build());
            }
            durable.run();
            return;
        }
        stages.add(replicas.stage(spans.get(next)));
        shapeLayers.clear();
        RangeMeta.Builder counts = RangeMeta.newBuilder();
        write(pages.apply(next), spans.get(next), counts, () -> {
            metas.add(counts.build());
            write(rebuild, pages, durable);
        });
    }

    List<Disk.Stage> stages() {
        return stages;
    }

    List<RangeMeta> metas() {
        return metas;
    }

    /** Unless the ranges have been founded. */
    void discard() {
        stages.forEach(Disk.Stage::discard);
    }

    void fail(String reason) {
        discard();
        failed.accept(reason);
    }

    private void full() {
        fail("its disk is too full for it to take part. Free some space there, and run this again");
    }

    private void write(KeptElsewhere pages, Span keys, RangeMeta.Builder meta, Runnable durable) {
        if (keys.isEmpty()) {
            stages.getLast().finish(durable, this::full);
            return;
        }
        pages.page(keys, (page, rest) -> {
            Changes rows = new Changes();
            page.passAll((key, name, value) -> {
                rows.putRow(key, name, value);
                count(key, name, value, meta);
            });
            stages.getLast().add(rows, () -> write(pages, rest, meta, durable), this::full);
        });
    }

    private void count(Key key, byte[] name, byte[] value, RangeMeta.Builder meta) {
        if (Span.HOMES.contains(key)) {
            HomeRow row = KeySegment.isSegment(name) ? HomeRow.ABSENT : HomeRow.decode(ByteBuffer.wrap(value));
            if (row.exists()) {
                meta.setItems(meta.getItems() + 1)
                        .setBytes(meta.getBytes() + name.length)
                        .setExpiring(meta.getExpiring() + Long.signum(row.deadline()));
            }
        } else if (GroundRows.isItem(name)) {
            meta.setItems(meta.getItems() + 1).setBytes(meta.getBytes() + value.length - Rows.HEADER_BYTES);
            String layer = Outlines.length(value) == 0 ? null : new ItemName(name).layer();
            if (layer != null && shapeLayers.add(layer)) {
                meta.getShapesBuilder().addLayers(layer);
            }
        }
    }
}
