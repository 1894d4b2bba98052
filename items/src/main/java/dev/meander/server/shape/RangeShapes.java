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
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Rows;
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
import java.util.TreeSet;

/**
 * What a ground range replicates of shapes. Its pieces are in memory whenever the range's notes are. Two live pieces of one name never
 * share a leaf.
 */
public final class RangeShapes {
    public static final String REBUILDING = "shapes cannot be looked up until `meander recover` has finished";

    private static final int MAX_ZONES = 100;

    private final Set<String> layers = new TreeSet<>();
    private long piecesEnd;
    private long floor;
    private boolean rebuilding;
    private PieceTable table = new PieceTable();

    public RangeShapes(ShapesMeta meta) {
        layers.addAll(meta.getLayersList());
        piecesEnd = meta.getPiecesEnd();
        floor = meta.getFloor();
        rebuilding = meta.getRebuilding();
    }

    public RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return layers.isEmpty() && piecesEnd == 0 && floor == 0 && !rebuilding
                ? meta
                : meta.setShapes(ShapesMeta.newBuilder()
                        .addAllLayers(layers)
                        .setPiecesEnd(piecesEnd)
                        .setFloor(floor)
                        .setRebuilding(rebuilding));
    }

    /** False if the step is taken as it would be without shapes. */
    public boolean concerns(ChangeRecord step) {
        return step.isShapeStep()
                || step.hasOutline()
                || (!layers.isEmpty() && layers.contains(step.name().layer()));
    }

    /** Those of which the range may hold a shape's own row. Not to be changed. */
    public Set<String> layers() {
        return layers;
    }

    /** Before such a row is stored. */
    public void addLayer(String layer) {
        layers.add(layer);
    }

    /** These first keys of the range, and as many more as hold all its pieces. */
    public Span withPieces(Span first, Span range) {
        return new Span(first.start(), Key.max(first.end(), Key.min(range.end(), new Key(piecesEnd, 0))));
    }

    public PieceTable table() {
        return table;
    }

    /** Takes all stored pieces, or none when the range leaves memory. */
    public void setTable(PieceTable loaded) {
        table = loaded;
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
        List<Piece> held = table.of(whole.name);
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
        List<Piece> found = table.containing(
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
            removeAll(table.select(_ -> true), changes);
            floor = Math.max(floor + 1, version);
        }
    }

    /** The answer to a lookup, as {@link RowGroup}s. It leaves out the hidden layer, which is being restored. */
    public ByteString containing(QueryRequest request, Tiling.Probe probe, String hiddenLayer) {
        Set<String> named =
                request.getLayersCount() == 1 ? Set.of(request.getLayers(0)) : Set.copyOf(request.getLayersList());
        Filter where = Filter.of(request.getWhere());
        Map<String, List<byte[]>> rows = new TreeMap<>();
        for (Piece piece : table.containing(
                probe, layer -> named.isEmpty() ? !layer.equals(hiddenLayer) : named.contains(layer))) {
            if (where.isEmpty() || where.matches(piece.row, Rows.attributesAt(piece.row), piece.row.length)) {
                rows.computeIfAbsent(piece.layer, _ -> new ArrayList<>())
                        .add(request.getWithoutValues() ? Outlines.withoutValue(piece.row) : piece.row);
            }
        }
        List<ByteString> groups = new ArrayList<>(rows.size());
        rows.forEach((layer, own) -> groups.add(UnsafeByteOperations.unsafeWrap(RowGroup.of(layer, own))));
        return ByteString.copyFrom(groups);
    }

    /** The range has forgotten its notes up to this number. */
    public void forget(long number, Changes changes) {
        List<Piece> forgotten = table.tombstones().stream()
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
        removeAll(table.select(piece -> piece.version <= cut && piece.layer.equals(layer)), changes);
        if (!leavesItems) {
            layers.remove(layer);
        }
        // That voids every ticket. A range without a floor has given none.
        floor += floor == 0 ? 0 : 1;
    }

    /** Moves the pieces from this key on to a range that has none yet. */
    public void splitOff(Key key, RangeShapes higher, Changes changes) {
        long leaf = Piece.leafFrom(key);
        higher.piecesEnd = 0;
        List<Piece> leaving = piecesEnd > leaf ? table.select(piece -> piece.to > leaf) : List.of();
        table.removeAll(leaving);
        for (Piece piece : leaving) {
            if (piece.from >= leaf) {
                higher.hold(piece);
            } else {
                piece.delete(changes);
                addClipped(piece, piece.from, leaf, changes);
                higher.addClipped(piece, leaf, piece.to, changes);
            }
        }
        piecesEnd = table.isEmpty() ? 0 : Math.min(piecesEnd, leaf);
    }

    /** Takes the pieces of the two ranges that it is a merge of. */
    public void takeOver(RangeShapes lower, RangeShapes higher) {
        table = lower.table;
        higher.table.select(_ -> true).forEach(table::add);
    }

    private void addClipped(Piece piece, long from, long to, Changes changes) {
        Piece clipped = piece.clip(from, to);
        if (clipped != null) {
            add(clipped, changes);
        }
    }

    private void add(Piece piece, Changes changes) {
        hold(piece);
        piece.store(changes);
    }

    /** It counts where the piece ends, so that a split can tell that it cuts none. */
    private void hold(Piece piece) {
        table.add(piece);
        piecesEnd = Math.max(piecesEnd, piece.to);
    }

    private void removeAll(List<Piece> pieces, Changes changes) {
        table.removeAll(pieces);
        pieces.forEach(piece -> piece.delete(changes));
        piecesEnd = table.isEmpty() ? 0 : piecesEnd;
    }
}
