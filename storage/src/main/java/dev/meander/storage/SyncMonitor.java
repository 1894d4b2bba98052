package dev.meander.storage;

/** Hears, on the log's thread, when it begins to write a group of batches and when the group is synced. */
public interface SyncMonitor {
    SyncMonitor NONE = new SyncMonitor() {};

    default void syncBegan() {}

    default void syncEnded() {}
}
