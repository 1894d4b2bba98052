package dev.meander.transfer.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.LayerNames;
import dev.meander.transfer.Retry;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which parts of which backup a cluster has been given. It is one item in that cluster, there from before the first
 * restored item until after the last. So it shares the fate of what it describes, and every machine of a restore sees it.
 * Each method is safe to repeat.
 *
 * <p>It starts as a <em>claim</em>, which has loaded nothing and binds nobody. The claim becomes a restore only once the
 * homes have been closed and then counted empty. Otherwise it is <em>withdrawn</em>, and its drop opens the cluster. Each
 * step replaces the version that it has seen, so a process that stalls cannot act on what it saw before.
 */
final class Ledger {
    static final String LAYER = LayerNames.RESTORE;

    private static final String ID = "progress";
    private static final String BACKUP_FIELD = "backup";

    /** False once it is withdrawn. */
    private static final String CLAIM_FIELD = "claim";

    private static final String NUMBER_FIELD = "restore";

    /** Counts the recoveries before the parts were done. A later one may have lost some of their items. */
    private static final String EPOCH_FIELD = "epoch";

    /** Of the parts that are done: the items that never expire. */
    private static final String LASTING_FIELD = "lasting";

    /** Only in the restore of one layer: a hash of its name, which may be too long for a field. */
    private static final String LAYER_FIELD = "layer";

    /** The source's time, in milliseconds, if it has one. */
    private static final String TIME_FIELD = "as_of";

    /** @param number for {@link Write#restoring} */
    record Progress(long number, long epoch, BitSet done) {}

    private final MeanderClient client;
    private final Supplier<MeanderClient> connect;
    private final String backup;

    /** The only one that is restored, or empty. */
    private final String layer;

    private final Map<String, Object> description = new HashMap<>();

    /** Whether it has asked for the restore's end, whatever came of that. */
    private boolean closing;

    Ledger(MeanderClient client, Supplier<MeanderClient> connect, Source source) {
        this.client = client;
        this.connect = connect;
        this.backup = source.id();
        this.layer = source instanceof OneLayer one ? one.into() : "";
        description.put(BACKUP_FIELD, backup);
        if (!layer.isEmpty()) {
            description.put(LAYER_FIELD, hashOf(layer));
        }
        source.time().ifPresent(time -> description.put(TIME_FIELD, time.toEpochMilli()));
    }

    /** That of the source of the restore that is under way, if there is one and it has one. */
    static Optional<Instant> timeUnderWay(MeanderClient client) {
        return client.get(LAYER, ID)
                .filter(ledger -> !isClaim(client, ledger))
                .map(ledger -> number(ledger, TIME_FIELD))
                .filter(millis -> millis != 0)
                .map(Instant::ofEpochMilli);
    }

    /** Whether this item of its layer says that the other layer may be loaded only in part. Null stands for all layers. */
    static boolean closes(Item ledger, @Nullable String layer) {
        Object only = ledger.fields().get(LAYER_FIELD);
        return ledger.id().equals(ID)
                && !ledger.fields().containsKey(CLAIM_FIELD)
                && (only == null || (layer != null && only.equals(hashOf(layer))));
    }

    private static String hashOf(String layer) {
        return Hashing.farmHashFingerprint64().hashString(layer, UTF_8).toString();
    }

    /** Fails as {@link #open} would just now, but changes nothing. */
    void probe() {

        long items = client.get(LAYER, ID).isPresent() ? 0 : count();
        Item ledger = client.get(LAYER, ID).orElse(null);
        if (ledger == null && items > 0) {
            throw isOpen(client, layer.isEmpty() ? LAYER : layer) ? notEmpty(items) : lost();
        } else if (ledger != null && !isClaim(client, ledger)) {
            own(ledger);
        }
    }

    /** What a restore of all layers counts includes the ledger. */
    private long count() {
        return layer.isEmpty() ? client.countAll() : client.countRestored(layer);
    }

    private boolean hasOnlyLedger() {
        return count() == (layer.isEmpty() ? 1 : 0);
    }

    /** Whether the cluster may hold a part of any backup. */
    static boolean isUnderWay(MeanderClient client) {
        return client.get(LAYER, ID).filter(ledger -> !isClaim(client, ledger)).isPresent();
    }

    /** Begins the restore, or joins it. The cluster is then closed. */
    Progress open() {
        while (true) {
            // In this order, another machine's items are never seen without its ledger.
            long items = client.get(LAYER, ID).isPresent() ? 0 : count();
            Item ledger = client.get(LAYER, ID).orElse(null);
            if (ledger == null && items > 0) {
                throw isOpen(client, layer.isEmpty() ? LAYER : layer) ? notEmpty(items) : lost();
            } else if (ledger == null) {
                saved(claim(true).ifAbsent());
            } else if (Boolean.FALSE.equals(ledger.fields().get(CLAIM_FIELD))) {
                client.endRestore(ledger.version());
            } else if (isClaim(client, ledger) && !backup.equals(ledger.fields().get(BACKUP_FIELD))) {
                // A number must stand for one layer, or for all, in every range.
                saved(claim(true).ifVersion(ledger.version()));
            } else if (isClaim(client, ledger)) {
                decide(ledger.version());
            } else if (number(own(ledger)) == 0) {
                // 0.3.0 has begun it.
                client.closeHomes(ledger.version(), "");
                saved(put(done(ledger), 0, ledger.version(), 0).ifVersion(ledger.version()));
            } else if (epoch(ledger) < lastRecovery()) {
                saved(put(new BitSet(), 0, number(ledger), lastRecovery()).ifVersion(ledger.version()));
            } else {
                // Also just after `decide`: only this second entry is sure to follow every drop that the first did not
                // stop.
                client.beginRestore(number(ledger), layer);
                return new Progress(number(ledger), epoch(ledger), done(ledger));
            }
        }
    }

    /** Makes the claim of this version a restore of that number, or withdraws it. A cluster in use is not even closed. */
    private void decide(long claim) {
        boolean empty = hasOnlyLedger();
        if (empty) {
            client.closeHomes(claim, layer);
            empty = hasOnlyLedger();
        }
        saved((empty ? put(new BitSet(), 0, claim, lastRecovery()) : claim(false)).ifVersion(claim));
    }

    /** 0.4.0 and 0.5.0 gave a claim its number before they closed the cluster, and may have got no further. */
    private static boolean isClaim(MeanderClient client, Item ledger) {
        return ledger.fields().containsKey(CLAIM_FIELD)
                || (number(ledger) != 0 && !ledger.fields().containsKey(LAYER_FIELD) && isOpen(client, LAYER));
    }

    private static boolean isOpen(MeanderClient client, String layer) {
        try {
            client.count(layer);
            return true;
        } catch (MeanderException e) {
            if (!String.valueOf(e.getMessage()).contains("until `meander restore` is complete")) {
                throw e;
            }
            return false;
        }
    }

    /** Records that all of a part is saved. Gives the parts that are done. */
    synchronized BitSet mark(Progress begun, int part, long lasting) {
        while (true) {
            Item ledger = current(begun);
            BitSet done = done(ledger);
            long total = number(ledger, LASTING_FIELD) + (done.get(part) ? 0 : lasting);
            done.set(part);
            if (saved(put(done, total, begun.number, begun.epoch).ifVersion(ledger.version()))) {
                return done;
            }
        }
    }

    /** For a restore whose parts are all done. Fails if the cluster has fewer items that never expire than this, or than those parts. */
    void check(Progress begun, long least) {
        long items = layer.isEmpty()
                ? client.countLasting() - 1
                : Retry.await(client.async().countRestoredLasting(layer));
        // It was among them only if it is still there.
        long lasting = Math.max(least, number(current(begun), LASTING_FIELD));
        if (items < lasting) {
            throw conflict("every part was restored, but the cluster has " + items + " items that never expire, and"
                    + " the backup " + lasting + ". Some were lost or deleted meanwhile. Drop the layer " + LAYER
                    + " to keep what is there. To restore again, drop " + (layer.isEmpty() ? "the other layers" : layer)
                    + " after that");
        }
    }

    /**
     * Follows a {@link #check}. From then on every home refuses the restore's writes, and takes everybody else's. It fails unless this
     * process has ended the restore, with no recovery since it began.
     */
    void close(Progress begun) {
        boolean repeats = closing;
        if (isRecoveredSince(begun)) {
            throw repeats ? recoveredAtTheEnd() : recovered();
        }
        closing = true;
        long deleted = Retry.await(client.async().endRestore(begun.number));
        if (isRecoveredSince(begun)) {
            throw recoveredAtTheEnd();
        }
        if (client.get(LAYER, ID)
                .filter(ledger -> number(ledger) != begun.number)
                .isPresent()) {
            throw conflict("this restore had ended already, and another has begun");
        }
        if (deleted == 0 && !repeats) {
            throw gone();
        }
    }

    /** By a new client's map. That of a process which has stalled is as old as its stall. */
    private boolean isRecoveredSince(Progress begun) {
        try (MeanderClient fresh = connect.get()) {
            return lastRecovery(fresh) > begun.epoch;
        }
    }

    private Item current(Progress begun) {
        Item ledger = client.get(LAYER, ID)
                .filter(found -> number(found) == begun.number)
                .orElseThrow(Ledger::gone);
        if (Math.max(epoch(ledger), lastRecovery()) > begun.epoch) {
            throw recovered();
        }
        return ledger;
    }

    private static MeanderException gone() {
        return conflict(
                "the layer " + LAYER + " has gone: it was dropped, or another process has finished this restore");
    }

    private static MeanderException recovered() {
        return conflict(
                "the cluster has been recovered during the restore, and may have lost items of any part. Run the restore again, with all its shares");
    }

    private static MeanderException recoveredAtTheEnd() {
        return conflict(
                "the cluster has been recovered during the restore's last step, and may have lost items of any part."
                        + " Run the restore again, with all its shares. If that finds none to resume, first drop what was loaded");
    }

    private long lastRecovery() {
        return lastRecovery(client);
    }

    private static long lastRecovery(MeanderClient client) {
        return client.readMap(map -> map.routes(new Span(Key.FIRST, Key.CONTROL)).stream()
                .mapToLong(route -> Ids.epochOf(route.generation()))
                .max()
                .orElse(0));
    }

    private static long epoch(Item ledger) {
        return number(ledger, EPOCH_FIELD);
    }

    private static long number(Item ledger, String field) {
        return ledger.fields().get(field) instanceof Number number ? number.longValue() : 0;
    }

    @CanIgnoreReturnValue
    private Item own(Item ledger) {
        if (!backup.equals(ledger.fields().get(BACKUP_FIELD))) {
            throw conflict(
                    "the cluster holds an unfinished restore of another backup, time or layer. Finish that, or drop the layer "
                            + LAYER + " and then what it has loaded");
        }
        return ledger;
    }

    private static long number(Item ledger) {
        return ledger.fields().get(NUMBER_FIELD) instanceof String digits ? Long.parseLong(digits) : 0;
    }

    private static BitSet done(Item ledger) {
        return BitSet.valueOf(ledger.value());
    }

    private Write put(BitSet done, long lasting, long number, long epoch) {
        return put(done, Map.of(LASTING_FIELD, lasting, NUMBER_FIELD, Long.toString(number), EPOCH_FIELD, epoch));
    }

    private Write claim(boolean stands) {
        return put(new BitSet(), Map.of(CLAIM_FIELD, stands));
    }

    private Write put(BitSet done, Map<String, Object> state) {
        Map<String, Object> fields = new HashMap<>(description);
        fields.putAll(state);
        return Write.put(LAYER, ID, -90, 0, done.toByteArray()).fields(fields);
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

    /** Nothing then says which backup the items are of, so no run may add to them. */
    private MeanderException lost() {
        return conflict(LayerNames.lostRestore(layer));
    }

    private MeanderException notEmpty(long items) {
        return conflict((layer.isEmpty() ? "the cluster" : "the layer " + layer) + " has " + items
                + (items == 1 ? " item" : " items")
                + ", and a restore needs an empty one. Nothing was written, and no restore is left to resume:"
                + " one that was interrupted in its last step is complete");
    }

    private static MeanderException conflict(String why) {
        return new MeanderException(ErrorCode.CONFLICT, why);
    }
}
