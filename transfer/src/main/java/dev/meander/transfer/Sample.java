package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import dev.meander.client.Write;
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

/**
 * A uniform sample of a file's rows, from which the cluster lays out its ranges before an import.
 *
 * @param items about how many rows the whole file has
 */
public record Sample(List<Entry> entries, long items) {
    public static final int SIZE = 30_000;

    /** A smaller file is read whole in under a second. */
    static final long MIN_SEEK_BYTES = 32 << 20;

    private static final int PROBE_BYTES = 4096;
    private static final int HEAD_BYTES = 1 << 16;

    /** A row without its value, which may be large. */
    public record Entry(Write place, int bytes) {
        public static Entry of(Row row) {
            return new Entry(Write.put(row.layer(), row.id(), row.lat(), row.lon(), new byte[0]), row.bytes());
        }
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
                ? bySeeking(file, options)
                : Optional.empty();
        return quick.isPresent() ? quick.get() : byReading(file, options);
    }

    static Sample byReading(Path file, ReadOptions options) throws IOException {
        List<Entry> kept = new ArrayList<>();
        SplittableRandom random = new SplittableRandom(1);
        long[] seen = {0};
        try (InputStream bytes = Files.newInputStream(file)) {
            ItemReader.read(file.toString(), bytes, options, Report.NOBODY, row -> {
                long slot = random.nextLong(++seen[0]);
                if (kept.size() < SIZE) {
                    kept.add(Entry.of(row));
                } else if (slot < SIZE) {
                    kept.set((int) slot, Entry.of(row));
                }
            });
        }
        return new Sample(kept, seen[0]);
    }

    /**
     * Makes a small file of the real one's first lines, for its header, and of lines from all over it. Each is the line
     * after a point, since the line at a point is more often a long one. Empty if lines turn out not to be rows.
     */
    static Optional<Sample> bySeeking(Path file, ReadOptions options) throws IOException {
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
            for (int i = 0; i < SIZE; i++) {
                String block = read(in, size / SIZE * i, PROBE_BYTES);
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
        return rows.size() < SIZE * 0.9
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
