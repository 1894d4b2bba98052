package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.Tiling;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.shape.ShapeLayers;
import dev.meander.server.shape.Spread;
import dev.meander.wire.Change;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.ShapeStep;
import dev.meander.wire.StepReply;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Makes all pieces of shapes anew, from the shapes' own rows. Every home must be held and have no pending change, so that no row
 * changes meanwhile. The ground answers no lookup from the first step to the last.
 */
final class ShapeRebuild {
    private record Sent(Spread spread, Spread.Step step) {}

    private final Session session;
    private final Claims claims;

    ShapeRebuild(Session session, Claims claims) {
        this.session = session;
        this.claims = claims;
    }

    /** Whether any range has a shape or a piece of one, or a run has stopped amid a rebuild. */
    CompletableFuture<Boolean> isNeeded() {
        RangeMetas ranges = new RangeMetas();
        return ranges.ask(session, Span.GROUND)
                .thenApply(_ -> ranges.in(Span.GROUND).stream()
                        .map(range -> range.getMeta())
                        .anyMatch(meta -> !ShapeLayers.areNoneIn(meta)
                                || meta.getShapes().getPiecesEnd() != 0
                                || meta.getShapes().getRebuilding()));
    }

    /** @param mark no lost home has given out a higher version */
    CompletableFuture<Void> run(long mark) {
        return tellAll(true, mark)
                .thenCompose(_ -> session.walk(Span.GROUND, this::spreadPage))
                .thenCompose(_ -> tellAll(false, mark));
    }

    private CompletableFuture<Void> tellAll(boolean begins, long mark) {
        ItemName nobody = new ItemName(LayerNames.prefix(LayerNames.RESTORE));
        return session.walk(Span.GROUND, rest -> {
            Change step = Spread.step(
                    nobody, mark, rest.start().cell(), ShapeStep.newBuilder().setRebuild(begins));
            return claims.send(rest.start(), List.of(step)).thenApply(reply -> Wire.key(reply.getNext()));
        });
    }

    private CompletableFuture<Key> spreadPage(Span rest) {
        RecoveryRequest.Scan.Builder scan =
                RecoveryRequest.Scan.newBuilder().setEnd(Wire.of(rest.end())).setShapes(true);
        return session.askLeader(rest.start(), RecoveryRequest.newBuilder().setScan(scan))
                .thenCompose(page -> {
                    CompletableFuture<List<Spread>> spreads = new CompletableFuture<>();
                    if (page.getFoundCount() == 0) {
                        spreads.complete(List.of());
                    } else {
                        session.loop.compute(() -> spreadsOf(page), spreads::complete);
                    }
                    return spreads.thenCompose(this::send).thenApply(_ -> Wire.key(page.getNext()));
                });
    }

    private static List<Spread> spreadsOf(RecoveryReply page) {
        List<Spread> spreads = new ArrayList<>();
        for (Change shape : page.getFoundList()) {
            ItemName name = ItemName.of(shape.getName());
            byte[] row = GroundRows.of(name, shape);
            Tiling tiling = Spread.tile(row);
            if (tiling != null) {
                spreads.add(Spread.pieces(name, row, tiling));
            }
        }
        return spreads;
    }

    /** In rounds, each with at most one batch for each range. */
    private CompletableFuture<Void> send(List<Spread> spreads) {
        Map<Long, List<Sent>> batches = new LinkedHashMap<>();
        long bytes = 0;
        for (Spread spread : spreads) {
            Spread.Step step;
            while (bytes < Reconciler.BATCH_BYTES && (step = spread.next(session.map)) != null) {
                ClusterMap.Route route = session.map.route(step.key());
                batches.computeIfAbsent(route == null ? 0 : route.id(), _ -> new ArrayList<>())
                        .add(new Sent(spread, step));
                bytes += step.change().getSerializedSize();
            }
        }
        return batches.isEmpty()
                ? completedFuture(null)
                : session.each(batches.values(), this::sendBatch).thenCompose(_ -> send(spreads));
    }

    private CompletableFuture<Void> sendBatch(List<Sent> batch) {
        return claims.send(batch.getFirst().step.key(), Lists.transform(batch, sent -> sent.step.change()))
                .thenAccept(reply -> {
                    Iterator<Change> forwards =
                            reply.getStepped().getForwardsList().iterator();
                    for (int i = 0; i < batch.size(); i++) {
                        Sent sent = batch.get(i);
                        StepReply.Result result = reply.getStepped().getResults(i);
                        if (result == StepReply.Result.NOT_HERE) {
                            sent.spread.repeat(sent.step);
                        } else if (result == StepReply.Result.FORWARD) {
                            sent.spread.back(
                                    sent.step, Spread.reply(forwards.next().getAttributes()));
                        }
                    }
                });
    }
}
