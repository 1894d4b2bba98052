package dev.meander.server.shape;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.meander.geo.Geo;
import dev.meander.geo.Geometry;
import dev.meander.geo.Key;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import dev.meander.geo.Tiling;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.Rows;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.storage.Changes;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ShapeReply;
import dev.meander.wire.ShapeStep;
import dev.meander.wire.ShapesMeta;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RangeShapesTest {
    private static final ItemName ZONE = ItemName.of("zones".getBytes(UTF_8), "z".getBytes(UTF_8));
    private static final Tiling SQUARE = Geometry.polygon(List.of(
                    List.of(new Position(48, 2), new Position(48, 3), new Position(49, 3), new Position(49, 2))))
            .tiling();
    private static final Position ONE = new Position(48.1, 2.1);
    private static final Position OTHER = new Position(48.9, 2.9);
    private static final Position LOW = leaf(ONE) < leaf(OTHER) ? ONE : OTHER;
    private static final Position HIGH = leaf(ONE) < leaf(OTHER) ? OTHER : ONE;
    private static final long END = Key.FIRST_HOME.cell();

    private final RangeShapes range = new RangeShapes(ShapesMeta.getDefaultInstance(), () -> Protocol.SINCE_0_8);
    private final Changes changes = new Changes();
    private long notesFloor;

    @Test
    void aPieceReplacesAnOlderOneOnlyWithinItsOwnLeaves() {
        put(piece(10, 0, END), 0);
        put(piece(20, 0, leaf(HIGH)), 0);

        assertThat(versionsAt(range, LOW)).containsExactly(20L);
        assertThat(versionsAt(range, HIGH)).containsExactly(10L);
    }

    @Test
    void tombstonesRemoveOlderPiecesAndSpareThoseOfTheirOwnChange() {
        put(piece(10, 0, END), 0);
        put(piece(20, 0, leaf(HIGH)), 0);
        put(tombstone(20), 0);

        assertThat(versionsAt(range, LOW)).containsExactly(20L);
        assertThat(versionsAt(range, HIGH)).isEmpty();
    }

    @Test
    void aLatePieceIsStoppedByATombstoneAndThenByTheFloor() {
        put(tombstone(20), 0);
        assertThat(put(piece(10, 0, END), 0).getTicket()).isZero();
        assertThat(versionsAt(range, LOW)).isEmpty();

        range.forget(1, changes);
        assertThat(range.pieces().isEmpty()).isTrue();
        assertThat(put(piece(10, 0, END), 0).getTicket()).isPositive();
        assertThat(versionsAt(range, LOW)).isEmpty();
    }

    @Test
    void aTicketAdmitsASlowPieceUntilATombstoneIsForgotten() {
        notesFloor = 100;
        long ticket = put(piece(10, 0, END), 0).getTicket();
        put(piece(10, 0, END), ticket);
        assertThat(versionsAt(range, LOW)).containsExactly(10L);

        put(tombstone(20), 0);
        range.forget(1, changes);
        put(piece(10, 0, END), ticket);
        assertThat(versionsAt(range, LOW)).isEmpty();
    }

    @Test
    void aDropVoidsATicketThoughItsCutIsBelowTheFloor() {
        notesFloor = 100;
        long ticket = put(piece(10, 0, END), 0).getTicket();
        put(piece(10, 0, END), ticket);

        range.erase("zones", 50, false, changes);
        put(piece(10, 0, END), ticket);
        assertThat(versionsAt(range, LOW)).isEmpty();
    }

    @Test
    void eachPartOfASplitAnswersForItsOwnLeaves() {
        put(piece(10, 0, END), 0);
        RangeShapes higher =
                new RangeShapes(range.describe(RangeMeta.newBuilder()).getShapes(), () -> Protocol.SINCE_0_8);
        range.splitOff(new Key(leaf(HIGH), 0), higher, changes);

        assertThat(versionsAt(range, LOW)).containsExactly(10L);
        assertThat(versionsAt(range, HIGH)).isEmpty();
        assertThat(versionsAt(higher, HIGH)).containsExactly(10L);
    }

    @Test
    void shapesThatComeAndGoLeaveTheOthersInTheTable() {
        Random random = new Random(1);
        Set<Integer> stored = new HashSet<>();
        for (int version = 1; version <= 2000; version++) {
            int zone = random.nextInt(100);
            ItemName name = ItemName.of("zones".getBytes(UTF_8), ("z" + zone).getBytes(UTF_8));
            if (random.nextInt(2000) > version) {
                stored.add(zone);
                byte[] row = Rows.of(name, 0, 0, version, ByteString.EMPTY);
                // Two zones at each place share their cells.
                int east = zone / 2;
                List<Position> ring =
                        List.of(new Position(1, east), new Position(1, east + 1), new Position(2, east + 0.5));
                put(
                        new Piece(
                                name,
                                version,
                                0,
                                END,
                                row,
                                Geometry.polygon(List.of(ring)).tiling(),
                                0),
                        0);
            } else {
                stored.remove(zone);
                put(new Piece(name, version, 0, END, new byte[0], null, 0), 0);
            }
            if (version % 300 == 0) {
                range.erase("zones", version, false, changes);
                stored.clear();
            }
            for (int east = 0; east < 50; east++) {
                assertThat(versionsAt(range, new Position(1.5, east + 0.5)))
                        .hasSize((stored.contains(2 * east) ? 1 : 0) + (stored.contains(2 * east + 1) ? 1 : 0));
            }
        }
    }

    /** The memory that it takes counts the shapes that it has collected. */
    @Test
    void aConditionToBeInsideStopsAtTheFirstZone() {
        int zones = 5000;
        for (int i = 0; i < zones; i++) {
            ItemName name = ItemName.of("zones".getBytes(UTF_8), ("z" + i).getBytes(UTF_8));
            put(new Piece(name, 1, 0, END, Rows.of(name, 48.5, 2.5, 1, ByteString.EMPTY), SQUARE, 0), 0);
        }
        ShapeStep.Look look = ShapeStep.Look.newBuilder()
                .setLat(48.5)
                .setLon(2.5)
                .addInside("zones")
                .build();
        RestoreFence open = new RestoreFence(RangeMeta.getDefaultInstance());
        assertThat(range.look(look, open).getUnmetLayer()).isEmpty();

        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();
        range.look(look, open);
        long bytes = threads.getCurrentThreadAllocatedBytes() - before;

        KnownIssue.shows(
                "bytes for one look",
                () -> assertThat(bytes).as("bytes for one look").isLessThan(4L * zones));
    }

    private ShapeReply put(Piece piece, long ticket) {
        ShapeStep step =
                ShapeStep.newBuilder().setPut(piece.toWire()).setTicket(ticket).build();
        return range.put(step, Span.GROUND, notesFloor, 1, false, changes);
    }

    private static Piece piece(long version, long from, long to) {
        byte[] row = Rows.of(ZONE, 48.5, 2.5, version, ByteString.EMPTY);
        return requireNonNull(new Piece(ZONE, version, 0, END, row, SQUARE, 0).clip(from, to));
    }

    private static Piece tombstone(long version) {
        return new Piece(ZONE, version, 0, END, new byte[0], null, 0);
    }

    private static List<Long> versionsAt(RangeShapes shapes, Position place) {
        return shapes.pieces().whole().containing(new Tiling.Probe(place.lat(), place.lon()), _ -> true).stream()
                .map(piece -> piece.version)
                .toList();
    }

    private static long leaf(Position place) {
        return Geo.cell(place.lat(), place.lon());
    }
}
