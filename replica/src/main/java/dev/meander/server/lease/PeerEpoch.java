package dev.meander.server.lease;

/** A peer's {@link LocalEpoch}, as this server has heard it. */
final class PeerEpoch {
    final long number;

    /** The latest moment on this server's clock after which the epoch is known to have been in force, or 0. */
    long confirmedNanos;

    /** When its last batch came. */
    long heardTick;

    /** A batch of another epoch has come since. */
    boolean ended;

    PeerEpoch(long number) {
        this.number = number;
    }
}
