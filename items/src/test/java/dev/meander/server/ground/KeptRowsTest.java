package dev.meander.server.ground;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.base.Counters;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.StepRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeptRowsTest {
    private static final ItemName BIKE = ItemName.of("bikes".getBytes(UTF_8), "1".getBytes(UTF_8));
    private static final ByteString VALUE = ByteString.copyFrom(new byte[1_000_000]);
    private static final long HERE = 101;

    private final GroundState ground =
            new GroundState(Span.GROUND, RangeMeta.getDefaultInstance(), new Counters(), new Departures(0));

    /** The rows on the disk, by their names. */
    private final Map<ByteString, byte[]> kept = new HashMap<>();

    private long version;

    KeptRowsTest() {
        ground.loader().install();
    }

    @Test
    void aRangeKeepsEveryRowThatLeavesUntilItsNoteIsForgotten() {
        LongStream.range(0, 100).forEach(i -> pass(HERE + 2 * i));
        assertThat(kept).hasSize(100);
        assertWhole();

        apply(ground, Command.newBuilder().setForget(10));

        assertThat(kept).hasSize(90);
    }

    @Test
    void aLargeItemThatComesAndGoesLeavesOneRowAtItsKey() {
        LongStream.range(0, 100).forEach(_ -> pass(HERE));

        assertThat(kept).containsOnlyKeys(ByteString.copyFrom(KeptRows.rowName(BIKE, version)));
        assertWhole();
    }

    @Test
    void keptRowsGoWithTheirNotesInASplit() {
        LongStream.range(0, 100).forEach(i -> pass(HERE + 2 * i));
        long counted = ground.keptBytes();
        assertThat(counted / VALUE.size()).isEqualTo(100);

        Changes changes = new Changes();
        RangeState right = ground.splitOff(new Key(HERE + 2 * 30 - 1, 0), changes);
        save(changes);

        assertThat(kept).hasSize(100);
        assertThat(ground.keptBytes() + right.keptBytes()).isEqualTo(counted);
        apply(ground, Command.newBuilder().setForget(ground.unforgottenMark()));
        assertThat(kept).hasSize(70);
        assertWhole();
        apply(right, Command.newBuilder().setForget(right.unforgottenMark()));
        assertThat(kept).isEmpty();
    }

    private void assertWhole() {
        assertThat(kept.values())
                .allMatch(row -> GroundRows.item(BIKE, row).getValue().equals(VALUE));
    }

    /** The item comes and leaves again. */
    private void pass(long cell) {
        step(Change.newBuilder().setArrive(true).setCell(cell).setValue(VALUE));
        step(Change.newBuilder().setOrigin(cell).setCell(1));
    }

    private void step(Change.Builder step) {
        apply(
                ground,
                Command.newBuilder()
                        .setSteps(StepRequest.newBuilder()
                                .setKeepDeparted(true)
                                .addSteps(step.setName(BIKE.toWire()).setVersion(++version))));
    }

    private void apply(RangeState range, Command.Builder command) {
        Changes changes = new Changes();
        range.apply(command.build(), changes);
        save(changes);
    }

    private void save(Changes changes) {
        changes.replay(new Changes.Target() {
            @Override
            public void putRow(Key key, byte[] name, byte[] value) {
                if (KeptRows.isKept(name)) {
                    kept.put(ByteString.copyFrom(name), value);
                }
            }

            @Override
            public void deleteRow(Key key, byte[] name) {
                kept.remove(ByteString.copyFrom(name));
            }

            @Override
            public void deleteRows(Span span) {
                throw new AssertionError();
            }

            @Override
            public void cullRows(Span span, byte[] prefix) {
                throw new AssertionError();
            }

            @Override
            public void putRecord(long id, byte[] value) {
                throw new AssertionError();
            }

            @Override
            public void deleteRecord(long id) {
                throw new AssertionError();
            }
        });
    }
}
