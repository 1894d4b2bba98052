package dev.meander.transfer.stream;

import dev.meander.client.AsyncClient;
import dev.meander.client.RecordPage;
import java.util.OptionalLong;

/**
 * The cluster time from which a copy counts deadlines. One server's reading may be too late for that, as when most machines have rebooted or a home
 * has lost time. So the homes are asked, as for an export, and the earliest time counts. For one loop.
 *
 * <p>Asking all homes for each page would slow the stream, so their last answer runs on. But no time is lost without a pause in the stream. For a
 * while after one, each page waits for an answer of its own.
 */
final class DeadlineClock {
    /** The margin of expiry covers a loss of less. */
    private static final long PAUSE_NANOS = 2_000_000_000L;

    /** By then all servers have agreed on the time again. */
    private static final long WARY_NANOS = 5_000_000_000L;

    private static final long REUSE_NANOS = 2_000_000_000L;

    private final PatientCalls calls;
    private final AsyncClient client;

    /** The homes' time less the loop's. */
    private OptionalLong leadMillis = OptionalLong.empty();

    private long lastPageNanos;
    private long waryUntilNanos;
    private long answeredNanos;
    private int asking;

    DeadlineClock(PatientCalls calls, AsyncClient client) {
        this.calls = calls;
        this.client = client;
        this.lastPageNanos = calls.loop.nanos() - 2 * PAUSE_NANOS;
    }

    /** For a page that has just come. Goes on once its time can be told. */
    void await(Runnable then) {
        long now = calls.loop.nanos();
        if (now - lastPageNanos > PAUSE_NANOS) {
            waryUntilNanos = now + WARY_NANOS;
        }
        Runnable goOn = () -> {
            lastPageNanos = calls.loop.nanos();
            then.run();
        };
        if (now < waryUntilNanos) {
            ask(goOn);
            return;
        }
        if (asking == 0 && now - answeredNanos > REUSE_NANOS) {
            ask(() -> {});
        }
        goOn.run();
    }

    /** As of the instant at which the page came. */
    long millisOf(RecordPage page, long readNanos) {
        return leadMillis.isEmpty()
                ? page.clusterMillis()
                : Math.min(page.clusterMillis(), readNanos / 1_000_000 + leadMillis.getAsLong());
    }

    /** A home that is down must not keep changes from being saved, so one attempt is all. */
    private void ask(Runnable then) {
        asking++;
        calls.call(
                () -> client.survey()
                        .handle((homes, failure) -> failure == null
                                ? OptionalLong.of(homes.clusterMillis() - calls.loop.nanos() / 1_000_000)
                                : OptionalLong.empty()),
                lead -> {
                    asking--;
                    answeredNanos = calls.loop.nanos();
                    leadMillis = lead.isPresent() ? lead : leadMillis;
                    then.run();
                });
    }
}
