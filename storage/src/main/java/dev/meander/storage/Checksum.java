package dev.meander.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC32C, which guards every byte that is stored. */
final class Checksum {
    private Checksum() {}

    /** Consumes the buffer. */
    static int of(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    static int of(byte[] bytes, int length) {
        return of(ByteBuffer.wrap(bytes, 0, length));
    }
}
