package dev.meander.storage;

import com.google.common.collect.Maps;
import dev.meander.files.Presence;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The stack of runs at one moment, from oldest to newest. A run's rows are <em>visible</em> at the keys that no newer
 * run has erased; elsewhere they are never read, so damage to them does not matter.
 */
record Runs(List<Run> list) {
    Runs {
        list = List.copyOf(list);
    }

    static Runs open(Path dir, List<Long> ids, boolean salvage) throws IOException {
        List<Run> runs = new ArrayList<>();
        try {
            for (long id : ids) {
                runs.add(salvage && !Presence.exists(Run.path(dir, id)) ? Run.missing(dir, id) : Run.open(dir, id));
            }
        } catch (IOException | RuntimeException e) {
            new Runs(runs).close();
            throw e;
        }
        return new Runs(runs);
    }

    List<Long> ids() {
        return list.stream().map(run -> run.id).toList();
    }

    long bytes() {
        return list.stream().mapToLong(Run::bytes).sum();
    }

    /** See {@link Disk#bytesIn}. */
    long bytesIn(Span span) {
        long bytes = 0;
        for (Run run : list) {
            bytes += run.bytesIn(span);
        }
        return bytes;
    }

    /** See {@link Disk#blocksAround}. */
    Span blocksAround(Span span) {
        Key start = Key.FIRST;
        Key end = Key.END;
        for (Run run : list) {
            int first = run.firstBlockFrom(span.start());
            start = first == 0 ? start : Key.max(start, run.keyAfter(first - 1));
            int last = run.firstBlockFrom(span.end());
            if (last > 0 && run.keyAfter(last - 1).equals(span.end())) {
                end = span.end();
            } else if (last < run.blocks()) {
                end = Key.min(end, run.keyAfter(last));
            }
        }
        return new Span(start, end);
    }

    boolean mayHoldLayer(Span span, int[] layers) {
        for (Run run : list) {
            if (run.mayHoldLayer(span, layers)) {
                return true;
            }
        }
        return false;
    }

    long indexBytes() {
        return list.stream().mapToLong(Run::indexBytes).sum();
    }

    Runs between(int from, int to) {
        return new Runs(list.subList(from, to));
    }

    Runs inserting(int at, Run run) {
        List<Run> next = new ArrayList<>(list);
        next.add(at, run);
        return new Runs(next);
    }

    Runs replacing(Runs neighbours, Run run) {
        return inserting(Collections.indexOfSubList(list, neighbours.list), run).without(neighbours.list);
    }

    /** With the other's runs in the place of those that have the same ids. */
    Runs updatedBy(Runs other) {
        Map<Long, Run> byId = Maps.uniqueIndex(other.list, run -> run.id);
        return new Runs(list.stream().map(run -> byId.getOrDefault(run.id, run)).toList());
    }

    Runs without(List<Run> gone) {
        return new Runs(list.stream().filter(run -> !gone.contains(run)).toList());
    }

    /** The keys of the span that no run from this index on has erased. */
    SpanSet visibleBelow(int index, Span span) {
        SpanSet visible = new SpanSet(List.of(span));
        list.subList(index, list.size()).forEach(run -> run.erased.forEach(visible::remove));
        return visible;
    }

    /** The runs whose loss would change no read. */
    List<Run> hidden() {
        List<Run> hidden = new ArrayList<>();
        SpanSet erased = new SpanSet();
        for (Run run : list.reversed()) {
            if ((run.blocks() == 0 || erased.covers(run.extent()))
                    && run.erased.stream().allMatch(erased::covers)
                    && run.culls.lieWithin(erased)) {
                hidden.add(run);
            }
            run.erased.forEach(erased::add);
        }
        return hidden;
    }

    /** The keys at which a block of the run at this index is visible, and known to have failed its checksum. */
    SpanSet damageOf(int index) {
        SpanSet damage = list.get(index).damage();
        if (!damage.isEmpty()) {
            list.subList(index + 1, list.size()).forEach(run -> run.erased.forEach(damage::remove));
        }
        return damage;
    }

    SpanSet damage() {
        SpanSet damage = new SpanSet();
        for (int i = 0; i < list.size(); i++) {
            damageOf(i).spans().forEach(damage::add);
        }
        return damage;
    }

    /**
     * Returns the spans of the bad blocks that it met. Unless it is to {@code salvage}, it stops at the first, having
     * given no row that the block may have overridden.
     */
    List<Span> read(List<Span> spans, Disk.RowReader reader, boolean salvage) {
        MergedRows rows = new MergedRows(list, new SpanSet(spans));
        for (PackedRow row = rows.next(); row != null && (salvage || rows.isWhole()); row = rows.next()) {
            if (!row.isDeletion()) {
                reader.row(
                        row.cell, row.hash, row.bytes, row.start + PackedRow.HEADER_BYTES, row.valueStart(), row.end());
                if (reader.isFull()) {
                    break;
                }
            }
        }
        rows.release();
        if (salvage || rows.isWhole()) {
            rows.lost().forEach(reader::skipped);
            reader.end();
        }
        return rows.lost();
    }

    void close() throws IOException {
        for (Run run : list) {
            run.close();
        }
    }
}
