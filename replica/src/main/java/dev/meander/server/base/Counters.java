package dev.meander.server.base;

import dev.meander.protocol.StageTimes;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** How often things have happened on this server, the rare ones above all, and how long its calls' stages took. */
public final class Counters {
    public enum Event {
        REQUESTS_QUEUED,
        REQUESTS_SHED,
        REQUESTS_PAST_DEADLINE,
        REQUESTS_OVER_LIMIT,
        QUERIES,
        QUERIES_OVERLOADED,
        QUERIES_WAITED,
        NOTES_SENT,
        NOTES_FORGOTTEN,
        FETCHES,
        SCANS,
        HOME_ROWS_READ,
        HOME_STRETCHES_READ,
        WRITES,
        WRITES_OVERLOADED,
        WRITES_HOME_BEHIND,
        WRITES_GROUND_BEHIND,
        WRITES_ITEM_BUSY,
        WRITES_REFUSED,
        WRITES_REPEATED,
        WRITES_REPLAYED,
        WRITES_KEYS_FULL,
        CHANGES_RESUMED,
        MOVES_ACROSS_RANGES,
        FLOOR_REFUSALS,
        INDEX_ENTRIES_WRITTEN,
        DETOURS,
        CALLS_RELAYED,
        LEASES_WAITED_OUT,
        READERS_DROPPED,
        ELECTIONS_WON,
        SPLITS_BY_SIZE,
        SPLITS_BY_LOAD,
        MERGES,
        MERGES_ABANDONED,
        REPLICA_MOVES,
        REPLICA_MOVES_ABANDONED,
        REPLICAS_REMOVED,
        BAD_BLOCKS,
        SNAPSHOTS_SENT,
        SNAPSHOTS_INSTALLED,
        SNAPSHOTS_OVERLAPPING,
        SNAPSHOTS_OVER_MERGE,
        BLOCK_READS,
        PAGES_EVICTED,
        RANGES_LOADED,
        RANGES_EVICTED,
        RANGES_FILLED_ON_DISK,
        ITEMS_INSERTED_IN_BULK,
        STALE_DISKS_SEEN,
        GIVEN_UP_REFUSED,
        HISTORY_READS,
        HISTORY_BYTES_SENT,
        HISTORY_BYTES_COPIED,
        HISTORY_BLOCKS_DELETED_EARLY,
        HISTORY_BLOCKS_DAMAGED,
        APPLIES_BESIDE_LOOP,
        APPENDS_SYNCED_FIRST,
        ENTRIES_STREAMED,
        LOG_BATCHES,
        PEER_BATCHES,
        CHECKPOINTS
    }

    public final StageTimes<ServerStage> stages;

    /** As of the last tick. */
    public volatile MemoryUse memory = MemoryUse.UNKNOWN;

    public volatile HistoryUse history = HistoryUse.UNKNOWN;

    /** Query threads count too. */
    private final LongAdder[] counts =
            Stream.generate(LongAdder::new).limit(Event.values().length).toArray(LongAdder[]::new);

    public Counters() {
        this(new StageTimes<>(ServerStage.class));
    }

    public Counters(StageTimes<ServerStage> stages) {
        this.stages = stages;
    }

    @SuppressWarnings("EnumOrdinal") // only an index into this array
    public void add(Event event, long count) {
        counts[event.ordinal()].add(count);
    }

    public void count(Event event) {
        add(event, 1);
    }

    @SuppressWarnings("EnumOrdinal") // likewise
    public long get(Event event) {
        return counts[event.ordinal()].sum();
    }

    public Map<String, Long> snapshot() {
        Map<String, Long> all = new TreeMap<>();
        Event[] events = Event.values();
        for (int i = 0; i < events.length; i++) {
            all.put(events[i].name().toLowerCase(Locale.ROOT), counts[i].sum());
        }
        return all;
    }
}
