package dev.meander.server.ground;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.index.Ground;
import dev.meander.index.GroundIndex;
import dev.meander.protocol.ItemName;
import dev.meander.server.range.state.RangeState.Shed;
import dev.meander.server.range.state.RangeState.Shortage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The items of one range that are in memory. A <em>page</em> is a span of keys with all its items, and the keys in no page
 * are <em>absent</em>. A range that fits in memory is <em>whole</em>: a single page. Where pages begin and end is this
 * server's own affair, and is stored nowhere.
 *
 * <p>A page is <em>dirty</em> until the checkpoint with its last change is durable. Eviction is by CLOCK: a hand goes round
 * the pages in key order, and takes the clean ones that have not been used since it last came by.
 *
 * <p>The range's row lock guards the pages. Query threads only look up keys.
 */
final class Pages {
    /** A page's own objects, its keys, its place in the map, and an empty index. */
    private static final int PAGE_BYTES = 440;

    /** Into how many the hand cuts a large page. */
    private static final int PIECES = 8;

    /** A cut goes through every layer's tree. A page with more is evicted, and what is in use comes back in small ones. */
    private static final int MAX_LAYERS_TO_CUT = 256;

    /** In one step the hand passes so many pages, or cuts one. */
    private static final int STEP_PAGES = 512;

    private static final class Page {
        final Ground.Part part;
        final GroundIndex index;

        /** Query threads set it without a lock. A lost update costs a page its second chance, and no more. */
        boolean used = true;

        /** An entry that waits for other pages needs this one too. */
        boolean pinned;

        /** The number of the checkpoint that holds its last change. */
        long changedIn;

        long loadedNanos = Long.MIN_VALUE / 2;

        Page(Span span, GroundIndex index, long changedIn) {
            this.part = new Ground.Part(span, index);
            this.index = index;
            this.changedIn = changedIn;
        }

        Span span() {
            return part.span();
        }
    }

    /** By their first keys. */
    private final TreeMap<Key, Page> pages = new TreeMap<>();

    private final List<Page> pinned = new ArrayList<>(0);
    private final UnstoredKeys unstored = new UnstoredKeys();
    private Span span;
    private @Nullable Page whole;
    private Key hand = Key.FIRST;

    // Of all pages, unless the range is whole.
    private long count;
    private long bytes;
    private long memoryBytes;

    Pages(Span span) {
        this.span = span;
    }

    boolean isWhole() {
        return whole != null;
    }

    GroundIndex wholeIndex() {
        return requireNonNull(whole, "the range is not whole in memory").index;
    }

    boolean isEmpty() {
        return pages.isEmpty();
    }

    /** Whether all may go at once: there is no page, or the range is whole and has not just been read as one. */
    boolean mayClear(Shortage shortage) {
        return whole == null ? pages.isEmpty() : !shortage.spares(whole.loadedNanos);
    }

    long count() {
        return whole == null ? count : whole.index.count();
    }

    long bytes() {
        return whole == null ? bytes : whole.index.bytes();
    }

    long memoryBytes() {
        return whole == null ? memoryBytes : PAGE_BYTES + whole.index.memoryBytes();
    }

    /** See {@link StepPrefetch}. */
    long touch() {
        return (long) pinned.size() + wholeIndex().layerCount();
    }

    /** The absent ones of these keys must not be read before this checkpoint is durable. */
    long absentChangedIn(Span keys) {
        return unstored.checkpointOf(keys);
    }

    long absentChangedIn() {
        return absentChangedIn(span);
    }

    /** The stored rows are all as in memory once this checkpoint is durable. */
    long changedIn() {
        return pages.values().stream().mapToLong(page -> page.changedIn).reduce(absentChangedIn(span), Math::max);
    }

    /** The page that has the key, which counts as used, or else all the absent keys around it. */
    Ground.Part partAt(Key key) {
        Page page = pageAt(key);
        if (page == null) {
            return new Ground.Part(gapAt(key), null);
        }
        if (!page.used) {
            page.used = true;
        }
        return page.part;
    }

    /** The whole of the first stretch of absent keys that overlaps these. */
    @Nullable
    Span firstAbsent(Span keys) {
        Span own = keys.intersect(span);
        for (Key key = own.start(); key.isBefore(own.end()); ) {
            Page page = pageAt(key);
            if (page == null) {
                return gapAt(key);
            }
            key = page.span().end();
        }
        return null;
    }

    boolean has(Key key) {
        return pageAt(key) != null;
    }

    /** Of a key that is not absent. */
    GroundIndex indexAt(long cell, ItemName name) {
        return present(cell, name).index;
    }

    /** The row is a part of the array. */
    void put(long cell, ItemName name, byte[] array, int from, int to, long checkpoint) {
        Page page = change(cell, name, checkpoint);
        page.index.put(cell, name, array, from, to);
        tally(page, 1);
    }

    byte @Nullable [] remove(long cell, ItemName name, long checkpoint) {
        Page page = change(cell, name, checkpoint);
        byte[] row = page.index.remove(cell, name);
        tally(page, 1);
        return row;
    }

    /** For a change made through {@link #wholeIndex}. */
    void changedWhole(long checkpoint) {
        requireNonNull(whole).changedIn = checkpoint;
    }

    /** For rows that have gone to that checkpoint though their keys are absent. */
    void changedAbsent(long checkpoint) {
        unstored.replaceBy(span, checkpoint);
    }

    /** Keeps the key's page, if it has one, until {@link #unpin}. */
    void pin(Key key) {
        Page page = pageAt(key);
        if (page != null && !page.pinned) {
            page.pinned = true;
            pinned.add(page);
        }
    }

    void unpin() {
        pinned.forEach(page -> page.pinned = false);
        pinned.clear();
    }

    /** All the keys must be absent. */
    void add(Span keys, GroundIndex index, long nowNanos) {
        checkState(!has(keys.start()) && !gapAt(keys.start()).end().isBefore(keys.end()), "%s is in memory", keys);
        Page page = new Page(keys, index, 0);
        page.loadedNanos = nowNanos;
        insert(page);
    }

    /** Replaces all pages. */
    void setWhole(GroundIndex index) {
        clear();
        insert(new Page(span, index, absentChangedIn(span)));
    }

    void clear() {
        changedAbsent(changedIn());
        pages.clear();
        pinned.clear();
        whole = null;
        count = 0;
        bytes = 0;
        memoryBytes = 0;
    }

    /** Moves the keys from this one on to the other, which has no pages. */
    void splitOff(Key from, Pages rest) {
        unpin();
        Page straddling = pageAt(from);
        if (straddling != null && straddling.span().start().isBefore(from)) {
            cut(straddling, List.of(from));
        }
        List<Page> all = List.copyOf(pages.values());
        clear();
        rest.changedAbsent(absentChangedIn(span));
        span = new Span(span.start(), from);
        all.forEach(page -> (page.span().start().isBefore(from) ? this : rest).insert(page));
    }

    /** Moves the hand on until so much is free, it has passed the last page, or it has done one step's work. */
    Shed shed(long wantedBytes, Shortage shortage) {
        long target = memoryBytes() - wantedBytes;
        int evicted = 0;
        unstored.forgetUpTo(shortage.durableCheckpoint());
        for (int left = STEP_PAGES; left > 0 && memoryBytes() > target; left--) {
            Map.Entry<Key, Page> next = pages.ceilingEntry(hand);
            if (next == null) {
                hand = Key.FIRST;
                return new Shed(evicted, false);
            }
            Page page = next.getValue();
            hand = page.span().end();
            if (page.pinned || shortage.spares(page.loadedNanos)) {
                continue;
            }
            boolean large = page.index.memoryBytes() > shortage.largestPageBytes();
            if (shortage.urgent()
                    || (large && page.index.layerCount() > MAX_LAYERS_TO_CUT)
                    || (!page.used && page.changedIn <= shortage.durableCheckpoint())) {
                take(page);
                if (page.changedIn > shortage.durableCheckpoint()) {
                    unstored.add(page.span(), page.changedIn);
                }
                evicted++;
            } else {
                page.used = false;
                if (large) {
                    // So that a few busy rows do not keep all the others.
                    cut(page, page.index.quantiles(PIECES));
                    break;
                }
            }
        }
        return new Shed(evicted, true);
    }

    private void cut(Page page, List<Key> keys) {
        take(page);
        Key end = page.span().end();
        for (Key key : keys.reversed()) {
            insertPiece(page, new Span(key, end), page.index.splitOff(key));
            end = key;
        }
        insertPiece(page, new Span(page.span().start(), end), page.index);
    }

    private void insertPiece(Page of, Span keys, GroundIndex index) {
        Page piece = new Page(keys, index, of.changedIn);
        piece.used = of.used;
        insert(piece);
    }

    private void insert(Page page) {
        pages.put(page.span().start(), page);
        whole = page.span().equals(span) ? page : null;
        tally(page, 1);
    }

    private void take(Page page) {
        tally(page, -1);
        pages.remove(page.span().start());
        whole = null;
    }

    /** The caller must tally the page again. */
    private Page change(long cell, ItemName name, long checkpoint) {
        Page page = present(cell, name);
        page.used = true;
        page.changedIn = checkpoint;
        tally(page, -1);
        return page;
    }

    private void tally(Page page, int sign) {
        if (whole == null) {
            count += sign * page.index.count();
            bytes += sign * page.index.bytes();
            memoryBytes += sign * (PAGE_BYTES + page.index.memoryBytes());
        }
    }

    private Page present(long cell, ItemName name) {
        return whole != null ? whole : requireNonNull(pageAt(name.groundKey(cell)), "the key is absent");
    }

    private @Nullable Page pageAt(Key key) {
        if (whole != null) {
            return whole;
        }
        Map.Entry<Key, Page> below = pages.floorEntry(key);
        return below != null && key.isBefore(below.getValue().span().end()) ? below.getValue() : null;
    }

    private Span gapAt(Key key) {
        Map.Entry<Key, Page> below = pages.floorEntry(key);
        Key above = pages.higherKey(key);
        return new Span(
                below == null ? span.start() : below.getValue().span().end(), above == null ? span.end() : above);
    }
}
