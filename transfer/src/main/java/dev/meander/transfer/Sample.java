package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import dev.meander.client.Write;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongToIntFunction;

/**
 * A uniform sample of a file's rows, from which the cluster lays out its ranges before an import.
 *
 * @param items about how many rows the whole file has
 */
public record Sample(List<Entry> entries, long items) {
    private static final int MIN_SIZE = 30_000;
    private static final int MAX_SIZE = 4_000_000;

    /** A range of the default size then has over 100 entries, which tell its size to within a tenth. */
    private static final int ITEMS_PER_ENTRY = 500;

    /** A smaller file is read whole in under a second. */
    static final long MIN_SEEK_BYTES = 32 << 20;

    private static final int PROBE_BYTES = 4096;
    private static final int HEAD_BYTES = 1 << 16;

    /** Where a row is, and its size. There may be millions. */
    public record Entry(double lat, double lon, int bytes) {
        public static Entry of(Row row) {
            return new Entry(row.lat(), row.lon(), row.bytes());
        }
    }

    /** How many entries a layout for so many items needs. */
    public static int sizeFor(long items) {
        return Math.clamp(items / ITEMS_PER_ENTRY, MIN_SIZE, MAX_SIZE);
    }

    /** A view of the entries as puts, of which only the positions count. */
    public List<Write> places() {
        return Lists.transform(entries, entry -> Write.put("sample", "sample", entry.lat, entry.lon, new byte[0]));
    }

    /** About how many bytes of names and values the whole file has. */
    public long bytes() {
        return (long) (items * entries.stream().mapToInt(Entry::bytes).average().orElse(0));
    }

    /** Says nothing of a file's faults: the import will. */
    public static Sample of(Path file, ReadOptions options) throws IOException {
        Optional<Sample> quick = Files.size(file) >= MIN_SEEK_BYTES
                        && !Format.isCompressed(file.toString())
                        && ItemReader.format(file.toString(), options).orElse(Format.CSV) != Format.GEOJSON
                        && !isParquet(file)
                ? bySeeking(file, options)
                : Optional.empty();
        return quick.isPresent() ? quick.get() : byReading(file, options);
    }

    private static boolean isParquet(Path file) throws IOException {
        try (BufferedInputStream bytes = new BufferedInputStream(Files.newInputStream(file))) {
            return ItemReader.isParquet(bytes);
        }
    }

    /** The count is not known until the end, so it draws both a fixed number of rows and a fixed share of them. */
    static Sample byReading(Path file, ReadOptions options) throws IOException {
        Reservoir number = new Reservoir(MIN_SIZE);
        Reservoir share = new Reservoir(MAX_SIZE);
        SplittableRandom random = new SplittableRandom(2);
        try (InputStream bytes = Files.newInputStream(file)) {
            ItemReader.read(file.toString(), bytes, options, Report.NOBODY, row -> {
                number.offer(row);
                if (random.nextInt(ITEMS_PER_ENTRY) == 0) {
                    share.offer(row);
                }
            });
        }
        return new Sample(share.seen > MIN_SIZE ? share.kept : number.kept, number.seen);
    }

    private static final class Reservoir {
        final List<Entry> kept = new ArrayList<>();
        long seen;
        private final SplittableRandom random = new SplittableRandom(1);
        private final int size;

        Reservoir(int size) {
            this.size = size;
        }

        void offer(Row row) {
            long slot = random.nextLong(++seen);
            if (kept.size() < size) {
                kept.add(Entry.of(row));
            } else if (slot < size) {
                kept.set((int) slot, Entry.of(row));
            }
        }
    }

    /** Empty if lines turn out not to be rows. */
    static Optional<Sample> bySeeking(Path file, ReadOptions options) throws IOException {
        return bySeeking(file, options, Sample::sizeFor);
    }

    /** The first pass tells how many rows there are, and further ones probe evenly between its points. */
    static Optional<Sample> bySeeking(Path file, ReadOptions options, LongToIntFunction sizeFor) throws IOException {
        Optional<Sample> first = probe(file, options, 0);
        if (first.isEmpty()) {
            return first;
        }
        List<Entry> entries = new ArrayList<>(first.get().entries);
        int passes = Math.ceilDiv(sizeFor.applyAsInt(first.get().items), MIN_SIZE);
        for (int pass = 1; pass < passes; pass++) {
            probe(file, options, (double) pass / passes).ifPresent(more -> entries.addAll(more.entries));
        }
        return Optional.of(new Sample(entries, first.get().items));
    }

    /**
     * Makes a small file of the real one's first lines, for its header, and of lines from all over it. Each is the line
     * after a point, since the line at a point is more often a long one.
     *
     * @param shift of the points, as a share of the distance between them
     */
    private static Optional<Sample> probe(Path file, ReadOptions options, double shift) throws IOException {
        StringBuilder small = new StringBuilder();
        long size = Files.size(file);
        long headLines;
        int headLength;
        int taken = 0;
        try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
            String head = read(in, 0, HEAD_BYTES);
            List<String> lines = head.lines().limit(Header.MAX_TITLE_ROWS).toList();
            lines.stream()
                    .map(line -> isWhole(line) ? line : "")
                    .forEach(line -> small.append(line).append('\n'));
            headLines = lines.size();
            headLength = small.length();
            for (int i = 0; i < MIN_SIZE; i++) {
                String block = read(in, (long) ((i + shift) * size / MIN_SIZE), PROBE_BYTES);
                int start = block.indexOf('\n') + 1;
                int end = block.indexOf('\n', start) + 1;
                if (end > 0 && isWhole(block.substring(start, end))) {
                    small.append(block, start, end);
                    taken++;
                }
            }
        }
        List<Row> rows = new ArrayList<>();
        try {
            InputStream bytes = new ByteArrayInputStream(small.toString().getBytes(ISO_8859_1));
            ItemReader.read(file.toString(), bytes, options, Report.NOBODY, rows::add);
        } catch (BadFileException e) {
            return Optional.empty();
        }
        rows.removeIf(row -> row.line() <= headLines);
        return rows.size() < MIN_SIZE * 0.9
                ? Optional.empty()
                : Optional.of(new Sample(
                        rows.stream().map(Entry::of).toList(), size * taken / (small.length() - headLength)));
    }

    /** A line with an open quote would swallow the ones after it. */
    private static boolean isWhole(String line) {
        return line.startsWith("{") || CharMatcher.is('"').countIn(line) % 2 == 0;
    }

    /** One character a byte, whatever the encoding. */
    private static String read(RandomAccessFile in, long position, int length) throws IOException {
        byte[] block = new byte[length];
        in.seek(position);
        return new String(block, 0, Math.max(0, in.read(block)), ISO_8859_1);
    }
}
