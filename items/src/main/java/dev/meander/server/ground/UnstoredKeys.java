package dev.meander.server.ground;

import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import java.util.Map;
import java.util.TreeMap;

/** The absent keys whose last change may not be on the disk yet, by the number of the checkpoint that will bring it there. */
final class UnstoredKeys {
    private final TreeMap<Long, SpanSet> byCheckpoint = new TreeMap<>();

    void add(Span keys, long checkpoint) {
        byCheckpoint.computeIfAbsent(checkpoint, _ -> new SpanSet()).add(keys);
    }

    /** These keys must not be read before that checkpoint is durable. 0 if there is none to wait for. */
    long checkpointOf(Span keys) {
        for (Map.Entry<Long, SpanSet> entry : byCheckpoint.descendingMap().entrySet()) {
            if (entry.getValue().overlaps(keys)) {
                return entry.getKey();
            }
        }
        return 0;
    }

    /** For changes at keys that are not worth telling apart. The span must hold all that have been added. */
    void replaceBy(Span all, long checkpoint) {
        SpanSet known = byCheckpoint.get(checkpoint);
        if (known != null && known.covers(all)) {
            return;
        }
        long last = Math.max(checkpoint, checkpointOf(Span.ALL));
        byCheckpoint.clear();
        add(all, last);
    }

    void forgetUpTo(long durableCheckpoint) {
        byCheckpoint.headMap(durableCheckpoint, true).clear();
    }
}
