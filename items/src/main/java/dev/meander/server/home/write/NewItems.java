package dev.meander.server.home.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.RequestLimits;
import dev.meander.wire.InsertRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A client's bulk insert, checked and indexed. It is made away from the loop. */
final class NewItems {
    private static final int SAMPLE = 8;

    /** With the cells filled in. */
    final InsertRequest request;

    private final Map<ItemName, Integer> positions = new HashMap<>();
    private final List<Key> keys = new ArrayList<>();

    /** Of each item's bytes, and then the end of the last. */
    private final int[] starts;

    /** @throws IllegalArgumentException naming the rule that an item breaks */
    NewItems(InsertRequest sent) {
        ByteBuffer bytes = ByteBuffer.wrap(sent.getItems().toByteArray());
        IntStream.Builder offsets = IntStream.builder();
        for (PackedItems item = new PackedItems(sent.getItems()); item.next(); ) {
            checkArgument(keys.size() < RequestLimits.MAX_WRITES, "a bulk insert has too many items");
            checkArgument(ItemName.isWellFormed(item.name()), WriteRules.NAME_RULE);
            checkArgument(!IndexEntries.isEntry(item.name()), IndexEntries.RESERVED);
            Geo.checkPosition(item.lat(), item.lon());
            if (!item.attributes().isEmpty()) {
                ByteString fields = sent.getRestore() == 0 ? item.attributes() : KeptVersions.skip(item.attributes());
                Attributes.check(fields.toByteArray(), false);
            }
            ItemName name = ItemName.of(item.name());
            checkArgument(positions.put(name, keys.size()) == null, "a bulk insert names each item once");
            long cell = Geo.cell(item.lat(), item.lon());
            bytes.putLong(item.start(), cell);
            keys.add(name.groundKey(cell));
            offsets.add(item.start());
        }
        starts = offsets.add(bytes.limit()).build().toArray();
        request = sent.toBuilder()
                .setItems(UnsafeByteOperations.unsafeWrap(bytes.array()))
                .build();
    }

    int size() {
        return keys.size();
    }

    /** A few of its names, from anywhere in it. */
    Stream<ItemName> sample() {
        return positions.keySet().stream().limit(SAMPLE);
    }

    /** Less than 0 if it has no such item. */
    int positionOf(ItemName name) {
        return positions.getOrDefault(name, -1);
    }

    Key groundKey(int position) {
        return keys.get(position);
    }

    /** The first item after this one that the map puts in another ground range, or else {@code end}. */
    int endOfRange(int position, int end, ClusterMap map) {
        ClusterMap.Route route = map.route(keys.get(position));
        int next = position + 1;
        while (route != null && next < end && route.span().contains(keys.get(next))) {
            next++;
        }
        return next;
    }

    /** The packed step of these items, the first of which has this version. */
    ChangeRecord step(int from, int to, long version) {
        return ChangeRecord.of(
                PackedItems.change(request.getItems().substring(starts[from], starts[to]), to - from, version));
    }
}
