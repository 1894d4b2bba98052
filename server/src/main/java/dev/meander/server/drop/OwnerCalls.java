package dev.meander.server.drop;

import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Sends a request to a server of the range that owns a key. {@code here} serves those for this server. */
record OwnerCalls(Services services, BiConsumer<Message, Consumer<Message.Builder>> here) {
    /** Even attempts go to the leader that the map names, and odd ones to each voter in turn. The reply comes later. */
    void call(Key key, int attempt, Message.Builder request, Consumer<Message> onReply) {
        Consumer<Message.Builder> later = reply -> services.loop().execute(() -> onReply.accept(reply.build()));
        ClusterMap.Route route = services.map().route(key);
        long node = route == null ? 0 : serverFor(route, attempt);
        String address = services.addressOf(node);
        if (node == services.node()) {
            here.accept(request.build(), later);
        } else if (address == null) {
            later.accept(Wire.failed(Failure.Code.NOT_SENT, "a range has no known server"));
        } else {
            services.calls().call(address, request, services.map().failover().callNanos(), reply -> {
                reply.getFailure().getHintsList().forEach(services.map()::learn);
                later.accept(reply.toBuilder());
            });
        }
    }

    private static long serverFor(ClusterMap.Route route, int attempt) {
        List<Long> voters = route.range().getMembers().getVotersList();
        return attempt % 2 == 0
                ? route.hint().getLeader()
                : Ids.nodeOf(voters.get(Math.floorMod(attempt / 2, voters.size())));
    }
}
