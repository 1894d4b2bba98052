package dev.meander.storage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Maps;
import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import dev.meander.storage.ManifestFile.Frame;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The records and the list of runs. One synced write to it commits a checkpoint or a merge.
 *
 * <p>Every range depends on it, so it is kept in two {@link ManifestFile}s, either of which is enough.
 */
final class Manifest {
    static final String FOLDER = "manifest";

    private static final List<String> COPIES = List.of("a", "b");

    /** The files are written anew once they are this many times the size of the records, plus {@link #SLACK_BYTES}. */
    private static final int GROWTH = 4;

    private static final long SLACK_BYTES = 256 << 10;

    /** @param endsBadly whether a frame that fails its checksum follows the last commit, as after a power loss */
    record Contents(Commit commit, SortedMap<Long, byte[]> records, boolean endsBadly) {}

    private final Path dir;
    private final SortedMap<Long, RecordValue> records = new TreeMap<>();
    private Commit latest;

    private long recordBytes;

    /** Of each file. Unknown at first and after a failure, when nothing may be appended. */
    private long fileBytes = Long.MAX_VALUE;

    /** Goes on from these contents. Its first write replaces whatever files there are. */
    Manifest(Path data, Contents contents) {
        this.dir = data.resolve(FOLDER);
        contents.records.forEach((id, bytes) -> records.put(id, new RecordValue.OfArray(bytes)));
        this.latest = contents.commit;
        this.recordBytes = records.values().stream().mapToLong(Manifest::bytes).sum();
    }

    /** Makes the manifest of a folder that has none yet, or only part of one. */
    static void create(Path data, Contents contents) throws IOException {
        OwnerOnly.createDirectories(data.resolve(FOLDER));
        new Manifest(data, contents).write(contents.commit, Map.of());
    }

    /** The later of the two copies. They differ after a crash between their writes, or where one is damaged. */
    static Contents read(Path data) throws IOException {
        Path dir = data.resolve(FOLDER);
        try (ManifestFile a = new ManifestFile(dir.resolve(COPIES.getFirst()));
                ManifestFile b = new ManifestFile(dir.resolve(COPIES.getLast()))) {
            Commit ofA = a.scan();
            Commit ofB = b.scan();
            if (ofB != null && (ofA == null || ofB.sequence() > ofA.sequence())) {
                return new Contents(ofB, b.records(), b.endsBadly());
            }
            if (ofA == null) {
                throw new DamagedDiskException("both files in " + dir + " have a wrong checksum");
            }
            return new Contents(ofA, a.records(), a.endsBadly());
        }
    }

    Commit latest() {
        return latest;
    }

    /** Atomic and durable. An empty value deletes its record. May be repeated after a failure. */
    void write(Commit commit, Map<Long, Optional<RecordValue>> changed) throws IOException {
        changed.forEach((id, value) -> {
            RecordValue old = value.isPresent() ? records.put(id, value.get()) : records.remove(id);
            recordBytes += bytes(value.orElse(null)) - bytes(old);
        });
        long before = fileBytes;
        fileBytes = Long.MAX_VALUE;
        if (before < GROWTH * recordBytes + SLACK_BYTES) {
            Frame frame = new Frame(commit, changed);
            for (String copy : COPIES) {
                append(dir.resolve(copy), frame, before);
            }
            fileBytes = before + frame.bytes();
        } else {
            Frame frame = new Frame(commit, Maps.transformValues(records, Optional::of));
            replaceCopies(frame);
            fileBytes = frame.bytes();
        }
        latest = commit;
    }

    /** If there is no room for a third file, each copy in turn gives up its own, while the other stands for both. */
    private void replaceCopies(Frame frame) throws IOException {
        try {
            for (String copy : COPIES) {
                Durable.replace(dir.resolve(copy), frame);
            }
        } catch (IOException e) {
            List<Path> copies = COPIES.stream().map(dir::resolve).toList();
            if (!Space.meansFull(e.getMessage()) || !copies.stream().allMatch(Files::exists)) {
                throw e;
            }
            // Of two that read the same, only the first is sure to have been synced.
            for (Path copy : sequence(copies.getFirst()) < sequence(copies.getLast()) ? copies : copies.reversed()) {
                if (Files.size(copy) + Files.getFileStore(copy).getUsableSpace() < frame.bytes()) {
                    throw e;
                }
                Durable.directory(dir);
                Durable.write(copy, new byte[0], WRITE, TRUNCATE_EXISTING);
                Durable.replace(copy, frame);
            }
        }
    }

    private static long sequence(Path copy) throws IOException {
        try (ManifestFile file = new ManifestFile(copy)) {
            Commit last = file.scan();
            return last == null ? -1 : last.sequence();
        }
    }

    /** Part of a frame would keep the last of a full disk's space, which is needed to make more. */
    private static void append(Path copy, Frame frame, long fileBytes) throws IOException {
        try {
            Durable.write(copy, frame, WRITE, APPEND);
        } catch (IOException e) {
            if (Space.meansFull(e.getMessage())) {
                try (FileChannel file = FileChannel.open(copy, WRITE)) {
                    file.truncate(fileBytes);
                }
            }
            throw e;
        }
    }

    private static long bytes(@Nullable RecordValue record) {
        return record == null ? 0 : ManifestFile.RECORD_HEADER_BYTES + record.size();
    }
}
