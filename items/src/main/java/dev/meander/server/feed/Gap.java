package dev.meander.server.feed;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Wire;
import dev.meander.server.range.history.Coverage;
import dev.meander.wire.HistoryCoverage.Tenure;
import dev.meander.wire.HistoryReply;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The history of some keys between two times, which this server may lack.
 *
 * @param holders the nodes that may have it
 * @param asked those that lack its start
 * @param offeredFrom the earliest later time from which one of those has it, or its end
 * @param trimmed the latest time up to which one of those has deleted its history
 */
record Gap(Span span, long after, long until, Set<Long> holders, Set<Long> asked, long offeredFrom, long trimmed) {
    static Gap before(Tenure tenure, Set<Long> holders) {
        // A request for the time after 0 is of another kind.
        return new Gap(Wire.span(tenure.getSpan()), 1, tenure.getFrom(), holders, Set.of(), tenure.getFrom(), 0);
    }

    /** Whether some history from before the tenure has neither been copied nor given up. */
    static boolean isOpenBefore(Tenure tenure, Coverage coverage) {
        Gap all = before(tenure, Set.of());
        return all.from(Math.max(all.after, coverage.trimmed(all.span, 0)))
                .leftBy(coverage, 0)
                .findAny()
                .isPresent();
    }

    Gap alsoHeldBy(Set<Long> nodes) {
        return new Gap(span, after, until, Sets.union(holders, nodes).immutableCopy(), asked, offeredFrom, trimmed);
    }

    Gap within(Span keys) {
        return new Gap(keys, after, until, holders, asked, offeredFrom, trimmed);
    }

    Gap from(long time) {
        return new Gap(span, time, until, holders, Set.of(), until, 0);
    }

    Gap missedBy(long node, HistoryReply.Miss miss) {
        return new Gap(
                Wire.span(miss.getSpan()),
                after,
                until,
                Sets.union(holders, ImmutableSet.copyOf(miss.getHoldersList())).immutableCopy(),
                Sets.union(asked, Set.of(node)).immutableCopy(),
                miss.getHasFrom() == 0 ? offeredFrom : Math.min(offeredFrom, miss.getHasFrom()),
                Math.max(trimmed, miss.getTrimmed()));
    }

    /** Whether those that were asked lack more of its start than what has grown too old to keep. */
    boolean isStartMissed() {
        return offeredFrom > trimmed;
    }

    Stream<Long> unasked() {
        return Sets.difference(holders, asked).stream();
    }

    /** Its parts, each from the first time that the server neither has nor has deleted of one of these layers. */
    Stream<Gap> leftBy(Coverage coverage, long layers) {
        if (after >= until) {
            return Stream.empty();
        }
        if (after < coverage.trimmed(layers)) {
            return from(coverage.trimmed(layers)).leftBy(coverage, layers);
        }
        for (Tenure had : coverage.ended(span, 0)) {
            if (had.getFrom() <= after && after < had.getTo()) {
                Span keys = Wire.span(had.getSpan());
                SpanSet others = new SpanSet(Set.of(span));
                others.remove(keys);
                return Stream.concat(
                                Stream.of(within(keys).from(had.getTo())),
                                others.spans().stream().map(this::within))
                        .flatMap(part -> part.leftBy(coverage, layers));
            }
        }
        return Stream.of(this);
    }

    /** Of such a part: up to which time the server has none of it. A record must not be in its history twice. */
    long firstEnd(Coverage coverage) {
        return coverage.ended(span, 0).stream()
                .mapToLong(Tenure::getFrom)
                .filter(from -> from > after)
                .reduce(until, Math::min);
    }
}
