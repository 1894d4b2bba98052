package dev.meander.server.ground;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import com.google.protobuf.ByteString;
import dev.meander.geo.Geo;
import dev.meander.geo.Geometry;
import dev.meander.geo.Key;
import dev.meander.geo.Position;
import dev.meander.geo.Span;
import dev.meander.geo.Tiling;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.RowGroup;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Counters;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.state.RangeState.Shortage;
import dev.meander.server.shape.RangeShapes;
import dev.meander.server.shape.Spread;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ShapePiece;
import dev.meander.wire.ShapeStep;
import dev.meander.wire.SplitCommand;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pieces of shapes, in a range that has too little memory for them. */
class ColdPiecesTest {
    private static final Shortage URGENT = new Shortage(0, true, false, 1 << 20, Long.MAX_VALUE / 4);

    private Random random = new Random(1);
    private final ColdRange range = new ColdRange(loaded());
    private long version;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void whichPiecesAreInMemoryChangesNoResult(long seed) {
        random = new Random(seed);
        ColdRange whole = new ColdRange(loaded());
        for (int i = 0; i < 600; i++) {
            Command command = anyCommand();
            assertThat(reply(range.apply(command, this::shedSome))).isEqualTo(reply(whole.apply(command, () -> {})));
            Position place = place();
            // This read is still under way when the next entries come.
            range.state.fetch(List.of(Span.of(new Key(leaf(place), 0))), range, () -> {});
            if (i % 5 == 0) {
                assertThat(lookUp(range, range.state, place)).isEqualTo(lookUp(whole, whole.state, place));
            }
            shedSome();
            if (i % 100 == 99) {
                range.finishReads();
                range.checkpoint();
                range.state.evict();
            }
            assertThat(range.state.extraBytes()).isEqualTo(whole.state.extraBytes());
        }
        List<Key> cuts = cuts(5);
        List<GroundState> coldParts = split(range, cuts);
        List<GroundState> wholeParts = split(whole, cuts);

        assertThat(range.stored()).isEqualTo(whole.stored());
        assertThat(coldParts)
                .map(GroundState::meta)
                .isEqualTo(wholeParts.stream().map(GroundState::meta).toList());
        for (int i = 0; i < 50; i++) {
            Position place = place();
            int part =
                    (int) cuts.stream().filter(cut -> cut.cell() <= leaf(place)).count();
            assertThat(lookUp(range, coldParts.get(part), place)).isEqualTo(lookUp(whole, wholeParts.get(part), place));
        }
    }

    @Test
    void aNewShapeNeedsNoReadAndAChangeReadsOnlyItsOwnPiece() {
        fill(2000, 0.0001, 0);
        shedAll();
        long shedBytes = range.state.memoryBytes();

        assertThat(shedBytes).isLessThan(range.state.extraBytes() / 8);
        assertThat(range.state.prepare(steps(put("new", 0.0001, 0)), range)).isTrue();
        range.apply(steps(put("z7", 0.0001, 0)), () -> {});
        assertThat(range.state.memoryBytes()).isLessThan(shedBytes + 10_000);
    }

    @Test
    void aChangeWaitsForTheCheckpointThatHasItsOldPiece() {
        fill(1, 0.0001, 0);
        shedAll();
        Command change = steps(put("z0", 0.0001, 0));

        assertThat(range.state.prepare(change, range)).isFalse();
        range.finishReads();
        assertThat(range.state.prepare(change, range)).isTrue();
    }

    /** One of them is in memory when the other is read, and the directory cannot tell them apart. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twinsWhoseNamesShareTheirHashAreBothReadBack(boolean reversed) {
        List<String> ids = Stream.of(
                        "61616d61636f6e6267640e3a502505715f462b6a551155463156",
                        "61616f6e696a68636c64193e621a4b6f1c1b0d3840165a213725")
                .map(hex -> new String(HexFormat.of().parseHex(hex), UTF_8))
                .toList();
        assertThat(name(ids.getFirst()).hash()).isEqualTo(name(ids.getLast()).hash());
        for (String id : reversed ? ids.reversed() : ids) {
            random = new Random(1);
            range.apply(steps(put(id, 0.001, 0)), () -> {});
            // It spares the piece that has just been read.
            Shortage now = new Shortage(0, true, false, 1 << 20, range.nanos());
            while (range.state.shed(1 << 30, now).goesOn()) {}
        }
        random = new Random(1);

        assertThat(lookUp(range, range.state, place())).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void aLoadIsToldWhatThePiecesTake() {
        fill(500, 0.0001, 0);
        long bytes = range.state.memoryBytes();
        range.checkpoint();
        GroundState started = unread(range.state.meta(), Protocol.SINCE_0_8);

        assertThat(started.memoryBesideRows()).isCloseTo(bytes, withPercentage(5));
        assertThat(load(started).memoryBytes()).isGreaterThanOrEqualTo(started.extraBytes());
        assertThat(started.resident()).isTrue();
    }

    @Test
    void piecesThatTheLastReleaseSavedAreCountedBeforeTheyAreLoaded() {
        fill(500, 0.0001, 0);
        range.checkpoint();
        RangeMeta old = unread(range.state.meta(), Protocol.SINCE_0_8 - 1).meta();
        GroundState started = unread(old, Protocol.SINCE_0_8 - 1);
        assertThat(old.getShapes().getPieceBytes()).isZero();

        load(started);
        assertThat(started.extraBytes()).isEqualTo(range.state.extraBytes());
        assertThat(started.memoryBytes()).isLessThan(started.extraBytes() / 8);
        load(started);
        assertThat(started.resident()).isTrue();
    }

    @Test
    void aSplitOfShapesThatOverlapWritesEachCopyOnceAndKeepsFewInMemory() {
        fill(600, 0.2, 4000);
        List<Key> cuts = cuts(15);
        long before = range.state.memoryBytes();
        assertThat(range.state.halvingOfExtra()).isEmpty();
        assertThat(range.state.mayCutAtOnce(cuts)).isFalse();
        assertThat(range.state.mayCutAtOnce(cuts.subList(0, 3))).isTrue();

        Changes changes = new Changes();
        List<GroundState> parts = split(range.state, cuts, changes);

        long all = parts.stream().mapToLong(GroundState::extraBytes).sum();
        assertThat(all).isGreaterThan(5 * before);
        assertThat(changes.bytes()).isLessThan(all);
        assertThat(parts.stream().mapToLong(GroundState::memoryBytes).sum()).isLessThan(all / 6);
    }

    @Test
    void smallShapesAreHalvedByOneCutThoughTheRangeHasNoItem() {
        fill(500, 0.0001, 0);
        long all = range.state.extraBytes();
        shedAll();

        for (GroundState part : split(range, requireNonNull(range.state.halvingOfExtra()))) {
            assertThat(part.extraBytes()).isBetween(all * 2 / 5, all * 3 / 5);
        }
    }

    @Test
    void tooManyLayersOfShapesStandForAnyOnceTheClusterIsUpgraded() {
        RangeMeta.Builder many = RangeMeta.newBuilder();
        IntStream.range(0, 10_000).forEach(i -> many.getShapesBuilder().addLayers("trip-" + i));
        RangeMeta saved = unread(many.build(), Protocol.SINCE_0_8).meta();
        RangeMeta merged = RangeState.merged(RangeMeta.getDefaultInstance(), Span.GROUND, saved, Span.GROUND);

        assertThat(saved.getSerializedSize()).isLessThan(100);
        assertThat(unread(merged, Protocol.SINCE_0_8).shapeLayers().contains("trip-7"))
                .isTrue();
        assertThat(unread(many.build(), Protocol.SINCE_0_8 - 1)
                        .meta()
                        .getShapes()
                        .getLayersList())
                .hasSize(10_000);
    }

    private Command anyCommand() {
        if (random.nextInt(30) == 0) {
            return Command.newBuilder().setForget(range.state.meta().getMark()).build();
        }
        return steps(Stream.generate(this::anyStep).limit(3).toArray(Change[]::new));
    }

    /** Pieces and tombstones speak for any stretch of leaves, and some come late. */
    private Change anyStep() {
        Position place = place();
        if (random.nextInt(4) == 0) {
            ShapeStep.Look.Builder look = ShapeStep.Look.newBuilder()
                    .setLat(place.lat())
                    .setLon(place.lon())
                    .addOutside("zones");
            return Spread.step(
                    name("bike"), 0, leaf(place), ShapeStep.newBuilder().setLook(look));
        }
        long other = leaf(place());
        ShapePiece.Builder piece = piece("z" + random.nextInt(40), 0.03, 10)
                .setVersion(version + 100 - random.nextInt(100))
                .setFrom(Math.min(other, leaf(place)))
                .setTo(Math.max(other, leaf(place)) + 1);
        return step(random.nextInt(4) == 0 ? piece.clearRow().clearTiling() : piece);
    }

    private void fill(int shapes, double degrees, int valueBytes) {
        IntStream.range(0, shapes).forEach(i -> range.apply(steps(put("z" + i, degrees, valueBytes)), () -> {}));
    }

    private Change put(String id, double degrees, int valueBytes) {
        return step(piece(id, degrees, valueBytes));
    }

    private ShapePiece.Builder piece(String id, double degrees, int valueBytes) {
        Position at = place();
        Tiling tiling = Geometry.polygon(List.of(List.of(
                        new Position(at.lat() - degrees, at.lon() - degrees),
                        new Position(at.lat() - degrees, at.lon() + degrees),
                        new Position(at.lat() + degrees, at.lon()))))
                .tiling();
        byte[] row = Rows.of(name(id), at.lat(), at.lon(), ++version, ByteString.copyFrom(new byte[valueBytes]));
        return ShapePiece.newBuilder()
                .setName(name(id).toWire())
                .setVersion(version)
                .setTo(Key.FIRST_HOME.cell())
                .setRow(ByteString.copyFrom(row))
                .setTiling(ByteString.copyFrom(tiling.encode()));
    }

    private static Change step(ShapePiece.Builder piece) {
        return Spread.step(
                ItemName.of(piece.getName()),
                piece.getVersion(),
                piece.getFrom(),
                ShapeStep.newBuilder().setPut(piece));
    }

    private static Command steps(Change... steps) {
        return Command.newBuilder()
                .setSteps(StepRequest.newBuilder().addAllSteps(List.of(steps)))
                .build();
    }

    private static StepReply reply(@Nullable Object result) {
        return result == null ? StepReply.getDefaultInstance() : ((StepReply.Builder) result).build();
    }

    private static List<String> lookUp(ColdRange disk, GroundState state, Position place) {
        if (state.shapesAt(leaf(place)) == null) {
            state.fetch(List.of(Span.of(new Key(leaf(place), 0))), disk, () -> {});
            disk.finishReads();
        }
        RangeShapes shapes = requireNonNull(state.shapesAt(leaf(place)));
        byte[] groups = requireNonNull(shapes.containing(
                        QueryRequest.getDefaultInstance(), new Tiling.Probe(place.lat(), place.lon()), "", 1 << 20))
                .toByteArray();
        List<String> rows = new ArrayList<>();
        if (groups.length > 0) {
            for (RowGroup group = new RowGroup().open(groups, 0); group.next(); ) {
                rows.add(Arrays.toString(group.row()));
            }
        }
        return rows.stream().sorted().toList();
    }

    private List<Key> cuts(int count) {
        return Stream.generate(() -> new Key(leaf(place()), 0))
                .limit(count)
                .sorted()
                .toList();
    }

    private static List<GroundState> split(ColdRange disk, List<Key> cuts) {
        SplitCommand.Builder split = SplitCommand.newBuilder();
        Stream.concat(Stream.of(Span.GROUND.start()), cuts.stream())
                .forEach(start -> split.addParts(RangeDescriptor.newBuilder().setSpan(Wire.of(Span.of(start)))));
        while (!disk.state.resident()
                && !disk.state.prepare(Command.newBuilder().setSplit(split).build(), disk)) {
            disk.finishReads();
        }
        List<GroundState> parts = split(disk.state, cuts, disk.changes());
        disk.checkpoint();
        return parts;
    }

    private static List<GroundState> split(GroundState state, List<Key> cuts, Changes changes) {
        state.beginSplit(cuts, changes);
        List<GroundState> parts = new ArrayList<>();
        cuts.reversed().forEach(cut -> parts.addFirst((GroundState) state.splitOff(cut, changes)));
        parts.addFirst(state);
        return parts;
    }

    private void shedSome() {
        if (random.nextBoolean()) {
            shedAll();
        }
    }

    private void shedAll() {
        while (range.state.shed(1 << 30, URGENT).goesOn()) {}
    }

    private RangeState.Loader load(GroundState state) {
        RangeState.Loader loader = state.budgetedLoader();
        range.read(List.of(Span.GROUND), 0, 0, loader, () -> {});
        range.finishReads();
        return loader;
    }

    private Position place() {
        return new Position(48.8 + 0.1 * random.nextDouble(), 2.3 + 0.1 * random.nextDouble());
    }

    private static long leaf(Position place) {
        return Geo.cell(place.lat(), place.lon());
    }

    private static ItemName name(String id) {
        return ItemName.of("zones".getBytes(UTF_8), id.getBytes(UTF_8));
    }

    private static GroundState unread(RangeMeta meta, int clusterVersion) {
        return new GroundState(Span.GROUND, meta, new Counters(), new Departures(0), _ -> {}, () -> clusterVersion);
    }

    private static GroundState loaded() {
        GroundState state = unread(RangeMeta.getDefaultInstance(), Protocol.SINCE_0_8);
        state.loader().install();
        return state;
    }
}
