package dev.meander.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The file that holds the start of one page of the history while that page is being written: a CRC32C of the rest (4 bytes),
 * the offset (8), the length (4), and the bytes, padded to a page.
 */
final class PageCopy {
    private static final int HEAD_BYTES = 16;
    private static final int BYTES = HEAD_BYTES + Sector.PAGE_BYTES;

    private PageCopy() {}

    static byte[] of(long offset, byte[] bytes) {
        ByteBuffer file = ByteBuffer.allocate(BYTES)
                .putInt(0)
                .putLong(offset)
                .putInt(bytes.length)
                .put(bytes);
        return file.putInt(0, checksum(file)).array();
    }

    /** The write that puts the bytes back. Empty if the file is torn itself. */
    static Optional<HistoryEdit.Append> read(Path path) throws IOException {
        ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(path));
        return file.capacity() == BYTES && file.getInt() == checksum(file)
                ? Optional.of(new HistoryEdit.Append(file.getLong(), file.slice(HEAD_BYTES, file.getInt())))
                : Optional.empty();
    }

    private static int checksum(ByteBuffer file) {
        CRC32C crc = new CRC32C();
        crc.update(file.slice(Integer.BYTES, BYTES - Integer.BYTES));
        return (int) crc.getValue();
    }
}
