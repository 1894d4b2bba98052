package dev.meander.server.recovery;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundState;
import dev.meander.server.range.state.Erasures;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Command;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ReplicaRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Applies a copy's {@link Tail} to some of its rows, in memory. They must include its notes, and all that the tail names. */
final class TailReplay {
    private final RangeState.Factory factory;
    private final RowTable rows;
    /** By the key at which each starts. */
    private final TreeMap<Key, RangeState> states = new TreeMap<>();

    private final StepReplay replay;

    /**
     * @param records the copy's, and then those that its tail absorbs
     * @param rows are changed
     */
    TailReplay(
            RangeState.Factory factory,
            List<ReplicaRecord> records,
            List<Span> badBlocks,
            LentRows lent,
            RowTable rows) {
        this.replay = new StepReplay(lent);
        this.factory = factory;
        this.rows = rows;
        badBlocks.forEach(replay::addBadBlock);
        for (ReplicaRecord record : records) {
            Span span = Wire.span(record.getRange());
            RangeState state = factory.create(
                    span, record.getMeta().toBuilder().clearItems().build());
            RangeState.Loader loader = state.loader();
            rows.copyOf(span).passAll(loader);
            loader.end();
            loader.install();
            states.put(span.start(), state);
        }
    }

    /** In place of {@link #run}, for items of the ground that the tail does not name. It needs no notes. */
    void runDrops(Tail tail) {
        tail.commands().stream()
                .filter(command -> command.hasDrop() || command.hasSplit() || command.hasMerge())
                .forEach(this::apply);
    }

    /** Gives the metas of the wanted spans. Their counts of items mean nothing. */
    List<RangeMeta> run(Tail tail, List<Span> wanted) {
        tail.commands().stream().limit(tail.committed()).forEach(this::apply);
        long committedMark = at(states.firstKey()).meta().getMark();
        tail.commands().stream().skip(tail.committed()).forEach(this::apply);
        states.values().forEach(replay::noteDoubts);
        Changes changes = new Changes();
        for (Span span : wanted) {
            cut(span.start(), changes);
            if (tail.parts().stream().anyMatch(part -> Wire.span(part).contains(span.end()))) {
                cut(span.end(), changes);
            }
        }
        states.values().forEach(state -> state.save(changes));
        changes.replay(rows);
        List<RangeMeta> metas = new ArrayList<>();
        for (Span span : wanted) {
            RangeMeta.Builder meta = at(span.start()).meta().toBuilder();
            if (Span.HOMES.overlaps(span)) {
                tail.keepCommitted(meta, committedMark);
            }
            metas.add(meta.build());
        }
        return metas;
    }

    private void apply(Command command) {
        Changes changes = new Changes();
        Key start = states.firstKey();
        if (command.hasSplit()) {
            command.getSplit()
                    .getPartsList()
                    .forEach(part -> cut(Wire.span(part).start(), changes));
        } else if (command.hasMerge()) {
            RangeState left = at(start);
            Key border = requireNonNull(states.higherKey(start));
            RangeState right = requireNonNull(states.remove(border));
            left.save(changes);
            right.save(changes);
            Span span = Wire.span(command.getMerge());
            RangeState merged = factory.create(
                    span,
                    Erasures.merged(
                            left.meta(), new Span(span.start(), border), right.meta(), new Span(border, span.end())));
            merged.takeOver(left, right);
            states.put(start, merged);
        } else if (command.hasSteps() && at(start) instanceof GroundState ground) {
            replay.apply(ground, command, changes);
        } else {
            at(start).apply(command, changes);
        }
        changes.replay(rows);
    }

    private void cut(Key key, Changes changes) {
        if (!states.containsKey(key)) {
            states.put(key, at(key).splitOff(key, changes));
        }
    }

    private RangeState at(Key key) {
        return requireNonNull(states.floorEntry(key)).getValue();
    }
}
