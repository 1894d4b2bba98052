package dev.meander.gateway;

import dev.meander.client.AsyncClient;
import dev.meander.client.ClientOptions;
import dev.meander.net.NettyRuntime;
import dev.meander.protocol.AccessGrants;

/** Keeps a gateway's copy of the grants current. It has a client of its own, so that no caller's load can put off its revocation. */
final class GrantRenewal implements AutoCloseable {
    private final NettyRuntime loop;
    private final AsyncClient client;
    private final AccessGrants grants;
    private volatile boolean closed;

    /** On the loop. */
    GrantRenewal(NettyRuntime loop, ClientOptions options, AccessGrants grants) {
        this.loop = loop;
        this.client = AsyncClient.on(loop, loop, options, loop::inLoop);
        this.grants = grants;
        loop.execute(this::renew);
    }

    private void renew() {
        var _ = client.renew(grants).whenComplete((_, _) -> {
            if (!closed) {
                loop.schedule(AccessGrants.GATEWAY_RENEWAL.toNanos(), this::renew);
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        client.close();
    }
}
