package dev.meander.server.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundState;
import dev.meander.server.ground.KeptRows;
import dev.meander.server.range.RangeState;
import dev.meander.storage.Changes;
import dev.meander.storage.Disk;
import dev.meander.wire.Command;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Makes the first state of new ranges from one copy: loads its rows, applies its {@link Tail}, and cuts out the wanted
 * spans. It works in memory and changes nothing on any disk.
 */
final class Rebuild {
    /**
     * @param metas of the wanted spans, in their order
     * @param rows of those spans, and of no other keys
     * @param floor up to which it has every version that reached it and stayed: the stored floor, or 0 beside a bad block.
     *     The log may raise it by entries that were never committed.
     */
    record Result(List<RangeMeta> metas, Changes rows, long floor) {}

    private final RangeState.Factory factory;
    private final Shelf shelf;
    private final LentRows lent;
    private final Consumer<String> failed;
    /** By the key at which each starts. */
    private final TreeMap<Key, RangeState> states = new TreeMap<>();

    private final Changes changes = new Changes();
    private final StepReplay replay = new StepReplay();
    private long floor = Long.MAX_VALUE;

    Rebuild(RangeState.Factory factory, Shelf shelf, LentRows lent, Consumer<String> failed) {
        this.factory = factory;
        this.shelf = shelf;
        this.lent = lent;
        this.failed = failed;
    }

    /** Each wanted span must lie in one of the copy's parts. */
    void run(ReplicaRecord copy, List<Span> wanted, Consumer<Result> done) {
        Tail tail = new Tail(copy, shelf::record);
        List<Span> parts = tail.parts().stream().map(Wire::span).toList();
        if (!wanted.stream()
                .allMatch(span ->
                        parts.stream().anyMatch(part -> part.intersect(span).equals(span)))) {
            failed.accept("the copy of range " + copy.getRange().getId() + " no longer has those keys");
            return;
        }
        load(Iterables.concat(List.of(copy), tail.absorbed()).iterator(), () -> {
            tail.commands().forEach(command -> apply(Wire.span(copy.getRange()).start(), command));
            states.values().forEach(replay::noteDoubts);
            for (Span span : wanted) {
                cut(span.start());
                if (parts.stream().anyMatch(part -> part.contains(span.end()))) {
                    cut(span.end());
                }
            }
            states.values().forEach(state -> state.save(changes));
            done.accept(new Result(
                    wanted.stream().map(span -> at(span.start()).meta()).toList(), within(new SpanSet(wanted)), floor));
        });
    }

    private void load(Iterator<ReplicaRecord> records, Runnable loaded) {
        if (!records.hasNext()) {
            loaded.run();
            return;
        }
        ReplicaRecord record = records.next();
        Span span = Wire.span(record.getRange());
        RangeState state = factory.create(span, record.getMeta());
        RangeState.Loader loader = state.loader();
        Changes rows = new Changes();
        List<Span> skipped = new ArrayList<>();
        KeptRows.Orphans orphans = new KeptRows.Orphans();
        boolean ground = RangeKind.of(span.start()) == RangeKind.GROUND;
        Disk.RowReader both = new Disk.RowReader() {
            @Override
            public void row(Key key, byte[] name, byte[] value) {
                rows.putRow(key, name, value);
                loader.row(key, name, value);
                if (ground) {
                    orphans.row(key, name, value);
                }
            }

            @Override
            public void end() {
                loader.end();
            }

            @Override
            public boolean salvages() {
                return true;
            }

            @Override
            public void skipped(Span keys) {
                skipped.add(keys);
            }
        };
        Runnable read = () -> {
            if (RangeKind.of(span.start()) == RangeKind.HOME && skipped.stream().anyMatch(span::overlaps)) {
                // Its missing rows would pass for deletes. The next survey finds the damage, and does without this
                // copy.
                failed.accept("the copy of range " + record.getRange().getId() + " has a new bad block");
                return;
            }
            skipped.forEach(replay::addBadBlock);
            floor = Math.min(floor, skipped.isEmpty() ? record.getMeta().getFloor() : 0);
            loader.install();
            orphans.delete(rows);
            changes.addAll(rows);
            states.put(span.start(), state);
            load(records, loaded);
        };
        shelf.read(record, lent.mergedInto(both, span), read, failed);
    }

    private void apply(Key start, Command command) {
        if (command.hasSplit()) {
            command.getSplit()
                    .getPartsList()
                    .forEach(part -> cut(Wire.span(part).start()));
        } else if (command.hasMerge()) {
            RangeState left = at(start);
            RangeState right = requireNonNull(states.remove(states.higherKey(start)));
            left.save(changes);
            right.save(changes);
            RangeState merged =
                    factory.create(Wire.span(command.getMerge()), RangeState.merged(left.meta(), right.meta()));
            merged.takeOver(left, right);
            states.put(start, merged);
        } else if (command.hasSteps() && at(start) instanceof GroundState ground) {
            replay.apply(ground, command, changes);
        } else {
            at(start).apply(command, changes);
        }
    }

    private void cut(Key key) {
        if (!states.containsKey(key)) {
            states.put(key, at(key).splitOff(key, changes));
        }
    }

    private RangeState at(Key key) {
        return requireNonNull(states.floorEntry(key)).getValue();
    }

    /** The other keys may belong to sound replicas on the disk that takes these rows. */
    private Changes within(SpanSet wanted) {
        Changes kept = new Changes();
        changes.replay(new Changes.Target() {
            @Override
            public void putRow(Key key, byte[] name, byte[] value) {
                if (wanted.contains(key)) {
                    kept.putRow(key, name, value);
                }
            }

            @Override
            public void deleteRow(Key key, byte[] name) {
                if (wanted.contains(key)) {
                    kept.deleteRow(key, name);
                }
            }

            @Override
            public void deleteRows(Span span) {
                wanted.spans().stream().filter(span::overlaps).forEach(each -> kept.deleteRows(each.intersect(span)));
            }

            @Override
            public void cullRows(Span span, byte[] prefix) {
                wanted.spans().stream()
                        .filter(span::overlaps)
                        .forEach(each -> kept.cullRows(each.intersect(span), prefix));
            }

            @Override
            public void putRecord(long id, byte[] value) {
                throw new IllegalStateException("a range's state writes only rows");
            }

            @Override
            public void deleteRecord(long id) {
                throw new IllegalStateException("a range's state writes only rows");
            }
        });
        return kept;
    }
}
