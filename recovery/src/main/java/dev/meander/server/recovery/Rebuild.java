package dev.meander.server.recovery;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.ground.KeptRows;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.server.shape.Piece;
import dev.meander.storage.Changes;
import dev.meander.storage.Disk;
import dev.meander.wire.Command;
import dev.meander.wire.Copy;
import dev.meander.wire.Place;
import dev.meander.wire.PolicyRequest;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first state of new ranges, made from one copy: its rows with its {@link Tail} applied, cut at the wanted spans. It
 * changes nothing on any disk.
 *
 * <p>A range need not fit in memory. A first read takes only the rows that the tail may change by name: the notes, the
 * items that it names, and the names of the {@link KeptRows}. All others are read again a page at a time.
 *
 * <p>A home with a bad block is <em>partial</em>. Its tail is not applied, since without some rows that could give items other
 * versions. It keeps only the rows that are surely its last, and a mark of 0, so that no missing row passes for a delete.
 */
final class Rebuild {
    private static final int PAGE_BYTES = 2 << 20;

    /** What a {@link RowTable} takes for each. */
    private static final int ROW_BYTES = 128;

    /** Stands for the stored value of a kept row. */
    private static final byte[] AS_STORED = {};

    private final RangeState.Factory factory;
    private final CopySource copySource;
    private final LentRows lent;
    private final Consumer<String> failed;
    private final Tail tail;
    private final List<ReplicaRecord> records;
    private final List<Span> wanted;
    private final Set<ByteString> named;
    private final boolean partial;
    private final boolean drops;

    /** The version of a home's cut depends on the writes before it, so each page needs the whole tail. */
    private final boolean dropsInHome;

    private final SpanSet badBlocks = new SpanSet();

    /** What the first read has taken: before the tail with {@link #dropsInHome}, and otherwise after it. */
    private final RowTable held = new RowTable();

    /** After the tail, as the held rows alone leave them. */
    private List<RangeMeta> metas = List.of();

    /** The other items that each drop in the tail has cleared from the home that reports them, by the drop's id. */
    private final Multiset<Long> cleared = HashMultiset.create();

    private long floor = Long.MAX_VALUE;

    /** Each wanted span must lie in one of the copy's parts. */
    Rebuild(
            RangeState.Factory factory,
            CopySource copySource,
            ReplicaRecord copy,
            Copy surveyed,
            List<Span> wanted,
            LentRows lent,
            Consumer<String> failed) {
        this.factory = factory;
        this.copySource = copySource;
        this.wanted = wanted;
        this.lent = lent;
        this.failed = failed;
        this.tail = new Tail(copy, copySource::record, surveyed.getCommittedIndex());
        Span keys = Wire.span(copy.getRange());
        this.partial = Span.HOMES.overlaps(keys)
                && surveyed.getDamagedList().stream().map(Wire::span).anyMatch(keys::overlaps);
        this.records = ImmutableList.<ReplicaRecord>builder()
                .add(copy)
                .addAll(tail.absorbed())
                .build();
        this.named = tail.names();
        this.drops = !partial && tail.commands().stream().anyMatch(Command::hasDrop);
        this.dropsInHome = drops && Span.HOMES.overlaps(keys);
        records.forEach(record ->
                PackedItems.unpack(record.getMeta().getPendingList()).forEach(change -> named.add(change.getName())));
    }

    /** Before anything else. */
    void open(Consumer<Rebuild> opened) {
        List<Span> parts = tail.parts().stream().map(Wire::span).toList();
        if (!wanted.stream()
                .allMatch(span ->
                        parts.stream().anyMatch(part -> part.intersect(span).equals(span)))) {
            fail(records.getFirst(), "no longer has those keys");
            return;
        }
        load(records.iterator(), () -> {
            metas = partial
                    ? wanted.stream().map(this::ofPartialHome).toList()
                    : replayOn(dropsInHome ? held.copyOf(Span.ALL) : held).run(tail, wanted);
            opened.accept(this);
        });
    }

    /** What does not rest on its rows. Their deadlines are in its time. A layer that its tail may have protected is protected. */
    private RangeMeta ofPartialHome(Span keys) {
        RangeMeta saved = records.getFirst().getMeta();
        Stream<String> protectedSince = tail.commands().stream()
                .map(Command::getPolicy)
                .filter(policy -> policy.getChange().getProtects())
                .map(PolicyRequest::getLayer);
        return new RestoreFence(saved)
                .describe(RangeMeta.newBuilder())
                .setTime(saved.getTime())
                .addAllProtectedLayers(Stream.concat(saved.getProtectedLayersList().stream(), protectedSince)
                        .filter(layer -> keys.contains(LayerNames.homeKey(layer)))
                        .distinct()
                        .toList())
                .setPolicyRevision(saved.getPolicyRevision())
                .addAllPolicyCopies(saved.getPolicyCopiesList())
                .setIndexes(saved.getIndexes())
                .build();
    }

    /** Of the wanted span with this index, once all have been read. Its counts of items mean nothing. */
    RangeMeta.Builder meta(int index) {
        RangeMeta.Builder meta = metas.get(index).toBuilder();
        if (index == 0) {
            meta.getCutsBuilderList()
                    .forEach(cut -> cut.setDeleted(
                            cut.getDeleted() + cleared.count(cut.getDrop().getId())));
        }
        return meta;
    }

    /**
     * Up to this it has every version that reached it and stayed: the stored floor, or 0 beside a bad block. The log may
     * raise it by entries that were never committed.
     */
    long floor() {
        return floor;
    }

    /** By the key that each should keep a row at. Only an item's last such note counts, since a recovery wants no other. */
    NavigableMap<Key, List<Place>> notesWithoutRows(Span span) {
        Map<ByteString, Place> last = new LinkedHashMap<>();
        RowTable kept = new RowTable();
        held.copyOf(span).passAll((key, name, value) -> {
            if (isKept(key, name)) {
                kept.putRow(key, name, value);
            } else if (Span.GROUND.contains(key) && !GroundRows.isItem(name)) {
                GroundRows.forEachNote(key, value, (note, origin) -> {
                    if (origin != null && span.contains(origin)) {
                        Place place = Place.newBuilder()
                                .setName(note.getName())
                                .setCell(origin.cell())
                                .setVersion(note.getVersion())
                                .build();
                        last.merge(note.getName(), place, BinaryOperator.maxBy(comparingLong(Place::getVersion)));
                    }
                });
            }
        });
        NavigableMap<Key, List<Place>> lacking = new TreeMap<>();
        for (Place note : last.values()) {
            ItemName name = ItemName.of(note.getName());
            Key key = name.groundKey(note.getCell());
            if (kept.take(key, KeptRows.rowName(name, note.getVersion())) == null) {
                lacking.computeIfAbsent(key, _ -> new ArrayList<>()).add(note);
            }
        }
        return lacking;
    }

    /** Gives the reader the rows of a wanted span, until a page has ended and {@code enough} holds. */
    void read(Span span, Disk.RowReader reader, BooleanSupplier enough, Runnable done) {
        if (span.isEmpty() || enough.getAsBoolean()) {
            done.run();
            return;
        }
        page(span, (rows, rest) -> {
            rows.passAll(reader);
            read(rest, reader, enough, done);
        });
    }

    /** Gives the first rows of these wanted keys, and the keys that are left. */
    void page(Span keys, BiConsumer<RowTable, Span> done) {
        ReplicaRecord record = records.stream()
                .filter(each -> Wire.span(each.getRange()).contains(keys.start()))
                .findFirst()
                .orElseThrow();
        lent.loadPage(Wire.span(record.getRange()).intersect(keys), stored -> page(record, stored, keys, done));
    }

    private void page(ReplicaRecord record, Span stored, Span keys, BiConsumer<RowTable, Span> done) {
        Page page = new Page(stored.end());
        Runnable read = () -> {
            Span span = new Span(keys.start(), page.end);
            if (page.skipped.stream()
                    .filter(span::overlaps)
                    .map(span::intersect)
                    .allMatch(badBlocks::covers)) {
                done.accept(page.rebuilt(span), new Span(page.end, keys.end()));
            } else {
                fail(record, "has a new bad block");
            }
        };
        copySource.readAgain(record, stored, lent.mergedInto(page, stored), read, failed);
    }

    private void load(Iterator<ReplicaRecord> left, Runnable loaded) {
        if (!left.hasNext()) {
            loaded.run();
            return;
        }
        ReplicaRecord record = left.next();
        Span span = Wire.span(record.getRange());
        KeptRows.Orphans orphans = new KeptRows.Orphans();
        Salvage first = new Salvage() {
            @Override
            public void row(Key key, byte[] name, byte[] value) {
                if (isKept(key, name)) {
                    held.putRow(key, name, AS_STORED);
                } else if (isHeld(key, name) && !partial && !isPiece(key, name)) {
                    held.putRow(key, name, value);
                }
                if (Span.GROUND.contains(key)) {
                    orphans.row(key, name, value);
                }
            }
        };
        Runnable read = () -> {
            if (!partial
                    && Span.HOMES.contains(span.start())
                    && first.skipped.stream().anyMatch(span::overlaps)) {
                // Its missing rows would pass for deletes. The next survey finds the damage.
                fail(record, "has a new bad block");
                return;
            }
            first.skipped.forEach(badBlocks::add);
            floor = Math.min(floor, first.skipped.isEmpty() ? record.getMeta().getFloor() : 0);
            Changes deletions = new Changes();
            orphans.delete(deletions);
            deletions.replay(held);
            load(left, loaded);
        };
        lent.loadNamed(span, named, () -> copySource.read(record, lent.mergedInto(first, span), read, failed));
    }

    private TailReplay replayOn(RowTable rows) {
        return new TailReplay(factory, records, badBlocks.spans(), lent, rows);
    }

    private static boolean isKept(Key key, byte[] name) {
        return Span.GROUND.contains(key) && KeptRows.isKept(name);
    }

    /** They are left out, since a recovery makes all pieces anew. */
    private static boolean isPiece(Key key, byte[] name) {
        return Span.GROUND.contains(key) && Piece.isPiece(name);
    }

    private boolean isHeld(Key key, byte[] name) {
        return (Span.GROUND.contains(key) && !GroundRows.isItem(name))
                || named.contains(UnsafeByteOperations.unsafeWrap(name));
    }

    private void fail(ReplicaRecord record, String why) {
        failed.accept("the copy of range " + record.getRange().getId() + " " + why);
    }

    private abstract static class Salvage implements Disk.RowReader {
        final List<Span> skipped = new ArrayList<>();

        @Override
        public boolean salvages() {
            return true;
        }

        @Override
        public void skipped(Span keys) {
            skipped.add(keys);
        }
    }

    /** The stored rows of as many keys as fit, but for those that the first read has taken whole. */
    private final class Page extends Salvage {
        private final RowTable rows = new RowTable();
        private final RowTable kept = new RowTable();
        private Key end;
        private @Nullable Key last;
        private long bytes;
        private boolean full;

        Page(Key end) {
            this.end = end;
        }

        @Override
        public void row(Key key, byte[] name, byte[] value) {
            if (!full && bytes > PAGE_BYTES && !key.equals(last)) {
                full = true;
                end = key;
            }
            if (full) {
                return;
            }
            last = key;
            bytes += ROW_BYTES + name.length + value.length;
            if (isKept(key, name)) {
                kept.putRow(key, name, value);
            } else if (!isHeld(key, name) && !IndexEntries.isEntry(name) && !(partial && badBlocks.contains(key))) {
                rows.putRow(key, name, value);
            }
        }

        @Override
        public boolean isFull() {
            return full;
        }

        RowTable rebuilt(Span span) {
            // A drop names no rows, so each page must go through it.
            if (dropsInHome) {
                held.copyOf(Span.ALL).passAll(rows::putRow);
                Streams.forEachPair(
                        metas.getFirst().getCutsList().stream(),
                        replayOn(rows).run(tail, wanted).getFirst().getCutsList().stream(),
                        (without, with) ->
                                cleared.add(with.getDrop().getId(), (int) (with.getDeleted() - without.getDeleted())));
            } else {
                if (drops) {
                    replayOn(rows).runDrops(tail);
                    // A split or a merge may have saved pages of no notes.
                    rows.copyOf(span).passAll((key, name, _) -> {
                        if (!GroundRows.isItem(name)) {
                            rows.deleteRow(key, name);
                        }
                    });
                }
                held.copyOf(span).passAll(rows::putRow);
            }
            RowTable page = new RowTable();
            rows.copyOf(span).passAll((key, name, value) -> {
                byte[] whole = value.length == 0 ? kept.take(key, name) : value;
                if (whole != null) {
                    page.putRow(key, name, whole);
                }
            });
            return page;
        }
    }
}
