package dev.meander.client.internal.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.meander.protocol.Backing;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Rows;
import dev.meander.wire.QueryReply;
import dev.meander.wire.WireItem;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** One or more consecutive rows of a {@link RowGroup}, in the array that they arrived in. */
public final class Chunk {
    /** The memory of one, beyond its group. */
    static final int BYTES = 144;

    public final String layer;
    public final byte[] bytes;
    public final int count;

    /** Before the first row. It is only ever copied. */
    private final RowGroup start;

    private Chunk(String layer, RowGroup start) {
        this.layer = layer;
        this.bytes = start.bytes();
        this.count = start.rows();
        this.start = start;
    }

    public static List<Chunk> of(QueryReply reply) {
        return of(reply.getRowGroups());
    }

    public static List<Chunk> of(ByteString groups) {
        Backing backing = Backing.of(groups);
        return of(backing.array(), backing.from(), backing.to());
    }

    /** Of the row groups that fill this part of the array. */
    private static List<Chunk> of(byte[] groups, int from, int to) {
        List<Chunk> chunks = new ArrayList<>(1);
        for (int at = from; at < to; ) {
            RowGroup group = new RowGroup().open(groups, at);
            chunks.add(new Chunk(group.layer(), group));
            at = group.end();
        }
        return chunks;
    }

    public static Chunk of(ItemName name, WireItem item, boolean withValue, boolean withAttributes) {
        byte[] group = RowGroup.of(name.layer(), List.of(stored(name, item, withValue, withAttributes)));
        return new Chunk(name.layer(), new RowGroup().open(group, 0));
    }

    /** As a search shows it, without any outline. */
    public static byte[] stored(ItemName name, WireItem item, boolean withValue, boolean withAttributes) {
        byte[] row = Outlines.asPoint(Rows.of(
                name,
                item.getLat(),
                item.getLon(),
                item.getVersion(),
                withValue ? item.getValue() : ByteString.EMPTY,
                item.getAttributes()));
        return withAttributes ? row : Outlines.withoutAttributes(row);
    }

    public static int count(List<Chunk> chunks) {
        int count = 0;
        for (Chunk chunk : chunks) {
            count += chunk.count;
        }
        return count;
    }

    /** The memory of these whole groups, which are those of one reply. */
    public static long memory(List<Chunk> chunks) {
        long bytes = 0;
        for (Chunk chunk : chunks) {
            bytes += BYTES + chunk.start.size();
        }
        return ArraySpace.of(bytes);
    }

    /** A new cursor, before the first row. */
    public RowGroup rows() {
        return start.ahead(count);
    }

    /** Adds all rows but those at these positions. */
    public void addWithout(BitSet leftOut, List<Chunk> into) {
        if (leftOut.isEmpty()) {
            into.add(this);
            return;
        }
        RowGroup rows = rows();
        for (int from = 0; from < count; ) {
            int next = leftOut.nextSetBit(from);
            int to = next < 0 ? count : next;
            if (from < to) {
                into.add(take(rows, to - from));
            }
            rows.next();
            from = to + 1;
        }
    }

    /** Moves the cursor past the next so many rows. */
    private Chunk take(RowGroup rows, int taken) {
        Chunk piece = new Chunk(layer, rows.ahead(taken));
        for (int i = 0; i < taken; i++) {
            rows.next();
        }
        return piece;
    }

    public byte[] layerBytes() {
        return layer.getBytes(UTF_8);
    }
}
