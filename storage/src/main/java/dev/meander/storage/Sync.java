package dev.meander.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/**
 * A sync. After one fails the kernel calls the pages clean, so trying it again would prove nothing: the disk stops,
 * unless the file is new and can be written again from its start.
 */
interface Sync {
    /** fdatasync, which also covers a file's length. */
    Sync DATA = file -> file.force(false);

    int BUFFER_BYTES = 128 << 10;

    void sync(FileChannel file) throws IOException;

    /** What is to be written to a file. */
    interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    /** Writes all the bytes, and syncs them. */
    static void write(Path path, byte[] bytes, OpenOption... options) throws IOException {
        write(path, out -> out.write(bytes), options);
    }

    static void write(Path path, Content content, OpenOption... options) throws IOException {
        try (FileChannel file = FileChannel.open(path, options)) {
            // Unlike the channel, its stream writes everything.
            OutputStream out = new BufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES);
            content.writeTo(out);
            out.flush();
            DATA.sync(file);
        }
    }

    /** Gives the file these bytes, atomically and durably. */
    static void replace(Path path, byte[] bytes) throws IOException {
        replace(path, out -> out.write(bytes));
    }

    static void replace(Path path, Content content) throws IOException {
        Path unfinished = path.resolveSibling(path.getFileName() + ".tmp");
        write(unfinished, content, CREATE, TRUNCATE_EXISTING, WRITE);
        Files.move(unfinished, path, ATOMIC_MOVE);
        directory(requireNonNull(path.getParent()));
    }

    static void directory(Path dir) throws IOException {
        try (FileChannel entries = FileChannel.open(dir, READ)) {
            entries.force(true);
        }
    }
}
