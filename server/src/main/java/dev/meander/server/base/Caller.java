package dev.meander.server.base;

import dev.meander.protocol.Link;
import dev.meander.wire.Message;
import java.util.function.Consumer;

/** Whoever waits for the reply to one request. */
public record Caller(Link link, long call, long cluster, VersionClock clock) implements Consumer<Message.Builder> {
    @Override
    public void accept(Message.Builder reply) {
        link.send(reply.setCall(call).setCluster(cluster).setClock(clock.now()).build());
    }
}
