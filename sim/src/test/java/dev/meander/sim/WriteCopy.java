package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;

import dev.meander.protocol.Calls;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.world.SimLoop;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;

/** A client's request, as a proxy would hold it: unlike a link, that outlasts a restart of the servers. */
final class WriteCopy {
    private final Stage stage;
    private final Message request;

    /** Keeps the last write, insert or drop that the client sends during {@code action}. */
    WriteCopy(Stage stage, SimClient client, Runnable action) {
        this.stage = stage;
        List<Message> sent = new ArrayList<>();
        Runnable untap = stage.cluster.network.tap((from, _, message) -> {
            if (from.equals(client.computer) && message.hasWrite()) {
                sent.add(Message.newBuilder().setWrite(message.getWrite()).build());
            } else if (from.equals(client.computer) && message.hasInsert()) {
                sent.add(Message.newBuilder().setInsert(message.getInsert()).build());
            } else if (from.equals(client.computer) && message.hasDrop()) {
                sent.add(Message.newBuilder().setDrop(message.getDrop()).build());
            }
        });
        action.run();
        untap.run();
        request = sent.getLast();
    }

    /** Returns once the server has answered. */
    void deliverTo(Machine server) {
        SimLoop loop = new SimLoop(stage.cluster.network.add("proxy" + stage.world.events(), 0));
        Calls calls = new Calls(loop, stage.cluster.network.attach(loop));
        Message.Builder message = request.toBuilder();
        List<Message> replies = new ArrayList<>();
        loop.execute(() -> calls.call(server.computer.address(), message, 5 * SECONDS, replies::add));
        stage.cluster.await(
                "a reply",
                10,
                () -> replies.stream()
                        .anyMatch(reply -> reply.hasWriteReply()
                                || reply.hasInsertReply()
                                || reply.hasDropReply()
                                || reply.getFailure().getCode() == Failure.Code.STALE_STAMP));
    }
}
