package dev.meander.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;

/** Items as they are stored, back to back: the lengths of the name (2 bytes) and of the {@link Rows row} (4), then both. */
public final class RowPage {
    private static final int HEAD_BYTES = Short.BYTES + Integer.BYTES;
    private static final int FIRST_BYTES = 4096;

    private final int fullBytes;
    private ByteBuffer page = ByteBuffer.allocate(FIRST_BYTES);

    public RowPage(int fullBytes) {
        this.fullBytes = fullBytes;
    }

    public void add(byte[] name, byte[] row) {
        int needed = page.position() + HEAD_BYTES + name.length + row.length;
        if (needed > page.capacity()) {
            int room = Math.max(needed, Math.min(16 * page.capacity(), fullBytes + FIRST_BYTES));
            page = ByteBuffer.allocate(room).put(page.flip());
        }
        page.putShort((short) name.length).putInt(row.length).put(name).put(row);
    }

    public boolean isFull() {
        return page.position() >= fullBytes;
    }

    /** Nothing may be added afterwards. */
    public ByteString toWire() {
        return UnsafeByteOperations.unsafeWrap(page.array(), 0, page.position());
    }

    public static void forEach(ByteString page, BiConsumer<ItemName, byte[]> action) {
        for (ByteBuffer rows = page.asReadOnlyByteBuffer(); rows.hasRemaining(); ) {
            byte[] name = new byte[rows.getShort()];
            byte[] row = new byte[rows.getInt()];
            rows.get(name).get(row);
            action.accept(new ItemName(name), row);
        }
    }
}
