package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Span;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Change.Condition;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Simulated servers share one heap, so this counts the rows that a server has been sent, and has not yet written to its disk. */
class LargeLoanScenarioTest {
    private static final long HEAP_BYTES = 32 << 20;
    private static final Point PARIS = new Point(48.85, 2.35);

    @Test
    void whatIsLentAtOnceFitsInTheHeap() {
        Stage stage = new Stage(1, 3, new Settings(Map.of(), new Heap(HEAP_BYTES)));
        List<Machine> machines = stage.cluster.machines;
        for (int i = 0; i < 400; i++) {
            assertThat(stage.client
                            .writeNow(new Edit(bike(i), PARIS, 100_000, Condition.NONE))
                            .error())
                    .isNull();
        }
        stage.world.runFor(5 * SECONDS);
        DiskImage old = machines.get(0).drive.image.copy();
        IntStream.range(0, 400).forEach(number -> stage.put(bike(number), PARIS));
        stage.world.runFor(5 * SECONDS);
        machines.forEach(machine -> machine.stop(true));
        machines.get(0).restore(old);
        machines.get(1).wipe();
        machines.get(2).drive.damage(Span.GROUND);
        machines.forEach(Machine::start);
        AtomicLong held = new AtomicLong();
        AtomicLong most = new AtomicLong();
        Machine founder = machines.get(2);
        AtomicLong written = new AtomicLong(founder.drive.stagedBytes);
        stage.cluster.network.tap((_, to, message) -> {
            if (to == founder.computer) {
                int sent = message.getRecovery().getLend().getSerializedSize()
                        + message.getRecoveryReply().getSerializedSize();
                most.accumulateAndGet(held.addAndGet(sent) - (founder.drive.stagedBytes - written.get()), Math::max);
            }
        });

        assertThat(new Operator(stage.cluster).recover().gone().count()).isZero();

        assertThat(held.get()).as("all loans").isGreaterThan(HEAP_BYTES);
        assertThat(most.get()).as("the loans at one time").isLessThan(HEAP_BYTES / 4);
    }
}
