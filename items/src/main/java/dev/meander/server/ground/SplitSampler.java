package dev.meander.server.ground;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.index.GroundIndex;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.server.range.state.RangeState;
import java.util.List;
import java.util.TreeMap;

/** What a split needs to know of a range that is not in memory, found in one pass over its stored rows that keeps few of them. */
final class SplitSampler implements RangeState.Loader {
    private static final int SAMPLE = 1024;

    /** As {@link GroundIndex#count} and {@link GroundIndex#bytes}. */
    static final class Size {
        long items;
        long bytes;
    }

    private final long expectedItems;
    private final GroundIndex sample = new GroundIndex();
    private final TreeMap<Key, Size> parts = new TreeMap<>();
    private long seen;
    private boolean done;

    /** @param starts of the parts to measure, the range's own first key among them */
    SplitSampler(long expectedItems, List<Key> starts) {
        this.expectedItems = expectedItems;
        starts.forEach(start -> parts.put(start, new Size()));
    }

    @Override
    public void row(Key key, byte[] name, byte[] row) {
        if (!GroundRows.isItem(name)) {
            return;
        }
        Size part = requireNonNull(parts.floorEntry(key)).getValue();
        part.items++;
        part.bytes += row.length - Rows.HEADER_BYTES;
        if (seen++ % Math.max(1, expectedItems / SAMPLE) == 0) {
            ItemName item = new ItemName(name);
            sample.put(
                    key.cell(),
                    item,
                    Rows.of(item, Rows.lat(row, 0), Rows.lon(row, 0), 1, ByteString.EMPTY, ByteString.EMPTY));
        }
    }

    @Override
    public void install() {
        done = true;
    }

    /** Whether its sample still stands for a range of so many items. */
    boolean describes(long items) {
        return done && Math.abs(items - expectedItems) <= items / 4;
    }

    boolean hasMeasured(List<Key> starts) {
        return done && List.copyOf(parts.keySet()).equals(starts);
    }

    List<Key> quantiles(int count) {
        return sample.quantiles(count);
    }

    boolean hasOnePart() {
        return parts.size() == 1;
    }

    boolean hasPart(Key start) {
        return done && parts.containsKey(start);
    }

    /** Forgets the part that starts there. */
    Size takePart(Key start) {

        return requireNonNull(parts.remove(start));
    }
}
