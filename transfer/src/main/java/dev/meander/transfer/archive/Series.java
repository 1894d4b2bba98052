package dev.meander.transfer.archive;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toCollection;

import com.google.common.primitives.Longs;
import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import dev.meander.protocol.HistoryRecord;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files of one series, in a folder of its own. Each is named by the place at which it starts, and holds whole frames. A frame is,
 * little-endian: its length (4 bytes), a checksum (4), its three times (24), and its records as servers store them. The checksum, a CRC-32C, also
 * covers the archive's id, the series and the place, so no frame passes for another.
 */
final class Series implements Closeable {
    private static final long FILE_BYTES = 256 << 20;

    /** Several times the largest page of a feed. */
    private static final int MAX_FRAME_BYTES = 128 << 20;

    private static final Pattern FILE = Pattern.compile("[0-9]{18}");

    private final Path dir;
    private final byte[] identity;

    /** The file that is being written. */
    private @Nullable FileChannel open;

    private boolean unsynced;

    Series(Path archive, String id, String name) {
        this.dir = archive.resolve(name);
        this.identity = (id + "/" + name).getBytes(UTF_8);
    }

    /** Undoes what was appended after this place. False if the files end before it. */
    boolean cutAt(long end) throws IOException {
        NavigableSet<Long> starts = starts();
        for (long start : starts.tailSet(end)) {
            Files.delete(file(start));
        }
        Long last = starts.lower(end);
        if (last == null) {
            return end == 0;
        }
        try (FileChannel file = FileChannel.open(file(last), WRITE)) {
            file.truncate(end - last).force(false);
            return file.size() == end - last;
        }
    }

    void append(long at, Frame frame) throws IOException {
        if (open != null && open.position() >= FILE_BYTES) {
            close();
        }
        if (open == null) {
            Durable.createDirectories(dir);
            open = OwnerOnly.open(file(at), CREATE_NEW, WRITE);
            Durable.directory(dir);
        }
        ByteBuffer bytes = ByteBuffer.allocate(frame.bytes()).order(LITTLE_ENDIAN);
        bytes.putInt(bytes.limit())
                .putInt(0)
                .putLong(frame.receivedMillis())
                .putLong(frame.completeUntilMillis())
                .putLong(frame.clusterMillis());
        int next = bytes.position();
        for (HistoryRecord record : frame.records()) {
            record.copyTo(bytes.array(), next);
            next += record.length();
        }
        bytes.putInt(Integer.BYTES, checksum(at, bytes.array()));
        unsynced = true;
        Channels.newOutputStream(open).write(bytes.array());
    }

    void sync() throws IOException {
        if (open != null && unsynced) {
            open.force(false);
            unsynced = false;
        }
    }

    /** The next frame starts a new file. */
    @Override
    public void close() throws IOException {
        if (open != null) {
            sync();
            open.close();
            open = null;
        }
    }

    /** Deletes the files that end before this place. */
    void deleteBefore(long place) throws IOException {
        NavigableSet<Long> starts = starts().headSet(place, true);
        starts.pollLast();
        for (long start : starts) {
            Files.delete(file(start));
        }
    }

    void read(long from, long to, Predicate<Frame> reader) throws IOException {
        NavigableSet<Long> starts = starts();
        for (long at = from; at < to; ) {
            Long start = starts.floor(at);
            if (start == null) {
                throw new IllegalArgumentException(dir + " lacks the file that has byte " + at + " of its series");
            }
            long end = Math.min(to, Objects.requireNonNullElse(starts.higher(start), to));
            try (FileChannel file = FileChannel.open(file(start), READ)) {
                InputStream in = new BufferedInputStream(Channels.newInputStream(file.position(at - start)));
                while (at < end) {
                    byte[] bytes = readFrame(in, start, at);
                    at += bytes.length;
                    if (!reader.test(decode(bytes))) {
                        return;
                    }
                }
            } catch (NoSuchFileException e) {
                throw new IllegalArgumentException(file(start) + " is missing", e);
            }
        }
    }

    /** Reads every file between two places, and names each that is not whole, by the place at which it should end. */
    NavigableMap<Long, String> check(long from, long to) throws IOException {
        List<Long> borders = new ArrayList<>(List.of(from));
        borders.addAll(starts().subSet(from, false, to, false));
        borders.add(to);
        NavigableMap<Long, String> faults = new TreeMap<>();
        for (int i = 1; i < borders.size(); i++) {
            try {
                read(borders.get(i - 1), borders.get(i), _ -> true);
            } catch (IllegalArgumentException damage) {
                faults.put(borders.get(i), String.valueOf(damage.getMessage()));
            }
        }
        return faults;
    }

    /** Of a series whose end is lost: the time up to which its last whole frames are complete, or 0. */
    long lastCompleteMillis(long end) throws IOException {
        AtomicLong millis = new AtomicLong();
        for (long start : starts().descendingSet()) {
            try {
                read(start, end, frame -> {
                    millis.accumulateAndGet(frame.completeUntilMillis(), Math::max);
                    return true;
                });
            } catch (IllegalArgumentException lost) {
                // The frames before it count.
            }
            if (millis.get() != 0) {
                break;
            }
        }
        return millis.get();
    }

    private byte[] readFrame(InputStream in, long start, long at) throws IOException {
        byte[] header = in.readNBytes(Frame.HEADER_BYTES);
        if (header.length == 0) {
            throw new IllegalArgumentException(file(start) + " is cut short, or " + file(at) + " is missing");
        }
        int length = header.length < Frame.HEADER_BYTES
                ? 0
                : ByteBuffer.wrap(header).order(LITTLE_ENDIAN).getInt();
        if (length >= Frame.HEADER_BYTES && length <= MAX_FRAME_BYTES) {
            byte[] bytes = Arrays.copyOf(header, length);
            int rest = length - header.length;
            if (in.readNBytes(bytes, header.length, rest) == rest
                    && ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).getInt(Integer.BYTES) == checksum(at, bytes)) {
                return bytes;
            }
        }
        throw new IllegalArgumentException(file(start) + " is damaged or cut short, from byte " + (at - start) + " on");
    }

    private static Frame decode(byte[] bytes) {
        ByteBuffer times = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).position(2 * Integer.BYTES);
        return new Frame(
                times.getLong(), times.getLong(), times.getLong(), HistoryRecord.listOf(bytes, Frame.HEADER_BYTES));
    }

    private int checksum(long at, byte[] frame) {
        CRC32C crc = new CRC32C();
        crc.update(identity);
        crc.update(Longs.toByteArray(at));
        crc.update(frame, 2 * Integer.BYTES, frame.length - 2 * Integer.BYTES);
        return (int) crc.getValue();
    }

    private NavigableSet<Long> starts() throws IOException {
        try {
            return ShareFolder.names(dir).stream()
                    .filter(FILE.asMatchPredicate())
                    .map(Long::valueOf)
                    .collect(toCollection(TreeSet::new));
        } catch (NoSuchFileException none) {
            return new TreeSet<>();
        }
    }

    private Path file(long start) {
        return dir.resolve(String.format(Locale.ROOT, "%018d", start));
    }
}
