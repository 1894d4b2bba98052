package dev.meander.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Metrics;
import dev.meander.gateway.common.RecentCalls;
import dev.meander.gateway.common.Text;
import dev.meander.gateway.common.Worker;
import dev.meander.gateway.json.ActivityJson;
import dev.meander.gateway.json.Json;
import dev.meander.wire.AccessGrant.Right;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Status, metrics and probes. */
final class OperatorCalls {
    private static final byte[] OK = "{\"ok\":true}".getBytes(UTF_8);

    private static final int PATIENCE_SECONDS = 3;

    private OperatorCalls() {}

    static void status(Exchange exchange) {
        boolean withRanges = exchange.target().flag("ranges", true);
        exchange.target().refuseOthers();
        exchange.reply(exchange.client().status(withRanges).thenApply(Json::status));
    }

    /** The gateway's own figures matter most while the cluster gives none. */
    static void activity(Exchange exchange) {
        exchange.client().require(Right.READ, List.of());
        exchange.target().refuseOthers();
        RecentCalls own = exchange.worker().metrics().recent;
        exchange.reply(soon(exchange, exchange.client().status(false))
                .handle((status, _) -> ActivityJson.of(own.activity(), status, Instant.now())));
    }

    static void metrics(Exchange exchange) {
        exchange.client().require(Right.READ, List.of());
        Worker worker = exchange.worker();
        CompletableFuture<Boolean> pinged = worker.backend().ping().handle((_, thrown) -> thrown == null);
        exchange.reply(
                Metrics.CONTENT_TYPE,
                soon(exchange, exchange.client().status(true))
                        .handle((status, thrown) -> worker.metrics()
                                .scrape(
                                        status,
                                        pinged.getNow(false),
                                        worker.backend().stageTimes())));
    }

    static void health(Exchange exchange) {
        exchange.reply(completedFuture(OK));
    }

    /** Not tied to every range serving: one lost range must not take all gateways out of a load balancer. */
    static void ready(Exchange exchange) {
        Worker worker = exchange.worker();
        exchange.reply(soon(
                        exchange,
                        worker.backend()
                                .ready()
                                .thenCompose(mapped -> worker.backend().ping()))
                .handle((_, thrown) -> {
                    if (thrown != null) {
                        throw new MeanderException(ErrorCode.UNAVAILABLE, "the gateway cannot reach the cluster");
                    }
                    return OK;
                }));
    }

    /** Gives up before a scraper or a prober would, so that it hears why. */
    private static <T> CompletableFuture<T> soon(Exchange exchange, CompletableFuture<T> call) {
        double given = Text.decimal(exchange.headers().get("x-prometheus-scrape-timeout-seconds", ""));
        double seconds = given > 0 ? Math.min(PATIENCE_SECONDS, given / 2) : PATIENCE_SECONDS;
        return call.copy()
                .orTimeout(Math.round(1000 * seconds), TimeUnit.MILLISECONDS)
                .whenCompleteAsync((result, thrown) -> {}, exchange.worker().loop());
    }
}
