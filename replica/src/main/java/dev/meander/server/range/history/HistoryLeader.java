package dev.meander.server.range.history;

import dev.meander.protocol.CausalClock;
import dev.meander.server.base.Member;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.wire.Command;
import dev.meander.wire.HistoryMark;
import dev.meander.wire.Members;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * A leader's part in its range's history, for one term: it gives entries their times, closes time by the rules of this
 * package, and decides which layers are recorded.
 */
public final class HistoryLeader {
    /** What it needs beside the replica's log and descriptor. */
    public interface Range {
        /** The layers that it records. */
        long layers();

        /** Those of the neighbour that it is about to absorb, if any. */
        long absorbedLayers();

        /** By the monotonic clock. */
        long leaseAskedNanos();

        /** Whether the cluster has a named reader. */
        boolean hasReaders();
    }

    private record Proposed(long index, long time) {}

    private final Member replica;
    private final Range range;
    private final Services services;
    private final CausalClock clock;
    private final ArrayDeque<Proposed> incomplete = new ArrayDeque<>(0);
    private List<Runnable> held = new ArrayList<>(0);

    /** The layers that a new feed waits for, and those of them that an entry starts. */
    private long wanted;

    private long starting;

    /** The layers that have been read in the current period, which lasts one retention time. */
    private long read;

    private long periodStartNanos;

    public HistoryLeader(Member replica, Range range, Services services) {
        this.replica = replica;
        this.range = range;
        this.services = services;
        this.clock = services.calls().causalClock();
        this.periodStartNanos = services.loop().nanos();
    }

    /** A feed has asked for these layers. Returns whether they are all being recorded. */
    public boolean read(long layers) {
        read |= layers;
        return (layers & ~range.layers()) == 0;
    }

    /** Has the next entry start these layers. Returns whether that entry has yet to be proposed. */
    public boolean start(long layers) {
        wanted |= layers;
        return (layers & ~starting) != 0;
    }

    /** Whether the command must wait, since its time could be one that an earlier leader has closed. */
    public boolean isTooEarlyFor(Command command) {
        return changesItems(command) && isTooEarly();
    }

    /** While it is too early for changes, keeps the task until that is over and returns true. */
    public boolean hold(Runnable retry) {
        return isTooEarly() && held.add(retry);
    }

    /** The command as it is to be logged. */
    public Command mark(Command command) {
        if (!changesItems(command) || !isRecording()) {
            return command.hasHistory() ? command.toBuilder().clearHistory().build() : command;
        }
        HistoryMark.Builder mark = command.getHistory().toBuilder()
                .setTime(clock.now())
                .setStart(wanted)
                .setThorough(true)
                .setWallUs(services.loop().wallMicros());
        long now = services.loop().nanos();
        if (replica.descriptor().hasMerge() || range.hasReaders()) {
            // Nobody here knows which of the neighbour's layers are being read. A named reader needs them all.
            periodStartNanos = now;
        } else if (now - periodStartNanos > services.settings().nanos(Setting.HISTORY_RETENTION_MS)) {
            mark.setStop(range.layers() & ~read);
            read = 0;
            periodStartNanos = now;
        }
        return command.toBuilder().setHistory(mark).build();
    }

    /** The marked command has this place in the log. */
    public void proposed(Command command, long index) {
        if (command.hasHistory()) {
            incomplete.add(new Proposed(index, command.getHistory().getTime()));
            starting |= command.getHistory().getStart();
        }
    }

    /** The latest time up to which the range will get no more records, or 0. It must have a lease. */
    public long closedTime(ClockCeilings ceilings) {
        if (!isEstablished() || replica.descriptor().getFrozenInto() != 0) {
            return 0;
        }
        long asked = range.leaseAskedNanos();
        Members members = replica.descriptor().getMembers();
        long open = incomplete.isEmpty() ? clock.now() : incomplete.element().time;
        long leaseEnd = clock.leastAt(asked) + replica.leaseNanos();
        long saved = Math.min(
                ceilings.ofQuorum(members.getVotersList(), asked),
                ceilings.ofQuorum(members.getOldVotersList(), asked));
        return clock.now() < leaseEnd ? Math.min(open - 1, saved) : 0;
    }

    /** The log is complete up to this index. */
    public void completed(long index) {
        while (!incomplete.isEmpty() && incomplete.element().index <= index) {
            incomplete.remove();
        }
        if (starting != 0) {
            wanted &= ~range.layers();
            starting &= wanted;
        }
        if (replica.descriptor().hasMerge()) {
            read |= range.absorbedLayers();
        }
        if (!held.isEmpty() && index >= replica.raft().termStart()) {
            release();
        }
    }

    public void release() {
        List<Runnable> released = held;
        held = new ArrayList<>(0);
        released.forEach(Runnable::run);
    }

    private boolean isTooEarly() {
        return !isEstablished() && isRecording();
    }

    private boolean isEstablished() {
        return replica.complete() >= replica.raft().termStart();
    }

    /** An entry that follows a merge in the log applies to the neighbour's keys too. */
    private boolean isRecording() {
        return (range.layers() | wanted | range.absorbedLayers()) != 0;
    }

    private static boolean changesItems(Command command) {
        return command.hasSteps() || command.hasDrop();
    }
}
