package dev.meander.server.home;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.home.GroundCaller.Step;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.Change;
import dev.meander.wire.Patch;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.StepReply;
import java.util.ArrayDeque;
import java.util.Queue;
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
    private final Forwarding forwarding = new Forwarding(map, 1 << 20, routed::add);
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
        boolean reached = reaches(SOUND);
        KnownIssue.shows(
                "sound range", () -> assertThat(reached).as("sound range").isTrue());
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
        forwarding.send(new Step(name.groundKey(1), patch, PATIENT, 0));
        Step atOrigin = routed.poll();
        if (atOrigin != null) {
            forwarding.forward(
                    atOrigin,
                    move.setValue(ByteString.copyFrom(new byte[8 << 10])).build());
        }
        return routed.poll() != null;
    }
}
