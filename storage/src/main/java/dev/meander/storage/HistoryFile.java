package dev.meander.storage;

import static dev.meander.storage.HistoryEdit.SEGMENT_BYTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Longs;
import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import dev.meander.files.Presence;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The history file, as segments of a fixed size that are named by their numbers. Other servers have the same history, so
 * it holds up no checkpoint: what does not fit on the disk is left out, and its reader's checksum then fails.
 *
 * <p>An append begins in a page that has committed bytes, and a loss of power may spoil all of that page. So those bytes
 * are first saved in a {@link PageCopy}, and the next start puts them back.
 */
final class HistoryFile {
    static final String FOLDER = "history";

    private final Path dir;
    private final Space space;
    private final Path pageCopy;

    /** Whether this process has synced their names. */
    private boolean hasFolder;

    private boolean hasPageCopy;

    HistoryFile(Path data, Space space) {
        this.dir = data.resolve(FOLDER);
        this.space = space;
        this.pageCopy = dir.resolve("page");
    }

    /** At the start, before any other write. */
    void mend() throws IOException {
        if (Presence.exists(pageCopy)) {
            space.unlessFull(this::putPageBack);
        }
    }

    /**
     * On the store's thread. Bytes are durable before the commit that names them, and stay until the one that drops them. But a
     * disk below its reserve gives them up first, since the commit may need their room.
     */
    void write(List<HistoryEdit> edits, Space.Attempt commit) throws IOException {
        List<HistoryEdit.Append> appends = new ArrayList<>();
        RangeSet<Long> unused = TreeRangeSet.create();
        for (HistoryEdit edit : edits) {
            switch (edit) {
                case HistoryEdit.Delete(long start, long end) -> unused.add(Range.closedOpen(start, end));
                case HistoryEdit.Append append -> appends.add(append);
            }
        }
        if (!space.hasRoom()) {
            delete(unused);
        }
        appends.removeIf(append -> unused.contains(append.offset()));
        if (!appends.isEmpty()) {
            space.unlessFull(() -> {
                prepare(appends.getFirst().offset());
                writeDurably(appends);
            });
        }
        commit.run();
        delete(unused);
    }

    /** On any thread. Bytes that are missing read as zeros. */
    byte[] read(long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        for (int done = 0; done < length; done += pieceAt(offset + done, length - done)) {
            long at = offset + done;
            try (FileChannel file = FileChannel.open(path(at / SEGMENT_BYTES), READ)) {
                ByteBuffer piece =
                        ByteBuffer.wrap(bytes, done, pieceAt(at, length - done)).slice();
                while (piece.hasRemaining() && file.read(piece, at % SEGMENT_BYTES + piece.position()) > 0) {}
            } catch (NoSuchFileException deleted) {
                break;
            }
        }
        return bytes;
    }

    private void prepare(long offset) throws IOException {
        if (!hasFolder) {
            OwnerOnly.createDirectories(dir);
            Durable.entry(dir);
            hasFolder = true;
        }
        int committed = (int) (offset % Sector.PAGE_BYTES);
        if (committed > 0) {
            long page = offset - committed;
            Durable.write(pageCopy, PageCopy.of(page, read(page, committed)), CREATE, WRITE);
            if (!hasPageCopy) {
                Durable.entry(pageCopy);
                hasPageCopy = true;
            }
        }
    }

    /** Also if it looks whole, as it may in the page cache alone. The rest of it may have been committed since, so all is saved first. */
    private void putPageBack() throws IOException {
        HistoryEdit.Append saved = PageCopy.read(pageCopy).orElse(null);
        if (saved != null && Presence.exists(path(saved.offset() / SEGMENT_BYTES))) {
            ByteBuffer page = ByteBuffer.wrap(read(saved.offset(), Sector.PAGE_BYTES))
                    .put(saved.bytes())
                    .clear();
            Durable.replace(pageCopy, PageCopy.of(saved.offset(), page.array()));
            writeDurably(List.of(new HistoryEdit.Append(saved.offset(), page)));
        }
        Files.delete(pageCopy);
        Durable.entry(pageCopy);
    }

    private void writeDurably(List<HistoryEdit.Append> appends) throws IOException {
        Set<Long> written = new TreeSet<>();
        try {
            for (HistoryEdit.Append append : appends) {
                append(append, written);
            }
        } finally {
            makeDurable(written);
        }
    }

    private void append(HistoryEdit.Append append, Set<Long> written) throws IOException {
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
            try (FileChannel file = FileChannel.open(path(segment), WRITE)) {
                Sync.DATA.sync(file);
            }
        }
        Durable.directory(dir);
    }

    private void delete(RangeSet<Long> unused) throws IOException {
        if (!unused.isEmpty() && Presence.exists(dir)) {
            try (Stream<Path> files = Files.list(dir)) {
                for (Path file : files.toList()) {
                    Long number = Longs.tryParse(file.getFileName().toString());
                    if (number != null
                            && unused.encloses(
                                    Range.closedOpen(number * SEGMENT_BYTES, (number + 1) * SEGMENT_BYTES))) {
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
