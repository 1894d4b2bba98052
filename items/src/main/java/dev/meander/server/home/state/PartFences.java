package dev.meander.server.home.state;

import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.WriteRecord;
import dev.meander.server.home.state.HomeRow.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A {@link WriteFence} for each part of an item that gateways have patched lately: its position, value, geometry, time to live and each field. A
 * bike's reports of its position then do not stop the patch of its state that has waited in another gateway.
 *
 * <p>No write of a part began later than its entry, the entry for the whole item, and what the home has forgotten. Without any entry,
 * nothing is known of parts.
 *
 * <p>A mark keeps the entries as its fields. The usual cases take no room: after a put there are none, and the mark of an item that has
 * only been moved has the flag {@code existed} in place of its one entry.
 */
record PartFences(List<Entry> entries) {
    static final PartFences NONE = new PartFences(List.of());

    private static final short WHOLE = 0;
    private static final short POSITION = 1;
    private static final short VALUE = 2;
    private static final short TIME_TO_LIVE = 3;
    private static final short[] NO_PARTS = {};

    private static final int MAX_ENTRIES = 2 * Attributes.MAX_FIELDS;
    private static final int ENTRY_BYTES = Short.BYTES + 2 * Long.BYTES;

    /** @param part for a field, a hash of its name with the sign bit set */
    record Entry(short part, long caller, long began) {}

    static PartFences of(Receipt mark) {
        if (mark.existed()) {
            return new PartFences(List.of(new Entry(POSITION, ~mark.client(), mark.stamp())));
        }
        if (mark.fields().isEmpty()) {
            return NONE;
        }
        List<Entry> entries = new ArrayList<>();
        for (ByteBuffer bytes = mark.fields().asReadOnlyByteBuffer(); bytes.hasRemaining(); ) {
            entries.add(new Entry(bytes.getShort(), bytes.getLong(), bytes.getLong()));
        }
        return new PartFences(entries);
    }

    boolean isOnlyMove(long caller, long began) {
        return entries.size() == 1 && entries.getFirst().equals(new Entry(POSITION, caller, began));
    }

    ByteString encode() {
        if (entries.isEmpty()) {
            return ByteString.EMPTY;
        }
        ByteBuffer bytes = ByteBuffer.allocate(entries.size() * ENTRY_BYTES);
        entries.forEach(each -> bytes.putShort(each.part).putLong(each.caller).putLong(each.began));
        return ByteString.copyFrom(bytes.flip());
    }

    /** For an item that exists, and a write that its row's fence stops: whether that holds for the write's parts too. A time to live can take the whole item away. */
    boolean stop(WriteRecord write, long forgotten) {
        short[] parts = partsOf(write);
        return entries.isEmpty()
                || parts.length == 0
                || write.ttlMillis() > 0
                || forgotten > write.fence()
                || entries.stream()
                        .filter(each -> each.part == WHOLE || Shorts.contains(parts, each.part))
                        .anyMatch(each -> each.began > write.fence() && each.caller != write.caller());
    }

    /**
     * Once the write has changed an item that existed.
     *
     * @param before the row's fence, of which these are the parts
     * @param stopped whether they would have stopped the write, had it not only added
     */
    PartFences after(WriteRecord write, WriteFence before, boolean stopped, long forgotten) {
        short[] parts = partsOf(write);
        if (parts.length == 0) {
            return NONE;
        }
        List<Entry> earlier = entries.isEmpty() ? List.of(new Entry(WHOLE, before.caller(), before.began())) : entries;
        List<Entry> next = new ArrayList<>(earlier.size() + parts.length);
        for (Entry each : earlier) {
            if (each.began > forgotten && !Shorts.contains(parts, each.part)) {
                next.add(each);
            }
        }
        for (short part : parts) {
            long began = write.began();
            for (Entry each : earlier) {
                began = each.part == part ? Math.max(began, each.began) : began;
            }
            next.add(new Entry(part, stopped ? 0 : write.caller(), began));
        }
        return next.size() > MAX_ENTRIES ? NONE : new PartFences(next);
    }

    /** None for a write of the whole item. */
    private static short[] partsOf(WriteRecord write) {
        ChangeRecord change = write.change();
        if (!change.isPatch()) {
            return NO_PARTS;
        }
        byte[] fields = change.attributes().toByteArray();
        // The mark of a geometry counts as one more field.
        short[] parts = new short[4 + Attributes.countFields(fields)];
        int count = 0;
        if (!change.keepsPosition()) {
            parts[count++] = POSITION;
        }
        if (!change.keepsValue()) {
            parts[count++] = VALUE;
        }
        if (write.ttlMillis() > 0) {
            parts[count++] = TIME_TO_LIVE;
        }
        for (int at = Attributes.afterDeadline(fields, 0, fields.length);
                at < fields.length;
                at = Attributes.next(fields, at)) {
            parts[count++] = (short) (Attributes.nameHash(fields, at) >>> Short.SIZE | Short.MIN_VALUE);
        }
        return Arrays.copyOf(parts, count);
    }
}
