package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.meander.geo.Span;
import dev.meander.protocol.IndexEntries;
import dev.meander.wire.IndexTable;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.WireIndex;
import dev.meander.wire.WireIndex.Phase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** A recovery changes items without their entries, and lost ground may have held entries. So no index by field outlasts it. */
record IndexRenewal(Session session) {
    private static final List<Span> KEYS = List.of(IndexEntries.AREA, Span.HOMES);

    /** Outdoes whatever the home that decides on indexes may log meanwhile, or has logged and lost. */
    private static final long REVISION_LEAP = 1 << 24;

    /** Before any item is mended: no range serves an index. */
    CompletableFuture<Void> suspend() {
        return replaceEach((index, table) -> table.addIndexes(index.toBuilder().setPhase(Phase.SUSPENDED)));
    }

    /** After the last, and before any range is released: the servers erase each index, and build it again. */
    CompletableFuture<Void> renew() {
        return replaceEach((index, table) -> table.addIndexes(index.toBuilder().setPhase(Phase.CLOSING))
                .setRevision(table.getRevision() + 1)
                .addIndexes(index.toBuilder().setNumber(table.getRevision()).setPhase(Phase.BUILDING)));
    }

    /** Whether a run has stopped between the two. A range that only lags behind the home that decides will be told by that. */
    CompletableFuture<Boolean> isUnfinished() {
        RangeMetas ranges = new RangeMetas();
        return session.each(KEYS, keys -> ranges.ask(session, keys)).thenApply(_ -> {
            long decided = ranges.at(IndexEntries.KEEPER).getMeta().getIndexes().getRevision();
            return ranges.in(Span.ALL).stream()
                    .map(range -> range.getMeta().getIndexes())
                    .anyMatch(table -> table.getRevision() >= decided && IndexEntries.hasSuspended(table));
        });
    }

    private CompletableFuture<Void> replaceEach(BiConsumer<WireIndex, IndexTable.Builder> replace) {
        RangeMetas ranges = new RangeMetas();
        return session.each(KEYS, keys -> ranges.ask(session, keys)).thenCompose(_ -> {
            IndexTable latest = ranges.in(Span.ALL).stream()
                    .map(range -> range.getMeta().getIndexes())
                    .reduce(IndexTable.getDefaultInstance(), IndexEntries::later);
            if (latest.getRevision() == 0) {
                return completedFuture(null);
            }
            IndexTable.Builder table = IndexTable.newBuilder()
                    .setRevision(Math.max(latest.getRevision(), session.clock() / 1000) + REVISION_LEAP);
            for (WireIndex index : latest.getIndexesList()) {
                if (IndexEntries.isWanted(index)) {
                    replace.accept(index, table);
                } else {
                    table.addIndexes(index);
                }
            }
            return session.each(
                    KEYS,
                    keys -> session.toEachLeader(
                            keys, RecoveryRequest.newBuilder().setIndexes(table)));
        });
    }
}
