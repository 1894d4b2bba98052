package dev.meander.server.home.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.StepService;
import dev.meander.server.home.link.GroundCaller.Step;
import dev.meander.wire.Change;
import dev.meander.wire.Patch;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.StepReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Range n has the cells from 100 n on. Items are large, but for those that go to range 1. */
class ForwardingTest {
    private static final int ROOM = 1_000_000;
    private static final int ITEM_BYTES = 50_000;

    private final ClusterMap map = new ClusterMap(1);
    private final ArrayDeque<Step> atOrigin = new ArrayDeque<>();
    private final List<Step> carried = new ArrayList<>();
    private final Forwarding forwarding =
            new Forwarding(map, ROOM, step -> (step.change().isPatch() ? atOrigin : carried).add(step), _ -> false);
    private boolean leading = true;
    private int arrived;
    private int sent;

    @BeforeEach
    void divideGround() {
        for (int range = 1; range <= 40; range++) {
            map.learn(RangeHint.newBuilder()
                    .setRange(RangeDescriptor.newBuilder()
                            .setId(range)
                            .setGeneration(1)
                            .setSpan(Wire.of(new Span(new Key(100L * range, 0), new Key(100L * range + 100, 0)))))
                    .build());
        }
    }

    @Test
    void aBurstOfPatchesNeverHoldsMoreThanTheRoomAndAllArrive() {
        move(200, 1, 2);
        while (arrived < 200) {
            answerOrigins();
            assertThat(carried).hasSizeBetween(1, ROOM / ITEM_BYTES);
            arriveAll();
        }
        assertThat(atOrigin).isEmpty();
    }

    @Test
    void aRangeThatTakesNoItemsLeavesRoomForMovesBetweenOthers() {
        move(200, 1, 2);
        answerOrigins();
        carried.clear();

        move(50, 3, 4);
        runTicks(50);
        assertThat(arrived).isEqualTo(50);
    }

    @Test
    void itemsThatAreStuckOnTheirWayOutOfARangeHoldUpNoOthersThatLeaveIt() {
        move(200, 1, 2);
        answerOrigins();
        carried.clear();

        move(50, 1, 3);
        runTicks(50);
        assertThat(arrived).isEqualTo(50);
    }

    @Test
    void smallItemsGoOnThoughManyRangesThatTakeNoneHaveFilledTheRoom() {
        for (int stuck = 3; stuck <= 40; stuck++) {
            move(20, 1, stuck);
            answerOrigins();
        }
        // Each of the others is fetched once, which shows that it is large.
        for (int tick = 0; tick < 500; tick++) {
            forwarding.tick();
            answerOrigins();
        }
        assertThat(carried).hasSizeBetween(ROOM / ITEM_BYTES - 1, ROOM / ITEM_BYTES + 1);
        carried.clear();

        move(50, 2, 1);
        for (int tick = 0; tick < 50; tick++) {
            forwarding.tick();
            answerOrigins();
            carried.removeIf(step -> step.change().cell() >= 300);
            arriveAll();
        }
        assertThat(arrived).isEqualTo(50);
    }

    @Test
    void originsThatNeverAnswerGiveTheirRoomBack() {
        move(1, 1, 2);
        runTicks(1);
        for (int stuck = 3; stuck <= 40; stuck++) {
            move(2, stuck, 2);
        }
        for (int tick = 0; tick < 200; tick++) {
            forwarding.tick();
        }
        atOrigin.clear();

        move(50, 1, 2);
        runTicks(50);
        assertThat(arrived).isEqualTo(51);
    }

    @Test
    void patchesWithinOneRangeNeverWait() {
        move(200, 1, 2);
        answerOrigins();
        move(100, 2, 2);
        assertThat(atOrigin).hasSize(100);
    }

    @Test
    void theItemsOfAHomeThatIsNoLongerLedHereGiveTheirRoomBack() {
        move(200, 1, 2);
        answerOrigins();
        leading = false;
        forwarding.tick();

        leading = true;
        move(5, 1, 2);
        assertThat(atOrigin).hasSize(5);
    }

    private void move(int items, int from, int to) {
        for (int i = 0; i < items; i++) {
            Change patch = Change.newBuilder()
                    .setName(ItemName.of("bikes".getBytes(UTF_8), ("b" + sent++).getBytes(UTF_8))
                            .toWire())
                    .setArrive(true)
                    .setOrigin(100L * from + 1)
                    .setCell(100L * to + 2)
                    .setPatch(Patch.newBuilder().setKeepValue(true))
                    .build();
            forwarding.send(new Step(StepService.keyOf(patch), ChangeRecord.of(patch), new Home(), 0));
        }
    }

    private void runTicks(int ticks) {
        for (int tick = 0; tick < ticks; tick++) {
            forwarding.tick();
            answerOrigins();
            arriveAll();
        }
    }

    private void answerOrigins() {
        for (Step step = atOrigin.poll(); step != null; step = atOrigin.poll()) {
            forwarding.forward(
                    step,
                    step.change().toWire().toBuilder()
                            .clearPatch()
                            .setValue(ByteString.copyFrom(new byte[step.change().cell() < 200 ? 20 : ITEM_BYTES]))
                            .build());
        }
    }

    private void arriveAll() {
        List<Step> all = List.copyOf(carried);
        carried.clear();
        all.forEach(step -> step.sender().stepped(StepReply.Result.ARRIVED, 0));
    }

    private final class Home implements GroundCaller.Sender {
        @Override
        public boolean isWaiting() {
            return leading;
        }

        @Override
        public void stepped(StepReply.Result result, long floor) {
            arrived++;
        }
    }
}
