package dev.meander.gateway;

import dev.meander.client.AsyncClient;
import dev.meander.gateway.common.Backend;
import dev.meander.gateway.common.Connection;
import dev.meander.gateway.common.InputAge;
import dev.meander.gateway.common.Limits;
import dev.meander.gateway.common.Metrics;
import dev.meander.gateway.common.Pace;
import dev.meander.gateway.common.Worker;
import dev.meander.gateway.http.HttpConnection;
import dev.meander.gateway.resp.DropsInDoubt;
import dev.meander.gateway.resp.RespConnection;
import dev.meander.net.CongestionControl;
import dev.meander.net.NettyRuntime;
import dev.meander.net.TlsHandler;
import dev.meander.protocol.AccessGrants;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves HTTP and the Redis protocol in front of a cluster. It holds no state, so any number may run. */
public final class Gateway implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

    /**
     * Finds a vanished caller in 90 s rather than two hours, and keeps unsent output where it is counted rather than in
     * the kernel. Other transports ignore these.
     */
    private static final Map<ChannelOption<?>, Object> LINUX_OPTIONS = Map.of(
            EpollChannelOption.TCP_KEEPIDLE, 60,
            EpollChannelOption.TCP_KEEPINTVL, 10,
            EpollChannelOption.TCP_KEEPCNT, 3,
            EpollChannelOption.TCP_NOTSENT_LOWAT, 64L << 10);

    private record Lane(NettyRuntime runtime, AsyncClient client, Worker worker) {}

    private final GatewayConfig config;
    private final Limits limits;
    /** Netty accepts one connection a turn, so on a busy loop a caller would wait for seconds behind a flood. */
    private final NettyRuntime acceptor;

    /** All watches share one client, so that it reads each piece of ground once. */
    private final NettyRuntime watchLoop;

    private final AsyncClient watcher;

    private final AccessGrants grants = new AccessGrants();
    private final @Nullable GrantRenewal renewal;

    private final List<Lane> lanes = new ArrayList<>();
    private final List<Channel> listeners = new ArrayList<>();
    private final AtomicBoolean closed = new AtomicBoolean();

    private Gateway(GatewayConfig config) {
        this.config = config;
        this.limits = new Limits(config.bufferBytes(), config.security().requiresToken());
        this.acceptor = startLoop("gateway-accept");
        this.watchLoop = startLoop("gateway-watches");
        this.watcher = CompletableFuture.supplyAsync(
                        () -> AsyncClient.on(watchLoop, watchLoop, config.client(), watchLoop::inLoop), watchLoop)
                .join();
        this.renewal = config.security().requiresToken()
                ? CompletableFuture.supplyAsync(() -> new GrantRenewal(watchLoop, config.client(), grants), watchLoop)
                        .join()
                : null;
    }

    /** Returns once the gateway listens, whether or not the cluster is up. Throws if it cannot listen. */
    public static Gateway start(GatewayConfig config) {
        Gateway gateway = new Gateway(config);
        try {
            gateway.startLanes();
            gateway.listen(config.http(), (worker, channel) -> HttpConnection.serve(worker, channel, config.cors()));
            if (config.resp() != null) {
                DropsInDoubt drops = new DropsInDoubt();
                gateway.listen(config.resp(), (worker, channel) -> RespConnection.serve(worker, channel, drops));
            }
            return gateway;
        } catch (RuntimeException e) {
            gateway.close();
            throw e;
        }
    }

    public InetSocketAddress httpAddress() {
        return (InetSocketAddress) listeners.get(0).localAddress();
    }

    /** Null if the Redis protocol is off. */
    public @Nullable InetSocketAddress respAddress() {
        return config.resp() == null
                ? null
                : (InetSocketAddress) listeners.get(1).localAddress();
    }

    /** Stops listening, gives requests in progress up to five seconds, resets the connections that are left, and ends the threads. */
    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        listeners.forEach(listener -> listener.close().awaitUninterruptibly());
        acceptor.close();
        CompletableFuture.allOf(lanes.stream().map(lane -> finish(lane.worker)).toArray(CompletableFuture[]::new))
                .completeOnTimeout(null, 5, TimeUnit.SECONDS)
                .join();
        watcher.close();
        if (renewal != null) {
            renewal.close();
        }
        // All first, since a write may end on one lane and be answered on another.
        lanes.forEach(lane ->
                CompletableFuture.runAsync(lane.client::close, lane.runtime).join());
        for (Lane lane : lanes) {
            CompletableFuture.runAsync(
                            () -> List.copyOf(lane.worker.connections()).forEach(Connection::reset), lane.runtime)
                    .join();
            lane.runtime.close();
        }
        watchLoop.close();
    }

    private static CompletableFuture<Void> finish(Worker worker) {
        return CompletableFuture.supplyAsync(() -> List.copyOf(worker.connections()), worker.loop())
                .thenComposeAsync(
                        open -> CompletableFuture.allOf(
                                open.stream().map(Gateway::finish).toArray(CompletableFuture[]::new)),
                        worker.loop());
    }

    private static CompletableFuture<Void> finish(Connection connection) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        connection.channel.closeFuture().addListener(closing -> done.complete(null));
        connection.finish();
        return done;
    }

    private NettyRuntime startLoop(String name) {
        return NettyRuntime.start(name, config.security(), thrown -> LOG.error("A gateway task failed", thrown));
    }

    private void startLanes() {
        Metrics metrics = new Metrics(limits, config.slowCalls());
        var _ = acceptor.eventLoop().scheduleWithFixedDelay(metrics.recent::sample, 1, 1, TimeUnit.SECONDS);
        List<NettyRuntime> runtimes = IntStream.range(0, config.threads())
                .mapToObj(i -> startLoop("gateway-" + i))
                .toList();
        List<AsyncClient> clients = runtimes.stream()
                .map(runtime -> CompletableFuture.supplyAsync(() -> watcher.sibling(runtime, runtime), runtime)
                        .join())
                .toList();
        for (int i = 0; i < config.threads(); i++) {
            NettyRuntime runtime = runtimes.get(i);
            AsyncClient client = clients.get(i).sharingWritesWith(clients);
            Backend backend = new Backend(runtime, client, watcher, config.security(), grants);
            Worker worker = CompletableFuture.supplyAsync(() -> new Worker(runtime, backend, limits, metrics), runtime)
                    .join();
            long tickNanos = Pace.TICK.toNanos();
            var _ = runtime.eventLoop()
                    .scheduleWithFixedDelay(worker::tick, tickNanos, tickNanos, TimeUnit.NANOSECONDS);
            lanes.add(new Lane(runtime, client, worker));
        }
    }

    private void listen(String address, BiConsumer<Worker, Channel> protocol) {
        ChannelFuture bound = acceptor.serverBootstrap()
                .handler(new Dealer(protocol))
                // Required, but never reached: the dealer keeps each connection from the bootstrap's single loop.
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(config.security().listenAddress(address))
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new UncheckedIOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), new IOException(bound.cause()));
        }
        listeners.add(bound.channel());
    }

    /** Hands new connections to the lanes in turn. */
    private final class Dealer extends ChannelInboundHandlerAdapter {
        private static final long WATCH_NANOS = 20_000_000;

        private final BiConsumer<Worker, Channel> protocol;
        private int turn;

        /** A time at which no connection waited to be accepted. */
        private long emptyNanos = acceptor.nanos();

        private boolean accepted;

        Dealer(BiConsumer<Worker, Channel> protocol) {
            this.protocol = protocol;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            acceptor.schedule(WATCH_NANOS, this::watchOneTurn);
        }

        /** Netty does not say when its queue is empty. It is if a turn accepts nothing, and a timer that a timer sets rings a turn later. */
        private void watchOneTurn() {
            long nanos = acceptor.nanos();
            accepted = false;
            acceptor.schedule(1, () -> {
                emptyNanos = accepted ? emptyNanos : nanos;
                acceptor.schedule(accepted ? 1 : WATCH_NANOS, this::watchOneTurn);
            });
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object connection) {
            Lane lane = lanes.get(turn);
            turn = (turn + 1) % lanes.size();
            Channel channel = (Channel) connection;
            accepted = true;
            channel.attr(InputAge.MADE_AFTER).set(emptyNanos);
            channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
            channel.config().setOption(ChannelOption.TCP_NODELAY, true);
            channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
            channel.config().setOptions(LINUX_OPTIONS);
            CongestionControl.choose(channel);
            channel.pipeline().addLast(new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel registered) {
                    SslContext tls = config.security().serverTls();
                    if (tls != null) {
                        channel.pipeline().addLast(new TlsHandler(tls, channel.alloc()));
                    }
                    protocol.accept(lane.worker, channel);
                }
            });
            // A channel that cannot be registered is closed.
            var _ = lane.runtime.eventLoop().register(channel);
        }
    }
}
