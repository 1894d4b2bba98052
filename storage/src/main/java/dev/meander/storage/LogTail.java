package dev.meander.storage;

import dev.meander.files.Durable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * A second copy of the log's last pages, which exists only while a start writes to them. A loss of power may spoil such
 * a page with the synced groups in it, and the next start then reads those here. The file is a row of sectors.
 */
final class LogTail {
    private final Path file;
    private final Map<Long, ByteBuffer> byPosition = new HashMap<>();

    LogTail(Path dir) throws IOException {
        file = dir.resolve("tail");
        ByteBuffer sectors = ByteBuffer.wrap(Presence.exists(file) ? Files.readAllBytes(file) : new byte[0]);
        for (int at = 0; at + Sector.BYTES <= sectors.capacity(); at += Sector.BYTES) {
            ByteBuffer sector = sectors.slice(at, Sector.BYTES);
            byPosition.put(Sector.position(sector), sector);
        }
    }

    /** The sector as it was read from its segment, or its copy if it is spoilt. */
    ByteBuffer mend(ByteBuffer sector, long position) {
        ByteBuffer copy = byPosition.get(position);
        return copy != null && Sector.state(sector, position) == Sector.State.DAMAGED ? copy.duplicate() : sector;
    }

    void keep(byte[] sectors) throws IOException {
        Durable.replace(file, sectors);
    }

    /** If a loss of power brings it back, it holds only what the log has for good. */
    void discard() throws IOException {
        byPosition.clear();
        Files.deleteIfExists(file);
    }
}
