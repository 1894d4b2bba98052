package dev.meander.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * RocksDB 11.8 spins for ever in {@code open} if a flipped bit turns the type of a record in its manifest or log into
 * one of those for recycled files, since it reads the type before the checksum. This finds such a record first.
 */
final class RocksLogs {
    private static final int BLOCK_BYTES = 32 << 10;

    /** Little-endian: a masked CRC32C of type and payload (4 bytes), the payload's length (2), the type (1). */
    private static final int HEADER_BYTES = 7;

    private static final int LAST_PLAIN_TYPE = 4;
    private static final int CHECKSUM_MASK = 0xa282ead8;

    private RocksLogs() {}

    static void check(Path dir) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(dir, "{MANIFEST-*,*.log}")) {
            for (Path file : files) {
                if (firstBadType(Files.readAllBytes(file)) > LAST_PLAIN_TYPE) {
                    throw new DamagedDiskException(file + " has a record of an impossible type");
                }
            }
        }
    }

    /** The type of the first record that is not whole, or 0. RocksDB judges every other kind of bad record itself. */
    private static int firstBadType(byte[] bytes) {
        ByteBuffer log = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at + HEADER_BYTES <= bytes.length; ) {
            int length = log.getChar(at + 4);
            CRC32C crc = new CRC32C();
            crc.update(bytes, at + 6, Math.min(1 + length, bytes.length - at - 6));
            if (Integer.rotateRight((int) crc.getValue(), 15) + CHECKSUM_MASK != log.getInt(at)) {
                return Byte.toUnsignedInt(bytes[at + 6]);
            }
            at += HEADER_BYTES + length;
            int leftInBlock = -at & (BLOCK_BYTES - 1);
            at += leftInBlock < HEADER_BYTES ? leftInBlock : 0;
        }
        return 0;
    }
}
