package dev.meander.server.cluster;

import dev.meander.protocol.AccessGrants;
import dev.meander.wire.AccessTable;
import dev.meander.wire.Report;
import dev.meander.wire.ReportReply;
import java.util.Objects;

/** Renews this server's copy of the grants whenever the answer to a report names another table. */
final class AccessFollower {
    private final AccessGrants grants;
    private final ControlRoute route;
    private boolean asking;

    AccessFollower(AccessGrants grants, ControlRoute route) {
        this.grants = grants;
        this.route = route;
    }

    void describe(Report.Builder report) {
        Long id = grants.id();
        if (id != null) {
            report.setAccessId(id);
        }
    }

    void heard(ReportReply reply) {
        Long id = grants.id();
        if (id == null && reply.getAccessId() == 0) {
            // There has never been a grant. A leader of 0.4.0 says the same, and could not be asked.
            grants.learn(AccessTable.getDefaultInstance());
        } else if (!asking && !Objects.equals(id, reply.getAccessId())) {
            asking = true;
            route.call(grants.renewal(), answer -> {
                asking = false;
                grants.learn(answer.getControlReply().getAccess());
            });
        }
    }
}
