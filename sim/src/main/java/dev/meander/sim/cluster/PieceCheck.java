package dev.meander.sim.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.geometry.S2CellId;
import dev.meander.geo.Cells;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.geo.Tiling;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Protos;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.shape.Piece;
import dev.meander.sim.world.Violation;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.ShapePiece;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the disks of a cluster at rest: each shape has pieces for all its cells, each in the range that answers for them, and there are no others. */
final class PieceCheck {
    private final Map<ItemName, byte[]> shapes = new HashMap<>();
    private final List<ShapePiece> pieces = new ArrayList<>();

    static void check(SimCluster cluster) {
        PieceCheck check = new PieceCheck();
        cluster.ranges(Span.GROUND).forEach(range -> check.read(cluster, range));
        check.compare();
        cluster.world.count("check.pieces", check.pieces.size());
    }

    private void read(SimCluster cluster, RangeDescriptor range) {
        Span span = Wire.span(range);
        cluster.holders(range).getFirst().drive.image.rows(span).forEach((row, value) -> {
            if (GroundRows.isItem(row.name) && Outlines.length(value) != 0) {
                shapes.put(new ItemName(row.name), value);
            } else if (Piece.isPiece(row.name)) {
                ShapePiece piece = Protos.parse(ShapePiece.parser(), value);
                if (piece.getTo() > Piece.leafFrom(span.end())) {
                    throw new Violation("stray piece", describe(piece) + " reaches beyond " + cluster.describe(range));
                }
                if (!piece.getTiling().isEmpty()) {
                    pieces.add(piece);
                }
            }
        });
    }

    private void compare() {
        Map<ItemName, SpanSet> owed = new HashMap<>();
        shapes.forEach((name, row) -> {
            Tiling tiling = requireNonNull(Outlines.geometry(row)).tiling();
            SpanSet cells = owed.computeIfAbsent(name, _ -> new SpanSet());
            for (int i = 0; i < tiling.size(); i++) {
                cells.add(Cells.span(new S2CellId(tiling.cell(i))));
            }
        });
        for (ShapePiece piece : pieces) {
            ItemName name = ItemName.of(piece.getName());
            byte[] row = shapes.get(name);
            if (row == null || Rows.version(row, 0) != piece.getVersion()) {
                throw new Violation("stray piece", describe(piece) + " is not of the item as it is stored");
            }
            requireNonNull(owed.get(name)).remove(new Span(new Key(piece.getFrom(), 0), new Key(piece.getTo(), 0)));
        }
        owed.forEach((name, cells) -> {
            if (!cells.isEmpty()) {
                throw new Violation("missing piece", name + " has none for " + cells.spans());
            }
        });
    }

    private static String describe(ShapePiece piece) {
        return "the piece of " + ItemName.of(piece.getName()) + " version " + piece.getVersion() + " at "
                + Long.toHexString(piece.getFrom());
    }
}
