package dev.meander.server.ground;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.index.GroundIndex;
import dev.meander.protocol.ChangeRecord;
import dev.meander.server.base.Countdown;
import dev.meander.server.base.SharedLock;
import dev.meander.server.range.state.RangeState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Reads the absent keys of one range into {@link Pages}. Keys that are being read are <em>claimed</em>: nothing changes
 * them until their pages are in, and whoever else wants them waits for the same read.
 */
final class PageReads {
    // A read ends at either limit, so that a large demand is met by several threads.
    private static final int READ_BYTES = 256 << 10;
    private static final int READ_PAGES = 8;

    /** A page has about this much however few bytes the disk reports for it: a block, and its objects. */
    private static final int LEAST_PAGE_BYTES = 2 << 10;

    private record Claim(Span keys, Read read) {}

    private final Pages pages;
    private final SharedLock rowLock;

    /** By their first keys. */
    private final TreeMap<Key, Claim> claims = new TreeMap<>();

    PageReads(Pages pages, SharedLock rowLock) {
        this.pages = pages;
        this.rowLock = rowLock;
    }

    boolean isIdle() {
        return claims.isEmpty();
    }

    /** Whether the step's key is being read. */
    boolean isClaimed(ChangeRecord step) {
        if (claims.isEmpty()) {
            return false;
        }
        Key key = step.key();
        Map.Entry<Key, Claim> below = claims.floorEntry(key);
        return below != null && below.getValue().keys.contains(key);
    }

    /** What is being read will be thrown away. */
    void cancel() {
        claims.clear();
    }

    /** Runs the task when every read has ended that these keys need. Some may have failed, so it must look again. */
    void fetch(List<Span> wanted, RangeState.Reads reads, Runnable then) {
        Countdown all = new Countdown(then);
        SpanSet unclaimed = new SpanSet();
        for (Span keys : wanted) {
            for (Span gap = pages.firstAbsent(keys);
                    gap != null;
                    gap = pages.firstAbsent(new Span(gap.end(), keys.end()))) {
                unclaimed.add(reads.blocksAround(gap.intersect(keys)).intersect(gap));
            }
        }
        for (Span keys : unclaimed.spans()) {
            Key first = claims.floorKey(keys.start());
            for (Claim claim : claims.subMap(first == null ? keys.start() : first, keys.end())
                    .values()) {
                if (claim.keys.overlaps(keys)) {
                    unclaimed.remove(claim.keys);
                    claim.read.waiters.add(all.add());
                }
            }
        }
        Read read = new Read(reads);
        for (Span keys : unclaimed.spans()) {
            read.claim(keys);
            if (read.bytes >= READ_BYTES || read.spans.size() == READ_PAGES) {
                read.start(all.add());
                read = new Read(reads);
            }
        }
        if (!read.spans.isEmpty()) {
            read.start(all.add());
        }
        all.seal();
    }

    private final class Read implements RangeState.Loader {
        final RangeState.Reads reads;
        final List<Span> spans = new ArrayList<>();
        final List<Runnable> waiters = new ArrayList<>();
        long bytes;
        long checkpoint;

        // The reading thread's, until it is done.
        private final List<GroundIndex> built = new ArrayList<>();
        private IndexBuilder builder = new IndexBuilder(0);

        Read(RangeState.Reads reads) {
            this.reads = reads;
        }

        void claim(Span keys) {
            claims.put(keys.start(), new Claim(keys, this));
            spans.add(keys);
            checkpoint = Math.max(checkpoint, pages.absentChangedIn(keys));
            bytes += LEAST_PAGE_BYTES + reads.bytesIn(keys);
        }

        void start(Runnable waiter) {
            waiters.add(waiter);
            reads.read(spans, bytes, checkpoint, this, () -> {
                spans.forEach(this::release);
                waiters.forEach(Runnable::run);
            });
        }

        @Override
        public void row(Key key, byte[] name, byte[] value) {
            while (!spans.get(built.size()).contains(key)) {
                endPage();
            }
            if (GroundRows.isItem(name)) {
                builder.add(key, name, value);
            }
        }

        @Override
        public void end() {
            while (built.size() < spans.size()) {
                endPage();
            }
        }

        @Override
        public void install() {
            rowLock.write(() -> {
                for (int i = 0; i < spans.size(); i++) {
                    if (release(spans.get(i))) {
                        pages.add(spans.get(i), built.get(i), reads.nanos());
                    }
                }
            });
        }

        private void endPage() {
            built.add(builder.build());
            builder = new IndexBuilder(0);
        }

        /** False if the claim has been cancelled. */
        private boolean release(Span keys) {
            return claims.remove(keys.start(), new Claim(keys, this));
        }
    }
}
