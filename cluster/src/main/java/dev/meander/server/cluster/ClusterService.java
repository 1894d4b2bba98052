package dev.meander.server.cluster;

import static dev.meander.server.cluster.Replies.answered;
import static dev.meander.server.cluster.Replies.failed;

import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.Link;
import dev.meander.server.config.Setting;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.JoinRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.OrderBatch;
import dev.meander.wire.Report;
import dev.meander.wire.StatusRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A server's part in the cluster: it joins, reports, gossips, and takes charge while it leads the control range. */
public final class ClusterService {
    /** Enough to pass over one silent replica of the control range, and less than a gateway's scrape waits. */
    private static final long STATUS_NANOS = Timing.CALL * 3 / 2;

    private static final int MAX_FORWARDED = 2048;

    private final Host host;
    private final ControlRoute route;
    private final Stalls stalls;
    private final Reporter reporter;
    private final Membership membership;
    private final Gossip gossip;
    private final AccessGrants grants;
    private final AccessFollower access;
    private final ReportQueue reports;
    private @Nullable Controller controller;
    private int forwarded;

    /** @param history adds to a report what drains must know of this server's history */
    public ClusterService(Host host, AccessGrants grants, Consumer<Report.Builder> history) {
        this.host = host;
        this.grants = grants;
        route = new ControlRoute(host, this::answerHere);
        stalls = new Stalls(host.config().settings().nanos(Setting.TICK_MS));
        gossip = new Gossip(host);
        access = new AccessFollower(host, grants, route, gossip);
        reporter = new Reporter(host, route, stalls, access, history);
        membership = new Membership(host, reporter::serversUp, gossip::isInTouch);
        reports = new ReportQueue(host.loop());
    }

    public void tick() {
        stalls.tick(host.loop().nanos());
        if (!membership.tick()) {
            return;
        }
        Controller leading = controller();
        if (leading != null) {
            leading.tick();
        }
        gossip.tick();
        route.tick();
        reporter.tick();
        access.tick();
    }

    /** See {@link Bootstrap#foundIfAlone}. */
    public void foundIfAlone(Runnable found) {
        membership.bootstrap().foundIfAlone(found);
    }

    /** Is shown every request while this server is in no cluster. True if it has answered this one. */
    public boolean hearAsOutsider(Link link, Message request) {
        return membership.bootstrap().hear(link, request);
    }

    /** For this server's own requests to the control range. Gets exactly one reply, possibly before it returns. */
    public void call(ControlRequest request, Consumer<Message> onReply) {
        route.call(request, onReply);
    }

    public void handle(Link link, Message message) {
        ControlRequest request = message.getControl();
        Consumer<Message> reply = answer -> {
            if (message.getCall() != 0) {
                link.send((link.access() == Link.Access.GRANT ? forGrant(answer) : answer.toBuilder())
                        .setCall(message.getCall())
                        .setCluster(host.cluster())
                        .setVersion(host.version().current())
                        .build());
            }
        };
        if (host.cluster() == 0) {
            reply.accept(failed(Failure.Code.UNAVAILABLE, host.self().getName() + " has not joined a cluster yet"));
        } else if (request.getAccess().hasReplacement() && !link.isAuthenticated()) {
            reply.accept(failed(Failure.Code.INVALID, "a cluster without credentials could enforce no grant"));
        } else if (request.getAccess().hasNewerThan()) {
            reply.accept(answered(ControlReply.newBuilder()
                    .setAccess(grants.newerThan(request.getAccess().getNewerThan()))));
        } else if (request.hasOrders()) {
            execute(request.getOrders());
        } else if (request.getJoin().getCluster() != 0) {
            JoinRequest greeting = request.getJoin();
            reply.accept(answered(ControlReply.newBuilder()
                    .setJoin(membership.greeted(greeting).setAnsweredCallAgeMs(route.answeredCallAgeMillis()))));
        } else if (request.getDirect() && request.hasReport()) {
            reports.add(() -> answerHere(request, reply));
        } else if (request.getDirect()) {
            answerHere(request, reply);
        } else {
            forward(request, link.access() == Link.Access.GRANT ? onlyCurrent(reply) : reply);
        }
    }

    /** A status names other callers and layers, and a focus is where an item of any layer is. */
    private static Message.Builder forGrant(Message answer) {
        Message.Builder shown = answer.toBuilder();
        if (answer.getControlReply().hasStatus()) {
            AccessGrants.hideOthers(shown.getControlReplyBuilder().getStatusBuilder())
                    .getRangesBuilderList()
                    .forEach(ClusterStatus.Range.Builder::clearFocus);
        }
        return shown;
    }

    private static Consumer<Message> onlyCurrent(Consumer<Message> reply) {
        return answer -> reply.accept(
                answer.getControlReply().hasStatus()
                                && !answer.getControlReply().getStatus().getCurrent()
                        ? failed(Failure.Code.UNAVAILABLE, AccessGrants.NO_STATUS)
                        : answer);
    }

    private void forward(ControlRequest request, Consumer<Message> reply) {
        if (forwarded >= MAX_FORWARDED) {
            reply.accept(failed(Failure.Code.OVERLOADED, "too many requests are waiting for the control range"));
            return;
        }
        forwarded++;
        Consumer<Message> onAnswer = request.hasStatus() && !request.getStatus().getOnlyServing()
                ? orFromMapAlone(request.getStatus(), reply)
                : reply;
        route.call(request, answer -> {
            forwarded--;
            onAnswer.accept(answer);
        });
    }

    /** Replies once: with the control range's status, or with this server's own if that fails or is late. */
    private Consumer<Message> orFromMapAlone(StatusRequest request, Consumer<Message> reply) {
        boolean[] replied = {false};
        Consumer<Message> once = answer -> {
            if (!replied[0]) {
                replied[0] = true;
                reply.accept(
                        answer.hasFailure()
                                ? answered(
                                        ControlReply.newBuilder().setStatus(StatusReport.fromMapAlone(host, request)))
                                : answer);
            }
        };
        host.loop().schedule(STATUS_NANOS, () -> once.accept(failed(Failure.Code.UNAVAILABLE, "no status in time")));
        return once;
    }

    private void answerHere(ControlRequest request, Consumer<Message> reply) {
        Controller leading = controller();
        if (leading == null) {
            reply.accept(route.misrouted());
        } else {
            leading.answer(request, reply);
        }
    }

    /** All that a controller knows is soft, so each spell of leadership starts with a new one. */
    private @Nullable Controller controller() {
        if (!host.leadsControl()) {
            controller = null;
        } else if (controller == null) {
            controller = new Controller(host, this::execute);
        }
        return controller;
    }

    /** An order that was planned for another generation may no longer mean what it meant. */
    private void execute(OrderBatch batch) {
        Map<Long, Long> generations = new HashMap<>();
        for (Host.LocalRange local : host.ranges()) {
            generations.put(
                    local.hint().getRange().getId(), local.hint().getRange().getGeneration());
        }
        for (Order order : batch.getOrdersList()) {
            if (generations.getOrDefault(order.getRange(), -1L) == order.getGeneration()) {
                host.execute(order);
            }
        }
    }
}
