package dev.meander.server.range;

/** A peer's {@link Pledge}, as this server has heard it. */
final class Backing {
    final long epoch;
    /** The latest moment on this server's clock after which the peer is known to have kept its pledge, or 0. */
    long confirmedNanos;

    long heardTick;
    /** A batch of another epoch has come since. */
    boolean ended;

    Backing(long epoch) {
        this.epoch = epoch;
    }
}
