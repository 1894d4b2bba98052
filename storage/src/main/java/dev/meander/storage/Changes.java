package dev.meander.storage;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The difference between two checkpoints, in order. Rows are items and homes; records are everything else. */
public final class Changes {
    /** Takes the changes in order. A row is identified by its key and name together. */
    public interface Target {
        void putRow(Key key, byte[] name, byte[] value);

        void deleteRow(Key key, byte[] name);

        void deleteRows(Span span);

        void putRecord(long id, byte[] value);

        void deleteRecord(long id);
    }

    private final List<Consumer<Target>> steps = new ArrayList<>();
    private long bytes;

    /** No method may be given an array that changes afterwards. */
    public void putRow(Key key, byte[] name, byte[] value) {
        add(name.length + value.length, target -> target.putRow(key, name, value));
    }

    public void deleteRow(Key key, byte[] name) {
        add(name.length, target -> target.deleteRow(key, name));
    }

    public void deleteRows(Span span) {
        add(0, target -> target.deleteRows(span));
    }

    public void putRecord(long id, byte[] value) {
        add(value.length, target -> target.putRecord(id, value));
    }

    public void deleteRecord(long id) {
        add(0, target -> target.deleteRecord(id));
    }

    /** Roughly the memory held; 0 only when there is no change. */
    public long bytes() {
        return bytes;
    }

    public void replay(Target target) {
        steps.forEach(step -> step.accept(target));
    }

    private void add(int size, Consumer<Target> step) {
        bytes += size + 64;
        steps.add(step);
    }
}
