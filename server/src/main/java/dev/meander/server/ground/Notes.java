package dev.meander.server.ground;

import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Note;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A range's notes in the order that they were made. There is no index by key: only a note at least as new as a given
 * version ever matters, and since versions follow time, those are among the last few. A note stays when something newer
 * comes to its key, which is harmless, as it leads to that in the end.
 *
 * <p>Each page is stored as one row at the range's first key, under a name that no item can have.
 */
final class Notes {
    private static final int FIRST_ROOM_BYTES = 256;

    private record Position(NotePage page, int end) {}

    private final Key start;
    private final List<NotePage> pages = new ArrayList<>();
    /** The arrays of the pages last forgotten. New pages outlive young collections, which would have to copy them. */
    private final ArrayDeque<byte[]> spare = new ArrayDeque<>();

    private long bytes;
    private long highestVersion;
    /** After a merge, the stored pages that have been sorted into new ones. The next change replaces them on disk. */
    private List<NotePage> unsorted = List.of();

    Notes(Key start) {
        this.start = start;
    }

    static boolean isPage(byte[] rowName) {
        return rowName[0] == 0;
    }

    /** Rows come in key order, which for one key is the order of numbers. */
    void load(Key key, byte[] row) {
        pages.add(new NotePage(key, row));
        grew(row.length);
    }

    /** After loading. A merge leaves pages at two keys, whose numbers interleave. */
    void sort() {
        if (pages.stream().anyMatch(page -> !page.key.equals(start))) {
            unsorted = List.copyOf(pages);
            interleave();
        }
    }

    /** What loading the pages of both would give. Both must have been saved, and are not to be used again. */
    Notes mergedWith(Notes higher) {
        if (higher.pages.isEmpty()) {
            return this;
        }
        Notes merged = new Notes(start);
        merged.unsorted = Stream.of(this, higher)
                .flatMap(side -> (side.unsorted.isEmpty() ? side.pages : side.unsorted).stream())
                .toList();
        merged.pages.addAll(pages);
        merged.pages.addAll(higher.pages);
        merged.interleave();
        return merged;
    }

    private void interleave() {
        List<Position> all = takeAll();
        all.sort(Comparator.comparingLong(note -> note.page.number(note.end)));
        all.forEach(this::copy);
    }

    /** Before any change. Not done by {@link #sort}, so that what is stored depends on the log alone. */
    void dropUnsorted(Changes changes) {
        unsorted.forEach(page -> changes.deleteRow(page.key, rowName(page)));
        unsorted = List.of();
    }

    long memoryBytes() {
        return bytes + (long) spare.size() * NotePage.ROOM_BYTES;
    }

    /** The newest note at this key, if its version is at least the given one. */
    @Nullable
    Note newest(long cell, ItemName name, long version) {
        if (highestVersion < version) {
            return null;
        }
        for (int i = pages.size() - 1; i >= 0 && pages.get(i).highestSoFar >= version; i--) {
            NotePage page = pages.get(i);
            for (int end = page.highestVersion < version ? 0 : page.end(); end > 0; end = page.previous(end)) {
                if (page.version(end) >= version && page.isAt(end, cell, name)) {
                    return page.toWire(end);
                }
            }
        }
        return null;
    }

    /** Its number must be the highest yet. */
    void add(long number, ItemName name, Change step, double fromLat, double fromLon) {
        NotePage page = lastPage(number);
        int before = page.end();
        page.add(number, name, step, fromLat, fromLon);
        grew(page.end() - before);
    }

    /** Newest first, and only those whose {@link NotePage#layerBit} is among these. */
    void forEachAfter(long number, long layerBits, ObjIntConsumer<NotePage> action) {
        for (NotePage page : pages.reversed()) {
            if ((page.layerBits & layerBits) == 0 && page.firstNumber > number) {
                continue;
            }
            for (int end = page.end(); end > 0; end = page.previous(end)) {
                if (page.number(end) <= number) {
                    return;
                }
                if (layerBits == NotePage.ALL_LAYERS || (page.layerBit(end) & layerBits) != 0) {
                    action.accept(page, end);
                }
            }
        }
    }

    /** Returns the highest version among the notes forgotten. */
    long forgetUpTo(long number, Changes changes) {
        long highest = 0;
        int gone = 0;
        List<Position> kept = new ArrayList<>();
        for (; gone < pages.size() && pages.get(gone).firstNumber <= number; gone++) {
            NotePage page = pages.get(gone);
            for (int end = page.end(); end > 0; end = page.previous(end)) {
                if (page.number(end) <= number) {
                    highest = Math.max(highest, page.version(end));
                } else {
                    kept.add(new Position(page, end));
                }
            }
            bytes -= page.end();
            changes.deleteRow(page.key, rowName(page));
        }
        List<NotePage> forgotten = List.copyOf(pages.subList(0, gone));
        pages.subList(0, gone).clear();
        if (!kept.isEmpty()) {
            NotePage rest = newPage(kept.getLast().page.number(kept.getLast().end));
            kept.reversed().forEach(note -> rest.add(note.page, note.end));
            rest.highestSoFar = rest.highestVersion;
            bytes += rest.end();
            pages.addFirst(rest);
            save(rest, changes);
        }
        keepRoom(forgotten);
        return highest;
    }

    Notes splitOff(Key from, Changes changes) {
        dropUnsorted(changes);
        pages.forEach(page -> changes.deleteRow(page.key, rowName(page)));
        Notes right = new Notes(from);
        for (Position note : takeAll()) {
            (note.page.origin(note.end).isBefore(from) ? this : right).copy(note);
        }
        save(changes);
        right.save(changes);
        return right;
    }

    /** Writes the pages that have changed, which are the last ones. */
    void save(Changes changes) {
        for (int i = pages.size() - 1; i >= 0 && pages.get(i).unsaved && unsorted.isEmpty(); i--) {
            save(pages.get(i), changes);
        }
    }

    private static void save(NotePage page, Changes changes) {
        page.unsaved = false;
        changes.putRow(page.key, rowName(page), page.array(), 0, page.end());
    }

    private List<Position> takeAll() {
        List<Position> newestFirst = new ArrayList<>();
        forEachAfter(0, NotePage.ALL_LAYERS, (page, end) -> newestFirst.add(new Position(page, end)));
        pages.clear();
        bytes = 0;
        return newestFirst.reversed();
    }

    private void copy(Position note) {
        lastPage(note.page.number(note.end)).add(note.page, note.end);
        grew(note.end - note.page.previous(note.end));
    }

    private void grew(int added) {
        bytes += added;
        highestVersion = Math.max(highestVersion, pages.getLast().highestVersion);
        pages.getLast().highestSoFar = highestVersion;
    }

    /** Notes of one number, which a merge can bring, share a page, so that pages have different names. */
    private NotePage lastPage(long number) {
        NotePage last = pages.isEmpty() ? null : pages.getLast();
        if (last == null || (last.end() >= NotePage.FULL_BYTES && last.number(last.end()) != number)) {
            last = newPage(number);
            pages.add(last);
        }
        return last;
    }

    private NotePage newPage(long firstNumber) {
        return new NotePage(start, firstNumber, spare.isEmpty() ? new byte[FIRST_ROOM_BYTES] : spare.remove());
    }

    /** Never more than the notes that remain, so a range that falls quiet keeps none. */
    private void keepRoom(List<NotePage> forgotten) {
        spare.clear();
        for (NotePage page : forgotten) {
            // An array with no room left may be one that the disk lent.
            if (page.array().length == NotePage.ROOM_BYTES
                    && page.end() < NotePage.ROOM_BYTES
                    && spare.size() < pages.size()) {
                spare.add(page.array());
            }
        }
    }

    private static byte[] rowName(NotePage page) {
        return ByteBuffer.allocate(9).put((byte) 0).putLong(page.firstNumber).array();
    }
}
