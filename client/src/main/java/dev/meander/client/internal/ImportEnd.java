package dev.meander.client.internal;

import dev.meander.client.internal.call.Scope;
import dev.meander.wire.EndImport;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import java.util.function.IntConsumer;

/** Tells every server that an import has ended, and adds up the replicas that they have yet to load. */
public final class ImportEnd {
    private final IntConsumer done;
    private int unanswered = 1;
    private int replicas;

    public ImportEnd(IntConsumer done) {
        this.done = done;
    }

    /** A server that is away, or of an older release, counts none. */
    public void start(Scope scope) {
        for (Server server : scope.cluster.map.servers()) {
            if (server.getState() != Server.State.GONE && server.getState() != Server.State.REPLACED) {
                unanswered++;
                scope.cluster.calls.call(
                        server.getAddress(),
                        Message.newBuilder().setEndImport(EndImport.getDefaultInstance()),
                        scope.cluster.map.failover().stallNanos(),
                        reply -> add(reply.getEndImport().getReplicasLeft()));
            }
        }
        add(0);
    }

    private void add(int left) {
        replicas += left;
        if (--unanswered == 0) {
            done.accept(replicas);
        }
    }
}
