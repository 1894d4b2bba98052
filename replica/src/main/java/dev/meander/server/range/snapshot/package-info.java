/**
 * Copies a range to a replica that the log cannot bring up to date. These are Raft's snapshots, not the disk snapshots
 * of the package {@code barrier}. {@code SnapshotSender} reads the rows from a view of its runs ({@code Disk.View}).
 * {@code SnapshotReceiver} writes them to a run of its own ({@code Disk.Stage}), which one checkpoint then takes in.
 */
package dev.meander.server.range.snapshot;
