package dev.meander.gateway;

import dev.meander.client.ClientOptions;
import dev.meander.gateway.http.Cors;
import dev.meander.net.DirectMemory;
import dev.meander.net.Security;
import dev.meander.net.SlowCallLog;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to run a gateway. Addresses are {@code host:port}; port 0 takes a free one.
 *
 * @param client whom to join, and how the threads' clients behave; its limits hold for all together
 * @param resp where to speak the Redis protocol, or null for nowhere
 * @param security used both towards callers and towards the servers
 * @param bufferBytes memory for requests being read and answers being sent, past which large ones are refused
 */
public record GatewayConfig(
        ClientOptions client,
        String http,
        @Nullable String resp,
        int threads,
        Security security,
        long bufferBytes,
        SlowCallLog slowCalls,
        Cors cors) {
    private static final long QUARTER_HEAP = Runtime.getRuntime().maxMemory() / 4;

    private static final int MAX_READS = 65_536;

    public GatewayConfig {
        if (threads < 1 || bufferBytes < 1) {
            throw new IllegalArgumentException("a gateway needs at least one thread, and some memory for buffers");
        }
    }

    /** With the usual log of slow calls. */
    public GatewayConfig(
            ClientOptions client,
            String http,
            @Nullable String resp,
            int threads,
            Security security,
            long bufferBytes) {
        this(
                client,
                http,
                resp,
                threads,
                security,
                bufferBytes,
                new SlowCallLog(Duration.ofMillis(SlowCallLog.DEFAULT_MILLIS)),
                Cors.NONE);
    }

    /** With a quarter of the heap for buffers, or a third of the direct memory if that is less, and another quarter for answers that are being gathered to be sorted. */
    public GatewayConfig(List<String> join, String http, @Nullable String resp, int threads, Security security) {
        this(
                ClientOptions.of(join).withMaxAnswerBytes(QUARTER_HEAP).withMaxReads(MAX_READS),
                http,
                resp,
                threads,
                security,
                Math.min(QUARTER_HEAP, DirectMemory.maxBytes() / 3));
    }

    /** See {@link ClientOptions#cluster}. */
    public GatewayConfig withCluster(long id) {
        return new GatewayConfig(client.withCluster(id), http, resp, threads, security, bufferBytes, slowCalls, cors);
    }

    public GatewayConfig withSlowCalls(SlowCallLog log) {
        return new GatewayConfig(client, http, resp, threads, security, bufferBytes, log, cors);
    }

    /** Lets the pages of these other sites call. */
    public GatewayConfig withCorsOrigins(List<String> origins) {
        return new GatewayConfig(client, http, resp, threads, security, bufferBytes, slowCalls, new Cors(origins));
    }
}
