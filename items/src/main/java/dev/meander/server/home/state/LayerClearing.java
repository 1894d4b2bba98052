package dev.meander.server.home.state;

import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Cut;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes the rows under one cut off a home's disk, as its pages take them out of memory, and counts them. */
final class LayerClearing {
    @SuppressWarnings("ArrayRecordComponent") // never compared
    private record Kept(byte[] name, HomeRow row) {}

    /** Of the names of the cut's layer. */
    final byte[] prefix;

    /** Of the rows that were items: their number, the bytes of their names, and how many had a deadline. */
    long items;

    long nameBytes;
    long expiring;

    private final long version;
    private final long receiptsUpTo;

    /** The drop stops no write whose fence is later than this, so a later row must stay to do that. See {@link WriteFence}. */
    private final long fencesUpTo;

    private final Changes changes;
    private final List<Kept> kept = new ArrayList<>();

    /** How many more rows are changed one by one. Below 0, the layer is culled. */
    private long singles;

    LayerClearing(Cut cut, boolean keepsFences, long homeItems, long forgotten, Changes changes) {
        this.prefix = LayerNames.prefix(cut.getDrop().getLayer());
        this.version = cut.getVersion();
        this.receiptsUpTo = Math.max(forgotten, LayerCuts.clearsReceiptsUpTo(cut));
        this.fencesUpTo = keepsFences ? Math.max(forgotten, cut.getDrop().getStamp()) : Long.MAX_VALUE;
        this.changes = changes;
        this.singles = homeItems / RangeState.CULL_ONE_IN;
    }

    /**
     * Takes each row of the layer, and returns what is to stand in its place: the row itself, one that has only recent
     * receipts, or null for none. The name is asked for only where it is needed.
     */
    @Nullable
    HomeRow clear(HomeRow row, int nameLength, Supplier<byte[]> name) {
        if (row.exists() && row.version() > version) {
            kept.add(new Kept(name.get(), row));
            return row;
        }
        if (row.exists()) {
            items++;
            nameBytes += nameLength;
            expiring += Long.signum(row.deadline());
        }
        List<HomeRow.Receipt> recent = row.receipts().isEmpty() ? List.of() : row.liveReceipts(receiptsUpTo, null);
        if (recent.isEmpty() && row.version() > fencesUpTo) {
            // That of a bulk insert. No client has the id 0, and the row goes when this expires.
            recent = List.of(new HomeRow.Receipt(0, 0, row.version(), false, false));
        }
        if (!recent.isEmpty()) {
            Kept left = new Kept(name.get(), new HomeRow(HomeRow.NOWHERE, row.version(), recent));
            kept.add(left);
            if (--singles >= 0) {
                put(left);
            }
            return left.row;
        }
        if (--singles >= 0) {
            ItemName gone = new ItemName(name.get());
            changes.deleteRow(gone.homeKey(), gone.bytes());
        }
        return null;
    }

    /** After the last page. */
    void finish(Span home) {
        if (singles < 0) {
            changes.cullRows(home, prefix);
            kept.forEach(this::put);
        }
    }

    private void put(Kept row) {
        changes.putRow(new ItemName(row.name).homeKey(), row.name, row.row.encode());
    }
}
