package dev.meander.storage;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A sync. After one fails the kernel calls the pages clean, so trying it again would prove nothing. */
interface Sync {
    /** fdatasync, which also covers a file's length. */
    Sync DATA = file -> file.force(false);

    void sync(FileChannel file) throws IOException;

    static void directory(Path dir) throws IOException {
        Sync all = file -> file.force(true);
        try (FileChannel entries = FileChannel.open(dir, READ)) {
            all.orCondemn(entries, dir);
        }
    }

    default void orCondemn(FileChannel file, Path path) {
        try {
            sync(file);
        } catch (IOException e) {
            throw failed(path, e);
        }
    }

    /** For a new file, which after a lack of space is thrown away and written again. */
    default void unlessFull(FileChannel file, Path path) throws IOException {
        try {
            sync(file);
        } catch (IOException e) {
            if (Space.meansFull(e.getMessage())) {
                throw e;
            }
            throw failed(path, e);
        }
    }

    private static DamagedDiskException failed(Path path, IOException cause) {
        return new DamagedDiskException("syncing " + path + " failed: " + cause.getMessage(), cause);
    }
}
