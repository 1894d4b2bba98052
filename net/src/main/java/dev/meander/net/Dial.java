package dev.meander.net;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ConnectTimeoutException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Connects a link to whichever of a name's addresses accepts first. Each is tried once the one before it has failed or
 * has been silent for a moment, as in RFC 8305. On the loop.
 */
final class Dial {
    private static final int CONNECT_MILLIS = 1000;

    private static final long HEAD_START_MILLIS = 250;

    private final PassLoop loop;
    private final SocketLink link;
    private final ArrayDeque<InetSocketAddress> untried;
    private int trying;
    private boolean connected;

    /** {@code addresses} is not empty. */
    Dial(PassLoop loop, SocketLink link, List<InetSocketAddress> addresses) {
        this.loop = loop;
        this.link = link;
        this.untried = new ArrayDeque<>(addresses);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The guard reports failures.
    void tryNext() {
        if (connected || untried.isEmpty()) {
            return;
        }
        trying++;
        InetSocketAddress address = untried.remove();
        ChannelFuture connecting = Sockets.client(loop).handler(new Attempt()).connect(address);
        Timeout timeout = new Timeout(loop, CONNECT_MILLIS, () -> connecting.cancel(false));
        connecting.addListener(ended -> {
            timeout.cancel();
            if (!ended.isSuccess()) {
                Sockets.close(connecting.channel());
                failed(
                        ended.isCancelled()
                                ? new ConnectTimeoutException(
                                        "connection timed out after " + CONNECT_MILLIS + " ms: " + address)
                                : ended.cause());
            }
        });
        if (!untried.isEmpty()) {
            loop.schedule(() -> loop.guard(this::tryNext), HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void failed(Throwable cause) {
        if (--trying == 0 && untried.isEmpty() && !connected) {
            link.close(SocketLink.describe(cause));
        }
        tryNext();
    }

    private final class Attempt extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            if (connected) {
                Sockets.close(context.channel());
                return;
            }
            connected = true;
            context.pipeline().addLast(link);
            context.fireChannelActive();
            context.pipeline().remove(this);
        }
    }
}
