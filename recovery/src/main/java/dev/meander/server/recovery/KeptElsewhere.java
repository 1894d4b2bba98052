package dev.meander.server.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.ground.KeptRows;
import dev.meander.server.ground.StepService;
import dev.meander.wire.Change;
import dev.meander.wire.Place;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RecoveryRequest;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BiConsumer;

/**
 * Adds to a {@link Rebuild} the {@link KeptRows} that its copy lacks, from the disks of the new range's voters. The
 * range's first copy will erase all that those have at its keys. A voter that has missed the move gives the item's
 * own row instead. Rows are fetched a page at a time, since they need not fit in memory.
 */
final class KeptElsewhere {
    /** Each costs a voter one read. */
    private static final int KEYS_PER_SEARCH = 1000;

    private final OtherDisks disks;
    private final Rebuild rebuild;
    private final RangeDescriptor range;
    private final NavigableMap<Key, List<Place>> lacking;
    private final RowTable fetched = new RowTable();

    /** Every voter has been searched up to here. */
    private Key searched;

    KeptElsewhere(OtherDisks disks, Rebuild rebuild, RangeDescriptor range) {
        this.disks = disks;
        this.rebuild = rebuild;
        this.range = range;
        this.lacking = rebuild.notesWithoutRows(Wire.span(range));
        this.searched = Wire.span(range).start();
    }

    /** As {@link Rebuild#page}. The first call is for all keys of the range, and each later one for those that are left. */
    void page(Span keys, BiConsumer<RowTable, Span> done) {
        if (!keys.start().isBefore(searched)) {
            search(keys, () -> page(keys, done));
            return;
        }
        rebuild.page(new Span(keys.start(), searched), (rows, rest) -> {
            fetched.copyOf(new Span(keys.start(), rest.start())).passAll(rows::putRow);
            done.accept(rows, new Span(rest.start(), keys.end()));
        });
    }

    private void search(Span keys, Runnable done) {
        fetched.deleteRows(Span.GROUND);
        searched = requireNonNull(Iterables.get(lacking.tailMap(keys.start()).keySet(), KEYS_PER_SEARCH, keys.end()));
        List<Place> notes = lacking.subMap(keys.start(), searched).values().stream()
                .flatMap(List::stream)
                .toList();
        if (notes.isEmpty()) {
            done.run();
            return;
        }
        RecoveryRequest.Builder request = RecoveryRequest.newBuilder().setKey(Wire.of(keys.start()));
        request.getSearchBuilder()
                .setFolder(SetAsideSearch.DISK_IN_USE)
                .addAllNotes(notes)
                .addAllNames(Lists.transform(notes, Place::getName));
        Map<ByteString, Place> byName = Maps.uniqueIndex(notes, Place::getName);
        Iterator<Long> voters = range.getMembers().getVotersList().stream()
                .map(Ids::nodeOf)
                // The third seat may be that of a disk which is gone.
                .filter(node -> !disks.isGone(node))
                .iterator();
        askEach(voters, request, byName, done);
    }

    private void askEach(
            Iterator<Long> voters, RecoveryRequest.Builder request, Map<ByteString, Place> notes, Runnable done) {
        if (!voters.hasNext()) {
            done.run();
            return;
        }
        disks.read(voters.next(), request, page -> {
            page.getFoundList().forEach(row -> add(row, requireNonNull(notes.get(row.getName()))));
            if (page.getNextFolder().equals(SetAsideSearch.DISK_IN_USE)) {
                searched = Key.min(searched, Wire.key(page.getNext()));
            }
            askEach(voters, request, notes, done);
        });
    }

    private void add(Change found, Place note) {
        if (found.getCell() == note.getCell() && found.getVersion() < note.getVersion()) {
            ItemName name = ItemName.of(found.getName());
            Key key = StepService.keyOf(found);
            byte[] rowName = KeptRows.rowName(name, note.getVersion());
            fetched.putRow(key, rowName, LentRows.newer(GroundRows.of(name, found), fetched.take(key, rowName)));
        }
    }
}
