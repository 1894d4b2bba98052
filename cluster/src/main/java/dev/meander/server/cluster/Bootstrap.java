package dev.meander.server.cluster;

import dev.meander.protocol.Canvass;
import dev.meander.protocol.Link;
import dev.meander.protocol.Wire;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.JoinReply;
import dev.meander.wire.JoinRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Outsider;
import dev.meander.wire.StatusRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server with an empty disk, until it has joined a cluster or founded one.
 *
 * <p>That no seed is in a cluster does not show that there is none: they may all have lost their disks. So it also notes
 * the servers that call it, and tells whoever asks. A cluster that runs keeps calling its seeds ({@link Membership}).
 * A founder founds once all addresses have said for {@link #LISTEN_NANOS} that they are in no cluster, have been called
 * by none, and would found none. Silence is no such answer.
 */
final class Bootstrap {
    private static final Logger LOG = LoggerFactory.getLogger(Bootstrap.class);
    /** Longer than it takes a cluster to notice that its control range has no leader, and to call. */
    private static final long LISTEN_NANOS = 5 * Timing.SECOND;
    /** Longer than the silence after which the control range gives a name to a new disk. */
    private static final long NAME_PATIENCE = 4 * Timing.SILENCE;
    /** Longer than a closed link stays closed. */
    private static final long RETRY_NANOS = 150 * Timing.MILLI;

    private static final long COMPLAINT_NANOS = 10 * Timing.SECOND;
    private static final int MAX_CALLERS = 8;

    private final Host host;
    private final List<String> seeds;
    private final Runnable onJoined;
    private final long startNanos;
    /** The addresses of the last servers that have called from within a cluster. */
    private final SequencedSet<String> callers = new LinkedHashSet<>();

    /** Null unless it may still found a cluster. */
    private @Nullable Runnable found;
    /** A server of the cluster that it has chosen. */
    private @Nullable String via;

    private boolean waiting;
    private long dueNanos;
    private long complaintNanos;
    private long aloneSinceNanos = -1;
    private long conflictSinceNanos = -1;

    Bootstrap(Host host, List<String> seeds, Runnable onJoined) {
        this.host = host;
        this.seeds = seeds;
        this.onJoined = onJoined;
        startNanos = host.loop().nanos();
        complaintNanos = startNanos + COMPLAINT_NANOS;
    }

    /** Runs the task if there turns out to be no cluster to join. */
    void foundIfAlone(Runnable task) {
        found = task;
    }

    void tick() {
        if (waiting || host.loop().nanos() < dueNanos) {
            return;
        }
        waiting = true;
        if (via != null) {
            join(via);
        } else {
            int most = found == null ? Canvass.SAMPLE : Integer.MAX_VALUE;
            Canvass.run(host.loop(), host.calls(), seeds, most, this::canvassed);
        }
    }

    /** Is shown every request. True if it has answered this one. */
    boolean hear(Link link, Message request) {
        if (link.access() != Link.Access.PEER) {
            return false;
        }
        JoinRequest greeting = request.getControl().getJoin();
        String caller = greeting.getCluster() != 0 ? greeting.getServer().getAddress() : request.getFrom();
        if (!caller.isEmpty()) {
            callers.addLast(caller);
            if (callers.size() > MAX_CALLERS) {
                callers.removeFirst();
            }
        }
        if (request.hasPing()) {
            link.send(Wire.failed(Failure.Code.MISROUTED, "this server has yet to join its cluster")
                    .setCall(request.getCall())
                    .setOutsider(Outsider.newBuilder()
                            .setFounder(found == null ? 0 : host.self().getId())
                            .addAllCallers(callers))
                    .build());
        }
        return request.hasPing();
    }

    private void canvassed(Canvass.Result result) {
        waiting = false;
        if (host.cluster() != 0) {
            // A recovery has taken it in.
            return;
        }
        List<String> heardOf = new ArrayList<>(callers);
        result.answers()
                .values()
                .forEach(answer -> heardOf.addAll(answer.getOutsider().getCallersList()));
        List<String> inClusters = result.answers().entrySet().stream()
                .filter(answer -> answer.getValue().getCluster() != 0)
                .map(answer -> answer.getKey())
                .toList();
        if (found != null && !(inClusters.isEmpty() && heardOf.isEmpty())) {
            found = null;
            LOG.info(
                    "{} is in a cluster already, so this server joins it",
                    (inClusters.isEmpty() ? heardOf : inClusters).getFirst());
        }
        // Servers may be started one by one, so it does not wait for silent seeds for ever.
        boolean waited = host.loop().nanos() - startNanos > LISTEN_NANOS;
        if (result.cluster() != 0 && (waited || !result.doubtful())) {
            via = anyOf(result.members());
            tick();
        } else if (found != null) {
            considerFounding(result, found);
        } else if (inClusters.isEmpty()
                && !heardOf.isEmpty()
                && (waited || result.silent().isEmpty())) {
            askForOwnName(anyOf(heardOf));
        } else {
            retry("Still trying to join: " + result.failure().getMessage());
        }
    }

    private void considerFounding(Canvass.Result result, Runnable task) {
        long now = host.loop().nanos();
        List<String> rivals = result.answers().entrySet().stream()
                .filter(answer -> isRival(answer.getValue().getOutsider()))
                .map(answer -> answer.getKey())
                .toList();
        if (!rivals.isEmpty()) {
            aloneSinceNanos = -1;
            retry("No cluster is founded while " + rivals + " may found one too. Give --init to only one server");
        } else if (!result.silent().isEmpty()) {
            aloneSinceNanos = -1;
            retry("Waiting to hear from " + result.silent() + " before founding a cluster. Start them, without --init");
        } else if (aloneSinceNanos >= 0 && now - aloneSinceNanos >= LISTEN_NANOS) {
            task.run();
        } else {
            aloneSinceNanos = aloneSinceNanos < 0 ? now : aloneSinceNanos;
            dueNanos = now + Timing.REPORT;
        }
    }

    private boolean isRival(Outsider other) {
        return other.getFounder() != 0 && other.getFounder() != host.self().getId();
    }

    /** A cluster may call only because this address was once its server's. It is ours if the name was too. */
    private void askForOwnName(String caller) {
        ControlRequest.Builder request =
                ControlRequest.newBuilder().setStatus(StatusRequest.newBuilder().setWithoutRanges(true));
        waiting = true;
        host.calls().call(caller, Message.newBuilder().setControl(request), 2 * Timing.SILENCE, reply -> {
            waiting = false;
            String name = host.self().getName();
            if (reply.getControlReply().getStatus().getNodesList().stream()
                    .anyMatch(node -> node.getName().equals(name))) {
                via = caller;
            } else if (reply.hasFailure()) {
                retry("Still trying to join through " + caller + ", which has called from a cluster: "
                        + reply.getFailure().getMessage());
            } else {
                retry(caller + " has called from a cluster that has no server named " + name + ". To join that, add"
                        + " it to --join. To found another, stop that cluster or use other addresses");
            }
        });
    }

    private void join(String address) {
        ControlRequest.Builder request = ControlRequest.newBuilder()
                .setJoin(JoinRequest.newBuilder().setServer(host.self()).setSetup(host.setup()));
        host.calls().call(address, Message.newBuilder().setControl(request), 2 * Timing.SILENCE, message -> {
            waiting = false;
            if (host.cluster() == 0) {
                answered(address, message);
            }
        });
    }

    private void answered(String address, Message message) {
        JoinReply reply = message.getControlReply().getJoin();
        Failure failure = message.getFailure();
        long now = host.loop().nanos();
        dueNanos = now + reply.getWaitMs() * Timing.MILLI;
        if (failure.getCode() == Failure.Code.INVALID && message.getCall() != 0) {
            host.refuse(failure.getMessage());
        } else if (reply.getEnrolled() && host.takeUp(message.getVersion())) {
            host.joined(reply.getCluster());
            host.map().learn(reply.getMap());
            onJoined.run();
        } else if (failure.getCode() == Failure.Code.CONFLICT) {
            conflictSinceNanos = conflictSinceNanos < 0 ? now : conflictSinceNanos;
            if (now - conflictSinceNanos > NAME_PATIENCE) {
                host.refuse(failure.getMessage());
            }
        } else if (message.hasFailure()) {
            via = null;
            conflictSinceNanos = -1;
            retry("Still trying to join through " + address + ": " + failure.getMessage());
        }
    }

    private void retry(String complaint) {
        long now = host.loop().nanos();
        // Hundreds that asked at every tick would keep a slow control range from ever admitting them.
        dueNanos = now + Math.clamp((now - startNanos) / 8, RETRY_NANOS, Timing.SECOND);
        if (now >= complaintNanos) {
            complaintNanos = now + COMPLAINT_NANOS;
            LOG.warn("{}", complaint);
        }
    }

    private String anyOf(List<String> addresses) {
        return addresses.get(host.loop().random().nextInt(addresses.size()));
    }
}
