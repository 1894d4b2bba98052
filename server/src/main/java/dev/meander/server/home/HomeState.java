package dev.meander.server.home;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.home.HomeRow.Receipt;
import dev.meander.server.range.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.HomeMend;
import dev.meander.wire.Loan;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.Write;
import dev.meander.wire.WriteResult;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Where each item of one home is. It gives every change its version, and holds it until the ground has followed. */
public final class HomeState implements RangeState {
    private static final int SWEEP_PAGES = 32;
    /** A change whose ground stays down must not keep every later receipt of its home for good. */
    private static final long MAX_HELD_BACK_MICROS = 30_000_000;

    private static final Decision MISROUTED = refusal(Failure.Code.MISROUTED, "the home has changed");
    private static final Decision NOT_DUE = refusal(Failure.Code.CONFLICT, "the item has not expired");
    private static final Decision STALE =
            refusal(Failure.Code.STALE_STAMP, "the write is older than its home remembers");

    /** A change that is logged, and not yet logged as done. */
    static final class Pending {
        final ItemName name;
        final Change change;
        /** Whether this replica, as leader, has seen it arrive. Not replicated. */
        boolean arrived;

        Pending(ItemName name, Change change) {
            this.name = name;
            this.change = change;
        }

        WriteResult result(boolean existed, boolean shortMove) {
            return WriteResult.newBuilder()
                    .setVersion(change.getVersion())
                    .setExisted(existed)
                    .setShortMove(shortMove)
                    .build();
        }
    }

    /** What became of one logged write: it is settled, or pending until the ground has followed, or both if only an anchor is left to drop. */
    record Decision(@Nullable WriteResult settled, @Nullable Pending pending, boolean existed, boolean repeated) {
        WriteResult result() {
            return settled != null ? settled : requireNonNull(pending).result(existed, false);
        }
    }

    private Span span;
    private @Nullable HomeTable table;
    private @Nullable LayerCounts counts;
    private final PendingChanges pending = new PendingChanges();

    private long items;
    private long bytes;
    private long highestVersion;

    /** How many items have a deadline. */
    private long expiring;

    /** While the rows are not in memory: none has an earlier deadline. */
    private long earliestDeadline;

    /** Receipts up to this version have expired, so a write stamped below it may be a repeat that nobody can tell. */
    private long forgotten;

    private long sweptFor;
    private long sweepAt = Long.MAX_VALUE;

    public HomeState(Span span, RangeMeta meta) {
        this.span = span;
        this.items = meta.getItems();
        this.bytes = meta.getBytes();
        this.highestVersion = meta.getMark();
        this.expiring = meta.getExpiring();
        this.forgotten = meta.getForgotten();
        meta.getPendingList().stream()
                .sorted(Comparator.comparingLong(Change::getVersion))
                .forEach(change -> pending.add(new Pending(ItemName.of(change.getName()), change)));
    }

    HomeTable table() {
        return requireNonNull(table, "not resident");
    }

    List<Pending> pending() {
        return pending.all();
    }

    /** The pending change of this name, once the ground has taken it: until then a floor may yet raise its version. Null for a patch, which is not the whole item, and if the ground may have changed it since. */
    @Nullable
    Change arrived(byte[] name, HomeRow row) {
        Pending found = pending.of(new ItemName(name), row);
        return found != null && found.arrived && found.change.getArrive() && !found.change.hasPatch() && !row.lent()
                ? found.change
                : null;
    }

    /** Changes that are logged count, whether or not the ground has followed yet. */
    LayerCounts counts() {
        if (counts == null) {
            counts = new LayerCounts(table(), span);
        }
        return counts;
    }

    /** False if no item has a deadline up to this time. Needs no rows. */
    boolean mayBeDue(long millis) {
        return expiring > 0 && (table == null ? earliestDeadline : table.earliestDeadline()) <= millis;
    }

    long forgotten() {
        return forgotten;
    }

    long highestVersion() {
        return highestVersion;
    }

    @Override
    public boolean needsRows(Command command) {
        HomeBatch batch = command.getHome();
        return !command.hasForget() && (!batch.getFresh() || batch.getAgainCount() > 0);
    }

    /** Returns a decision for each of the batch's {@code again}, then for each of its writes. */
    @Override
    public @Nullable Object apply(Command command, Changes changes) {
        if (command.hasForget()) {
            forgotten = Math.max(forgotten, command.getForget());
            return null;
        }
        HomeBatch batch = command.getHome();
        for (Place done : batch.getDoneList()) {
            pending.remove(done.getVersion());
        }
        if (batch.hasMend()) {
            mend(batch.getMend(), changes);
        }
        int again = batch.getAgainCount();
        Decision[] decisions = new Decision[again + batch.getWritesCount()];
        for (int i = 0; i < again; i++) {
            decisions[i] = renumber(batch.getAgain(i), batch.getClock(), changes);
        }
        ItemName[] names = new ItemName[batch.getWritesCount()];
        Arrays.setAll(names, i -> ItemName.of(batch.getWrites(i).getName()));
        if (table != null) {
            table.prefetch(names);
        }
        for (int i = 0; i < names.length; i++) {
            decisions[again + i] = span.contains(names[i].homeKey()) ? decide(names[i], batch, i, changes) : MISROUTED;
        }
        return decisions;
    }

    private Decision decide(ItemName name, HomeBatch batch, int i, Changes changes) {
        HomeRow row = table == null ? HomeRow.ABSENT : table.get(name);
        if (!batch.getFresh() && pending.of(name, row) != null) {
            return MISROUTED;
        }
        if (!row.lent()) {
            return judge(name, row, batch, i, HomeRow.NOWHERE, changes);
        }
        Loan loan = batch.getRecalledOrDefault(i, null);
        if (loan == null) {
            return MISROUTED;
        }
        long drop = loan.getVersion() == 0 ? HomeRow.NOWHERE : row.cell();
        HomeRow back = takeBack(row, loan);
        store(name, row, back, changes);
        Decision decision = judge(name, back, batch, i, drop, changes);
        if (drop == HomeRow.NOWHERE || decision.pending() != null) {
            return decision;
        }
        Pending onlyDrop = new Pending(
                name,
                Change.newBuilder()
                        .setName(name.toWire())
                        .setVersion(nextVersion(batch.getClock()))
                        .setDrop(drop)
                        .build());
        pending.add(onlyDrop);
        return new Decision(decision.settled(), onlyDrop, decision.existed(), decision.repeated());
    }

    /** The row of a lent item, once the home knows all that its anchor did. */
    private HomeRow takeBack(HomeRow row, Loan loan) {
        HomeRow back = loan.getVersion() == 0
                ? new HomeRow(row.cell(), row.version(), row.receipts())
                : new HomeRow(loan.getCell(), loan.getVersion(), row.receipts());
        forgotten = Math.max(forgotten, loan.getFloor());
        long newest = forgotten;
        for (Loan.Receipt each : loan.getReceiptsList()) {
            Receipt receipt =
                    new Receipt(each.getClient(), each.getStamp(), each.getVersion(), true, each.getConflict());
            back = back.with(back.liveReceipts(forgotten, receipt));
            newest = Math.max(newest, each.getVersion());
        }
        // The item's own version is at most the floor, or that of some receipt.
        highestVersion = Math.max(highestVersion, newest);
        return back;
    }

    /** For the batch's write at this index. {@code drop} is the cell of an anchor that its change must remove. */
    private Decision judge(ItemName name, HomeRow row, HomeBatch batch, int i, long drop, Changes changes) {
        Write write = batch.getWrites(i);
        long cell = batch.getCells(i);
        if (write.getClient() == 0) {
            boolean due = row.deadline() != 0 && row.deadline() <= batch.getExpiredMs();
            return due
                    ? change(
                            name,
                            row,
                            write,
                            new HomeRow(
                                    HomeRow.NOWHERE, nextVersion(batch.getClock()), row.liveReceipts(forgotten, null)),
                            drop,
                            changes)
                    : NOT_DUE;
        }
        Receipt last = row.receiptOf(write.getClient(), forgotten);
        if (last != null && last.stamp() == write.getStamp()) {
            return new Decision(result(last), null, last.existed(), true);
        }
        // A write's version is above its stamp, so any write whose receipt has expired fails the second test.
        if ((last != null && write.getStamp() < last.stamp()) || write.getStamp() < forgotten) {
            return STALE;
        }
        highestVersion += Integer.toUnsignedLong(write.getFolded());
        long version = nextVersion(Math.max(batch.getClock(), write.getStamp() + 1));
        boolean conflict = write.getUnmet()
                || (write.getIfAbsent() && row.exists())
                || (needsItem(write) && !row.exists())
                || (write.getIfVersion() != 0 && (!row.exists() || row.version() != write.getIfVersion()));
        // A conflict gets a receipt too, or a delayed copy of the same request could still succeed.
        Receipt receipt = new Receipt(write.getClient(), write.getStamp(), version, row.exists(), conflict);
        List<Receipt> receipts = row.liveReceipts(forgotten, receipt);
        if (conflict || (write.getDelete() && !row.exists())) {
            store(name, row, row.with(receipts), changes);
            return new Decision(result(receipt), null, row.exists(), false);
        }
        long to = write.getDelete() ? HomeRow.NOWHERE : write.getPatch().getKeepPosition() ? row.cell() : cell;
        long deadline = write.getDelete()
                ? 0
                : write.getTtlMs() > 0 ? batch.getLatestMs() + write.getTtlMs() : write.hasPatch() ? row.deadline() : 0;
        boolean lent =
                i < batch.getLendsCount() && batch.getLends(i) && row.exists() && !write.getDelete() && deadline == 0;
        return change(name, row, write, new HomeRow(to, version, deadline, receipts, lent), drop, changes);
    }

    private static boolean needsItem(Write write) {
        return write.getIfPresent()
                || !write.getWhere().isEmpty()
                || (write.hasPatch() && !write.getPatch().getOrInsert());
    }

    /** Stores the row that a write leads to, and holds its change for the ground. */
    private Decision change(ItemName name, HomeRow old, Write write, HomeRow row, long drop, Changes changes) {
        Change.Builder change = Change.newBuilder()
                .setName(write.getName())
                .setVersion(row.version())
                .setBackground(write.getBackground());
        if (write.getDelete()) {
            change.setDeleted(true);
        } else {
            ByteString attributes = write.getAttributes();
            if (write.hasPatch() && old.exists()) {
                change.setPatch(write.getPatch());
            } else if (write.hasPatch()) {
                attributes = ByteString.copyFrom(Attributes.merge(Attributes.NONE, attributes.toByteArray()));
            }
            change.setArrive(true)
                    .setCell(row.cell())
                    .setLat(write.getLat())
                    .setLon(write.getLon())
                    .setValue(write.getValue())
                    .setAttributes(
                            write.getTtlMs() > 0 ? Attributes.withDeadline(attributes, row.deadline()) : attributes)
                    .setLend(row.lent())
                    .setFresh(!old.exists());
        }
        if (drop != HomeRow.NOWHERE) {
            change.setDrop(drop);
        }
        if (old.exists() && old.cell() != row.cell()) {
            change.setOrigin(old.cell());
        }
        Pending logged = new Pending(name, change.build());
        pending.add(logged);
        store(name, old, row, changes);
        return new Decision(null, logged, old.exists(), false);
    }

    /** Gives a change that met a floor a newer version. */
    private Decision renumber(Place again, long clock, Changes changes) {
        Pending old = pending.remove(again.getVersion());
        if (old == null) {
            return MISROUTED;
        }
        ItemName name = old.name;
        long version = nextVersion(clock);
        Pending renumbered =
                new Pending(name, old.change.toBuilder().setVersion(version).build());
        pending.add(renumbered);
        HomeRow row = table().get(name);
        List<Receipt> receipts = row.liveReceipts(forgotten, null).stream()
                .map(r -> r.version() == again.getVersion()
                        ? new Receipt(r.client(), r.stamp(), version, r.existed(), false)
                        : r)
                .toList();
        store(name, row, new HomeRow(row.cell(), version, row.deadline(), receipts, row.lent()), changes);
        return new Decision(null, renumbered, true, false);
    }

    private void mend(HomeMend mend, Changes changes) {
        for (Place place : mend.getRowsList()) {
            ItemName name = ItemName.of(place.getName());
            Pending dropped = pending.of(name, table().get(name));
            if (dropped != null) {
                pending.remove(dropped.change.getVersion());
            }
            HomeRow row = table().get(name);
            // No client has the id 0. The row of an item that does not exist is deleted when its last receipt expires.
            Receipt sweep =
                    place.getCell() == HomeRow.NOWHERE ? new Receipt(0, 0, highestVersion + 1, false, false) : null;
            store(
                    name,
                    row,
                    new HomeRow(
                            place.getCell(),
                            place.getVersion(),
                            place.getDeadlineMs(),
                            row.liveReceipts(forgotten, sweep)),
                    changes);
        }
        highestVersion = Math.max(highestVersion, mend.getMark());
        forgotten = Math.max(forgotten, mend.getForgotten());
    }

    private long nextVersion(long atLeast) {
        highestVersion = Math.max(highestVersion + 1, atLeast);
        return highestVersion;
    }

    private void store(ItemName name, HomeRow old, HomeRow row, Changes changes) {
        int grown = (row.exists() ? 1 : 0) - (old.exists() ? 1 : 0);
        items += grown;
        expiring += Long.signum(row.deadline()) - Long.signum(old.deadline());
        if (counts != null) {
            counts.add(name, grown);
        }
        bytes += (long) grown * name.bytes().length;
        Key key = name.homeKey();
        if (table != null) {
            table.put(key.cell(), name.bytes(), row);
        } else if (row.deadline() != 0) {
            earliestDeadline = Math.min(earliestDeadline, row.deadline());
        }
        changes.putRow(key, name.bytes(), row.encode());
    }

    private static WriteResult result(Receipt receipt) {
        WriteResult.Builder result = WriteResult.newBuilder().setExisted(receipt.existed());
        if (receipt.conflict()) {
            String found = receipt.existed()
                    ? "the item exists, and not as the condition requires"
                    : "the item does not exist";
            return result.setFailure(Wire.failure(Failure.Code.CONFLICT, found)).build();
        }
        return result.setVersion(receipt.version()).build();
    }

    private static Decision refusal(Failure.Code code, String message) {
        return new Decision(
                WriteResult.newBuilder().setFailure(Wire.failure(code, message)).build(), null, false, false);
    }

    @Override
    public void tidy(Changes changes) {
        if (table == null) {
            return;
        }
        if (sweepAt >= span.end().cell() && sweptFor < forgotten) {
            sweptFor = forgotten;
            sweepAt = span.start().cell();
        }
        for (int i = 0; i < SWEEP_PAGES && sweepAt < span.end().cell(); i++) {
            sweepAt = table.sweep(sweepAt, forgotten, changes);
        }
    }

    @Override
    public RangeMeta meta() {
        return RangeMeta.newBuilder()
                .setItems(items)
                .setBytes(bytes)
                .setMark(highestVersion)
                .setExpiring(expiring)
                .setForgotten(forgotten)
                .addAllPending(pending.all().stream().map(each -> each.change).toList())
                .build();
    }

    @Override
    public long items() {
        return items;
    }

    @Override
    public long bytes() {
        return bytes;
    }

    @Override
    public boolean resident() {
        return table != null;
    }

    @Override
    public Loader loader() {
        HomeTable loaded = new HomeTable(span.start().cell(), span.end().cell());
        long rows = items;
        long expired = forgotten;
        return new Loader() {
            boolean sized;

            @Override
            public void row(Key key, byte[] name, byte[] value) {
                if (!sized) {
                    sized = true;
                    loaded.presize(rows);
                }
                HomeRow row = HomeRow.decode(ByteBuffer.wrap(value));
                // The row of a deleted item keeps its receipts, so that the sweep comes to delete it from the disk.
                loaded.put(key.cell(), name, row.exists() ? row.with(row.liveReceipts(expired, null)) : row);
            }

            @Override
            public void install() {
                table = loaded;
                counts = null;
                sweptFor = 0;
            }
        };
    }

    @Override
    public void evict() {
        earliestDeadline = table == null ? earliestDeadline : table.earliestDeadline();
        table = null;
        counts = null;
    }

    @Override
    public long memoryBytes() {
        return table == null ? 0 : table.memoryBytes() + (counts == null ? 0 : counts.memoryBytes());
    }

    @Override
    public RangeState splitOff(Key from, Changes changes) {
        HomeTable moved = table().splitOff(from.cell());
        long[] totals = moved.count();
        RangeMeta meta = meta().toBuilder()
                .setItems(totals[0])
                .setBytes(totals[1])
                .setExpiring(totals[2])
                .clearPending()
                .addAllPending(pending.all().stream()
                        .filter(each -> !each.name.homeKey().isBefore(from))
                        .map(each -> each.change)
                        .toList())
                .build();
        HomeState right = new HomeState(new Span(from, span.end()), meta);
        right.table = moved;
        counts = null;
        meta.getPendingList().forEach(change -> pending.remove(change.getVersion()));
        items -= totals[0];
        bytes -= totals[1];
        expiring -= totals[2];
        span = new Span(span.start(), from);
        return right;
    }

    /** Hashes are even, so equal widths make equal parts. */
    @Override
    public List<Key> quantiles(int parts) {
        long width = (span.end().cell() - span.start().cell()) / parts;
        return IntStream.range(1, parts)
                .mapToObj(i -> new Key(span.start().cell() + i * width, 0))
                .toList();
    }

    /** A client still waits for a pending change, so the time of its receipt must not start to run. */
    @Override
    public long unforgottenMark() {
        long mark = Math.clamp(pending.lowestVersion() - 1, highestVersion - MAX_HELD_BACK_MICROS, highestVersion);
        return mark > forgotten ? mark : 0;
    }
}
