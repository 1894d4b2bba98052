package dev.meander.protocol;

import dev.meander.wire.Failure;
import dev.meander.wire.GrantLimits;
import dev.meander.wire.GrantUse;
import org.jspecify.annotations.Nullable;

/**
 * Holds one grant to its limits in one server or gateway. Any thread may use it.
 *
 * <p>The limits are for the whole cluster, and the control range's leader keeps the true balance. Each process tells it what has
 * been spent there, a few times a second, and is told its share of the balance and of the rate. What several processes overdraw
 * between two reports is a debt that all then pay off, so the long-run rate is the limit however unevenly the calls fall. While the
 * control range is silent, each keeps its last share.
 */
public final class GrantMeter {
    /** A process goes on reporting for this long after its last use, so that it knows of any debt. */
    private static final long ACTIVE_NANOS = 10_000_000_000L;

    private final String name;
    private final GrantLimits limits;
    private final Account readMillis;
    private final Account writes;
    private long askedNanos = Long.MIN_VALUE / 2;

    GrantMeter(String name, GrantLimits limits) {
        this.name = name;
        this.limits = limits;
        this.readMillis = new Account(limits.getCpuMsPerS(), "ms a second of the servers' time");
        this.writes = new Account(limits.getWritesPerS(), "writes a second");
    }

    public GrantLimits limits() {
        return limits;
    }

    /** Null if a read may begin. Its cost is given afterwards, to {@link #read}. */
    public synchronized @Nullable Failure admitRead(long nowNanos) {
        return readMillis.admit(0, nowNanos);
    }

    public synchronized void read(long spentNanos, long nowNanos) {
        readMillis.spend(spentNanos / 1e6, nowNanos);
    }

    /** Null if they may be made, and then they count. */
    public synchronized @Nullable Failure admitWrites(int count, long nowNanos) {
        return writes.admit(count, nowNanos);
    }

    /** What has been spent since the last report, or null if the grant is not in use here. */
    synchronized @Nullable GrantUse report(long nowNanos) {
        return nowNanos - askedNanos > ACTIVE_NANOS
                ? null
                : GrantUse.newBuilder()
                        .setName(name)
                        .setReadMs(readMillis.report())
                        .setWrites(writes.report())
                        .build();
    }

    synchronized void settle(GrantUse answer, long nowNanos) {
        readMillis.settle(answer.getReadMs(), nowNanos);
        writes.settle(answer.getWrites(), nowNanos);
    }

    private final class Account {
        /** 0 for none. */
        final long limit;

        final String unit;
        final Allowance allowance;
        double unreported;

        Account(int limit, String unit) {
            this.limit = Integer.toUnsignedLong(limit);
            this.unit = unit;
            this.allowance = new Allowance(limit, 0);
        }

        @Nullable
        Failure admit(int amount, long nowNanos) {
            if (limit == 0) {
                return null;
            }
            askedNanos = nowNanos;
            int owed = allowance.millisOwed(nowNanos);
            if (owed == 0) {
                spend(amount, nowNanos);
                return null;
            }
            String why = "the credentials \"" + name + "\" are over their limit of " + limit + " " + unit;
            return Wire.failure(Failure.Code.OVERLOADED, Wire.GRANT_LIMIT, why).toBuilder()
                    .setRetryAfterMs(owed)
                    .build();
        }

        void spend(double amount, long nowNanos) {
            if (limit != 0) {
                allowance.spend(amount, nowNanos);
                unreported += amount;
            }
        }

        GrantUse.Account.Builder report() {
            GrantUse.Account.Builder report = GrantUse.Account.newBuilder().setSpent(unreported);
            unreported = 0;
            return report;
        }

        void settle(GrantUse.Account answer, long nowNanos) {
            if (answer.getShare() > 0) {
                allowance.reset(
                        answer.getShare() * limit, answer.getShare() * answer.getBalance() - unreported, nowNanos);
            }
        }
    }
}
