package dev.meander.storage;

import static java.nio.file.StandardOpenOption.READ;

import com.google.common.io.ByteStreams;
import dev.meander.files.Durable;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One copy of the {@link Manifest}: a series of frames, one for each {@link Commit}. The first has all records, and each
 * later one those that changed. A frame is padded to whole pages, so that writing it never touches an earlier one. Big-endian:
 *
 * <pre>
 * header   CRC32C of all up to the padding (4 bytes), length from the frame's start to there (4)
 * commit   sequence (8), checkpoint number (8), batches (8), log position (8), doubtful tail (1), runs (4), ids (8 each)
 * records  each: id (8), length (4; -1 deletes it), bytes
 * </pre>
 *
 * <p>A file is several times the size of its records, and those may be a good part of the heap. So neither a file nor a
 * frame is ever in memory whole.
 */
final class ManifestFile implements AutoCloseable {
    static final int RECORD_HEADER_BYTES = 12;

    private static final int HEADER_BYTES = 8;
    private static final int COMMIT_BYTES = 37;
    private static final int DELETED = -1;

    /** Where a record's bytes lie in the file. */
    private record Extent(long start, int length) {}

    private final FileChannel file;
    private final Map<Long, Extent> extents = new HashMap<>();
    private @Nullable Commit commit;
    private long end;

    ManifestFile(Path path) throws IOException {
        file = FileChannel.open(path, READ);
    }

    /** Reads up to the last whole frame, and returns its commit. Null if not even the first is whole. */
    @Nullable
    Commit scan() throws IOException {
        for (int size = wholeFrameBytes(); size > 0; size = wholeFrameBytes()) {
            DataInputStream in = new DataInputStream(from(end + HEADER_BYTES));
            Commit next = readCommit(in);
            // Some file systems show blocks of an earlier file at the end of one that a crash cut short.
            if (commit != null && next.sequence() != commit.sequence() + 1) {
                break;
            }
            commit = next;
            findRecords(in, end + leadBytes(next), end + size);
            end += Sector.wholePages(size);
        }
        return commit;
    }

    /** After the scan: whether anything follows the last whole frame. */
    boolean endsBadly() throws IOException {
        return end < file.size();
    }

    /** After the scan. */
    SortedMap<Long, byte[]> records() throws IOException {
        SortedMap<Long, byte[]> records = new TreeMap<>();
        for (Map.Entry<Long, Extent> entry : extents.entrySet()) {
            byte[] value = new byte[entry.getValue().length];
            ByteStreams.readFully(new Tail(entry.getValue().start), value);
            records.put(entry.getKey(), value);
        }
        return records;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** The length of the next frame, or 0 if there is none with a right checksum. */
    private int wholeFrameBytes() throws IOException {
        long left = file.size() - end;
        if (left < Sector.PAGE_BYTES) {
            return 0;
        }
        InputStream in = from(end);
        int expected = new DataInputStream(in).readInt();
        CheckedInputStream checked = new CheckedInputStream(in, new CRC32C());
        int size = new DataInputStream(checked).readInt();
        if (size < HEADER_BYTES + COMMIT_BYTES || Sector.wholePages(size) > left) {
            return 0;
        }
        ByteStreams.exhaust(ByteStreams.limit(checked, size - HEADER_BYTES));
        return (int) checked.getChecksum().getValue() == expected ? size : 0;
    }

    private InputStream from(long position) {
        return new BufferedInputStream(new Tail(position));
    }

    private static Commit readCommit(DataInputStream in) throws IOException {
        long sequence = in.readLong();
        Checkpoint checkpoint = new Checkpoint(in.readLong(), in.readLong(), in.readLong());
        boolean doubtfulTail = in.readBoolean();
        List<Long> runs = new ArrayList<>();
        for (int count = in.readInt(); count > 0; count--) {
            runs.add(in.readLong());
        }
        return new Commit(sequence, checkpoint, doubtfulTail, runs);
    }

    private void findRecords(DataInputStream in, long start, long frameEnd) throws IOException {
        for (long at = start; at < frameEnd; ) {
            long id = in.readLong();
            int length = in.readInt();
            at += RECORD_HEADER_BYTES;
            if (length == DELETED) {
                extents.remove(id);
            } else {
                extents.put(id, new Extent(at, length));
                in.skipNBytes(length);
                at += length;
            }
        }
    }

    /** Of a frame, up to its records. */
    private static long leadBytes(Commit commit) {
        return HEADER_BYTES + COMMIT_BYTES + 8L * commit.runs().size();
    }

    /** The file from some position on. */
    private final class Tail extends InputStream {
        private long position;

        Tail(long position) {
            this.position = position;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            int count = file.read(ByteBuffer.wrap(into, offset, Math.min(length, Durable.BUFFER_BYTES)), position);
            position += Math.max(0, count);
            return count;
        }

        @Override
        public long skip(long count) {
            position += count;
            return count;
        }
    }

    /** A frame to be written, as often as need be. An empty value deletes its record. */
    static final class Frame implements Durable.Content {
        private final Commit commit;
        private final Map<Long, Optional<RecordValue>> records;
        private final int size;
        private final int checksum;

        Frame(Commit commit, Map<Long, Optional<RecordValue>> records) throws IOException {
            this.commit = commit;
            this.records = records;
            long bytes = leadBytes(commit);
            for (Optional<RecordValue> value : records.values()) {
                bytes += RECORD_HEADER_BYTES + value.map(RecordValue::size).orElse(0);
            }
            this.size = Math.toIntExact(bytes);
            CheckedOutputStream checked = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
            writeChecked(new DataOutputStream(checked));
            this.checksum = (int) checked.getChecksum().getValue();
        }

        /** With its padding. */
        long bytes() {
            return Sector.wholePages(size);
        }

        @Override
        public void writeTo(OutputStream target) throws IOException {
            DataOutputStream out = new DataOutputStream(target);
            out.writeInt(checksum);
            writeChecked(out);
            out.write(new byte[(int) (bytes() - size)]);
        }

        private void writeChecked(DataOutputStream out) throws IOException {
            out.writeInt(size);
            out.writeLong(commit.sequence());
            out.writeLong(commit.checkpoint().number());
            out.writeLong(commit.checkpoint().batches());
            out.writeLong(commit.checkpoint().logPosition());
            out.writeBoolean(commit.doubtfulTail());
            out.writeInt(commit.runs().size());
            for (long run : commit.runs()) {
                out.writeLong(run);
            }
            for (Map.Entry<Long, Optional<RecordValue>> record : records.entrySet()) {
                RecordValue value = record.getValue().orElse(null);
                out.writeLong(record.getKey());
                out.writeInt(value == null ? DELETED : value.size());
                if (value != null) {
                    value.writeTo(out);
                }
            }
        }
    }
}
