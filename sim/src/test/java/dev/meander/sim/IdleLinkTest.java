package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Calls;
import dev.meander.protocol.Network;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.World;
import dev.meander.wire.Message;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleLinkTest {
    private final World world = new World(1, null);
    private final SimNetwork network = new SimNetwork(world, 1 << 20);

    @Test
    void aLinkBetweenServersStaysWhileItIsUsedAndClosesWhenItIsNot() {
        Computer home = network.add("home", 0);
        Computer ground = network.add("ground", 0);
        Calls calls = serve(home);
        serve(ground);
        List<Message> replies = new ArrayList<>();
        Runnable call = () -> calls.call(
                ground.address(), Message.newBuilder().setStep(StepRequest.newBuilder()), SECONDS, replies::add);

        for (int i = 0; i < 6; i++) {
            call.run();
            world.runFor(50 * SECONDS);
            assertThat(home.openLinks()).isOne();
        }
        world.runFor(90 * SECONDS);
        assertThat(home.openLinks() + ground.openLinks()).isZero();
        call.run();
        world.runFor(SECONDS);
        assertThat(replies).hasSize(7).allMatch(Message::hasStepReply);
    }

    private Calls serve(Computer computer) {
        SimLoop loop = new SimLoop(computer);
        Network wires = network.attach(loop);
        Calls calls = new Calls(loop, wires);
        calls.setCluster(1);
        wires.listen(
                computer.address(),
                calls.serve(
                        computer.address(),
                        (link, request) -> link.send(Message.newBuilder()
                                .setCall(request.getCall())
                                .setStepReply(StepReply.newBuilder())
                                .build())));
        return calls;
    }
}
