package dev.meander.server.recovery;

import com.google.common.collect.Maps;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.WriteRecords;
import dev.meander.server.home.state.HomeRow;
import dev.meander.server.home.state.LayerCuts;
import dev.meander.storage.Disk;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Evidence;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.ReplicaRecord;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds out where some items are and which are deleted, by what can be read of a copy of their home. Deleted are those that
 * a drop has cut, and those whose version it has given out and that neither its rows nor its log have, unless a bad block
 * may hold their row.
 */
final class HomeDeletionCheck implements Disk.RowReader {
    private final Set<ItemName> asked = new HashSet<>();
    private final Map<ItemName, HomeRow> rows = new HashMap<>();
    private final SpanSet skipped = new SpanSet();

    private final List<Place> items;

    private HomeDeletionCheck(List<Place> items) {
        this.items = items;
        items.forEach(item -> asked.add(ItemName.of(item.getName())));
    }

    /** For a sound copy. The span must have all the items' home keys. */
    static void run(Rebuild home, Span span, List<Place> items, Consumer<RecoveryReply.Builder> done) {
        HomeDeletionCheck deletionCheck = new HomeDeletionCheck(items);
        home.read(
                span,
                deletionCheck,
                () -> false,
                () -> done.accept(deletionCheck.answer(home.meta(0).build(), Set.of())));
    }

    /** For any copy. Its log is not applied, since without some rows that could give items other versions. */
    static void run(
            CopySource copySource,
            ReplicaRecord home,
            List<Place> items,
            Consumer<RecoveryReply.Builder> done,
            Consumer<String> failed) {
        HomeDeletionCheck deletionCheck = new HomeDeletionCheck(items);
        copySource.read(
                home,
                deletionCheck,
                () -> done.accept(deletionCheck.answer(home.getMeta(), written(copySource, home))),
                failed);
    }

    /** The items that its log may put. */
    private static Set<ItemName> written(CopySource copySource, ReplicaRecord home) {
        Set<ItemName> written = new HashSet<>();
        for (Command command : new Tail(home, copySource::record).commands()) {
            WriteRecords.of(command.getHome()).stream()
                    .filter(write -> write.change().arrives())
                    .forEach(write -> written.add(write.name()));
            written.addAll(PackedItems.names(command.getHome().getInsert().getItems()));
            command.getHome().getMend().getRowsList().forEach(row -> written.add(ItemName.of(row.getName())));
        }
        return written;
    }

    private RecoveryReply.Builder answer(RangeMeta meta, Set<ItemName> written) {
        LayerCuts cuts = new LayerCuts(meta);
        Map<Long, Change> pending = Maps.uniqueIndex(PackedItems.unpack(meta.getPendingList()), Change::getVersion);
        RecoveryReply.Builder reply = RecoveryReply.newBuilder();
        for (Place item : items) {
            ItemName name = ItemName.of(item.getName());
            HomeRow row = rows.get(name);
            boolean listed = row != null && row.exists();
            Evidence said = row == null
                    ? null
                    : EvidencePage.ofHome(item.getName(), row, pending).build();
            boolean uncommitted = said != null && EvidenceOrder.mayBeUncommitted(said, meta.getMark());
            boolean unsure = uncommitted || written.contains(name) || skipped.contains(name.homeKey());
            if (cuts.covers(name, item.getVersion()) || (!listed && !unsure && item.getVersion() <= meta.getMark())) {
                reply.addGone(item);
                continue;
            }
            if (said != null && !uncommitted) {
                reply.addEvidence(said);
            }
            if (unsure) {
                reply.addUnsure(item);
            }
        }
        return reply;
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        ItemName item = new ItemName(name);
        if (asked.contains(item)) {
            rows.put(item, HomeRow.decode(ByteBuffer.wrap(value)));
        }
    }

    @Override
    public boolean salvages() {
        return true;
    }

    @Override
    public void skipped(Span keys) {
        skipped.add(keys);
    }
}
