package dev.meander.server.range;

/**
 * This server's word to one peer, for all ranges at once. A replica names the epoch in a heartbeat, a reply or a grant,
 * and breaks the pledge before what it said stops being true. Until then, each batch to that peer says it all again.
 */
final class Pledge {
    final long epoch;
    /** No batch of this epoch echoes a moment later than this, so no lease that rests on it began later. */
    long backedNanos;

    boolean broken;

    Pledge(long epoch, long backedNanos) {
        this.epoch = epoch;
        this.backedNanos = backedNanos;
    }
}
