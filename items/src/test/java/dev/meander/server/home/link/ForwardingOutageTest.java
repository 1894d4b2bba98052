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
import dev.meander.server.home.link.GroundCaller.Step;
import dev.meander.wire.Change;
import dev.meander.wire.Patch;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.StepReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Patches take items of 8 KiB out of range 1. Each range has the one cell that is its id, and no destination answers. */
class ForwardingOutageTest {
    private static final int SOUND = 30;
    private static final GroundCaller.Sender PATIENT = new GroundCaller.Sender() {
        @Override
        public boolean isWaiting() {
            return true;
        }

        @Override
        public void stepped(StepReply.Result result, long floor) {}
    };

    private final ClusterMap map = new ClusterMap(0);
    private final Queue<Step> routed = new ArrayDeque<>();
    private final Set<Long> down = new HashSet<>();
    private final Forwarding forwarding = new Forwarding(map, 1 << 20, routed::add, down::contains);
    private final List<Step> stuck = new ArrayList<>();
    private int items;

    ForwardingOutageTest() {
        for (int id = 1; id <= SOUND; id++) {
            Span span = new Span(new Key(id, 0), new Key(id + 1, 0));
            map.learn(RangeHint.newBuilder()
                    .setRange(RangeDescriptor.newBuilder()
                            .setId(id)
                            .setGeneration(1)
                            .setSpan(Wire.of(span)))
                    .build());
        }
    }

    @Test
    void aFewRangesThatAreDownLeaveRoomForTheOthers() {
        fillRoomOf(4);
        assertThat(reaches(SOUND)).isTrue();
    }

    @Test
    void manyRangesThatAreDownLeaveRoomForTheOthers() {
        fillRoomOf(10);
        findDown(10);
        assertThat(stuck).allMatch(step -> step.change().toWire().getValue().isEmpty());
        assertThat(reaches(SOUND)).isTrue();
    }

    @Test
    void aMoveBeginsAgainWhenItsRangeAnswers() {
        fillRoomOf(1);
        findDown(1);
        down.clear();
        stuck.getFirst().sender().stepped(StepReply.Result.SUPERSEDED, 0);
        assertThat(routed)
                .singleElement()
                .matches(step -> step.change().isPatch() && step.key().cell() == 1);
    }

    @Test
    void anItemThatArrivesAfterItWasDroppedIsNotFetchedAgain() {
        fillRoomOf(1);
        findDown(1);
        down.clear();
        stuck.getFirst().sender().stepped(StepReply.Result.ARRIVED, 0);
        assertThat(routed).isEmpty();
    }

    /** What the caller does when the leaders of these ranges are lost or silent. */
    private void findDown(int ranges) {
        for (long range = 2; range < 2 + ranges; range++) {
            down.add(range);
        }
        stuck.replaceAll(forwarding::lighten);
        forwarding.tick();
        stuck.addAll(routed);
        routed.clear();
    }

    private void fillRoomOf(int ranges) {
        for (int patch = 0; patch < 100 * ranges; patch++) {
            var _ = reaches(2 + patch / 100);
        }
    }

    /** Whether a new item is sent on to this range. */
    private boolean reaches(long range) {
        ItemName name = ItemName.of("bikes".getBytes(UTF_8), ("b" + items++).getBytes(UTF_8));
        Change.Builder move =
                Change.newBuilder().setName(name.toWire()).setArrive(true).setCell(range);
        Change patch =
                move.clone().setOrigin(1).setPatch(Patch.getDefaultInstance()).build();
        forwarding.send(new Step(name.groundKey(1), ChangeRecord.of(patch), PATIENT, 0));
        Step atOrigin = routed.poll();
        if (atOrigin != null) {
            forwarding.forward(
                    atOrigin,
                    move.setValue(ByteString.copyFrom(new byte[8 << 10])).build());
        }
        Step carried = routed.poll();
        return carried != null && stuck.add(carried);
    }
}
