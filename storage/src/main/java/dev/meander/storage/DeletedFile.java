package dev.meander.storage;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file whose name is gone, and whose space is given back a piece at a time. Where freed blocks are discarded, freeing
 * hundreds of megabytes at once holds up the syncs of every log on the device by 10 to 20 ms each.
 */
final class DeletedFile implements AutoCloseable {
    static final int PIECE_BYTES = 4 << 20;

    private final FileChannel file;

    DeletedFile(Path path) throws IOException {
        file = FileChannel.open(path, WRITE);
        try {
            Files.delete(path);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Runs {@code rest} after each piece. */
    void shrink(Runnable rest) throws IOException {
        for (long left = file.size(); left > 0; ) {
            left = Math.max(0, left - PIECE_BYTES);
            file.truncate(left);
            rest.run();
        }
    }

    /** Frees whatever is left. */
    @Override
    public void close() throws IOException {
        file.close();
    }
}
