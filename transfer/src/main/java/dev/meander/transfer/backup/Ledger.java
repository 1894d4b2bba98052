package dev.meander.transfer.backup;

import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Write;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;

/**
 * Which parts of which backup a cluster has been given. It is one item in that cluster, there from before the first
 * restored item until after the last. So it shares the fate of what it describes, and every machine of a restore sees it.
 * Each method is safe to repeat.
 */
final class Ledger {
    static final String LAYER = "meander-restore";

    private static final String ID = "progress";
    private static final String BACKUP_FIELD = "backup";

    private final MeanderClient client;
    private final String backup;

    Ledger(MeanderClient client, String backup) {
        this.client = client;
        this.backup = backup;
    }

    /** Begins the restore, or joins it. Gives the parts that are done. */
    BitSet open() {
        while (true) {
            // In this order, another machine's items are never seen without its ledger.
            long items = items();
            Optional<Item> ledger = client.get(LAYER, ID);
            if (ledger.isPresent()) {
                return done(ledger.get());
            }
            if (items > 0) {
                throw conflict("the cluster has " + items + (items == 1 ? " item" : " items")
                        + ", and a restore needs an empty one. Nothing was written");
            }
            if (saved(put(new BitSet()).ifAbsent())) {
                return new BitSet();
            }
        }
    }

    /** Records that all of a part is saved. Gives the parts that are done. */
    synchronized BitSet mark(int part) {
        while (true) {
            Item ledger = client.get(LAYER, ID)
                    .orElseThrow(() -> conflict("the layer " + LAYER + " has gone: it was dropped, or another"
                            + " process has finished this restore"));
            BitSet done = done(ledger);
            done.set(part);
            if (saved(put(done).ifVersion(ledger.version()))) {
                return done;
            }
        }
    }

    /** Ends a restore whose parts are all done, unless the cluster has fewer items than this. */
    boolean close(long lasting) {
        long items = items();
        if (items < lasting) {
            throw conflict("every part was restored, but the cluster has " + items + " items, and the backup "
                    + lasting + " that never expire. Some were deleted meanwhile. Drop every layer and restore again,"
                    + " or drop only " + LAYER + " to keep what is there");
        }
        return client.delete(LAYER, ID).existed();
    }

    private long items() {
        return client.layers().entrySet().stream()
                .filter(layer -> !layer.getKey().equals(LAYER))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private BitSet done(Item ledger) {
        if (!backup.equals(ledger.fields().get(BACKUP_FIELD))) {
            throw conflict(
                    "the cluster holds an unfinished restore of another backup. Finish that, or drop every layer");
        }
        return BitSet.valueOf(ledger.value());
    }

    private Write put(BitSet done) {
        return Write.put(LAYER, ID, -90, 0, done.toByteArray()).fields(Map.of(BACKUP_FIELD, backup));
    }

    /** False if another machine wrote first. */
    private boolean saved(Write write) {
        try {
            return client.write(write).saved();
        } catch (MeanderException e) {
            if (e.code() != ErrorCode.CONFLICT) {
                throw e;
            }
            return false;
        }
    }

    private static MeanderException conflict(String why) {
        return new MeanderException(ErrorCode.CONFLICT, why);
    }
}
