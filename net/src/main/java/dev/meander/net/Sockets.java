package dev.meander.net;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The transport (epoll on Linux, NIO elsewhere) and the options of every socket. */
final class Sockets {
    private static final boolean EPOLL = Epoll.isAvailable();

    private static final int VANISHED_SECONDS = 30;

    /** Linux takes a link for a conversation if it sends within 40 ms of receiving. This leaves time for a late read. */
    private static final long CONVERSATION_NANOS = 20_000_000;

    // A server has many clients and simply stops reading a slow one. A caller has few links and refuses work when one
    // is unwritable, so it rides out longer bursts.
    private static final WriteBufferWaterMark ACCEPTED = new WriteBufferWaterMark(512 << 10, 1 << 20);
    private static final WriteBufferWaterMark DIALLED = new WriteBufferWaterMark(6 << 20, 8 << 20);

    // Requests make work, so one busy link must not keep the others waiting. Replies end work, so a caller that has
    // fallen behind reads them faster than it sends.
    private static final int REQUEST_READS_PER_PASS = 2;
    private static final int REPLY_READS_PER_PASS = 16;

    private Sockets() {}

    /** Looks nothing up. */
    static InetSocketAddress parse(String address) {
        HostAndPort parts = HostAndPort.fromString(address);
        if (!parts.hasPort() || parts.getHost().isEmpty()) {
            throw new IllegalArgumentException("the address '" + address + "' is not of the form host:port");
        }
        return InetSocketAddress.createUnresolved(parts.getHost(), parts.getPort());
    }

    /**
     * Every address of the name; none if it is unknown. They are shuffled, since a name may stand for several servers,
     * of which the first may accept and yet be of no use.
     */
    static List<InetSocketAddress> lookUp(InetSocketAddress named) {
        List<InetSocketAddress> addresses = new ArrayList<>();
        try {
            for (InetAddress address : InetAddress.getAllByName(named.getHostString())) {
                addresses.add(new InetSocketAddress(address, named.getPort()));
            }
        } catch (UnknownHostException e) {
            return List.of();
        }
        Collections.shuffle(addresses);
        return addresses;
    }

    static IoHandlerFactory ioHandler() {
        return EPOLL
                ? executor -> new KeptEpoll(EpollIoHandler.newFactory().newHandler(executor))
                : NioIoHandler.newFactory();
    }

    static ServerBootstrap server(EventLoop loop) {
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(loop)
                .channelFactory(() -> EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, ACCEPTED);
        setOptions(bootstrap::childOption, REQUEST_READS_PER_PASS);
        return bootstrap;
    }

    static Bootstrap client(EventLoop loop) {
        Bootstrap bootstrap = new Bootstrap()
                .group(loop)
                .channelFactory(() -> EPOLL ? new EpollSocketChannel() : new NioSocketChannel())
                // Dial has its own.
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, DIALLED);
        setOptions(bootstrap::option, REPLY_READS_PER_PASS);
        return bootstrap;
    }

    /**
     * Before sending on a link that has received nothing for so long. After a pause, Linux would acknowledge the reply at
     * once, in a packet of its own. This lets the acknowledgement wait for the next request. See journal/thin-load.md.
     */
    static void expectReply(Channel channel, long quietNanos) {
        if (EPOLL && quietNanos > CONVERSATION_NANOS && channel.isActive()) {
            channel.config().setOption(EpollChannelOption.TCP_QUICKACK, false);
        }
    }

    static void widen(Channel accepted) {
        accepted.config().setWriteBufferWaterMark(DIALLED);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failure to close.
    static void close(Channel channel) {
        channel.close();
    }

    /** Closes at once and drops what is unsent, where TLS would wait to say goodbye. From any thread. */
    @SuppressWarnings("FutureReturnValueIgnored")
    static void abort(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        (first == null ? channel : first).close();
    }

    private interface Options {
        <T> void set(ChannelOption<T> option, T value);
    }

    private static void setOptions(Options options, int readsPerPass) {
        options.set(ChannelOption.TCP_NODELAY, true);
        options.set(ChannelOption.SO_KEEPALIVE, true);
        // On one thread, a fifth cheaper than Netty's adaptive default for pipelined replies of 16 KB.
        options.set(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT);
        options.set(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(2048, 2048, 256 << 10).maxMessagesPerRead(readsPerPass));
        if (EPOLL) {
            options.set(EpollChannelOption.TCP_KEEPIDLE, VANISHED_SECONDS / 2);
            options.set(EpollChannelOption.TCP_KEEPINTVL, VANISHED_SECONDS / 6);
            options.set(EpollChannelOption.TCP_USER_TIMEOUT, VANISHED_SECONDS * 1000);
        }
    }
}
