package dev.meander.server.range;

import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.server.base.Member;
import dev.meander.server.base.Services;
import dev.meander.server.config.Heap;
import dev.meander.server.config.Setting;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** Decides how much log a leader keeps in memory for replicas that lag, and sends a snapshot to those past that. */
final class LogKeeper {
    private static final long PIN_NANOS = 60_000_000_000L;
    private static final long MAX_PINNED_BYTES = Heap.share(128 << 20, 16);

    private record Pin(long index, long endNanos) {}

    private final Member replica;
    private final Services services;
    private final BooleanSupplier hasRoom;
    private final LongConsumer sendSnapshot;

    private final Map<Long, Pin> pins = new HashMap<>();

    LogKeeper(Member replica, Services services, BooleanSupplier hasRoom, LongConsumer sendSnapshot) {
        this.replica = replica;
        this.services = services;
        this.hasRoom = hasRoom;
        this.sendSnapshot = sendSnapshot;
    }

    /** Keeps the log behind a snapshot, so that one copy is enough however busy the range is. */
    void pin(long member, long index) {
        pins.put(member, new Pin(index, services.loop().nanos() + PIN_NANOS));
    }

    void tick(long nowNanos) {
        Raft raft = replica.raft();
        boolean roomy = raft.logBytes() <= services.settings().get(Setting.LOG_KEEP_BYTES) && hasRoom.getAsBoolean();
        pins.keySet().retainAll(Wire.replicas(raft.members()));
        long dropTo = replica.applied();
        for (long member : Wire.replicas(raft.members())) {
            if (member == replica.self()) {
                continue;
            }
            Pin pin = pins.get(member);
            long match = raft.match(member);
            if (pin != null && (match >= replica.applied() || nowNanos > pin.endNanos)) {
                pins.remove(member);
            } else if (pin != null && raft.logBytes() < MAX_PINNED_BYTES) {
                dropTo = Math.min(dropTo, Math.max(match, pin.index));
            }
            if (raft.needsSnapshot(member)) {
                if (raft.isActive(member)) {
                    sendSnapshot.accept(member);
                }
            } else if (roomy || (raft.isActive(member) && raft.logBytes() < MAX_PINNED_BYTES / 2)) {
                dropTo = Math.min(dropTo, match);
            }
        }
        if (dropTo > raft.baseIndex()) {
            raft.compact(dropTo);
        }
    }
}
