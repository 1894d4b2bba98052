package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.recovery.SetAsideSearch;
import dev.meander.wire.Change;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.RecoveryRequest.Search;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds older versions of items in set-aside folders. When ranges go back to different moments, an item that moved in
 * between may have left the one and not yet reached the other, while an older copy of the first still has it.
 *
 * <p>Only the disks of the lost ranges count. A folder that was set aside long ago may hold what has been deleted since.
 */
final class Rescue {
    /** At the longest names, these fill half a message. */
    private static final int NAMES_PER_SEARCH = 12_000;

    private static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

    private final Session session;
    private final TreeMap<ByteString, Change> newest = new TreeMap<>(ORDER);

    private final List<Long> disks;

    private long room;
    /** The first name that is left for another search, since those before it fill the memory. */
    private @Nullable ByteString limit;

    private Rescue(Session session, long maxBytes) {
        this.room = maxBytes;
        this.session = session;
        this.disks = disks(session);
    }

    /** Those that held the lost ranges. */
    static List<Long> disks(Session session) {
        return session.map.routes(Span.ALL).stream()
                .flatMap(route -> route.range().getFormerNodesList().stream())
                .distinct()
                .toList();
    }

    static CompletableFuture<Rescue> search(Session session, List<ByteString> names, long maxBytes) {
        Rescue rescue = new Rescue(session, maxBytes);
        return rescue.search(
                        names, some -> Search.newBuilder().addAllNames(some).addAllNodes(rescue.disks))
                .thenApply(_ -> rescue);
    }

    /** Asks every server for the kept rows of these notes. A replica whose copy was outrun has the notes without them. */
    CompletableFuture<Void> searchKept(List<Place> notes) {
        return search(
                notes,
                some -> Search.newBuilder()
                        .setFolder(SetAsideSearch.DISK_IN_USE)
                        .addAllNotes(some));
    }

    /** By name: the step that would put back the newest version that any server has set aside. */
    Map<ByteString, Change> found() {
        return newest;
    }

    /** Whether {@link #found} has all that there is of that name. True of at least one that was searched for. */
    boolean covers(ByteString name) {
        return limit == null || ORDER.compare(name, limit) < 0;
    }

    /** Also for what is found elsewhere. */
    void add(Change found) {
        Change known = newest.get(found.getName());
        if (covers(found.getName()) && (known == null || known.getVersion() < found.getVersion())) {
            newest.put(found.getName(), found);
            room += (known == null ? 0 : known.getSerializedSize()) - found.getSerializedSize();
        }
        while (room < 0 && newest.size() > 1) {
            Map.Entry<ByteString, Change> last = newest.pollLastEntry();
            limit = last.getKey();
            room += last.getValue().getSerializedSize();
        }
    }

    private <T> CompletableFuture<Void> search(List<T> wanted, Function<List<T>, Search.Builder> question) {
        return session.each(
                session.answering(),
                node -> session.inTurn(
                        Lists.partition(wanted, NAMES_PER_SEARCH).iterator(),
                        some -> search(node, question.apply(some), Key.FIRST)));
    }

    private CompletableFuture<Void> search(long node, Search.Builder question, Key from) {
        RecoveryRequest.Builder request =
                RecoveryRequest.newBuilder().setKey(Wire.of(from)).setSearch(question);
        return session.ask(node, request).thenCompose(page -> {
            page.getFoundList().forEach(this::add);
            return page.getNextFolder().isEmpty()
                    ? completedFuture(null)
                    : search(node, question.setFolder(page.getNextFolder()), Wire.key(page.getNext()));
        });
    }
}
