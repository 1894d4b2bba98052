package dev.meander.server.range.schedule;

import dev.meander.protocol.Loop;
import dev.meander.storage.Changes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Applies the committed entries of several ranges on several threads. Applying is half of what a write costs the loop,
 * nearly all of it cache misses, and no two ranges share any state.
 *
 * <p>The loop takes part, and does nothing else until all have finished. So whatever else belongs to the loop needs no
 * lock, and a checkpoint is still a cut between two tasks.
 */
public final class ParallelApply {
    /** Some hundred writes. With fewer, waking a thread and waiting for it cost far more than the loop is spared. */
    private static final long BYTES_PER_THREAD = 24 << 10;

    /** One range's next entries. */
    public interface Job {
        long bytes();

        /** On any thread. Touches nothing but the range's own state. */
        void apply(Changes changes);

        /** On the loop, afterwards. */
        void finish();
    }

    private final Loop loop;
    /** The rows that each thread has changed, until they join the next checkpoint's. */
    private final List<Changes> scratch;

    /** {@code threads} includes the loop. */
    public ParallelApply(Loop loop, int threads) {
        this.loop = loop;
        this.scratch = Stream.generate(Changes::new).limit(threads).toList();
    }

    public boolean hasThreads() {
        return scratch.size() > 1;
    }

    /** Does nothing if there is too little to share: each range then applies its entries in its own turn. */
    public void run(List<Job> jobs, Changes changes) {
        long bytes = 0;
        for (Job job : jobs) {
            bytes += job.bytes();
        }
        int threads = (int) Math.min(Math.min(scratch.size(), jobs.size()), bytes / BYTES_PER_THREAD);
        if (threads < 2) {
            return;
        }
        AtomicInteger next = new AtomicInteger();
        List<Runnable> shares = new ArrayList<>(threads);
        for (Changes own : scratch.subList(0, threads)) {
            own.setNumber(changes.number());
            shares.add(() -> {
                for (int i = next.getAndIncrement(); i < jobs.size(); i = next.getAndIncrement()) {
                    jobs.get(i).apply(own);
                }
            });
        }
        loop.runTogether(shares);
        scratch.forEach(changes::takeRows);
        jobs.forEach(Job::finish);
    }
}
