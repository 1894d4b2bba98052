package dev.meander.protocol;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The entries of a map, in the order of their last changes. */
final class MapLog {
    abstract static class Entry {
        final long position;
        boolean removed;

        Entry(long position) {
            this.position = position;
        }
    }

    /** Up to an eighth of them have been removed. */
    private final List<Entry> entries = new ArrayList<>();

    private int removed;

    /** Its position is above all others. */
    void add(Entry entry) {
        entries.add(entry);
    }

    void remove(Entry entry) {
        entry.removed = true;
        if (8 * ++removed > entries.size()) {
            entries.removeIf(each -> each.removed);
            removed = 0;
        }
    }

    int size() {
        return entries.size() - removed;
    }

    void clear() {
        entries.clear();
        removed = 0;
    }

    /** A view. */
    Iterable<Entry> after(long position) {
        int found = Collections.binarySearch(Lists.transform(entries, entry -> entry.position), position);
        return Iterables.filter(entries.subList(Math.abs(found + 1), entries.size()), entry -> !entry.removed);
    }
}
