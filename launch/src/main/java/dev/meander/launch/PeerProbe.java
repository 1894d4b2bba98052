package dev.meander.launch;

import dev.meander.net.NettyRuntime;
import dev.meander.protocol.Calls;
import dev.meander.server.cluster.Host;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.Server;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether any other server of the cluster accepts this one. It pings one for as long as that answers, and
 * then others at random. Made and used on the node's loop.
 */
final class PeerProbe {
    private static final Logger LOG = LoggerFactory.getLogger(PeerProbe.class);
    private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long RETRY_NANOS = Duration.ofMillis(250).toNanos();
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
    /** Long enough to try several servers, when the one that it pinged goes silent along with its zone. */
    private static final long TRUST_NANOS = Duration.ofSeconds(15).toNanos();

    private static final long COMPLAINT_NANOS = Duration.ofSeconds(15).toNanos();

    private final Host host;
    /** Its own, since a call that times out closes its link, and the node's links carry replication. */
    private final Calls calls;

    private @Nullable String peer;
    private String lastFailure = "none has answered yet";
    private long trustedUntilNanos;
    private long complaintNanos;
    private long refusalNanos;

    PeerProbe(Host host, NettyRuntime runtime) {
        this.host = host;
        calls = new Calls(runtime, runtime);
        trustedUntilNanos = host.loop().nanos();
        refusalNanos = trustedUntilNanos;
        complaintNanos = trustedUntilNanos + COMPLAINT_NANOS;
        ping();
    }

    /** Empty if a peer has accepted it lately, or it has no peers. */
    Optional<String> whyIsolated() {
        return host.loop().nanos() < trustedUntilNanos || peers().isEmpty()
                ? Optional.empty()
                : Optional.of("no other server accepts this one: " + lastFailure);
    }

    private List<String> peers() {
        return host.map().servers().stream()
                .filter(server ->
                        server.getState() == Server.State.ACTIVE || server.getState() == Server.State.DRAINING)
                .filter(server -> server.getId() != host.self().getId())
                .map(Server::getAddress)
                .filter(address -> !address.equals(host.self().getAddress()))
                .toList();
    }

    private void ping() {
        if (peer == null) {
            List<String> peers = peers();
            if (peers.isEmpty()) {
                host.loop().schedule(RETRY_NANOS, this::ping);
                return;
            }
            peer = peers.get(host.loop().random().nextInt(peers.size()));
        }
        String asked = peer;
        calls.setCluster(host.cluster());
        calls.call(
                asked,
                Message.newBuilder().setPing(Ping.getDefaultInstance()),
                TIMEOUT_NANOS,
                reply -> answered(asked, reply));
    }

    private void answered(String asked, Message reply) {
        long now = host.loop().nanos();
        if (!reply.hasFailure()) {
            trustedUntilNanos = now + TRUST_NANOS;
            host.loop().schedule(PERIOD_NANOS, this::ping);
            return;
        }
        peer = null;
        calls.disconnect(asked);
        lastFailure = reply.getFailure().getMessage();
        if (lastFailure.contains("unauthorized: ") && now >= refusalNanos) {
            refusalNanos = now + COMPLAINT_NANOS;
            LOG.warn("This server's credentials do not match a peer's: {}", lastFailure);
        } else if (now >= trustedUntilNanos && now >= complaintNanos) {
            complaintNanos = now + COMPLAINT_NANOS;
            whyIsolated().ifPresent(why -> LOG.warn("Not ready, as {}", why));
        }
        host.loop().schedule(RETRY_NANOS, this::ping);
    }
}
