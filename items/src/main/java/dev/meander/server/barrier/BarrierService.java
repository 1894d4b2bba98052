package dev.meander.server.barrier;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.server.reconfig.Barriers;
import dev.meander.server.reconfig.RangeMerge;
import dev.meander.wire.Barrier;
import dev.meander.wire.BarrierReply;
import dev.meander.wire.BarrierRequest;
import dev.meander.wire.BarrierRequest.Step;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.Server;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a barrier's steps in the ranges that this server leads, and lets it lapse there. */
public final class BarrierService {
    /** How long a reply waits for the followers of the ranges that are led here. */
    private static final long CONFIRM_NANOS = 1_000_000_000L;

    private static final Logger LOG = LoggerFactory.getLogger(BarrierService.class);

    private final Services services;
    private final Replicas replicas;
    private final LongConsumer logDone;

    /** The first barrier since whose beginning the cluster is known to have run without a stop. Ids rise with the clock. */
    private long firstSeen = Long.MAX_VALUE;

    private boolean asking;
    private int asked;

    private boolean hasTicked;
    private long lapsed;

    /** {@code logDone} has the home of that id log its finished changes now. */
    public BarrierService(Services services, Replicas replicas, LongConsumer logDone) {
        this.services = services;
        this.replicas = replicas;
        this.logDone = logDone;
    }

    public void handle(BarrierRequest request, Consumer<Message.Builder> reply) {
        if (request.getCluster() != replicas.persistence().cluster()) {
            reply.accept(Wire.failed(Failure.Code.MISROUTED, "this server is not in that cluster"));
        } else {
            if (request.getStep() == Step.PAUSE || request.getStep() == Step.MARK) {
                hasRunSince(request.getId());
            }
            new Round(request, reply).begin();
        }
    }

    public void tick() {
        if (!hasTicked && replicas.all().stream().anyMatch(replica -> Barriers.isInForce(replica.descriptor()))) {
            LOG.warn(
                    "this server starts within a snapshot barrier. If all disks were restored, grants that were revoked since work again: see `meander credentials grants`");
        }
        hasTicked = true;
        for (Replica replica : replicas.all()) {
            Barrier barrier = replica.descriptor().getBarrier();
            if (!Barriers.isInForce(replica.descriptor())) {
                continue;
            }
            // At once, since the server that knows may be the next to restart.
            if (firstSeen > barrier.getId()) {
                askWhoSawBegin(barrier.getId());
            }
            if (services.clock().now() >= barrier.getDeadline()
                    && replica.leadership().isPresent()) {
                lapse(replica, barrier.getId());
            }
        }
    }

    private void lapse(Replica replica, long id) {
        // A recovery will need the marks of a restored disk.
        boolean mayBeRestored = firstSeen == Long.MAX_VALUE;
        if (mayBeRestored && !replicas.postRestartRetention.hasSeenAllServe()) {
            return;
        }
        if (lapsed != id) {
            lapsed = id;
            LOG.warn("snapshot barrier {} has lapsed without `meander snapshot end`, so writes go on", id);
        }
        propose(replica, Barrier.newBuilder().setId(id));
    }

    /** Asks the servers in turn. A restore stops them all, so one that has run since the barrier began rules it out, as does any that it has told. */
    private void askWhoSawBegin(long id) {
        List<Server> servers = services.map().servers();
        if (asking || servers.isEmpty()) {
            return;
        }
        String address = services.addressOf(
                servers.get(Math.floorMod(asked++, servers.size())).getId());
        if (address == null) {
            return;
        }
        BarrierRequest.Builder ofNoRange = BarrierRequest.newBuilder()
                .setStep(Step.CHECK)
                .setId(id)
                .setCluster(replicas.persistence().cluster())
                .setSpan(Wire.of(new Span(Key.FIRST, Key.FIRST)));
        Message.Builder request =
                Message.newBuilder().setRecovery(RecoveryRequest.newBuilder().setBarrier(ofNoRange));
        asking = true;
        services.calls().call(address, request, CONFIRM_NANOS, reply -> {
            asking = false;
            if (reply.getRecoveryReply().getBarrier().getSawBegin()) {
                hasRunSince(id);
            }
        });
    }

    private void hasRunSince(long id) {
        firstSeen = Math.min(firstSeen, id);
    }

    /** Does nothing while another change of the descriptor is under way. A merge applies only to the generations that it was agreed for. */
    private void propose(Replica replica, Barrier.Builder next) {
        RangeDescriptor range = replica.descriptor();
        if (RangeMerge.State.of(range) == RangeMerge.State.NONE) {
            replicas.admin().redescribe(replica, range.toBuilder().setBarrier(next));
        }
    }

    /** One request. A deposed leader may have an old descriptor, so each range is judged once a majority has answered. */
    private final class Round {
        private final BarrierRequest request;
        private final Consumer<Message.Builder> reply;
        private final BarrierReply.Builder answer = BarrierReply.newBuilder();
        private int awaited;
        private boolean replied;

        Round(BarrierRequest request, Consumer<Message.Builder> reply) {
            this.request = request;
            this.reply = reply;
        }

        void begin() {
            answer.setSawBegin(firstSeen <= request.getId());
            for (Replica replica : List.copyOf(replicas.overlapping(Wire.span(request.getSpan())))) {
                replica.leadership().ifPresent(leader -> {
                    awaited++;
                    leader.confirm(() -> services.loop().execute(() -> judge(replica, leader)), this::countDown);
                });
            }
            services.loop().schedule(awaited == 0 ? 0 : CONFIRM_NANOS, this::finish);
        }

        @SuppressWarnings("ReferenceEquality") // the very same term
        private void judge(Replica replica, Leadership leader) {
            if (replica.leadership().orElse(null) == leader) {
                String conflict = conflictIn(replica);
                String obstacle = conflict != null ? conflict : advance(replica, leader);
                if (conflict != null) {
                    send(Wire.failed(Failure.Code.CONFLICT, conflict));
                } else if (obstacle == null) {
                    answer.addDone(Wire.of(replica.span()));
                } else {
                    answer.setObstacle("range " + replica.id() + " " + obstacle);
                }
            }
            countDown();
        }

        /** Why the step can never be done there, or null. */
        private @Nullable String conflictIn(Replica replica) {
            RangeDescriptor range = replica.descriptor();
            Barrier barrier = range.getBarrier();
            boolean inForce = Barriers.isInForce(range);
            if (request.getStep() == Step.RELEASE || (inForce && barrier.getId() == request.getId())) {
                return null;
            }
            if (request.getStep() == Step.CHECK
                    || (request.getStep() == Step.MARK && replica.kind() == RangeKind.HOME)
                    || (!inForce && barrier.getId() >= request.getId())) {
                return "barrier " + request.getId() + " has lapsed, or has been ended";
            }
            if (inForce) {
                return "barrier " + barrier.getId() + " is in force; `meander snapshot end` ends it";
            }
            return replica.isHeld() ? "a recovery is unfinished" : null;
        }

        /** Takes the step as far as it can. Returns why it is not done yet, or null. */
        private @Nullable String advance(Replica replica, Leadership leader) {
            RangeDescriptor range = replica.descriptor();
            boolean entered = Barriers.isInForce(range) && range.getBarrier().getId() == request.getId();
            boolean marked = Barriers.markOf(range) == request.getId();
            return switch (request.getStep()) {
                case PREPARE -> hasDrop(replica) ? "is dropping a layer" : null;
                case PAUSE -> entered ? unfinished(replica, leader) : enter(replica, Barrier.Phase.PAUSED);
                case MARK -> {
                    // Entries may follow the mark's, if they were proposed before it was applied.
                    String unfinished = unfinished(replica, leader);
                    yield marked || (entered && unfinished != null) ? unfinished : enter(replica, Barrier.Phase.MARKED);
                }
                case CHECK -> marked ? null : "has no mark";
                case RELEASE -> {
                    if (entered) {
                        propose(replica, Barrier.newBuilder().setId(request.getId()));
                    }
                    // An entry that is not yet applied may put the barrier in force.
                    yield entered || !leader.mayReshape() ? "has yet to log the barrier's end" : null;
                }
                case UNRECOGNIZED -> "knows no such step";
            };
        }

        private String enter(Replica replica, Barrier.Phase phase) {
            long deadline = services.clock().now() + request.getTimeoutMs() * 1000;
            propose(
                    replica,
                    Barrier.newBuilder().setId(request.getId()).setPhase(phase).setDeadline(deadline));
            return "has yet to log the barrier";
        }

        private @Nullable String unfinished(Replica replica, Leadership leader) {
            if (replica.state().pendingBytes() > 0) {
                logDone.accept(replica.id());
                return "has writes that the ground has yet to take";
            }
            if (hasDrop(replica)) {
                return "is dropping a layer";
            }
            return replica.applied() < leader.lastIndex() ? "has yet to apply its log" : null;
        }

        private static boolean hasDrop(Replica replica) {
            return replica.state() instanceof HomeState home
                    && home.unfinishedDrops().findAny().isPresent();
        }

        private void countDown() {
            if (--awaited == 0) {
                finish();
            }
        }

        private void finish() {
            send(Message.newBuilder()
                    .setRecoveryReply(RecoveryReply.newBuilder().setBarrier(answer)));
        }

        private void send(Message.Builder message) {
            if (!replied) {
                replied = true;
                reply.accept(message);
            }
        }
    }
}
