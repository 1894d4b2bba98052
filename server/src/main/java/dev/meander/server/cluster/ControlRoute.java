package dev.meander.server.cluster;

import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.MapReply;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import dev.meander.wire.Server;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Gets a request to the leader of the control range, wherever that is. */
final class ControlRoute {
    private static final int ATTEMPTS = 3;

    private final Host host;
    private final BiConsumer<ControlRequest, Consumer<Message>> answerHere;
    private long hintedLeader;
    private long guess;

    ControlRoute(Host host, BiConsumer<ControlRequest, Consumer<Message>> answerHere) {
        this.host = host;
        this.answerHere = answerHere;
    }

    /** What another server needs in order to reach the control range. */
    static MapReply.Builder directions(ClusterMap map) {
        RangeHint hint = hint(map);
        return MapReply.newBuilder().addRanges(hint).addAllServers(members(map, hint));
    }

    private static RangeHint hint(ClusterMap map) {
        ClusterMap.Route route = map.route(Key.CONTROL);
        return route == null ? RangeHint.getDefaultInstance() : route.hint();
    }

    private static List<Server> members(ClusterMap map, RangeHint hint) {
        return Wire.replicas(hint.getRange().getMembers()).stream()
                .map(replica -> map.server(Ids.nodeOf(replica)))
                .filter(Objects::nonNull)
                .toList();
    }

    Message misrouted() {
        return Message.newBuilder()
                .setFailure(Failure.newBuilder()
                        .setCode(Failure.Code.MISROUTED)
                        .setMessage(host.self().getName() + " does not lead the control range")
                        .addHints(hint(host.map())))
                .build();
    }

    /** Gets exactly one reply, possibly before it returns. Every control request is safe to repeat. */
    void call(ControlRequest request, Consumer<Message> onReply) {
        attempt(request.toBuilder().setDirect(true).build(), ATTEMPTS, onReply);
    }

    private void attempt(ControlRequest request, int left, Consumer<Message> onReply) {
        if (host.leadsControl()) {
            answerHere.accept(request, onReply);
            return;
        }
        RangeHint hint = hint(host.map());
        if (hint.getLeader() != hintedLeader) {
            hintedLeader = hint.getLeader();
            guess = hintedLeader;
        }
        List<Server> others = members(host.map(), hint).stream()
                .filter(server -> server.getId() != host.self().getId())
                .toList();
        if (left == 0 || others.isEmpty()) {
            onReply.accept(Replies.failed(Failure.Code.UNAVAILABLE, "the control range has no leader in reach"));
            return;
        }
        int index = Math.max(0, others.stream().map(Server::getId).toList().indexOf(guess));
        Message.Builder message = Message.newBuilder().setControl(request);
        // A status has an answer without the control range, which must come while its client still waits.
        long timeout = request.hasStatus() ? Timing.CALL : Timing.call(host.map());
        host.calls().call(others.get(index).getAddress(), message, timeout, reply -> {
            if (!reply.hasFailure() || isVerdict(reply.getFailure())) {
                onReply.accept(reply);
                return;
            }
            guess = others.get((index + 1) % others.size()).getId();
            reply.getFailure().getHintsList().forEach(host.map()::learn);
            attempt(request, left - 1, onReply);
        });
    }

    private static boolean isVerdict(Failure failure) {
        return switch (failure.getCode()) {
            case INVALID, CONFLICT, TOO_LARGE -> true;
            default -> false;
        };
    }
}
