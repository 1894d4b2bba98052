package dev.meander.server.cluster;

import dev.meander.protocol.AccessGrants;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Report;
import dev.meander.wire.ReportReply;
import java.util.Objects;

/** Renews this server's copy of the grants whenever the answer to a report names another table, and from its peers while no answers come. */
final class AccessFollower {
    private final AccessGrants grants;
    private final ControlRoute route;
    private final Host host;
    private final Gossip gossip;
    private boolean asking;
    private long compareNanos;

    AccessFollower(Host host, AccessGrants grants, ControlRoute route, Gossip gossip) {
        this.host = host;
        this.gossip = gossip;
        this.grants = grants;
        this.route = route;
        grants.startAt(host.savedGrantsRevision());
    }

    void describe(Report.Builder report) {
        Long id = grants.id();
        if (id != null) {
            report.setAccessId(id);
        }
    }

    void tick() {
        host.saveGrantsRevision(grants.revision());
        grants.report(
                host.loop(),
                (request, then) -> route.call(
                        request, answer -> then.accept(answer.getControlReply().getAccess())));
        if (host.loop().nanos() >= compareNanos) {
            putOffComparing();
            grants.compareWith(gossip.peers(), host.calls(), Timing.SILENCE);
        }
    }

    private void putOffComparing() {
        compareNanos = host.loop().nanos() + AccessGrants.COMPARISON.toNanos();
    }

    void heard(ReportReply reply) {
        Long id = grants.id();
        if (id == null && reply.getAccessId() == 0) {
            // There has never been a grant.
            grants.learn(AccessTable.getDefaultInstance());
        } else if (Objects.equals(id, reply.getAccessId())) {
            putOffComparing();
        } else if (!asking) {
            asking = true;
            ControlRequest renewal = grants.renewal();
            route.call(renewal, answer -> {
                asking = false;
                grants.learn(renewal, answer.getControlReply().getAccess());
            });
        }
    }
}
