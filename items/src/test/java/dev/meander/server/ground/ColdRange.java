package dev.meander.server.ground;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Command;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A ground range with a disk of its own, whose checkpoints and reads happen when the test says. */
class ColdRange implements RangeState.Reads, Changes.Target {
    @SuppressWarnings("ArrayRecordComponent") // Only the comparator looks at it.
    private record Row(Key key, byte[] name) {}

    final GroundState state;
    boolean importing;
    long durable;

    private final TreeMap<Row, byte[]> rows =
            new TreeMap<>(Comparator.comparing(Row::key).thenComparing(Row::name, Arrays::compareUnsigned));
    private final Queue<Runnable> reads = new ArrayDeque<>();
    private Changes changes = new Changes();

    ColdRange(GroundState state) {
        this.state = state;
        changes.setNumber(1);
    }

    /** {@code meanwhile} runs whenever the command has to wait. */
    @Nullable
    Object apply(Command command, Runnable meanwhile) {
        while (!state.resident() && !state.prepare(command, this)) {
            finishReads();
            meanwhile.run();
        }
        return state.apply(command, changes);
    }

    Changes changes() {
        return changes;
    }

    void finishReads() {
        while (!reads.isEmpty()) {
            reads.remove().run();
        }
    }

    void checkpoint() {
        state.save(changes);
        changes.replay(this);
        durable = changes.number();
        changes = new Changes();
        changes.setNumber(durable + 1);
    }

    List<String> stored() {
        return rows.entrySet().stream()
                .map(row -> row.getKey().key + Arrays.toString(row.getValue()))
                .toList();
    }

    /** The rows are as of now, and arrive later. */
    @Override
    public void read(List<Span> spans, long bytes, long checkpoint, RangeState.Loader loader, Runnable ended) {
        if (checkpoint > durable) {
            checkpoint();
        }
        rows.forEach((row, value) -> {
            if (spans.stream().anyMatch(span -> span.contains(row.key))) {
                loader.row(row.key, row.name, value);
            }
        });
        loader.end();
        reads.add(() -> {
            loader.install();
            ended.run();
        });
    }

    @Override
    public void loadWhole() {
        throw new AssertionError("the whole range is wanted");
    }

    @Override
    public Span blocksAround(Span keys) {
        return keys;
    }

    @Override
    public long bytesIn(Span keys) {
        return 0;
    }

    @Override
    public void wake() {}

    @Override
    public boolean isImporting() {
        return importing;
    }

    @Override
    public long nanos() {
        return 0;
    }

    @Override
    public void putRow(Key key, byte[] name, byte[] value) {
        rows.put(new Row(key, name), value);
    }

    @Override
    public void deleteRow(Key key, byte[] name) {
        rows.remove(new Row(key, name));
    }

    @Override
    public void deleteRows(Span span) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void cullRows(Span span, byte[] prefix) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void putRecord(long id, byte[] value) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void deleteRecord(long id) {
        throw new UnsupportedOperationException();
    }
}
