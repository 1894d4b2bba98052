package dev.meander.server.home.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.Wire;
import dev.meander.protocol.WriteRecord;
import dev.meander.protocol.WriteRecords;
import dev.meander.server.base.VersionClock;
import dev.meander.server.home.state.HomeRow.Receipt;
import dev.meander.server.home.state.WriteFence.Verdict;
import dev.meander.server.range.state.Lookahead;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.server.range.state.Retention;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.HomeMend;
import dev.meander.wire.HomeTime;
import dev.meander.wire.IndexTable;
import dev.meander.wire.InsertReceipt;
import dev.meander.wire.InsertRequest;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RestoreStep;
import dev.meander.wire.WriteResult;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where each item of one home is. It gives every change its version, and holds it until the ground has followed. */
public final class HomeState implements RangeState {
    /** A change whose ground stays down must not keep every later receipt of its home for good, only for a stall and this. */
    private static final long MAX_HELD_BACK_MICROS = 30_000_000;

    /** For one name. They may last for any time, and its row must not grow without bound. */
    private static final int MAX_RECEIPTS_AHEAD = 64;

    /** An entry with less has too few writes to overlap their cache misses by itself. */
    private static final int SMALL_ENTRY_BYTES = 2 << 10;

    private static final Decision CROWDED =
            refusal(Failure.Code.STALE_STAMP, "too many clients' stamps for this item are ahead of the servers' clock");
    private static final Decision MISROUTED = refusal(Failure.Code.MISROUTED, "the home has changed");
    private static final Decision OVERTAKEN =
            refusal(Failure.Code.NOT_SENT, "the item was dropped after the write had read it");
    private static final Decision NOT_DUE = refusal(Failure.Code.CONFLICT, "the item has not expired");
    private static final Decision STALE =
            refusal(Failure.Code.STALE_STAMP, "the write is older than its home remembers");
    private static final Decision VOIDED =
            new Decision(STALE.result().toBuilder().setVoided(true).build(), null, false, false);

    /** A change that is logged, and not yet logged as done. */
    public static final class Pending {
        public final ItemName name;
        public final ChangeRecord change;

        /** Whether this replica, as leader, has seen it arrive. Not replicated. */
        public boolean arrived;

        // Copies, so that ending it reads nothing else.
        final int bytes;
        final int itemCount;
        final boolean deletes;

        Pending(ChangeRecord change) {
            this.name = change.name();
            this.change = change;
            this.bytes = change.size();
            this.itemCount = change.itemCount();
            this.deletes = change.isDeletion();
        }

        public WriteResult result(boolean existed) {
            return WriteResult.newBuilder()
                    .setVersion(change.version())
                    .setExisted(existed)
                    .build();
        }
    }

    /** What became of one logged write: it is either settled, or pending until the ground has followed. */
    public record Decision(
            @Nullable WriteResult settled, @Nullable Pending pending, boolean existed, boolean repeated) {
        public WriteResult result() {
            return pending == null ? requireNonNull(settled) : pending.result(existed);
        }
    }

    private final Retention.Samples retentionSamples = new Retention.Samples();
    private Span span;
    private final HomeRows rows;
    private @Nullable LayerCounts counts;
    private final PendingChanges pending = new PendingChanges();

    private final ReceiptLedger ledger = new ReceiptLedger();
    private final InsertReceipts inserts;
    private final LayerCuts cuts;
    private final RestoreFence fence;
    private final LayerFences layerFences;
    private final KeyReceipts keys;
    private final FieldIndexes indexes;
    private long items;
    private long bytes;
    private long highestVersion;

    /** How many items have a deadline. */
    private long expiring;

    private HomeTime time;

    /** Receipts up to this version have expired, so a write stamped below it may be a repeat that nobody can tell. */
    private long forgotten;

    /** How many names the next entry waits for. */
    private int awaited;

    /** With no rows in memory. */
    public HomeState(Span span, RangeMeta meta) {
        this(new HomeRows(span, meta.getMark()), meta);
    }

    private HomeState(HomeRows rows, RangeMeta meta) {
        this.span = rows.span();
        this.rows = rows;
        this.items = meta.getItems();
        this.bytes = meta.getBytes();
        this.highestVersion = meta.getMark();
        this.expiring = meta.getExpiring();
        this.time = meta.getTime();
        this.forgotten = meta.getForgotten();
        meta.getReceiptCountsList().forEach(ledger::restore);
        ledger.forget(forgotten);
        this.inserts = new InsertReceipts(meta);
        this.cuts = new LayerCuts(meta);
        this.fence = new RestoreFence(meta);
        this.keys = new KeyReceipts(span, meta);
        this.layerFences = new LayerFences(meta);
        this.indexes = new FieldIndexes(meta);
        meta.getPendingList().stream()
                .sorted(Comparator.comparingLong(Change::getVersion))
                .forEach(change -> pending.add(new Pending(ChangeRecord.of(change))));
    }

    public HomeRows rows() {
        return rows;
    }

    /** It has all that memory holds, which is the truth for the names that {@link HomeRows#knows}. */
    public HomeTable table() {
        return rows.table();
    }

    /** Takes a row that has been read from the disk, or {@link HomeRow#ABSENT}. */
    void offer(ItemName name, HomeRow row) {
        rows.offer(name, row, forgotten);
    }

    /** Whether a bulk insert that has these among its names is no repeat, and would probably be skipped whole. */
    public boolean wouldSkip(long insert, Stream<ItemName> sample) {
        return inserts.get(insert) == null
                && sample.allMatch(name ->
                        span.contains(name.homeKey()) && table().get(name).exists());
    }

    public List<Pending> pending() {
        return pending.all();
    }

    /** The pending change of this name, once the ground has taken it: until then a floor may yet raise its version. Null for a patch, which is not the whole item. */
    public @Nullable ChangeRecord arrived(ItemName name, HomeRow row) {
        Pending found = pending.of(name, row);
        return found != null && found.arrived && !found.change.isPatch() ? found.change : null;
    }

    /** The row's change, if it is not done and this leader has not seen it arrive. */
    public @Nullable ChangeRecord yetToArrive(ItemName name, HomeRow row) {
        Pending found = pending.of(name, row);
        return found == null || found.arrived ? null : found.change;
    }

    public boolean knowsCounts() {
        return counts == null ? countsQuickly() : counts.isKnown();
    }

    /** Changes that are logged count, whether or not the ground has followed yet. Unless they are known, a census must begin now. */
    public LayerCounts counts() {
        if (counts == null) {
            counts = countsQuickly() ? new LayerCounts(table()) : new LayerCounts();
        }
        return counts;
    }

    private boolean countsQuickly() {
        return rows.isWhole() && (table().hasCodesForAllLayers() || items <= LayerCounts.MAX_SPELLED_OUT);
    }

    void forgetCounts() {
        counts = null;
    }

    /** The rows' deadlines are in this time. */
    public HomeTime time() {
        return time;
    }

    public boolean hasExpiring() {
        return expiring > 0;
    }

    public long lasting() {
        return items - expiring;
    }

    /** False if no item in memory has a deadline up to this time. */
    public boolean mayBeDue(long millis) {
        return expiring > 0 && table().earliestDeadline() <= millis;
    }

    /** Whether a drop has deleted this version of the item, though its row may still be here and on the ground. */
    public boolean isDropped(ItemName name, long version) {
        return cuts.covers(name, version);
    }

    public ReceiptLedger ledger() {
        return ledger;
    }

    public KeyReceipts keys() {
        return keys;
    }

    public FieldIndexes indexes() {
        return indexes;
    }

    public LayerCuts cuts() {
        return cuts;
    }

    /** Those whose rows this home has yet to clear. */
    public Stream<Drop> unfinishedDrops() {
        return cuts.underWay().stream().map(Cut::getDrop);
    }

    /** The highest version that a drop of the layer has deleted, as far as this home remembers, or 0. */
    public long lastCut(String layer) {
        return cuts.upTo(layer);
    }

    /** How far this home is with the step's drop. Needs no rows. */
    public DropStepReply report(DropStep step) {
        DropStepReply.Builder reply =
                DropStepReply.newBuilder().setSpan(Wire.of(span)).setMark(highestVersion);
        Drop drop = step.getDrop();
        reply.setOvertaken(drop.getFence() != 0
                && layerFences.writtenSince(drop.getLayer(), drop.getCaller(), drop.getFence(), highestVersion));
        Cut cut = cuts.of(drop, step.getRun());
        if (cut != null) {
            long upTo = cut.getVersion() == 0 ? Long.MAX_VALUE : cut.getVersion();
            reply.setCut(cut)
                    .setPending(pending.all().stream()
                            .anyMatch(each -> each.change.version() <= upTo
                                    && each.name.layer().equals(cut.getDrop().getLayer())));
        }
        return reply.build();
    }

    /** It has forgotten its receipts, and the cuts that it has cleared, up to this version. */
    public long forgotten() {
        return forgotten;
    }

    /** The ground has followed every change up to this version. */
    public long settledVersion() {
        return Math.min(highestVersion, pending.lowestVersion() - 1);
    }

    public long highestVersion() {
        return highestVersion;
    }

    /** All of them, that is. Other commands read the rows that they name. */
    @Override
    public boolean needsRows(Command command) {
        return command.hasSplit()
                || command.getHome().hasMend()
                || (command.hasDrop() && command.getDrop().getKind() == DropStep.Kind.CLEAR);
    }

    @Override
    public boolean prepare(Command command, Reads reads) {
        if (needsRows(command)) {
            reads.loadWhole();
            return false;
        }
        if (awaited > 0) {
            return false;
        }
        List<ItemName> names = namesToRead(command.getHome());
        List<ItemName> missing =
                names.stream().filter(name -> !rows.knows(name)).toList();
        if (missing.isEmpty()) {
            return true;
        }
        rows.pin(names);
        awaited = missing.size();
        RowLookup.begin(this, missing, reads, found -> {
            awaited -= found.size();
            if (awaited == 0) {
                reads.wake();
            }
        });
        return false;
    }

    @Override
    public boolean isSelfContained() {
        return resident() && !rows.isBeingRead() && (counts == null || counts.isKnown());
    }

    private List<ItemName> namesToRead(HomeBatch batch) {
        List<ItemName> names = PackedItems.names(batch.getInsert().getItems());
        if (!batch.getFresh()) {
            WriteRecords.of(batch).forEach(write -> names.add(write.name()));
        }
        for (Place again : batch.getAgainList()) {
            Pending change = pending.get(again.getVersion());
            if (change != null) {
                names.add(change.name);
            }
        }
        names.removeIf(name -> !span.contains(name.homeKey()));
        return names;
    }

    /** Returns a decision for each of the batch's {@code again}, then for each of its writes; or an {@link Insertion}. */
    @Override
    public @Nullable Object apply(Command command, Changes changes) {
        if (command.hasForget()) {
            forgotten = Math.max(forgotten, command.getForget());
            cuts.forget(forgotten);
            inserts.forget(forgotten);
            ledger.forget(forgotten);
            return null;
        }
        if (command.hasPolicy()) {
            return cuts.policies.apply(command.getPolicy(), span, fence);
        }
        if (command.hasPolicyCopy()) {
            cuts.policies.copies.take(command.getPolicyCopy());
            return null;
        }
        if (command.hasIndexes()) {
            indexes.apply(command.getIndexes(), fence);
            return null;
        }
        if (command.hasRestore()) {
            return take(command.getRestore(), changes);
        }
        if (command.hasDrop()) {
            take(command.getDrop(), changes);
            return report(command.getDrop());
        }
        HomeBatch batch = command.getHome();
        rows.pin(List.of());
        time = batch.hasTime() ? batch.getTime() : time;
        if (batch.hasKeyPeriods()) {
            keys.advance(batch.getKeyPeriods(), changes);
        }
        for (int i = 0; i < batch.getDoubtedKeysCount(); i++) {
            keys.addDoubted(batch.getDoubtedKeys(i), changes);
        }
        for (Place done : batch.getDoneList()) {
            pending.remove(done.getVersion());
        }
        for (int i = 0; i < batch.getDoneVersionsCount(); i++) {
            pending.remove(batch.getDoneVersions(i));
        }
        batch.getDonePackedList().forEach(pending::removePacked);
        if (batch.hasInsert()) {
            return insert(batch, changes);
        }
        if (batch.hasMend()) {
            mend(batch.getMend(), changes);
        }
        int again = batch.getAgainCount();
        List<WriteRecord> writes = WriteRecords.of(batch);
        Decision[] decisions = new Decision[again + writes.size()];
        for (int i = 0; i < again; i++) {
            decisions[i] = renumber(batch.getAgain(i), batch, changes);
        }
        for (int i = 0; i < writes.size(); i++) {
            if (i % RowPrefetch.CAPACITY == 0 && writes.size() > 1) {
                prefetchRows(writes.subList(i, Math.min(writes.size(), i + RowPrefetch.CAPACITY)));
            }
            ItemName name = writes.get(i).name();
            decisions[again + i] =
                    span.contains(name.homeKey()) ? decide(name, writes.get(i), batch, changes) : MISROUTED;
        }
        return decisions;
    }

    @Override
    public void prefetch(Command command, Lookahead lookahead) {
        HomeBatch batch = command.getHome();
        if (batch.getWritesCount() == 0 && batch.getRecords().size() < SMALL_ENTRY_BYTES) {
            RowPrefetch prefetch = lookahead.part(RowPrefetch.class, () -> new RowPrefetch(RowPrefetch.CAPACITY));
            WriteRecords.of(batch)
                    .forEach(write -> prefetch.add(table(), write.change().hash()));
        }
    }

    private void prefetchRows(List<WriteRecord> writes) {
        RowPrefetch prefetch = new RowPrefetch(writes.size());
        writes.forEach(write -> prefetch.add(table(), write.change().hash()));
        prefetch.run();
    }

    private @Nullable Failure take(RestoreStep step, Changes changes) {
        boolean wasStandby = fence.isMirror();
        if (step.getYields() && step.getBegun() > cuts.upTo(LayerNames.RESTORE)) {
            // The next restore could claim the cluster only once the ground had opened.
            fence.endUpTo(cuts.upTo(LayerNames.RESTORE));
        }
        Failure refusal = fence.take(step);
        if (wasStandby || fence.isMirror()) {
            // Clocks may lag, and a mirror's number is above all versions that came before it, here or in its source.
            highestVersion = Math.max(highestVersion, Math.max(step.getBegun(), step.getEnded()));
        }
        if (wasStandby && !fence.isMirror()) {
            // Any request key may have been used in the source.
            keys.doubt(changes);
        }
        return refusal;
    }

    private void take(DropStep step, Changes changes) {
        layerFences.met(step.getDrop().getCaller(), highestVersion);
        if (step.hasOwnHome() && !Wire.span(step.getOwnHome()).equals(span)) {
            return;
        }
        if (step.hasRestore() && fence.whyNoDrop(step.getDrop().getLayer(), step.getRestore()) != null) {
            return;
        }
        if (step.getKind() == DropStep.Kind.CLEAR) {
            clear(step, changes);
        } else if (step.getKind() == DropStep.Kind.PROGRESS) {
            cuts.noteProgress(step);
        } else if (step.getRun() == 0) {
            highestVersion = cuts.version2.take(step, highestVersion, forgotten, fence);
        } else if (cuts.take(step, span, forgotten)) {
            highestVersion = Math.max(highestVersion, step.getVersion());
            if (step.getVersion() != 0) {
                Drop drop = step.getDrop();
                layerFences.deleted(drop.getLayer(), drop.getCaller(), drop.getStamp());
                if (step.getKeepsFences()) {
                    layerFences.erased(drop.getLayer());
                }
            }
            if (step.getEndsRestore()) {
                fence.endUpTo(step.getVersion());
            }
        }
    }

    private void clear(DropStep step, Changes changes) {
        Cut cut = cuts.of(step.getDrop(), step.getRun());
        if (cut == null || cut.getCleared() != 0) {
            return;
        }
        if (cut.getRun() != 0 && cut.getVersion() == 0) {
            cuts.remove(cut);
            return;
        }
        if (cut.getRun() != 0 && cut.getDrop().getLayer().equals(LayerNames.RESTORE)) {
            fence.endUpTo(cut.getVersion());
        }
        if (step.getLeavesRows()) {
            cut = cuts.reopening(cut, step.getClock());
        }
        LayerClearing clearing = new LayerClearing(cut, step.getKeepsFences(), items, forgotten, changes);
        table().clear(clearing, changes);
        clearing.finish(span);
        if (step.getLeavesRows()) {
            String layer = cut.getDrop().getLayer();
            CutRows.put(layer, cuts.highestKnown(layer), span, changes);
        }
        items -= clearing.items;
        bytes -= clearing.nameBytes;
        expiring -= clearing.expiring;
        if (counts != null) {
            counts.add(cut.getDrop().getLayer(), -clearing.items);
        }
        cuts.put(cut.toBuilder()
                .setCleared(nextVersion(0))
                .clearProgress()
                .setDeleted(cut.getDeleted() + clearing.items + step.getDeleted())
                .setTracked(step.getTracked())
                .build());
        rows.changedBefore(highestVersion);
    }

    private Decision decide(ItemName name, WriteRecord write, HomeBatch batch, Changes changes) {
        checkState(batch.getFresh() || rows.knows(name), "a row is not in memory");
        HomeRow row = table().get(name);
        if (!batch.getFresh() && pending.of(name, row) != null) {
            return MISROUTED;
        }
        if (cuts.closing(name) != null) {
            return refusal(LayerCuts.closed(name));
        }
        if (write.client() == 0) {
            boolean due = row.deadline() != 0 && row.deadline() <= batch.getExpiredMs();
            if (!due) {
                return NOT_DUE;
            }
            long version = nextVersion(batch.getClock());
            WriteFence last = WriteFence.of(row, forgotten);
            layerFences.deleted(name.layer(), last.caller(), last.began());
            List<Receipt> receipts = row.liveReceipts(forgotten, null);
            receipts = write.caller() == 0 ? receipts : last.marking(receipts, nextVersion(0));
            return change(name, row, write, new HomeRow(HomeRow.NOWHERE, version, receipts), batch, changes);
        }
        Receipt last = row.receiptOf(write.client(), forgotten);
        if (last != null && last.stamp() == write.stamp()) {
            return new Decision(result(last), null, last.existed(), true);
        }
        // A receipt lasts until its stamp is forgotten, so any write whose receipt has expired fails the second test.
        if ((last != null && write.stamp() < last.stamp())
                || write.stamp() < forgotten
                || (write.stampedAt() != 0 && write.stampedAt() < forgotten)) {
            return STALE;
        }
        if (cuts.outdates(name, write.stamp())) {
            return cuts.voids(name, write.stamp()) ? VOIDED : STALE;
        }
        if (isAhead(write, batch.getClock()) && row.receiptsAhead(forgotten, write.client()) >= MAX_RECEIPTS_AHEAD) {
            return CROWDED;
        }
        Failure fenced = fence.admit(name, write.restore(), batch);
        if (fenced != null) {
            return refusal(fenced);
        }
        boolean exists = isItem(name, row);
        if (write.inspected() != 0 && (!exists || row.version() != write.inspected())) {
            return OVERTAKEN;
        }
        boolean conflict = write.isUnmet()
                || (write.ifAbsent() && exists)
                || (write.needsItem() && !exists)
                || (write.ifVersion() != 0 && (!exists || row.version() != write.ifVersion()));
        Verdict verdict = !conflict && WriteFence.hasWaited(write, batch.getClock())
                ? judge(name, row, write, exists)
                : Verdict.IN_ORDER;
        if (verdict == Verdict.REFUSED) {
            return refusal(write.fence() < forgotten ? WriteFence.TOO_OLD : WriteFence.OVERTAKEN);
        }
        layerFences.met(write.caller(), highestVersion);
        highestVersion += write.folded();
        long version = nextVersion(leastVersion(write, batch.getClock()));

        // A conflict gets a receipt too, or a delayed copy of the same request could still succeed.
        Receipt receipt = new Receipt(write.client(), write.stamp(), version, exists, conflict, write.fieldsAfter());
        if (!write.keyDigest().isEmpty()) {
            keys.add(write.keyDigest(), receipt, changes);
        }
        List<Receipt> receipts = date(row, write, receipt, verdict, batch.getDatesWrites());
        if (conflict
                || (write.change().isDeletion() && !row.exists())
                || (write.restore() != 0 && exists && !fence.isMirror())) {
            store(name, row, row.with(receipts), changes);
            return new Decision(result(receipt), null, exists, false);
        }
        long to = write.change().isDeletion()
                ? HomeRow.NOWHERE
                : write.change().keepsPosition() ? row.cell() : write.change().cell();
        long deadline = write.change().isDeletion()
                ? 0
                : write.ttlMillis() > 0
                        ? batch.getLatestMs() + write.ttlMillis()
                        : write.change().isPatch() && exists ? row.deadline() : 0;
        return change(name, row, write, new HomeRow(to, version, deadline, receipts), batch, changes);
    }

    private Verdict judge(ItemName name, HomeRow row, WriteRecord write, boolean exists) {
        boolean layerPassed = row.exists()
                ? layerFences.writtenSince(name.layer(), write.caller(), write.fence(), highestVersion)
                : layerFences.deletedSince(name.layer(), write.caller(), write.fence(), highestVersion);
        return WriteFence.of(row, forgotten).judge(write, exists, layerPassed, cuts.overtakes(name, write), forgotten);
    }

    /**
     * Tells the fences of a write that has been decided, and gives the receipts that its row has then.
     *
     * @param dated false for an entry of an earlier version, where versions stand for all beginnings but those of gateways' puts and patches
     */
    private List<Receipt> date(HomeRow row, WriteRecord write, Receipt receipt, Verdict verdict, boolean dated) {
        List<Receipt> receipts = row.liveReceipts(forgotten, receipt);
        long began = dated || write.caller() != 0 ? write.began() : receipt.version();
        boolean deletes = !receipt.conflict() && write.change().isDeletion();
        boolean marks =
                write.caller() != 0 || (receipt.conflict() ? dated : WriteFence.isLate(began, receipt.version()));
        if (!receipt.conflict()) {
            layerFences.saved(write.name().layer(), write.caller(), began);
        }
        if (!marks && !deletes) {
            return receipts;
        }
        WriteFence before = WriteFence.of(row, forgotten);
        WriteFence after = receipt.conflict() ? before : before.after(write, receipt.existed(), verdict, forgotten);
        if (deletes) {
            layerFences.deleted(write.name().layer(), write.caller(), dated ? began : receipt.version());
        }
        if (deletes && dated) {
            layerFences.deleted(write.name().layer(), before.caller(), before.began());
        }
        return marks ? after.marking(receipts, nextVersion(0)) : receipts;
    }

    private Insertion insert(HomeBatch batch, Changes changes) {
        InsertRequest request = batch.getInsert();
        long clock = batch.getClock();
        InsertReceipt earlier = inserts.get(request.getId());
        if (earlier != null) {
            Set<ItemName> names = Set.copyOf(PackedItems.names(request.getItems()));
            return pending.all().stream().anyMatch(each -> each.change.isFresh() && names.contains(each.name))
                    ? Insertion.failed(
                            Wire.failure(Failure.Code.IN_DOUBT, "the ground has yet to take some of the items"))
                    : new Insertion(null, earlier, List.of());
        }
        if (request.getStamp() < forgotten) {
            return Insertion.failed(STALE.result().getFailure());
        }
        Insertion insertion =
                Insertion.of(request, nextVersion(Math.max(clock, request.getStamp() + 1)), table(), (name, row) -> {
                    boolean taken = span.contains(name.homeKey())
                            && hasNoTraceOf(name)
                            && cuts.admitsInsert(name, request.getStamp())
                            && fence.admit(name, request.getRestore(), batch) == null;
                    if (taken) {
                        highestVersion = row.version();
                        layerFences.saved(name.layer(), 0, highestVersion);
                        store(name, HomeRow.ABSENT, row, changes);
                    }
                    return taken;
                });
        insertion.pending().forEach(change -> pending.add(new Pending(ChangeRecord.of(change))));
        inserts.add(insertion.receipt());
        return insertion;
    }

    /** Replicas sweep the rows of deleted items at different times, so one that may be swept counts as gone. */
    private boolean hasNoTraceOf(ItemName name) {
        checkState(rows.knows(name), "a row is not in memory");
        HomeRow row = table().get(name);
        return row.isForgottenBy(forgotten) && pending.of(name, row) == null;
    }

    /** A version is above its write's stamp, unless that would take it ahead of the clock. */
    public static long leastVersion(WriteRecord write, long clock) {
        return isAhead(write, clock) ? clock : Math.max(clock, write.stamp() + 1);
    }

    static boolean isAhead(WriteRecord write, long clock) {
        return write.outranksDoubt() && !VersionClock.admitsStamp(write.stamp(), clock);
    }

    /** The row of a dropped item still says where the ground may have it, so a write departs from there. */
    public boolean isItem(ItemName name, HomeRow row) {
        return row.exists() && !isDropped(name, row.version());
    }

    /** Whether the row has the receipt of this very write, so that logging it again would change nothing. */
    public boolean isRepeat(HomeRow row, long client, long stamp) {
        Receipt last = row.receiptOf(client, forgotten);
        return last != null && last.stamp() == stamp;
    }

    /** Stores the row that a write leads to, and holds its change for the ground. */
    private Decision change(
            ItemName name, HomeRow old, WriteRecord write, HomeRow row, HomeBatch batch, Changes changes) {
        boolean existed = isItem(name, old);
        boolean leaves = old.exists() && old.cell() != row.cell();
        ChangeRecord asked = write.change();
        int flags = leaves ? ChangeRecord.HAS_ORIGIN : 0;
        if (asked.isDeletion()) {
            // A home has a time only from version 3 on.
            flags |= write.client() == 0 && time.getClocksCount() > 0 ? ChangeRecord.EXPIRED : 0;
        } else {
            flags |= old.exists() ? 0 : ChangeRecord.FRESH;
            if (asked.isPatch() && !existed) {
                asked = asked.withAttributes(
                        ByteString.copyFrom(Attributes.merge(
                                Attributes.NONE, asked.attributes().toByteArray())),
                        false);
            }
            if (write.ttlMillis() > 0 || (batch.getRestatesDeadlines() && row.deadline() != 0)) {
                asked = asked.withAttributes(
                        Attributes.withDeadline(asked.attributes(), row.deadline() + time.getSkewMs()), true);
            }
        }
        Pending logged = new Pending(asked.decided(
                flags,
                row.version(),
                row.exists() ? row.cell() : 0,
                leaves ? old.cell() : 0,
                batch.getNamesBases() ? old.version() : 0));
        pending.add(logged);
        store(name, old, row, changes);
        return new Decision(null, logged, existed, false);
    }

    /** Gives a change that met a floor a newer version. */
    private Decision renumber(Place again, HomeBatch batch, Changes changes) {
        Pending old = pending.remove(again.getVersion());
        if (old == null) {
            return MISROUTED;
        }
        ItemName name = old.name;
        long version = nextVersion(batch.getClock());
        // A newer version must not lift an item out of a drop.
        boolean dropped = isDropped(name, again.getVersion());
        Change.Builder change = dropped ? deletion(old.change) : old.change.toWire().toBuilder();
        Pending renumbered =
                new Pending(ChangeRecord.of(change.setVersion(version).build()));
        pending.add(renumbered);
        inserts.renumber(again.getVersion(), version);
        keys.renumber(again.getVersion(), version, changes);
        HomeRow row = table().get(name);
        List<Receipt> receipts = row.liveReceipts(forgotten, null).stream()
                .map(r -> r.version() == again.getVersion()
                        ? new Receipt(r.client(), r.stamp(), version, r.existed(), false, r.fields())
                        : r)
                .toList();
        if (batch.getDatesWrites() || WriteFence.markOf(row, forgotten) != null) {
            receipts = WriteFence.of(row, forgotten).marking(receipts, nextVersion(0));
        }
        HomeRow next = dropped
                ? new HomeRow(HomeRow.NOWHERE, version, receipts)
                : new HomeRow(row.cell(), version, row.deadline(), receipts);
        store(name, row, next, changes);
        return new Decision(null, renumbered, true, false);
    }

    /** Takes away the copy that a change which has not arrived would have replaced. */
    private static Change.Builder deletion(ChangeRecord change) {
        return Change.newBuilder()
                .setName(change.name().toWire())
                .setDeleted(true)
                .setOrigin(change.hasOrigin() ? change.origin() : change.cell());
    }

    private void mend(HomeMend mend, Changes changes) {
        if (mend.getSetBack() && mend.getRowsList().stream().anyMatch(place -> place.getDeadlineMs() != 0)) {
            time = Skew.beforeMend(time, expiring > 0);
        }
        for (Place place : mend.getRowsList()) {
            ItemName name = ItemName.of(place.getName());
            Pending dropped = pending.of(name, table().get(name));
            if (dropped != null) {
                pending.remove(dropped.change.version());
                keys.renumber(dropped.change.version(), 0, changes);
            }
            HomeRow row = table().get(name);
            long deadline = place.getDeadlineMs() == 0
                    ? 0
                    : Math.max(1, place.getDeadlineMs() + place.getAllowanceMs() - Skew.least(time));
            time = Skew.allowing(time, place.getAllowanceMs(), deadline);
            // No client has the id 0. The row of an item that does not exist is deleted when its last receipt expires.
            Receipt sweep =
                    place.getCell() == HomeRow.NOWHERE ? new Receipt(0, 0, highestVersion + 1, false, false) : null;
            store(
                    name,
                    row,
                    new HomeRow(place.getCell(), place.getVersion(), deadline, row.liveReceipts(forgotten, sweep)),
                    changes);
        }
        if (mend.getSetBack()) {
            mend.getCutsList().forEach(step -> take(step, changes));
            cuts.version2.setBack(mend.getMark());
            fence.catchUp(mend.getRestoreOpen(), mend.getRestoreLayer(), mend.getRestoreEnded());
            cuts.policies.catchUp(mend.getPolicyCopiesList(), span);
        }
        if (mend.getDoubtsKeys()) {
            keys.doubt(changes);
        }
        if (mend.getMark() != 0) {
            cuts.callOffUncut();
        }
        // A revived home may lag, and its mark says which items it knew. So that must stay until the last mend.
        boolean comparing = mend.getSetBack() && mend.getMark() == 0;
        rows.changedBefore(comparing ? highestVersion + 1 : nextVersion(mend.getMark()));
        forgotten = Math.max(forgotten, mend.getForgotten());
        layerFences.doubt(highestVersion + 1);
        ledger.forget(forgotten);
        inserts.forget(forgotten);
    }

    private long nextVersion(long atLeast) {
        highestVersion = Math.max(highestVersion + 1, atLeast);
        return highestVersion;
    }

    private void store(ItemName name, HomeRow old, HomeRow row, Changes changes) {
        int grown = (row.exists() ? 1 : 0) - (old.exists() ? 1 : 0);
        items += grown;
        ledger.replace(name, old, row);
        cuts.version2.countReplaced(name, old, row);
        expiring += Long.signum(row.deadline()) - Long.signum(old.deadline());
        if (counts != null) {
            counts.add(name, grown);
        }
        bytes += (long) grown * name.bytes().length;
        Key key = name.homeKey();
        table().put(key.cell(), name.bytes(), row);
        changes.putRow(key, name.bytes(), row.encode());
    }

    public static WriteResult result(Receipt receipt) {
        WriteResult.Builder result = WriteResult.newBuilder().setExisted(receipt.existed());
        if (receipt.conflict()) {
            String found = receipt.existed()
                    ? "the item exists, and not as the condition requires"
                    : "the item does not exist";
            return result.setFailure(Wire.failure(Failure.Code.CONFLICT, found)).build();
        }
        return result.setVersion(receipt.version())
                .setFieldsAfter(receipt.fields())
                .build();
    }

    private static Decision refusal(Failure.Code code, String message) {
        return refusal(Wire.failure(code, message));
    }

    private static Decision refusal(Failure failure) {
        return new Decision(WriteResult.newBuilder().setFailure(failure).build(), null, false, false);
    }

    @Override
    public boolean tidy(Changes changes) {
        keys.deleteExpired(changes);
        return rows.sweep(forgotten, changes);
    }

    @Override
    public void save(Changes changes) {
        keys.save(changes);
    }

    @Override
    public Runnable checkpointed() {
        long version = highestVersion;
        return () -> rows.saved(version);
    }

    @Override
    public RangeMeta meta() {
        RangeMeta.Builder meta = layerFences.describe(keys.describe(indexes.describe(RangeMeta.newBuilder())));
        return cuts.describe(fence.describe(
                        time.getReachedMs() == 0 && time.getAllowanceMs() == 0 ? meta : meta.setTime(time)))
                .setItems(items)
                .setBytes(bytes)
                .setMark(highestVersion)
                .setExpiring(expiring)
                .setForgotten(forgotten)
                .addAllPending(pending.toWire())
                .addAllInserts(inserts.all())
                .build();
    }

    @Override
    public RangeMeta withUnreplicated(RangeMeta meta) {
        return ledger.describe(meta.toBuilder()).build();
    }

    @Override
    public IndexTable indexTable() {
        return indexes.table();
    }

    @Override
    public RestoreFence restoreFence() {
        return fence;
    }

    @Override
    public long items() {
        return items;
    }

    @Override
    public long bytes() {
        return bytes;
    }

    @Override
    public boolean resident() {
        return rows.isWhole();
    }

    @Override
    public Loader loader() {
        return loader(true);
    }

    @Override
    public Loader budgetedLoader() {
        return loader(false);
    }

    private Loader loader(boolean holdsKeys) {
        return new HomeLoader(span, items, Math.min(forgotten, rows.clean()), holdsKeys, (table, segments) -> {
            rows.setWhole(table);
            keys.list(segments);
        });
    }

    @Override
    public long extraBytes() {
        return keys.bytes();
    }

    @Override
    public long memoryBesideRows() {
        return keys.memoryBytes();
    }

    @Override
    public @Nullable List<Key> halvingOfExtra() {
        return !keys.isLoaded()
                ? null
                : quantiles(2).stream().filter(keys::areDividedBy).toList();
    }

    /** The load of its rows comes first, and lists its receipts. */
    @Override
    public boolean prepareSplit(Reads reads) {
        return !resident() || keys.prepareSplit(reads);
    }

    /** Rows that are not on the disk yet stay, so no read ever waits for a checkpoint. */
    @Override
    public boolean mayEvict(Shortage shortage) {
        return false;
    }

    @Override
    public void evict() {
        throw new UnsupportedOperationException("a home sheds its rows");
    }

    /** A byte of a home saves more reads than one of the ground, so homes keep their share of memory while the ground can give. */
    @Override
    public Shed shed(long wantedBytes, Shortage shortage) {
        if (shortage.urgent() && counts != null && counts.areWorthForgetting()) {
            forgetCounts();
        }
        return shortage.urgent() || shortage.homesExceedShare() ? rows.shed(shortage.urgent()) : Shed.NOTHING;
    }

    @Override
    public long memoryBytes() {
        return rows.memoryBytes() + keys.memoryBytes() + (counts == null ? 0 : counts.memoryBytes());
    }

    @Override
    public long pendingBytes() {
        return pending.memoryBytes();
    }

    @Override
    public RangeState splitOff(Key from, Changes changes) {
        HomeRows moved = rows.splitOff(from);
        long[] totals = moved.table().count();
        RangeMeta meta = cuts.splitOff(new Span(from, span.end()), meta().toBuilder())
                .setItems(totals[0])
                .setBytes(totals[1])
                .setExpiring(totals[2])
                .clearPending()
                .addAllPending(pending.all().stream()
                        .filter(each -> !each.name.homeKey().isBefore(from))
                        .map(each -> each.change.toWire())
                        .toList())
                .build();
        HomeState right = new HomeState(moved, meta);
        keys.splitOff(right.keys, changes);
        counts = null;
        meta.getPendingList().forEach(change -> pending.remove(change.getVersion()));
        items -= totals[0];
        bytes -= totals[1];
        expiring -= totals[2];
        span = new Span(span.start(), from);
        return right;
    }

    /** Hashes are even, so equal widths make equal parts. */
    @Override
    public List<Key> quantiles(int parts) {
        long width = (span.end().cell() - span.start().cell()) / parts;
        return IntStream.range(1, parts)
                .mapToObj(i -> new Key(span.start().cell() + i * width, 0))
                .toList();
    }

    @Override
    public Retention.Samples retentionSamples() {
        return retentionSamples;
    }

    @Override
    public long unforgottenMark() {
        return unforgottenMark(0);
    }

    /** A client still waits for a pending change, so the time of its receipt must not start to run. */
    @Override
    public long unforgottenMark(long stallNanos) {
        long heldBack = MAX_HELD_BACK_MICROS + stallNanos / 1000;
        long mark = Math.clamp(pending.lowestVersion() - 1, highestVersion - heldBack, highestVersion);
        return mark > forgotten ? mark : 0;
    }
}
