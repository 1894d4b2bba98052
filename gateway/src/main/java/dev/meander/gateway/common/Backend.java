package dev.meander.gateway.common;

import dev.meander.client.AsyncClient;
import dev.meander.client.ClientStage;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.net.Security;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.GrantMeter;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Principal;
import dev.meander.protocol.StageTimes;
import dev.meander.wire.Failure;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A worker's way to the cluster. Its clients have a node's rights, so it lends them only inside a {@link GuardedClient}. */
public final class Backend {
    private final Loop loop;
    private final AsyncClient client;
    private final AsyncClient watcher;
    private final Security security;
    private final AccessGrants grants;

    /** @param watcher the one client, on a thread of its own, that runs the watches of all workers */
    public Backend(Loop loop, AsyncClient client, AsyncClient watcher, Security security, AccessGrants grants) {
        this.loop = loop;
        this.client = client;
        this.watcher = watcher;
        this.security = security;
        this.grants = grants;
    }

    public boolean requiresToken() {
        return security.requiresToken();
    }

    /** Null for a token that is wrong, or missing where one is required. Throws if that cannot be told yet. */
    public @Nullable GuardedClient logIn(@Nullable String token, Channel channel, String requestId) {
        if (token != null && requiresToken() && grants.cannotJudge(token)) {
            throw new MeanderException(ErrorCode.UNAVAILABLE, AccessGrants.NOT_LOADED);
        }
        Supplier<Principal> bearer = security.bearerOf(token, grants);
        if (bearer == null) {
            return null;
        }
        Principal caller = bearer.get();
        AsyncClient own = caller.access() == Link.Access.GRANT ? client.forGrant(caller.name()) : client;
        return new GuardedClient(
                own.forRequest(requestId),
                watcher,
                bearer,
                count -> admitWrites(caller.name(), count),
                channel,
                requestId);
    }

    /** A request to a server has the writes of many callers, so they are counted here. The servers count reads. */
    private @Nullable MeanderException admitWrites(String grant, int count) {
        GrantMeter meter = grants.meterOf(grant);
        Failure refusal = meter == null ? null : meter.admitWrites(count, loop.nanos());
        return refusal == null
                ? null
                : MeanderException.overLimit(refusal.getMessage(), Duration.ofMillis(refusal.getRetryAfterMs()));
    }

    public CompletableFuture<Void> ready() {
        return client.ready();
    }

    public CompletableFuture<Void> ping() {
        return client.ping();
    }

    public StageTimes<ClientStage> stageTimes() {
        return client.stageTimes();
    }
}
