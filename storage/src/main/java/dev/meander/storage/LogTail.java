package dev.meander.storage;

import dev.meander.files.Durable;
import dev.meander.files.Presence;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A second copy of the log's last pages, which exists only while a start writes to them. A loss of power may spoil such
 * a page with the synced groups in it, and the next start then reads those here. The file is a row of sectors.
 */
final class LogTail {
    private final Path file;
    private final Map<Long, ByteBuffer> byPosition = new TreeMap<>();

    LogTail(Path dir) throws IOException {
        file = dir.resolve("tail");
        ByteBuffer sectors = ByteBuffer.wrap(Presence.exists(file) ? Files.readAllBytes(file) : new byte[0]);
        for (int at = 0; at + Sector.BYTES <= sectors.capacity(); at += Sector.BYTES) {
            ByteBuffer sector = sectors.slice(at, Sector.BYTES);
            byPosition.put(Sector.position(sector), sector);
        }
    }

    /** The sector as it is in the segments, or its copy if it is spoilt. */
    @Nullable
    ByteBuffer mend(LogReader.Input segments, long position) throws IOException {
        ByteBuffer sector = segments.sector(position);
        ByteBuffer copy = byPosition.get(position);
        return sector != null
                        && copy != null
                        && Sector.state(sector, position) == Sector.State.DAMAGED
                        && !isStale(segments)
                ? copy.duplicate()
                : sector;
    }

    /** A release that does not know this file may have cut the log, and written other groups in place of these. */
    private boolean isStale(LogReader.Input segments) throws IOException {
        for (Map.Entry<Long, ByteBuffer> copy : byPosition.entrySet()) {
            ByteBuffer sector = segments.sector(copy.getKey());
            if (sector != null
                    && Sector.state(sector, copy.getKey()) == Sector.State.CURRENT
                    && !sector.equals(copy.getValue())) {
                return true;
            }
        }
        return false;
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
