package dev.meander.server.home.index;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.IndexEntries;
import dev.meander.server.base.Counters;
import dev.meander.server.home.link.GroundCaller;
import dev.meander.server.home.state.FieldIndexes;
import dev.meander.wire.StepReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Writes the entries of one home's changes, for one leader. Nothing here calls back once that has ended. */
public final class EntryWrites {
    private static final long NONE = -1;

    private final GroundCaller ground;
    private final FieldIndexes indexes;
    private final Counters counters;
    private final BooleanSupplier isCurrent;

    /** The layer of each step that is under way. */
    private final Multiset<String> underWay = HashMultiset.create();

    public EntryWrites(GroundCaller ground, FieldIndexes indexes, Counters counters, BooleanSupplier isCurrent) {
        this.counters = counters;
        this.ground = ground;
        this.indexes = indexes;
        this.isCurrent = isCurrent;
    }

    /** Whether a change has no old row to be tested against, so that its entries are to be written at once. */
    public boolean areDue(ChangeRecord change) {
        return change.isFresh() && indexes.of(change.name()) != null;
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

    public boolean isWriting(IndexEntries index) {
        return underWay.contains(index.layer);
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
                puts.add(index.put(change.name(), to, change.version()));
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
        for (ChangeRecord step : steps) {
            String layer = step.name().layer();
            underWay.add(layer);
            counters.count(Counters.Event.INDEX_ENTRIES_WRITTEN);
            ground.send(step.key(), step, new GroundCaller.Sender() {
                @Override
                public boolean isWaiting() {
                    return isCurrent.getAsBoolean();
                }

                @Override
                public void stepped(StepReply.Result result, long floor) {
                    underWay.remove(layer);
                    if (--open[0] == 0) {
                        done.run();
                    }
                }
            });
        }
    }
}
