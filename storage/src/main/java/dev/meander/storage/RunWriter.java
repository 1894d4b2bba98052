package dev.meander.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Writes a {@link Run}. Closing it unfinished deletes the file. */
final class RunWriter implements AutoCloseable {
    /** The least that a read of cold rows fetches. The index takes 36 bytes of memory for each. */
    private static final int BLOCK_BYTES = 4 << 10;

    /** Whole, aligned pieces of this size let Linux cache the file in large pages. */
    private static final int WRITE_BYTES = 256 << 10;

    /** The log's syncs wait behind whatever the device has queued, so little is queued at a time. */
    private static final int SYNC_BYTES = 4 * WRITE_BYTES;

    private final Path dir;
    private final long id;
    private final Path path;
    private final FileChannel file;
    private final ByteBuffer out;
    private final ByteArrayOutputStream tail = new ByteArrayOutputStream();
    private byte[] block = new byte[2 * BLOCK_BYTES];
    private int blockBytes;
    private int lastRow;
    private int blocks;
    private long lastCell;

    private final ByteArrayOutputStream marks = new ByteArrayOutputStream();

    /** For each block, how many marks there are up to its last, and below that its {@link LayerBits}. */
    private final LongStream.Builder guide = LongStream.builder();

    private int groundMarks;
    private long length;
    private boolean finished;

    /** The buffer, from {@link #newBuffer}, is this writer's until it closes. */
    RunWriter(Path dir, long id, ByteBuffer buffer) throws IOException {
        this(dir, id, Run.path(dir, id), buffer);
    }

    /** Writes to {@code path}. If that is not the run's own, it takes the place of the run's file once it is finished. */
    RunWriter(Path dir, long id, Path path, ByteBuffer buffer) throws IOException {
        this.dir = dir;
        this.id = id;
        this.out = buffer.clear();
        this.path = path;
        this.file = OwnerOnly.open(path, CREATE, TRUNCATE_EXISTING, WRITE);
    }

    static ByteBuffer newBuffer() {
        return ByteBuffer.allocateDirect(WRITE_BYTES);
    }

    /** Rows come in order, each once. */
    void add(PackedRow row) throws IOException {
        int size = row.end() - row.start;
        if (size >= BLOCK_BYTES && blockBytes > 0) {
            // A read of its small neighbours must not fetch a large value.
            endBlock();
        }
        if (blockBytes + size > block.length) {
            block = Arrays.copyOf(block, BLOCK_BYTES + size);
        }
        System.arraycopy(row.bytes, row.start, block, blockBytes, size);
        lastRow = blockBytes;
        blockBytes += size;
        if (blockBytes >= BLOCK_BYTES) {
            endBlock();
        }
    }

    Run finish(int level, List<Span> erased) throws IOException {
        return finish(level, erased, new Culls());
    }

    /** Makes the file and its name durable. */
    Run finish(int level, List<Span> erased, Culls culls) throws IOException {
        byte[] culled = culls.encode();
        int slots = erased.size() + Math.ceilDiv(culled.length, Run.SPAN_BYTES);
        if (blockBytes > 0) {
            endBlock();
        }
        // Ground is read by the block, and nearly all of it is in slices: marks would spare no read there.
        int dropped = level == Run.SLICE ? groundMarks : 0;
        int markBytes = marks.size() - Character.BYTES * dropped;
        ByteBuffer rest = ByteBuffer.allocate(tail.size()
                + slots * Run.SPAN_BYTES
                + blocks * Run.GUIDE_ENTRY_BYTES
                + Integer.BYTES
                + markBytes
                + Run.TRAILER_BYTES);
        rest.put(tail.toByteArray());
        for (Span span : erased) {
            rest.putLong(span.start().cell()).putLong(span.start().hash());
            rest.putLong(span.end().cell()).putLong(span.end().hash());
        }
        rest.put(culled).position(tail.size() + slots * Run.SPAN_BYTES);
        guide.build()
                .forEach(entry -> rest.putInt(Math.max(0, (int) (entry >>> Integer.SIZE) - dropped))
                        .putInt((int) entry));
        rest.put(marks.toByteArray(), Character.BYTES * dropped, markBytes).putInt(markBytes / Character.BYTES);
        rest.putLong(id).putInt(level).putInt(blocks).putInt(slots | Run.HAS_MARKS);
        rest.putInt(Checksum.of(rest.array(), rest.position()));
        write(rest.array(), rest.capacity());
        drain();
        Sync.DATA.sync(file);
        if (!path.equals(Run.path(dir, id))) {
            Files.move(path, Run.path(dir, id), ATOMIC_MOVE);
        }
        Durable.directory(dir);
        finished = true;
        return Run.open(dir, id);
    }

    @Override
    public void close() throws IOException {
        file.close();
        if (!finished) {
            Files.deleteIfExists(path);
        }
    }

    private void endBlock() throws IOException {
        PackedRow last = PackedRow.at(block, lastRow);
        write(block, blockBytes);
        tail.writeBytes(ByteBuffer.allocate(Run.INDEX_ENTRY_BYTES)
                .putLong(last.cell)
                .putLong(last.hash)
                .putLong(length)
                .putInt(Checksum.of(block, blockBytes))
                .array());
        mark(last.cell);
        blocks++;
        blockBytes = 0;
    }

    private void mark(long highestCell) {
        ByteBuffer own = ByteBuffer.allocate(Character.BYTES * (lastRow / PackedRow.HEADER_BYTES + 1));
        int layers = 0;
        for (int at = 0; at < blockBytes; ) {
            PackedRow row = PackedRow.at(block, at);
            own.putChar(Marks.of(row.cell, lastCell, highestCell));
            layers |= row.isDeletion() ? 0 : LayerBits.of(block, at + PackedRow.HEADER_BYTES, row.valueStart());
            at = row.end();
        }
        marks.write(own.array(), 0, own.position());
        int count = marks.size() / Character.BYTES;
        guide.add((long) count << Integer.SIZE | Integer.toUnsignedLong(layers));
        groundMarks = highestCell < Key.FIRST_HOME.cell() ? count : groundMarks;
        lastCell = highestCell;
    }

    private void write(byte[] bytes, int count) throws IOException {
        for (int done = 0; done < count; ) {
            int piece = Math.min(count - done, out.remaining());
            out.put(bytes, done, piece);
            done += piece;
            length += piece;
            if (!out.hasRemaining()) {
                drain();
                if (length % SYNC_BYTES == 0) {
                    Sync.DATA.sync(file); // Not for safety.
                }
            }
        }
    }

    private void drain() throws IOException {
        for (out.flip(); out.hasRemaining(); ) {
            file.write(out);
        }
        out.clear();
    }
}
