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
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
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
 * marks    per block: how many {@link Marks} there are up to its last (4), its {@link LayerBits} (4); then the marks (2 each); then their number (4)
 * trailer  id (8), level (4), blocks (4), bytes of erased and culls / 32 (4), CRC32C of all since the blocks (4)
 * </pre>
 *
 * The top bit of the trailer's fourth field says that there are marks, which the runs of format 1 lack. A run whose index
 * fails its checksum stands as one bad block that spans all keys.
 */
final class Run implements AutoCloseable {
    static final int INDEX_ENTRY_BYTES = 28;
    static final int SPAN_BYTES = 32;
    static final int TRAILER_BYTES = 24;
    static final int HAS_MARKS = 1 << 31;
    static final int GUIDE_ENTRY_BYTES = 8;

    private static final int CHECKED_AT_ONCE_BYTES = 64 << 10;

    /** The level of a run that a {@link Sweep} has written. All its rows lie in the one span that it erases. */
    static final int SLICE = -1;

    private static final Logger LOG = LoggerFactory.getLogger(Run.class);

    final long id;

    /** How many merges its rows have been through, or {@link #SLICE}. */
    final int level;

    /** All its rows were saved before then. */
    final long openedNanos = System.nanoTime();

    final List<Span> erased = new ArrayList<>();
    final Culls culls;

    private final Path path;
    private final @Nullable FileChannel file;
    private final int blocks;

    /** All of the file after the blocks. */
    private final ByteBuffer index;

    /** Where the marks' part of the index starts, or -1. */
    private final int marksAt;

    private final Set<Integer> badBlocks = ConcurrentHashMap.newKeySet();

    private Run(Path path, @Nullable FileChannel file, long id, ByteBuffer index) {
        this.path = path;
        this.file = file;
        this.id = id;
        this.index = index;
        int trailer = index.capacity() - TRAILER_BYTES;
        level = index.getInt(trailer + 8);
        blocks = index.getInt(trailer + 12);
        int spans = index.getInt(trailer + 16);
        int spansEnd = blocks * INDEX_ENTRY_BYTES + (spans & ~HAS_MARKS) * SPAN_BYTES;
        marksAt = (spans & HAS_MARKS) == 0 ? -1 : spansEnd;
        int at = blocks * INDEX_ENTRY_BYTES;
        for (; at < spansEnd && index.get(at) != Culls.MARK; at += SPAN_BYTES) {
            erased.add(new Span(key(at), key(at + 16)));
        }
        culls = Culls.decode(index.slice(at, spansEnd - at));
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
        return new Span(block == 0 ? lowest : key((block - 1) * INDEX_ENTRY_BYTES), keyAfter(block));
    }

    /**
     * As {@link #keysOf}, but closer for the one block that goes from the ground to the homes. In a small run that has a
     * few rows, and lies between nearly all keys.
     */
    List<Span> keysOfRows(int block) {
        Span keys = keysOf(block);
        if (marksAt < 0 || !keys.overlaps(Span.GROUND) || lastCell(block) < Key.FIRST_HOME.cell()) {
            return List.of(keys);
        }
        return IntStream.range(marksBefore(block), marksBefore(block + 1))
                .mapToObj(row ->
                        Marks.keysOf(mark(row), lowCell(block), lastCell(block)).intersect(keys))
                .toList();
    }

    /** The least key above all in the block. */
    Key keyAfter(int block) {
        return Key.min(key(block * INDEX_ENTRY_BYTES).next(), Key.END);
    }

    boolean endsBefore(int block, Key key) {
        long cell = lastCell(block);
        return cell < key.cell() || (cell == key.cell() && index.getLong(block * INDEX_ENTRY_BYTES + 8) < key.hash());
    }

    /** False only if the block, which must not end before {@code start}, has no row from there to {@code end}. */
    boolean mayHold(int block, Key start, Key end) {
        if (block > 0 ? !endsBefore(block - 1, end) : !keysOf(0).start().isBefore(end)) {
            return false;
        }
        if (marksAt < 0 || marksBefore(block) == marksBefore(block + 1)) {
            return true;
        }
        long low = lowCell(block);
        char least = Marks.of(start.cell(), low, lastCell(block));
        for (int row = marksBefore(block), rows = marksBefore(block + 1); row < rows; row++) {
            char mark = mark(row);
            if (mark >= least) {
                return mark <= Marks.of(end.cell(), low, lastCell(block));
            }
        }
        return false;
    }

    /** False only if the span has no row, other than a deletion, whose {@link LayerBits} are among these. */
    boolean mayHoldLayer(Span span, int[] layers) {
        int first = firstBlockFrom(span.start());
        int end = Math.min(blocks, firstBlockFrom(span.end()) + 1);
        for (int block = first; block < end; block++) {
            int held = marksAt < 0 ? -1 : index.getInt(marksAt + GUIDE_ENTRY_BYTES * block + Integer.BYTES);
            for (int layer : layers) {
                if ((held & layer) == layer && mayHold(block, span.start(), span.end())) {
                    return true;
                }
            }
        }
        return false;
    }

    int indexBytes() {
        return index.capacity();
    }

    /** The first block with a row at or after the key, or {@link #blocks}. */
    int firstBlockFrom(Key key) {
        // Most runs are slices, which lie wholly on one side of the key.
        if (blocks == 0 || endsBefore(blocks - 1, key)) {
            return blocks;
        }
        int low = 0;
        int high = endsBefore(0, key) ? blocks : 0;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (endsBefore(middle, key)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    int bytesOf(int fromBlock, int toBlock) {
        return (int) (start(toBlock) - start(fromBlock));
    }

    /** Fills the start of the array with these blocks. Returns the first that fails its checksum, which is remembered, or {@code to}. */
    int readBlocks(int from, int to, byte[] into) {
        ByteBuffer buffer = ByteBuffer.wrap(into, 0, bytesOf(from, to));
        try {
            if (file != null) {
                var _ = read(file, buffer, start(from));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(path + " cannot be read: " + e.getMessage(), e);
        }
        for (int block = from; block < to; block++) {
            if (file == null
                    || buffer.position() < bytesOf(from, block + 1)
                    || Checksum.of(ByteBuffer.wrap(into, bytesOf(from, block), bytesOf(block, block + 1)))
                            != index.getInt(block * INDEX_ENTRY_BYTES + 24)) {
                if (badBlocks.add(block)) {
                    LOG.warn("{} is damaged: block {} has a wrong checksum", path, block);
                }
                return block;
            }
        }
        return to;
    }

    /** Whether the index that is in use has since gone bad in the file, so that the next start would lose the run. */
    boolean hasIndexDecayed() throws IOException {
        return file != null && soundIndexBytes(file, id) < 0;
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

    private long lastCell(int block) {
        return index.getLong(block * INDEX_ENTRY_BYTES);
    }

    private long lowCell(int block) {
        return block == 0 ? 0 : lastCell(block - 1);
    }

    private char mark(int row) {
        return index.getChar(marksAt + GUIDE_ENTRY_BYTES * blocks + Character.BYTES * row);
    }

    private int marksBefore(int block) {
        return block == 0 ? 0 : index.getInt(marksAt + GUIDE_ENTRY_BYTES * (block - 1));
    }

    private Key key(int at) {
        return new Key(index.getLong(at), index.getLong(at + 8));
    }

    /** Null if it fails its checksum. */
    private static @Nullable ByteBuffer readIndex(FileChannel file, long id) throws IOException {
        int bytes = soundIndexBytes(file, id);
        if (bytes < 0) {
            return null;
        }
        ByteBuffer index = ByteBuffer.allocate(bytes);
        return read(file, index, file.size() - bytes)
                        && Checksum.of(index.array(), bytes - 4) == index.getInt(bytes - 4)
                ? index
                : null;
    }

    /** The length of all after the blocks, or -1 if that fails its checksum. A damaged length costs no memory. */
    private static int soundIndexBytes(FileChannel file, long id) throws IOException {
        long size = file.size();
        ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES);
        if (size < TRAILER_BYTES || !read(file, trailer, size - TRAILER_BYTES)) {
            return -1;
        }
        long blocks = Integer.toUnsignedLong(trailer.getInt(12));
        int spans = trailer.getInt(16);
        long bytes = blocks * INDEX_ENTRY_BYTES + (long) (spans & ~HAS_MARKS) * SPAN_BYTES + TRAILER_BYTES;
        ByteBuffer marks = ByteBuffer.allocate(Integer.BYTES);
        if ((spans & HAS_MARKS) != 0) {
            if (size < TRAILER_BYTES + Integer.BYTES || !read(file, marks, size - TRAILER_BYTES - Integer.BYTES)) {
                return -1;
            }
            bytes += blocks * GUIDE_ENTRY_BYTES
                    + Integer.BYTES
                    + Integer.toUnsignedLong(marks.getInt(0)) * Character.BYTES;
        }
        if (trailer.getLong(0) != id || bytes > Math.min(size, Integer.MAX_VALUE)) {
            return -1;
        }
        CRC32C checksum = new CRC32C();
        ByteBuffer piece = ByteBuffer.allocate((int) Math.min(bytes, CHECKED_AT_ONCE_BYTES));
        for (long at = size - bytes, end = size - Integer.BYTES; at < end; at += piece.capacity()) {
            if (!read(file, piece.clear().limit((int) Math.min(piece.capacity(), end - at)), at)) {
                return -1;
            }
            checksum.update(piece.flip());
        }
        return (int) checksum.getValue() == trailer.getInt(20) ? (int) bytes : -1;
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
