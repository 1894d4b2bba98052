package dev.meander.server.config;

/** Every setting of a server, with its default and bounds. */
public enum Setting {
    RANGE_MAX_ITEMS(
            "range.max-items",
            100_000,
            2,
            10_000_000,
            "Items past which a ground range splits; homes hold four times as many"),
    RANGE_MAX_BYTES("range.max-bytes", 64 << 20, 1 << 10, 512 << 20, "Bytes past which a range splits"),
    RANGE_HOT_WRITES("range.hot-writes", 12_000, 1, 10_000_000, "Writes a second past which a range splits"),
    RANGE_HOT_READ_MS(
            "range.hot-read-ms",
            300,
            1,
            100_000,
            "Milliseconds of search a second, over all replicas, past which a range splits; more past two cores"),
    REPLICAS_MIN("replicas.min", 3, 1, 3, "Replicas that a range needs before it serves; below 3 only for development"),
    FOLLOWER_READS("reads.followers", 1, 0, 1, "1 lets any replica answer, 0 only the leader"),
    TICK_MS("raft.tick-ms", 100, 10, 10_000, "The unit of a server's timers"),
    ELECTION_TICKS("raft.election-ticks", 10, 3, 1000, "Ticks without a leader before an election may start"),
    LOG_KEEP_BYTES("raft.log-keep-bytes", 16 << 20, 0, 1 << 30, "Log that a range keeps for a replica that lags"),
    LEASE_MS(
            "lease.ms",
            1350,
            100,
            60_000,
            "The term of a read lease; a cluster keeps the one that it was founded with"),
    RETENTION_MS(
            "notes.retention-ms",
            30_000,
            1000,
            3_600_000,
            "How long notes and receipts are kept; bounds a query's duration and a write's retries"),
    KEYS_RETENTION_MS(
            "keys.retention-ms", 600_000, 1000, 604_800_000, "How long request keys are remembered, at least"),
    HISTORY_RETENTION_MS("history.retention-ms", 3_600_000, 1000, 604_800_000, "How long changes are kept for feeds"),
    HISTORY_MB("history.mb", 1024, 1, 1 << 14, "The most that those changes may take of one server's disk"),
    HISTORY_HELD_MB(
            "history.held-mb",
            16_384,
            1,
            1 << 16,
            "Likewise while an archive has yet to read them; they also take at most a quarter of the room that items leave"),
    // Off, since it slows every write and saves no processor time on a quick network. Some thousands pay where a packet
    // costs tens of
    // microseconds, as through a tunnel. See journal/a-writes-timeline.md.
    PACE_MICROS(
            "replication.pace-us",
            0,
            0,
            100_000,
            "How long a busy server gathers writes before it logs them; saves packets and syncs, and slows each write by about that much"),
    CHECKPOINT_MS("checkpoint.ms", 500, 10, 60_000, "Time between checkpoints"),
    THREADS(
            "threads",
            0,
            0,
            1024,
            "One runs the ranges and the others answer searches, or 1 does both; 0 to suit the cores"),
    APPLY_SHARE_BYTES(
            "apply.share-bytes",
            0,
            0,
            1 << 30,
            "Bytes of committed entries from which other threads apply them beside the loop; less makes writes quicker, and costs processor time; 0 to suit the cores"),
    MEMORY_MB(
            "memory.mb",
            0,
            0,
            1 << 24,
            "Memory for ranges, past which cold ones stay on disk; 0 for all that the heap can spare"),
    SNAPSHOT_MB_PER_S("snapshot.mb-per-s", 64, 1, 100_000, "The rate at which one server sends copies of ranges"),
    SNAPSHOT_CHUNK_BYTES("snapshot.chunk-bytes", 256 << 10, 64, 4 << 20, "The size of one piece of such a copy"),
    WRITES_MAX_PENDING(
            "writes.max-pending",
            160_000,
            1,
            10_000_000,
            "Writes in progress on one server, past which more are refused; half as many for ranges that are late"),
    REPAIR_MS(
            "repair.after-ms",
            30_000,
            1000,
            604_800_000,
            "How long a server may be silent or full before its replicas are replaced"),
    ZONE_REPAIR_MS(
            "repair.zone-after-ms",
            1_800_000,
            1000,
            604_800_000,
            "The same for a zone in which most servers are silent"),
    MERGE_MS("merge.after-ms", 20_000, 100, 604_800_000, "How long small neighbours must be cold before they merge"),
    BUSY_MS(
            "placement.busy-ms",
            100,
            1,
            1000,
            "Milliseconds of work a second below which servers are balanced by size alone"),
    CONFIRM_MS(
            "start.confirm-ms",
            3000,
            100,
            600_000,
            "How long a starting server waits for all its peers, before its disk may be confirmed without some");

    public final String key;
    public final long byDefault;
    public final long min;
    public final long max;
    public final String meaning;

    Setting(String key, long byDefault, long min, long max, String meaning) {
        this.key = key;
        this.byDefault = byDefault;
        this.min = min;
        this.max = max;
        this.meaning = meaning;
    }
}
