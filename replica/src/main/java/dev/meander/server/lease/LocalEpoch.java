package dev.meander.server.lease;

/**
 * This server's word to one peer, for all ranges at once. A replica names the epoch in a heartbeat, a reply or a grant,
 * and ends it before what it said stops being true. Until then, each batch to that peer says it all again.
 */
final class LocalEpoch {
    final long number;

    /** When the peer was last heard. No batch of this epoch echoes a later moment, so no lease on it began later. */
    long backedNanos;

    /** Once set, no batch carries this number again. */
    boolean ended;

    LocalEpoch(long number, long backedNanos) {
        this.number = number;
        this.backedNanos = backedNanos;
    }
}
