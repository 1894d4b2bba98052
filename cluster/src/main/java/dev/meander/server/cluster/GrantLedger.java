package dev.meander.server.cluster;

import static java.util.Objects.requireNonNull;

import dev.meander.protocol.Allowance;
import dev.meander.protocol.GrantMeter;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessTable;
import dev.meander.wire.GrantLimits;
import dev.meander.wire.GrantUse;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The true balances of the grants that have limits, on the control range's leader. See {@link GrantMeter}. They are only in
 * memory, so a new leader forgives all debts.
 */
final class GrantLedger {
    /** Over this time, what a process has spent stops counting towards its share. */
    private static final long MEMORY_NANOS = 1_000_000_000;

    private record Accounts(GrantLimits limits, Account readMillis, Account writes) {}

    private Map<String, Accounts> byName = new HashMap<>();
    private long tableId;

    /** Takes one process's reports, and gives its shares. */
    List<GrantUse> settle(AccessTable table, long process, List<GrantUse> reports, long nowNanos) {
        if (table.getId() != tableId) {
            follow(table, nowNanos);
        }
        return reports.stream()
                .filter(report -> byName.containsKey(report.getName()))
                .map(report -> settle(requireNonNull(byName.get(report.getName())), process, report, nowNanos))
                .toList();
    }

    private static GrantUse settle(Accounts accounts, long process, GrantUse report, long nowNanos) {
        return report.toBuilder()
                .setReadMs(
                        accounts.readMillis.settle(process, report.getReadMs().getSpent(), nowNanos))
                .setWrites(accounts.writes.settle(process, report.getWrites().getSpent(), nowNanos))
                .build();
    }

    /** A grant whose limits have changed starts afresh. */
    private void follow(AccessTable table, long nowNanos) {
        Map<String, Accounts> next = new HashMap<>();
        for (AccessGrant grant : table.getGrantsList()) {
            GrantLimits limits = grant.getLimits();
            Accounts old = byName.get(grant.getName());
            if (old != null && old.limits.equals(limits)) {
                next.put(grant.getName(), old);
            } else if (grant.hasLimits()) {
                next.put(
                        grant.getName(),
                        new Accounts(
                                limits,
                                new Account(limits.getCpuMsPerS(), nowNanos),
                                new Account(limits.getWritesPerS(), nowNanos)));
            }
        }
        byName = next;
        tableId = table.getId();
    }

    private static final class Account {
        /** What a process has spent lately, as of its last report. */
        private record Spender(double recent, long nanos) {}

        private final Allowance allowance;

        /** The one that has been silent longest comes first. */
        private final LinkedHashMap<Long, Spender> spenders = new LinkedHashMap<>();

        private double recent;

        Account(int limit, long nowNanos) {
            allowance = new Allowance(limit, nowNanos);
        }

        /** A process gets the share that it has been spending, and at least an equal one, so that it can begin. */
        GrantUse.Account.Builder settle(long process, double spent, long nowNanos) {
            allowance.spend(spent, nowNanos);
            Spender before = spenders.remove(process);
            double own = spent;
            if (before != null) {
                recent -= before.recent;
                own += before.recent * Math.max(0, 1 - (double) (nowNanos - before.nanos) / MEMORY_NANOS);
            }
            while (!spenders.isEmpty() && nowNanos - spenders.firstEntry().getValue().nanos > MEMORY_NANOS) {
                recent -= spenders.pollFirstEntry().getValue().recent;
            }
            recent = spenders.isEmpty() ? own : recent + own;
            spenders.put(process, new Spender(own, nowNanos));
            return GrantUse.Account.newBuilder()
                    .setBalance(allowance.balance(nowNanos))
                    .setShare(Math.clamp(own == 0 ? 0 : own / recent, 1.0 / spenders.size(), 1));
        }
    }
}
