package dev.meander.server.shape;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.Tiling;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.Filter;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Rows;
import dev.meander.server.range.state.RangeState.Shortage;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.storage.Changes;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ShapePiece;
import dev.meander.wire.ShapeReply;
import dev.meander.wire.ShapeStep;
import dev.meander.wire.ShapesMeta;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a ground range replicates of shapes. It knows its {@link Pieces} whenever the range's notes are in memory. Two live pieces of
 * one name never share a leaf.
 */
public final class RangeShapes {
    public static final String REBUILDING = "shapes cannot be looked up until `meander recover` has finished";

    private static final int MAX_ZONES = 100;

    private final IntSupplier clusterVersion;
    private final ShapeLayers layers;
    private long piecesEnd;
    private long floor;
    private boolean rebuilding;

    /** Empty unless they are {@link #known}. */
    private Pieces pieces = new Pieces();

    private boolean known;

    /** Unless they are known: what they took when they last were, or 0 if that has not been saved. */
    private long lastPieceBytes;

    /** In the middle of a split: those of the parts that have yet to be split off, in order. */
    private final List<Pieces> parts = new ArrayList<>(0);

    public RangeShapes(ShapesMeta meta, IntSupplier clusterVersion) {
        this.clusterVersion = clusterVersion;
        layers = new ShapeLayers(meta, clusterVersion);
        piecesEnd = meta.getPiecesEnd();
        floor = meta.getFloor();
        rebuilding = meta.getRebuilding();
        lastPieceBytes = meta.getPieceBytes();
    }

    public RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return layers.isEmpty() && piecesEnd == 0 && floor == 0 && !rebuilding
                ? meta
                : meta.setShapes(layers.describe(ShapesMeta.newBuilder())
                        .setPiecesEnd(piecesEnd)
                        .setFloor(floor)
                        .setRebuilding(rebuilding)
                        .setPieceBytes(clusterVersion.getAsInt() >= Protocol.SINCE_0_8 ? pieceBytes() : 0));
    }

    /** False if the step is taken as it would be without shapes. */
    public boolean concerns(ChangeRecord step) {
        return step.isShapeStep()
                || step.hasOutline()
                || (!layers.isEmpty() && layers.contains(step.name().layer()));
    }

    public ShapeLayers layers() {
        return layers;
    }

    /** Before a shape's own row is stored. */
    public void addLayer(String layer) {
        layers.add(layer);
    }

    /** These first keys of the range, and as many more as hold all its pieces. */
    public Span withPieces(Span first, Span range) {
        return new Span(first.start(), Key.max(first.end(), Key.min(range.end(), new Key(piecesEnd, 0))));
    }

    public Pieces pieces() {
        return pieces;
    }

    /** Takes all that are stored. */
    public void setPieces(Pieces loaded) {
        loaded.follow(pieces);
        pieces = loaded;
        known = true;
    }

    public void evict() {
        lastPieceBytes = pieceBytes();
        setPieces(new Pieces());
        known = false;
    }

    /** What its pieces take when all are in memory, if it {@link #isCounted}. */
    public long pieceBytes() {
        return !hasPieces() ? 0 : known ? pieces.bytes() : lastPieceBytes;
    }

    /** False until a range that a cluster of version 5 has saved is first read. */
    public boolean isCounted() {
        return known || piecesEnd == 0 || lastPieceBytes != 0;
    }

    /** Whether no piece that it knows is on the disk alone. */
    public boolean isWhole() {
        return !hasPieces() || pieces.isWhole();
    }

    public boolean hasPieces() {
        return piecesEnd != 0;
    }

    /** Whether a lookup at this leaf has all its pieces in memory. */
    public boolean canAnswerAt(long leaf) {
        return known && pieces.use(leaf);
    }

    /** See {@link Pieces#shed}. */
    public void shed(long wantedBytes, Shortage shortage) {
        pieces.shed(wantedBytes, shortage);
    }

    public boolean isRebuilding() {
        return rebuilding;
    }

    /**
     * Takes a piece or a tombstone whose first leaf is the range's.
     *
     * @param notesFloor the range's own, which a drop raises
     * @param mark the number of the next note
     * @param mends whether it comes from a recovery, which needs no ticket
     */
    public ShapeReply put(ShapeStep step, Span range, long notesFloor, long mark, boolean mends, Changes changes) {
        ShapePiece wire = step.getPut();
        long end = Math.min(wire.getTo(), Piece.leafFrom(range.end()));
        ShapeReply.Builder reply = ShapeReply.newBuilder().setEnd(end < wire.getTo() ? end : 0);
        Piece whole = Piece.of(wire, wire.getTiling().isEmpty() ? mark : 0);
        List<Piece> held = pieces.ofSameShape(whole);
        if (held.stream().anyMatch(other -> other.version > whole.version)) {
            return reply.build();
        }
        boolean hasTicket = floor != 0 && step.getTicket() == floor;
        if (!whole.isTombstone() && whole.version <= Math.max(floor, notesFloor) && !hasTicket && !mends) {
            floor = Math.max(floor, notesFloor);
            return reply.setTicket(floor).build();
        }
        Piece piece = whole.clip(whole.from, end);
        for (Piece other : held) {
            // A change's tombstones lie over its own pieces. No piece replaces a tombstone, as a split trims the gaps
            // between its cells.
            boolean gives = other.isTombstone() == whole.isTombstone()
                    || (whole.isTombstone() && other.version < whole.version);
            if (gives && other.from < end && whole.from < other.to) {
                removeAll(List.of(other), changes);
                addClipped(other, other.from, whole.from, changes);
                addClipped(other, end, other.to, changes);
            }
        }
        if (piece != null) {
            add(piece, changes);
        }
        return reply.build();
    }

    /** Judges a write's conditions. */
    public ShapeReply look(ShapeStep.Look look, RestoreFence fence) {
        ShapeReply.Builder reply = ShapeReply.newBuilder();
        if (rebuilding
                || Streams.concat(look.getInsideList().stream(), look.getOutsideList().stream())
                        .anyMatch(fence::closes)) {
            return reply.setUnready(rebuilding ? REBUILDING : fence.noReads().getMessage())
                    .build();
        }
        List<Piece> found = pieces.table.containing(
                new Tiling.Probe(look.getLat(), look.getLon()),
                layer -> look.getInsideList().contains(layer)
                        || look.getOutsideList().contains(layer));
        List<Piece> inTheWay = found.stream()
                .filter(piece -> look.getOutsideList().contains(piece.layer))
                .sorted((one, other) -> one.name.compareTo(other.name))
                .limit(MAX_ZONES)
                .toList();
        inTheWay.forEach(piece -> reply.addZones(piece.name.id()));
        if (!inTheWay.isEmpty()) {
            return reply.setUnmetLayer(inTheWay.getFirst().layer).build();
        }
        look.getInsideList().stream()
                .filter(layer -> found.stream().noneMatch(piece -> piece.layer.equals(layer)))
                .findFirst()
                .ifPresent(reply::setUnmetLayer);
        return reply.build();
    }

    /** See {@code ShapeStep.rebuild}. */
    public void rebuild(boolean begins, long version, Changes changes) {
        rebuilding = begins;
        if (begins) {
            removeAll(pieces.whole().select(_ -> true), changes);
            floor = Math.max(floor + 1, version);
        }
    }

    /**
     * The answer to a lookup that it {@link #canAnswerAt can answer}, as {@link RowGroup}s, or null if its rows take over so many bytes. It
     * leaves out the hidden layer, which is being restored.
     */
    public @Nullable ByteString containing(QueryRequest request, Tiling.Probe probe, String hiddenLayer, int maxBytes) {
        Set<String> named =
                request.getLayersCount() == 1 ? Set.of(request.getLayers(0)) : Set.copyOf(request.getLayersList());
        Filter where = Filter.of(request.getWhere());
        Map<String, List<byte[]>> rows = new TreeMap<>();
        long bytes = 0;
        for (Piece piece : pieces.table.containing(
                probe, layer -> named.isEmpty() ? !layer.equals(hiddenLayer) : named.contains(layer))) {
            if (where.isEmpty() || where.matches(piece.row, Rows.attributesAt(piece.row), piece.row.length)) {
                byte[] row = request.getWithoutValues() ? Outlines.withoutValue(piece.row) : piece.row;
                bytes += row.length;
                if (bytes > maxBytes) {
                    return null;
                }
                rows.computeIfAbsent(piece.layer, _ -> new ArrayList<>()).add(row);
            }
        }
        List<ByteString> groups = new ArrayList<>(rows.size());
        rows.forEach((layer, own) -> groups.add(UnsafeByteOperations.unsafeWrap(RowGroup.of(layer, own))));
        return ByteString.copyFrom(groups);
    }

    /** The range has forgotten its notes up to this number. */
    public void forget(long number, Changes changes) {
        List<Piece> forgotten = pieces.table.tombstones().stream()
                .filter(piece -> piece.mark <= number)
                .toList();
        if (!forgotten.isEmpty()) {
            floor = Math.max(
                    floor + 1,
                    forgotten.stream().mapToLong(piece -> piece.version).max().orElseThrow());
            removeAll(forgotten, changes);
        }
    }

    /** A drop has deleted the layer up to this version, and raises the range's own floor to it. */
    public void erase(String layer, long cut, boolean leavesItems, Changes changes) {
        removeAll(pieces.whole().select(piece -> piece.version <= cut && piece.layer.equals(layer)), changes);
        if (!leavesItems) {
            layers.remove(layer);
        }
        // That voids every ticket. A range without a floor has given none.
        floor += floor == 0 ? 0 : 1;
    }

    /** See {@code RangeState.halvingOfExtra}. */
    public @Nullable List<Key> halving() {
        return known ? PieceCuts.halving(pieces) : null;
    }

    /** Whether one split at all these keys, which rise, is sure to copy no more than an entry should. */
    public boolean mayCutAtOnce(List<Key> keys) {
        return (isCounted() && pieceBytes() * keys.size() <= PieceCuts.MAX_COPIED_BYTES)
                || (known && new PieceCuts(keys).copiedBytes(pieces) <= PieceCuts.MAX_COPIED_BYTES);
    }

    /** Sorts the pieces into the parts of a split, and cuts each once. Each key must then be split off, the highest first. */
    public void divide(List<Key> keys, Changes changes) {
        List<Pieces> all = new PieceCuts(keys).divide(pieces, changes);
        parts.addAll(all.subList(1, all.size()));
        pieces.pin(null);
        findEnd();
    }

    /** Moves the pieces from this key on to a range that has none yet. */
    public void splitOff(Key key, RangeShapes higher, Changes changes) {
        if (parts.isEmpty()) {
            divide(List.of(key), changes);
        }
        higher.setPieces(parts.removeLast());
        higher.findEnd();
    }

    private void findEnd() {
        piecesEnd = 0;
        pieces.forEach(piece -> piecesEnd = Math.max(piecesEnd, piece.to()));
    }

    /** Takes the pieces of the two ranges that it is a merge of. They must be whole. */
    public void takeOver(RangeShapes lower, RangeShapes higher) {
        setPieces(lower.pieces);
        pieces.follow(higher.pieces);
        higher.pieces.whole().all().forEach(pieces::hold);
    }

    private void addClipped(Piece piece, long from, long to, Changes changes) {
        Piece clipped = piece.clip(from, to);
        if (clipped != null) {
            add(clipped, changes);
        }
    }

    private void add(Piece piece, Changes changes) {
        pieces.store(piece, changes);
        piecesEnd = Math.max(piecesEnd, piece.to);
    }

    private void removeAll(List<Piece> leaving, Changes changes) {
        pieces.delete(leaving, changes);
        piecesEnd = pieces.isEmpty() ? 0 : piecesEnd;
    }
}
