package dev.meander.client.internal.routing;

import dev.meander.protocol.ItemName;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An upper bound, for each item, on the stamps of a client's ordinary writes that have ended in doubt. For any thread. */
final class WritesInDoubt {
    /** Several of an import's largest batches, in about 10 MB. */
    static final int MAX_LISTED = 100_000;

    /** By the hash of the name, oldest first. Items that share a hash share the higher bound. */
    private final Map<Long, Long> listed = new LinkedHashMap<>();

    /** The bound of every item. */
    private long unlisted;

    private volatile long highest;

    synchronized void add(ItemName name, long stamp) {
        highest = Math.max(highest, stamp);
        Long earlier = listed.remove(name.hash());
        listed.put(name.hash(), earlier == null ? stamp : Math.max(earlier, stamp));
        if (listed.size() > MAX_LISTED) {
            Iterator<Long> oldest = listed.values().iterator();
            addOfAnyItem(oldest.next());
            oldest.remove();
        }
    }

    synchronized void addOfAnyItem(long stamp) {
        highest = Math.max(highest, stamp);
        unlisted = Math.max(unlisted, stamp);
    }

    /** Over all items; 0 if no write has ended in doubt. */
    long highest() {
        return highest;
    }

    /** Likewise over these. */
    synchronized long highest(List<ItemName> names) {
        return listed.isEmpty()
                ? unlisted
                : names.stream()
                        .mapToLong(name -> listed.getOrDefault(name.hash(), 0L))
                        .reduce(unlisted, Math::max);
    }
}
