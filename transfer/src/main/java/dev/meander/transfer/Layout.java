package dev.meander.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import java.time.Duration;

/**
 * Before an import, has the cluster split and place its ranges while they are still empty, and so cheap to move. Such
 * ranges are filled on the disk, and must be loaded afterwards.
 */
public final class Layout {
    /** Waiting must stay a small part of the import that it is meant to shorten. */
    private static final Duration PATIENCE_PER_ITEM = Duration.ofNanos(500);

    private static final Duration MAX_PATIENCE = Duration.ofMinutes(10);
    private static final Duration LOADING_PATIENCE = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(100);

    private Layout() {}

    /** May return while the cluster is still at it, since loading is safe meanwhile. */
    public static void prepare(MeanderClient client, Sample sample) {
        long patienceNanos = Math.min(PATIENCE_PER_ITEM.toNanos() * sample.items(), MAX_PATIENCE.toNanos());
        boolean done = client.layOut(sample.places(), sample.items(), sample.bytes());
        long startNanos = System.nanoTime();
        while (!done && System.nanoTime() - startNanos < patienceNanos) {
            Uninterruptibles.sleepUninterruptibly(POLL);
            done = isDone(client);
        }
    }

    /**
     * After the last row: returns once the ranges serve from memory, as far as they fit. The rows are saved, so a server
     * that is away or does not get on is no reason to fail.
     */
    public static void finish(MeanderClient client) {
        long progressNanos = System.nanoTime();
        int fewest = Integer.MAX_VALUE;
        while (System.nanoTime() - progressNanos < LOADING_PATIENCE.toNanos()) {
            int left = client.async().endImport().exceptionally(_ -> 0).join();
            if (left == 0) {
                return;
            }
            progressNanos = left < fewest ? System.nanoTime() : progressNanos;
            fewest = Math.min(fewest, left);
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
    }

    /** Not while the control range is out of reach: the layout is logged, and its next leader carries on. */
    public static boolean isDone(MeanderClient client) {
        try {
            return client.isLaidOut();
        } catch (MeanderException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return false;
        }
    }
}
