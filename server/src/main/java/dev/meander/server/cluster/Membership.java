package dev.meander.server.cluster;

import dev.meander.wire.ControlRequest;
import dev.meander.wire.DiskState;
import dev.meander.wire.Failure;
import dev.meander.wire.JoinReply;
import dev.meander.wire.JoinRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This server's own place in the cluster: joining it, checking that its folder belongs, and saying where it is. */
final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final int MAX_GREETED = 8;
    private static final int GREETINGS_PER_ROUND = 400;
    /** Longer than the silence after which the control range gives a name to a new disk. */
    private static final long NAME_PATIENCE = 4 * Timing.SILENCE;
    /** A cluster that turns up at a join address later than this is the newcomer, and we are not. */
    private static final long SUSPICION_NANOS = 30 * Timing.SECOND;

    private static final long COMPLAINT_NANOS = 10 * Timing.SECOND;

    private final Host host;
    private final IntSupplier serversUp;
    private final List<String> seeds;
    private final long startNanos;
    private int nextSeed;
    private int waiting;
    private long dueNanos;
    private long complaintNanos;
    private long conflictSinceNanos = -1;
    private boolean greeted;
    private boolean belongs;
    private boolean stopped;

    Membership(Host host, IntSupplier serversUp) {
        this.host = host;
        this.serversUp = serversUp;
        seeds = new ArrayList<>(host.config().join());
        seeds.removeAll(List.of(host.config().advertise(), host.config().listen()));
        Collections.shuffle(seeds, host.loop().random());
        startNanos = host.loop().nanos();
        complaintNanos = startNanos + COMPLAINT_NANOS;
    }

    /** Whether this server may act as a member of its cluster. */
    boolean tick() {
        boolean due = !stopped && waiting == 0 && host.loop().nanos() >= dueNanos;
        if (host.cluster() == 0) {
            if (due && !seeds.isEmpty()) {
                join();
            }
            return false;
        }
        belongs |= host.loop().nanos() - startNanos > SUSPICION_NANOS;
        if (due && (!belongs || serversUp.getAsInt() == 0)) {
            greet();
        }
        if (greeted && !stopped) {
            checkOwnRecord();
        }
        return greeted && !stopped;
    }

    /** Answers another server's greeting. */
    JoinReply greeted(JoinRequest greeting) {
        JoinReply.Builder reply =
                JoinReply.newBuilder().setCluster(host.cluster()).setServersUp(serversUp.getAsInt());
        if (greeting.getCluster() == host.cluster()) {
            reply.setMap(ControlRoute.directions(host.map()).addServers(ownRecord()));
            Server listed = host.map().server(greeting.getServer().getId());
            if (listed != null) {
                host.map().learn(greeting.getServer());
                // A disk that has been written off hears of it from nobody else.
                reply.getMapBuilder().addServers(listed);
            }
        }
        return reply.build();
    }

    private void join() {
        String seed = seeds.get(nextSeed % seeds.size());
        ask(seed, JoinRequest.newBuilder().setServer(host.self()).setSetup(host.setup()), message -> {
            JoinReply reply = message.getControlReply().getJoin();
            long now = host.loop().nanos();
            dueNanos = now + reply.getWaitMs() * Timing.MILLI;
            if (message.getFailure().getCode() == Failure.Code.INVALID && message.getCall() != 0) {
                refuse(message.getFailure().getMessage());
            } else if (reply.getEnrolled() && host.takeUp(message.getVersion())) {
                host.joined(reply.getCluster());
                host.map().learn(reply.getMap());
                greeted = true;
                belongs = true;
                // Its first report has yet to be answered, which is no reason to greet the seeds.
                dueNanos = now + Timing.SILENCE;
            } else if (message.getFailure().getCode() == Failure.Code.CONFLICT) {
                conflictSinceNanos = conflictSinceNanos < 0 ? now : conflictSinceNanos;
                if (now - conflictSinceNanos > NAME_PATIENCE) {
                    refuse(message.getFailure().getMessage());
                }
            } else if (message.hasFailure()) {
                nextSeed++;
                // Hundreds that asked at every tick would keep a slow control range from ever admitting them.
                dueNanos = now + Math.min(Timing.SECOND, (now - startNanos) / 8);
                conflictSinceNanos = -1;
                if (now >= complaintNanos) {
                    complaintNanos = now + COMPLAINT_NANOS;
                    LOG.warn(
                            "Still trying to join through {}: {}",
                            seed,
                            message.getFailure().getMessage());
                }
            }
        });
    }

    /** Greetings carry addresses both ways, so servers that have all moved find each other through the seeds. */
    private void greet() {
        List<String> addresses = new ArrayList<>();
        for (int i = 0; i < Math.min(toGreet(), seeds.size()); i++) {
            addresses.add(seeds.get(nextSeed++ % seeds.size()));
        }
        int seedsAsked = addresses.size();
        List<Server> known = host.map().servers();
        if (greeted && !known.isEmpty()) {
            addresses.add(known.get(host.loop().random().nextInt(known.size())).getAddress());
        }
        dueNanos = host.loop().nanos() + 2 * Timing.report(host.map());
        greeted |= addresses.isEmpty();
        belongs |= seeds.isEmpty();
        List<JoinReply> fromSeeds = new ArrayList<>();
        JoinRequest.Builder greeting =
                JoinRequest.newBuilder().setCluster(host.cluster()).setServer(ownRecord());
        for (int i = 0; i < addresses.size(); i++) {
            boolean seed = i < seedsAsked;
            ask(addresses.get(i), greeting, message -> {
                JoinReply reply = message.getControlReply().getJoin();
                host.map().learn(reply.getMap());
                greeted |= reply.getCluster() == host.cluster();
                if (seed && reply.getCluster() != 0) {
                    fromSeeds.add(reply);
                }
                if (waiting == 0) {
                    judge(fromSeeds);
                }
            });
        }
    }

    /** All servers lose touch with the control range together, and its own are likely to be among the seeds. */
    private int toGreet() {
        return belongs
                ? Math.clamp(GREETINGS_PER_ROUND / Math.max(1, host.map().serverCount()), 1, MAX_GREETED)
                : MAX_GREETED;
    }

    /**
     * A stray server has no working control range behind it, so it cannot turn healthy servers away. A cluster of one
     * counts only against another of one.
     */
    private void judge(List<JoinReply> replies) {
        greeted = true;
        long ours = replies.stream()
                .filter(reply -> reply.getCluster() == host.cluster())
                .count();
        int enough = Math.min(2, host.map().servers().size());
        List<JoinReply> foreign = replies.stream()
                .filter(reply -> reply.getCluster() != host.cluster() && reply.getServersUp() >= Math.max(1, enough))
                .toList();
        if (!belongs && foreign.size() > ours) {
            refuse(("this data folder belongs to another cluster (%x) than the servers that it is told to join (%x); "
                            + "use the right folder, or an empty one")
                    .formatted(host.cluster(), foreign.getFirst().getCluster()));
        }
        belongs |= ours > 0;
    }

    private void checkOwnRecord() {
        Server listed = host.map().server(host.self().getId());
        if (listed == null) {
            return;
        }
        if (listed.getState() == Server.State.GONE) {
            stopped = true;
            host.rebuild(
                    host.diskState().getVerdict() == DiskState.Verdict.OUTDATED
                            ? "this disk is an old copy, and the cluster has written it off"
                            : "the cluster has written this disk off");
        } else if (!listed.getName().equals(host.self().getName())) {
            refuse("this data folder belongs to server " + listed.getName() + ", not to "
                    + host.self().getName() + ", or to another cluster; use the right folder, or an empty one");
        } else {
            host.map().learn(ownRecord());
        }
    }

    private Server ownRecord() {
        Server self = host.self();
        Server listed = host.map().server(self.getId());
        if (listed == null) {
            return self;
        }
        if (!Roster.hasMoved(listed, self) || !listed.getName().equals(self.getName())) {
            return listed;
        }
        return Roster.moved(listed, self).setRevision(listed.getRevision() + 1).build();
    }

    private void refuse(String reason) {
        if (!stopped) {
            stopped = true;
            host.refuse(reason);
        }
    }

    private void ask(String address, JoinRequest.Builder request, Consumer<Message> onReply) {
        waiting++;
        Message.Builder message =
                Message.newBuilder().setControl(ControlRequest.newBuilder().setJoin(request));
        // A server refuses unread what names another cluster, and then we would not learn whether that one works.
        host.calls().setCluster(0);
        host.calls()
                .call(
                        address,
                        message,
                        host.cluster() == 0 ? 2 * Timing.SILENCE : 2 * Timing.report(host.map()),
                        reply -> {
                            waiting--;
                            onReply.accept(reply);
                        });
        host.calls().setCluster(host.cluster());
    }
}
