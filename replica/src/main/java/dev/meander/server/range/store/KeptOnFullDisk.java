package dev.meander.server.range.store;

import dev.meander.geo.Span;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.core.ReplicaTable;
import dev.meander.server.range.state.PostRestartRetention;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.rollback.RollbackDetector;
import dev.meander.storage.Disk;
import java.util.Collection;

/**
 * Lets the kept rows of departed items expire on a disk that is too full to follow its ranges. Their leaders have
 * them forgotten by an entry, which such a disk may never reach, so they would keep it full for good.
 */
public final class KeptOnFullDisk {
    private final Services services;
    private final ReplicaTable table;
    private final RollbackDetector rollback;
    private final PostRestartRetention postRestartRetention;
    private final Disk disk;
    private long roomNanos;

    public KeptOnFullDisk(
            Services services,
            ReplicaTable table,
            RollbackDetector rollback,
            PostRestartRetention postRestartRetention,
            Disk disk) {
        this.services = services;
        this.table = table;
        this.rollback = rollback;
        this.postRestartRetention = postRestartRetention;
        this.disk = disk;
        this.roomNanos = services.loop().nanos();
    }

    public void tick(long nowNanos) {
        if (disk.hasRoomToCatchUp() || !rollback.confirmed()) {
            roomNanos = nowNanos;
            return;
        }
        Collection<Replica> ground = table.overlapping(Span.GROUND);
        long retention = ground.stream()
                .mapToLong(Replica::retentionNanos)
                .reduce(services.settings().nanos(Setting.RETENTION_MS), Math::max);
        if (nowNanos - roomNanos >= retention
                && !ground.isEmpty()
                && ground.stream().allMatch(replica -> goesOn(replica, nowNanos))
                && postRestartRetention.isOver()) {
            RangeState any = ground.iterator().next().state();
            disk.giveUp((key, name) -> Span.GROUND.contains(key) && any.isKept(name), retention);
        }
    }

    /** A range that has lost its majority forgets nothing, and its recovery may need the rows. */
    private boolean goesOn(Replica replica, long nowNanos) {
        return !replica.isHeld()
                && rollback.isInTouchWith(replica.descriptor().getMembers(), services.node(), nowNanos);
    }
}
