package dev.meander.server.range.health;

import java.util.LinkedHashSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Says for how many ticks each kind of the disk's work, other than the log's, has been standing still. */
public final class DiskWork {
    /** Of a few blocks each. Every one is timed, since a single bad sector may hold up a range. */
    public final Queue blockReads = new Queue(false);

    /** These take their turns, and may be many, so only the time since the last one ended counts. */
    public final Queue longReads = new Queue(true);

    public final Queue checkpoints = new Queue(true);

    private final BooleanSupplier checkpointIsUrgent;
    private final LongSupplier scrubRead;
    private long ticks;
    private long lastScrubRead;
    private long scrubTicks;

    public DiskWork(BooleanSupplier checkpointIsUrgent, LongSupplier scrubRead) {
        this.checkpointIsUrgent = checkpointIsUrgent;
        this.scrubRead = scrubRead;
    }

    void tick() {
        ticks++;
        long read = scrubRead.getAsLong();
        scrubTicks = read != 0 && read == lastScrubRead ? scrubTicks + 1 : 0;
        lastScrubRead = read;
    }

    /** The scrub's are the only reads of a server whose ranges are all in memory. */
    long scrubTicks() {
        return scrubTicks;
    }

    /** The wait for a checkpoint without which writes will soon stop, or 0. */
    long urgentCheckpointTicks() {
        return checkpointIsUrgent.getAsBoolean() ? checkpoints.waitedTicks() : 0;
    }

    public final class Queue {
        private final boolean inTurns;
        private final LinkedHashSet<Job> jobs = new LinkedHashSet<>();
        private long endedTick;
        private long lastTicks;

        private Queue(boolean inTurns) {
            this.inTurns = inTurns;
        }

        public Job begin() {
            Job job = new Job();
            jobs.add(job);
            return job;
        }

        long waitedTicks() {
            return jobs.isEmpty() ? 0 : ticks - Math.max(jobs.getFirst().beganTick, inTurns ? endedTick : 0);
        }

        /** What {@link #waitedTicks} had come to when the last job ended. */
        long lastTicks() {
            return lastTicks;
        }

        public final class Job {
            private final long beganTick = ticks;

            /** Whether it has succeeded or failed. */
            public void end() {
                lastTicks = waitedTicks();
                jobs.remove(this);
                endedTick = ticks;
            }
        }
    }
}
