package dev.meander.server.range;

import java.util.LinkedHashSet;

/** Says for how many ticks each kind of the disk's work, other than the log's, has been standing still. */
final class DiskWork {
    /** Of a few blocks each. Every one is timed, since a single bad sector may hold up a range. */
    final Queue blockReads = new Queue(false);

    /** These take their turns, and may be many, so only the time since the last one ended counts. */
    final Queue longReads = new Queue(true);

    final Queue checkpoints = new Queue(true);

    private long ticks;

    void tick() {
        ticks++;
    }

    final class Queue {
        private final boolean inTurns;
        private final LinkedHashSet<Job> jobs = new LinkedHashSet<>();
        private long endedTick;

        private Queue(boolean inTurns) {
            this.inTurns = inTurns;
        }

        Job begin() {
            Job job = new Job();
            jobs.add(job);
            return job;
        }

        long waitedTicks() {
            return jobs.isEmpty() ? 0 : ticks - Math.max(jobs.getFirst().beganTick, inTurns ? endedTick : 0);
        }

        final class Job {
            private final long beganTick = ticks;

            /** Whether it has succeeded or failed. */
            void end() {
                jobs.remove(this);
                endedTick = ticks;
            }
        }
    }
}
