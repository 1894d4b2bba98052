package dev.meander.storage;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A file of sorted rows and deletions that never changes, and overrides all older runs. Big-endian:
 *
 * <pre>
 * blocks   {@link PackedRow}s
 * index    per block: its last key (16 bytes), where it ends (8), its CRC32C (4)
 * erased   per span that this run empties in older ones: start (16), end (16)
 * trailer  id (8), level (4), blocks (4), erased spans (4), CRC32C of all since the blocks (4)
 * </pre>
 */
final class Run implements AutoCloseable {
    static final int INDEX_ENTRY_BYTES = 28;
    static final int SPAN_BYTES = 32;
    static final int TRAILER_BYTES = 24;

    final long id;

    /** How many merges its rows have been through. */
    final int level;

    final int blocks;
    final List<Span> erased = new ArrayList<>();

    private final Path path;
    private final FileChannel file;
    private final ByteBuffer index;

    private Run(Path path, FileChannel file, long id) throws IOException {
        this.path = path;
        this.file = file;
        this.id = id;
        ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES);
        read(trailer, Math.max(0, file.size() - TRAILER_BYTES));
        level = trailer.getInt(8);
        blocks = trailer.getInt(12);
        int spans = trailer.getInt(16);
        long tailBytes = (long) blocks * INDEX_ENTRY_BYTES + (long) spans * SPAN_BYTES + TRAILER_BYTES;
        if (trailer.getLong(0) != id || blocks < 0 || spans < 0 || tailBytes > Math.min(file.size(), 1 << 28)) {
            throw damaged("its trailer is wrong");
        }
        index = ByteBuffer.allocate((int) tailBytes);
        read(index, file.size() - tailBytes);
        if (checksum(index.array(), index.capacity() - 4) != trailer.getInt(20)) {
            throw damaged("its index has a wrong checksum");
        }
        for (int i = 0, at = blocks * INDEX_ENTRY_BYTES; i < spans; i++, at += SPAN_BYTES) {
            erased.add(new Span(key(at), key(at + 16)));
        }
    }

    static Path path(Path dir, long id) {
        return dir.resolve(id + ".run");
    }

    static Run open(Path dir, long id) throws IOException {
        Path path = path(dir, id);
        FileChannel file = FileChannel.open(path);
        try {
            return new Run(path, file, id);
        } catch (IOException | RuntimeException e) {
            file.close();
            throw e;
        }
    }

    static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }

    long bytes() {
        return start(blocks);
    }

    /** Right to within a block. */
    long bytesIn(Span span) {
        return start(firstBlockFrom(span.end())) - start(firstBlockFrom(span.start()));
    }

    /** The first block with a row at or after the key, or {@link #blocks}. */
    int firstBlockFrom(Key key) {
        int low = 0;
        int high = blocks;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (key(middle * INDEX_ENTRY_BYTES).isBefore(key)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    int blockBytes(int block) {
        return (int) (start(block + 1) - start(block));
    }

    /** Fills the start of the array. Any thread may call it. */
    void readBlock(int block, byte[] into) {
        int length = blockBytes(block);
        read(ByteBuffer.wrap(into, 0, length), start(block));
        if (checksum(into, length) != index.getInt(block * INDEX_ENTRY_BYTES + 24)) {
            throw damaged("block " + block + " has a wrong checksum");
        }
    }

    DeletedFile delete() throws IOException {
        close();
        return new DeletedFile(path);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private long start(int block) {
        return block == 0 ? 0 : index.getLong((block - 1) * INDEX_ENTRY_BYTES + 16);
    }

    private Key key(int at) {
        return new Key(index.getLong(at), index.getLong(at + 8));
    }

    private void read(ByteBuffer into, long offset) {
        try {
            while (into.hasRemaining()) {
                if (file.read(into, offset + into.position()) < 0) {
                    throw damaged("it is cut short");
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(path + " cannot be read: " + e.getMessage(), e);
        }
    }

    private DamagedDiskException damaged(String cause) {
        return new DamagedDiskException(path + " is damaged: " + cause);
    }
}
