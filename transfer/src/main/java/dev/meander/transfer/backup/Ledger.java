package dev.meander.transfer.backup;

import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Write;
import dev.meander.protocol.LayerNames;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;

/**
 * Which parts of which backup a cluster has been given. It is one item in that cluster, there from before the first
 * restored item until after the last. So it shares the fate of what it describes, and every machine of a restore sees it.
 * Each method is safe to repeat.
 *
 * <p>It starts as a <em>claim</em>, and gets the restore's number once the cluster has been seen empty with the claim in
 * place. So a process that stalls, however long, cannot begin a restore on the strength of what it saw before.
 */
final class Ledger {
    static final String LAYER = LayerNames.RESTORE;

    private static final String ID = "progress";
    private static final String BACKUP_FIELD = "backup";
    private static final String CLAIM_FIELD = "claim";
    private static final String NUMBER_FIELD = "restore";

    /** @param number for {@link Write#restoring} */
    record Progress(long number, BitSet done) {}

    private final MeanderClient client;
    private final String backup;

    Ledger(MeanderClient client, String backup) {
        this.client = client;
        this.backup = backup;
    }

    /** Whether the cluster has one, of any backup. */
    static boolean exists(MeanderClient client) {
        return client.get(LAYER, ID).isPresent();
    }

    /** Begins the restore, or joins it. */
    Progress open() {
        while (true) {
            // In this order, another machine's items are never seen without its ledger. During a restore none are
            // counted.
            long items = exists(client) ? 0 : items();
            Optional<Item> found = client.get(LAYER, ID);
            if (found.isEmpty() && items > 0) {
                throw notEmpty(items);
            } else if (found.isEmpty()) {
                saved(put(new BitSet(), CLAIM_FIELD, true).ifAbsent());
            } else if (number(own(found.get())) == 0) {
                giveNumber(found.get());
            } else {
                return new Progress(number(found.get()), done(found.get()));
            }
        }
    }

    /** A ledger that 0.3.0 has begun has no number either, and is no claim. */
    private void giveNumber(Item ledger) {
        long items = ledger.fields().containsKey(CLAIM_FIELD) ? items() : 0;
        if (items == 0) {
            saved(put(done(ledger), ledger.version()).ifVersion(ledger.version()));
        } else if (saved(Write.delete(LAYER, ID).ifVersion(ledger.version()))) {
            throw notEmpty(items);
        }
    }

    /** Records that all of a part is saved. Gives the parts that are done. */
    synchronized BitSet mark(long number, int part) {
        while (true) {
            Item ledger = current(number);
            BitSet done = done(ledger);
            done.set(part);
            if (saved(put(done, number).ifVersion(ledger.version()))) {
                return done;
            }
        }
    }

    /** For a restore whose parts are all done. Fails if the cluster has fewer items that never expire than this. */
    void check(long number, long lasting) {
        long items = client.countLasting() - 1;
        // It was among them only if it is still there.
        current(number);
        if (items < lasting) {
            throw conflict("every part was restored, but the cluster has " + items + " items that never expire, and"
                    + " the backup " + lasting + ". Some were deleted meanwhile. Drop the layer " + LAYER
                    + " to keep what is there. To restore again, drop the other layers after that");
        }
    }

    /** From then on every home refuses the restore's writes, and takes everybody else's. */
    void close(long number) {
        client.endRestore(number);
        if (client.get(LAYER, ID).filter(ledger -> number(ledger) != number).isPresent()) {
            throw conflict("this restore had ended already, and another has begun");
        }
    }

    private long items() {
        return client.layers().entrySet().stream()
                .filter(layer -> !layer.getKey().equals(LAYER))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private Item current(long number) {
        return client.get(LAYER, ID)
                .filter(ledger -> number(ledger) == number)
                .orElseThrow(() -> conflict("the layer " + LAYER + " has gone: it was dropped, or another"
                        + " process has finished this restore"));
    }

    private Item own(Item ledger) {
        if (!backup.equals(ledger.fields().get(BACKUP_FIELD))) {
            throw conflict("the cluster holds an unfinished restore of another backup. Finish that, or drop the layer "
                    + LAYER + " and then all others");
        }
        return ledger;
    }

    private static long number(Item ledger) {
        return ledger.fields().get(NUMBER_FIELD) instanceof String digits ? Long.parseLong(digits) : 0;
    }

    private static BitSet done(Item ledger) {
        return BitSet.valueOf(ledger.value());
    }

    private Write put(BitSet done, long number) {
        return put(done, NUMBER_FIELD, Long.toString(number));
    }

    private Write put(BitSet done, String field, Object value) {
        return Write.put(LAYER, ID, -90, 0, done.toByteArray()).fields(Map.of(BACKUP_FIELD, backup, field, value));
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

    private static MeanderException notEmpty(long items) {
        return conflict("the cluster has " + items + (items == 1 ? " item" : " items")
                + ", and a restore needs an empty one. Nothing was written, and no restore is left to resume:"
                + " one that was interrupted in its last step is complete");
    }

    private static MeanderException conflict(String why) {
        return new MeanderException(ErrorCode.CONFLICT, why);
    }
}
