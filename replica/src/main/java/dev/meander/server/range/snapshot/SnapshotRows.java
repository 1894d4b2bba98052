package dev.meander.server.range.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.storage.Disk;
import dev.meander.wire.Change;
import dev.meander.wire.SnapshotChunk;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A range's rows and pending changes, in the pieces of a snapshot. A row is a key, two lengths, a name and a value. It holds
 * a few pieces at a time, and each read of {@link #unread} adds the next.
 */
final class SnapshotRows implements Disk.RowReader {
    private static final int HEADER_BYTES = 24;

    /** A read starts with a block of each run, which should be the lesser part of its work. */
    private static final int CHUNKS_PER_READ = 8;

    /** A read that leaves out so much ends with an empty piece, since the receiver gives up on a sender that is silent. */
    private static final int MAX_LEFT_OUT_BYTES = 32 << 20;

    private final Predicate<byte[]> isKept;
    private final long maxKeptBytes;
    private long keptBytes;
    private long leftOutBytes;

    private final int chunkBytes;
    private final Key end;
    private final ArrayDeque<ByteBuffer> chunks = new ArrayDeque<>();
    private final ArrayDeque<Change> pending;

    // The last row that it has taken.
    private Key lastKey;
    private byte @Nullable [] lastName;

    private boolean allRead;

    SnapshotRows(Span span, int chunkBytes, List<Change> pending, Predicate<byte[]> isKept, long maxKeptBytes) {
        this.isKept = isKept;
        this.maxKeptBytes = maxKeptBytes;
        this.pending = new ArrayDeque<>(pending);
        this.chunkBytes = chunkBytes;
        this.lastKey = span.start();
        this.end = span.end();
    }

    /** What must be read before the next piece, or null. */
    @Nullable
    Span unread() {
        return chunks.isEmpty() && !allRead ? new Span(lastKey, end) : null;
    }

    /** Of the {@link RangeState#isKept kept rows} that it has met. */
    long keptBytes() {
        return keptBytes;
    }

    @Override
    public boolean isFull() {
        return chunks.size() > CHUNKS_PER_READ || leftOutBytes > MAX_LEFT_OUT_BYTES;
    }

    @Override
    public void end() {
        allRead = !isFull();
        leftOutBytes = 0;
        if (!allRead && chunks.isEmpty()) {
            chunks.add(ByteBuffer.allocate(0));
        }
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        if (lastName != null && key.equals(lastKey) && Arrays.compareUnsigned(name, lastName) <= 0) {
            return;
        }
        lastKey = key;
        lastName = name;
        int size = HEADER_BYTES + name.length + value.length;
        if (isKept.test(name)) {
            keptBytes += size;
            if (keptBytes > maxKeptBytes) {
                leftOutBytes += size;
                return;
            }
        }
        if (chunks.isEmpty() || chunks.getLast().remaining() < size) {
            chunks.add(ByteBuffer.allocate(Math.max(size, chunkBytes)));
        }
        chunks.getLast()
                .putLong(key.cell())
                .putLong(key.hash())
                .putInt(name.length)
                .putInt(value.length)
                .put(name)
                .put(value);
    }

    /** Null after the last. */
    @Nullable
    SnapshotChunk nextChunk() {
        if (!chunks.isEmpty()) {
            return SnapshotChunk.newBuilder()
                    .setRows(UnsafeByteOperations.unsafeWrap(chunks.remove().flip()))
                    .build();
        }
        SnapshotChunk.Builder chunk = SnapshotChunk.newBuilder();
        for (int bytes = 0; bytes < chunkBytes && !pending.isEmpty(); ) {
            bytes += pending.element().getSerializedSize();
            chunk.addPending(pending.remove());
        }
        return chunk.getPendingCount() == 0 ? null : chunk.build();
    }

    static Changes unpack(ByteString chunk) {
        Changes changes = new Changes();
        ByteBuffer rows = chunk.asReadOnlyByteBuffer();
        while (rows.hasRemaining()) {
            Key key = new Key(rows.getLong(), rows.getLong());
            byte[] name = new byte[rows.getInt()];
            byte[] value = new byte[rows.getInt()];
            rows.get(name).get(value);
            changes.putRow(key, name, value);
        }
        return changes;
    }
}
