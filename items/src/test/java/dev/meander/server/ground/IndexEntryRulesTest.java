package dev.meander.server.ground;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.server.base.Counters;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Command;
import dev.meander.wire.IndexTable;
import dev.meander.wire.IndexUpdate;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.StepRequest;
import dev.meander.wire.WireIndex;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexEntryRulesTest {
    private static final IndexEntries INDEX = new IndexEntries(WireIndex.newBuilder()
            .setLayer("bikes")
            .setField("user")
            .setNumber(7)
            .build());
    private static final ItemName BIKE = ItemName.of("bikes".getBytes(UTF_8), "b1".getBytes(UTF_8));
    private static final long CELL = INDEX.cellOf("u17");

    private final GroundState ground = new GroundState(
            Span.GROUND, RangeMeta.newBuilder().setFloor(100).build(), new Counters(), new Departures(1 << 20));

    IndexEntryRulesTest() {
        RangeState.Loader loader = ground.loader();
        loader.end();
        loader.install();
    }

    @Test
    void aLateRemovalLeavesTheEntryOfALaterChange() {
        take(INDEX.put(BIKE, CELL, 300, 0));
        take(INDEX.removal(BIKE, CELL, 200));

        assertThat(ground.items()).isOne();
    }

    @Test
    void aBuildsPutThatComesAfterTheRemovalLeavesNoEntry() {
        take(INDEX.removal(BIKE, CELL, 300));
        take(INDEX.put(BIKE, CELL, 200, 0));

        assertThat(ground.items()).isZero();
    }

    @Test
    void anItemThatIsOlderThanTheFloorGetsItsEntry() {
        take(INDEX.put(BIKE, CELL, 50, 0));

        assertThat(ground.items()).isOne();
    }

    @Test
    void aPutThatComesAfterItsIndexHasBeenErasedLeavesNoEntry() {
        IndexTable.Builder erasing = IndexTable.newBuilder()
                .setRevision(8)
                .addIndexes(INDEX.index.toBuilder().setPhase(WireIndex.Phase.ERASING));
        for (IndexTable.Builder table : List.of(erasing, IndexTable.newBuilder().setRevision(9))) {
            tell(table);
            putLate(INDEX);
            assertThat(ground.items()).isZero();
        }

        putLate(new IndexEntries(INDEX.index.toBuilder().setNumber(10).build()));
        assertThat(ground.items()).as("of an index that it has yet to hear of").isOne();
    }

    private void tell(IndexTable.Builder table) {
        ground.apply(
                Command.newBuilder()
                        .setIndexes(IndexUpdate.newBuilder().setTable(table))
                        .build(),
                new Changes());
    }

    private void putLate(IndexEntries index) {
        StepRequest.Builder steps = ChangeRecords.put(
                StepRequest.newBuilder().setChecksEntries(true), List.of(index.put(BIKE, CELL, 300, 0)));
        ground.apply(Command.newBuilder().setSteps(steps).build(), new Changes());
    }

    private void take(ChangeRecord step) {
        ground.apply(
                Command.newBuilder()
                        .setSteps(StepRequest.newBuilder().addSteps(step.toWire()))
                        .build(),
                new Changes());
    }
}
