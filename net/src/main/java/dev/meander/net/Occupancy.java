package dev.meander.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts a listener's connections. A process that runs out of file descriptors can no longer write its disk. */
final class Occupancy {
    private static final int MAX_CLIENTS = 20_000;

    private final int maxClients;

    /** A read link closes on its own thread. */
    private final AtomicInteger open = new AtomicInteger();

    Occupancy(int maxClients) {
        this.maxClients = maxClients;
    }

    static Occupancy ofThisProcess() {
        long descriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : -1;
        return new Occupancy((int) (descriptors > 0 ? Math.min(MAX_CLIENTS, descriptors / 2) : MAX_CLIENTS));
    }

    /** False if it must be closed unheard. Up to half as many again are heard: to be told why not, or as nodes. */
    boolean enter(Channel channel) {
        int count = open.incrementAndGet();
        channel.closeFuture().addListener(closed -> open.decrementAndGet());
        return count <= maxClients + maxClients / 2;
    }

    boolean hasRoomForClients() {
        return open.get() <= maxClients;
    }

    String refusal() {
        return "the server takes at most " + maxClients + " connections";
    }
}
