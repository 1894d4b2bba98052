package dev.meander.client.internal.read;

import com.google.protobuf.ByteString;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.routing.Peer;
import dev.meander.client.internal.routing.Replicas.Routed;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.ScanReply;
import dev.meander.wire.ScanRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/**
 * Reads each key of the ground once, from some replica's disk, as it was at some time after the walk began. Each range
 * is read in key order, and the ranges take turns a page at a time. That spreads the walk over the servers, and
 * likewise an import of what it gives.
 */
public final class GroundWalk extends GroundRead<GroundWalk.Leg> {
    private static final int MAX_ASKS = 4;

    /** Ground that is yet to be read. */
    private static final class Stretch {
        final Span span;
        /** The reply that ended where this starts, if any, without its rows. A refusal may give its range and index. */
        ScanReply before;

        boolean read;

        Stretch(Span span, ScanReply before) {
            this.span = span;
            this.before = before;
        }
    }

    record Leg(Route route, Stretch stretch) implements Routed {}

    private final ScanRequest question;
    private final IntSupplier room;
    private final Consumer<ScanReply> onPage;
    private final Runnable onEnd;
    private final ArrayDeque<Stretch> waiting = new ArrayDeque<>();
    private final List<Stretch> begun = new ArrayList<>();
    private boolean onePage;

    /**
     * @param question which items are wanted
     * @param room how many more pages {@code onRows} can take
     */
    GroundWalk(
            Scope scope,
            ScanRequest question,
            Predicate<Span> isWanted,
            IntSupplier room,
            Consumer<ByteString> onRows,
            Runnable onEnd) {
        this(scope, question, room, onEnd, page -> onRows.accept(page.getRows()));
        List<Span> spans = HomeTour.cut(Span.GROUND, cluster.map);
        // Neighbours mostly share their servers.
        Collections.shuffle(spans, new Random(cluster.loop.random().nextLong()));
        spans.stream().filter(isWanted).forEach(span -> waiting.add(new Stretch(span, ScanReply.getDefaultInstance())));
    }

    private GroundWalk(
            Scope scope, ScanRequest question, IntSupplier room, Runnable onEnd, Consumer<ScanReply> onPage) {
        super(scope, new Trace());
        this.question = question;
        this.room = room;
        this.onPage = onPage;
        this.onEnd = onEnd;
    }

    /** Reads only the span's next page. {@code before} is the reply that ended where it starts, if any. */
    public static void readPage(
            Scope scope, ScanRequest question, Span span, ScanReply before, Consumer<ScanReply> then) {
        GroundWalk walk = new GroundWalk(scope, question, () -> 1, () -> {}, then);
        walk.onePage = true;
        walk.waiting.add(new Stretch(span, before));
        walk.resume();
    }

    @Override
    void proceed() {
        while (!waiting.isEmpty() && begun.size() < Math.min(MAX_ASKS, room.getAsInt())) {
            begun.add(waiting.remove());
        }
        if (begun.isEmpty() && waiting.isEmpty()) {
            end();
            onEnd.run();
            return;
        }
        for (Stretch stretch : List.copyOf(begun)) {
            if (!hasEnded()
                    && asks.stream()
                            .allMatch(ask ->
                                    ask.overdue || !ask.work.get(0).stretch.equals(stretch))) {
                send(stretch);
            }
        }
    }

    private void send(Stretch stretch) {
        Route route = cluster.map.route(stretch.span.start());
        Peer peer = route == null ? null : cluster.replicas.best(route, List.of(), this::isUsable, List.of());
        if (route == null || peer == null) {
            stranded(route);
            return;
        }
        ScanRequest.Builder request = question.toBuilder()
                .setSpan(Wire.of(stretch.span))
                .setAfter(stretch.before.getAfter())
                .setRange(stretch.before.getRange())
                .setIndex(stretch.before.getIndex());
        ask(peer, List.of(new Leg(route, stretch)), Message.newBuilder().setScan(request), false);
    }

    @Override
    void received(Ask ask, Message message) {
        Stretch stretch = ask.work.get(0).stretch;
        ScanReply reply = message.getScanReply();
        Key next = Wire.key(reply.getNext());
        if (stretch.read
                || !Locate.leadsOn(scope, stretch.span.start(), stretch.before.getAfter(), next, reply.getAfter())) {
            return;
        }
        stretch.read = true;
        begun.remove(stretch);
        if (next.isBefore(stretch.span.end())) {
            waiting.add(new Stretch(
                    new Span(next, stretch.span.end()),
                    reply.toBuilder()
                            .clearRows()
                            .setAfter(ByteString.copyFrom(reply.getAfter().toByteArray()))
                            .build()));
        }
        cluster.outages.served(stretch.span.start());
        progressed(true);
        if (onePage) {
            // Its alarm would keep the caller's page in memory, after that has ceased to be counted.
            cancel(other -> true);
            end();
        }
        onPage.accept(reply);
    }

    @Override
    void learn(Ask ask, Failure failure) {
        if (failure.hasAwaited()) {
            Stretch stretch = ask.work.get(0).stretch;
            stretch.before = stretch.before.toBuilder()
                    .setRange(failure.getAwaited().getRange())
                    .setIndex(failure.getAwaited().getIndex())
                    .build();
        }
    }

    @Override
    boolean isOpen(Leg leg) {
        return !leg.stretch.read;
    }

    @Override
    boolean isBulk() {
        return true;
    }

    @Override
    boolean isPaused() {
        return begun.isEmpty() && room.getAsInt() <= 0;
    }
}
