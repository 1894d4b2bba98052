package dev.meander.server.ground;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.base.Counters;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.state.RangeState.Shortage;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A range that is partly in memory must do exactly what one does that is whole. */
class PagesTest {
    private static final long LATER = 1_000_000_000;

    private final ColdRange whole = loaded();
    private final ColdRange cold = loaded();
    private final Map<Integer, Long> cells = new HashMap<>();
    private final List<Change> sent = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom(0);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void evictionsReadsAndImportsChangeNoResult(long seed) {
        random = new SplittableRandom(seed);
        for (int entry = 0; entry < 1500; entry++) {
            cold.importing = entry / 50 % 2 == 0;
            StepRequest.Builder steps = StepRequest.newBuilder();
            for (int i = random.nextInt(3); i >= 0; i--) {
                steps.addSteps(
                        !sent.isEmpty() && random.nextInt(4) == 0
                                ? sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), 10)))
                                : step(
                                        cold.importing && random.nextInt(8) > 0
                                                ? 20 + entry
                                                : random.nextInt(20) + random.nextInt(2) * entry));
            }
            Command command = Command.newBuilder().setSteps(steps).build();
            int[] waits = {0};
            Object result = cold.apply(command, () -> {
                if (waits[0]++ < 2) {
                    disturb();
                }
            });
            assertThat(String.valueOf(result)).isEqualTo(String.valueOf(whole.apply(command, () -> {})));
            assertThat(cold.state.meta()).isEqualTo(whole.state.meta());
            disturb();
        }
        whole.checkpoint();
        cold.checkpoint();
        assertThat(cold.stored()).isEqualTo(whole.stored());
    }

    @Test
    void theHandKeepsWhatIsUsedAndGivesUpTheRest() {
        for (int item = 0; item < 2000; item++) {
            cold.apply(
                    Command.newBuilder()
                            .setSteps(StepRequest.newBuilder().addSteps(step(item)))
                            .build(),
                    () -> {});
        }
        cold.checkpoint();
        long all = cold.state.memoryBytes();
        Key busy = name(7).groundKey(cells.get(7));
        int steps = 0;
        for (int round = 0; round < 6; round++) {
            assertThat(cold.state.partAt(busy).index()).isNotNull();
            while (cold.state
                    .shed(all, new Shortage(cold.durable, false, false, 8000, LATER))
                    .goesOn()) {
                steps++;
            }
            cold.state.partAt(busy);
        }
        assertThat(cold.state.memoryBytes()).isBetween(1L, all / 20);
        assertThat(steps).as("each cut ends a step").isGreaterThan(1);
    }

    /** A search of some layers trusts the disk's index for absent keys, so it would miss the item. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void aChangeStaysDirtyThroughAMerge(int place) {
        cold.checkpoint();
        Key border = new Key(Math.max(cell(0), cell(7)), 0);
        GroundState right = (GroundState) cold.state.splitOff(border, new Changes());
        Change step = Change.newBuilder()
                .setName(name(0).toWire())
                .setVersion(1)
                .setArrive(true)
                .setLat(place)
                .setCell(cell(place))
                .build();
        Changes next = new Changes();
        next.setNumber(cold.durable + 1);
        for (GroundState half : List.of(cold.state, right)) {
            half.apply(
                    Command.newBuilder()
                            .setSteps(StepRequest.newBuilder().addSteps(step))
                            .build(),
                    next);
        }
        GroundState merged = new GroundState(
                Span.GROUND,
                RangeState.merged(cold.state.meta(), Span.GROUND, right.meta(), Span.GROUND),
                new Counters(),
                new Departures(0));
        merged.takeOver(cold.state, right);

        assertThat(merged.shed(Integer.MAX_VALUE, new Shortage(cold.durable, true, false, 1000, LATER))
                        .pieces())
                .isEqualTo(1);
        assertThat(merged.isStoredBy(cold.durable)).isFalse();
        assertThat(merged.isStoredBy(cold.durable + 1)).isTrue();
    }

    private void disturb() {
        switch (random.nextInt(8)) {
            case 0 -> cold.checkpoint();
            case 1, 2 ->
                cold.state.shed(
                        random.nextInt(20_000), new Shortage(cold.durable, random.nextBoolean(), false, 1000, LATER));
            case 3 -> {
                // As a search would, perhaps of keys that an import is about to fill.
                long cell = cell(random.nextInt(8));
                cold.state.fetch(List.of(new Span(new Key(cell, 0), new Key(cell + 1, 0))), cold, () -> {});
            }
            case 4, 5 -> cold.finishReads();
            default -> {}
        }
    }

    /** Creates, moves or deletes the item. */
    private Change step(int item) {
        Long origin = cells.remove(item);
        int place = random.nextInt(8);
        Change.Builder step = Change.newBuilder()
                .setName(name(item).toWire())
                .setVersion(sent.size() + 1L)
                .setFresh(origin == null);
        if (origin != null) {
            step.setOrigin(origin);
        }
        if (origin != null && (origin == cell(place) || random.nextInt(3) == 0)) {
            step.setDeleted(true);
        } else {
            step.setArrive(true)
                    .setLat(place)
                    .setCell(cell(place))
                    .setValue(ByteString.copyFrom(new byte[random.nextInt(50)]));
            cells.put(item, cell(place));
        }
        sent.add(step.build());
        return sent.getLast();
    }

    private static long cell(int place) {
        return Geo.cell(place, 0);
    }

    private static ItemName name(int item) {
        return ItemName.of(
                (item % 2 == 0 ? "bikes" : "shops").getBytes(UTF_8),
                String.valueOf(item).getBytes(UTF_8));
    }

    private static ColdRange loaded() {
        GroundState state =
                new GroundState(Span.GROUND, RangeMeta.getDefaultInstance(), new Counters(), new Departures(0));
        state.loader().install();
        return new ColdRange(state);
    }
}
