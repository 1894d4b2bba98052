package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.meander.geo.Span;
import dev.meander.protocol.IndexEntries;
import dev.meander.wire.IndexTable;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.WireIndex;
import dev.meander.wire.WireIndex.Phase;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** A recovery changes items without their entries, and lost ground may have held entries. So no index by field outlasts it. */
record IndexRenewal(Session session) {
    /** Outdoes whatever the home that decides on indexes may log meanwhile, or has logged and lost. */
    private static final long REVISION_LEAP = 1 << 24;

    /** Before any item is mended: no home lets a lookup use an index. */
    CompletableFuture<Void> suspend() {
        return replaceEach((index, table) -> table.addIndexes(index.toBuilder().setPhase(Phase.SUSPENDED)));
    }

    /** After the last, and before any range is released: the servers erase each index, and build it again. */
    CompletableFuture<Void> renew() {
        return replaceEach((index, table) -> table.addIndexes(index.toBuilder().setPhase(Phase.CLOSING))
                .setRevision(table.getRevision() + 1)
                .addIndexes(index.toBuilder().setNumber(table.getRevision()).setPhase(Phase.BUILDING)));
    }

    private CompletableFuture<Void> replaceEach(BiConsumer<WireIndex, IndexTable.Builder> replace) {
        RangeMetas homes = new RangeMetas();
        return homes.ask(session, Span.HOMES).thenCompose(_ -> {
            IndexTable latest = homes.in(Span.HOMES).stream()
                    .map(home -> home.getMeta().getIndexes())
                    .max(Comparator.comparingLong(IndexTable::getRevision))
                    .orElseThrow();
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
            return session.toEachLeader(Span.HOMES, RecoveryRequest.newBuilder().setIndexes(table));
        });
    }
}
