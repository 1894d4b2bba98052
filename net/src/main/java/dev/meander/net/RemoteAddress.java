package dev.meander.net;

import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;

/** The other end of a connection, for a log. */
public final class RemoteAddress {
    private RemoteAddress() {}

    /** As {@code host:port}. Looks nothing up. */
    public static String of(Channel channel) {
        return channel.remoteAddress() instanceof InetSocketAddress address
                ? NetUtil.toSocketAddressString(address)
                : "unknown";
    }
}
