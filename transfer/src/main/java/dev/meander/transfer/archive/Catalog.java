package dev.meander.transfer.archive;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.meander.client.RecordPage;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.LayerNames;
import dev.meander.transfer.backup.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that one share of an archive knows of itself.
 *
 * @param id drawn at random, and part of each frame's checksum
 * @param cluster 0 until it has read from one
 * @param head how far the changes go
 * @param bases oldest first. Only the last may not serve yet.
 * @param basesBegun numbers them
 * @param drops the latest, oldest first, which tell an operator the time to go back to
 */
public record Catalog(
        int format,
        String id,
        Share share,
        long cluster,
        Head head,
        List<Base> bases,
        long basesBegun,
        List<Drop> drops) {
    public static final String CHANGES = "changes";

    static final int FORMAT = 1;

    private static final int MAX_DROPS = 32;

    /**
     * The end of the changes.
     *
     * @param cursor null before a chain has begun
     * @param time the causal time of the last cursor
     * @param untilMillis the chain has every change that was acknowledged before this
     */
    public record Head(@Nullable String cursor, long time, long bytes, long untilMillis) {}

    public record Drop(String layer, long cut, long wallMillis) {}

    public static Catalog empty(String id, Share share) {
        return new Catalog(FORMAT, id, share, 0, new Head(null, 0, 0, 0), List.of(), 0, List.of());
    }

    /** The name under which the cluster knows it. */
    public String reader() {
        return "archive-" + id.substring(0, 8) + (share.of() == 1 ? "" : "-" + share.number() + "-of-" + share.of());
    }

    void checkIsOf(long other) {
        if (cluster != 0 && cluster != other) {
            throw new IllegalArgumentException("the archive is of another cluster. Name a new or empty folder");
        }
    }

    /** The wall times that can be restored, in milliseconds. */
    public RangeSet<Long> times() {
        RangeSet<Long> times = TreeRangeSet.create();
        bases.forEach(base -> timesOf(base).ifPresent(times::add));
        return times;
    }

    /** The latest base that serves this time. */
    Optional<Base> baseFor(long millis) {
        return bases.reversed().stream()
                .filter(base ->
                        timesOf(base).filter(times -> times.contains(millis)).isPresent())
                .findFirst();
    }

    private Optional<Range<Long>> timesOf(Base base) {
        long until = base.untilMillis() == 0 ? head.untilMillis : base.untilMillis();
        return base.serves() && base.fromMillis() <= until
                ? Optional.of(Range.closed(base.fromMillis(), until))
                : Optional.empty();
    }

    /** The base that does not serve yet, if any. */
    @Nullable
    Base unfinished() {
        return bases.isEmpty() || bases.getLast().serves() ? null : bases.getLast();
    }

    /** The latest base that the present chain leads on from, if any. */
    @Nullable
    Base current() {
        return bases.reversed().stream()
                .filter(base -> base.serves() && base.untilMillis() == 0)
                .findFirst()
                .orElse(null);
    }

    /** Those that serve some time, or will. */
    List<Base> inUse() {
        return bases.stream().filter(base -> !base.isGivenUp()).toList();
    }

    /** Whether this base, and all before it, have been pruned. */
    boolean hasPruned(long number) {
        return !bases.isEmpty() && bases.getFirst().number() > number;
    }

    /** No base needs the changes before this place. */
    long changesFrom() {
        return bases.isEmpty() ? 0 : bases.getFirst().changesFrom();
    }

    Catalog extended(Frame changes, RecordPage page) {
        List<Drop> latest = new ArrayList<>(drops);
        for (HistoryRecord record : changes.records()) {
            if (record.kind() == HistoryRecord.Kind.DROP
                    && !record.layer().equals(LayerNames.RESTORE)
                    && latest.stream()
                            .noneMatch(drop -> drop.cut == record.version() && drop.layer.equals(record.layer()))) {
                latest.add(new Drop(record.layer(), record.version(), record.wallMicros() / 1000));
            }
        }
        Head next = new Head(
                page.cursor(),
                page.time(),
                head.bytes + changes.bytes(),
                Math.max(head.untilMillis, changes.completeUntilMillis()));
        return new Catalog(
                format,
                id,
                share,
                page.cluster(),
                next,
                bases,
                basesBegun,
                List.copyOf(latest.subList(Math.max(0, latest.size() - MAX_DROPS), latest.size())));
    }

    /** The chain of changes ends here. */
    Catalog broken() {
        return restarted(
                null,
                bases.stream()
                        .filter(Base::serves)
                        .map(base -> base.untilMillis() == 0 ? base.ended(head.untilMillis) : base));
    }

    /** Only a new base may serve later times than this: the wall clock has leapt from it or back to it, or the changes after it are lost. */
    Catalog rewound(long millis) {
        return restarted(
                head.cursor, broken().bases.stream().map(base -> base.ended(Math.min(millis, base.untilMillis()))));
    }

    private Catalog restarted(@Nullable String cursor, Stream<Base> ended) {
        return new Catalog(
                format,
                id,
                share,
                cluster,
                new Head(cursor, head.time, head.bytes, 0),
                ended.toList(),
                basesBegun,
                drops);
    }

    Catalog withNewBase(RecordPage opening, long changesFrom) {
        List<Base> all = new ArrayList<>(bases);
        all.add(Base.begun(basesBegun + 1, opening, changesFrom));
        return new Catalog(format, id, share, cluster, head, all, basesBegun + 1, drops);
    }

    /** In the place of the one that is unfinished. Null gives that up. */
    Catalog withUnfinished(@Nullable Base base) {
        return withBases(Stream.concat(bases.stream().filter(Base::serves), Stream.ofNullable(base))
                .toList());
    }

    /** Without the bases that no moment from this cluster time on needs. The last that serves always stays. */
    Catalog pruned(long clusterMillis) {
        int first = 0;
        for (int i = 1; i < bases.size(); i++) {
            if (timesOf(bases.get(i)).isPresent() && bases.get(i).fromClusterMillis() <= clusterMillis) {
                first = i;
            }
        }
        return withBases(List.copyOf(bases.subList(first, bases.size())));
    }

    /** For a base whose files are not whole. */
    Catalog givingUp(Base lost) {
        return lost.serves()
                ? withBases(bases.stream()
                        .map(base -> base.equals(lost) ? base.ended(0) : base)
                        .toList())
                : withUnfinished(null);
    }

    private Catalog withBases(List<Base> others) {
        return new Catalog(format, id, share, cluster, head, others, basesBegun, drops);
    }
}
