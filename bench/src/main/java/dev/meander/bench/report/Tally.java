package dev.meander.bench.report;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Counts and histograms that add up over seconds, clients and machines. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // Only an index in memory: files use the names.
public final class Tally {
    /** Things that are summed. */
    public enum Count {
        QUERIES,
        WRITES,
        FAILED_QUERIES,
        REFUSED_WRITES,
        UNKNOWN_WRITES,
        WARM_UP_ERRORS,
        ITEMS_RETURNED,
        CHECKED,
        WRONG,
        CLIENT_CPU_MICROS,
        SERVER_CPU_MICROS,
        READ_QUEUE_MICROS,
        READ_REPLY_MICROS,
        READ_WITNESS_MICROS,
        // The rest describe the cluster in one second. One shard reads them, and their sum over time means nothing.
        RANGES,
        SPLITS,
        MERGES,
        MOVES,
        BUSIEST_PERCENT,
        FULLEST_PERCENT
    }

    /** Things that have percentiles. Times are in microseconds. */
    public enum Spread {
        QUERY,
        /** The queries that did not fail. */
        ANSWERED,
        NEAREST,
        RADIUS,
        STADIUM,
        /** Queries centred on ground that the watched server holds. */
        WATCHED,
        WRITE,
        /** How late the bench itself sent an operation. */
        SEND_LAG,
        SERVERS,
        /** Servers contacted by a search for everything within 1 km. */
        SERVERS_1KM,
        /** Those of the servers contacted that were asked for rows. */
        SEARCHING,
        SEARCHING_1KM,
        /** The others. */
        WITNESSES
    }

    /** The form in a file: each histogram in HdrHistogram's compressed encoding. */
    record Saved(
            Map<Count, Long> counts,
            Map<Spread, byte[]> spreads,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Cause> causes) {}

    /** Failed calls whose messages differ only in numbers and names, and one of those messages. */
    public record Cause(long calls, String example) {}

    private static final int DIGITS = 2;
    private static final CharMatcher NAME_MARKS = CharMatcher.anyOf("0123456789/");
    private static final int MAX_CAUSES = 200;
    private static final String OTHER_CAUSES = "other causes";

    private final long[] counts = new long[Count.values().length];
    private final Map<Spread, Histogram> spreads = new EnumMap<>(Spread.class);
    private final Map<String, Cause> causes = new HashMap<>();

    public void add(Count count, long amount) {
        counts[count.ordinal()] += amount;
    }

    public void record(Spread spread, long value) {
        spread(spread).recordValue(value);
    }

    public void add(Cause cause) {
        String kind = Splitter.on(' ')
                .splitToStream(cause.example())
                .filter(NAME_MARKS::matchesNoneOf)
                .collect(joining(" "));
        boolean fits = causes.size() < MAX_CAUSES || causes.containsKey(kind);
        causes.merge(
                fits ? kind : OTHER_CAUSES,
                fits ? cause : new Cause(cause.calls(), OTHER_CAUSES),
                (old, more) -> new Cause(old.calls() + more.calls(), old.example()));
    }

    /** The commonest first. */
    public List<Cause> causes() {
        return causes.values().stream()
                .sorted(Comparator.comparingLong(Cause::calls).reversed())
                .toList();
    }

    public void add(Tally other) {
        other.causes().forEach(this::add);
        Arrays.setAll(counts, i -> counts[i] + other.counts[i]);
        other.spreads.forEach((spread, histogram) -> spread(spread).add(histogram));
    }

    public long count(Count count) {
        return counts[count.ordinal()];
    }

    public long operations() {
        return count(Count.QUERIES) + count(Count.WRITES);
    }

    public long errors() {
        return count(Count.FAILED_QUERIES) + count(Count.REFUSED_WRITES) + count(Count.UNKNOWN_WRITES);
    }

    public double millis(Spread spread, double percentile) {
        return spread(spread).getValueAtPercentile(percentile) / 1000.0;
    }

    public Histogram spread(Spread spread) {
        return spreads.computeIfAbsent(spread, _ -> new Histogram(DIGITS));
    }

    Saved save() {
        Saved saved = new Saved(new EnumMap<>(Count.class), new EnumMap<>(Spread.class), causes());
        for (Count count : Count.values()) {
            saved.counts().put(count, count(count));
        }
        spreads.forEach((spread, histogram) -> {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.encodeIntoCompressedByteBuffer(buffer);
            saved.spreads().put(spread, Arrays.copyOf(buffer.array(), length));
        });
        return saved;
    }

    static Tally of(Saved saved) {
        Tally tally = new Tally();
        saved.counts().forEach(tally::add);
        saved.causes().forEach(tally::add);
        saved.spreads().forEach((spread, bytes) -> {
            try {
                tally.spread(spread).add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
            } catch (DataFormatException e) {
                throw new IllegalArgumentException("a histogram is damaged", e);
            }
        });
        return tally;
    }
}
