package dev.meander.server.ground;

import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.wire.Note;
import dev.meander.wire.StoredNote;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A range's notes, by key and in the order that they were made, so the recent and the old are both at hand. */
final class Notes {
    /** Equal to any other note at the same key. */
    static final class Entry {
        final long cell;
        final ItemName name;
        long number;
        long version;
        double fromLat;
        double fromLon;
        boolean deleted;
        double toLat;
        double toLon;
        long toCell;
        /** Something newer has taken its key. */
        boolean replaced;

        Entry(long cell, ItemName name) {
            this.cell = cell;
            this.name = name;
        }

        Entry(long cell, ItemName name, StoredNote stored) {
            this(cell, name);
            Note note = stored.getNote();
            number = stored.getNumber();
            version = note.getVersion();
            fromLat = note.getFromLat();
            fromLon = note.getFromLon();
            deleted = note.getDeleted();
            toLat = note.getToLat();
            toLon = note.getToLon();
            toCell = note.getToCell();
        }

        Key key() {
            return name.groundKey(cell);
        }

        /** Without the name, which a stored row has in its key. */
        Note.Builder toWire() {
            return Note.newBuilder()
                    .setVersion(version)
                    .setFromLat(fromLat)
                    .setFromLon(fromLon)
                    .setDeleted(deleted)
                    .setToLat(toLat)
                    .setToLon(toLon)
                    .setToCell(toCell);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Entry entry && cell == entry.cell && name.equals(entry.name);
        }

        @Override
        public int hashCode() {
            return Long.hashCode(cell) ^ name.hashCode();
        }
    }

    private static final int BYTES_EACH = 200;

    private final Map<Entry, Entry> byKey = new HashMap<>();
    private final ArrayDeque<Entry> inOrder = new ArrayDeque<>();

    Notes() {}

    Notes(List<Entry> loaded) {
        loaded.stream().sorted(Comparator.comparingLong(entry -> entry.number)).forEach(this::add);
    }

    long memoryBytes() {
        return (long) inOrder.size() * BYTES_EACH;
    }

    @Nullable
    Entry get(long cell, ItemName name) {
        return byKey.isEmpty() ? null : byKey.get(new Entry(cell, name));
    }

    /** Its number must be the highest yet, and its key free. */
    void add(Entry entry) {
        byKey.put(entry, entry);
        inOrder.add(entry);
    }

    void remove(Entry entry) {
        entry.replaced = true;
        byKey.remove(entry);
    }

    void forEachAfter(long number, Consumer<Entry> action) {
        for (Iterator<Entry> newestFirst = inOrder.descendingIterator(); newestFirst.hasNext(); ) {
            Entry entry = newestFirst.next();
            if (entry.number <= number) {
                return;
            }
            if (!entry.replaced) {
                action.accept(entry);
            }
        }
    }

    void forgetUpTo(long number, Consumer<Entry> forgotten) {
        while (!inOrder.isEmpty() && inOrder.element().number <= number) {
            Entry entry = inOrder.remove();
            if (!entry.replaced) {
                byKey.remove(entry);
                forgotten.accept(entry);
            }
        }
    }

    Notes splitOff(Key from) {
        Notes right = new Notes();
        inOrder.removeIf(entry -> {
            if (!entry.replaced && !entry.key().isBefore(from)) {
                right.add(entry);
                return true;
            }
            return entry.replaced;
        });
        right.inOrder.forEach(byKey::remove);
        return right;
    }
}
