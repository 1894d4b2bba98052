package dev.meander.server.feed;

import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.Ids;
import dev.meander.protocol.SpanSums;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Leadership;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.history.Coverage;
import dev.meander.server.range.history.RangeHistory;
import dev.meander.server.reconfig.Barriers;
import dev.meander.wire.Command;
import dev.meander.wire.Failure;
import dev.meander.wire.HistoryCoverage.Tenure;
import dev.meander.wire.HistoryReply;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.RangeHint;
import dev.meander.wire.StepRequest;
import dev.meander.wire.Timeline;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** For which of a request's keys this server can give the history just now, and up to which time. */
final class Extent {
    final SpanSet keys = new SpanSet();

    /** Complete but for its records. */
    final HistoryReply.Builder reply = HistoryReply.newBuilder();

    /** How far the reply's timeline must have come. */
    final Timeline.Builder reached = Timeline.newBuilder();

    private final Services services;
    private final Replicas replicas;
    private final HistoryRequest request;
    private final long layers;

    /** Those of which the reply must have every record. */
    private final long wholeLayers;

    private final Set<RangeHint> hints = new LinkedHashSet<>();
    private final long arrivedNanos;
    private @Nullable Replica answering;
    private boolean early;
    private boolean undone;

    /** Of the span that is being looked at. */
    private int index;

    Extent(Services services, Replicas replicas, HistoryRequest request, long arrivedNanos) {
        this.arrivedNanos = arrivedNanos;
        this.services = services;
        this.replicas = replicas;
        this.request = request;
        this.layers = HistoryRecord.layerBits(request.getLayersList());
        this.wholeLayers = request.getPast() && request.getThinned() ? 0 : layers;
        reply.setThrough(request.getUntil()).setWasSilent(request.getLastRecord() != 0);
        if (request.getPast()) {
            reply.setNode(services.node());
        }
        if (isFirst()) {
            // Not the last record's time: a merge may since have brought keys that were not being recorded.
            reply.setNewest(services.calls().causalClock().now());
        }
        for (; index < request.getSpansCount(); index++) {
            Span span = Wire.span(request.getSpans(index));
            if (request.getPast()) {
                addPast(span);
            } else {
                addLed(span);
            }
        }
        reached.setExpires(true);
        if (request.getSumSeed() == 0) {
            reply.addAllHints(hints);
        } else {
            SpanSet missed = new SpanSet(Lists.transform(reply.getMissesList(), miss -> Wire.span(miss.getSpan())));
            reply.clearMisses()
                    .setSpanSum(sumOf(Lists.transform(request.getSpansList(), Wire::span)) - sumOf(missed.spans()));
        }
    }

    /** Whether it leaves out a range that is led here, and should be able to answer in a moment. */
    boolean isEarly() {
        return early;
    }

    /** Whether the request's time has not come yet, as only after a restore, or is too long ago to rule one out. */
    boolean isUndone() {
        return undone;
    }

    /** The last range that it answers for as leader. */
    @Nullable
    Replica answering() {
        return answering;
    }

    private long sumOf(List<Span> spans) {
        return spans.stream()
                .mapToLong(span -> SpanSums.of(span, request.getSumSeed()))
                .sum();
    }

    private boolean isFirst() {
        return request.getAfter() == 0;
    }

    private void addLed(Span span) {
        Key next = span.start();
        for (Replica replica : replicas.overlapping(span)) {
            Leadership leader = replica.leadership().orElse(null);
            if (leader == null && request.getSumSeed() != 0) {
                continue;
            }
            Span part = replica.span().intersect(span);
            missElsewhere(new Span(next, part.start()));
            next = part.end();
            long closed = leader == null ? 0 : closedTime(replica, leader);
            if (closed > request.getAfter() && closed >= request.getAtLeast()) {
                addClosed(replica, part, closed);
            } else {
                early |= leader != null;
                // A leader that has been paused may be behind too, until it has heard a quorum.
                undone |= closed != 0
                        && request.getAfter() > services.calls().causalClock().now()
                        && replica.ensureLeaseAfter(arrivedNanos, () -> {});
                miss(part);
                hints.add(replica.hint());
                Failure cause = leader == null ? replica.notLeader() : leader.obstacle();
                if (cause != null && cause.getCode() != Failure.Code.MISROUTED) {
                    reply.setWhyMissed(cause.getMessage());
                }
            }
        }
        missElsewhere(new Span(next, span.end()));
    }

    private long closedTime(Replica replica, Leadership leader) {
        if (!replica.mayAnswer(services.loop().nanos())) {
            return 0;
        }
        if (leader.history.read(layers)) {
            return leader.history.closedTime(replicas.ceilings);
        }
        // For an old cursor too, which then meets the break. Servers that record nothing can close no time.
        if (leader.obstacle() == null && leader.history.start(layers)) {
            Command empty = Command.newBuilder()
                    .setSteps(StepRequest.getDefaultInstance())
                    .build();
            var _ = leader.propose(empty, result -> {}, () -> {});
        }
        return 0;
    }

    private void addClosed(Replica replica, Span part, long closed) {
        long last = replica.state().history().lastTime();
        reply.setThrough(Math.min(reply.getThrough(), closed))
                .setNewest(Math.max(reply.getNewest(), last))
                .setLastRecord(Math.max(reply.getLastRecord(), last))
                .setWasSilent(reply.getWasSilent()
                        && request.getLastRecord() <= closed
                        && replica.state().history().wasSilentAt(request.getLastRecord()))
                .setEpoch(Math.max(
                        reply.getEpoch(), Ids.epochOf(replica.descriptor().getGeneration())));
        reached.setBarrierStage(Math.max(reached.getBarrierStage(), Barriers.stageOf(replica.descriptor())))
                .setRecoveryEpoch(reply.getEpoch())
                .setTime(Math.max(reached.getTime(), closed));
        undone |= request.getLastRecord() != 0
                && !isFirst()
                && !replica.state().history().remembers(request.getAfter());
        undone |= request.getCheckMilestone() != 0
                && replica.state().history().mayLack(request.getCheckMilestone(), part);
        answering = replica;
        RangeHistory history = replica.state().history();
        reply.setMilestone(Math.max(
                reply.getMilestone(), request.getAddMilestone() ? history.lastEntry(part) : history.lastEntry()));
        if (isFirst() || last <= request.getAfter()) {
            return;
        }
        SpanSet unrecorded = new SpanSet(List.of(part));
        for (Tenure tenure : replicas.history.coverage().current(part, wholeLayers)) {
            Span span = Wire.span(tenure.getSpan());
            unrecorded.remove(span);
            if (tenure.getFrom() <= request.getAfter()) {
                keys.add(span);
            } else {
                lack(replica, span, tenure.getFrom(), tenure.getEarlierList());
            }
        }
        unrecorded.spans().forEach(span -> lack(replica, span, last, List.of()));
    }

    private void lack(Replica replica, Span span, long until, List<Long> earlier) {
        HistoryReply.Miss.Builder miss =
                miss(span).setLacking(true).setHasFrom(until).addAllHolders(earlier);
        Wire.replicas(replica.descriptor().getMembers()).forEach(member -> {
            long node = Ids.nodeOf(member);
            miss.addHolders(node);
            if (request.getAfter() < miss.getTrimmed() && replicas.ceilings.isAbsentSince(node, request.getAfter())) {
                miss.addAbsent(node);
            }
        });
    }

    private void addPast(Span span) {
        Coverage coverage = replicas.history.coverage();
        List<Tenure> tenures = new ArrayList<>(coverage.ended(span, wholeLayers));
        SpanSet behind = new SpanSet();
        for (Replica replica : replicas.overlapping(span)) {
            long last = replica.state().history().lastTime();
            for (Tenure tenure : coverage.current(replica.span().intersect(span), wholeLayers)) {
                tenures.add(tenure.toBuilder().setTo(last).build());
            }
            if (last <= request.getAfter()) {
                behind.add(replica.span());
            }
        }
        SpanSet rest = new SpanSet(List.of(span));
        Set<Long> earlier = new LinkedHashSet<>();
        long hasFrom = tenures.stream()
                .mapToLong(Tenure::getFrom)
                .filter(from -> from > request.getAfter())
                .min()
                .orElse(0);
        for (Tenure tenure : tenures) {
            if (tenure.getFrom() > request.getAfter()) {
                earlier.addAll(tenure.getEarlierList());
                if (Gap.isOpenBefore(tenure, coverage)) {
                    reply.addAllHolders(tenure.getEarlierList());
                }
            } else if (tenure.getTo() > request.getAfter()) {
                keys.add(Wire.span(tenure.getSpan()));
                rest.remove(Wire.span(tenure.getSpan()));
                reply.setThrough(Math.min(reply.getThrough(), tenure.getTo()))
                        .setWithout(reply.getWithout() | (wholeLayers == 0 ? tenure.getWithout() : 0));
            }
        }
        if (wholeLayers == 0) {
            reply.setWithout(reply.getWithout() | coverage.thinnedAfter(request.getAfter()))
                    .setThrough(Math.min(reply.getThrough(), coverage.thinnedAlikeUntil(request.getAfter())));
        }
        // A replica that is behind may yet apply what is asked for.
        rest.spans()
                .forEach(part -> miss(part)
                        .setLacking(!behind.overlaps(part))
                        .setHasFrom(hasFrom)
                        .addAllHolders(earlier));
    }

    private void missElsewhere(Span span) {
        if (!span.isEmpty()) {
            miss(span);
            if (request.getSumSeed() == 0) {
                hints.addAll(replicas.notHere(span.start()).getHintsList());
            }
        }
    }

    private HistoryReply.Miss.Builder miss(Span span) {
        return reply.addMissesBuilder()
                .setIndex(index)
                .setSpan(Wire.of(span))
                .setTrimmed(replicas.history.coverage().trimmed(span, wholeLayers))
                .setOutdated(replicas.history.coverage().isOutdated(request.getAfter()));
    }
}
