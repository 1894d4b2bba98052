package dev.meander.server.cluster;

import static dev.meander.server.cluster.Replies.answered;
import static dev.meander.server.cluster.Replies.failed;
import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Protocol;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessReply;
import dev.meander.wire.AccessRequest;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ClusterStatus.Problem;
import dev.meander.wire.Command;
import dev.meander.wire.ControlReply;
import dev.meander.wire.Failure;
import dev.meander.wire.GrantUse;
import dev.meander.wire.Message;
import dev.meander.wire.Report;
import dev.meander.wire.Server;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Gives out and replaces the table of grants, on the control range's leader. */
final class AccessKeeper {
    private static final int NOTICE_SHARE = 3;

    private final Host host;
    private final Roster roster;
    private final GrantLedger ledger = new GrantLedger();

    /** By node: the id of the table that it enforces. One that has none admits no grant. */
    private final Map<Long, Long> reported = new HashMap<>();

    private boolean ending;

    AccessKeeper(Host host, Roster roster) {
        this.host = host;
        this.roster = roster;
    }

    void heard(Report report) {
        reported.compute(report.getServer().getId(), (_, _) -> report.hasAccessId() ? report.getAccessId() : null);
    }

    /**
     * Ends the grants whose time has passed, as a revocation would. It goes by the wall clock: the cluster's own time stands
     * still while no server runs, and so would give restored disks their grants back for all that those had left.
     */
    void tick() {
        AccessTable table = host.accessTable();
        long now = seconds(host);
        Predicate<AccessGrant> over = grant -> grant.getEndsS() != 0 && grant.getEndsS() <= now;
        if (!ending && table.getGrantsList().stream().anyMatch(over)) {
            AccessTable.Builder next = table.toBuilder()
                    .setId(host.loop().random().nextLong() | 1)
                    .setReplaces(table.getId())
                    .setRevision(revision(1))
                    .clearGrants();
            for (AccessGrant grant : table.getGrantsList()) {
                var _ = over.test(grant) ? next.addEnded(grant) : next.addGrants(grant);
            }
            ending = true;
            host.propose(Command.newBuilder().setAccess(next), _ -> ending = false);
        }
    }

    /** It names no grant, since grants can read the status. */
    static List<Problem> notices(Host host) {
        long now = seconds(host);
        long due = AccessGrants.all(host.accessTable()).stream()
                .filter(grant -> grant.getEndsS() != 0 && grant.getEndsS() - now <= grant.getTermS() / NOTICE_SHARE)
                .count();
        return due == 0
                ? List.of()
                : List.of(Problems.problem(
                        "Grants that have ended, or are in the last third of their time: " + due + ".",
                        "`meander credentials grants` shows which. Renew or revoke them."));
    }

    private static long seconds(Host host) {
        return host.loop().wallMicros() / 1_000_000;
    }

    void answer(AccessRequest request, Consumer<Message> reply) {
        Consumer<Boolean> give = leading -> reply.accept(
                leading
                        ? answered(ControlReply.newBuilder().setAccess(table(request)))
                        : failed(Failure.Code.UNAVAILABLE, "the control range is changing its leader"));
        if (request.getUseCount() > 0) {
            List<GrantUse> shares = ledger.settle(
                    host.accessTable(),
                    request.getProcess(),
                    request.getUseList(),
                    host.loop().nanos());
            reply.accept(answered(
                    ControlReply.newBuilder().setAccess(AccessReply.newBuilder().addAllShares(shares))));
        } else if (request.hasReplacement()) {
            try {

                AccessGrants.check(request.getReplacement());

            } catch (IllegalArgumentException e) {
                reply.accept(failed(Failure.Code.INVALID, String.valueOf(e.getMessage())));
                return;
            }
            if (request.getReplacement().getReplaces() != host.accessTable().getId()) {
                // Its revision could not follow that of the table which it replaces.
                host.confirmLead(give);
                return;
            }
            AccessTable.Builder next = request.getReplacement().toBuilder().setRevision(revision(1));
            host.propose(
                    Command.newBuilder()
                            .setAccess(host.version().current() < Protocol.SINCE_0_8 ? next.clearMirror() : next),
                    give);
        } else if (request.hasKnown()
                && request.getKnown() == host.accessTable().getId()) {
            reply.accept(answered(ControlReply.newBuilder().setAccess(AccessReply.getDefaultInstance())));
        } else {
            // A deposed leader's table might bring back a grant that the caller knows to be revoked.
            host.confirmLead(give);
        }
    }

    /** Of the table after so many more changes. A recovery leaves an empty one, and raises the epoch. */
    private long revision(int changes) {
        long epoch = Ids.epochOf(requireNonNull(host.map().route(Key.CONTROL)).generation());
        return Math.max(host.accessTable().getRevision(), epoch << AccessGrants.CHANGE_BITS) + changes;
    }

    private AccessReply.Builder table(AccessRequest request) {
        AccessTable table = host.accessTable();
        AccessReply.Builder reply =
                AccessReply.newBuilder().setTable(table.toBuilder().setRevision(revision(0)));
        if (request.hasKnown()) {
            return reply;
        }
        LongPredicate lacksIt = node -> !Objects.equals(reported.get(node), table.getId());
        for (Roster.Heard heard : roster.lastHeard()) {
            Server server = heard.server();
            if (lacksIt.test(server.getId())) {
                var _ = roster.isSilent(server) ? reply.addSilent(server.getName()) : reply.addBehind(server.getName());
            }
        }
        ClusterQuorum holders = host.holders();
        return reply.setOthersMayServe(holders.isMetBy(lacksIt)
                && holders.members().stream().filter(lacksIt::test).count() > 1);
    }
}
