package dev.meander.files;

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
 * Changes to files and folders that outlast a loss of power. A new name does so only once its folder is synced. What is
 * made here is {@linkplain OwnerOnly its owner's alone}.
 */
public final class Durable {
    public static final int BUFFER_BYTES = 128 << 10;

    /** What is to be written to a file. */
    public interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    private Durable() {}

    /** Writes all the bytes, and syncs them, but not the folder. */
    public static void write(Path path, byte[] bytes, OpenOption... options) throws IOException {
        write(path, out -> out.write(bytes), options);
    }

    public static void write(Path path, Content content, OpenOption... options) throws IOException {
        try (FileChannel file = OwnerOnly.open(path, options)) {
            // Unlike the channel, its stream writes everything.
            OutputStream out = new BufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES);
            content.writeTo(out);
            out.flush();
            file.force(false);
        }
    }

    /** Gives the file these bytes, atomically. */
    public static void replace(Path path, byte[] bytes) throws IOException {
        replace(path, out -> out.write(bytes));
    }

    public static void replace(Path path, Content content) throws IOException {
        Path unfinished = path.resolveSibling(path.getFileName() + ".tmp");
        try {
            write(unfinished, content, CREATE, TRUNCATE_EXISTING, WRITE);
        } catch (IOException e) {
            // It may have taken the last of the disk's space.
            try {
                Files.deleteIfExists(unfinished);
            } catch (IOException too) {
                e.addSuppressed(too);
            }
            throw e;
        }
        Files.move(unfinished, path, ATOMIC_MOVE);
        entry(path);
    }

    /** Syncs the name of this file or folder, in the folder that holds it. */
    public static void entry(Path path) throws IOException {
        directory(requireNonNull(path.toAbsolutePath().getParent()));
    }

    /** Syncs the names in the folder. */
    public static void directory(Path dir) throws IOException {
        try (FileChannel entries = FileChannel.open(dir, READ)) {
            entries.force(true);
        }
    }

    /**
     * Makes the folder and those above it, and syncs each into its parent: also one that was there, since its maker may
     * have been killed first. Gives its real path.
     */
    public static Path createDirectories(Path dir) throws IOException {
        int missing = 0;
        for (Path level = dir.toAbsolutePath(); level != null && Files.notExists(level); level = level.getParent()) {
            missing++;
        }
        Path real = OwnerOnly.createDirectories(dir).toRealPath();
        for (Path parent = real.getParent(); parent != null; parent = parent.getParent(), missing--) {
            try {
                directory(parent);
            } catch (IOException e) {
                // Further up are other people's folders and file systems, which need not allow it.
                if (missing > 0) {
                    throw e;
                }
            }
        }
        return real;
    }
}
