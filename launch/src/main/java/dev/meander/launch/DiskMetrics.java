package dev.meander.launch;

import dev.meander.storage.FileDisk;
import dev.meander.storage.SyncMonitor;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The space on a server's disk, and how long its syncs take. */
final class DiskMetrics implements SyncMonitor {
    private final Histogram syncs;
    private volatile @Nullable FileDisk disk;
    private volatile long beganNanos;
    private volatile boolean syncing;

    DiskMetrics(PrometheusRegistry registry, Path dir) {
        syncs = ServerMetrics.seconds("sync", "Time to write and sync one group of the log")
                .register(registry);
        // A sync that never ends is in no histogram.
        ServerMetrics.gauge(
                        "sync_pending_seconds",
                        "Age of the sync in progress, or 0",
                        () -> syncing ? sinceSyncBegan() : 0)
                .register(registry);
        File folder = dir.toFile();
        ServerMetrics.gauge("disk_free_bytes", "Usable space on the data folder's volume", folder::getUsableSpace)
                .register(registry);
        ServerMetrics.gauge("disk_size_bytes", "Size of the data folder's volume", folder::getTotalSpace)
                .register(registry);
        ServerMetrics.gauge("disk_full", "1 while it takes no writes for lack of space", () -> isFull() ? 1 : 0)
                .register(registry);
    }

    /** In place of any earlier disk, which has been closed. */
    void watch(FileDisk opened) {
        syncing = false;
        disk = opened;
        opened.setSyncMonitor(this);
    }

    @Override
    public void syncBegan() {
        beganNanos = System.nanoTime();
        syncing = true;
    }

    @Override
    public void syncEnded() {
        syncing = false;
        syncs.observe(sinceSyncBegan());
    }

    private double sinceSyncBegan() {
        long began = beganNanos;
        return (System.nanoTime() - began) / 1e9;
    }

    private boolean isFull() {
        FileDisk watched = disk;
        return watched != null && !watched.hasRoom();
    }
}
