package dev.meander.server.home.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.KeyPeriods;
import dev.meander.wire.RangeMeta;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of one home's request keys. Applying a write only appends its receipt, so it commits with the write, and a follower
 * needs no index. They are stored as {@link KeySegment}s among the home's rows, and so go with every copy of it. {@link KeyResidency} says
 * whether they are in memory too.
 *
 * <p>Time is counted in <em>periods</em>. The leader logs the next when it has seen the present one last for {@link #PERIOD_NANOS}, so
 * no clock, outage or change of leader makes a receipt expire early.
 *
 * <p>Invariant: once it {@link #isListed}, it knows every stored segment, and so can delete them. While it {@link #isLoaded}, it has every
 * receipt that has not expired, unless it {@link #isInDoubt}.
 */
public final class KeyReceipts {
    public static final long PERIOD_NANOS = 10_000_000_000L;

    private static final int MAX_SEGMENT_BYTES = 64 << 10;

    // A cut is judged by up to about so many receipts, and by no fewer than so many.
    private static final int SAMPLE = 4096;
    private static final int LEAST_SAMPLE = 64;

    private final KeyPeriods.Builder periods;
    private Span span;

    /** Oldest first. */
    private final List<KeySegment> segments = new ArrayList<>();

    /** The last of them, if it has yet to be stored. */
    private @Nullable KeySegment open;

    private @Nullable KeyIndex index;
    private boolean listed;
    private boolean reading;

    /** A split is next in the log, and needs them in memory. */
    private boolean pinned;

    /** How many of the segments are not in memory. */
    private int unloaded;

    /** The number of the checkpoint that has the last segment that it stored. */
    private long storedIn;

    // Of the segments that are stored: what they take now, and when all are loaded.
    private long storedBytes;
    private long wholeBytes;

    /** The period that this replica has last noticed, and when it first did. */
    private int noticed = -1;

    private long noticedNanos;

    KeyReceipts(Span span, RangeMeta meta) {
        this.span = span;
        this.periods = meta.getKeys().toBuilder();
        this.listed = periods.getCount() == 0;
    }

    RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return periods.getUsed() == 0 ? meta : meta.setKeys(periods);
    }

    boolean isListed() {
        return listed;
    }

    public boolean isLoaded() {
        return listed && unloaded == 0;
    }

    /** False if a read is under way. Otherwise {@link #endRead} must follow. */
    boolean beginRead() {
        boolean begins = !reading;
        reading = true;
        return begins;
    }

    void endRead() {
        reading = false;
    }

    /** Takes all segments that the disk has, loaded or not, and each {@link KeySegment#within} the home. It may know some already. */
    void list(List<KeySegment> stored) {
        Set<KeySegment.Name> known = segments.stream().map(KeySegment::name).collect(Collectors.toSet());
        List<KeySegment> all = stored.stream()
                .filter(each -> span.contains(each.key) && !known.contains(each.name()))
                // All that is left to do with an expired one is to delete it.
                .map(each -> each.period < periods.getForgotten()
                        ? new KeySegment(each.key, each.period, each.number)
                        : each)
                .sorted(Comparator.<KeySegment>comparingInt(each -> each.period).thenComparingLong(each -> each.number))
                .toList();
        if (!all.isEmpty()) {
            segments.addAll(0, all);
            recount();
        }
        listed = true;
    }

    /** Once it is listed: begins to read the segments that are not in memory, unless a read is under way. */
    void load(RangeState.Reads reads) {
        if (unloaded == 0 || !beginRead()) {
            return;
        }
        List<KeySegment> absent =
                segments.stream().filter(each -> !each.isLoaded()).toList();
        Set<KeySegment.Name> wanted = absent.stream().map(KeySegment::name).collect(Collectors.toSet());
        Map<KeySegment.Name, KeySegment> found = new HashMap<>();
        Span own = span;
        RangeState.Loader loader = new RangeState.Loader() {
            @Override
            public void row(Key key, byte[] name, byte[] value) {
                KeySegment segment = KeySegment.isSegment(name) ? KeySegment.ofRow(key, name, value) : null;
                if (segment != null && wanted.contains(segment.name())) {
                    found.put(segment.name(), segment.within(own));
                }
            }

            @Override
            public void install() {
                segments.replaceAll(each -> each.isLoaded() ? each : found.getOrDefault(each.name(), each));
                recount();
            }
        };
        List<Span> keys = absent.stream()
                .map(each -> each.key)
                .sorted()
                .distinct()
                .map(Span::of)
                .toList();
        reads.read(keys, wholeBytes - storedBytes, storedIn, loader, () -> {
            endRead();
            reads.wake();
        });
    }

    /** Leaves the stored segments on the disk alone, and those that follow them too. */
    void unload() {
        if (!pinned && !reading && storedBytes > (long) KeySegment.OVERHEAD_BYTES * segments.size()) {
            segments.replaceAll(each -> each.equals(open) ? each : each.unloaded());
            recount();
        }
    }

    /** Once it is listed: whether they are loaded. They soon will be, and stay so until {@link #splitOff}. */
    boolean prepareSplit(RangeState.Reads reads) {
        pinned = true;
        load(reads);
        return isLoaded();
    }

    /** Of loaded receipts: whether at least a quarter lie on each side of this key. Those of one busy item never do. */
    boolean areDividedBy(Key cut) {
        long stride = Math.max(1, wholeBytes / KeyReceipt.FIXED_BYTES / SAMPLE);
        int[] sides = new int[2];
        for (KeySegment segment : segments) {
            long mostBytes = Math.ceilDiv(segment.size(), stride);
            for (int at = 0; at < mostBytes; at += KeyReceipt.sizeAt(segment.bytes(), at)) {
                sides[Key.home(segment.leastHashAt(at)).isBefore(cut) ? 0 : 1]++;
            }
        }
        return sides[0] + sides[1] >= LEAST_SAMPLE && 4 * Math.min(sides[0], sides[1]) >= sides[0] + sides[1];
    }

    /** Whether a key without a receipt may have had one, which a recovery has lost. */
    public boolean isInDoubt() {
        return periods.getForgotten() < periods.getDoubted();
    }

    /** For the leader, once they are loaded. */
    public @Nullable KeyReceipt find(ByteString digest) {
        checkState(isLoaded(), "the receipts are not in memory");
        if (index == null && !segments.isEmpty()) {
            index = new KeyIndex(segments);
        }
        return index == null ? null : index.find(digest);
    }

    /** For a replica that does not lead. */
    public void dropIndex() {
        index = null;
    }

    void add(ByteString digest, HomeRow.Receipt outcome, Changes changes) {
        int size = KeyReceipt.bytesWith(outcome.fields());
        KeyReceipt.write(room(size, changes), digest, outcome);
        indexLast(size);
    }

    /** Its receipt is that of a write which was {@linkplain KeyReceipt#isUndone undone}. */
    void addDoubted(ByteString digest, Changes changes) {
        add(digest, new HomeRow.Receipt(0, 0, 0, false, false), changes);
    }

    /** A pending change has a newer version, or with 0 will not be made. It may have had a key. */
    void renumber(long from, long to, Changes changes) {
        if (holdsAny()) {
            KeyReceipt.writeRenumbering(room(KeyReceipt.FIXED_BYTES, changes), from, to);
            indexLast(KeyReceipt.FIXED_BYTES);
        }
    }

    private ByteBuffer room(int size, Changes changes) {
        if (open != null && open.size() + size > MAX_SEGMENT_BYTES) {
            save(changes);
        }
        if (open == null) {
            open = new KeySegment(span.start(), periods.getPeriod(), periods.getCount());
            open.ordinal = segments.isEmpty() ? 0 : segments.getLast().ordinal + 1;
            segments.add(open);
        }
        periods.setCount(periods.getCount() + 1).setUsed(periods.getPeriod() + 1);
        return open.room(size);
    }

    private void indexLast(int size) {
        KeySegment last = segments.getLast();
        if (index != null && index.reaches(last)) {
            index.add(last, last.size() - size);
        } else {
            index = null;
        }
    }

    /** Before each checkpoint. */
    void save(Changes changes) {
        if (open != null) {
            open.store(changes);
            open = null;
            storedIn = changes.number();
            if (unloaded > 0 && !reading) {
                segments.add(segments.removeLast().unloaded());
            }
            count(segments.getLast(), 1);
        }
    }

    private void count(KeySegment stored, int sign) {
        storedBytes += (long) sign * stored.memoryBytes();
        wholeBytes += (long) sign * stored.wholeBytes();
        unloaded += stored.isLoaded() ? 0 : sign;
    }

    private boolean holdsAny() {
        return periods.getForgotten() < periods.getUsed();
    }

    /** To be called now and then on every replica. Says for how long it has seen the present period last, while any receipt or doubt does. */
    public long notePeriod(long nowNanos) {
        if (noticed != periods.getPeriod() || !holdsAny()) {
            noticed = periods.getPeriod();
            noticedNanos = nowNanos;
        }
        return nowNanos - noticedNanos;
    }

    public int period() {
        return periods.getPeriod();
    }

    void advance(KeyPeriods next, Changes changes) {
        save(changes);
        periods.setPeriod(Math.max(periods.getPeriod(), next.getPeriod()))
                .setForgotten(Math.max(periods.getForgotten(), next.getForgotten()));
        deleteExpired(changes);
    }

    /** Also those that were loaded only after they had expired. */
    void deleteExpired(Changes changes) {
        int expired = 0;
        while (expired < segments.size() && segments.get(expired).period < periods.getForgotten()) {
            expired++;
        }
        deleteOldest(expired, changes);
    }

    private void deleteOldest(int count, Changes changes) {
        List<KeySegment> gone = segments.subList(0, count);
        for (KeySegment segment : gone) {
            segment.delete(changes);
            count(segment, -1);
        }
        gone.clear();
        index = segments.isEmpty() ? null : index;
    }

    /** For a home that a recovery has set back. Even the receipts that it has may be of writes that were never committed. */
    void doubt(Changes changes) {
        save(changes);
        deleteOldest(segments.size(), changes);
        periods.setUsed(periods.getPeriod() + 1).setDoubted(periods.getPeriod() + 1);
    }

    /** Of loaded receipts: gives the other part of a split its share. This one's rows stay as they are. No receipt is held twice. */
    void splitOff(KeyReceipts right, Changes changes) {
        checkState(isLoaded(), "a split needs the receipts in memory");
        save(changes);
        pinned = false;
        span = new Span(span.start(), right.span.start());
        segments.replaceAll(each -> {
            KeySegment moved = each.within(right.span, right.span.start());
            if (moved.size() > 0) {
                moved.lend(changes);
                right.segments.add(moved);
            }
            return each.within(span);
        });
        recount();
        right.recount();
        right.listed = true;
        right.storedIn = changes.number();
    }

    private void recount() {
        index = null;
        storedBytes = 0;
        wholeBytes = 0;
        unloaded = 0;
        long ordinal = 0;
        for (KeySegment segment : segments) {
            segment.ordinal = ordinal++;
            if (!segment.equals(open)) {
                count(segment, 1);
            }
        }
    }

    /** What the receipts take when they are loaded, once it is listed. */
    long bytes() {
        KeySegment growing = open;
        return wholeBytes + (growing == null ? 0 : growing.memoryBytes());
    }

    /** What they count for against the server's room, whether or not they are in memory. */
    public long chargedBytes() {
        return memoryBytes() + wholeBytes - storedBytes;
    }

    /** The loop may ask while another thread appends, and then gets an estimate. */
    public long memoryBytes() {
        KeySegment growing = open;
        KeyIndex held = index;
        return storedBytes + (growing == null ? 0 : growing.memoryBytes()) + (held == null ? 0 : held.memoryBytes());
    }
}
