package dev.meander.server.config;

/**
 * How a server divides its heap. Ranges get {@code memory.mb}: their rows, their logs and their pending changes. The rest
 * is for the collector, and for the queues on the way to and from them. Each limit is a total for the whole server,
 * unless it names one range. The package's notes say what happens when each is spent.
 */
public record Heap(long bytes) {
    public static final Heap OF_THIS_PROCESS = new Heap(Runtime.getRuntime().maxMemory());

    /** What all queues together may hold, with room for the collector to move it. */
    private static final long QUEUE_BYTES = 512 << 20;

    /** Clients' writes that have yet to be answered. */
    public long writesInProgress() {
        return share(128 << 20, 16);
    }

    /** Clients' requests that wait for their turns. */
    public long queuedRequests() {
        return share(128 << 20, 16);
    }

    /** Large reads that have yet to be answered. */
    public long readsInProgress() {
        return share(512 << 20, 8);
    }

    /** Changes that the homes here have logged, and that the ground has yet to follow. */
    public long pendingChanges() {
        return bytes / 4;
    }

    /** Receipts in the rows that have many. Each write of such a row reads and stores them all, so several copies are held. */
    public long bulkyReceipts() {
        return bytes / 32;
    }

    /** The receipts of request keys that the homes led here load, when the server has come to hold more than its share. */
    public long keyReceiptsOfLeaders() {
        return bytes / 4;
    }

    /** Items that patches take from one range to another: those in the homes' hands, and as much in the ground's. */
    public long forwardedItems() {
        return share(64 << 20, 32);
    }

    /** The old rows of shapes whose changes are being spread. Their tilings take several times as much. */
    public long oldShapeRows() {
        return share(32 << 20, 64);
    }

    /** Entries that the leaders here have proposed, until they are complete. */
    public long proposals() {
        return share(256 << 20, 16);
    }

    /** Of those, one range's that it has yet to apply. */
    public long proposalsOfOneRange() {
        return share(32 << 20, 64);
    }

    /** Entries that wait to be synced or applied. */
    public long waitingEntries() {
        return share(256 << 20, 16);
    }

    /** Entries of replicas that apply nothing until a snapshot comes. */
    public long strandedEntries() {
        return share(128 << 20, 32);
    }

    /** Applied entries that one range keeps while it sends a snapshot. Without one it keeps half as much. */
    public long keptEntriesOfOneRange() {
        return share(128 << 20, 16);
    }

    /** Batches that wait for the log's thread. */
    public long unsyncedLog() {
        return share(128 << 20, 16);
    }

    /** The log behind the last durable checkpoint, all of which a start reads into memory. */
    public long unretiredLog() {
        return share(1 << 30, 8);
    }

    /** Changed rows that no durable checkpoint holds. */
    public long changedRows() {
        return share(96 << 20, 16);
    }

    /** The changed rows for which a checkpoint begins before its time. */
    public long earlyCheckpoint() {
        return share(32 << 20, 64);
    }

    /** Never more than the heap can spare, and all of that if {@code wanted} is 0. */
    long forRanges(long wanted) {
        long spare = Math.max(bytes / 2, bytes / 5 * 4 - QUEUE_BYTES);
        return wanted == 0 ? spare : Math.min(wanted, spare);
    }

    /** Applied entries that are kept for replicas that lag: a quarter of the ranges' memory, unless that is next to nothing. */
    long keptEntries(long forRanges) {
        return Math.max(forRanges / 4, share(16 << 20, 16));
    }

    /** The notes that moves and deletes have left: three quarters of the ranges' memory, or of what it is by default. */
    long notes(long forRanges) {
        return Math.max(forRanges, forRanges(0)) / 4 * 3;
    }

    /** The receipts of request keys: a quarter of the ranges' memory. */
    long keyReceipts(long forRanges) {
        return forRanges / 4;
    }

    /** {@code most} bytes, or one of so many parts of a heap that is too small for that. */
    private long share(long most, int parts) {
        return Math.min(most, bytes / parts);
    }
}
