package dev.meander.server.drop;

import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Relayed;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends a request to a server of the range that owns a key. {@code here} serves those for this server. */
record OwnerCalls(Services services, BiConsumer<Message, Consumer<Message.Builder>> here) {
    /**
     * Even attempts go to the leader that the map names, and odd ones to each voter in turn. A step for a silent voter then
     * goes through a server outside the range. The reply comes later.
     */
    void call(Key key, int attempt, Message.Builder request, Consumer<Message> onReply) {
        Consumer<Message.Builder> later = reply -> services.loop().execute(() -> onReply.accept(reply.build()));
        ClusterMap.Route route = services.map().route(key);
        long node = route == null ? 0 : serverFor(route, attempt);
        String address = services.addressOf(node);
        if (node == services.node()) {
            here.accept(request.build(), later);
        } else if (route == null || address == null) {
            later.accept(Wire.failed(Failure.Code.NOT_SENT, "a range has no known server"));
        } else {
            long timeoutNanos = services.map().failover().callNanos();
            Consumer<Message> replied = reply -> {
                reply.getFailure().getHintsList().forEach(services.map()::learn);
                later.accept(reply.toBuilder());
            };
            services.calls().call(address, request.clone(), timeoutNanos, reply -> {
                boolean goesRound = reply.getCall() == 0 && attempt % 2 == 1 && request.hasDropStep();
                String relay = goesRound ? anyOutside(route) : null;
                if (relay == null) {
                    replied.accept(reply);
                } else {
                    Relayed.call(services.calls(), relay, node, request, timeoutNanos, replied);
                }
            });
        }
    }

    /** The address of a random other server that is no voter of the range. */
    private @Nullable String anyOutside(ClusterMap.Route route) {
        List<Long> voters = route.range().getMembers().getVotersList().stream()
                .map(Ids::nodeOf)
                .toList();
        List<Server> others = services.map().servers().stream()
                .filter(server -> server.getId() != services.node() && !voters.contains(server.getId()))
                .toList();
        return others.isEmpty()
                ? null
                : others.get(services.loop().random().nextInt(others.size())).getAddress();
    }

    private static long serverFor(ClusterMap.Route route, int attempt) {
        List<Long> voters = route.range().getMembers().getVotersList();
        return attempt % 2 == 0
                ? route.hint().getLeader()
                : Ids.nodeOf(voters.get(Math.floorMod(attempt / 2, voters.size())));
    }
}
