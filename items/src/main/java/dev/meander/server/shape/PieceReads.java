package dev.meander.server.shape;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.base.SharedLock;
import dev.meander.server.range.state.RangeState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Brings back the pieces of one range that are on the disk alone. One read is under way at a time, for all who waited when it began. No
 * entry changes a piece that is not in memory, so what that read finds is still true when it ends.
 */
public final class PieceReads {
    /** With more keys than this, a read goes from the first to the last. */
    private static final int MAX_SPANS = 256;

    private record Waiter(PieceNeed need, RangeState.Reads reads, Runnable then) {}

    private final RangeShapes shapes;
    private final SharedLock rowLock;
    private final List<Waiter> waiting = new ArrayList<>(0);
    private boolean reading;

    public PieceReads(RangeShapes shapes, SharedLock rowLock) {
        this.shapes = shapes;
        this.rowLock = rowLock;
    }

    public boolean isIdle() {
        return !reading;
    }

    /** For the next entry: true if its pieces are in memory. Otherwise they soon will be, and stay until {@link #unpin}. */
    public boolean prepare(PieceNeed need, RangeState.Reads reads) {
        Pieces pieces = shapes.pieces();
        pieces.pin(need);
        boolean ready = pieces.lacking(need).isEmpty();
        if (!ready) {
            fetch(need, reads, reads::wake);
        }
        return ready;
    }

    public void unpin() {
        shapes.pieces().pin(null);
    }

    /** Runs the task when they have been read. That may have failed, so it must look again. */
    public void fetch(PieceNeed need, RangeState.Reads reads, Runnable then) {
        waiting.add(new Waiter(need, reads, then));
        proceed();
    }

    private void proceed() {
        if (reading || waiting.isEmpty()) {
            return;
        }
        List<Waiter> served = List.copyOf(waiting);
        waiting.clear();
        Pieces pieces = shapes.pieces();
        Set<Extent> wanted = new LinkedHashSet<>();
        served.forEach(waiter -> wanted.addAll(pieces.lacking(waiter.need)));
        if (wanted.isEmpty()) {
            served.forEach(waiter -> waiter.then.run());
            return;
        }
        RangeState.Reads reads = served.getFirst().reads;
        Read read = new Read(pieces, wanted, reads);
        reading = true;
        long bytes = wanted.stream().mapToLong(Extent::bytes).sum();
        reads.read(spansOf(wanted), bytes, pieces.listedIn(), read, () -> {
            reading = false;
            served.forEach(waiter -> waiter.then.run());
            proceed();
        });
    }

    private static List<Span> spansOf(Set<Extent> wanted) {
        List<Key> keys = wanted.stream().map(Extent::key).sorted().distinct().toList();
        return keys.size() <= MAX_SPANS
                ? keys.stream().map(Span::of).toList()
                : List.of(new Span(keys.getFirst(), keys.getLast().next()));
    }

    private final class Read implements RangeState.Loader {
        private final Set<Long> nameHashes;
        private final Pieces pieces;
        private final Set<Extent> wanted;
        private final RangeState.Reads reads;
        private final List<Piece> found = new ArrayList<>();

        Read(Pieces pieces, Set<Extent> wanted, RangeState.Reads reads) {
            this.nameHashes = wanted.stream().map(Extent::nameHash).collect(toImmutableSet());
            this.pieces = pieces;
            this.wanted = wanted;
            this.reads = reads;
        }

        @Override
        public void row(Key key, byte[] name, byte[] value) {
            ItemName shape = Piece.isPiece(name) ? Piece.shapeOf(name) : null;
            Piece piece = shape != null && nameHashes.contains(shape.hash()) ? Piece.ofStored(value) : null;
            if (piece != null && !piece.isTombstone() && wanted.contains(piece.extent())) {
                found.add(piece);
            }
        }

        @Override
        public void install() {
            rowLock.write(() -> found.forEach(piece -> pieces.takeBack(piece, reads.nanos())));
        }
    }
}
