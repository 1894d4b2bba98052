package dev.meander.server.ground;

import dev.meander.protocol.ItemName;
import dev.meander.wire.Note;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** Finds the last note of each of many names in one pass over a range's notes, which have no index by name. */
final class LastNotes {
    final Map<ItemName, Note> found = new HashMap<>();

    /** The version that a note of each name must be above. */
    private final Map<ItemName, Long> bars;

    private final long[] hashes;
    private long lowestBar;
    private boolean raised;

    LastNotes(Map<ItemName, Long> after) {
        bars = new HashMap<>(after);
        hashes = after.keySet().stream().mapToLong(ItemName::hash).sorted().toArray();
        lowestBar = Collections.min(bars.values());
    }

    /** No note up to this version is wanted. */
    long lowestBar() {
        if (raised) {
            raised = false;
            lowestBar = Collections.min(bars.values());
        }
        return lowestBar;
    }

    void offer(NotePage page) {
        for (int end = page.end(); end > 0; end = page.previous(end)) {
            if (page.version(end) > lowestBar && Arrays.binarySearch(hashes, page.hash(end)) >= 0) {
                ItemName name = page.name(end);
                if (page.version(end) > bars.getOrDefault(name, Long.MAX_VALUE)) {
                    raised |= bars.replace(name, lowestBar, page.version(end));
                    bars.put(name, page.version(end));
                    found.put(name, page.toWire(end));
                }
            }
        }
    }
}
