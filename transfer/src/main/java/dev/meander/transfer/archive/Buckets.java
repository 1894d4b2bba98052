package dev.meander.transfer.archive;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.meander.protocol.HistoryRecord;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records sorted into scratch files, so that all those of one item are in one, and each fits in memory. One thread fills it. */
final class Buckets implements Closeable {
    private static final int MIN_BUFFER_BYTES = 4 << 10;
    private static final int MAX_BUFFER_BYTES = 256 << 10;

    private final Path dir;
    private final int bufferBytes;
    private final byte[] @Nullable [] buffers;
    private final int[] lengths;

    Buckets(Path dir, int count, long memoryBytes) {
        this.dir = dir;
        this.bufferBytes = Math.clamp(memoryBytes / count, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
        this.buffers = new byte[count][];
        this.lengths = new int[count];
    }

    void add(int bucket, HistoryRecord record) {
        if (lengths[bucket] + record.length() > bufferBytes) {
            flush(bucket);
        }
        if (buffers[bucket] == null) {
            buffers[bucket] = new byte[Math.max(bufferBytes, record.length())];
        }
        record.copyTo(buffers[bucket], lengths[bucket]);
        lengths[bucket] += record.length();
    }

    /** After the last record. */
    void flush() {
        IntStream.range(0, lengths.length).forEach(this::flush);
    }

    private void flush(int bucket) {
        if (lengths[bucket] == 0) {
            return;
        }
        try (OutputStream out = Files.newOutputStream(file(bucket), CREATE, WRITE, APPEND)) {
            out.write(buffers[bucket], 0, lengths[bucket]);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    new IOException("cannot keep scratch files in " + dir + "; see --scratch: " + e.getMessage(), e));
        }
        lengths[bucket] = 0;
        buffers[bucket] = null;
    }

    /** One at a time, since a busy item may have more records than memory holds. */
    void read(int bucket, Consumer<HistoryRecord> sink) throws IOException {
        if (Files.notExists(file(bucket))) {
            return;
        }
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file(bucket)), MAX_BUFFER_BYTES)) {
            for (byte[] length = in.readNBytes(Integer.BYTES);
                    length.length > 0;
                    length = in.readNBytes(Integer.BYTES)) {
                byte[] record = Arrays.copyOf(
                        length, ByteBuffer.wrap(length).order(LITTLE_ENDIAN).getInt());
                ByteStreams.readFully(in, record, length.length, record.length - length.length);
                sink.accept(new HistoryRecord(record, 0));
            }
        }
    }

    private Path file(int bucket) {
        return dir.resolve(Integer.toString(bucket));
    }

    @Override
    public void close() throws IOException {
        MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
