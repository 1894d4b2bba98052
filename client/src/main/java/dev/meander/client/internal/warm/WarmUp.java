package dev.meander.client.internal.warm;

import dev.meander.client.internal.call.Usage;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.routing.Greetings;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Uses the time between a client's having its map and its first load, for which links to many servers and cold code would take seconds. */
public final class WarmUp implements Consumer<Cluster> {
    /** Among fewer, calls share their links and their packets, so a cold client soon catches up. */
    private static final int MANY_SERVERS = 13;

    /** More show that the load has come, which warms the client by itself and needs the cores. */
    private static final int CALLS_BEFORE_LOAD = 200;

    private final BooleanSupplier wanted;
    private boolean begun;

    public WarmUp(Usage usage, BooleanSupplier closed) {
        this.wanted = () -> !closed.getAsBoolean() && usage.started() < CALLS_BEFORE_LOAD;
    }

    /** On the client's first thread. */
    @Override
    public void accept(Cluster cluster) {
        if (!begun && cluster.map.serverCount() >= MANY_SERVERS) {
            begun = true;
            Greetings.send(cluster.peers, wanted);
            Rehearsal.playOnce(wanted);
        }
    }
}
