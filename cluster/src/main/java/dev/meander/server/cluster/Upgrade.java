package dev.meander.server.cluster;

import static dev.meander.server.cluster.Replies.answered;
import static dev.meander.server.cluster.Replies.failed;

import dev.meander.wire.ControlReply;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import dev.meander.wire.UpgradeReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Raises the cluster version, on the control range's leader. The operator repeats the request until it is done. */
final class Upgrade {
    private final Host host;
    private final Roster roster;
    private final Predicate<Server> drained;

    /** When the present run of requests began, and when it counts as given up. */
    private long askedNanos;

    private long lapsesNanos;

    /** By node: its last report was made after this instant, since it names the answer that was given then. */
    private final Map<Long, Long> madeAfterNanos = new HashMap<>();

    Upgrade(Host host, Roster roster, Predicate<Server> drained) {
        this.drained = drained;
        this.host = host;
        this.roster = roster;
    }

    /** {@code ofThisLeader}: whether the report's last answer was this leader's. */
    void heard(Report report, boolean ofThisLeader) {
        madeAfterNanos.put(
                report.getServer().getId(), ofThisLeader ? report.getTime().getLeaderNanos() : Long.MIN_VALUE);
    }

    Message answer() {
        // A server may have joined since the last tick.
        roster.refresh();
        long now = host.loop().nanos();
        long silence = Timing.silence(host.map());
        askedNanos = now < lapsesNanos ? askedNanos : now;
        lapsesNanos = now + silence;
        // One that is drained and switched off holds nothing. If it returns with an old release, it stops.
        List<Roster.Heard> servers = roster.lastHeard().stream()
                .filter(heard -> !(roster.isSilent(heard.server()) && drained.test(heard.server())))
                .toList();
        // A report that was made earlier, whenever it came, may be from a process that one of an older release has
        // replaced.
        List<String> unheard = names(
                servers, server -> madeAfterNanos.getOrDefault(server.server().getId(), Long.MIN_VALUE) <= askedNanos);
        if (!unheard.isEmpty()) {
            return now - askedNanos < silence + Timing.report(host.map())
                    ? progress(false)
                    : refusal("it is not known what release these servers run: " + Problems.some(unheard)
                            + ". Start them, or drain them");
        }
        int current = host.version().current();
        int common = servers.stream()
                .mapToInt(server -> server.setup().getNewest())
                .min()
                .orElse(current);
        if (common > current) {
            var _ = host.takeUp(common);
        } else if (servers.stream().anyMatch(server -> server.setup().getNewest() > current)) {
            return refusal("these servers have no cluster version after " + common + ": "
                    + Problems.some(names(servers, server -> server.setup().getNewest() == common))
                    + ". Start them with the new release first");
        }
        boolean done = servers.stream()
                .allMatch(server -> server.setup().getSaved() >= host.version().current());
        if (done) {
            lapsesNanos = 0;
        } else if (now - askedNanos > silence + Timing.report(host.map())) {
            // So that a server which stops now is named, and not waited for without end.
            askedNanos = now;
        }
        return progress(done);
    }

    private Message refusal(String why) {
        lapsesNanos = 0;
        return failed(Failure.Code.CONFLICT, why);
    }

    private Message progress(boolean done) {
        return answered(ControlReply.newBuilder()
                .setUpgrade(UpgradeReply.newBuilder()
                        .setVersion(host.version().current())
                        .setDone(done)));
    }

    private static List<String> names(List<Roster.Heard> servers, Predicate<Roster.Heard> which) {
        return servers.stream()
                .filter(which)
                .map(server -> server.server().getName())
                .sorted()
                .toList();
    }
}
