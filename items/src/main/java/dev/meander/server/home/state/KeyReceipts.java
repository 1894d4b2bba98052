package dev.meander.server.home.state;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.storage.Changes;
import dev.meander.wire.KeyPeriods;
import dev.meander.wire.RangeMeta;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of one home's request keys. Applying a write only appends its receipt, so it commits with the write, and a follower
 * needs no index. They are stored as {@link KeySegment}s among the home's rows, and so go with every copy of it. All stay in memory.
 *
 * <p>Time is counted in <em>periods</em>. The leader logs the next when it has seen the present one last for {@link #PERIOD_NANOS}, so
 * no clock, outage or change of leader makes a receipt expire early.
 *
 * <p>Invariant: once it {@link #isLoaded}, it has every receipt that has not expired, unless it {@link #isInDoubt}.
 */
public final class KeyReceipts {
    public static final long PERIOD_NANOS = 10_000_000_000L;

    private static final int MAX_SEGMENT_BYTES = 64 << 10;

    private final KeyPeriods.Builder periods;
    private Span span;

    /** Oldest first. */
    private final List<KeySegment> segments = new ArrayList<>();

    /** The last of them, if it has yet to be stored. */
    private @Nullable KeySegment open;

    private @Nullable KeyIndex index;
    private boolean loaded;
    private boolean loading;

    /** Of the segments that are stored. */
    private long storedBytes;

    /** The period that this replica has last noticed, and when it first did. */
    private int noticed = -1;

    private long noticedNanos;

    KeyReceipts(Span span, RangeMeta meta) {
        this.span = span;
        this.periods = meta.getKeys().toBuilder();
        this.loaded = periods.getCount() == 0;
    }

    RangeMeta.Builder describe(RangeMeta.Builder meta) {
        return periods.getUsed() == 0 ? meta : meta.setKeys(periods);
    }

    public boolean isLoaded() {
        return loaded;
    }

    /** False if they are loaded or being loaded. Otherwise {@link #endLoad} must follow. */
    boolean beginLoad() {
        boolean begins = !loaded && !loading;
        loading |= begins;
        return begins;
    }

    void endLoad() {
        loading = false;
    }

    /** Takes all segments that the disk has. Some may be in memory already, and those from before a split have others' receipts too. */
    void install(List<KeySegment> stored) {
        record Name(Key key, long number) {}
        Set<Name> held =
                segments.stream().map(each -> new Name(each.key, each.number)).collect(Collectors.toSet());
        List<KeySegment> all = new ArrayList<>();
        stored.stream()
                .filter(each -> span.contains(each.key) && !held.contains(new Name(each.key, each.number)))
                .forEach(each -> all.add(each.within(span, each.key)));
        all.sort(Comparator.<KeySegment>comparingInt(each -> each.period).thenComparingLong(each -> each.number));
        if (!all.isEmpty()) {
            all.addAll(segments);
            replaceSegments(all);
        }
        loaded = true;
    }

    /** Whether a key without a receipt may have had one, which a recovery has lost. */
    public boolean isInDoubt() {
        return periods.getForgotten() < periods.getDoubted();
    }

    /** For the leader, once they are loaded. */
    public @Nullable KeyReceipt find(ByteString digest) {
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
            open.address = segments.isEmpty()
                    ? 0
                    : segments.getLast().address + segments.getLast().size();
            segments.add(open);
        }
        periods.setCount(periods.getCount() + 1).setUsed(periods.getPeriod() + 1);
        return open.room(size);
    }

    private void indexLast(int size) {
        KeySegment last = segments.getLast();
        if (index != null && index.reaches(last.address + last.size())) {
            index.add(last, last.size() - size);
        } else {
            index = null;
        }
    }

    /** Before each checkpoint. */
    void save(Changes changes) {
        if (open != null) {
            open.store(changes);
            storedBytes += open.memoryBytes();
            open = null;
        }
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
            storedBytes -= segment.memoryBytes();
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

    /** Of loaded receipts: gives the other part of a split its share. This one's rows stay as they are. */
    void splitOff(KeyReceipts right, Changes changes) {
        save(changes);
        span = new Span(span.start(), right.span.start());
        List<KeySegment> moved = segments.stream()
                .map(each -> each.within(right.span, right.span.start()))
                .filter(each -> each.size() > 0)
                .toList();
        moved.forEach(each -> each.store(changes));
        right.replaceSegments(moved);
        right.loaded = true;
        replaceSegments(
                segments.stream().map(each -> each.within(span, each.key)).toList());
    }

    private void replaceSegments(List<KeySegment> all) {
        segments.clear();
        segments.addAll(all);
        index = null;
        storedBytes = 0;
        long address = 0;
        for (KeySegment segment : all) {
            segment.address = address;
            address += segment.size();
            storedBytes += segment.equals(open) ? 0 : segment.memoryBytes();
        }
    }

    /** The loop may ask while another thread appends, and then gets an estimate. */
    public long memoryBytes() {
        KeySegment growing = open;
        KeyIndex held = index;
        return storedBytes + (growing == null ? 0 : growing.memoryBytes()) + (held == null ? 0 : held.memoryBytes());
    }
}
