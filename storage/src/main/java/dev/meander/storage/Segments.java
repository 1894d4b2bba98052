package dev.meander.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import dev.meander.files.Presence;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The log's files: one endless row of sectors, cut into numbered segments of one size. A segment is written in full
 * before it is used, so a sync moves no metadata and cannot run out of space. One thread writes; another may tidy.
 */
final class Segments implements AutoCloseable {
    /** Enough for half a second of a bulk import. */
    private static final int MAX_SPARES = 12;

    /** Linux caches a file in pieces as large as the writes that made it, and a sync walks every piece it touches. */
    private static final int BLANK_SECTORS_PER_WRITE = 32;

    private static final int SECTORS_PER_PAGE = Sector.PAGE_BYTES / Sector.BYTES;
    private static final String SUFFIX = ".log";

    /** How the files are cut, and the log synced. */
    record Medium(int segmentSectors, long leastSliceBytes, Sync sync) {
        static final Medium STANDARD = new Medium((4 << 20) / Sector.BYTES, 8 << 20, Sync.DATA);
    }

    private final Path dir;
    private final Medium medium;
    private final int sectors;
    private final LogTail tail;

    // Segments first to last exist, and their names are durable.
    private long first;
    private volatile long last;

    /** The last segment that the log has asked for. */
    private volatile long needed;

    private @Nullable FileChannel open;
    private long openNumber = -1;
    private ByteBuffer cached = ByteBuffer.allocate(0);
    private long cachedNumber = -1;

    /** Takes the segments from the one that holds {@code start} on. */
    Segments(Path dir, Medium medium, long start) throws IOException {
        this.dir = dir;
        this.medium = medium;
        this.sectors = medium.segmentSectors;
        this.tail = new LogTail(dir);
        long newest = start / sectors - 1;
        first = newest + 1;
        while (Presence.exists(file(newest + 1))) {
            newest++;
        }
        last = newest;
        while (Presence.exists(file(first - 1))) {
            first--;
        }
    }

    /** For recovery: see {@link LogReader.Input}. */
    @Nullable
    ByteBuffer sector(long position) throws IOException {
        return tail.mend(this::stored, position);
    }

    private @Nullable ByteBuffer stored(long position) throws IOException {
        long number = Math.floorDiv(position, sectors);
        if (number < first || number > last) {
            return null;
        }
        if (number != cachedNumber) {
            Path file = file(number);
            if (Files.size(file) != segmentBytes()) {
                throw new DamagedDiskException(file + " has " + Files.size(file) + " bytes, not " + segmentBytes());
            }
            cached = ByteBuffer.wrap(Files.readAllBytes(file));
            cachedNumber = number;
        }
        return cached.slice((int) (position % sectors) * Sector.BYTES, Sector.BYTES);
    }

    /**
     * Makes the disk agree with what recovery read, and gives the position at which the log goes on. The last group may
     * be in the page cache alone, and after a failed sync the cache even calls it clean, so it is written again. What is
     * left of a torn group is erased, or a later tear could splice the two into one that looks whole. A log that ends
     * within a page, as one of format 1 may, gets an empty group that fills the page.
     *
     * <p>These are the only writes to pages that may hold synced groups, so those are first copied to the {@link LogTail}.
     */
    void settle(LogReader.Contents contents, Space.Patience patience) throws IOException {
        long from = contents.lastGroup() - contents.lastGroup() % SECTORS_PER_PAGE;
        ByteBuffer pages = ByteBuffer.allocate(Math.toIntExact((contents.end() - from) * Sector.BYTES));
        for (long position = from; position < contents.end(); position++) {
            pages.put(requireNonNull(sector(position)));
        }
        long end = settledEnd(contents);
        patience.run(() -> {
            // This syncs the segments' names too.
            tail.keep(pages.array());
            extendTo(end);
        });
        write(from, pages.flip());
        ByteBuffer blank = Sector.blanks(1);
        for (long position = contents.end(); position < contents.tornEnd(); position++) {
            write(position, blank.clear());
        }
        for (long number = from / sectors; number <= last; number++) {
            select(number);
        }
        sync();
        if (end > contents.end()) {
            GroupWriter filler = new GroupWriter(this::write, contents.end());
            filler.begin(0);
            filler.end();
            sync();
        }
        tail.discard();
        cached = ByteBuffer.allocate(0);
        cachedNumber = -1;
    }

    /** Where the log ends after {@link #settle}. */
    static long settledEnd(LogReader.Contents contents) {
        return Sector.wholePages(contents.end() * Sector.BYTES) / Sector.BYTES;
    }

    /** Makes the segments up to the one that holds this position. May be tried again after a failure. */
    void extendTo(long position) throws IOException {
        needed = position / sectors;
        addBlanksTo(position);
    }

    private void addBlanksTo(long position) throws IOException {
        while (last < position / sectors) {
            addBlank(position / sectors);
        }
    }

    void write(long position, ByteBuffer bytes) throws IOException {
        int end = bytes.limit();
        for (long at = position * Sector.BYTES; bytes.position() < end; ) {
            FileChannel file = select(at / segmentBytes());
            long offset = at % segmentBytes();
            bytes.limit((int) Math.min(end, bytes.position() + segmentBytes() - offset));
            at += file.write(bytes, offset);
        }
    }

    /** Makes all that was written safe. */
    void sync() throws IOException {
        if (open != null) {
            medium.sync.sync(open);
        }
    }

    /** Turns the segments wholly before {@code retired} into spares beyond {@code end}, the log's end. */
    synchronized void recycle(long retired, long end) throws IOException {
        // The segment that the log last wrote to stays, since it is still open.
        for (; first < Math.min(retired, end - 1) / sectors; first++) {
            if (last - end / sectors < MAX_SPARES) {
                addLast(file(first));
            } else {
                Files.delete(file(first));
            }
        }
    }

    /** Has the next segment ready once the current one is half full. */
    void prepare(long end) throws IOException {
        addBlanksTo(end + sectors / 2);
    }

    synchronized void dropSpares(long end) throws IOException {
        for (long spares = last - end / sectors; spares > 0; spares--) {
            dropSpare(end);
        }
    }

    /** Deletes the last segment, if {@link #prepare} would not make it again. */
    synchronized void dropSpare(long end) throws IOException {
        long spare = last;
        if (spare > (end + sectors / 2) / sectors) {
            // The log sets `needed` before it reads `last`, so it either waits for this lock or is seen here.
            last = spare - 1;
            if (needed < spare) {
                Files.delete(file(spare));
            } else {
                last = spare;
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (open != null) {
            open.close();
        }
    }

    private synchronized void addBlank(long wanted) throws IOException {
        if (last >= wanted) {
            return;
        }
        Path unfinished = dir.resolve("next.tmp");
        try {
            try (FileChannel file = OwnerOnly.open(unfinished, CREATE, WRITE)) {
                ByteBuffer blanks = Sector.blanks(BLANK_SECTORS_PER_WRITE);
                while (file.position() < segmentBytes()) {
                    int from = (int) (file.position() % Sector.BYTES);
                    int count = (int) Math.min(blanks.capacity() - from, segmentBytes() - file.position());
                    file.write(blanks.slice(from, count));
                }
                Sync.DATA.sync(file);
            }
            addLast(unfinished);
        } finally {
            Files.deleteIfExists(unfinished);
        }
    }

    private synchronized void addLast(Path segment) throws IOException {
        Files.move(segment, file(last + 1), ATOMIC_MOVE);
        Durable.directory(dir);
        last = last + 1;
    }

    private FileChannel select(long number) throws IOException {
        if (open == null || number != openNumber) {
            sync();
            close();
            open = FileChannel.open(file(number), WRITE);
            openNumber = number;
        }
        return open;
    }

    private long segmentBytes() {
        return (long) sectors * Sector.BYTES;
    }

    private Path file(long number) {
        return dir.resolve(HexFormat.of().toHexDigits(number, 10) + SUFFIX);
    }
}
