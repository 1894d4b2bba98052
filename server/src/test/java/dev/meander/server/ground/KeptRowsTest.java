package dev.meander.server.ground;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.base.Counters;
import dev.meander.server.range.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.StepRequest;
import org.junit.jupiter.api.Test;

class KeptRowsTest {
    private static final ItemName BIKE = ItemName.of("bikes".getBytes(UTF_8), "1".getBytes(UTF_8));
    private static final ByteString VALUE = ByteString.copyFrom(new byte[1_000_000]);
    private static final long HERE = 101;

    private final GroundState ground =
            new GroundState(Span.GROUND, RangeMeta.getDefaultInstance(), new Counters(), new Departures(0));
    private long version;

    KeptRowsTest() {
        ground.loader().install();
    }

    @Test
    void aRangeKeepsOnlySoMuchUntilItsNotesAreForgotten() {
        assertThat(keptOfPassages(ground, 100)).isEqualTo(KeptRows.MAX_BYTES >> 20);

        ground.apply(Command.newBuilder().setForget(10).build(), new Changes());

        assertThat(keptOfPassages(ground, 100)).isEqualTo(10);
    }

    @Test
    void theCountGoesWithTheNotesInASplit() {
        keptOfPassages(ground, 100);

        RangeState right = ground.splitOff(new Key(HERE - 1, 0), new Changes());

        assertThat(ground.keptBytes()).isZero();
        assertThat(keptOfPassages(right, 5)).isZero();
    }

    /** The item comes and leaves again so often. Gives how many of the departures wrote its row. */
    private long keptOfPassages(RangeState range, int passages) {
        long kept = 0;
        for (int i = 0; i < passages; i++) {
            step(range, Change.newBuilder().setArrive(true).setCell(HERE).setValue(VALUE));
            kept += step(range, Change.newBuilder().setOrigin(HERE).setCell(1)).bytes() / VALUE.size();
        }
        return kept;
    }

    private Changes step(RangeState range, Change.Builder step) {
        Changes changes = new Changes();
        StepRequest.Builder steps = StepRequest.newBuilder()
                .setKeepDeparted(true)
                .addSteps(step.setName(BIKE.toWire()).setVersion(++version));
        range.apply(Command.newBuilder().setSteps(steps).build(), changes);
        return changes;
    }
}
