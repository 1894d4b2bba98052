package dev.meander.server.cluster;

import static dev.meander.server.cluster.Replies.answered;
import static dev.meander.server.cluster.Replies.failed;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.placement.Forecast;
import dev.meander.placement.Policy;
import dev.meander.protocol.Versions;
import dev.meander.server.base.ClusterVersion;
import dev.meander.server.range.history.Lineage;
import dev.meander.wire.Command;
import dev.meander.wire.ControlReply;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.DrainReply;
import dev.meander.wire.DrainRequest;
import dev.meander.wire.ExpectedImport;
import dev.meander.wire.Failure;
import dev.meander.wire.JoinReply;
import dev.meander.wire.LayoutReply;
import dev.meander.wire.LayoutRequest;
import dev.meander.wire.Message;
import dev.meander.wire.OrderBatch;
import dev.meander.wire.Report;
import dev.meander.wire.ReportReply;
import dev.meander.wire.Server;
import dev.meander.wire.Setup;
import dev.meander.wire.Timeline;
import dev.meander.wire.TimelineReply;
import dev.meander.wire.WireKey;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One spell as the leader of the control range. */
final class Controller {
    /** A newcomer that knew only the control range's servers would fetch its whole map from them. */
    private static final int INTRODUCTIONS = 30;

    /** Between newcomers, each of which then reports, calls on its peers and fetches the map. */
    private static final long JOIN_NANOS = 3 * Timing.MILLI;

    private static final int MAX_SAMPLE = 200_000;

    private final Host host;
    private final Policy policy;
    private final long epoch;
    private final Roster roster;
    private final RangeTracker rangeTracker;
    private final Planning planning;
    private final Statuses statuses;
    private final ClockSurvey clocks;
    private final WritableSurvey writable;
    private final Upgrade upgrade;
    private final AccessKeeper access;
    private final NamedReaders readers;
    private long queueEndNanos;
    private boolean loggingImport;
    /** Of the timelines that it makes: the first one's random rise. */
    private long maker;

    Controller(Host host, Consumer<OrderBatch> executeHere) {
        this.host = host;
        policy = host.config().settings().placement();
        epoch = host.loop().random().nextLong();
        roster = new Roster(host);
        clocks = new ClockSurvey(host);
        writable = new WritableSurvey(host);
        upgrade = new Upgrade(host, roster, this::isDrained);
        access = new AccessKeeper(host, roster);
        readers = new NamedReaders(host);
        rangeTracker = new RangeTracker(host, policy);
        planning = new Planning(host, policy, roster, rangeTracker, executeHere);
        statuses = new Statuses(host, roster, rangeTracker, planning::settled);
    }

    void tick() {
        roster.refresh();
        writable.tick();
        access.tick();
        readers.tick();
        MirrorKeeper.raiseClock(host);
        planning.tick();
    }

    /** Replies once, at once or later. */
    void answer(ControlRequest request, Consumer<Message> reply) {
        switch (request.getBodyCase()) {
            case JOIN ->
                reply.accept(
                        join(request.getJoin().getServer(), request.getJoin().getSetup()));
            case REPORT -> reply.accept(report(request.getReport()));
            case STATUS -> statuses.answer(request.getStatus(), reply);
            case DRAIN -> drain(request.getDrain(), reply);
            case UPGRADE -> reply.accept(upgrade.answer());
            case ACCESS -> access.answer(request.getAccess(), reply);
            case READER -> readers.answer(request.getReader(), reply);
            case MIRROR -> MirrorKeeper.answer(host, request.getMirror(), reply);
            case LAYOUT -> layout(request.getLayout(), reply);
            case TIMELINE -> timelines(request.getTimeline(), reply);
            case ORDERS, BODY_NOT_SET ->
                reply.accept(failed(Failure.Code.INVALID, "not a request that the control range knows"));
        }
    }

    private Message join(Server server, Setup setup) {
        if (server.getId() == 0
                || server.getName().isEmpty()
                || server.getAddress().isEmpty()) {
            return failed(Failure.Code.INVALID, "a server needs an id, a name and an address to join");
        }
        Versions known = new Versions(setup.getOldest(), setup.getNewest());
        String unfit =
                ClusterVersion.whyUnfit(known, "the cluster", host.version().current());
        if (unfit != null) {
            return failed(Failure.Code.INVALID, unfit);
        }
        JoinReply.Builder reply =
                JoinReply.newBuilder().setCluster(host.cluster()).setServersUp(roster.up());
        Server listed = roster.get(server.getId());
        if (listed != null) {
            reply.setEnrolled(true)
                    .setMap(ControlRoute.directions(host.map())
                            .addServers(listed)
                            .addAllServers(roster.some(INTRODUCTIONS)));
        } else if (!roster.admit(server.toBuilder().setRevision(0).build())) {
            if (!roster.hasHeardFrom(server.getName())) {
                return failed(Failure.Code.UNAVAILABLE, "not yet sure that the last " + server.getName() + " is gone");
            }
            return failed(
                    Failure.Code.CONFLICT,
                    "a running server is already named " + server.getName() + "; stop it, or use another name");
        } else {
            long now = host.loop().nanos();
            queueEndNanos = Math.clamp(queueEndNanos + JOIN_NANOS, now, now + Timing.SILENCE);
            reply.setWaitMs((int) ((queueEndNanos - now) / Timing.MILLI));
        }
        return answered(ControlReply.newBuilder().setJoin(reply));
    }

    private Message report(Report report) {
        if (roster.isUpElsewhere(report.getServer())) {
            return failed(Failure.Code.CONFLICT, report.getServer().getName() + " runs at another address");
        }
        roster.heard(report);
        writable.heard(report);
        statuses.heard(report);
        access.heard(report);
        report.getLagsList().forEach(host.clusterTime().lags::add);
        boolean timed = report.hasTime() && report.getTimeEpoch() == epoch;
        upgrade.heard(report, timed);
        if (timed) {
            clocks.heard(report);
        }
        ReportReply.Builder reply = ReportReply.newBuilder()
                .setTime(clocks.answer())
                .addAllLags(host.clusterTime().lags.all())
                .setEpoch(epoch)
                .setAccessId(host.accessTable().getId())
                .setWritable(writable.answer())
                .addAllReaderTimes(readers.times())
                .setImporting(planning.importing())
                .setCores((float) roster.cores(report.getHardware()))
                .setMeanWork((float) roster.meanWork())
                .setServersUp(Math.max(1, roster.up()));
        Server listed = roster.get(report.getServer().getId());
        if (listed != null) {
            reply.setServer(listed);
        }
        rangeTracker.record(report, planning.importing());
        return answered(ControlReply.newBuilder().setReport(reply));
    }

    /** Always logged, since a deposed leader may lack the latest. */
    private void timelines(Timeline wanted, Consumer<Message> reply) {
        long rise = host.loop().random().nextLong(1, Lineage.MAX_RISE);
        maker = maker == 0 ? rise : maker;
        host.propose(
                Command.newBuilder().setTimeline(wanted.toBuilder().setId(rise).setMaker(maker)),
                applied -> reply.accept(
                        applied
                                ? answered(ControlReply.newBuilder()
                                        .setTimelines(TimelineReply.newBuilder().addAllTimelines(host.timelines())))
                                : failed(Failure.Code.UNAVAILABLE, "the control range is changing its leader")));
    }

    /** Answers once the wanted state is committed, and no other is on its way. */
    private void drain(DrainRequest request, Consumer<Message> reply) {
        roster.refresh();
        Server server = roster.named(request.getName());
        if (server == null) {
            reply.accept(failed(Failure.Code.INVALID, "no server is named " + request.getName()));
            return;
        }
        Message unlogged = failed(Failure.Code.UNAVAILABLE, "the control range is changing its leader");
        Consumer<Boolean> again = applied -> {
            if (applied) {
                drain(request, reply);
            } else {
                reply.accept(unlogged);
            }
        };
        if (roster.awaitChange(server, again)) {
            return;
        }
        Server.State wanted = request.getCancel() ? Server.State.ACTIVE : Server.State.DRAINING;
        if (server.getState() == wanted) {
            reply.accept(answered(ControlReply.newBuilder()
                    .setDrain(DrainReply.newBuilder()
                            .setReplicasLeft(replicasOn(server))
                            .setRevision(server.getRevision())
                            .setDone(request.getCancel() || isDrained(server)))));
            return;
        }
        Message refusal = refusal(request, server);
        if (refusal != null) {
            reply.accept(refusal);
            return;
        }
        roster.propose(server.toBuilder().setState(wanted));
        if (!roster.awaitChange(server, again)) {
            reply.accept(unlogged);
        }
    }

    private @Nullable Message refusal(DrainRequest request, Server server) {
        if (request.getRevision() != 0 && request.getRevision() != server.getRevision()) {
            return failed(
                    Failure.Code.CONFLICT,
                    "the drain of " + server.getName() + " has been cancelled, or the server has changed meanwhile");
        }
        long others = roster.activeBesides(server);
        if (!request.getCancel() && others < policy.minReplicas()) {
            return failed(
                    Failure.Code.CONFLICT,
                    "draining " + server.getName() + " would leave " + others + " servers, and each range needs "
                            + policy.minReplicas() + "; add a server first");
        }
        return null;
    }

    private boolean isDrained(Server server) {
        return server.getState() == Server.State.DRAINING
                && replicasOn(server) == 0
                && !roster.isHistorySource(server)
                // Just after the change, a move towards the server may be ordered and not show yet.
                && host.loop().nanos() - roster.changedNanos() > Timing.SECOND;
    }

    /** A gap in the map counts as one more, since the range there may be on the server. */
    private int replicasOn(Server server) {
        return host.map().replicaCounts().on(server.getId()) + (host.map().coversUpTo(Key.END) ? 0 : 1);
    }

    /**
     * A new import is answered once it is in the log, so that the next leader knows of it. Its sample is large, and a
     * slow leader is sent it again and again, so it is logged only once.
     */
    private void layout(LayoutRequest request, Consumer<Message> reply) {
        Message refusal = refusal(request);
        if (refusal != null) {
            reply.accept(refusal);
            return;
        }
        if (loggingImport) {
            reply.accept(failed(Failure.Code.UNAVAILABLE, "the control range is still logging a layout"));
            return;
        }
        ExpectedImport.Builder expected =
                ExpectedImport.newBuilder().setItems(request.getItems()).setBytes(request.getBytes());
        planning.heldItems().ifPresent(expected::setItemsBefore);
        request.getSampleList().stream().mapToLong(WireKey::getCell).sorted().forEach(expected::addCells);
        if (expected.getCellsCount() == 0
                || !Forecast.isWorthPlanning(request.getItems(), request.getBytes(), policy)
                || isExpected(expected)) {
            reply.accept(laidOut());
            return;
        }
        loggingImport = true;
        host.propose(
                Command.newBuilder()
                        .setExpect(expected.setId(host.loop().random().nextLong(1, Long.MAX_VALUE))),
                applied -> {
                    loggingImport = false;
                    reply.accept(
                            applied
                                    ? laidOut()
                                    : failed(Failure.Code.UNAVAILABLE, "the control range is changing its leader"));
                });
    }

    private boolean isExpected(ExpectedImport.Builder asked) {
        ExpectedImport logged = host.expectedImport();
        return logged.getItems() == asked.getItems()
                && logged.getBytes() == asked.getBytes()
                && logged.getCellsList().equals(asked.getCellsList());
    }

    private static @Nullable Message refusal(LayoutRequest request) {
        if (request.getSampleCount() > MAX_SAMPLE) {
            return failed(Failure.Code.TOO_LARGE, "a layout's sample holds at most " + MAX_SAMPLE + " keys");
        }
        if (request.getSampleList().stream().anyMatch(key -> !Span.GROUND.contains(new Key(key.getCell(), 0)))) {
            return failed(Failure.Code.INVALID, "a layout's sample holds only ground keys");
        }
        if (request.getItems() < 0 || request.getBytes() < 0) {
            return failed(Failure.Code.INVALID, "a layout's items and bytes are not negative");
        }
        return null;
    }

    private Message laidOut() {
        return answered(
                ControlReply.newBuilder().setLayout(LayoutReply.newBuilder().setDone(planning.laidOut())));
    }
}
