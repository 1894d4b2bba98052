package dev.meander.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;

/**
 * Gives a connection within one site Reno, which any Linux process may choose. Where the system's default is BBR, that paces each large reply
 * with a timer, which takes an eighth of a search's CPU. CUBIC acts as Reno does on so short a round trip. A longer one keeps the
 * system's choice. See journal/read-path.md.
 */
public final class CongestionControl {
    private static final int NEAR_MICROS = 1000;

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final byte[] RENO = "reno".getBytes(US_ASCII);

    static final RawUnixChannelOption NAME =
            new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, RENO.length);

    private CongestionControl() {}

    /** Once it is connected, since the handshake measures the round trip. */
    public static void choose(Channel channel) {
        try {
            if (channel instanceof EpollSocketChannel socket && socket.tcpInfo().rtt() < NEAR_MICROS) {
                socket.config().setOption(NAME, ByteBuffer.wrap(RENO));
            }
        } catch (ChannelException closed) {
            // Its next read or write says so.
        }
    }
}
