package dev.meander.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** A log in an array, written and read by the real encoder and decoder. */
final class MemoryLog {
    final ByteBuffer sectors;
    private final GroupWriter writer;

    MemoryLog(int count) {
        sectors = Sector.blanks(count);
        writer = new GroupWriter(
                (position, bytes) -> sectors.put((int) position * Sector.BYTES, bytes, 0, bytes.limit()), 0);
    }

    static LogReader.Contents read(byte[] log) throws IOException {
        return LogReader.read(
                position -> (position + 1) * Sector.BYTES > log.length
                        ? null
                        : ByteBuffer.wrap(log).slice((int) position * Sector.BYTES, Sector.BYTES),
                0);
    }

    /** Returns where the group ends. */
    int write(List<byte[]> batches) throws IOException {
        writer.begin(batches.stream().mapToInt(GroupWriter::entryBytes).sum());
        for (byte[] batch : batches) {
            writer.batch(batch);
        }
        writer.end();
        return (int) writer.position();
    }

    byte[] copy() {
        byte[] bytes = new byte[sectors.capacity()];
        sectors.get(0, bytes);
        return bytes;
    }
}
