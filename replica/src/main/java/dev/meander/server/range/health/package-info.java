/**
 * Watches the server's disk. {@code SyncMonitor} and {@code DiskWork} notice that it is slow or stuck: the log has not
 * synced for 2 s, or reads or checkpoints stand still. The server then hands the ranges that it leads to peers whose
 * disks are quick. {@code Quarantine} keeps track of the keys whose rows were lost to bad blocks.
 */
package dev.meander.server.range.health;
