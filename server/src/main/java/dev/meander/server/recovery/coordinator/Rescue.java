package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.Change;
import dev.meander.wire.RecoveryRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * Finds older versions of items in set-aside folders. When ranges go back to different moments, an item that moved in
 * between may have left the one and not yet reached the other, while an older copy of the first still has it.
 *
 * <p>Only the disks of the lost ranges count. A folder that was set aside long ago may hold what has been deleted since.
 */
final class Rescue {
    /** At the longest names, these fill half a message. */
    private static final int NAMES_PER_SEARCH = 12_000;

    private final Session session;
    private final Map<ByteString, Change> newest = new TreeMap<>(ByteString.unsignedLexicographicalComparator());

    private final List<Long> disks;

    private Rescue(Session session) {
        this.session = session;
        this.disks = session.map.routes(Span.ALL).stream()
                .flatMap(route -> route.range().getFormerNodesList().stream())
                .distinct()
                .toList();
    }

    /** By name: the step that would put back the newest version that any server has set aside. */
    static CompletableFuture<Map<ByteString, Change>> search(Session session, List<ByteString> names) {
        Rescue rescue = new Rescue(session);
        return session.each(
                        session.answering(),
                        node -> session.inTurn(
                                Lists.partition(names, NAMES_PER_SEARCH).iterator(),
                                some -> rescue.search(node, some, "", Key.FIRST)))
                .thenApply(_ -> rescue.newest);
    }

    private CompletableFuture<Void> search(long node, List<ByteString> names, String folder, Key from) {
        RecoveryRequest.Builder request = RecoveryRequest.newBuilder()
                .setKey(Wire.of(from))
                .setSearch(RecoveryRequest.Search.newBuilder()
                        .setFolder(folder)
                        .addAllNames(names)
                        .addAllNodes(disks));
        return session.ask(node, request).thenCompose(page -> {
            for (Change found : page.getFoundList()) {
                newest.merge(
                        found.getName(), found, BinaryOperator.maxBy(Comparator.comparingLong(Change::getVersion)));
            }
            return page.getNextFolder().isEmpty()
                    ? completedFuture(null)
                    : search(node, names, page.getNextFolder(), Wire.key(page.getNext()));
        });
    }
}
