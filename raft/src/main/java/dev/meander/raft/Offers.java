package dev.meander.raft;

/**
 * When a leader tells its followers how far it has synced. One that is a quorum with it then commits by its own sync,
 * maybe before the leader knows, and a round trip sooner than it could be told.
 */
public enum Offers {
    NONE,
    /** Entries leave at once, and the offer follows when the leader's sync is done. */
    AFTER_ENTRIES,
    /** Entries wait for the leader's sync and take the offer along, which saves a message. */
    WITH_ENTRIES
}
