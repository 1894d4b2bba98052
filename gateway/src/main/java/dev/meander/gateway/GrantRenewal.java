package dev.meander.gateway;

import com.google.common.collect.Lists;
import dev.meander.client.AsyncClient;
import dev.meander.client.ClientOptions;
import dev.meander.net.NettyRuntime;
import dev.meander.protocol.AccessGrants;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessReply;
import dev.meander.wire.AccessTable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a gateway's copy of the grants current. It has a client of its own, so that no caller's load can put off its revocation. */
final class GrantRenewal implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GrantRenewal.class);

    private final NettyRuntime loop;
    private final AsyncClient client;
    private final AccessGrants grants;
    private volatile boolean closed;

    /** Whether the control range has answered since the last look. */
    private boolean renewed;

    /** On the loop. */
    GrantRenewal(NettyRuntime loop, ClientOptions options, AccessGrants grants) {
        this.loop = loop;
        this.client = AsyncClient.on(loop, loop, options, loop::inLoop);
        this.grants = grants;
        loop.execute(this::renew);
        loop.execute(this::compareIfSilent);
    }

    private void renew() {
        grants.report(loop, (request, then) -> {
            var _ = client.control(request)
                    .whenComplete((reply, _) ->
                            then.accept(reply == null ? AccessReply.getDefaultInstance() : reply.getAccess()));
        });
        AccessTable before = grants.table();
        var _ = client.renew(grants).whenComplete((_, failure) -> {
            renewed |= failure == null;
            if (grants.table().getRevision() < before.getRevision()) {
                LOG.warn(
                        "The grants have gone back with the servers' disks, from {} to {}. Revoke again any that had been revoked.",
                        Lists.transform(before.getGrantsList(), AccessGrant::getName),
                        Lists.transform(grants.table().getGrantsList(), AccessGrant::getName));
            }
            if (!closed) {
                loop.schedule(AccessGrants.GATEWAY_RENEWAL.toNanos(), this::renew);
            }
        });
    }

    private void compareIfSilent() {
        if (!closed) {
            if (!renewed) {
                var _ = client.compare(grants);
            }
            renewed = false;
            loop.schedule(AccessGrants.COMPARISON.toNanos(), this::compareIfSilent);
        }
    }

    @Override
    public void close() {
        closed = true;
        client.close();
    }
}
