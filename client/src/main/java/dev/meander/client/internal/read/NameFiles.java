package dev.meander.client.internal.read;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.Closer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Temporary files for the {@link GivenNames} that do not fit in memory, one for each part. They leave nothing behind. */
final class NameFiles {
    static final int MAX_PARTS = 128;

    private static final int BYTES_PER_NAME = Integer.BYTES + Long.BYTES;
    private static final int BUFFER_BYTES = 32 << 10;

    interface Sink {
        void add(int bucket, long hash);
    }

    private record Part(FileChannel file, DataOutputStream out) {}

    private final Path folder;
    private final Map<Integer, Part> parts = new HashMap<>();
    private final Closer closer = Closer.create();

    NameFiles(Path folder) {
        this.folder = folder;
    }

    /** How many names fit in half of the folder's free space. */
    static long room(Path folder) {
        return Files.isWritable(folder) ? folder.toFile().getUsableSpace() / 2 / BYTES_PER_NAME : 0;
    }

    void write(int number, int bucket, long hash) throws IOException {
        Part part = parts.get(number);
        if (part == null) {
            FileChannel file = closer.register(
                    FileChannel.open(Files.createTempFile(folder, "meander-", ".names"), READ, WRITE, DELETE_ON_CLOSE));
            part = new Part(
                    file, new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES)));
            parts.put(number, part);
        }
        part.out.writeInt(bucket);
        part.out.writeLong(hash);
    }

    /** Gives all that was written to the part, and deletes its file. */
    void take(int number, Sink sink) throws IOException {
        Part part = parts.remove(number);
        if (part == null) {
            return;
        }
        part.out.flush();
        try (DataInputStream in = new DataInputStream(
                new BufferedInputStream(Channels.newInputStream(part.file.position(0)), BUFFER_BYTES))) {
            for (long left = part.file.size() / BYTES_PER_NAME; left > 0; left--) {
                sink.add(in.readInt(), in.readLong());
            }
        }
    }

    void close() {
        try {
            closer.close();
        } catch (IOException e) {
            // Nothing in them is needed any more.
        }
    }
}
