package dev.meander.server.range.core;

import static dev.meander.server.base.Counters.Event.SPLITS_BY_LOAD;
import static dev.meander.server.base.Counters.Event.SPLITS_BY_SIZE;
import static java.util.Objects.requireNonNullElse;

import dev.meander.geo.Cells;
import dev.meander.geo.Circle;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.placement.Policy;
import dev.meander.protocol.RangeKind;
import dev.meander.server.base.Rate;
import dev.meander.server.base.Services;
import dev.meander.server.range.state.RangeState;
import dev.meander.wire.RangeLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Decides when and where a range splits: by size at the quantiles of its items, by load at those of the keys lately
 * written and the centres lately searched.
 */
public final class SplitPolicy {
    /** A crowd's ground makes this many times as much work, for its size, as the server's other ground. */
    public static final double CROWD_DENSITY = 4;

    private static final int SAMPLE = 512;
    private static final int FOCUS_SAMPLE = 15;
    private static final double FOCUSED_HEAT = 0.01;
    private static final int MAX_WAYS = 8;
    private static final int MAX_HOT_WAYS = 16;
    private static final int MIN_ITEMS_PER_HOT_PART = 64;
    private static final int ITEMS_PER_MARK = 32;
    private static final long HOT_FOR_NANOS = 400_000_000L;
    /** Load that has risen everywhere leaves pieces nowhere to go, and is often a burst that is over by then. */
    private static final long LASTING_NANOS = 5_000_000_000L;
    /** A smoothed rate stays high long after one gust, such as the steps that homes send again after a failure. */
    private static final long STILL_NANOS = 250_000_000L;
    /** A range that is emptier than this may be one of a crowd's pieces, which are all hot together. */
    private static final double PIECE_FULLNESS = 0.25;

    private static final int MANY = 3;
    /** Rates need this long, after a split or an election, to be worth acting on. */
    private static final long MEASURE_NANOS = 400_000_000L;

    /** Each cut may shift by one of this many steps per part, to fall on a rounder cell border. */
    private static final int STEPS_PER_PART = 10;

    /** The range that is led here, and the load round it. */
    public interface Range {
        Span span();

        RangeState state();

        /** Whether its state can give its quantiles; if not, it will soon. */
        boolean knowsQuantiles();

        /** The limits for this server's cores. */
        Policy policy();

        boolean isImporting();

        /** Of ground ranges. */
        Stream<SplitPolicy> othersLedHere();
    }

    private final Range range;
    private final Services services;
    private final RangeKind kind;
    private final Rate writes;
    private final Rate ownReads;
    private final Rate repeatedReads;
    private final Key[] written = new Key[SAMPLE];
    private final Circle[] searched = new Circle[SAMPLE];
    private long writeCount;
    private long searchCount;
    private Span span;
    private long coolNanos;
    /** The last tick that followed writes of at least half the smoothed rate. */
    private long writtenNanos;

    private long countAtTick;
    private long measuringNanos;
    private long tickNanos;

    private double heat;

    /** Its {@link RangeState#extraBytes} when no cut was last found for them. */
    private long indivisibleBytes;

    public SplitPolicy(Range range, Services services) {
        this.services = services;
        this.kind = RangeKind.of(range.span().start());
        this.range = range;
        this.coolNanos = services.loop().nanos();
        this.writes = new Rate(coolNanos);
        this.ownReads = new Rate(coolNanos);
        this.repeatedReads = new Rate(coolNanos);
        this.measuringNanos = coolNanos;
        this.span = range.span();
    }

    void recordWrite(Key key) {
        writes.add(1);
        written[(int) (writeCount++ % SAMPLE)] = key;
    }

    /** The leader's own searches stand for those of all replicas. */
    void recordSearches(List<Circle> sample, double micros, double repeatedMicros) {
        ownReads.add(micros);
        repeatedReads.add(repeatedMicros);
        sample.forEach(circle -> searched[(int) (searchCount++ % SAMPLE)] = circle);
    }

    public double writesPerSecond() {
        return writes.perSecond();
    }

    private double fullness() {
        RangeState state = range.state();
        return range.policy().fullness(kind, (double) state.items(), (double) (state.bytes() + state.extraBytes()));
    }

    /** Cuts by whatever most of it is. Shapes that overlap, or the receipts of one item, may make a range that no cut helps. */
    private List<Key> bySize() {
        RangeState state = range.state();
        long extra = state.extraBytes();
        double ofItems = range.policy().fullness(kind, (double) state.items(), (double) state.bytes());
        if (ofItems > 1 || state.bytes() >= extra) {
            return state.items() > 1 && range.knowsQuantiles()
                    ? cutItems(ways(Math.max(1, ofItems), MAX_WAYS))
                    : List.of();
        }
        List<Key> cut = Math.abs(extra - indivisibleBytes) > extra / 8 ? state.halvingOfExtra() : null;
        indivisibleBytes = cut != null && cut.isEmpty() ? extra : indivisibleBytes;
        return requireNonNullElse(cut, List.of());
    }

    void describe(RangeLoad.Builder load, double readMicros) {
        load.setWrites((float) writes.perSecond())
                .setReadMicros((float) readMicros)
                .setRepeatedMicros((float) repeated(readMicros))
                .setHotReadMicros((float) range.policy().hotReadMicros())
                .setUnmeasured(!isMeasured(services.loop().nanos()));
        if (heat >= FOCUSED_HEAT) {
            describeFocus(load, range.policy().heat(loadWrites(), 0) >= heat / 2);
        }
    }

    /** The median of the last few keys that were written, or else searched. */
    private void describeFocus(RangeLoad.Builder load, boolean byWrites) {
        long count = byWrites ? writeCount : searchCount;
        long[] cells = LongStream.range(Math.max(0, count - FOCUS_SAMPLE), count)
                .mapToObj(at ->
                        byWrites ? written[(int) (at % SAMPLE)] : new Key(searched[(int) (at % SAMPLE)].cell(), 0))
                .filter(span::contains)
                .mapToLong(Key::cell)
                .sorted()
                .toArray();
        if (cells.length > 0) {
            load.setFocus(cells[cells.length / 2]);
        }
    }

    void tick(long nowNanos, double readMicros) {
        writes.update(nowNanos);
        ownReads.update(nowNanos);
        repeatedReads.update(nowNanos);
        if (!span.equals(range.span())) {
            span = range.span();
            writes.restart(nowNanos);
            measuringNanos = nowNanos;
        }
        double elapsed = (double) (nowNanos - tickNanos);
        tickNanos = nowNanos;
        if ((double) (writeCount - countAtTick) * 1e9 >= writes.perSecond() / 2 * elapsed) {
            writtenNanos = nowNanos;
        }
        countAtTick = writeCount;
        boolean wasCool = heat <= 1;
        heat = isMeasured(nowNanos) && kind == RangeKind.GROUND
                ? range.policy().heat(loadWrites(), readMicros - repeated(readMicros))
                : 0;
        // The tick before may be long ago, as an idle range skips them.
        if (heat <= 1 || wasCool) {
            coolNanos = nowNanos;
        }
    }

    /** Searches that span many pieces cost each piece as much again, so smaller pieces would only multiply this. */
    private double repeated(double readMicros) {
        return readMicros * Math.min(1, repeatedReads.perSecond() / Math.max(1, ownReads.perSecond()));
    }

    private boolean isMeasured(long nowNanos) {
        return span.equals(range.span()) && nowNanos - measuringNanos >= MEASURE_NANOS;
    }

    /** Where to split now; usually nowhere. */
    List<Key> choose(long nowNanos, double readMicros) {
        List<Key> cuts = fullness() > 1 ? bySize() : List.of();
        if (!cuts.isEmpty()) {
            services.counters().count(SPLITS_BY_SIZE);
            return cuts;
        }
        long hotNanos = nowNanos - coolNanos;
        boolean due = hotNanos >= HOT_FOR_NANOS
                && isStillLoaded(nowNanos, readMicros)
                && (hotNanos >= LASTING_NANOS || !isOneOfMany());
        return due ? byLoad(ways(heat, MAX_HOT_WAYS), nowNanos, readMicros) : List.of();
    }

    /** An even choice of as many of these cuts as one entry may make. The parts are cut further if they still need it. */
    List<Key> affordable(List<Key> keys) {
        Span whole = range.span();
        List<Key> cuts = keys.stream()
                .filter(key -> whole.start().isBefore(key) && key.isBefore(whole.end()))
                .sorted()
                .distinct()
                .toList();
        while (cuts.size() > 1 && !range.state().mayCutAtOnce(cuts)) {
            List<Key> more = cuts;
            cuts = IntStream.range(0, more.size() / 2)
                    .mapToObj(i -> more.get(2 * i + 1))
                    .toList();
        }
        return cuts;
    }

    /** Whether much of the other ground that is led here is loaded too, and not far less densely. Of a few, all must be. */
    private boolean isOneOfMany() {
        List<SplitPolicy> others = range.othersLedHere()
                .filter(other -> other.fullness() > PIECE_FULLNESS)
                .toList();
        long warm = others.stream().filter(other -> other.heat > Policy.WARM).count();
        double otherHeat = others.stream().mapToDouble(other -> other.heat).sum();
        double otherFullness =
                others.stream().mapToDouble(SplitPolicy::fullness).sum();
        return warm >= Math.max(Math.min(MANY, others.size()), others.size() / 2)
                && heat * otherFullness < CROWD_DENSITY * otherHeat * fullness();
    }

    private boolean isStillLoaded(long nowNanos, double readMicros) {
        return nowNanos - writtenNanos < STILL_NANOS
                || range.policy().heat(0, readMicros - repeated(readMicros))
                        >= range.policy().heat(loadWrites(), 0);
    }

    /** Cuts into at most this many parts of equal load. None if the load is all on one key, or the range is tiny. */
    List<Key> byLoad(int wanted, long nowNanos, double readMicros) {
        long items = range.state().items();
        if (kind != RangeKind.GROUND || items < 2 * MIN_ITEMS_PER_HOT_PART || !range.knowsQuantiles()) {
            return List.of();
        }
        coolNanos = nowNanos;
        int ways = Math.clamp(Math.min(wanted, items / MIN_ITEMS_PER_HOT_PART), 2, MAX_HOT_WAYS);
        double writeHeat = range.policy().heat(loadWrites(), 0);
        double readHeat = range.policy().heat(0, readMicros - repeated(readMicros));
        List<Key> keys = new ArrayList<>();
        addInside(Arrays.stream(written).filter(Objects::nonNull), writeHeat / Math.max(writeHeat, readHeat), keys);
        addInside(
                Arrays.stream(searched).filter(Objects::nonNull).map(circle -> new Key(circle.cell(), 0)),
                readHeat / Math.max(writeHeat, readHeat),
                keys);
        keys.sort(null);
        // With no sample to go by, as when other replicas get all the searches, load is taken to follow the items.
        List<Key> cuts = searchCount == 0 && readHeat > writeHeat ? cutItems(ways) : cuts(keys, ways, marks());
        if (cuts.stream().anyMatch(span.start()::isBefore)) {
            services.counters().count(SPLITS_BY_LOAD);
        }
        return cuts;
    }

    private double loadWrites() {
        return range.isImporting() ? 0 : writes.perSecond();
    }

    private void addInside(Stream<Key> sample, double share, List<Key> keys) {
        sample.limit(Math.round(share * SAMPLE)).filter(span::contains).forEach(keys::add);
    }

    private static int ways(double excess, int most) {
        return Math.clamp((long) Math.ceil(excess * 1.5), 2, most);
    }

    private List<Key> cutItems(int ways) {
        if (kind != RangeKind.GROUND) {
            return range.state().quantiles(ways);
        }
        List<Key> steps = range.state().quantiles(ways * STEPS_PER_PART);
        return cuts(steps, ways, new TreeSet<>(steps));
    }

    private NavigableSet<Key> marks() {
        RangeState state = range.state();
        return new TreeSet<>(
                state.quantiles((int) Math.min(state.items() / ITEMS_PER_MARK, MAX_HOT_WAYS * STEPS_PER_PART)));
    }

    /**
     * Every caller sees the bounds of ranges, so none may tell where an item is, however busy. Each is the roundest key of a
     * stretch from one mark to another.
     *
     * @param marks quantiles of the items
     */
    private static List<Key> cuts(List<Key> sorted, int ways, NavigableSet<Key> marks) {
        if (marks.size() < 2) {
            return List.copyOf(marks);
        }
        List<Key> cuts = new ArrayList<>();
        int slack = Math.max(1, sorted.size() / (ways * STEPS_PER_PART));
        for (int i = 1; i < ways && !sorted.isEmpty(); i++) {
            int at = i * sorted.size() / ways;
            Key low = sorted.get(Math.max(0, at - slack));
            Key high = sorted.get(Math.min(sorted.size() - 1, at + slack));
            Key from = requireNonNullElse(marks.headSet(marks.last(), false).floor(low), marks.first());
            Key to = requireNonNullElse(marks.tailSet(from, false).ceiling(high), marks.last());
            cuts.add(Cells.coarseBetween(from, to));
        }
        return cuts;
    }
}
