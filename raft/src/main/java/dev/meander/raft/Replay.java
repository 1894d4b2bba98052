package dev.meander.raft;

import dev.meander.wire.LogEntry;
import dev.meander.wire.RaftState;
import java.util.ArrayList;
import java.util.List;

/**
 * Folds logged changes into a checkpoint. The changes may be older than the checkpoint, and even belong to a history
 * that it has since abandoned, so each is treated like an append: it counts only if it joins on to the log.
 */
final class Replay {
    private final long base;
    private final long baseTerm;
    private final List<LogEntry> entries;
    private final boolean doubtful;
    private long term;
    private long vote;

    Replay(RaftState saved) {
        base = saved.getBaseIndex();
        baseTerm = saved.getBaseTerm();
        entries = new ArrayList<>(saved.getEntriesList());
        doubtful = saved.getDoubtful();
        term = saved.getTerm();
        vote = saved.getVote();
    }

    void add(RaftState change) {
        if (change.getTerm() > term || (change.getTerm() == term && vote == 0)) {
            term = change.getTerm();
            vote = change.getVote();
        }
        long overlap = Math.max(0, base - change.getBaseIndex());
        if (overlap >= change.getEntriesCount()) {
            return;
        }
        int first = (int) overlap;
        long index = change.getBaseIndex() + first;
        if (!holds(
                index,
                first == 0 ? change.getBaseTerm() : change.getEntries(first - 1).getTerm())) {
            return;
        }
        for (LogEntry entry : change.getEntriesList().subList(first, change.getEntriesCount())) {
            if (!holds(++index, entry.getTerm())) {
                entries.subList((int) (index - base - 1), entries.size()).clear();
                entries.add(entry);
            }
        }
    }

    RaftState result() {
        return RaftState.newBuilder()
                .setTerm(term)
                .setVote(vote)
                .setDoubtful(doubtful)
                .setBaseIndex(base)
                .setBaseTerm(baseTerm)
                .addAllEntries(entries)
                .build();
    }

    private boolean holds(long index, long entryTerm) {
        if (index == base) {
            return entryTerm == baseTerm;
        }
        return index <= base + entries.size()
                && entries.get((int) (index - base - 1)).getTerm() == entryTerm;
    }
}
