package dev.meander.server.recovery;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.ground.StepService;
import dev.meander.storage.Disk;
import dev.meander.wire.Change;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryRequest;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The items that older copies have at the keys of a bad block in the best one. The block may have held few of the rows
 * at those keys, and nobody knows which. So at each key the newer version is taken, and the comparison with the homes
 * then removes the items that had gone from there. The block may also have hidden older rows of the best copy, so those
 * that are known to have gone are left out.
 *
 * <p>One {@link Rebuild} reads through this. It fetches the rows of the {@link Loans} a page at a time, since they need not
 * fit in memory.
 */
final class LentRows {
    /** No further lender is asked for a page that has this much. */
    private static final int PAGE_BYTES = 2 << 20;

    private final Loans loans;
    private final OtherDisks disks;
    private final RowTable rows = new RowTable();

    /** The keys of which {@link #rows} has all that is lent. */
    private Span loaded = new Span(Key.FIRST, Key.FIRST);

    private long bytes;

    LentRows(Loans loans, OtherDisks disks) {
        this.loans = loans;
        this.disks = disks;
    }

    boolean isSpare(ByteString name) {
        return loans.isSpare(name);
    }

    /** Fetches only the rows of these names, at all the keys. */
    void loadNamed(Span keys, Set<ByteString> names, Runnable done) {
        rows.deleteRows(Span.GROUND);
        addNamed(keys, names, done);
    }

    private void addNamed(Span keys, Set<ByteString> names, Runnable done) {
        if (keys.isEmpty()) {
            loaded = keys;
            done.run();
        } else {
            fetch(
                    keys,
                    item -> names.contains(item.getName()),
                    () -> addNamed(new Span(loaded.end(), keys.end()), names, done));
        }
    }

    /** Fetches all rows of the first of these keys, and gives those keys. */
    void loadPage(Span keys, Consumer<Span> done) {
        if (loaded.contains(keys.start())) {
            done.accept(loaded.intersect(keys));
        } else {
            rows.deleteRows(Span.GROUND);
            fetch(keys, _ -> true, () -> done.accept(loaded));
        }
    }

    private void fetch(Span keys, Predicate<Place> wanted, Runnable done) {
        loaded = keys;
        bytes = 0;
        fetchEach(loans.within(keys, wanted).iterator(), done);
    }

    private void fetchEach(Iterator<Loans.Loan> left, Runnable done) {
        Loans.Loan loan = left.hasNext() ? left.next() : null;
        if (loan != null && bytes > PAGE_BYTES && loaded.start().isBefore(loan.first())) {
            endAt(loan.first());
        }
        if (loan == null || !loaded.contains(loan.first())) {
            done.run();
            return;
        }
        List<Place> items = loan.items().stream()
                .takeWhile(item -> loaded.contains(Loans.keyOf(item)))
                .toList();
        Key end = Loans.keyOf(items.getLast()).next();
        RecoveryRequest.Builder request = RecoveryRequest.newBuilder().setKey(Wire.of(loan.first()));
        request.getBorrowBuilder()
                .setSource(loan.lender().copy())
                .setEnd(Wire.of(end))
                .addAllVersions(Lists.transform(items, Place::getVersion));
        disks.read(loan.lender().copy().getNode(), request, page -> {
            // Other items may share their versions.
            Set<Place> wanted = Set.copyOf(items);
            page.getFoundList().stream()
                    .filter(item -> wanted.contains(Loans.placeOf(item)))
                    .forEach(this::add);
            if (Wire.key(page.getNext()).isBefore(end)) {
                endAt(Wire.key(page.getNext()));
            }
            fetchEach(left, done);
        });
    }

    private void endAt(Key end) {
        if (end.isBefore(loaded.end())) {
            rows.deleteRows(new Span(end, loaded.end()));
            loaded = new Span(loaded.start(), end);
        }
    }

    private void add(Change arrival) {
        ItemName name = ItemName.of(arrival.getName());
        Key key = StepService.keyOf(arrival);
        rows.putRow(key, name.bytes(), newer(GroundRows.of(name, arrival), rows.take(key, name.bytes())));
        bytes += arrival.getSerializedSize();
    }

    /** Passes a copy's rows on to the reader, with those that are loaded for the span among them. May run on the disk's thread. */
    Disk.RowReader mergedInto(Disk.RowReader reader, Span span) {
        RowTable left = rows.copyOf(span);
        Map<Place, Long> gone = loans.goneWithin(span);
        return new Disk.RowReader() {
            @Override
            public void row(Key key, byte[] name, byte[] value) {
                left.passBefore(key, name, reader);
                Long last =
                        gone.isEmpty() ? null : gone.get(Loans.at(UnsafeByteOperations.unsafeWrap(name), key.cell()));
                if (last == null || last < Rows.version(value, 0)) {
                    reader.row(key, name, newer(value, left.take(key, name)));
                }
            }

            @Override
            public void end() {
                left.passAll(reader);
                reader.end();
            }

            @Override
            public boolean isFull() {
                return reader.isFull();
            }

            @Override
            public boolean salvages() {
                return reader.salvages();
            }

            @Override
            public void skipped(Span keys) {
                reader.skipped(keys);
            }
        };
    }

    static byte[] newer(byte[] one, byte @Nullable [] other) {
        return other != null && Rows.version(other, 0) > Rows.version(one, 0) ? other : one;
    }
}
