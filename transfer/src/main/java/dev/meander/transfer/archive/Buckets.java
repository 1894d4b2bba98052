package dev.meander.transfer.archive;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.meander.protocol.HistoryRecord;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Records sorted into buckets, as chunks of one scratch file. That has no name while it is open, so a restore that is killed leaves nothing
 * behind. One thread fills it, and then any may read.
 */
final class Buckets implements Closeable {
    private static final int MIN_CHUNK_BYTES = 4 << 10;
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    private record Chunk(long at, int length) {}

    private static final class Bucket {
        final List<Chunk> chunks = new ArrayList<>(0);
        byte[] filling = {};
        int length;
    }

    private final Path dir;
    private final FileChannel file;
    private final int chunkBytes;
    private final List<Bucket> buckets;
    private long end;

    Buckets(Path dir, int count, long memoryBytes) throws IOException {
        this.dir = dir;
        this.file = FileChannel.open(Files.createTempFile(dir, "meander-restore-", ""), READ, WRITE, DELETE_ON_CLOSE);
        this.chunkBytes = Math.clamp(memoryBytes / count, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        this.buckets = Stream.generate(Bucket::new).limit(count).toList();
    }

    void add(int number, HistoryRecord record) {
        Bucket bucket = buckets.get(number);
        if (bucket.length + record.length() > bucket.filling.length) {
            flush(bucket);
            bucket.filling = new byte[Math.max(chunkBytes, record.length())];
        }
        record.copyTo(bucket.filling, bucket.length);
        bucket.length += record.length();
    }

    /** After the last record. */
    void flush() {
        buckets.forEach(this::flush);
    }

    private void flush(Bucket bucket) {
        try {
            Channels.newOutputStream(file).write(bucket.filling, 0, bucket.length);
        } catch (IOException e) {
            throw new UncheckedIOException(new IOException(
                    "cannot sort the records in " + dir + "; name another folder with --scratch: " + e.getMessage(),
                    e));
        }
        bucket.chunks.add(new Chunk(end, bucket.length));
        end += bucket.length;
        bucket.filling = new byte[0];
        bucket.length = 0;
    }

    /** Each is a copy, since a busy item may have more records than memory holds. */
    void read(int number, Consumer<HistoryRecord> sink) throws IOException {
        for (Chunk chunk : buckets.get(number).chunks) {
            ByteBuffer bytes = ByteBuffer.allocate(chunk.length);
            while (bytes.hasRemaining()) {
                if (file.read(bytes, chunk.at + bytes.position()) < 0) {
                    throw new EOFException("the scratch file in " + dir + " has been cut");
                }
            }
            for (HistoryRecord record : HistoryRecord.listOf(bytes.array())) {
                byte[] copy = new byte[record.length()];
                record.copyTo(copy, 0);
                sink.accept(new HistoryRecord(copy, 0));
            }
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
