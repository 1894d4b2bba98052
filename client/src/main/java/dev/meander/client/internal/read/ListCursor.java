package dev.meander.client.internal.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.meander.client.internal.call.Checks;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import org.jspecify.annotations.Nullable;

/**
 * Where a listing goes on: at a home key, and among the names of that key after this one. Its text is the key's <em>slot</em>,
 * a number that a double holds, as Redis clients need. Only a page that ends within a slot has its last id for a cursor.
 */
public record ListCursor(Key from, ByteString after) {
    private static final int BITS_WITHIN_SLOT = 9;
    private static final String AFTER_ID = "i";
    private static final BaseEncoding IDS = BaseEncoding.base64Url().omitPadding();

    /** Null is the start, and so is "0". */
    public static ListCursor parse(String layer, @Nullable String text) {
        if (text != null && text.startsWith(AFTER_ID) && IDS.canDecode(text.substring(1))) {
            String id = new String(IDS.decode(text.substring(1)), UTF_8);
            if (!id.isEmpty() && text.equals(textAfter(id))) {
                ItemName last = Checks.name(layer, id);
                return new ListCursor(last.homeKey(), last.toWire());
            }
        }
        Long slot = Longs.tryParse(text == null ? "0" : text);
        if (slot == null || slot < 0 || slot >= slot(Key.CONTROL)) {
            throw Checks.invalid("the cursor is not one that a page of a layer gave");
        }
        return new ListCursor(new Key(Key.FIRST_HOME.cell() + (slot << BITS_WITHIN_SLOT), 0), ByteString.EMPTY);
    }

    static long slot(Key homeKey) {
        return (homeKey.cell() - Key.FIRST_HOME.cell()) >>> BITS_WITHIN_SLOT;
    }

    static String textAfter(String id) {
        return AFTER_ID + IDS.encode(id.getBytes(UTF_8));
    }
}
