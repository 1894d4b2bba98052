package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.world.DiskImage;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.DrainRequest;
import dev.meander.wire.Message;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Once a drain has said that a server can be switched off, nothing but a cancel gives it data. */
class DrainScenarioTest extends Servers {
    private final List<Started> ours = cluster("a", 4);
    private final Started asked = ours.getFirst();
    private final Started drained = ours.getLast();

    @Test
    void aDrainedServerThatWasOnlyPausedDoesNotJoinAgain() {
        drain();
        drained.loop.pause();
        awaitSettled(asked, 3);
        drained.loop.resume();
        assertStaysOut();
    }

    @Test
    void norDoesOneThatWasDrainedWhileItWasDown() {
        drained.stop();
        drain();
        awaitSettled(asked, 3);
        drained.run(computer("a3"));
        assertStaysOut();
    }

    @Test
    void anEmptyDiskThatTakesTheNameIsDrainedToo() {
        drain();
        drained.stop();
        drained.drive.image = new DiskImage();
        drained.run(computer("a3"));
        world.runFor(60 * SECONDS);
        assertThat(status(asked).getNodes(3).getState()).isEqualTo("drained");
    }

    @Test
    void watchingADrainDoesNotUndoItsCancel() {
        DrainRequest.Builder order = DrainRequest.newBuilder().setName("n3");
        order.setRevision(ask(order).getControlReply().getDrain().getRevision());
        world.runFor(SECONDS);
        assertThat(ask(order).hasFailure()).isFalse();
        ask(DrainRequest.newBuilder().setName("n3").setCancel(true));
        world.runFor(2 * SECONDS);

        assertThat(ask(order).getFailure().getMessage()).contains("cancelled");
        world.runFor(5 * SECONDS);
        assertThat(status(asked).getNodes(3).getState()).isEqualTo("up");
    }

    /** So the answer holds whatever becomes of the leader. */
    @Test
    void aCancelIsAnsweredOnceItIsCommitted() {
        drain();
        assertThat(ask(cancel()).getControlReply().getDrain().getDone()).isTrue();
        ours.forEach(Started::stop);
        IntStream.range(0, 4).forEach(i -> ours.get(i).run(computer("a" + i)));
        world.runFor(10 * SECONDS);
        assertThat(status(asked).getNodes(3).getState()).isEqualTo("up");
    }

    @Test
    void aCancelRightAfterTheDrainUndoesIt() {
        IntStream.range(0, 4).forEach(i -> network.lag(computer("a" + i), 100 * MILLIS));
        ask(DrainRequest.newBuilder().setName("n3"));
        assertThat(ask(cancel()).hasFailure()).isFalse();
        world.runFor(5 * SECONDS);
        assertThat(status(asked).getNodes(3).getState()).isEqualTo("up");
    }

    private static DrainRequest.Builder cancel() {
        return DrainRequest.newBuilder().setName("n3").setCancel(true);
    }

    private Message ask(DrainRequest.Builder order) {
        return ask(asked, ControlRequest.newBuilder().setDrain(order));
    }

    private void drain() {
        ControlRequest.Builder request =
                ControlRequest.newBuilder().setDrain(DrainRequest.newBuilder().setName("n3"));
        for (int second = 0; !ask(asked, request).getControlReply().getDrain().getDone(); second++) {
            assertThat(second).isLessThan(90);
            world.runFor(SECONDS);
        }
    }

    private void assertStaysOut() {
        world.runFor(30 * SECONDS);
        assertThat(drained.refusal).contains("was drained");
        assertThat(status(asked).getNodesCount()).isEqualTo(3);
    }
}
