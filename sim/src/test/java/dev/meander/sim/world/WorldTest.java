package dev.meander.sim.world;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Link;
import dev.meander.storage.Changes;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The simulated ports keep the contracts of the real ones, and their faults really bite. */
class WorldTest {
    private final World world = new World(1, null);
    private final SimNetwork network = new SimNetwork(world, 1 << 20);
    private final Computer a = network.add("a", 0.01);
    private final Computer b = network.add("b", 0.01);
    private final SimLoop sender = new SimLoop(a);
    private final SimLoop receiver = new SimLoop(b);
    private final List<Long> received = new ArrayList<>();
    private final List<String> closes = new ArrayList<>();

    @Test
    void messagesKeepTheirOrderThroughStallsCutsAndPauses() {
        Link link = connect();
        network.setWeather(new SimNetwork.Weather(MILLIS, 0.3, 0));
        Runnable heal = network.cut(List.of(a), List.of(b));
        LongStream.range(0, 50)
                .forEach(call -> link.send(Message.newBuilder().setCall(call).build()));
        world.runFor(SECONDS);
        receiver.pause();
        heal.run();
        world.runFor(SECONDS);
        assertThat(received).isEmpty();
        receiver.resume();
        world.runFor(SECONDS);
        assertThat(received).isEqualTo(LongStream.range(0, 50).boxed().toList());
    }

    @Test
    void nobodyHearsOfALossOfPowerUntilTheComputerIsBack() {
        connect();
        network.kill(receiver, true);
        world.runFor(10 * SECONDS);
        assertThat(closes).isEmpty();
        network.attach(new SimLoop(b));
        world.runFor(SECONDS);
        assertThat(closes).hasSize(1);
    }

    @Test
    void aStumbleMakesAReadingOfTheClockStale() {
        List<Long> steps = new ArrayList<>();
        sender.stumble(SECONDS);
        sender.execute(() -> {
            long first = sender.nanos();
            LongStream.range(0, 200).forEach(i -> steps.add(sender.nanos() - first));
        });
        world.runFor(MILLIS);
        assertThat(steps.getLast()).isBetween(980 * MILLIS, 1020 * MILLIS);
    }

    @Test
    void aCrashKeepsWhatWasSyncedAndACheckpointRetiresEarlierBatches() {
        SimDisk.Drive drive = new SimDisk.Drive();
        SimDisk disk = new SimDisk(sender, drive);
        Changes changes = new Changes();
        changes.putRow(new Key(1, 2), new byte[] {3}, new byte[] {4});
        disk.append(new byte[] {1}, () -> {});
        disk.checkpoint(changes, () -> {});
        disk.append(new byte[] {2}, () -> {});
        world.runFor(SECONDS);
        drive.full = 1;
        disk.append(new byte[] {3}, () -> received.add(3L));
        world.runFor(SECONDS);
        disk.fail();

        SimDisk reopened = new SimDisk(receiver, drive);
        assertThat(received).isEmpty();
        assertThat(reopened.recover().batches()).containsExactly(new byte[] {2});
        assertThat(reopened.syncedBatches()).isEqualTo(2);
        assertThat(drive.image.rows(Span.ALL)).hasSize(1);
    }

    private Link connect() {
        network.attach(receiver).listen(b.address(), (link, message) -> received.add(message.getCall()));
        Link link = network.attach(sender).connect(b.address(), new Link.Handler() {
            @Override
            public void received(Link link, Message message) {}

            @Override
            public void closed(Link link, String reason) {
                closes.add(reason);
            }
        });
        world.runFor(SECONDS);
        return link;
    }
}
