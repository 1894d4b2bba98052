package dev.meander.index;

import com.google.common.primitives.Bytes;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All ground, cut into ranges. */
final class Ranges {
    final TreeMap<Key, GroundIndex> byStart = new TreeMap<>(Map.of(Key.FIRST, new GroundIndex()));

    GroundIndex at(Key key) {
        return byStart.floorEntry(key).getValue();
    }

    void put(Item item) {
        byte[] entry = Bytes.concat(new byte[3], item.row(), new byte[5]);
        at(item.key()).put(item.cell(), item.name(), entry, 3, entry.length - 5);
    }

    void split(Key at) {
        if (!byStart.containsKey(at)) {
            byStart.put(at, at(at).splitOff(at));
        }
    }

    /** Merges the range that holds the key into the one before it, if any. */
    void merge(Key key) {
        Key start = byStart.floorKey(key);
        if (Key.FIRST.isBefore(start)) {
            GroundIndex higher = byStart.remove(start);
            at(start).absorb(higher);
        }
    }

    /** What a server that holds every range offers a request for these spans. */
    Ground ground(List<Span> asked) {
        return (key, limit) -> {
            for (Span span : asked) {
                Key from = Key.max(key, span.start());
                if (from.isBefore(span.end()) && from.isBefore(limit)) {
                    Map.Entry<Key, GroundIndex> range = byStart.floorEntry(from);
                    Key next = byStart.higherKey(from);
                    Span whole = new Span(range.getKey(), next == null ? Key.FIRST_HOME : next);
                    return new Ground.Part(whole.intersect(span), range.getValue());
                }
            }
            return null;
        };
    }
}
