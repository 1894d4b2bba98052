package dev.meander.server.cluster;

import dev.meander.placement.Traffic;
import dev.meander.protocol.Clocks;
import dev.meander.protocol.RangeKind;
import dev.meander.server.base.ClusterTime;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import dev.meander.wire.Report;
import dev.meander.wire.ReportOrBuilder;
import dev.meander.wire.ReportReply;
import dev.meander.wire.Server;
import dev.meander.wire.TimeBounds;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells the control range's leader that this server lives, and how the ranges that it leads are doing. */
final class Reporter {
    /** Against the mean server's work. Only a surge needs prompt reports, and few servers can have one at a time. */
    private static final double BUSY = 2;

    private static final double IDLE_MICROS = 1000;

    private final Host host;
    private final ControlRoute route;
    private final Stalls stalls;
    private final AccessFollower access;
    private final Consumer<Report.Builder> history;
    /** By range id: what the leader of this epoch is known to have. */
    private Map<Long, RangeHint> told = Map.of();

    private long epoch;
    private Set<Long> toldSources = Set.of();
    private boolean waiting;
    private long dueNanos;
    private long lookNanos;
    private long mutedNanos;
    private double meanWork;
    private long mapPosition;
    private long answeredNanos;
    private int serversUp;

    /** What this server's wall clock showed when the last answer was given. */
    private @Nullable TimeBounds reading;

    /** Likewise its copy of the cluster time, if it had any. */
    private @Nullable TimeBounds kept;

    Reporter(Host host, ControlRoute route, Stalls stalls, AccessFollower access, Consumer<Report.Builder> history) {
        this.access = access;
        this.history = history;
        this.stalls = stalls;
        this.host = host;
        this.route = route;
    }

    /** As the control range last told it, or 0 while out of touch. */
    int serversUp() {
        return host.loop().nanos() - answeredNanos < Timing.silence(host.map()) ? serversUp : 0;
    }

    /** Microseconds a second on the ranges that the server leads. */
    static double work(ReportOrBuilder report) {
        return report.getLoadsList().stream()
                .mapToDouble(load -> Traffic.of(load).replicaWork())
                .sum();
    }

    void tick() {
        if (host.diskHangs()) {
            // It is then down for the control range, of any release: a problem in the status, and soon repaired.
            return;
        }
        long now = host.loop().nanos();
        boolean look = now >= Math.min(lookNanos, dueNanos);
        if (waiting || now < mutedNanos || (!look && mapPosition == host.map().position())) {
            return;
        }
        mapPosition = host.map().position();
        Report.Builder report = Report.newBuilder()
                .setServer(host.self())
                .setHardware(host.hardware())
                .setBusy((float) host.busy())
                .setStalled((float) stalls.share())
                .setFull(!host.hasRoom())
                .setTight(!host.hasRoomToSpare())
                .setDisk(host.diskState());
        Map<Long, RangeHint> led = new HashMap<>();
        history.accept(report);
        Set<Long> sources = Set.copyOf(report.getHistorySourcesList());
        // A drain, and the status, must hear of it before the move ends.
        boolean news = sources.stream()
                .anyMatch(node -> toldSources.isEmpty() || (!toldSources.contains(node) && isDraining(node)));
        for (Host.LocalRange local : host.ranges()) {
            if (local.leading()) {
                long id = local.hint().getRange().getId();
                led.put(id, local.hint());
                report.addLoads(local.load().toBuilder().setRange(id));
                if (!local.hint().equals(told.get(id))) {
                    report.addRanges(local.hint());
                    // The planner waits for the end of a move, not for its steps.
                    news |= local.hint().getRange().getJoining() == 0;
                }
            } else if (local.caretaking()) {
                report.addCaretaken(local.hint().getRange().getId());
            } else if (local.lacksMajority()) {
                report.addLeaderless(local.hint().getRange().getId());
            }
        }
        boolean send = news || now >= dueNanos || (look && work(report) > BUSY * meanWork + IDLE_MICROS);
        if (look || send) {
            lookNanos = now + Timing.REPORT;
        }
        if (send) {
            waiting = true;
            toldSources = sources;
            host.addBrokenLinks(report.setSetup(host.setup()).setCatchingUp(!host.hasCaughtUp()));
            route.describe(report.setWritableNanos(host.writableNanos()));
            access.describe(report);
            host.addFigures(report);
            report.addAllLags(host.clusterTime().lags.all());
            if (reading != null) {
                report.setTime(reading).setTimeEpoch(epoch);
            }
            if (kept != null) {
                report.setKeptTime(kept).setTrustsKeptTime(host.clusterTime().isCurrent());
            }
            long wallMillis = host.loop().wallMicros() / 1000;
            dueNanos = now + Timing.report(host.map());
            route.call(
                    ControlRequest.newBuilder().setReport(report).build(),
                    reply -> answered(reply, led, now, wallMillis));
        }
    }

    private boolean isDraining(long node) {
        Server server = host.map().server(node);
        return server != null && server.getState() == Server.State.DRAINING;
    }

    private void answered(Message message, Map<Long, RangeHint> led, long sentNanos, long sentMillis) {

        waiting = false;
        ReportReply reply = message.getControlReply().getReport();
        host.setImporting(reply.getImporting());
        if (message.hasFailure()) {
            // Or the whole cluster would call on the control range at every tick of its election.
            mutedNanos = host.loop().nanos() + Timing.report(host.map()) - Timing.REPORT;
            return;
        }
        answeredNanos = host.loop().nanos();
        mutedNanos = answeredNanos + Timing.rest(host.map(), answeredNanos - sentNanos);
        learnTime(reply.getTime(), sentNanos, sentMillis);
        reply.getLagsList().forEach(host.clusterTime().lags::add);
        if (reply.getTime().getEarliestMs() != 0
                && host.clusterTime().isCurrent()
                && led.values().stream().noneMatch(hint -> RangeKind.of(hint.getRange()) == RangeKind.CONTROL)) {
            host.clusterTime().checked();
        }
        serversUp = reply.getServersUp();
        meanWork = reply.getMeanWork();
        host.setCores(reply.getCores());
        host.learn(reply.getWritable());
        access.heard(reply);
        host.holdHistory(reply.getReaderTimesList());
        if (reply.hasServer()) {
            host.map().learn(reply.getServer());
        }
        if (reply.getEpoch() == epoch) {
            told = led;
        } else {
            epoch = reply.getEpoch();
            told = Map.of();
            dueNanos = 0;
        }
    }

    /** The answer was given at some instant of the round trip, however long either way took. */
    private void learnTime(TimeBounds told, long sentNanos, long sentMillis) {
        long nowMillis = host.loop().wallMicros() / 1000;
        reading = told.toBuilder()
                .setEarliestMs(Math.min(sentMillis, nowMillis))
                .setLatestMs(Math.max(sentMillis, nowMillis) + 1)
                .build();
        ClusterTime time = host.clusterTime();
        // The leader carries readings forward by its own clock. Following that much would give the time this clock's
        // rate.
        long slack = (long) (3 * Timing.report(host.map()) * (Clocks.DRIFT - 1)) / Timing.MILLI;
        // A copy that a reboot or a pause has left behind is not reported, if the leader has a better one.
        if (!time.isCurrent()) {
            time.learn(told, sentNanos, slack);
        }
        long own = time.millis();
        kept = own == 0
                ? null
                : told.toBuilder()
                        .setEarliestMs(own - (host.loop().nanos() - sentNanos) / Timing.MILLI)
                        .setLatestMs(own + 1)
                        .build();
        time.learn(told, sentNanos, slack);
    }
}
