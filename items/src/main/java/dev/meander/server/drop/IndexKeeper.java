package dev.meander.server.drop;

import dev.meander.geo.Span;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.home.state.FieldIndexes;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.Command;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.IndexChange;
import dev.meander.wire.IndexReply;
import dev.meander.wire.IndexRequest;
import dev.meander.wire.IndexTable;
import dev.meander.wire.IndexUpdate;
import dev.meander.wire.Message;
import dev.meander.wire.WireIndex;
import dev.meander.wire.WireIndex.Phase;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the home that decides on indexes, while this server leads it. It takes each index through its phases, and logs the next one when
 * every range has done its part of the last. The package {@code home.index} has the argument.
 */
final class IndexKeeper {
    private static final long STALLED_NANOS = 1_000_000_000L;

    private final Services services;
    private final Replicas replicas;
    private final OwnerCalls calls;

    /** By the index, in the phase that each is for. */
    private final Map<WireIndex, Run> runs = new LinkedHashMap<>();

    IndexKeeper(Replicas replicas, OwnerCalls calls) {
        this.services = calls.services;
        this.replicas = replicas;
        this.calls = calls;
    }

    void handle(IndexRequest request, Consumer<Message.Builder> reply) {
        Replica home = replicas.owning(IndexEntries.KEEPER);
        Consumer<Failure> fail = failure -> reply.accept(Message.newBuilder().setFailure(failure));
        if (home == null) {
            fail.accept(replicas.notHere(IndexEntries.KEEPER));
        } else if (!home.leadsReads()) {
            fail.accept(home.notLeader());
        } else {
            // Also after a change, which may have lost to another: the caller goes by the table.
            Runnable answer = () -> home.confirmLead(
                    () -> reply.accept(answer(home, request.getLayer())), () -> fail.accept(home.notLeader()));
            Failure refusal = request.hasChange() ? change(request.getLayer(), request.getChange(), answer) : null;
            if (refusal != null) {
                fail.accept(refusal);
            } else if (!request.hasChange()) {
                answer.run();
            }
        }
    }

    private Message.Builder answer(Replica home, String layer) {
        if (!home.leadsReads() || !home.replicated() || home.isHeld()) {
            return Message.newBuilder().setFailure(home.notLeader());
        }
        IndexTable table = ((HomeState) home.state()).indexes().table();
        IndexReply.Builder answer = IndexReply.newBuilder();
        answer.getTableBuilder().setRevision(table.getRevision());
        for (WireIndex index : table.getIndexesList()) {
            if (layer.isEmpty() || index.getLayer().equals(layer)) {
                answer.getTableBuilder().addIndexes(index);
                Run run = runs.get(index);
                if (run != null && run.rounds.silenceNanos() > STALLED_NANOS) {
                    answer.putObstacles(index.getNumber(), run.rounds.obstacle);
                } else if (index.getPhase() == Phase.SUSPENDED) {
                    answer.putObstacles(index.getNumber(), "`meander recover` has yet to end");
                }
            }
        }
        return Message.newBuilder().setIndexReply(answer);
    }

    /** Runs the task later, or says why not. */
    private @Nullable Failure change(String layer, IndexChange change, Runnable then) {

        try {
            Attributes.checkName(change.getField());
        } catch (IllegalArgumentException e) {
            return Wire.failure(Failure.Code.INVALID, String.valueOf(e.getMessage()));
        }
        LayerHome home = home();
        Failure obstacle = home == null
                ? replicas.notHere(IndexEntries.KEEPER)
                : home.leader().obstacle();
        if (home == null || obstacle != null) {
            return obstacle;
        }
        Failure late = home.whyNotOpen(change.getRestore());
        if (late != null) {
            return late;
        }
        IndexTable table = home.state().indexes().table();
        List<WireIndex> wanted =
                table.getIndexesList().stream().filter(IndexEntries::isWanted).toList();
        WireIndex present = wanted.stream()
                .filter(index ->
                        index.getLayer().equals(layer) && index.getField().equals(change.getField()))
                .findAny()
                .orElse(null);
        if (table.getRevision() != change.getRevision()) {
            then.run();
        } else if (present != null) {
            log(
                    home,
                    present,
                    change.getRemoves() ? inPhase(present, Phase.CLOSING) : present,
                    change.getRestore(),
                    then);
        } else if (change.getRemoves()) {
            // The new revision stops any earlier change that is still on its way.
            log(home, null, null, change.getRestore(), then);
        } else if (wanted.size() >= IndexEntries.MAX_INDEXES) {
            return Wire.failure(
                    Failure.Code.TOO_LARGE, "a cluster has at most " + IndexEntries.MAX_INDEXES + " indexes");
        } else {
            WireIndex.Builder index = WireIndex.newBuilder().setLayer(layer).setField(change.getField());
            log(home, null, index.setNumber(nextRevision(table)).build(), change.getRestore(), then);
        }
        return null;
    }

    /** It follows the clock, so that no number comes again in a cluster that has been set back. */
    private long nextRevision(IndexTable table) {
        return Math.max(table.getRevision() + 1, services.clock().now() / 1000);
    }

    /** Replaces an index, unless another change is logged first. */
    private void log(LayerHome home, @Nullable WireIndex old, @Nullable WireIndex next, long restore, Runnable then) {
        IndexTable table = home.state().indexes().table();
        List<WireIndex> indexes = new ArrayList<>(table.getIndexesList());
        indexes.remove(old);
        if (next != null) {
            indexes.add(next);
        }
        IndexUpdate.Builder update =
                IndexUpdate.newBuilder().setReplaces(table.getRevision()).setRestore(restore);
        update.getTableBuilder().setRevision(nextRevision(table)).addAllIndexes(indexes);
        Runnable after = () -> services.loop().execute(() -> {
            then.run();
            tick();
        });
        if (!home.leader().propose(Command.newBuilder().setIndexes(update).build(), _ -> after.run(), after)) {
            services.loop().execute(then);
        }
    }

    private static WireIndex inPhase(WireIndex index, Phase phase) {
        return index.toBuilder().setPhase(phase).build();
    }

    private @Nullable LayerHome home() {
        Replica replica = replicas.owning(IndexEntries.KEEPER);
        Leadership leader = replica == null ? null : replica.leadership().orElse(null);
        return replica == null || leader == null || !replica.replicated() || replica.isHeld()
                ? null
                : new LayerHome(services, replicas.rollback, replica, leader, "", 0);
    }

    void tick() {
        LayerHome home = home();
        runs.values().removeIf(Run::hasEnded);
        if (home == null) {
            return;
        }
        for (WireIndex index : home.state().indexes().table().getIndexesList()) {
            if (index.getPhase() != Phase.OPEN && index.getPhase() != Phase.SUSPENDED) {
                runs.computeIfAbsent(index, _ -> new Run(home, index)).proceed();
            }
        }
    }

    /** One phase of one index. */
    private final class Run {
        final LayerHome home;
        final WireIndex index;
        final Rounds rounds;
        boolean begun;
        boolean finished;
        boolean logging;

        Run(LayerHome home, WireIndex index) {
            this.home = home;
            this.index = index;
            this.rounds = new Rounds(calls, home, this::hasEnded);
        }

        @SuppressWarnings("ReferenceEquality") // the very same term
        boolean hasEnded() {
            return home.replica().leadership().orElse(null) != home.leader()
                    || home.replica().isHeld()
                    || !index.equals(indexes().numbered(index.getNumber()));
        }

        FieldIndexes indexes() {
            return home.state().indexes();
        }

        void proceed() {
            if (!begun) {
                begun = true;
                DropStep.Builder tell = DropStep.newBuilder()
                        .setKind(DropStep.Kind.INDEXES)
                        .setIndexes(indexes().table());
                boolean forHomes = index.getPhase() == Phase.BUILDING || index.getPhase() == Phase.ERASING;
                // The ground takes no further entry once it has been told of the erasure.
                Runnable erase = () -> run(IndexEntries.AREA, tell, this::erase);
                run(
                        forHomes ? Span.HOMES : IndexEntries.AREA,
                        tell,
                        index.getPhase() == Phase.ERASING ? erase : this::finish);
            } else if (finished && !logging && home.leader().obstacle() == null) {
                logging = true;
                log(home, index, next(), 0, () -> logging = false);
            }
        }

        void erase() {
            DropStep.Builder erase = DropStep.newBuilder()
                    .setKind(DropStep.Kind.ERASE)
                    .setDrop(Drop.newBuilder().setLayer(new IndexEntries(index).layer))
                    .setVersion(Long.MAX_VALUE);
            run(IndexEntries.AREA, erase, this::finish);
        }

        void run(Span keys, DropStep.Builder step, Runnable then) {
            DropStep built = step.setRun(index.getNumber()).build();
            rounds.run(
                    List.of(keys),
                    _ -> DropStepRequest.newBuilder().setStep(built).addAllDisks(home.disks()),
                    (_, _) -> {},
                    then);
        }

        void finish() {
            finished = true;
            proceed();
        }

        @Nullable
        WireIndex next() {
            return switch (index.getPhase()) {
                case BUILDING -> inPhase(index, Phase.OPENING);
                case OPENING -> inPhase(index, Phase.OPEN);
                case CLOSING -> inPhase(index, Phase.ERASING);
                default -> null;
            };
        }
    }
}
