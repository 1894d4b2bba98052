package dev.meander.server.cluster;

import dev.meander.wire.ControlRequest;
import dev.meander.wire.Message;
import dev.meander.wire.RangeHint;
import dev.meander.wire.Report;
import dev.meander.wire.ReportReply;
import java.util.HashMap;
import java.util.Map;

/** Tells the control range's leader that this server lives, and how the ranges that it leads are doing. */
final class Reporter {
    private final Host host;
    private final ControlRoute route;
    /** By range id: what the leader of this epoch is known to have. */
    private Map<Long, RangeHint> told = Map.of();

    private long epoch;
    private boolean waiting;
    private long dueNanos;
    private long mapPosition;
    private long answeredNanos;
    private int serversUp;

    Reporter(Host host, ControlRoute route) {
        this.host = host;
        this.route = route;
    }

    /** As the control range last told it, or 0 while out of touch. */
    int serversUp() {
        return host.loop().nanos() - answeredNanos < Timing.SILENCE ? serversUp : 0;
    }

    void tick() {
        boolean due = host.loop().nanos() >= dueNanos;
        if (waiting || (!due && mapPosition == host.map().position())) {
            return;
        }
        mapPosition = host.map().position();
        Report.Builder report = Report.newBuilder()
                .setServer(host.self())
                .setFull(!host.hasRoom())
                .setUnconfirmed(!host.confirmed());
        Map<Long, RangeHint> led = new HashMap<>();
        for (Host.LocalRange local : host.ranges()) {
            if (local.leading()) {
                long id = local.hint().getRange().getId();
                led.put(id, local.hint());
                report.addLoads(local.load().toBuilder().setRange(id));
                if (!local.hint().equals(told.get(id))) {
                    report.addRanges(local.hint());
                }
            }
        }
        if (due || report.getRangesCount() > 0) {
            waiting = true;
            dueNanos = host.loop().nanos() + Timing.REPORT;
            route.call(ControlRequest.newBuilder().setReport(report).build(), reply -> answered(reply, led));
        }
    }

    private void answered(Message message, Map<Long, RangeHint> led) {
        waiting = false;
        ReportReply reply = message.getControlReply().getReport();
        host.setImporting(reply.getImporting());
        if (message.hasFailure()) {
            return;
        }
        answeredNanos = host.loop().nanos();
        serversUp = reply.getServersUp();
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
}
