package dev.meander.server.cluster;

import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.transport.Detour;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.MapReply;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gets a request to the leader of the control range, wherever that is, and round a broken link to it. */
final class ControlRoute {
    private static final int ATTEMPTS = 3;

    private final Host host;
    private final BiConsumer<ControlRequest, Consumer<Message>> answerHere;
    private long hintedLeader;
    private long guess;

    /** When the last call was sent that a leader has answered. */
    private long answeredNanos = Long.MIN_VALUE / 2;

    /** To the leader that the map names, unless that is this server. */
    private @Nullable ControlLink link;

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
        long sentNanos = host.loop().nanos();
        attempt(request.toBuilder().setDirect(true).build(), ATTEMPTS, reply -> {
            answeredNanos = reply.hasFailure() ? answeredNanos : Math.max(answeredNanos, sentNanos);
            onReply.accept(reply);
        });
    }

    /** Of the last call that a leader has answered, from its sending. */
    long answeredCallAgeMillis() {
        return Math.min(Integer.MAX_VALUE, host.loop().nanos() / Timing.MILLI - answeredNanos / Timing.MILLI);
    }

    private void attempt(ControlRequest request, int left, Consumer<Message> onReply) {
        if (host.leadsControl()) {
            answerHere.accept(request, onReply);
            return;
        }
        followMap();
        List<Server> others = others();
        if (left == 0 || others.isEmpty()) {
            onReply.accept(Replies.failed(Failure.Code.UNAVAILABLE, "the control range has no leader in reach"));
            return;
        }
        int index = Math.max(0, others.stream().map(Server::getId).toList().indexOf(guess));
        Message.Builder message = Message.newBuilder().setControl(request);
        // A status has an answer without the control range, which must come while its client still waits.
        long timeout = request.hasStatus() ? Timing.CALL : Timing.call(host.map());
        long leader = hintedLeader;
        Consumer<Message> onAnswer = reply -> {
            // What a relay says in the leader's place is no verdict.
            if (!reply.hasFailure() || (!Detour.isLost(reply) && isVerdict(reply.getFailure()))) {
                onReply.accept(reply);
                return;
            }
            if (leader == hintedLeader) {
                guess = others.get((index + 1) % others.size()).getId();
            }
            reply.getFailure().getHintsList().forEach(host.map()::learn);
            attempt(request, left - 1, onReply);
        };
        if (link != null && others.get(index).getId() == hintedLeader) {
            link.call(message, request.hasReport() ? Timing.reportCall(host.map()) : timeout, onAnswer);
        } else {
            host.calls().call(others.get(index).getAddress(), message, timeout, onAnswer);
        }
    }

    void tick() {
        followMap();
        if (link != null) {
            link.tick();
        }
    }

    /** Says in a report which way it goes. */
    void describe(Report.Builder report) {
        followMap();
        if (link != null) {
            link.describe(report);
        }
    }

    private void followMap() {
        long leader = hint(host.map()).getLeader();
        if (leader != hintedLeader) {
            hintedLeader = leader;
            guess = leader;
            if (link != null) {
                link.abandon();
            }
            link = leader == 0 || leader == host.self().getId() ? null : new ControlLink(host, leader);
        }
    }

    private List<Server> others() {
        return members(host.map(), hint(host.map())).stream()
                .filter(server -> server.getId() != host.self().getId())
                .toList();
    }

    private static boolean isVerdict(Failure failure) {
        return switch (failure.getCode()) {
            case INVALID, CONFLICT, TOO_LARGE -> true;
            default -> false;
        };
    }
}
