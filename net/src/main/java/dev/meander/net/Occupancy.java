package dev.meander.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * All that callers can make one listener hold: descriptors, without which a process can no longer write its disk, and
 * memory. A connection is one of the {@link Strangers} until its greeting is accepted.
 */
final class Occupancy {
    private static final int MAX_CLIENTS = 20_000;

    /** About the most that a TLS handshake holds. */
    private static final int HANDSHAKE_BYTES = 64 << 10;

    private static final int MIN_HANDSHAKES = 256;

    /** The heap of frames that have yet to come whole. */
    final LinkMemory frames;

    /** The direct memory of output that is unsent, and of input that is unread. */
    final LinkMemory buffers;

    private final int maxClients;
    private final Strangers strangers;

    /** A read link closes on its own thread. */
    private final AtomicInteger accepted = new AtomicInteger();

    Occupancy(int maxClients, int maxStrangers, long frameBytes, long bufferBytes) {
        this.maxClients = maxClients;
        this.strangers = new Strangers(maxStrangers);
        this.frames = new LinkMemory(frameBytes);
        this.buffers = new LinkMemory(bufferBytes);
    }

    static Occupancy ofThisProcess(boolean tls) {
        long heap = Runtime.getRuntime().maxMemory();
        long descriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : -1;
        long sockets = descriptors > 0 ? Math.min(MAX_CLIENTS, descriptors / 2) : MAX_CLIENTS;
        long clients = tls ? Math.min(sockets, TlsHandler.fitting()) : sockets;
        long handshakes = tls ? Math.max(MIN_HANDSHAKES, heap / 16 / HANDSHAKE_BYTES) : sockets;
        return new Occupancy(
                (int) clients,
                (int) Math.min(handshakes, sockets / 4),
                Math.max(2L * FrameWriter.MAX_PAYLOAD_BYTES, heap / 16),
                DirectMemory.maxBytes() / 2);
    }

    void enter(Channel channel) {
        strangers.enter(channel);
    }

    /** False if there is no room for it. Nodes may use half as many again as clients. */
    boolean accept(Channel channel, boolean node) {
        if (accepted.get() >= (node ? maxClients + maxClients / 2 : maxClients)) {
            return false;
        }
        strangers.leave(channel);
        accepted.incrementAndGet();
        channel.closeFuture().addListener(closed -> accepted.decrementAndGet());
        return true;
    }

    String refusal() {
        return "the server takes at most " + maxClients + " connections";
    }
}
