package dev.meander.server.drop;

import com.google.common.base.Utf8;
import com.google.common.collect.EvictingQueue;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.home.index.HomeIndexes.Progress;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.DropReply;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.DropStepRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.WireIndex;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the drops of the layers whose keys this server's homes lead, and sees that none of its homes stays closed. */
public final class DropService {
    static final int MAX_RUNS = 1024;
    static final Failure TOO_MANY = Wire.failure(Failure.Code.OVERLOADED, "the server has too many drops in progress");

    /** A caller hears how far its drop is after this long, well before its call would time out. */
    static final long REPORT_NANOS = 250_000_000;

    private static final long REMIND_NANOS = 1_000_000_000L;

    private final Services services;
    private final Replicas replicas;
    private final Predicate<Key> hasOvertakenChange;
    private final DropSteps steps;
    private final OwnerCalls calls;
    private final Version2Drops version2;
    private final IndexKeeper indexes;
    private final PolicySpreader policies;

    /** By layer. */
    private final Map<String, DropRun> runs = new LinkedHashMap<>();

    /**
     * The latest names that this process has given, since a drop begins under no other. An earlier process's clock may have been
     * ahead, so that its name would not be outdone by the drops that have followed.
     */
    private final Queue<Drop> given = EvictingQueue.create(4 * MAX_RUNS);

    private long remindedNanos;
    private int reminders;

    /**
     * @param logDone has the home of that id log its finished changes now
     * @param hasOvertakenChange whether drops keep overtaking a change in the home of that key
     * @param advance has a home do its part for an index
     */
    public DropService(
            Services services,
            Replicas replicas,
            LongConsumer logDone,
            Predicate<Key> hasOvertakenChange,
            BiFunction<Replica, WireIndex, Progress> advance) {
        this.hasOvertakenChange = hasOvertakenChange;
        this.services = services;
        this.replicas = replicas;
        this.steps = new DropSteps(services, replicas, logDone, advance);
        this.calls = new OwnerCalls(services, this::handle);
        this.version2 = new Version2Drops(calls);
        this.indexes = new IndexKeeper(replicas, calls);
        this.policies = new PolicySpreader(calls);
        this.remindedNanos = services.loop().nanos();
    }

    /** For a drop, a step of one, a policy or an index. */
    public void handle(Message request, Consumer<Message.Builder> reply) {
        if (request.hasDropStep()) {
            if (mustYield(request.getDropStep())) {
                reply.accept(Wire.failed(Failure.Code.OVERLOADED, "writes that earlier drops have held up go first"));
            } else {
                steps.handle(request.getDropStep(), reply);
            }
            return;
        }
        if (request.hasIndex() && !request.getIndex().hasChange()) {
            indexes.handle(request.getIndex(), reply);
            return;
        }
        String layer = request.hasPolicy()
                ? request.getPolicy().getLayer()
                : request.hasIndex()
                        ? request.getIndex().getLayer()
                        : request.getDrop().getLayer();
        if (layer.isEmpty() || Utf8.encodedLength(layer) > ItemName.MAX_LAYER_BYTES) {
            reply.accept(Wire.failed(Failure.Code.INVALID, "a layer is 1 to 128 bytes of UTF-8"));
            return;
        }
        if (IndexEntries.isEntryLayer(layer)) {
            reply.accept(Wire.failed(Failure.Code.INVALID, IndexEntries.RESERVED));
            return;
        }
        if (request.hasIndex()) {
            indexes.handle(request.getIndex(), reply);
            return;
        }
        Key key = LayerNames.homeKey(layer);
        Replica replica = replicas.owning(key);
        Leadership leader = replica == null ? null : replica.leadership().orElse(null);
        if (replica == null || leader == null || !replica.replicated()) {
            reply.accept(
                    Message.newBuilder().setFailure(replica == null ? replicas.notHere(key) : replica.notLeader()));
            return;
        }
        LayerHome home = new LayerHome(
                services,
                replicas.rollback,
                replica,
                leader,
                layer,
                request.getDrop().getRestore());
        if (request.hasPolicy()) {
            new PolicyCall(home, request.getPolicy(), reply).serve();
            return;
        }
        Call call = new Call(home, request.getDrop(), reply);
        // A deposed leader could give a stamp that a drop which has ended is above.
        leader.confirm(() -> services.loop().execute(call::serve), () -> call.fail(replica.notLeader()));
    }

    /** A drop that has no cut yet can wait, and then the floors stop rising. */
    private boolean mustYield(DropStepRequest request) {
        DropStep step = request.getStep();
        boolean beforeCut =
                step.getKind() == DropStep.Kind.CLOSE || (step.getKind() == DropStep.Kind.ASK && step.getRun() == 0);
        return beforeCut && hasOvertakenChange.test(Wire.key(request.getKey()));
    }

    public void tick(long nowNanos) {
        indexes.tick();
        policies.forgetEndedTerms();
        boolean remind = nowNanos - remindedNanos >= REMIND_NANOS;
        if (remind) {
            remindedNanos = nowNanos;
            reminders++;
            runs.values().removeIf(DropRun::hasEnded);
            version2.forgetEnded();
        }
        for (Replica replica : List.copyOf(replicas.overlapping(Span.HOMES))) {
            Leadership leader = replica.leadership().orElse(null);
            if (leader == null || !replica.replicated()) {
                continue;
            }
            policies.spread(new LayerHome(services, replicas.rollback, replica, leader, "", 0));
            for (Cut cut : ((HomeState) replica.state()).cuts().underWay()) {
                String layer = cut.getDrop().getLayer();
                Key ownKey = LayerNames.homeKey(layer);
                if (cut.getRun() != 0 && replica.span().contains(ownKey)) {
                    resume(new LayerHome(services, replicas.rollback, replica, leader, layer, 0), cut);
                } else if (remind && cut.getRun() != 0) {
                    clearIfOver(replica.span().start(), cut);
                } else if (remind) {
                    calls.call(ownKey, reminders, Message.newBuilder().setDrop(cut.getDrop()), _ -> {});
                }
            }
        }
    }

    private @Nullable DropRun running(String layer) {
        DropRun run = runs.get(layer);
        return run == null || run.hasEnded() ? null : run;
    }

    private DropRun resume(LayerHome home, Cut own) {
        DropRun run = running(home.layer());
        if (run == null) {
            run = DropRun.resume(calls, home, own);
            runs.put(home.layer(), run);
        }
        return run;
    }

    /** The layer's own home had the drop under way before this one closed. Once it has not, it never will again. */
    private void clearIfOver(Key home, Cut cut) {
        Key ownKey = LayerNames.homeKey(cut.getDrop().getLayer());
        calls.call(ownKey, reminders, request(ownKey, DropStep.Kind.ASK, cut), reply -> {
            DropStepReply own = reply.getDropStepReply();
            // A split may have come before the answer.
            if (Wire.span(own.getSpan()).contains(ownKey)
                    && (!own.hasCut() || own.getCut().getCleared() != 0)) {
                steps.handle(request(home, DropStep.Kind.CLEAR, cut).getDropStep(), _ -> {});
            }
        });
    }

    private Message.Builder request(Key key, DropStep.Kind kind, Cut cut) {
        return Message.newBuilder()
                .setDropStep(DropStepRequest.newBuilder()
                        .setKey(Wire.of(key))
                        .setSender(services.node())
                        .setStep(DropStep.newBuilder()
                                .setKind(kind)
                                .setDrop(cut.getDrop())
                                .setRun(cut.getRun())));
    }

    /** One request, which is answered when its drop is done or a moment has passed. */
    private final class Call {
        final LayerHome home;
        final Drop drop;

        final long fence;
        final Consumer<Message.Builder> reply;
        final long reportNanos = services.loop().nanos() + REPORT_NANOS;

        Call(LayerHome home, Drop request, Consumer<Message.Builder> reply) {
            this.home = home;
            this.drop = request.toBuilder()
                    .clearRestore()
                    .clearFence()
                    .setKeptVersion(home.isNumbered() ? request.getKeptVersion() : 0)
                    .build();
            this.fence = request.getFence();

            this.reply = reply;
        }

        void serve() {
            if (!home.isCurrent()) {
                fail(home.replica().notLeader());
            } else if (home.comesAfterRestore(drop)) {
                awaitRestoresEnd();
            } else if (drop.getStamp() == 0) {
                name();
            } else if (!home.admits(drop)) {
                fail(Wire.failure(Failure.Code.STALE_STAMP, "the drop's stamp is ahead of the server's clock"));
            } else if (!drop.getCloses()) {
                version2.join(drop, home, reply);
            } else if (!home.isUpgraded()) {
                fail(Wire.failure(Failure.Code.UNAVAILABLE, "this server has yet to hear of the cluster's upgrade"));
            } else {
                beginOrAwait();
            }
        }

        /** The caller goes on under the name of the drop that has ended its restore, if that is still under way. */
        private void awaitRestoresEnd() {
            Cut other = home.cuts().underWay(home.layer());
            if (other == null) {
                done(0);
            } else {
                new Call(home, other.getDrop(), reply).serve();
            }
        }

        /** A drop that is refused here has surely deleted nothing. */
        private void name() {
            Failure refusal = home.whyProtected() != null ? home.whyProtected() : home.whyPaused();
            if (refusal != null) {
                fail(refusal);
            } else {
                answer(DropReply.newBuilder().setDrop(give(home.name(drop))));
            }
        }

        private void beginOrAwait() {
            Cut standIn = home.cuts().doingWorkOf(drop);
            Cut earlier = home.cuts().underWay(home.layer());
            DropRun run = running(home.layer());
            Failure protection = home.whyProtected();
            if (standIn != null) {
                awaitEnd(standIn);
            } else if (protection != null) {
                fail(protection);
            } else if (drop.getStamp() < home.state().forgotten()) {
                fail(Wire.failure(Failure.Code.CONFLICT, "it was last asked for longer ago than notes.retention-ms"));
            } else if (earlier != null && earlier.getRun() != 0) {
                await(resume(home, earlier));
            } else if (!given.contains(drop)) {
                answer(DropReply.newBuilder().setDrop(restamped()));
            } else if (run != null) {
                run.want(home, drop, fence);
                await(run);
            } else {
                runs.values().removeIf(DropRun::hasEnded);
                if (runs.size() >= MAX_RUNS) {
                    fail(TOO_MANY);
                    return;
                }
                run = DropRun.begin(calls, home, drop, fence);
                runs.put(home.layer(), run);
                await(run);
            }
        }

        /** Of this drop, or of one that does its work. */
        private void awaitEnd(Cut cut) {
            if (cut.getCleared() == 0) {
                await(resume(home, cut));
            } else {
                done(cut.getDrop().getId() == drop.getId() ? cut.getDeleted() : 0);
            }
        }

        private void done(long deleted) {
            answer(DropReply.newBuilder().setDrop(drop).setDone(true).setDeleted(deleted));
        }

        private void await(DropRun run) {
            Runnable again = () -> {
                if (run.hasRefused(drop)) {
                    fail(DropRun.OVERTAKEN);
                } else {
                    serve();
                }
            };
            run.watch(again);
            services.loop().schedule(Math.max(0, reportNanos - services.loop().nanos()), () -> {
                if (run.unwatch(again)) {
                    report(run);
                }
            });
        }

        /** A drop that waits to begin gets a new stamp, or it would in time be older than its home remembers. */
        private void report(DropRun run) {
            if (!home.isCurrent()) {
                fail(home.replica().notLeader());
                return;
            }
            boolean waits = home.cuts().doingWorkOf(drop) == null;
            answer(run.progress().setDrop(waits ? restamped() : drop));
        }

        private Drop restamped() {
            return give(drop.toBuilder()
                    .setStamp(Math.max(drop.getStamp(), home.nextStamp()))
                    .build());
        }

        private Drop give(Drop name) {
            given.add(name);
            return name;
        }

        private void answer(DropReply.Builder answer) {
            reply.accept(Message.newBuilder().setDropReply(answer));
        }

        void fail(Failure failure) {
            reply.accept(Message.newBuilder().setFailure(failure));
        }
    }
}
