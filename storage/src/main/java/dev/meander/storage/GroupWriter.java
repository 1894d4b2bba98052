package dev.meander.storage;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Lays one group, the entries that share a sync, over sectors. Its payload is the length of the rest (4 bytes), then
 * entries: a batch is its length (4) and its bytes; a mark is -1 (4) and the number of a durable checkpoint (8).
 * Last comes -2 (4) and filler up to the end of a page, so that writing one group never puts an earlier one at risk.
 */
final class GroupWriter {
    static final int MARK = -1;
    static final int MARK_BYTES = 12;
    static final int FILLER = -2;

    private static final int BUFFER_SECTORS = 512;
    private static final byte[] PADDING = new byte[Sector.PAYLOAD_BYTES];

    interface Output {
        void write(long position, ByteBuffer sectors) throws IOException;
    }

    private final Output output;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect((BUFFER_SECTORS + 1) * Sector.BYTES)
            .alignedSlice(Sector.BYTES)
            .limit(BUFFER_SECTORS * Sector.BYTES);
    private long groupStart;
    private long groupEnd;
    private long position;

    GroupWriter(Output output, long position) {
        this.output = output;
        this.position = position;
    }

    static int entryBytes(byte[] batch) {
        return Math.addExact(4, batch.length);
    }

    /** Between groups, where the next one starts. */
    long position() {
        return position;
    }

    long endOfGroup(int entryBytes) {
        return Sector.wholePages((position + Sector.count(8L + entryBytes)) * Sector.BYTES) / Sector.BYTES;
    }

    void begin(int entryBytes) throws IOException {
        groupStart = position;
        groupEnd = endOfGroup(entryBytes);
        putInt(Math.toIntExact((groupEnd - groupStart) * Sector.PAYLOAD_BYTES - 4));
    }

    void batch(byte[] batch) throws IOException {
        putInt(batch.length);
        put(batch, batch.length);
    }

    void mark(long checkpoint) throws IOException {
        put(ByteBuffer.allocate(MARK_BYTES).putInt(MARK).putLong(checkpoint).array(), MARK_BYTES);
    }

    void end() throws IOException {
        putInt(FILLER);
        put(PADDING, -buffer.position() & (Sector.BYTES - 1));
        while (position < groupEnd) {
            put(PADDING, PADDING.length);
        }
        drain();
    }

    private void putInt(int value) throws IOException {
        put(ByteBuffer.allocate(4).putInt(value).array(), 4);
    }

    private void put(byte[] bytes, int length) throws IOException {
        for (int done = 0; done < length; ) {
            if (buffer.position() % Sector.BYTES == 0) {
                buffer.position(buffer.position() + Sector.HEADER_BYTES);
            }
            int room = Sector.BYTES - buffer.position() % Sector.BYTES;
            int count = Math.min(room, length - done);
            buffer.put(bytes, done, count);
            done += count;
            if (count == room) {
                Sector.seal(buffer, buffer.position() - Sector.BYTES, position, (int) (position - groupStart));
                position++;
                if (!buffer.hasRemaining()) {
                    drain();
                }
            }
        }
    }

    private void drain() throws IOException {
        output.write(position - buffer.position() / Sector.BYTES, buffer.slice(0, buffer.position()));
        buffer.position(0);
    }
}
