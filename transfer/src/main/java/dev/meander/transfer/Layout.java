package dev.meander.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.client.MeanderClient;
import dev.meander.client.Write;
import java.time.Duration;
import java.util.List;

/** Has the cluster split and place its ranges while they are still empty, and so cheap to move. */
public final class Layout {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(100);

    private Layout() {}

    /** False if the cluster is still at it. Loading is safe then too, only slower. */
    public static boolean prepare(MeanderClient client, Sample sample) {
        List<Write> places = sample.entries().stream().map(Sample.Entry::place).toList();
        long startNanos = System.nanoTime();
        for (boolean done = client.layOut(places, sample.items(), sample.bytes()); !done; done = client.isLaidOut()) {
            if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
        return true;
    }
}
