package dev.meander.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Longs;
import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The history file, as segments of a fixed size that are named by their numbers. Other servers have the same history, so
 * it holds up no checkpoint: what does not fit on the disk is left out, and its reader's checksum then fails.
 */
final class HistoryFile {
    static final String FOLDER = "history";
    private static final int SEGMENT_BYTES = 4 << 20;

    private final Path dir;
    private final Space space;

    /** The segments before this one are known to be deleted. */
    private long firstSegment;

    HistoryFile(Path data, Space space) {
        this.dir = data.resolve(FOLDER);
        this.space = space;
    }

    /** On the store's thread, before the commit that names these bytes. */
    void write(List<HistoryEdit> edits) throws IOException {
        Set<Long> written = new TreeSet<>();
        for (HistoryEdit edit : edits) {
            switch (edit) {
                case HistoryEdit.Trim(long offset) -> deleteBefore(offset / SEGMENT_BYTES);
                case HistoryEdit.Append append -> space.unlessFull(() -> append(append, written));
            }
        }
        if (!written.isEmpty()) {
            space.unlessFull(() -> makeDurable(written));
        }
    }

    /** On any thread. Bytes that are missing read as zeros. */
    byte[] read(long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        for (int done = 0; done < length; done += pieceAt(offset + done, length - done)) {
            long at = offset + done;
            try (FileChannel file = FileChannel.open(path(at / SEGMENT_BYTES), READ)) {
                var _ = Channels.newInputStream(file.position(at % SEGMENT_BYTES))
                        .readNBytes(bytes, done, pieceAt(at, length - done));
            } catch (NoSuchFileException deleted) {
                break;
            }
        }
        return bytes;
    }

    private void append(HistoryEdit.Append append, Set<Long> written) throws IOException {
        if (!Presence.exists(dir)) {
            OwnerOnly.createDirectories(dir);
        }
        int length = append.bytes().remaining();
        for (int done = 0; done < length; ) {
            long at = append.offset() + done;
            try (FileChannel file = OwnerOnly.open(path(at / SEGMENT_BYTES), CREATE, WRITE)) {
                written.add(at / SEGMENT_BYTES);
                ByteBuffer piece = append.bytes().slice().slice(done, pieceAt(at, length - done));
                done += file.write(piece, at % SEGMENT_BYTES);
            }
        }
    }

    private void makeDurable(Set<Long> segments) throws IOException {
        for (long segment : segments) {
            if (segment >= firstSegment) {
                try (FileChannel file = FileChannel.open(path(segment), WRITE)) {
                    Sync.DATA.sync(file);
                }
            }
        }
        Durable.directory(dir);
    }

    private void deleteBefore(long segment) throws IOException {
        if (segment > firstSegment && Presence.exists(dir)) {
            firstSegment = segment;
            try (Stream<Path> files = Files.list(dir)) {
                for (Path file : files.toList()) {
                    Long number = Longs.tryParse(file.getFileName().toString());
                    if (number != null && number < segment) {
                        Files.delete(file);
                    }
                }
            }
        }
    }

    /** How many of so many bytes from this offset lie in one segment. */
    private static int pieceAt(long offset, int length) {
        return (int) Math.min(length, SEGMENT_BYTES - offset % SEGMENT_BYTES);
    }

    private Path path(long segment) {
        return dir.resolve(Long.toString(segment));
    }
}
