package dev.meander.server.base;

/**
 * What a server keeps for the change feed.
 *
 * @param ageMillis of its oldest block
 */
public record HistoryUse(long bytes, long limitBytes, long ageMillis, int waitingFeeds) {
    public static final HistoryUse UNKNOWN = new HistoryUse(0, 0, 0, 0);
}
