package dev.meander.server.home.state;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.server.range.state.RangeState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Makes a home's table of all its stored rows. It reuses its arrays, since a start reads millions. */
final class HomeLoader implements RangeState.Loader {
    private final Span span;
    private final boolean holdsKeys;
    private final HomeTable table;
    private final long expectedRows;
    private final long expired;
    private final BiConsumer<HomeTable, List<KeySegment>> owner;
    private final List<KeySegment> segments = new ArrayList<>();

    /** One for each length. The table copies a name. */
    private byte[][] names = {};

    private boolean sized;

    /** Leaves out the receipts up to version {@code expired}. Unless it {@code holdsKeys}, it only lists the receipts of request keys. */
    HomeLoader(
            Span span,
            long expectedRows,
            long expired,
            boolean holdsKeys,
            BiConsumer<HomeTable, List<KeySegment>> owner) {
        this.span = span;
        this.holdsKeys = holdsKeys;
        this.table = new HomeTable(span.start().cell(), span.end().cell());
        this.expectedRows = expectedRows;
        this.expired = expired;
        this.owner = owner;
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        put(key, name, value);
    }

    @Override
    public void row(long cell, long hash, byte[] bytes, int nameAt, int valueAt, int end) {
        byte[] name = nameOfLength(valueAt - nameAt);
        System.arraycopy(bytes, nameAt, name, 0, name.length);
        if (isItem(name) && HomeRow.isPlain(bytes, valueAt, end, expired)) {
            sizedTable().add(cell, name, HomeRow.cell(bytes, valueAt), HomeRow.version(bytes, valueAt));
        } else {
            put(new Key(cell, hash), name, Arrays.copyOfRange(bytes, valueAt, end));
        }
    }

    @Override
    public void install() {
        owner.accept(table, segments);
    }

    private void put(Key key, byte[] name, byte[] value) {
        if (isItem(name)) {
            sizedTable()
                    .put(
                            key.cell(),
                            name,
                            HomeRow.decode(ByteBuffer.wrap(value)).asLoaded(expired));
        } else if (KeySegment.isSegment(name)) {
            KeySegment segment = KeySegment.ofRow(key, name, value).within(span);
            segments.add(holdsKeys ? segment : segment.unloaded());
        }
    }

    private static boolean isItem(byte[] name) {
        return !KeySegment.isSegment(name) && !CutRows.isCut(name);
    }

    private HomeTable sizedTable() {
        if (!sized) {
            sized = true;
            table.presize(expectedRows);
        }
        return table;
    }

    private byte[] nameOfLength(int length) {
        if (length >= names.length) {
            names = Arrays.copyOf(names, length + 1);
        }
        if (names[length] == null) {
            names[length] = new byte[length];
        }
        return names[length];
    }
}
