package dev.meander.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;

/**
 * A sync. After one fails the kernel calls the pages clean, so trying it again would prove nothing: the disk stops,
 * unless the file is new and can be written again from its start.
 */
interface Sync {
    /** fdatasync, which also covers a file's length. */
    Sync DATA = file -> file.force(false);

    void sync(FileChannel file) throws IOException;
}
