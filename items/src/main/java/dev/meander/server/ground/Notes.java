package dev.meander.server.ground;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterators;
import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ItemName;
import dev.meander.server.ground.NoteSeries.Position;
import dev.meander.server.shape.Piece;
import dev.meander.storage.Changes;
import dev.meander.wire.Note;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A range's notes. A note stays when something newer comes to its key, which is harmless, as it leads to that in the
 * end. New notes join the series at the range's first key. The series of an absorbed range stays where it is until it
 * has been forgotten, so a merge copies nothing.
 */
final class Notes {
    /** In key order. The first is the range's own, and the only one that may be empty. */
    private final List<NoteSeries> series = new ArrayList<>(1);

    /** In the middle of a split: each series holds the notes of one part, and may be empty. */
    private boolean divided;

    Notes(Key start) {
        series.add(new NoteSeries(start));
    }

    static boolean isPage(byte[] rowName) {
        return rowName[0] == 0 && !KeptRows.isKept(rowName) && !Piece.isPiece(rowName);
    }

    /** Rows come in key order. */
    void load(Key key, byte[] row) {
        if (!series.getLast().key.equals(key)) {
            series.add(new NoteSeries(key));
        }
        series.getLast().load(row);
    }

    /** The other must have been saved, and is not to be used again. */
    Notes mergedWith(Notes higher) {
        higher.series.stream().filter(each -> !each.isEmpty()).forEach(series::add);
        return this;
    }

    boolean areAtStart() {
        return series.size() == 1;
    }

    long memoryBytes() {
        long bytes = 0;
        for (int i = 0; i < series.size(); i++) {
            bytes += series.get(i).memoryBytes();
        }
        return bytes;
    }

    /** The newest note at this key, if its version is at least the given one. None there is newer than {@code most}. */
    @Nullable
    Note newest(long cell, ItemName name, long version, long most) {
        Note newest = null;
        for (int i = 0; i < series.size(); i++) {
            Note note = series.get(i).newest(cell, name, newest == null ? version : newest.getVersion(), most);
            newest = note == null ? newest : note;
        }
        return newest;
    }

    /** For each of these names, its last note at any key, if that is above the version given. */
    Map<ItemName, Note> last(Map<ItemName, Long> after) {
        LastNotes last = new LastNotes(after);
        series.forEach(each -> each.search(last));
        return last.found;
    }

    /** See {@link StepPrefetch}. */
    long touch(ChangeRecord step) {
        return series.getFirst().touch(step);
    }

    /** Its number must be the highest yet. */
    void add(long number, ItemName name, ChangeRecord step, double fromLat, double fromLon, boolean keepsRow) {
        series.getFirst().add(number, name, step, fromLat, fromLon, keepsRow);
    }

    /** Only those whose {@link NotePage#layerBit} is among these. */
    void forEachAfter(long number, long layerBits, ObjIntConsumer<NotePage> action) {
        for (int i = 0; i < series.size(); i++) {
            series.get(i).forEachAfter(number, layerBits, action);
        }
    }

    /** Returns the highest version among the notes forgotten. */
    long forgetUpTo(long number, Changes changes) {
        long highest = 0;
        for (NoteSeries each : series) {
            highest = Math.max(highest, each.forgetUpTo(number, changes));
        }
        series.subList(1, series.size()).removeIf(NoteSeries::isEmpty);
        return highest;
    }

    /** Sorts the notes into the parts of a split, in one pass. Each cut must then be split off, the highest first. */
    void divide(List<Key> cuts, Changes changes) {
        Iterator<Position> all = Iterators.mergeSorted(
                series.stream().map(each -> each.dissolve(changes)).toList(),
                Comparator.comparingLong(Position::number));
        Key start = series.getFirst().key;
        series.clear();
        series.add(new NoteSeries(start));
        cuts.forEach(cut -> series.add(new NoteSeries(cut)));
        while (all.hasNext()) {
            Position note = all.next();
            int found = Collections.binarySearch(cuts, note.page().origin(note.end()));
            series.get(found >= 0 ? found + 1 : -found - 1).copy(note);
        }
        series.forEach(each -> each.lend(changes));
        divided = true;
    }

    Notes splitOff(Key from, Changes changes) {
        if (!divided) {
            divide(List.of(from), changes);
        }
        checkState(series.getLast().key.equals(from), "the notes were divided elsewhere");
        Notes right = new Notes(from);
        right.series.set(0, series.removeLast());
        divided = series.size() > 1;
        return right;
    }

    /** Writes the pages that have changed. */
    void save(Changes changes) {
        series.getFirst().save(changes);
    }
}
