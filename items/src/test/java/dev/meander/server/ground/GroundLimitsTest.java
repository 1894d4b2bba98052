package dev.meander.server.ground;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.base.Counters;
import dev.meander.server.config.Heap;
import dev.meander.storage.Changes;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Entries that cost a ground range, or its other layers, more than they should. */
class GroundLimitsTest {
    private static final ItemName BIKE =
            ItemName.of("bikes".getBytes(UTF_8), "b".repeat(500).getBytes(UTF_8));
    private static final Command ERASE = Command.newBuilder()
            .setDrop(DropStep.newBuilder()
                    .setKind(DropStep.Kind.ERASE)
                    .setDrop(Drop.newBuilder().setLayer("empty").setCloses(true))
                    .setRun(1)
                    .setVersion(10))
            .build();

    private final GroundState ground =
            new GroundState(Span.GROUND, RangeMeta.getDefaultInstance(), new Counters(), new Departures(0));

    GroundLimitsTest() {
        ground.loader().install();
        move(1);
    }

    /** Each such refusal starts the move again, so frequent drops can starve it. */
    @Test
    void aDropDoesNotTurnAwayAnotherLayersMove() {
        ground.apply(ERASE, new Changes());
        KnownIssue.shows("BELOW_FLOOR", () -> assertThat(move(2)).isEqualTo(StepReply.Result.DONE));
    }

    /** A drop whose own home changes its leader repeats all erasures, while its layer stays closed. */
    @Test
    void aRepeatedErasureDoesNotLoadTheRangeAgain() {
        ground.apply(ERASE, new Changes());
        ground.evict();
        KnownIssue.shows(
                "the whole range is wanted",
                () -> assertThat(ground.prepare(ERASE, new ColdRange(ground))).isTrue());
    }

    @Test
    void aSplitOfManyNotesStaysWithinTheRoomForChangedRows() {
        Heap heap = new Heap(16 << 20);
        for (long version = 2; ground.noteBytes() < heap.bytes() / 4; version++) {
            move(version);
        }
        Changes changes = new Changes();
        ground.beginSplit(List.of(new Key(Geo.cell(0, 100), 0)), changes);
        KnownIssue.shows(
                "changed rows",
                () -> assertThat(changes.bytes()).as("changed rows").isLessThan(heap.changedRows()));
    }

    /** To and fro. */
    private StepReply.Result move(long version) {
        double lon = version % 2 == 0 ? 100 : 10;
        Change.Builder step = Change.newBuilder()
                .setName(BIKE.toWire())
                .setVersion(version)
                .setArrive(true)
                .setLon(lon)
                .setCell(Geo.cell(0, lon))
                .setOrigin(Geo.cell(0, 110 - lon));
        Command command = Command.newBuilder()
                .setSteps(StepRequest.newBuilder().addSteps(step))
                .build();
        return ((StepReply.Builder) ground.apply(command, new Changes())).getResults(0);
    }
}
