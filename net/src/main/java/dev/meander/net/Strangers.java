package dev.meander.net;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A listener's connections that have proved nothing. They are few, and a new one is always heard: it takes the place of
 * the oldest from the host that has the most. So neither idle connections nor one host's flood keep others out. Safe for
 * any thread.
 */
public final class Strangers {
    private final int most;
    private final Map<Channel, Object> hosts = new HashMap<>();

    /** Hosts and their connections are both in the order of their coming. */
    private final Map<Object, Set<Channel>> byHost = new LinkedHashMap<>();

    public Strangers(int most) {
        this.most = most;
    }

    /** Counts it until it closes or {@link #leave leaves}. */
    public void enter(Channel channel) {
        Channel displaced = add(channel);
        channel.closeFuture().addListener(closed -> leave(channel));
        if (displaced != null) {
            Sockets.abort(displaced);
        }
    }

    public synchronized void leave(Channel channel) {
        Object host = hosts.remove(channel);
        if (host != null) {
            byHost.computeIfPresent(host, (same, channels) -> {
                channels.remove(channel);
                return channels.isEmpty() ? null : channels;
            });
        }
    }

    private synchronized @Nullable Channel add(Channel channel) {
        Channel displaced = null;
        if (hosts.size() >= most) {
            displaced = Collections.max(byHost.values(), Comparator.comparingInt(Set::size))
                    .iterator()
                    .next();
            leave(displaced);
        }
        Object host = channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : channel;
        hosts.put(channel, host);
        byHost.computeIfAbsent(host, first -> new LinkedHashSet<>()).add(channel);
        return displaced;
    }
}
