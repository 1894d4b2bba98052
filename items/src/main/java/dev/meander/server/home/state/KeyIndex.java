package dev.meander.server.home.state;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a {@link KeyReceipt} by its item and key. Only a leader has one. It is a hash table that is probed linearly, and whose places
 * hold 32 bits of the digest and the ordinal of the receipt's segment, which only a repeat has to search. Those of expired receipts stay until it is next resized.
 */
final class KeyIndex {
    private static final double FULL_LOAD = 0.8;
    private static final double FRESH_LOAD = 0.5;
    private static final int LEAST_PLACES = 16;

    /** The home's own list, in the order of their ordinals. */
    private final List<KeySegment> segments;

    /** Ordinals count from here, so that no place in use is 0. */
    private final long base;

    private final Map<Long, Long> renumbered = new HashMap<>();
    private long[] places;
    private int used;

    /** Of at least one segment. */
    KeyIndex(List<KeySegment> segments) {
        this.segments = segments;
        this.base = segments.getFirst().ordinal - 1;
        this.places = placesFor(count(segments));
        segments.forEach(segment -> segment.forEach(at -> add(segment, at)));
    }

    private static long count(List<KeySegment> segments) {
        long[] count = {0};
        segments.forEach(segment -> segment.forEach(_ -> count[0]++));
        return count[0];
    }

    /** If not, another must be made. */
    boolean reaches(KeySegment segment) {
        return segment.ordinal - base <= 0xFFFFFFFFL;
    }

    long memoryBytes() {
        return (long) Long.BYTES * places.length;
    }

    void add(KeySegment segment, int at) {
        ByteBuffer bytes = segment.bytes();
        if (KeyReceipt.isRenumbering(bytes, at)) {
            renumbered.put(bytes.getLong(at), KeyReceipt.versionAt(bytes, at));
            return;
        }
        if (++used > FULL_LOAD * places.length) {
            resize();
        }
        enter((long) bytes.getInt(at + Long.BYTES) << Integer.SIZE | (segment.ordinal - base));
    }

    @Nullable
    KeyReceipt find(ByteString digest) {
        ByteBuffer wanted = digest.asReadOnlyByteBuffer().slice();
        int hash = wanted.getInt(Long.BYTES);
        for (int place = start(hash); places[place] != 0; place = next(place)) {
            if ((int) (places[place] >>> Integer.SIZE) == hash && isLive(places[place])) {
                KeyReceipt found =
                        findIn(segments.get((int) (ordinalOf(places[place]) - segments.getFirst().ordinal)), wanted);
                if (found != null) {
                    return latest(found);
                }
            }
        }
        return null;
    }

    private static @Nullable KeyReceipt findIn(KeySegment segment, ByteBuffer digest) {
        ByteBuffer bytes = segment.bytes();
        for (int at = 0; at < segment.size(); at += KeyReceipt.sizeAt(bytes, at)) {
            if (bytes.getLong(at) == digest.getLong(0)
                    && bytes.getLong(at + Long.BYTES) == digest.getLong(Long.BYTES)
                    && !KeyReceipt.isRenumbering(bytes, at)) {
                return KeyReceipt.read(bytes, at);
            }
        }
        return null;
    }

    private KeyReceipt latest(KeyReceipt receipt) {
        Long later = renumbered.get(receipt.version());
        return later == null ? receipt : latest(receipt.withVersion(later));
    }

    private void resize() {
        long[] old = places;
        used = 1;
        for (long entry : old) {
            used += isLive(entry) ? 1 : 0;
        }
        places = placesFor(used);
        for (long entry : old) {
            if (isLive(entry)) {
                enter(entry);
            }
        }
    }

    private boolean isLive(long entry) {
        return entry != 0 && ordinalOf(entry) >= segments.getFirst().ordinal;
    }

    private long ordinalOf(long entry) {
        return base + (entry & 0xFFFFFFFFL);
    }

    private void enter(long entry) {
        int place = start((int) (entry >>> Integer.SIZE));
        while (places[place] != 0) {
            place = next(place);
        }
        places[place] = entry;
    }

    private int start(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * places.length) >>> Integer.SIZE);
    }

    private int next(int place) {
        return place + 1 == places.length ? 0 : place + 1;
    }

    private static long[] placesFor(long receipts) {
        return new long[(int) Math.max(LEAST_PLACES, receipts / FRESH_LOAD)];
    }
}
