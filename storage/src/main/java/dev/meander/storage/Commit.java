package dev.meander.storage;

import java.util.List;

/**
 * The store at one moment, but for its records.
 *
 * @param sequence rises by one with each commit
 * @param doubtfulTail whether a group that failed its checksum has been cut from the log since the checkpoint
 * @param runs their ids, from oldest to newest
 */
record Commit(long sequence, Checkpoint checkpoint, boolean doubtfulTail, List<Long> runs) {
    static final Commit FIRST = new Commit(0, Checkpoint.EMPTY, false, List.of());

    Commit withRuns(List<Long> ids) {
        return new Commit(sequence + 1, checkpoint, doubtfulTail, ids);
    }
}
