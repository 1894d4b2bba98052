package dev.meander.raft;

import dev.meander.wire.Members;
import dev.meander.wire.RaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** The entries held in memory, and the configurations that they set. Everything up to the base is committed. */
final class Log {
    private static final int MIN_CAPACITY = 16;

    private record Configuration(long index, Quorum quorum) {}

    // Rings addressed by log index. `ends` holds running totals of bytes, so any stretch is measured at once.
    private Entry[] entries = new Entry[MIN_CAPACITY];
    private long[] ends = new long[MIN_CAPACITY];
    // The first is in force at the base, and the last now.
    private final List<Configuration> configurations = new ArrayList<>();
    private long base;
    private long baseTerm;
    private long baseEnd;
    private long last;
    private long commit;

    Log(RaftState state, Members membersAtBase) {
        reset(state.getBaseIndex(), state.getBaseTerm(), membersAtBase);
        state.getEntriesList().forEach(saved -> append(Entry.of(saved)));
    }

    long base() {
        return base;
    }

    long last() {
        return last;
    }

    long lastTerm() {
        return termAt(last);
    }

    long commit() {
        return commit;
    }

    void commitTo(long index) {
        commit = Math.max(commit, index);
    }

    Entry entry(long index) {
        if (index <= base || index > last) {
            throw new IndexOutOfBoundsException("entry " + index + " is not in (" + base + ", " + last + "]");
        }
        return entries[slot(index)];
    }

    long termAt(long index) {
        return index == base ? baseTerm : entry(index).term;
    }

    boolean holds(long index, long term) {
        return index >= base && index <= last && termAt(index) == term;
    }

    /** The last index that can match a log whose entry at {@code index} has {@code term}. It may be below the base. */
    long lastPossibleMatch(long index, long term) {
        long at = Math.min(index, last);
        while (at >= base && termAt(at) > term) {
            at--;
        }
        return at;
    }

    /** Positive if a log that ends as given is more up to date than this one, and 0 if it is the same. */
    int compareEnd(long index, long term) {
        return term != lastTerm() ? Long.compare(term, lastTerm()) : Long.compare(index, last);
    }

    /** The size of the entries in (after, upTo]. */
    long bytes(long after, long upTo) {
        return end(upTo) - end(after);
    }

    /** The state that has {@code after} as its base and the later entries. */
    RaftState.Builder tail(long after) {
        RaftState.Builder state = RaftState.newBuilder().setBaseIndex(after).setBaseTerm(termAt(after));
        for (long index = after + 1; index <= last; index++) {
            state.addEntries(entries[slot(index)].toWire());
        }
        return state;
    }

    /** The entries in (after, upTo]. */
    List<Entry> between(long after, long upTo) {
        return upTo == after + 1
                ? List.of(entry(upTo))
                : LongStream.rangeClosed(after + 1, upTo).mapToObj(this::entry).toList();
    }

    Quorum quorum() {
        return configurations.getLast().quorum();
    }

    boolean membersCommitted() {
        return configurations.getLast().index() <= commit;
    }

    /** A voter whose removal is not known to be committed may hold the only log that can win an election. */
    boolean mayCampaign(long replica) {
        return quorum().isVoter(replica)
                || (!membersCommitted()
                        && configurations
                                .get(configurations.size() - 2)
                                .quorum()
                                .isVoter(replica));
    }

    long append(Entry entry) {
        if (last - base == entries.length) {
            resize(entries.length * 2);
        }
        long end = end(last) + entry.bytes();
        last++;
        entries[slot(last)] = entry;
        ends[slot(last)] = end;
        if (entry.members != null) {
            configurations.add(new Configuration(last, new Quorum(entry.members)));
        }
        return last;
    }

    void truncateAfter(long index) {
        for (; last > index; last--) {
            entries[slot(last)] = null;
        }
        while (configurations.getLast().index() > index) {
            configurations.removeLast();
        }
    }

    void compact(long index) {
        if (index <= base) {
            return;
        }
        baseTerm = termAt(index);
        baseEnd = end(index);
        while (base < index) {
            entries[slot(++base)] = null;
        }
        while (configurations.size() > 1 && configurations.get(1).index() <= index) {
            configurations.removeFirst();
        }
        if (entries.length > 64 * MIN_CAPACITY && last - base < entries.length / 8) {
            resize(entries.length / 2);
        }
    }

    /** Drops every entry and starts again from a committed position. */
    void reset(long index, long term, Members members) {
        entries = new Entry[MIN_CAPACITY];
        ends = new long[MIN_CAPACITY];
        base = index;
        last = index;
        commit = index;
        baseTerm = term;
        configurations.clear();
        configurations.add(new Configuration(index, new Quorum(members)));
    }

    private long end(long index) {
        return index == base ? baseEnd : ends[slot(index)];
    }

    private int slot(long index) {
        return (int) index & (entries.length - 1);
    }

    private void resize(int capacity) {
        Entry[] newEntries = new Entry[capacity];
        long[] newEnds = new long[capacity];
        for (long index = base + 1; index <= last; index++) {
            newEntries[(int) index & (capacity - 1)] = entries[slot(index)];
            newEnds[(int) index & (capacity - 1)] = ends[slot(index)];
        }
        entries = newEntries;
        ends = newEnds;
    }
}
