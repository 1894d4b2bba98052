package dev.meander.server.feed;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.range.history.Block;
import dev.meander.server.range.history.HistoryLog;
import dev.meander.wire.HistoryRequest;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;

/** Which records a request wants, among those of some keys. */
final class RecordFilter {
    private final HistoryRequest request;
    private final SpanSet keys;
    private final Span homes;
    private final List<byte[]> layers;
    private final long layerBits;
    private final long maxVersion;

    RecordFilter(HistoryRequest request, SpanSet keys) {
        this.request = request;
        this.keys = keys;
        this.homes = Wire.span(request.getHomes());
        this.layers = request.getLayersList().stream().map(LayerNames::prefix).toList();
        this.layerBits = HistoryRecord.layerBits(request.getLayersList());
        this.maxVersion = request.getMaxVersion() == 0 ? Long.MAX_VALUE : request.getMaxVersion();
    }

    /** Those that may have such records, by their earliest. */
    List<Block> blocksOf(HistoryLog log) {
        return log.blocksAfter(request.getAfter()).stream()
                .filter(block -> !keys.isEmpty() && block.mayHold(layerBits, maxVersion))
                .toList();
    }

    /** Looks only at the records of its layers' bits that lie between its first key and its last. It must have keys. */
    Optional<HistoryRecord> findAny(Map<Long, NavigableMap<Key, HistoryRecord>> byLayerBit) {
        Key first = Wire.span(request.getSpansList().getFirst()).start();
        Key end = Wire.span(request.getSpansList().getLast()).end();
        return byLayerBit.entrySet().stream()
                .filter(layer -> (layer.getKey() & layerBits) != 0)
                .flatMap(layer -> layer.getValue().subMap(first, end).values().stream())
                .filter(this::wants)
                .findFirst();
    }

    boolean wants(HistoryRecord record) {
        if (record.time() <= request.getAfter()) {
            return false;
        }
        return switch (record.kind()) {
            case BREAK -> (record.layerBits() & layerBits) != 0 && keys.overlaps(record.span());
            case DROP -> hasLayer(record) && keys.overlaps(record.span());
            case DEPART, ERASE -> request.getDepartures() && wantsItem(record);
            case PUT, DELETE, EXPIRE -> wantsItem(record);
        };
    }

    private boolean wantsItem(HistoryRecord record) {
        return record.version() <= maxVersion
                && homes.contains(Key.home(record.hash()))
                && hasLayer(record)
                && keys.contains(record.key());
    }

    private boolean hasLayer(HistoryRecord record) {
        for (int i = 0; i < layers.size(); i++) {
            if (record.isOfLayer(layers.get(i))) {
                return true;
            }
        }
        return layers.isEmpty();
    }
}
