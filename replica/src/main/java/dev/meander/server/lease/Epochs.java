package dev.meander.server.lease;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The two epochs that are in force between this server and one peer: one in each direction. */
public final class Epochs {
    private final RandomGenerator random;
    private LocalEpoch local;
    private PeerEpoch remote = new PeerEpoch(0);
    private boolean changed;

    public Epochs(RandomGenerator random) {
        this.random = random;
        this.local = begin(Long.MIN_VALUE / 2);
    }

    /** For the next batch to the peer. */
    public long number() {
        return local().number;
    }

    /**
     * Takes in the header of a batch from the peer. Must come before the next batch to it echoes this one.
     *
     * @param echoNanos the reading of this server's clock that it echoes, or 0 if that is of an earlier start
     */
    public void heard(long number, long echoNanos, long nowNanos, long tick) {
        local().backedNanos = nowNanos;
        if (remote.number != number) {
            remote.ended = true;
            remote = new PeerEpoch(number);
            changed = true;
        }
        remote.heardTick = tick;
        remote.confirmedNanos = Math.max(remote.confirmedNanos, echoNanos);
    }

    /** Whether either epoch has ended since this was last asked, so that quiescent ranges must wake up. */
    public boolean takeChanged() {
        local();
        boolean was = changed;
        changed = false;
        return was;
    }

    LocalEpoch local() {
        if (local.ended) {
            local = begin(local.backedNanos);
            changed = true;
        }
        return local;
    }

    /** Null unless that is the epoch of the peer's last batch. */
    @Nullable
    PeerEpoch remote(long number) {
        return number != 0 && number == remote.number ? remote : null;
    }

    private LocalEpoch begin(long heardNanos) {
        return new LocalEpoch(random.nextLong(1, Long.MAX_VALUE), heardNanos);
    }
}
