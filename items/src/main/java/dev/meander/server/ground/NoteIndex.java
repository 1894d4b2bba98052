package dev.meander.server.ground;

import java.util.List;

/**
 * The highest version at each key, among the notes in the last pages of a series. It takes in older pages as steps that
 * old ask for them. Keys are known by a hash, so an answer can be too high but never too low.
 */
final class NoteIndex {
    private static final int FIRST_SLOTS = 1024;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    /** The series' own list. It may only grow, and each new note must be {@linkplain #add added}. */
    private final List<NotePage> pages;

    private int firstPage;

    /** Open addressing. A slot is a key's hash and its version, which is 0 if the slot is free. */
    private long[] slots = new long[2 * FIRST_SLOTS];

    private int keys;

    NoteIndex(List<NotePage> pages) {
        this.pages = pages;
        this.firstPage = pages.size();
    }

    /** False if the series has no note at this key whose version is at least the given one. */
    boolean mayHave(long cell, long nameHash, long version) {
        while (firstPage > 0 && pages.get(firstPage - 1).highestSoFar >= version) {
            NotePage page = pages.get(--firstPage);
            for (int end = page.end(); end > 0; end = page.previous(end)) {
                add(page, end);
            }
        }
        return slots[slotOf(hash(cell, nameHash)) + 1] >= version;
    }

    void add(NotePage page, int end) {
        if (4 * keys >= slots.length) {
            grow();
        }
        raise(hash(page.origin(end).cell(), page.hash(end)), page.version(end));
    }

    long memoryBytes() {
        return (long) Long.BYTES * slots.length;
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        keys = 0;
        for (int at = 0; at < old.length; at += 2) {
            if (old[at + 1] != 0) {
                raise(old[at], old[at + 1]);
            }
        }
    }

    private void raise(long hash, long version) {
        int at = slotOf(hash);
        keys += slots[at + 1] == 0 ? 1 : 0;
        slots[at] = hash;
        slots[at + 1] = Math.max(slots[at + 1], version);
    }

    private int slotOf(long hash) {
        int mask = slots.length - 2;
        int at = (int) (hash >>> Long.numberOfLeadingZeros(mask)) & mask;
        while (slots[at + 1] != 0 && slots[at] != hash) {
            at = (at + 2) & mask;
        }
        return at;
    }

    static long hash(long cell, long nameHash) {
        return (cell * SPREAD + nameHash) * SPREAD;
    }
}
