package dev.meander.server.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.AccessGrants;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessReply;
import dev.meander.wire.AccessTable;
import dev.meander.wire.GrantLimits;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes that each hold one grant to 1,000 writes a second, and report to one ledger. */
class GrantLedgerTest {
    private static final long MS = 1_000_000;
    private static final AccessTable TABLE = AccessTable.newBuilder()
            .setId(1)
            .addGrants(AccessGrant.newBuilder()
                    .setName("fleet")
                    .setLimits(GrantLimits.newBuilder().setWritesPerS(1000)))
            .build();

    private final GrantLedger ledger = new GrantLedger();
    private List<AccessGrants> processes = List.of();
    private boolean reporting = true;
    private long millis;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 40})
    void aFloodThroughAnyNumberOfProcessesGetsTheLimitOnce(int count) {
        start(count);
        offer(20, _ -> 1);

        assertThat(offer(20, _ -> 2)).isBetween(18_000, 22_000);
    }

    @Test
    void aGrantUnderItsLimitIsRefusedNothingThoughOneProcessOfManyGetsNearlyAll() {
        start(40);
        IntUnaryOperator uneven = process -> millis % (process == 0 ? 2 : 200) == 0 ? 1 : 0;

        assertThat(offer(20, uneven)).isEqualTo(20 * (500 + 39 * 5));
    }

    @Test
    void processesKeepTheirSharesWhileTheLedgerIsSilent() {
        start(4);
        offer(10, _ -> 2);
        reporting = false;

        assertThat(offer(20, _ -> 2)).isBetween(18_000, 24_000);
    }

    @Test
    void aBatchOverTheLimitIsTakenWholeAndThenPaidFor() {
        start(2);
        assertThat(requireNonNull(processes.getFirst().meterOf("fleet")).admitWrites(6000, 0))
                .isNull();
        offer(1, _ -> 1);

        assertThat(offer(3, _ -> 1)).isZero();
        assertThat(requireNonNull(requireNonNull(processes.getLast().meterOf("fleet"))
                                .admitWrites(1, millis * MS))
                        .getRetryAfterMs())
                .isBetween(500, 1500);
    }

    private void start(int count) {
        processes = Stream.generate(AccessGrants::new).limit(count).toList();
        processes.forEach(process -> process.learn(TABLE));
    }

    /** Each process is offered so many writes in each millisecond. Gives how many are taken in all. */
    private int offer(int seconds, IntUnaryOperator writes) {
        int taken = 0;
        for (long end = millis + 1000L * seconds; millis < end; millis++) {
            long now = millis * MS;
            for (int i = 0; i < processes.size(); i++) {
                AccessGrants process = processes.get(i);
                for (int left = writes.applyAsInt(i); left > 0; left--) {
                    taken += requireNonNull(process.meterOf("fleet")).admitWrites(1, now) == null ? 1 : 0;
                }
                if (reporting && (millis + 37L * i) % 250 == 0) {
                    process.settle(
                            AccessReply.newBuilder()
                                    .addAllShares(ledger.settle(TABLE, i, process.use(now), now))
                                    .build(),
                            now);
                }
            }
        }
        return taken;
    }
}
