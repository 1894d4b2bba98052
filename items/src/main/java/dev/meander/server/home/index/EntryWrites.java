package dev.meander.server.home.index;

import com.google.protobuf.ByteString;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.server.base.Counters;
import dev.meander.server.home.link.GroundCaller;
import dev.meander.server.home.state.FieldIndexes;
import dev.meander.wire.Failure;
import dev.meander.wire.StepReply;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the entries of one home's changes, for one leader. Nothing here calls back once that has ended. */
public final class EntryWrites {
    private static final long NONE = -1;
    private static final long STUCK_NANOS = 1_000_000_000L;

    private final LedHome home;
    private final FieldIndexes indexes;

    /** Oldest first. */
    private final SequencedSet<Step> underWay = new LinkedHashSet<>();

    EntryWrites(LedHome home) {
        this.home = home;
        this.indexes = home.state().indexes();
    }

    /** Whether the item's layer has an index. */
    public boolean areKept(ItemName item) {
        return indexes.of(item) != null;
    }

    /**
     * Whether a write is to ask for the item's fields before it is logged. A delete most likely removes an entry, and so spares a refusal.
     * While a range of entries is out, any write may need it, and once logged would wait for it, however many pile up.
     */
    public boolean asksFirst(ItemName item, boolean deletes) {
        return areKept(item) && (deletes || areStuck());
    }

    public boolean areStuck() {
        return !underWay.isEmpty() && home.loop().nanos() - underWay.getFirst().sentNanos > STUCK_NANOS;
    }

    /** As {@link GroundCaller#check}, for the ranges that {@link #write} would need. */
    public void check(ChangeRecord change, ByteString old, Consumer<@Nullable Failure> verdict) {
        List<ChangeRecord> steps = new ArrayList<>();
        addSteps(change, old.toByteArray(), steps, steps);
        check(steps.iterator(), verdict);
    }

    private void check(Iterator<ChangeRecord> steps, Consumer<@Nullable Failure> verdict) {
        if (!steps.hasNext()) {
            verdict.accept(null);
            return;
        }
        home.ground().check(steps.next().key(), null, refusal -> {
            if (refusal == null) {
                check(steps, verdict);
            } else {
                verdict.accept(refusal);
            }
        });
    }

    /** A step of this change, with the guard that it needs until its entries have been written. */
    public ChangeRecord guarded(ChangeRecord step, ChangeRecord change) {
        FieldIndexes.Kept kept = indexes.of(change.name());
        return kept == null ? step : step.guarded(kept.guard().of(change));
    }

    /** Puts the new entries of a change, and then removes those of the row with these attributes. */
    public void write(ChangeRecord change, ByteString old, Runnable done) {
        List<ChangeRecord> puts = new ArrayList<>();
        List<ChangeRecord> removals = new ArrayList<>();
        addSteps(change, old.toByteArray(), puts, removals);
        send(puts, () -> send(removals, done));
    }

    /** Puts the entries of new items. */
    public void write(List<ChangeRecord> changes, Runnable done) {
        List<ChangeRecord> puts = new ArrayList<>();
        changes.forEach(change -> addSteps(change, Attributes.NONE, puts, List.of()));
        send(puts, done);
    }

    boolean isWriting(IndexEntries index) {
        return underWay.stream().anyMatch(step -> step.name.layer().equals(index.layer));
    }

    private void addSteps(ChangeRecord change, byte[] old, List<ChangeRecord> puts, List<ChangeRecord> removals) {
        FieldIndexes.Kept kept = indexes.of(change.name());
        if (kept == null) {
            return;
        }
        byte[] own = change.isDeletion() ? Attributes.NONE : change.attributes().toByteArray();
        Map<String, Object> before = fields(old);
        Map<String, Object> after = fields(change.isPatch() ? Attributes.merge(old, own) : own);
        for (IndexEntries index : kept.indexes()) {
            long from = cellOf(index, before.get(index.index.getField()));
            long to = cellOf(index, after.get(index.index.getField()));
            if (to != from && to != NONE) {
                puts.add(index.put(change.name(), to, change.version(), change.cell()));
            }
            if (to != from && from != NONE) {
                removals.add(index.removal(change.name(), from, change.version()));
            }
        }
    }

    static Map<String, Object> fields(byte[] attributes) {
        return Attributes.fields(attributes, 0, attributes.length);
    }

    private static long cellOf(IndexEntries index, @Nullable Object value) {
        return value == null ? NONE : index.cellOf(value);
    }

    /** Any result will do: a step is turned away only for a later change's. */
    void send(List<ChangeRecord> steps, Runnable done) {
        if (steps.isEmpty()) {
            done.run();
            return;
        }
        int[] open = {steps.size()};
        for (ChangeRecord change : steps) {
            Step step = new Step(change.name(), () -> {
                if (--open[0] == 0) {
                    done.run();
                }
            });
            underWay.add(step);
            home.counters().count(Counters.Event.INDEX_ENTRIES_WRITTEN);
            home.ground().send(change.key(), change, step);
        }
    }

    private final class Step implements GroundCaller.Sender {
        final ItemName name;
        final Runnable done;
        final long sentNanos = home.loop().nanos();

        Step(ItemName name, Runnable done) {
            this.name = name;
            this.done = done;
        }

        @Override
        public boolean isWaiting() {
            return home.isCurrent().getAsBoolean();
        }

        @Override
        public void stepped(StepReply.Result result, long floor) {
            underWay.remove(this);
            done.run();
        }
    }
}
