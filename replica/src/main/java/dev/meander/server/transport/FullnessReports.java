package dev.meander.server.transport;

import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.wire.Fullness;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RangeDescriptor;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Tells peers how full this server's memory is, and a leader how full theirs is. Every replica must hold what its leader admits, so the
 * fullest decides. One that is away or hears nothing, or whose disk is full or stuck, does not: it applies none of the entries that would
 * free its memory.
 */
public final class FullnessReports {
    private final LongPredicate keepsUp;

    /** Only of the peers that are short of something. */
    private final Map<Long, Fullness> byNode = new HashMap<>();

    private Fullness own = Fullness.getDefaultInstance();
    private boolean reportsAny;

    FullnessReports(LongPredicate keepsUp) {
        this.keepsUp = keepsUp;
    }

    /** The first two are shares of their rooms. */
    public void setOfHomes(double keys, double bulkyReceipts, boolean pendingChanges) {
        set(own.toBuilder()
                .setKeys(keys > 0.5 ? (float) keys : 0)
                .setBulkyReceipts(bulkyReceipts > 0.5 ? (float) bulkyReceipts : 0)
                .setPendingChanges(pendingChanges));
    }

    /** 0 for no limit. */
    public void setMostNoteBytes(long bytes) {
        set(own.toBuilder().setMostNoteBytes(bytes));
    }

    private void set(Fullness.Builder next) {
        own = next.build();
        reportsAny = own.getSerializedSize() > 0;
    }

    void sign(PeerBatch.Builder batch) {
        if (reportsAny) {
            batch.setFullness(own);
        }
    }

    void heard(PeerBatch batch) {
        if (batch.hasFullness()) {
            byNode.put(batch.getFrom(), batch.getFullness());
        } else if (!byNode.isEmpty()) {
            byNode.remove(batch.getFrom());
        }
    }

    /** The worst of each figure, among the other servers that hold the range. */
    public Fullness fullestOf(RangeDescriptor range) {
        if (byNode.isEmpty()) {
            return Fullness.getDefaultInstance();
        }
        Fullness.Builder worst = Fullness.newBuilder();
        for (long member : Wire.replicas(range.getMembers())) {
            Fullness peer = byNode.get(Ids.nodeOf(member));
            if (peer != null && keepsUp.test(Ids.nodeOf(member))) {
                worst.setKeys(Math.max(worst.getKeys(), peer.getKeys()))
                        .setBulkyReceipts(Math.max(worst.getBulkyReceipts(), peer.getBulkyReceipts()))
                        .setPendingChanges(worst.getPendingChanges() || peer.getPendingChanges())
                        .setMostNoteBytes(leastLimit(worst.getMostNoteBytes(), peer.getMostNoteBytes()));
            }
        }
        return worst.build();
    }

    /** Of two limits on notes, where 0 is none. */
    public static long leastLimit(long one, long other) {
        return one == 0 || other == 0 ? one + other : Math.min(one, other);
    }
}
