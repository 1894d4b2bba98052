package dev.meander.server.ground;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.IndexGuard;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Protocol;
import dev.meander.server.base.Counters;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.HistoryState;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewItemFilterTest {
    private static final ItemName BIKE = ItemName.of("bikes".getBytes(UTF_8), "1".getBytes(UTF_8));
    private static final long CELL = Geo.cell(0, 0);

    private final GroundState ground = unread(RangeMeta.getDefaultInstance());

    @Test
    void aRangeThatWasNeverReadNeedsItsRows() {
        assertThat(ground.needsRows(arrival(5, true))).isTrue();
    }

    @Test
    void onlyANewItemAboveTheFloorComesWithoutThem() {
        GroundState floored = unread(RangeMeta.newBuilder().setFloor(5).build());
        floored.loader().install();
        floored.evict();

        assertThat(floored.needsRows(arrival(6, true))).isFalse();
        assertThat(floored.needsRows(arrival(6, false))).isTrue();
        assertThat(floored.needsRows(arrival(5, true))).isTrue();
    }

    @Test
    void aRepeatedStepCountsOnceAsItWouldInMemory() {
        GroundState resident = unread(RangeMeta.getDefaultInstance());
        resident.loader().install();
        ground.loader().install();
        ground.evict();
        ColdRange cold = new ColdRange(ground);
        cold.importing = true;
        for (int copy = 0; copy < 2; copy++) {
            resident.apply(arrival(5, true), new Changes());
            cold.apply(arrival(5, true), () -> {});
        }
        assertThat(ground.meta()).isEqualTo(resident.meta());

        ground.evict();
        assertThat(ground.memoryBytes()).isZero();
        assertThat(ground.needsRows(arrival(5, true))).isTrue();
    }

    /** A new shape's step is sent after its pieces, and has a guard if its layer has got an index meanwhile. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewItemsGuardIsJudgedWithoutItsRowAsItWouldBeInMemory(boolean hasIndexedField) {
        GroundState resident = unread(RangeMeta.getDefaultInstance());
        resident.loader().install();
        ground.loader().install();
        ground.evict();
        ColdRange cold = new ColdRange(ground);
        cold.importing = true;
        ChangeRecord plain = ChangeRecord.of(arrival(5, true).getSteps().getSteps(0))
                .withAttributes(
                        ByteString.copyFrom(Attributes.of(Map.of(hasIndexedField ? "owner" : "colour", 7), false)),
                        false)
                .decided(ChangeRecord.FRESH, 5, CELL, 0, 0);
        ChangeRecord guarded = plain.guarded(new IndexGuard(List.of("owner")).of(plain));

        for (ChangeRecord step : List.of(guarded, plain, guarded)) {
            Command entry = Command.newBuilder()
                    .setSteps(StepRequest.newBuilder().addSteps(step.toWire()))
                    .build();
            assertThat(cold.apply(entry, () -> {})).hasToString(String.valueOf(resident.apply(entry, new Changes())));
            assertThat(ground.meta()).isEqualTo(resident.meta());
        }
        assertThat(ground.items()).isOne();
        assertThat(ground.partAt(BIKE.groundKey(CELL)).index()).isNull();
    }

    @Test
    void anOrdinaryStepFreesAnImportsMemoryAndLetsNoCopyOfItsStepsIn() {
        NewItemFilter filter = new NewItemFilter();
        filter.reset(0);
        Change imported = arrival(9, true).getSteps().getSteps(0);
        assertThat(filter.take(ChangeRecord.of(imported))).isTrue();

        filter.saw(ChangeRecord.of(arrival(5, false).getSteps().getSteps(0)));

        assertThat(filter.memoryBytes()).isZero();
        assertThat(filter.admits(ChangeRecord.of(imported))).isFalse();
    }

    @Test
    void aLateCopyCannotOverwriteALaterChangeAlsoAfterASplit() {
        ground.loader().install();
        ground.apply(arrival(5, true), new Changes());
        ground.apply(arrival(6, false), new Changes());
        RangeState right = ground.splitOff(new Key(CELL, 0), new Changes());
        right.evict();

        assertThat(right.needsRows(arrival(5, true))).isTrue();
        assertThat(right.needsRows(arrival(7, true))).isFalse();
    }

    @Test
    void norOneThatWasLoaded() {
        RangeState.Loader loader = ground.loader();
        loader.row(
                BIKE.groundKey(CELL),
                BIKE.bytes(),
                GroundRows.of(BIKE, arrival(6, false).getSteps().getSteps(0)));
        loader.end();
        loader.install();
        ground.evict();

        assertThat(ground.needsRows(arrival(5, true))).isTrue();
    }

    @Test
    void oneLateStepOfAnImportDoesNotMakeTheNextOnesRead() {
        ground.loader().install();
        ground.apply(arrival(5, true), new Changes());
        ground.evict();
        ColdRange cold = new ColdRange(ground);
        cold.importing = true;
        Command.Builder entry = arrival(4, true).toBuilder();
        entry.getStepsBuilder()
                .addSteps(arrival(9, true).getSteps().getSteps(0).toBuilder().setCell(CELL + 1));
        cold.apply(entry.build(), () -> {});
        assertThat(ground.partAt(BIKE.groundKey(CELL + 1)).index()).isNull();
        assertThat(ground.needsRows(arrival(8, true))).isFalse();
    }

    @Test
    void eachOfTwoNamesWithOneHashIsRecordedOnce() {
        List<HistoryRecord> records = new ArrayList<>();
        RangeMeta recording = RangeMeta.newBuilder()
                .setHistory(HistoryState.newBuilder().setTime(1).setLayers(HistoryRecord.ALL_LAYERS))
                .build();
        GroundState empty = new GroundState(
                Span.GROUND, recording, new Counters(), new Departures(0), records::add, () -> Protocol.SINCE_0_8);
        empty.loader().install();
        empty.evict();
        ColdRange cold = new ColdRange(empty);
        cold.importing = true;
        List<ItemName> twins = Stream.of(
                        "0048205d483f7e6a7134134b5d303f5264342c2c603623125d61256e1245",
                        "53175f3927465808605141297d753c212531606e1d151f67106d3a31111f")
                .map(id -> ItemName.of(new byte[] {'a'}, HexFormat.of().parseHex(id)))
                .toList();

        for (int i = 0; i < 4; i++) {
            Command.Builder entry = arrival(5 + i % 2, true).toBuilder();
            entry.getStepsBuilder().getStepsBuilder(0).setName(twins.get(i % 2).toWire());
            cold.apply(entry.build(), () -> {});
        }

        assertThat(twins.getFirst().hash()).isEqualTo(twins.getLast().hash());
        assertThat(records).map(HistoryRecord::name).isEqualTo(twins);
    }

    private static GroundState unread(RangeMeta meta) {
        return new GroundState(Span.GROUND, meta, new Counters(), new Departures(0));
    }

    private static Command arrival(long version, boolean fresh) {
        Change.Builder step = Change.newBuilder()
                .setName(BIKE.toWire())
                .setVersion(version)
                .setArrive(true)
                .setCell(CELL)
                .setFresh(fresh);
        return Command.newBuilder()
                .setSteps(StepRequest.newBuilder().addSteps(step))
                .build();
    }
}
