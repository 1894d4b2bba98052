package dev.meander.server.drop;

import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Relayed;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.transport.Detour;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Sends a request to a server of the range that owns a key. {@code here} serves those for this server. */
record OwnerCalls(Services services, BiConsumer<Message, Consumer<Message.Builder>> here) {
    private static final int RELAYS_ASKED = 8;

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
                if (Detour.isLost(reply) && attempt % 2 == 1 && request.hasDropStep()) {
                    findRelay(
                            route,
                            node,
                            relay -> Relayed.call(services.calls(), relay, node, request, timeoutNanos, replied),
                            () -> replied.accept(reply));
                } else {
                    replied.accept(reply);
                }
            });
        }
    }

    /** Gives the address of the first server outside the range through which the node answers. */
    private void findRelay(ClusterMap.Route route, long node, Consumer<String> found, Runnable none) {
        List<Long> voters = Lists.transform(route.range().getMembers().getVotersList(), Ids::nodeOf);
        List<Server> others = services.map().servers().stream()
                .filter(server -> server.getState() == Server.State.ACTIVE)
                .filter(server -> server.getId() != services.node() && !voters.contains(server.getId()))
                .collect(toCollection(ArrayList::new));
        Collections.shuffle(others, services.loop().random());
        List<Server> asked = others.subList(0, Math.min(RELAYS_ASKED, others.size()));
        int[] awaited = {asked.size()};
        for (Server relay : asked) {
            Message.Builder ping = Message.newBuilder().setStep(Detour.ping());
            Relayed.call(
                    services.calls(),
                    relay.getAddress(),
                    node,
                    ping,
                    services.map().failover().callNanos(),
                    reply -> {
                        if (awaited[0] > 0 && !Detour.isLost(reply)) {
                            awaited[0] = 0;
                            found.accept(relay.getAddress());
                        } else if (--awaited[0] == 0) {
                            none.run();
                        }
                    });
        }
        if (asked.isEmpty()) {
            none.run();
        }
    }

    private static long serverFor(ClusterMap.Route route, int attempt) {
        List<Long> voters = route.range().getMembers().getVotersList();
        return attempt % 2 == 0
                ? route.hint().getLeader()
                : Ids.nodeOf(voters.get(Math.floorMod(attempt / 2, voters.size())));
    }
}
