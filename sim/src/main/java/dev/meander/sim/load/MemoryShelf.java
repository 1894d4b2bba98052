package dev.meander.sim.load;

import static java.util.Objects.requireNonNull;

import dev.meander.transfer.archive.Base;
import dev.meander.transfer.archive.Catalog;
import dev.meander.transfer.archive.Frame;
import dev.meander.transfer.archive.Shelf;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** An archive's files, in memory. */
final class MemoryShelf implements Shelf {
    /** Ends the archive's process in the middle of a commit. */
    static final class Crash extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Map<String, NavigableMap<Long, Frame>> series = new HashMap<>();
    private final BooleanSupplier crashes;
    private Catalog catalog;

    MemoryShelf(Catalog empty, BooleanSupplier crashes) {
        this.catalog = empty;
        this.crashes = crashes;
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public void append(String name, long at, Frame frame) {
        NavigableMap<Long, Frame> frames = series.computeIfAbsent(name, _ -> new TreeMap<>());
        frames.tailMap(at).clear();
        frames.put(at, frame);
    }

    @Override
    public void commit(Catalog next) {
        if (crashes.getAsBoolean()) {
            throw new Crash();
        }
        catalog = next;
        series.keySet()
                .removeIf(name -> !name.equals(Catalog.CHANGES)
                        && next.bases().stream().map(Base::series).noneMatch(name::equals));
        if (!next.bases().isEmpty()) {
            series.getOrDefault(Catalog.CHANGES, new TreeMap<>())
                    .headMap(next.bases().getFirst().changesFrom())
                    .clear();
        }
    }

    @Override
    public void read(String name, long from, long to, Predicate<Frame> reader) {
        for (long at = from; at < to; ) {
            Frame frame = requireNonNull(requireNonNull(series.get(name)).get(at));
            at = reader.test(frame) ? at + frame.bytes() : to;
        }
    }
}
