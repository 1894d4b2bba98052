package dev.meander.server.ground;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ItemName;
import dev.meander.storage.Changes;
import dev.meander.wire.Note;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Notes in the order that they were made. Only notes at least as new as a given version ever matter, and since versions
 * follow time, those are the last ones. For a prompt step they are few, and late steps share a {@link NoteIndex}. A fetch
 * may be far behind, so it looks for all its names in one pass.
 *
 * <p>Each page is stored as one row at the series' key, under a name that no item can have.
 */
final class NoteSeries {
    private static final int FIRST_ROOM_BYTES = 256;
    private static final int BUCKET_BITS = 8;

    /** Searching more than this for one key costs more than indexing each note. */
    private static final int UNINDEXED_PAGES = 8;

    /** Indexing some pages costs about as much as searching them so many times. */
    private static final int SEARCHES_PER_INDEX = 16;

    record Position(NotePage page, int end) {
        long number() {
            return page.number(end);
        }
    }

    final Key key;

    private final List<NotePage> pages = new ArrayList<>();
    /** The arrays of the pages last forgotten. New pages outlive young collections, which would have to copy them. */
    private final ArrayDeque<byte[]> spare = new ArrayDeque<>();

    /** The last of the pages, or null. */
    private @Nullable NotePage last;

    private long bytes;
    private long highestVersion;

    /**
     * No note from a key has a higher version than the key's bucket. Steps come a little out of order, so without
     * this nearly every arrival would search the last page.
     */
    private final long[] highestByBucket = new long[1 << BUCKET_BITS];

    /** The same for the notes that were loaded or copied, whatever their keys. */
    private long unsortedVersion;

    /** Each late step adds one, up to a limit, and each new page takes one away. */
    private int lateSteps;

    /** From when late steps are many until they have ended, or notes are forgotten. */
    private @Nullable NoteIndex index;

    NoteSeries(Key key) {
        this.key = key;
    }

    /** Rows come in the order of numbers, and before any other use. */
    void load(byte[] row) {
        NotePage page = new NotePage(key, row);
        pages.add(page);
        last = page;
        grew(page, row.length);
        unsortedVersion = highestVersion;
    }

    boolean isEmpty() {
        return pages.isEmpty();
    }

    long memoryBytes() {
        return bytes + (long) spare.size() * NotePage.ROOM_BYTES + (index == null ? 0 : index.memoryBytes());
    }

    /** The newest note at this key, if its version is at least the given one. None there is newer than {@code most}. */
    @Nullable
    Note newest(long cell, ItemName name, long version, long most) {
        if (highestVersion < version || Math.max(unsortedVersion, highestByBucket[bucket(cell, name)]) < version) {
            return null;
        }
        int start = lastPageReaching(most);
        if (indexRulesOut(cell, name, version, start)) {
            return null;
        }
        for (int i = start; i >= 0 && pages.get(i).highestSoFar >= version; i--) {
            NotePage page = pages.get(i);
            for (int end = page.highestVersion < version ? 0 : page.end(); end > 0; end = page.previous(end)) {
                if (page.version(end) >= version && page.isAt(end, cell, name)) {
                    return page.toWire(end);
                }
            }
        }
        return null;
    }

    /** The last page that has a note up to this version, or -1. */
    private int lastPageReaching(long version) {
        int low = version >= highestVersion ? pages.size() : 0;
        for (int high = pages.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (pages.get(middle).lowestFromHere <= version) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low - 1;
    }

    private boolean indexRulesOut(long cell, ItemName name, long version, int start) {
        int older = start - UNINDEXED_PAGES;
        if (older < 0 || pages.get(older).highestSoFar < version) {
            return false;
        }
        lateSteps = Math.min(lateSteps + 1, 2 * SEARCHES_PER_INDEX);
        if (index == null && lateSteps >= SEARCHES_PER_INDEX) {
            index = new NoteIndex(pages);
        }
        return index != null && !index.mayHave(cell, name.hash(), version);
    }

    /** Offers the pages that may have a note that is wanted, newest first. */
    void search(LastNotes wanted) {
        for (int i = pages.size() - 1; i >= 0 && pages.get(i).highestSoFar > wanted.lowestBar(); i--) {
            if (pages.get(i).highestVersion > wanted.lowestBar()) {
                wanted.offer(pages.get(i));
            }
        }
    }

    /** Reads the step's buckets, and the room for its note. */
    long touch(ChangeRecord step) {
        long sum =
                highestByBucket[bucket(step.cell(), step.name())] + highestByBucket[bucket(step.origin(), step.name())];
        return last == null ? sum : sum + last.touch();
    }

    /** Its number must be the highest yet. */
    void add(long number, ItemName name, ChangeRecord step, double fromLat, double fromLon, boolean keepsRow) {
        NotePage page = lastPage(number);
        int before = page.end();
        page.add(number, name, step, fromLat, fromLon, keepsRow);
        grew(page, page.end() - before);
        int bucket = bucket(step.origin(), name);
        highestByBucket[bucket] = Math.max(highestByBucket[bucket], step.version());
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
        index = null;
        long highest = 0;
        int gone = 0;
        List<Position> kept = new ArrayList<>();
        for (; gone < pages.size() && pages.get(gone).firstNumber <= number; gone++) {
            NotePage page = pages.get(gone);
            for (int end = page.end(); end > 0; end = page.previous(end)) {
                if (page.number(end) <= number) {
                    highest = Math.max(highest, page.version(end));
                    KeptRows.delete(page, end, changes);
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
            NotePage rest = newPage(kept.getLast().number());
            kept.reversed().forEach(note -> rest.add(note.page, note.end));
            rest.highestSoFar = rest.highestVersion;
            rest.lowestFromHere =
                    Math.min(rest.lowestVersion, pages.isEmpty() ? Long.MAX_VALUE : pages.getFirst().lowestFromHere);
            bytes += rest.end();
            pages.addFirst(rest);
            save(rest, changes);
        }
        last = pages.isEmpty() ? null : pages.getLast();
        keepRoom(forgotten);
        return highest;
    }

    /**
     * Gives the notes, oldest first. It deletes each stored page and lets go of it on the way, so that copying the notes
     * takes no more memory. The series must not be used again.
     */
    Iterator<Position> dissolve(Changes changes) {
        ArrayDeque<NotePage> rest = new ArrayDeque<>(pages);
        pages.clear();
        last = null;
        spare.clear();
        index = null;
        return Iterators.concat(Iterators.transform(
                Iterables.consumingIterable(rest).iterator(), page -> {
                    changes.deleteRow(page.key, rowName(page));
                    ArrayDeque<Position> notes = new ArrayDeque<>();
                    for (int end = page.end(); end > 0; end = page.previous(end)) {
                        notes.addFirst(new Position(page, end));
                    }
                    return notes.iterator();
                }));
    }

    /** Writes all pages, without a copy. Notes may still be added, since they go behind what has been lent. */
    void lend(Changes changes) {
        for (NotePage page : pages) {
            page.unsaved = false;
            page.lent = true;
            changes.lendRow(page.key, rowName(page), page.array(), page.end());
        }
    }

    /** Writes the pages that have changed, which are the last ones. */
    void save(Changes changes) {
        for (int i = pages.size() - 1; i >= 0 && pages.get(i).unsaved; i--) {
            save(pages.get(i), changes);
        }
    }

    private static void save(NotePage page, Changes changes) {
        page.unsaved = false;
        changes.putRow(page.key, rowName(page), page.array(), 0, page.end());
    }

    /** Its number must be at least the highest yet. */
    void copy(Position note) {
        NotePage page = lastPage(note.number());
        page.add(note.page, note.end);
        grew(page, note.end - note.page.previous(note.end));
        unsortedVersion = highestVersion;
    }

    private static int bucket(long cell, ItemName name) {
        return (int) (NoteIndex.hash(cell, name.hash()) >>> (Long.SIZE - BUCKET_BITS));
    }

    private void grew(NotePage page, int added) {
        bytes += added;
        highestVersion = Math.max(highestVersion, page.highestVersion);
        page.highestSoFar = highestVersion;
        if (page.lowestVersion < page.lowestFromHere) {
            for (int i = pages.size() - 1; i >= 0 && pages.get(i).lowestFromHere > page.lowestVersion; i--) {
                pages.get(i).lowestFromHere = page.lowestVersion;
            }
        }
        if (index != null) {
            index.add(page, page.end());
        }
    }

    /** Notes of one number, which a merge can bring, share a page, so that pages have different names. */
    private NotePage lastPage(long number) {
        if (last == null || (last.end() >= NotePage.FULL_BYTES && last.number(last.end()) != number)) {
            last = newPage(number);
            pages.add(last);
            lateSteps = Math.max(0, lateSteps - 1);
            index = lateSteps == 0 ? null : index;
        }
        return last;
    }

    private NotePage newPage(long firstNumber) {
        byte[] room =
                spare.isEmpty() ? new byte[pages.isEmpty() ? FIRST_ROOM_BYTES : NotePage.ROOM_BYTES] : spare.remove();
        return new NotePage(key, firstNumber, room);
    }

    /** Never more than the notes that remain, so a range that falls quiet keeps none. */
    private void keepRoom(List<NotePage> forgotten) {
        spare.clear();
        for (NotePage page : forgotten) {
            // An array with no room left may be one that the disk lent.
            if (!page.lent
                    && page.array().length == NotePage.ROOM_BYTES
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
