package dev.meander.server.feed;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Services;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.history.HistoryLog;
import dev.meander.server.reconfig.RangeMerge;
import dev.meander.wire.HistoryCoverage.Tenure;
import dev.meander.wire.HistoryReply;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Copies the history that this server's replicas had before they came here, by reading it as a feed does. So each record
 * stays on as many servers as its range has. It runs after the move or repair, and holds up neither.
 *
 * <p>A <em>pass</em> takes all gaps together, earliest first, since a source reads its whole file for any keys. Nothing of
 * it is saved but the coverage, which shows what is left. It first copies what some server has of all layers. It then goes over the
 * remaining gaps again, for the layers that have not been thinned out.
 *
 * <p>That may take long, and nearly all cursors need only the last seconds. So whenever a replica has come, the <em>recent</em> ends of the gaps
 * go first, also amid a pass. What no server gives of those is left to the pass.
 */
final class Backfill {
    /** It rests so many times as long as each page took, which bounds its share of both servers. */
    private static final int REST_FACTOR = 9;

    private static final long MAX_REST_NANOS = 1_000_000_000L;

    /** After a pass in which some server could not answer. */
    private static final long RETRY_NANOS = 10_000_000_000L;

    /** The lengths of the recent ends, in the order in which they are copied. */
    private static final List<Duration> WINDOWS =
            List.of(Duration.ofSeconds(5), Duration.ofSeconds(30), Duration.ofMinutes(5));

    private final Services services;
    private final Replicas replicas;
    private final HistoryLog log;

    private List<Gap> gaps = new ArrayList<>();
    private List<Gap> recent = new ArrayList<>();
    private Iterator<Duration> windows = Collections.emptyIterator();
    private long tenuresSeenForRecent = -1;

    /** The nodes that have failed a call in this pass. */
    private final Set<Long> silent = new HashSet<>();

    /** Those that could not be asked for a part which this pass has left out. */
    private final Set<Long> owing = new HashSet<>();

    /** Those whose history no checkpoint holds yet. */
    private final Set<Long> unsaved = new HashSet<>();

    private long tenuresSeen = -1;
    private long retryNanos = Long.MAX_VALUE;
    private boolean running;

    /** The layers of which a source must have every record: at first all, and then none. */
    private long layers;

    Backfill(Services services, Replicas replicas) {
        this.services = services;
        this.replicas = replicas;
        this.log = replicas.history;
    }

    void tick(long nowNanos) {
        if (!running && (hasNewTenure() || nowNanos >= retryNanos) && replicas.rollback.confirmed()) {
            tenuresSeen = log.coverage().tenuresBegun();
            retryNanos = Long.MAX_VALUE;
            silent.clear();
            owing.clear();
            layers = HistoryRecord.ALL_LAYERS;
            gaps = findGaps(layers);
            next();
        }
    }

    /** The nodes that may have history which this server needs, and does not have on its disk. */
    Set<Long> sources() {
        Set<Long> nodes = new TreeSet<>(Sets.union(owing, unsaved));
        Iterables.concat(gaps, hasNewTenure() ? findGaps(0) : List.of()).forEach(gap -> nodes.addAll(gap.holders()));
        nodes.remove(services.node());
        return nodes;
    }

    private boolean hasNewTenure() {
        return tenuresSeen != log.coverage().tenuresBegun();
    }

    private List<Gap> findGaps(long ofLayers) {
        List<Gap> found = new ArrayList<>();
        for (Replica replica : replicas.overlapping(Span.GROUND)) {
            for (Tenure tenure : log.coverage().current(replica.span(), 0)) {
                Set<Long> holders = RangeMerge.nodes(replica.descriptor());
                holders.addAll(tenure.getEarlierList());
                Gap.before(tenure, holders).leftBy(log.coverage(), ofLayers).forEach(found::add);
            }
        }
        return found;
    }

    private void next() {
        if (!gaps.isEmpty() && !replicas.persistence().hasRoom()) {
            gaps.forEach(gap -> owing.addAll(gap.holders()));
            gaps.clear();
            retryLater();
        }
        findRecent();
        if (!recent.isEmpty()) {
            running = true;
            askEarliest(recent, HistoryRecord.ALL_LAYERS);
            return;
        }
        gaps = gaps.stream().flatMap(this::askable).collect(toCollection(ArrayList::new));
        running = !gaps.isEmpty();
        if (running) {
            askEarliest(gaps, layers);
        } else if (layers != 0 && owing.isEmpty()) {
            layers = 0;
            gaps = findGaps(layers);
            next();
        } else if (!unsaved.isEmpty()) {
            running = true;
            save(() -> running = false);
        }
    }

    private void findRecent() {
        if (tenuresSeenForRecent != log.coverage().tenuresBegun()) {
            tenuresSeenForRecent = log.coverage().tenuresBegun();
            windows = WINDOWS.iterator();
            recent.clear();
        }
        if (!replicas.persistence().hasRoom()) {
            recent.clear();
            return;
        }
        recent = recent.stream().flatMap(this::offered).collect(toCollection(ArrayList::new));
        while (recent.isEmpty() && windows.hasNext()) {
            List<Gap> all = findGaps(HistoryRecord.ALL_LAYERS);
            long from = all.stream().mapToLong(Gap::until).max().orElse(0)
                    - windows.next().toNanos();
            recent = all.stream()
                    .flatMap(gap -> offered(gap.from(Math.max(gap.after(), from))))
                    .collect(toCollection(ArrayList::new));
        }
    }

    /** As {@link #askable}, but it gives nothing up: a server that lacks the start of a recent end may have earlier times. */
    private Stream<Gap> offered(Gap end) {
        return end.leftBy(log.coverage(), HistoryRecord.ALL_LAYERS)
                .flatMap(gap -> sourceOf(gap) != 0 ? Stream.of(gap) : offered(gap.from(gap.offeredFrom())));
    }

    /** Nothing is copied until it has. */
    private void save(Runnable then) {
        replicas.persistence().checkpointSoon(() -> {
            unsaved.clear();
            then.run();
        });
    }

    /** What is left of it that some server may have. */
    private Stream<Gap> askable(Gap whole) {
        return whole.leftBy(log.coverage(), layers)
                .flatMap(gap -> sourceOf(gap) != 0 ? Stream.of(gap) : askable(withoutStart(gap)));
    }

    private Gap withoutStart(Gap gap) {
        if (gap.offeredFrom() > log.coverage().trimmed(gap.span(), layers)) {
            List<Long> unheard = gap.unasked().filter(silent::contains).toList();
            if (gap.isStartMissed() && !unheard.isEmpty()) {
                owing.addAll(unheard);
            } else {
                log.giveUp(
                        gap.span(),
                        layers,
                        gap.offeredFrom(),
                        replicas.persistence().changes());
            }
        }
        return gap.from(gap.offeredFrom());
    }

    private long sourceOf(Gap gap) {
        return gap.unasked()
                .filter(node -> node != services.node() && !silent.contains(node) && services.addressOf(node) != null)
                .min(Comparator.comparingLong(node -> node * (services.node() | 1)))
                .orElse(0L);
    }

    /** The reply's news go into the same list. */
    private void askEarliest(List<Gap> open, long ofLayers) {
        Gap first = open.stream().min(Comparator.comparingLong(Gap::after)).orElseThrow();
        long source = sourceOf(first);
        List<Gap> asked = open.stream()
                .filter(gap -> gap.after() == first.after() && sourceOf(gap) == source)
                .sorted(Comparator.comparing(gap -> gap.span().start()))
                .toList();
        HistoryRequest.Builder request = HistoryRequest.newBuilder()
                .setPast(true)
                .setThinned(ofLayers == 0)
                .setDepartures(true)
                .setDropTimes(true)
                .setHomes(Wire.of(Span.HOMES))
                .setAfter(asked.getFirst().after())
                .setUntil(asked.stream()
                        .mapToLong(gap -> gap.firstEnd(log.coverage()))
                        .min()
                        .orElseThrow())
                .setLimit(Integer.MAX_VALUE)
                .setPageBytes(log.copyBytes());
        asked.forEach(gap -> request.addSpans(Wire.of(gap.span())));
        long sentNanos = services.loop().nanos();
        services.calls()
                .call(
                        requireNonNull(services.addressOf(source)),
                        Message.newBuilder().setHistory(request),
                        services.map().failover().callNanos(),
                        reply -> {
                            long rest = Math.min(
                                    MAX_REST_NANOS,
                                    REST_FACTOR * (services.loop().nanos() - sentNanos));
                            if (!Wire.isHistoryFrom(source, reply)) {
                                silent.add(source);
                                retryLater();
                                services.loop().execute(this::next);
                            } else if (!take(source, open, asked, reply.getHistoryReply())) {
                                // A full history moves on, and its start must be asked for before it has.
                                next();
                            } else if (log.awaitsCheckpoint()) {
                                save(() -> services.loop().schedule(rest, this::next));
                            } else {
                                services.loop().schedule(rest, this::next);
                            }
                        });
    }

    /** Returns whether the source had any of it. */
    private boolean take(long source, List<Gap> open, List<Gap> asked, HistoryReply reply) {
        open.removeAll(new HashSet<>(asked));
        // The source may lose its replica or its disk, and nobody else might know of them.
        Set<Long> further = new TreeSet<>(reply.getHoldersList());
        asked.forEach(gap ->
                log.addHolders(gap.span(), further, replicas.persistence().changes()));
        List<SpanSet> given =
                asked.stream().map(gap -> new SpanSet(List.of(gap.span()))).toList();
        for (HistoryReply.Miss miss : reply.getMissesList()) {
            given.get(miss.getIndex()).remove(Wire.span(miss.getSpan()));
            open.add(asked.get(miss.getIndex()).missedBy(source, miss));
            if (!miss.getLacking()) {
                retryLater();
            }
        }
        SpanSet keys = new SpanSet();
        for (int i = 0; i < asked.size(); i++) {
            for (Span span : given.get(i).spans()) {
                keys.add(span);
                open.add(asked.get(i).within(span).from(reply.getThrough()).alsoHeldBy(further));
            }
        }
        if (!keys.isEmpty()) {
            byte[] records = reply.getRecords().toByteArray();
            services.counters().add(Counters.Event.HISTORY_BYTES_COPIED, records.length);
            log.copied(
                    HistoryRecord.listOf(records),
                    keys,
                    asked.getFirst().after(),
                    reply.getThrough(),
                    reply.getWithout(),
                    replicas.persistence().changes());
            unsaved.add(source);
        }
        return !keys.isEmpty();
    }

    private void retryLater() {
        retryNanos = services.loop().nanos() + RETRY_NANOS;
    }
}
