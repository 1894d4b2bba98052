package dev.meander.client.internal.read;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import dev.meander.client.internal.call.Checks;
import dev.meander.client.internal.read.EntryRead.From;
import dev.meander.geo.Key;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Where a lookup goes on: in the index of this number, at a key, and among that key's entries after the one with this id, unless that is
 * empty.
 */
public record LookupCursor(long index, Key key, ByteString id) {
    private static final BaseEncoding LETTERS = BaseEncoding.base64Url().omitPadding();
    private static final int FIXED_BYTES = 3 * Long.BYTES;

    public static @Nullable LookupCursor parse(@Nullable String text) {
        if (text == null) {
            return null;
        }
        ByteBuffer bytes = ByteBuffer.wrap(LETTERS.canDecode(text) ? LETTERS.decode(text) : new byte[0]);
        if (bytes.remaining() >= FIXED_BYTES && bytes.remaining() <= FIXED_BYTES + ItemName.MAX_ID_BYTES) {
            LookupCursor cursor = new LookupCursor(
                    bytes.getLong(), new Key(bytes.getLong(), bytes.getLong()), ByteString.copyFrom(bytes));
            if (IndexEntries.AREA.contains(cursor.key) && cursor.key.hash() >= 0 && cursor.id.isValidUtf8()) {
                return cursor;
            }
        }
        throw Checks.invalid("the cursor is not one that a lookup gave");
    }

    static String text(IndexEntries index, From from) {
        ByteString id = from.after().isEmpty() ? ByteString.EMPTY : from.after().substring(1 + index.layer.length());
        return LETTERS.encode(ByteBuffer.allocate(FIXED_BYTES + id.size())
                .putLong(index.index.getNumber())
                .putLong(from.key().cell())
                .putLong(from.key().hash())
                .put(id.asReadOnlyByteBuffer())
                .array());
    }

    From from(IndexEntries entries) {
        return new From(
                key, id.isEmpty() ? id : entries.nameOf(id.toByteArray()).toWire());
    }
}
