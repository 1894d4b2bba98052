package dev.meander.server.recovery;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.Wire;
import dev.meander.protocol.WriteRecord;
import dev.meander.protocol.WriteRecords;
import dev.meander.server.home.state.HomeRow;
import dev.meander.server.home.state.KeySegment;
import dev.meander.storage.Disk;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.ReplicaRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** One page of the items that a partial home leaves out (see {@link Rebuild}), and that this copy of it puts on lost ground. */
final class HomeTraces implements Disk.RowReader {
    private static final int PAGE_ITEMS = 2000;

    private final Span keys;
    private final SpanSet ground;
    private final SpanSet badBlocks;
    private final Set<ByteString> written;
    private final NavigableMap<Key, Map<ItemName, Long>> found = new TreeMap<>();
    private Key end;

    HomeTraces(RecoveryRequest.Borrow request, Span keys, ReplicaRecord home, Tail tail) {
        this.keys = keys;
        this.end = keys.end();
        this.ground = new SpanSet(Lists.transform(request.getGroundList(), Wire::span));
        this.badBlocks = new SpanSet(Lists.transform(request.getBadBlocksList(), Wire::span));
        this.written = tail.names();
        addArrivals(home.getMeta().getPendingList());
        for (Command command : tail.commands()) {
            HomeBatch batch = command.getHome();
            for (WriteRecord write : WriteRecords.of(batch)) {
                if (write.change().arrives() && !write.change().keepsPosition()) {
                    add(write.name(), write.change().cell(), batch.getClock());
                }
            }
            ByteString items = batch.getInsert().getItems();
            if (!items.isEmpty()) {
                addArrivals(List.of(
                        PackedItems.change(items, PackedItems.names(items).size(), batch.getClock())));
            }
        }
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        if (KeySegment.isSegment(name)) {
            return;
        }
        HomeRow row = HomeRow.decode(ByteBuffer.wrap(value));
        ItemName item = new ItemName(name);
        if (row.exists() && (badBlocks.contains(key) || written.contains(item.toWire()))) {
            add(item, row.cell(), row.version());
        }
    }

    @Override
    public boolean salvages() {
        return true;
    }

    RecoveryReply.Builder page() {
        RecoveryReply.Builder page = RecoveryReply.newBuilder().setNext(Wire.of(end));
        found.values()
                .forEach(items -> items.forEach((name, version) ->
                        page.addFoundBuilder().setName(name.toWire()).setVersion(version)));
        return page;
    }

    private void addArrivals(List<Change> changes) {
        PackedItems.unpack(changes).stream()
                .filter(Change::getArrive)
                .forEach(change -> add(ItemName.of(change.getName()), change.getCell(), change.getVersion()));
    }

    private void add(ItemName name, long cell, long version) {
        if (keys.contains(name.homeKey()) && name.homeKey().isBefore(end) && ground.contains(name.groundKey(cell))) {
            found.computeIfAbsent(name.homeKey(), _ -> new TreeMap<>()).merge(name, version, Math::max);
            if (found.size() > PAGE_ITEMS) {
                end = found.pollLastEntry().getKey();
            }
        }
    }
}
