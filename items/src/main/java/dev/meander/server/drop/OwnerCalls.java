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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Sends a request to a server of the range that owns a key. A layer is closed while its drop's calls are under way, so none
 * waits for its timeout at a server that answers no ping.
 */
final class OwnerCalls {
    private static final int RELAYS_ASKED = 8;
    private static final long QUIET_NANOS = 250_000_000;
    private static final long PING_NANOS = 750_000_000;

    /** After this long the direct link is tried again. */
    private static final long RELAY_KEPT_NANOS = 10_000_000_000L;

    private record Relay(String address, long untilNanos) {}

    final Services services;
    private final BiConsumer<Message, Consumer<Message.Builder>> here;

    /** By the node that has answered only through it. */
    private final Map<Long, Relay> relays = new HashMap<>();

    /** @param here serves the requests for this server */
    OwnerCalls(Services services, BiConsumer<Message, Consumer<Message.Builder>> here) {
        this.services = services;
        this.here = here;
    }

    /** Even attempts go to the leader that the map names, and odd ones to each voter in turn. The reply comes later. */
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
            new Call(route, node, address, request.build(), later).start();
        }
    }

    /** One attempt. A step for a silent server goes through one outside the range, if any reaches it. */
    private final class Call {
        final ClusterMap.Route route;
        final long node;
        final String address;
        final Message request;
        final Consumer<Message.Builder> onReply;
        boolean ended;
        boolean silent;

        Call(ClusterMap.Route route, long node, String address, Message request, Consumer<Message.Builder> onReply) {
            this.route = route;
            this.node = node;
            this.address = address;
            this.request = request;
            this.onReply = onReply;
        }

        void start() {
            Relay relay = relays.get(node);
            if (relay != null && request.hasDropStep() && services.loop().nanos() < relay.untilNanos) {
                send(relay.address);
            } else {
                services.calls().call(address, request.toBuilder(), timeoutNanos(), this::heard);
            }
            services.loop().schedule(QUIET_NANOS, this::watch);
        }

        void watch() {
            if (!ended && !silent) {
                services.calls().call(address, ping(), PING_NANOS, pong -> {
                    if (Detour.isLost(pong)) {
                        heard(pong);
                    } else {
                        services.loop().schedule(PING_NANOS, this::watch);
                    }
                });
            }
        }

        void heard(Message reply) {
            if (!Detour.isLost(reply) || !request.hasDropStep()) {
                end(reply);
            } else if (!ended && !silent) {
                silent = true;
                findRelay(() -> end(reply));
            }
        }

        void send(String relay) {
            Relayed.call(services.calls(), relay, node, request.toBuilder(), timeoutNanos(), reply -> {
                if (Detour.isLost(reply)) {
                    relays.remove(node);
                }
                end(reply);
            });
        }

        void end(Message reply) {
            if (!ended) {
                ended = true;
                reply.getFailure().getHintsList().forEach(services.map()::learn);
                onReply.accept(reply.toBuilder());
            }
        }

        /** The first server through which the node answers gets the request. */
        void findRelay(Runnable none) {
            List<Long> voters = Lists.transform(route.range().getMembers().getVotersList(), Ids::nodeOf);
            List<Server> others = services.map().servers().stream()
                    .filter(server -> server.getState() == Server.State.ACTIVE)
                    .filter(server -> server.getId() != services.node() && !voters.contains(server.getId()))
                    .collect(toCollection(ArrayList::new));
            Collections.shuffle(others, services.loop().random());
            List<Server> asked = others.subList(0, Math.min(RELAYS_ASKED, others.size()));
            int[] awaited = {asked.size()};
            for (Server relay : asked) {
                Relayed.call(services.calls(), relay.getAddress(), node, ping(), PING_NANOS, reply -> {
                    if (awaited[0] > 0 && !Detour.isLost(reply)) {
                        awaited[0] = 0;
                        relays.put(
                                node,
                                new Relay(relay.getAddress(), services.loop().nanos() + RELAY_KEPT_NANOS));
                        send(relay.getAddress());
                    } else if (--awaited[0] == 0) {
                        none.run();
                    }
                });
            }
            if (asked.isEmpty()) {
                none.run();
            }
        }
    }

    private long timeoutNanos() {
        return services.map().failover().callNanos();
    }

    private static Message.Builder ping() {
        return Message.newBuilder().setStep(Detour.ping());
    }

    private static long serverFor(ClusterMap.Route route, int attempt) {
        List<Long> voters = route.range().getMembers().getVotersList();
        return attempt % 2 == 0
                ? route.hint().getLeader()
                : Ids.nodeOf(voters.get(Math.floorMod(attempt / 2, voters.size())));
    }
}
