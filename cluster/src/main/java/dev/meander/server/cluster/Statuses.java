package dev.meander.server.cluster;

import static dev.meander.server.cluster.Replies.answered;
import static dev.meander.server.cluster.Replies.failed;

import com.google.common.collect.Multiset;
import dev.meander.placement.ClusterState.ServerState;
import dev.meander.placement.Policy;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlReply;
import dev.meander.wire.DiskState;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Report;
import dev.meander.wire.StatusRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Answers status requests on the control range's leader. One report, drawn up in slices, serves all who ask. */
final class Statuses {
    /** Fifty times what a status costs for each range, so that polling takes a small part of the loop. */
    private static final long REUSE_NANOS_PER_RANGE = 50_000;

    private static final int RANGES_PER_SLICE = 700;
    private static final int MAX_WAITING = 1024;

    private final Host host;
    private final Roster roster;
    private final RangeTracker rangeTracker;
    private final ActivitySurvey activity;
    private final Footprints footprints = new Footprints();
    private final BooleanSupplier settled;
    private final List<Runnable> waiting = new ArrayList<>();
    private ClusterStatus status = ClusterStatus.getDefaultInstance();
    private long expiresNanos;
    /** When the oldest of the reports came by which {@link #status} shows servers as up. */
    private long heardNanos;

    Statuses(Host host, Roster roster, RangeTracker rangeTracker, BooleanSupplier settled) {
        this.activity = new ActivitySurvey(host.loop().nanos());
        this.host = host;
        this.roster = roster;
        this.rangeTracker = rangeTracker;
        this.settled = settled;
    }

    void heard(Report report) {
        activity.heard(report, host.loop().nanos());
        footprints.heard(report);
    }

    void answer(StatusRequest request, Consumer<Message> reply) {
        Runnable send = () -> reply.accept(answered(ControlReply.newBuilder()
                .setStatus(StatusReport.trim(status, request).toBuilder()
                        .setHeardWithinMs((int) ((host.loop().nanos() - heardNanos) / Timing.MILLI)))));
        if (host.loop().nanos() < expiresNanos) {
            send.run();
        } else if (waiting.size() >= MAX_WAITING) {
            reply.accept(failed(Failure.Code.OVERLOADED, "too many requests are waiting for a status"));
        } else {
            waiting.add(send);
            if (waiting.size() == 1) {
                drawUp();
            }
        }
    }

    private void drawUp() {
        Policy policy = host.config().settings().placement();
        List<ServerState> servers = roster.states();
        long quietMillis = servers.stream()
                .filter(ServerState::up)
                .mapToLong(ServerState::silentMillis)
                .max()
                .orElse(0);
        heardNanos = host.loop().nanos() - quietMillis * Timing.MILLI;
        boolean planned = settled.getAsBoolean();
        StatusReport report = new StatusReport(policy, servers);
        List<Roster.Heard> heard = roster.lastHeard();
        Problems problems = new Problems(policy, servers, roster.detours(), roster.unconfirmed());
        Multiset<Long> quarantined = roster.rangesIn(DiskState::getQuarantinedList);
        Multiset<Long> sealed = roster.rangesIn(DiskState::getSealedList);
        long silenceNanos = Timing.silence(host.map());
        rangeTracker.view(view -> Slices.each(
                host.loop(),
                view.ranges(),
                RANGES_PER_SLICE,
                range -> report.add(
                        range,
                        problems.inspect(
                                range,
                                quarantined.count(range.range().getId()),
                                sealed.contains(range.range().getId()),
                                view.caretaken().contains(range.range().getId()),
                                view.divided().contains(range.range().getId()),
                                silenceNanos)),
                () -> {
                    report.addSetups(heard, host.version().current());
                    publish(report.current(problems, view, planned, silenceNanos, roster::isHistorySource));
                }));
    }

    private void publish(ClusterStatus fresh) {
        ClusterStatus.Builder whole = fresh.toBuilder().addAllNotices(AccessKeeper.notices(host));
        activity.describe(whole, host.loop().nanos(), Timing.report(host.map()));
        footprints.describe(whole);
        status = NamedReaders.describe(host, whole).build();
        expiresNanos = host.loop().nanos() + fresh.getRangeCount() * REUSE_NANOS_PER_RANGE;
        List<Runnable> answers = List.copyOf(waiting);
        waiting.clear();
        answers.forEach(Runnable::run);
    }
}
