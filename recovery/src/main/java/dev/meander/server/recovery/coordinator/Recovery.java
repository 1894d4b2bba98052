package dev.meander.server.recovery.coordinator;

import static com.google.common.base.Throwables.getRootCause;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.protocol.Wire;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Copy;
import dev.meander.wire.DiskState;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.RangeHint;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.RecoveryRequest.Fence;
import dev.meander.wire.Server;
import dev.meander.wire.StatusRequest;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a recovery.
 *
 * <ol>
 *   <li><b>Survey.</b> Keys are lost if no range has led them for longer than an election takes.
 *   <li><b>Fence.</b> The servers that answer seal their replicas of those keys, and write off the silent ones.
 *   <li><b>Revive.</b> New ranges are founded from the best copies. They are held: they serve nothing yet.
 *   <li><b>Mend.</b> Homes and ground are made to agree, and the ground takes the pending changes: see {@link Mending}.
 *   <li><b>Release,</b> once the read leases of the old replicas have run out.
 * </ol>
 *
 * <p>Each step follows from what the servers hold. Sealed ranges stay leaderless and held ones stay held, so the next
 * run finishes what an interrupted one began.
 */
public final class Recovery {
    private static final long POLL_NANOS = Session.SECOND / 4;
    private static final long PATIENCE_NANOS = 60 * Session.SECOND;
    /** Servers that are asked whether they can reach one that this process cannot. */
    private static final int WITNESSES = 5;

    private static final int MAX_RESTARTS = 3;

    private final Session session;
    private final Census.Taker surveys;
    private final long passBytes;
    private final Consumer<String> progress;
    private final Report report;
    private final GivenUpDisks givenUp;
    private final Supplier<Recovery> successor;
    /** Of the run that this one has begun again, and how often that has happened. */
    private @Nullable Consent inherited;

    private int restarts;

    /** Where some disks have been restored from copies, others may have been too, and serve. */
    private boolean sawOldDisks;

    /**
     * @param cluster the one that the seeds must be of, or 0 for any
     * @param passBytes how much memory the items that are compared at a time may take
     * @param progress takes lines for a person to read
     */
    public Recovery(
            Loop loop,
            Network network,
            List<String> seeds,
            long cluster,
            long passBytes,
            UnsureFile unsure,
            Consumer<String> progress) {
        this.session = new Session(loop, network);
        this.surveys = new Census.Taker(session, seeds, cluster);
        this.passBytes = passBytes;
        this.progress = progress;
        this.report = new Report(session, unsure);
        this.givenUp = new GivenUpDisks(session);
        this.successor = () -> new Recovery(loop, network, seeds, cluster, passBytes, unsure, progress);
    }

    /**
     * Call once, from any thread. Without a plan it changes nothing. Fails with {@link RecoveryException}, whose
     * code is {@code CONFLICT} if more would be lost than the operator has agreed to.
     *
     * @param plan the code from the {@link Findings} that the operator has read, and agrees to
     * @param salvage whether it may use restored disks that do not fit together: see {@link RestoredDisks}
     * @param show tells the operator. Until it has returned, the servers keep the lists of harmed items for the next run.
     */
    public CompletableFuture<Findings> start(@Nullable String plan, boolean salvage, Consumer<Findings> show) {
        return completedFuture(null)
                .thenComposeAsync(_ -> surveys.resolveSeeds(), session.loop)
                .thenCompose(_ -> examine())
                .thenCompose(state -> {
                    report.restored = RestoredDisks.of(state.census, state.plan);
                    if (plan != null && !salvage) {
                        report.restored.requireFit();
                    }
                    return consentTo(state)
                            .thenCompose(consent -> plan == null ? audit(state) : repair(state, consent, plan));
                })
                .thenRun(() -> show.accept(report.findings()))
                .thenCompose(_ -> plan != null ? report.damageLists.forget() : completedFuture(null))
                .thenApply(_ -> report.findings())
                .whenComplete((_, _) -> session.close())
                .exceptionallyCompose(failure -> {
                    if (!(getRootCause(failure) instanceof FenceLost lost)) {
                        return failedFuture(failure);
                    }
                    progress.accept("A server has restarted, so the recovery begins again");
                    Recovery next = successor.get();
                    next.inherited = lost.consent;
                    next.report.continueFrom(report);
                    next.restarts = restarts + 1;
                    return next.start(plan, salvage, show);
                });
    }

    /** A server has forgotten this run. A new one takes over, as after an interruption, with the same consent. */
    private static final class FenceLost extends RuntimeException {
        private static final long serialVersionUID = 1;

        final transient Consent consent;

        FenceLost(Consent consent) {
            this.consent = consent;
        }
    }

    private CompletableFuture<Void> explain(Throwable failure, State fenced, Consent consent) {
        return awaitReturn(session.loop.nanos())
                .thenCompose(_ -> surveys.take(new SpanSet()))
                .exceptionallyCompose(_ -> failedFuture(failure))
                .thenCompose(census -> {
                    requireNotOvertaken(fenced.census, census);
                    boolean restarted = census.answers()
                                    .keySet()
                                    .containsAll(fenced.census.answers().keySet())
                            && fenced.census.answers().keySet().stream()
                                    .anyMatch(node ->
                                            requireNonNull(census.answers().get(node))
                                                            .getRun()
                                                    < 0);
                    return failedFuture(restarted && restarts < MAX_RESTARTS ? new FenceLost(consent) : failure);
                });
    }

    private record State(Census census, Plan plan) {}

    private CompletableFuture<Consent> consentTo(State state) {
        CompletableFuture<Set<Long>> away = session.revived().isEmpty()
                ? completedFuture(Set.of())
                : surveys.take(session.revived()).thenApply(census -> {
                    sawOldDisks |= census.hasOldDisks();
                    return Consent.formerDisksAway(session, census);
                });
        return away.thenApply(disks -> {
            if (!disks.isEmpty()) {
                progress.accept("No answer from " + Consent.names(session, disks)
                        + " with a disk of the lost ranges. A recovery gives up the items that only such a disk has");
            }
            Consent consent = inherited == null
                    ? new Consent(session, surveys, state.census, state.plan, disks)
                    : inherited.passedTo(session, surveys, disks);
            report.code = consent.code();
            return consent;
        });
    }

    private CompletableFuture<State> examine() {
        return watch(new SpanSet(List.of(Span.ALL)), session.loop.nanos()).thenApply(state -> {
            sawOldDisks = state.census.hasOldDisks();
            report.examined(state.census, state.plan, !session.held().isEmpty());
            report.damageLists.inherit(
                    state.census.cluster(), surveys.losses(), state.plan.lost().isEmpty());
            return state;
        });
    }

    /** Surveys until every key has had a leader, or those that have not are lost. */
    private CompletableFuture<State> watch(SpanSet leaderless, long beganNanos) {
        long askedNanos = session.loop.nanos();
        return surveys.take(new SpanSet()).thenCompose(census -> {
            learnLeaders(census);
            boolean last = askedNanos - beganNanos > census.most(Survey::getPatienceMs) * 1_000_000L;
            census.leaders().stream()
                    .map(Copy::getRange)
                    // A leader may yet give a vote to a learner that has just died, and so lose its majority.
                    .filter(range -> last
                            || range.getJoining() == 0
                            || census.answers().containsKey(Ids.nodeOf(range.getJoining())))
                    .forEach(range -> leaderless.remove(Wire.span(range)));
            if (leaderless.isEmpty()) {
                Plan plan = Plan.of(census, session.map, leaderless);
                // A range that has a leader and a sealed replica is founded anew too.
                return plan.lost().isEmpty()
                        ? completedFuture(new State(census, plan))
                        : plan(plan.lost(), session.loop.nanos());
            }
            return last
                    ? plan(leaderless, session.loop.nanos())
                    : session.sleep(POLL_NANOS).thenCompose(_ -> watch(leaderless, beganNanos));
        });
    }

    /** No plan is made without a server that has answered in this run, since it may have the best copy. */
    private CompletableFuture<State> plan(SpanSet lost, long beganNanos) {
        return surveys.take(lost).thenCompose(census -> {
            List<String> missing = surveys.missingFrom(census.everyone().values());
            if (!missing.isEmpty()) {
                return pause(beganNanos, String.join(", ", missing) + " answered earlier in this run, and no longer")
                        .thenCompose(_ -> plan(lost, beganNanos));
            }
            if (census.cluster() == 0) {
                throw new RecoveryException(
                        Failure.Code.UNAVAILABLE, "no server that answers has any data of a cluster");
            }
            learnLeaders(census);
            Plan plan = Plan.of(census, session.map, lost);
            return plan.lost().spans().equals(lost.spans())
                    ? completedFuture(new State(census, plan))
                    : plan(plan.lost(), session.loop.nanos());
        });
    }

    private void learnLeaders(Census census) {
        for (Copy leader : census.leaders()) {
            session.map.learn(RangeHint.newBuilder()
                    .setRange(leader.getRange())
                    .setLeader(leader.getNode())
                    .setTerm(leader.getLastTerm())
                    .build());
        }
    }

    private CompletableFuture<Void> audit(State state) {
        return state.plan.lost().isEmpty() && session.held().isEmpty()
                ? reconciler(state)
                        .audit()
                        .thenAccept(report::audited)
                        .thenCompose(_ -> new IndexRenewal(session).isUnfinished())
                        .thenAccept(report::foundUnfinished)
                : completedFuture(null);
    }

    private CompletableFuture<Void> repair(State state, Consent consent, String code) {
        if (state.plan.lost().isEmpty()) {
            return audit(state)
                    .thenRun(() -> {
                        if (report.needsRepair()) {
                            consent.requireCode(code);
                        }
                    })
                    .thenCompose(_ -> enroll())
                    .thenCompose(_ -> report.needsRepair()
                            ? takeOver(state.census).thenCompose(_ -> mend(state))
                            : completedFuture(null))
                    .thenCompose(_ -> awaitServing(session.loop.nanos()));
        }
        consent.requireCode(code);
        return fence(state, consent).thenCompose(fenced -> {
            progress.accept("Founding " + fenced.plan.revivals().size() + " ranges anew");
            Founder founder = new Founder(session, fenced.census);
            return founder.revive(fenced.plan, new Lending(session, fenced.plan, report, passBytes / 4))
                    .exceptionallyCompose(failure -> explain(failure, fenced, consent))
                    .thenCompose(_ -> enroll())
                    .thenCompose(_ -> mend(fenced))
                    .thenCompose(_ -> awaitServing(session.loop.nanos()));
        });
    }

    /** Gives a state that was surveyed with all of its plan's fences in place, so its copies no longer change. */
    private CompletableFuture<State> fence(State state, Consent consent) {
        Census census = state.census;
        if (census.everyone().size() == 1 && census.most(Survey::getMinReplicas) > 1) {
            throw new RecoveryException(
                    Failure.Code.UNAVAILABLE,
                    "only one server answers, and a range needs two to serve. Start another, with an empty folder");
        }
        Set<Long> stale =
                Sets.intersection(state.plan.givenUp(), census.answers().keySet());
        return session.each(Sets.difference(state.plan.givenUp(), stale), node -> requireOutOfReach(node, census))
                .thenCompose(_ -> {
                    consent.requireNoMore(census, state.plan);
                    progress.accept("Fencing the replicas of the lost ranges");
                    Fence.Builder fence = fenceFor(state);
                    return session.each(census.answers().entrySet(), answer -> {
                        RecoveryRequest.Builder request = RecoveryRequest.newBuilder()
                                .setFence(fence.setPreviousRun(answer.getValue().getRun()));
                        // One that is given up may set its folder aside before it has answered, and an empty one may
                        // stop for its build. The next census shows what has become of them.
                        return stale.contains(answer.getKey())
                                        || !census.joined().contains(answer.getKey())
                                ? session.offer(answer.getValue().getSelf(), request)
                                : session.ask(answer.getKey(), request);
                    });
                })
                .thenRun(() -> givenUp.fenced(census))
                .thenCompose(_ -> dismissReturned(census))
                .thenCompose(_ -> awaitReturn(session.loop.nanos()))
                .thenCompose(_ -> settle(state, consent));
    }

    /** Surveys again after a fence, and once more if it has had to wait for servers that may be cut off. */
    private CompletableFuture<State> settle(State fenced, Consent consent) {
        return plan(fenced.plan.lost(), session.loop.nanos()).thenCompose(next -> {
            requireNotOvertaken(fenced.census, next.census);
            sawOldDisks |= next.census.hasOldDisks();
            report.examined(next.census, next.plan, false);
            if (!stands(fenced, next)) {
                return fence(next, consent);
            }
            consent.requireNoMore(next.census, next.plan);
            long remainingNanos = givenUp.remainingNanos(next.census);
            if (remainingNanos > 0) {
                progress.accept("Waiting " + Math.ceilDiv(remainingNanos, Session.SECOND)
                        + " s, until servers that are only cut off have stopped");
                return session.sleep(remainingNanos).thenCompose(_ -> settle(fenced, consent));
            }
            givenUp.markStopped();
            return completedFuture(next);
        });
    }

    private boolean stands(State fenced, State next) {
        return next.plan.givenUp().isEmpty()
                && next.census.returned().isEmpty()
                && next.plan.lost().spans().equals(fenced.plan.lost().spans())
                // A fence for a disk that was given up may have reached its empty successor.
                && next.census.answers().keySet().stream().allMatch(node -> session.map.server(node) != null)
                && next.census.answers().values().stream()
                        .allMatch(answer -> answer.getRun() == session.run
                                && answer.getDisk().getVerdict() == DiskState.Verdict.CONFIRMED);
    }

    /** Keys that this run found lost may have new ranges by now. */
    private void requireNotOvertaken(Census before, Census after) {
        Set<Long> earlier =
                before.answers().values().stream().map(Survey::getRun).collect(toSet());
        if (after.answers().values().stream()
                .map(Survey::getRun)
                .anyMatch(run -> run > 0 && run != session.run && !earlier.contains(run))) {
            throw new RecoveryException(Failure.Code.UNAVAILABLE, "another recovery has taken over");
        }
    }

    /**
     * A fence that seals nothing. It lets this run hold ranges, and keeps an earlier one that is only suspended from
     * holding them again. Folders that are set aside now can be searched for missing items.
     */
    private CompletableFuture<Void> takeOver(Census first) {
        return surveys.take(new SpanSet()).thenCompose(census -> {
            requireNotOvertaken(first, census);
            return session.each(census.joined(), node -> {
                        RecoveryRequest.Builder request = RecoveryRequest.newBuilder();
                        request.getFenceBuilder()
                                .setPreviousRun(requireNonNull(census.answers().get(node))
                                        .getRun());
                        // If it fails, that server refuses the hold.
                        return session.ask(node, request).handle((_, _) -> true);
                    })
                    .thenCompose(_ -> dismissReturned(census))
                    .thenCompose(_ ->
                            census.returned().isEmpty() ? completedFuture(null) : awaitReturn(session.loop.nanos()));
        });
    }

    /** Has the servers that are back on disks given up before set them aside, since only then can they be used. */
    private CompletableFuture<Void> dismissReturned(Census census) {
        return session.each(
                census.returned().keySet(),
                node -> session.call(
                        node,
                        Message.newBuilder()
                                .setRecovery(RecoveryRequest.newBuilder()
                                        .setGivenUp(requireNonNull(session.map.server(node)))),
                        Session.SECOND));
    }

    private Fence.Builder fenceFor(State state) {
        state.plan.givenUp().forEach(givenUp::giveUp);
        // Empty servers cannot join by themselves while the control range is down.
        state.census
                .answers()
                .values()
                .forEach(answer -> session.map.learn(
                        answer.getSelf().toBuilder().setRevision(1).build()));
        return Fence.newBuilder()
                .setVersion(surveys.version())
                .setCluster(state.census.cluster())
                .setTimeMs(session.keptMillis(state.census.answers().keySet()))
                .addAllServers(session.map.servers())
                .addAllSpans(Lists.transform(state.plan.lost().spans(), Wire::of));
    }

    /** A server that others can reach may be serving, and it is only this process that is cut off from it. */
    private CompletableFuture<Void> requireOutOfReach(long node, Census census) {
        String address = requireNonNull(session.map.server(node)).getAddress();
        if (!census.silent().contains(address)) {
            return completedFuture(null);
        }
        List<Long> witnesses = Stream.of(
                        census.joined(), Sets.difference(census.answers().keySet(), census.joined()))
                .flatMap(nodes -> nodes.stream().limit(WITNESSES))
                .toList();
        return session.each(witnesses, witness -> {
            Message.Builder ping = census.joined().contains(witness)
                    ? Message.newBuilder().setRelayTo(node).setPing(Ping.getDefaultInstance())
                    : Message.newBuilder()
                            .setRecovery(RecoveryRequest.newBuilder().setReach(address));
            return session.call(witness, ping, Session.SECOND).thenAccept(reply -> {
                if (reply.hasPing() || reply.getRecoveryReply().getReached() == census.cluster()) {
                    throw new RecoveryException(
                            Failure.Code.UNAVAILABLE,
                            session.nameOf(node) + " answers "
                                    + requireNonNull(census.answers().get(witness))
                                            .getSelf()
                                            .getName()
                                    + " but not this machine. Run the recovery where every server can be reached");
                }
            });
        });
    }

    /**
     * A server whose disk was given up comes back empty, with its copies in a set-aside folder. One that waited for a
     * peer which was given up gets its verdict.
     */
    private CompletableFuture<Void> awaitReturn(long beganNanos) {
        return surveys.rollCall().thenCompose(answers -> {
            List<String> missing = surveys.missingFrom(answers.stream()
                    .filter(answer -> !isAboutToKnow(answer.getDisk()))
                    .toList());
            return missing.isEmpty()
                    ? completedFuture(null)
                    : pause(beganNanos, "no answer, or no verdict on the disk, from " + String.join(", ", missing))
                            .thenCompose(_ -> awaitReturn(beganNanos));
        });
    }

    private boolean isAboutToKnow(DiskState disk) {
        return disk.getVerdict() == DiskState.Verdict.WAITING
                && disk.getAwaitedList().stream()
                        .map(session.map::server)
                        .allMatch(peer -> peer == null || peer.getState() == Server.State.GONE);
    }

    private CompletableFuture<RecoveryReply> enroll() {
        return session.askLeader(
                Key.CONTROL,
                RecoveryRequest.newBuilder()
                        .setEnroll(RecoveryRequest.Enroll.newBuilder().addAllServers(session.map.servers())));
    }

    private CompletableFuture<Void> mend(State state) {
        return new Mending(
                        session,
                        reconciler(state),
                        report,
                        state.census.cluster(),
                        () -> takeOver(state.census),
                        progress)
                .run(!sawOldDisks && report.disagreements() == 0);
    }

    private Reconciler reconciler(State state) {
        long items = Stream.concat(
                        state.census.leaders().stream(),
                        state.plan.revivals().stream()
                                .flatMap(revival -> revival.copies().stream().limit(1)))
                .mapToLong(Copy::getItems)
                .sum();
        // Each item is counted at its home and on the ground.
        SpanSet behind = sawOldDisks ? new SpanSet(List.of(Span.ALL)) : session.revived();
        return new Reconciler(
                session,
                session.revived(),
                behind,
                report.damageLists.badBlocks(),
                report.damageLists::traced,
                items / 2,
                passBytes,
                progress);
    }

    private CompletableFuture<Void> awaitServing(long beganNanos) {
        Message.Builder request = Message.newBuilder()
                .setControl(ControlRequest.newBuilder()
                        .setStatus(StatusRequest.newBuilder().setWithoutRanges(true)));
        return session.askLeader(
                        Key.CONTROL,
                        RecoveryRequest.newBuilder().setEnroll(RecoveryRequest.Enroll.getDefaultInstance()))
                .thenCompose(control -> session.call(control.getRange().getLeader(), request, 5 * Session.SECOND))
                .thenCompose(reply -> {
                    ClusterStatus status = reply.getControlReply().getStatus();
                    if (status.getCurrent() && status.getServing()) {
                        return completedFuture(null);
                    }
                    String problem = status.getProblemsCount() == 0
                            ? reply.getFailure().getMessage()
                            : status.getProblems(0).getWhat();
                    return pause(beganNanos, "the cluster does not serve yet: " + problem)
                            .thenCompose(_ -> awaitServing(beganNanos));
                });
    }

    /** Before the next attempt, unless the attempts have gone on for too long. */
    private CompletableFuture<Void> pause(long beganNanos, String complaint) {
        if (session.loop.nanos() - beganNanos > PATIENCE_NANOS) {
            throw new RecoveryException(Failure.Code.UNAVAILABLE, complaint);
        }
        return session.sleep(POLL_NANOS);
    }
}
