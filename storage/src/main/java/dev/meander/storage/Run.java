package dev.meander.storage;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of sorted rows and deletions that never changes, and overrides all older runs. Any thread may read it.
 * Big-endian:
 *
 * <pre>
 * blocks   {@link PackedRow}s
 * index    per block: its last key (16 bytes), where it ends (8), its CRC32C (4)
 * erased   per span that this run empties in older ones: start (16), end (16)
 * culls    what else it deletes in older ones (see {@link Culls}), with zeros up to a multiple of 32 bytes
 * trailer  id (8), level (4), blocks (4), bytes of erased and culls / 32 (4), CRC32C of all since the blocks (4)
 * </pre>
 *
 * A run whose index fails its checksum stands as one bad block that spans all keys.
 */
final class Run implements AutoCloseable {
    static final int INDEX_ENTRY_BYTES = 28;
    static final int SPAN_BYTES = 32;
    static final int TRAILER_BYTES = 24;

    /** The level of a run that a {@link Sweep} has written. All its rows lie in the one span that it erases. */
    static final int SLICE = -1;

    private static final Logger LOG = LoggerFactory.getLogger(Run.class);

    final long id;

    /** How many merges its rows have been through, or {@link #SLICE}. */
    final int level;

    final List<Span> erased = new ArrayList<>();
    final Culls culls;

    private final Path path;
    private final @Nullable FileChannel file;
    private final int blocks;

    /** All of the file after the blocks. */
    private final ByteBuffer index;

    private final Set<Integer> badBlocks = ConcurrentHashMap.newKeySet();

    private Run(Path path, @Nullable FileChannel file, long id, ByteBuffer index) {
        this.path = path;
        this.file = file;
        this.id = id;
        this.index = index;
        int trailer = index.capacity() - TRAILER_BYTES;
        level = index.getInt(trailer + 8);
        blocks = index.getInt(trailer + 12);
        int at = blocks * INDEX_ENTRY_BYTES;
        for (; at < trailer && index.get(at) != Culls.MARK; at += SPAN_BYTES) {
            erased.add(new Span(key(at), key(at + 16)));
        }
        culls = Culls.decode(index.slice(at, trailer - at));
    }

    static Path path(Path dir, long id) {
        return dir.resolve(id + ".run");
    }

    static Run open(Path dir, long id) throws IOException {
        Path path = path(dir, id);
        FileChannel file = FileChannel.open(path);
        ByteBuffer index = null;
        try {
            index = readIndex(file, id);
        } finally {
            if (index == null) {
                file.close();
            }
        }
        if (index == null) {
            LOG.warn("{} is damaged: its index has a wrong checksum", path);
            return missing(dir, id);
        }
        return new Run(path, file, id, index);
    }

    /** Stands for a run of which nothing can be read. */
    static Run missing(Path dir, long id) {
        ByteBuffer index = ByteBuffer.allocate(INDEX_ENTRY_BYTES + TRAILER_BYTES)
                .putLong(Key.END.cell())
                .putLong(Key.END.hash())
                .putInt(INDEX_ENTRY_BYTES + 12, 1);
        Run run = new Run(path(dir, id), null, id, index);
        run.badBlocks.add(0);
        return run;
    }

    int blocks() {
        return blocks;
    }

    long bytes() {
        return start(blocks);
    }

    /** Right to within a block. */
    long bytesIn(Span span) {
        return start(firstBlockFrom(span.end())) - start(firstBlockFrom(span.start()));
    }

    /** Holds all its rows, of which it must have some. */
    Span extent() {
        return new Span(keysOf(0).start(), keysOf(blocks - 1).end());
    }

    /** Holds all the rows of the block, by the index alone. Rows of one key may lie in several blocks. */
    Span keysOf(int block) {
        Key lowest = level == SLICE ? erased.getFirst().start() : Key.FIRST;
        Key last = key(block * INDEX_ENTRY_BYTES);
        Key after = last.hash() == Long.MAX_VALUE ? new Key(last.cell() + 1, 0) : new Key(last.cell(), last.hash() + 1);
        return new Span(block == 0 ? lowest : key((block - 1) * INDEX_ENTRY_BYTES), Key.min(after, Key.END));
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

    /** Fills the start of the array. False if the block fails its checksum, which is remembered. */
    boolean readBlock(int block, byte[] into) {
        int length = blockBytes(block);
        try {
            if (file != null
                    && read(file, ByteBuffer.wrap(into, 0, length), start(block))
                    && Checksum.of(into, length) == index.getInt(block * INDEX_ENTRY_BYTES + 24)) {
                return true;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(path + " cannot be read: " + e.getMessage(), e);
        }
        if (badBlocks.add(block)) {
            LOG.warn("{} is damaged: block {} has a wrong checksum", path, block);
        }
        return false;
    }

    /** Whether the index that is in use has since gone bad in the file, so that the next start would lose the run. */
    boolean hasIndexDecayed() throws IOException {
        return file != null && readIndex(file, id) == null;
    }

    /** The keys of the blocks that have been found bad so far. */
    SpanSet damage() {
        return new SpanSet(badBlocks.stream().map(this::keysOf).toList());
    }

    DeletedFile delete() throws IOException {
        close();
        return new DeletedFile(path);
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private long start(int block) {
        return block == 0 ? 0 : index.getLong((block - 1) * INDEX_ENTRY_BYTES + 16);
    }

    private Key key(int at) {
        return new Key(index.getLong(at), index.getLong(at + 8));
    }

    /** Null if it fails its checksum. */
    private static @Nullable ByteBuffer readIndex(FileChannel file, long id) throws IOException {
        long size = file.size();
        ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES);
        if (size < TRAILER_BYTES || !read(file, trailer, size - TRAILER_BYTES)) {
            return null;
        }
        int blocks = trailer.getInt(12);
        int spans = trailer.getInt(16);
        long bytes = (long) blocks * INDEX_ENTRY_BYTES + (long) spans * SPAN_BYTES + TRAILER_BYTES;
        if (trailer.getLong(0) != id || blocks < 0 || spans < 0 || bytes > Math.min(size, 1 << 28)) {
            return null;
        }
        ByteBuffer index = ByteBuffer.allocate((int) bytes);
        boolean whole = read(file, index, size - bytes)
                && Checksum.of(index.array(), index.capacity() - 4) == trailer.getInt(20);
        return whole ? index : null;
    }

    /** False if the file ends first. */
    private static boolean read(FileChannel file, ByteBuffer into, long offset) throws IOException {
        while (into.hasRemaining()) {
            if (file.read(into, offset + into.position()) < 0) {
                return false;
            }
        }
        return true;
    }
}
