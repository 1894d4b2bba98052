package dev.meander.server.base;

import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.wire.RangeDescriptor;

/** One replica of a range, as the protocols that run beside Raft see it. */
public interface Member {
    /** The replica's id. */
    long self();

    Raft raft();

    /** As of the last entry applied. */
    RangeDescriptor descriptor();

    long applied();

    /** How far it knows the log to be complete. */
    long complete();

    /** For how long notes and receipts are kept. */
    default long retentionNanos() {
        return Wire.retentionMs(descriptor()) * 1_000_000L;
    }

    /** How long a lease lasts. */
    default long leaseNanos() {
        return descriptor().getLeaseMs() * 1_000_000L;
    }
}
