package dev.meander.server.shape;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.meander.geo.Geometry;
import dev.meander.geo.Key;
import dev.meander.geo.Tiling;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.Rows;
import dev.meander.wire.Change;
import dev.meander.wire.ShapeReply;
import dev.meander.wire.ShapeStep;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Cuts one version of a shape, or its tombstone, into steps for the ranges of a map, and keeps account of the leaves that are left. */
public final class Spread {
    /** A larger one is left out of the pieces, since each range would hold it. A client then gets the item. */
    public static final int MAX_VALUE_BYTES = 4 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(Spread.class);

    /** One cell takes less, even with every vertex. */
    private static final int MAX_TILING_BYTES = 1500 << 10;

    /** Leaves that have yet to get the piece, and the ticket that their range has given, if any. */
    public record Stretch(long from, long to, long ticket) {}

    public record Step(Stretch stretch, Change change) {
        /** Its owner must take the step. */
        public Key key() {
            return new Key(stretch.from, 0);
        }
    }

    private final Piece whole;

    /** Where it must go. */
    private final Tiling reach;

    private final ArrayDeque<Stretch> left = new ArrayDeque<>();

    private Spread(Piece whole, Tiling reach) {
        this.whole = whole;
        this.reach = reach;
        left.add(new Stretch(0, whole.to, 0));
    }

    /** The pieces of this row of a shape. */
    public static Spread pieces(ItemName name, byte[] row, Tiling tiling) {
        byte[] shown = Rows.valueBytes(row, 0) - Outlines.length(row) > MAX_VALUE_BYTES
                ? Outlines.withoutValue(row)
                : Outlines.asPoint(row);
        return new Spread(new Piece(name, Rows.version(row, 0), 0, Key.FIRST_HOME.cell(), shown, tiling, 0), tiling);
    }

    /** The tombstones that remove what is older than this version, wherever that geometry may have pieces. */
    public static Spread tombstones(ItemName name, long version, Geometry old) {
        return new Spread(new Piece(name, version, 0, Key.FIRST_HOME.cell(), new byte[0], null, 0), old.cover());
    }

    /** May take long. Null if the row's rings make no polygon, which no client lets happen. Such a shape contains no point. */
    public static @Nullable Tiling tile(byte[] row) {
        try {
            return requireNonNull(Outlines.geometry(row)).tiling();
        } catch (RuntimeException invalid) {
            LOG.error("a shape has an outline that cannot be read", invalid);
            return null;
        }
    }

    /** The step that has the range of this leaf do that. */
    public static Change step(ItemName name, long version, long leaf, ShapeStep.Builder action) {
        return Change.newBuilder()
                .setName(name.toWire())
                .setVersion(version)
                .setArrive(true)
                .setBackground(true)
                .setCell(leaf)
                .setShapeStep(action.build().toByteString())
                .build();
    }

    /** From the attributes that have been forwarded. */
    public static ShapeReply reply(ByteString attributes) {
        try {
            return ShapeReply.parseFrom(attributes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the reply to a shape's step is malformed", e);
        }
    }

    /** Null if no leaves are left, unless a step that is under way gives some {@link #back}. */
    public @Nullable Step next(ClusterMap map) {
        for (Stretch stretch = left.poll(); stretch != null; stretch = left.poll()) {
            long from = reach.firstLeaf(stretch.from);
            if (from >= stretch.to) {
                continue;
            }
            ClusterMap.Route route = map.route(new Key(from, 0));
            long to = route == null
                    ? stretch.to
                    : Math.min(stretch.to, Piece.leafFrom(route.span().end()));
            Piece piece = requireNonNull(whole.clip(from, reach.endLeaf(to)));
            while (piece.tiling != null && piece.tiling.bytes() > MAX_TILING_BYTES) {
                to = from + (piece.to - from) / 2;
                piece = requireNonNull(whole.clip(from, to));
            }
            left.add(new Stretch(to, stretch.to, stretch.ticket));
            ShapeStep.Builder put =
                    ShapeStep.newBuilder().setPut(piece.toWire()).setTicket(stretch.ticket);
            return new Step(new Stretch(from, piece.to, stretch.ticket), step(whole.name, whole.version, from, put));
        }
        return null;
    }

    /** Takes back the leaves that the step's range has not dealt with. If the reply has a ticket, the sender must have confirmed its lead since. */
    public void back(Step step, ShapeReply reply) {
        long end = reply.getEnd() == 0 ? step.stretch.to : reply.getEnd();
        left.add(new Stretch(end, step.stretch.to, 0));
        if (reply.getTicket() != 0) {
            left.add(new Stretch(step.stretch.from, end, reply.getTicket()));
        }
    }

    /** For a step that has not been taken at all. */
    public void repeat(Step step) {
        left.add(step.stretch);
    }
}
