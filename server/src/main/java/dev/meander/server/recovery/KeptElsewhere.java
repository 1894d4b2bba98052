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
import dev.meander.server.base.Services;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.ground.KeptRows;
import dev.meander.server.ground.StepService;
import dev.meander.wire.Change;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Adds to a {@link Rebuild} the {@link KeptRows} that its copy lacks, from the disks of the new range's voters. The
 * range's first copy will erase all that those have at its keys. A voter that has missed the move gives the item's
 * own row instead. Rows are fetched a page at a time, since they need not fit in memory.
 */
final class KeptElsewhere {
    /** Each costs a voter one read. */
    private static final int KEYS_PER_SEARCH = 1000;

    private static final long SEARCH_NANOS = 30_000_000_000L;

    private final Services services;
    private final BiConsumer<RecoveryRequest, Consumer<Message.Builder>> self;
    private final Rebuild rebuild;
    private final RangeDescriptor range;
    private final Consumer<String> failed;
    private final NavigableMap<Key, List<Place>> lacking;
    private final RowTable fetched = new RowTable();

    /** Every voter has been searched up to here. */
    private Key searched;

    /** @param self serves a request on this server */
    KeptElsewhere(
            Services services,
            BiConsumer<RecoveryRequest, Consumer<Message.Builder>> self,
            Rebuild rebuild,
            RangeDescriptor range,
            Consumer<String> failed) {
        this.services = services;
        this.self = self;
        this.rebuild = rebuild;
        this.range = range;
        this.failed = failed;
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
        Iterator<Long> voters =
                Lists.transform(range.getMembers().getVotersList(), Ids::nodeOf).iterator();
        askEach(voters, request.build(), byName, done);
    }

    private void askEach(Iterator<Long> voters, RecoveryRequest request, Map<ByteString, Place> notes, Runnable done) {
        if (!voters.hasNext()) {
            done.run();
            return;
        }
        long voter = voters.next();
        Consumer<Message> take = reply -> {
            if (reply.hasFailure()) {
                failed.accept("it cannot search the disk of " + services.nameOf(voter) + ": "
                        + reply.getFailure().getMessage());
                return;
            }
            RecoveryReply page = reply.getRecoveryReply();
            page.getFoundList().forEach(row -> add(row, requireNonNull(notes.get(row.getName()))));
            if (page.getNextFolder().equals(SetAsideSearch.DISK_IN_USE)) {
                searched = Key.min(searched, Wire.key(page.getNext()));
            }
            askEach(voters, request, notes, done);
        };
        String address = services.addressOf(voter);
        if (voter == services.node()) {
            self.accept(request, reply -> take.accept(reply.build()));
        } else if (address == null) {
            // The seat of a disk that is gone.
            askEach(voters, request, notes, done);
        } else {
            services.calls().call(address, Message.newBuilder().setRecovery(request), SEARCH_NANOS, take);
        }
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
