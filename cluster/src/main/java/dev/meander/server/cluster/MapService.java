package dev.meander.server.cluster;

import dev.meander.protocol.Link;
import dev.meander.server.base.Caller;
import dev.meander.wire.MapReply;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives out the map, and tells the clients that have asked for it of each later change among the servers. A stale range
 * costs a client a redirect. But if the servers that it knows all fail before its next poll, nobody is left to tell it of
 * the others.
 */
public final class MapService {
    private final Host host;
    private final Set<Link> clients = new LinkedHashSet<>();
    private long toldPosition;

    public MapService(Host host) {
        this.host = host;
    }

    public void handle(Message request, Caller caller) {
        // Servers name their cluster version, and have gossip.
        if (request.getVersion() == 0) {
            clients.add(caller.link());
        }
        caller.accept(Message.newBuilder().setMapReply(host.map().changesSince(request.getMap())));
    }

    public void closed(Link link) {
        clients.remove(link);
    }

    public void tick() {
        List<Server> changed = clients.isEmpty() ? List.of() : host.map().serversSince(toldPosition);
        toldPosition = host.map().position();
        if (!changed.isEmpty()) {
            Message news = Message.newBuilder()
                    .setCluster(host.cluster())
                    .setMapReply(MapReply.newBuilder().addAllServers(changed))
                    .build();
            List.copyOf(clients).stream().filter(Link::writable).forEach(link -> link.send(news));
        }
    }
}
