package dev.meander.server.range.core;

import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.server.base.Member;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** Decides how much log a leader keeps in memory for replicas that lag, and sends a snapshot to those past that. */
public final class LogTruncation {
    private static final long PIN_NANOS = 60_000_000_000L;

    private record Pin(long index, long endNanos) {}

    private final Member replica;
    private final Services services;
    private final LogBudget.Account account;
    private final BooleanSupplier hasRoom;
    private final LongConsumer sendSnapshot;

    private final Map<Long, Pin> pins = new HashMap<>();

    LogTruncation(
            Member replica,
            Services services,
            LogBudget.Account account,
            BooleanSupplier hasRoom,
            LongConsumer sendSnapshot) {
        this.replica = replica;
        this.services = services;
        this.account = account;
        this.hasRoom = hasRoom;
        this.sendSnapshot = sendSnapshot;
    }

    /** Keeps the log behind a snapshot, so that one copy is enough however busy the range is. */
    public void pin(long member, long index) {
        pins.put(member, new Pin(index, services.loop().nanos() + PIN_NANOS));
    }

    void tick(long nowNanos) {
        Raft raft = replica.raft();
        boolean roomy = raft.logBytes() <= services.settings().get(Setting.LOG_KEEP_BYTES) && hasRoom.getAsBoolean();
        long most = services.settings().heap().keptEntriesOfOneRange();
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
            } else if (pin != null && raft.logBytes() < most && account.mayKeepAfter(Math.max(match, pin.index))) {
                dropTo = Math.min(dropTo, Math.max(match, pin.index));
            }
            if (raft.needsSnapshot(member)) {
                if (raft.isActive(member)) {
                    sendSnapshot.accept(member);
                }
            } else if ((roomy || (raft.isActive(member) && raft.logBytes() < most / 2))
                    && account.mayKeepAfter(match)) {
                dropTo = Math.min(dropTo, match);
            }
        }
        if (dropTo > raft.baseIndex()) {
            raft.compact(dropTo);
        }
    }
}
