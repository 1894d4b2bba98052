package dev.meander.storage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The records and the list of runs. One synced write to it commits a checkpoint or a merge.
 *
 * <p>Every range depends on it, so it is kept in two files, either of which is enough. A file is a series of frames,
 * one for each {@link Commit}. The first has all records, and each later one those that changed. A frame is padded to
 * whole pages, so that writing it never touches an earlier one. Big-endian:
 *
 * <pre>
 * header   CRC32C of all up to the padding (4 bytes), length from the frame's start to there (4)
 * commit   sequence (8), checkpoint number (8), batches (8), log position (8), doubtful tail (1), runs (4), ids (8 each)
 * records  each: id (8), length (4; -1 deletes it), bytes
 * </pre>
 */
final class Manifest {
    static final String FOLDER = "manifest";

    private static final List<String> COPIES = List.of("a", "b");
    private static final int HEADER_BYTES = 8;
    private static final int COMMIT_BYTES = 37;
    private static final int RECORD_HEADER_BYTES = 12;
    private static final int DELETED = -1;

    /** The files are written anew once they are this many times the size of the records, plus {@link #SLACK_BYTES}. */
    private static final int GROWTH = 4;

    private static final long SLACK_BYTES = 256 << 10;

    /** @param endsBadly whether a frame that fails its checksum follows the last commit, as after a power loss */
    record Contents(Commit commit, SortedMap<Long, byte[]> records, boolean endsBadly) {}

    private final Path dir;
    private final SortedMap<Long, byte[]> records;
    private Commit latest;

    private long recordBytes;

    /** Of each file. Unknown at first and after a failure, when nothing may be appended. */
    private long fileBytes = Long.MAX_VALUE;

    /** Goes on from these contents. Its first write replaces whatever files there are. */
    Manifest(Path data, Contents contents) {
        this.dir = data.resolve(FOLDER);
        this.records = new TreeMap<>(contents.records);
        this.latest = contents.commit;
        this.recordBytes = records.values().stream().mapToLong(Manifest::bytes).sum();
    }

    /** Makes the manifest of a folder that has none yet, or only part of one. */
    static void create(Path data, Contents contents) throws IOException {
        Files.createDirectories(data.resolve(FOLDER));
        new Manifest(data, contents).write(contents.commit, Map.of());
    }

    /** The later of the two copies. They differ after a crash between their writes, or where one is damaged. */
    static Contents read(Path data) throws IOException {
        Path dir = data.resolve(FOLDER);
        Contents best = null;
        for (String copy : COPIES) {
            Contents contents = decode(ByteBuffer.wrap(Files.readAllBytes(dir.resolve(copy))));
            if (contents != null && (best == null || contents.commit.sequence() > best.commit.sequence())) {
                best = contents;
            }
        }
        if (best == null) {
            throw new DamagedDiskException("both files in " + dir + " have a wrong checksum");
        }
        return best;
    }

    Commit latest() {
        return latest;
    }

    /** Atomic and durable. An empty value deletes its record. May be repeated after a failure. */
    void write(Commit commit, Map<Long, Optional<byte[]>> changed) throws IOException {
        changed.forEach((id, value) -> {
            byte[] old = value.isPresent() ? records.put(id, value.get()) : records.remove(id);
            recordBytes += bytes(value.orElse(null)) - bytes(old);
        });
        long before = fileBytes;
        fileBytes = Long.MAX_VALUE;
        if (before < GROWTH * recordBytes + SLACK_BYTES) {
            byte[] frame = encode(commit, changed);
            for (String copy : COPIES) {
                Sync.write(dir.resolve(copy), frame, WRITE, APPEND);
            }
            fileBytes = before + frame.length;
        } else {
            byte[] frame = encode(commit, Maps.transformValues(records, Optional::of));
            for (String copy : COPIES) {
                Sync.replace(dir.resolve(copy), frame);
            }
            fileBytes = frame.length;
        }
        latest = commit;
    }

    private static long bytes(byte @Nullable [] record) {
        return record == null ? 0 : RECORD_HEADER_BYTES + record.length;
    }

    private static byte[] encode(Commit commit, Map<Long, Optional<byte[]>> records) {
        long size = HEADER_BYTES + COMMIT_BYTES + 8L * commit.runs().size();
        for (Optional<byte[]> value : records.values()) {
            size += RECORD_HEADER_BYTES + value.map(bytes -> bytes.length).orElse(0);
        }
        ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(Sector.wholePages(size)));
        Checkpoint checkpoint = commit.checkpoint();
        out.putInt(0).putInt((int) size).putLong(commit.sequence());
        out.putLong(checkpoint.number()).putLong(checkpoint.batches()).putLong(checkpoint.logPosition());
        out.put((byte) (commit.doubtfulTail() ? 1 : 0)).putInt(commit.runs().size());
        commit.runs().forEach(out::putLong);
        records.forEach((id, value) -> value.ifPresentOrElse(
                bytes -> out.putLong(id).putInt(bytes.length).put(bytes),
                () -> out.putLong(id).putInt(DELETED)));
        return out.putInt(0, Checksum.of(out.slice(4, (int) size - 4))).array();
    }

    /** Null if not even the first frame is whole. */
    private static @Nullable Contents decode(ByteBuffer file) {
        SortedMap<Long, byte[]> records = new TreeMap<>();
        Commit commit = null;
        int at = 0;
        while (file.capacity() - at >= Sector.PAGE_BYTES) {
            int size = file.getInt(at + 4);
            if (size < HEADER_BYTES + COMMIT_BYTES
                    || Sector.wholePages(size) > file.capacity() - at
                    || file.getInt(at) != Checksum.of(file.slice(at + 4, size - 4))
                    // Some file systems show blocks of an earlier file at the end of one that a crash cut short.
                    || (commit != null && file.getLong(at + HEADER_BYTES) != commit.sequence() + 1)) {
                break;
            }
            commit = decodeFrame(file.slice(at + HEADER_BYTES, size - HEADER_BYTES), records);
            at += (int) Sector.wholePages(size);
        }
        return commit == null ? null : new Contents(commit, records, at < file.capacity());
    }

    private static Commit decodeFrame(ByteBuffer in, SortedMap<Long, byte[]> records) {
        long sequence = in.getLong();
        Checkpoint checkpoint = new Checkpoint(in.getLong(), in.getLong(), in.getLong());
        boolean doubtfulTail = in.get() != 0;
        List<Long> runs = new ArrayList<>();
        for (int count = in.getInt(); count > 0; count--) {
            runs.add(in.getLong());
        }
        while (in.hasRemaining()) {
            long id = in.getLong();
            int length = in.getInt();
            if (length == DELETED) {
                records.remove(id);
            } else {
                byte[] value = new byte[length];
                in.get(value);
                records.put(id, value);
            }
        }
        return new Commit(sequence, checkpoint, doubtfulTail, runs);
    }
}
