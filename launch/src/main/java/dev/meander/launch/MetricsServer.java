package dev.meander.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.meander.net.NettyRuntime;
import dev.meander.net.Security;
import dev.meander.net.Strangers;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one server's {@code /metrics}, {@code /healthz} and {@code /readyz}, off its loop. It needs no token, so nothing
 * that a caller does may keep a probe out: each connection has one request, and all that wait share one reading.
 * Only a caller that may read all layers gets the series that name them.
 */
final class MetricsServer implements AutoCloseable {
    record Reading(Optional<String> whyNotReady) {}

    private static final Logger LOG = LoggerFactory.getLogger(MetricsServer.class);
    private static final String TEXT = "text/plain; charset=utf-8";
    private static final String BEARER = "Bearer ";
    private static final String STUCK = "the event loop does not answer";
    private static final int MAX_CONNECTIONS = 128;
    private static final long CONNECTION_SECONDS = 20;

    @SuppressWarnings("ArrayRecordComponent")
    private record Reply(HttpResponseStatus status, String type, byte[] body) {
        static Reply text(HttpResponseStatus status, String line) {
            return new Reply(status, TEXT, (line + "\n").getBytes(UTF_8));
        }

        static Reply verdict(Optional<String> fault) {
            return text(
                    fault.isEmpty() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                    fault.orElse("ok"));
        }
    }

    private record Page(String path, boolean withLayers) {}

    private record Asked(Page page, boolean head) {}

    private final Security security;

    private final Supplier<Optional<Reading>> read;
    private final Function<Boolean, MetricSnapshots> scrape;
    private final NettyRuntime runtime =
            NettyRuntime.start("metrics", Security.none(), thrown -> LOG.error("Serving metrics failed", thrown));
    private final Strangers callers = new Strangers(MAX_CONNECTIONS);

    /** For the next reading, which begins after they have asked. */
    private final Map<Channel, Asked> waiting = new LinkedHashMap<>();

    private boolean reading;

    private MetricsServer(
            Security security, Supplier<Optional<Reading>> read, Function<Boolean, MetricSnapshots> scrape) {
        this.security = security;
        this.read = read;
        this.scrape = scrape;
    }

    /**
     * @param read empty if the server's loop does not answer
     * @param scrape is told whether the server is ready
     */
    static MetricsServer start(
            InetSocketAddress address,
            Security security,
            Supplier<Optional<Reading>> read,
            Function<Boolean, MetricSnapshots> scrape)
            throws IOException {
        MetricsServer server = new MetricsServer(security, read, scrape);
        ChannelFuture bound = server.runtime
                .serverBootstrap()
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        server.serve(channel);
                    }
                })
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            server.close();
            throw new IOException(
                    "cannot serve metrics on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
        return server;
    }

    @Override
    public void close() {
        runtime.close();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failure to close.
    private void serve(Channel channel) {
        callers.enter(channel);
        Runnable hangUp = channel::close;
        Future<?> timer = channel.eventLoop().schedule(hangUp, CONNECTION_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> {
            timer.cancel(false);
            waiting.remove(channel);
        });
        SslContext tls = security.serverTls();
        if (tls != null) {
            channel.pipeline().addLast(new OptionalSslHandler(tls));
        }
        channel.pipeline().addLast(new HttpRequestDecoder(), new HttpResponseEncoder(), new FirstRequest());
    }

    private boolean mayReadAll(Channel channel, HttpRequest request) {
        String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        boolean hasToken = channel.pipeline().get(SslHandler.class) != null
                && header.regionMatches(true, 0, BEARER, 0, BEARER.length());
        return security.access(hasToken ? header.substring(BEARER.length()).strip() : null) != null;
    }

    private final class FirstRequest extends SimpleChannelInboundHandler<HttpObject> {
        private boolean taken;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
            if (!taken && part instanceof HttpRequest request) {
                taken = true;
                String path = URI.create(request.uri()).getPath();
                Page page = new Page(String.valueOf(path), mayReadAll(context.channel(), request));
                waiting.put(context.channel(), new Asked(page, request.method().equals(HttpMethod.HEAD)));
                readForTheWaiting();
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (!taken && event instanceof ChannelInputShutdownEvent) {
                var _ = context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }

    private void readForTheWaiting() {
        if (reading || waiting.isEmpty()) {
            return;
        }
        reading = true;
        Map<Channel, Asked> served = Map.copyOf(waiting);
        waiting.clear();
        Set<Page> pages = served.values().stream().map(Asked::page).collect(toSet());
        runtime.compute(() -> replies(pages), replies -> {
            reading = false;
            served.forEach((channel, asked) -> send(channel, asked, requireNonNull(replies.get(asked.page))));
            readForTheWaiting();
        });
    }

    private Map<Page, Reply> replies(Set<Page> pages) {
        Supplier<Optional<Reading>> once = Suppliers.memoize(read::get);
        return Maps.toMap(pages, page -> {
            try {
                return reply(page, once.get());
            } catch (IOException | RuntimeException e) {
                LOG.error("Cannot answer a request for metrics", e);
                return Reply.text(HttpResponseStatus.INTERNAL_SERVER_ERROR, "see the server's log");
            }
        });
    }

    private Reply reply(Page page, Optional<Reading> reading) throws IOException {
        Optional<String> whyNotReady = reading.map(Reading::whyNotReady).orElse(Optional.of(STUCK));
        return switch (page.path) {
            case "/healthz" -> Reply.verdict(reading.isPresent() ? Optional.empty() : whyNotReady);
            case "/readyz" -> Reply.verdict(whyNotReady);
            case "/metrics" ->
                new Reply(
                        HttpResponseStatus.OK,
                        PrometheusTextFormatWriter.CONTENT_TYPE,
                        text(scrape.apply(whyNotReady.isEmpty()), page.withLayers));
            default -> Reply.text(HttpResponseStatus.NOT_FOUND, "try /metrics, /healthz or /readyz");
        };
    }

    private static byte[] text(MetricSnapshots all, boolean withLayers) throws IOException {
        MetricSnapshots metrics = new MetricSnapshots(all.stream()
                .filter(metric -> withLayers
                        || metric.getDataPoints().stream()
                                .noneMatch(point -> point.getLabels().contains("layer")))
                .toList());
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, metrics);
        return text.toByteArray();
    }

    private static void send(Channel channel, Asked asked, Reply reply) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                reply.status,
                asked.head ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(reply.body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, reply.type)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, reply.body.length)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }
}
