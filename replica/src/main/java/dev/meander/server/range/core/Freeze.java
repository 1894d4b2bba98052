package dev.meander.server.range.core;

import dev.meander.protocol.Loop;
import dev.meander.server.base.Member;
import java.util.ArrayList;
import java.util.List;

/**
 * The leader's side of a range that is frozen to be absorbed. A refused caller would rest and then search for a leader,
 * which takes longer than the merge. So callers wait here, and are then told of the merged range.
 */
final class Freeze {
    /** A merge that takes longer is waiting for a slow server, and may be given up. */
    private static final long HOLD_NANOS = 200_000_000;

    private final Member replica;
    private final Loop loop;

    private List<Runnable> held = new ArrayList<>();
    private long index;
    private long holdEndNanos;

    Freeze(Member replica, Loop loop) {
        this.replica = replica;
        this.loop = loop;
    }

    void proposed(long index) {
        this.index = index;
        holdEndNanos = loop.nanos() + HOLD_NANOS;
    }

    /** From the moment that the freeze is proposed: a node may merge without applying anything behind it. */
    boolean isOn() {
        return replica.applied() < index || replica.descriptor().getFrozenInto() != 0;
    }

    boolean hold(Runnable retry) {
        return holds() && held.add(retry);
    }

    void tick() {
        if (!held.isEmpty() && !holds()) {
            release();
        }
    }

    void release() {
        List<Runnable> released = held;
        held = new ArrayList<>();
        released.forEach(Runnable::run);
    }

    private boolean holds() {
        return isOn() && index != 0 && loop.nanos() < holdEndNanos;
    }
}
