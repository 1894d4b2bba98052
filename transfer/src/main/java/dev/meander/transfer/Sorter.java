package dev.meander.transfer;

import dev.meander.geo.Geo;
import dev.meander.protocol.Fingerprints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Sorts rows along the curve, a chunk at a time, so that those in flight together make a few large log entries in place
 * of a small one for every range. The rows of one name keep their order. One chunk leaves at the pace at which the next
 * comes.
 */
final class Sorter {
    static final int CHUNK_ROWS = 1 << 16;

    private static final int CHUNK_BYTES = 32 << 20;
    private static final long NUMBER_MASK = CHUNK_ROWS - 1;

    private final Consumer<Queued> sink;
    private final List<Queued> chunk = new ArrayList<>();
    /** For each row of the chunk, the upper bits of its cell over its number. */
    private final long[] order = new long[CHUNK_ROWS];

    private final ArrayDeque<Queued> sorted = new ArrayDeque<>();
    private Fingerprints names = new Fingerprints(0);
    private long bytes;

    Sorter(Consumer<Queued> sink) {
        this.sink = sink;
    }

    void add(Row row) {
        Queued queued = Queued.of(row);
        // What may be a repeat goes last.
        long cell = names.add(queued.nameHash()) ? Geo.cell(row.lat(), row.lon()) : Long.MAX_VALUE;
        order[chunk.size()] = (cell & ~NUMBER_MASK) | chunk.size();
        chunk.add(queued);
        bytes += queued.bytes();
        if (!sorted.isEmpty()) {
            sink.accept(sorted.remove());
        }
        if (chunk.size() == CHUNK_ROWS || bytes >= CHUNK_BYTES) {
            endChunk();
        }
    }

    /** Passes on all that it holds. */
    void flush() {
        endChunk();
        drain();
    }

    Stream<Queued> held() {
        return Stream.concat(sorted.stream(), chunk.stream());
    }

    private void endChunk() {
        drain();
        Arrays.sort(order, 0, chunk.size());
        for (int i = 0; i < chunk.size(); i++) {
            sorted.add(chunk.get((int) (order[i] & NUMBER_MASK)));
        }
        names = new Fingerprints(chunk.size() / 2);
        chunk.clear();
        bytes = 0;
    }

    private void drain() {
        while (!sorted.isEmpty()) {
            sink.accept(sorted.remove());
        }
    }
}
