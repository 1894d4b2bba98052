package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.StepService;
import dev.meander.wire.Change;
import dev.meander.wire.Evidence;
import dev.meander.wire.HomeMend;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compares the homes with the ground, and mends what differs. It takes the names in passes, a stretch of the home keys
 * at a time, so that its memory is bounded; each pass reads all the ground.
 */
final class Reconciler {
    private static final int BATCH = 1000;
    private static final Comparator<Evidence> BY_NAME =
            Comparator.comparing(Evidence::getName, ByteString.unsignedLexicographicalComparator());

    private final Session session;
    private final SpanSet revived;
    private final List<Span> passes = new ArrayList<>();
    private final Consumer<String> progress;
    private long highestVersion;

    /** @param revived the keys whose ranges may have gone back in time */
    Reconciler(Session session, SpanSet revived, long passCount, Consumer<String> progress) {
        this.session = session;
        this.revived = revived;
        this.progress = progress;
        long width = Math.ceilDiv(Key.CONTROL.cell() - Key.FIRST_HOME.cell(), passCount);
        for (long start = Key.FIRST_HOME.cell(); start < Key.CONTROL.cell(); start += width) {
            passes.add(new Span(new Key(start, 0), new Key(start + Math.min(width, Key.CONTROL.cell() - start), 0)));
        }
    }

    /** Of everything that has been read. */
    long highestVersion() {
        return highestVersion;
    }

    /**
     * Counts the items on which homes and ground disagree, and changes nothing. Writes may go on: an item counts only
     * if its home says the same before and after the ground is read.
     */
    CompletableFuture<Long> audit() {
        long[] count = {0};
        return eachPass(homes -> judge(homes).thenCompose(suspects -> {
                    if (suspects.isEmpty()) {
                        return completedFuture(null);
                    }
                    List<Evidence> again = new ArrayList<>();
                    return scan(homes, homes, again, new TreeMap<>()).thenRun(() -> {
                        Map<ByteString, Evidence> rows = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
                        again.forEach(row -> rows.put(row.getName(), row));
                        count[0] += suspects.stream()
                                .filter(suspect -> suspect.homeVersion == versionOf(rows.get(suspect.name)))
                                .count();
                    });
                }))
                .thenApply(_ -> count[0]);
    }

    /** Every home must be held. {@code mended} is told of each item that is changed. */
    CompletableFuture<Void> mend(BiConsumer<ItemName, Verdict.Harm> mended) {
        return eachPass(homes -> judge(homes).thenCompose(suspects -> {
            List<Change> departures = new ArrayList<>();
            List<Place> rows = new ArrayList<>();
            for (Suspect suspect : suspects) {
                departures.addAll(suspect.verdict.departures());
                Optional.ofNullable(suspect.verdict.row()).ifPresent(rows::add);
                mended.accept(ItemName.of(suspect.name), suspect.verdict.harm());
            }
            return send(
                            Span.GROUND,
                            departures,
                            StepService::keyOf,
                            batch -> RecoveryRequest.newBuilder()
                                    .setDepart(StepRequest.newBuilder().addAllSteps(batch)))
                    .thenCompose(_ -> send(
                            homes,
                            rows,
                            row -> ItemName.of(row.getName()).homeKey(),
                            batch -> RecoveryRequest.newBuilder()
                                    .setMend(HomeMend.newBuilder().addAllRows(batch))));
        }));
    }

    /** @param homeVersion 0 if the home has no row for the name */
    private record Suspect(ByteString name, long homeVersion, Verdict verdict) {}

    private CompletableFuture<Void> eachPass(Function<Span, CompletableFuture<?>> pass) {
        return session.inTurn(passes.iterator(), homes -> {
            progress.accept("Comparing homes and ground"
                    + (passes.size() == 1 ? "" : ": pass " + (passes.indexOf(homes) + 1) + " of " + passes.size()));
            return pass.apply(homes);
        });
    }

    /** The items with these homes that something must be done about. The homes are read before the ground. */
    private CompletableFuture<List<Suspect>> judge(Span homes) {
        List<Evidence> all = new ArrayList<>();
        TreeMap<Key, Long> marks = new TreeMap<>();
        return scan(homes, homes, all, marks)
                .thenCompose(_ -> scan(Span.GROUND, homes, all, new TreeMap<>()))
                .thenApply(_ -> {
                    all.sort(BY_NAME);
                    List<Suspect> suspects = new ArrayList<>();
                    for (int from = 0, to = 0; from < all.size(); from = to) {
                        Evidence first = all.get(from);
                        while (to < all.size() && all.get(to).getName().equals(first.getName())) {
                            highestVersion =
                                    Math.max(highestVersion, all.get(to++).getVersion());
                        }
                        Key home = ItemName.of(first.getName()).homeKey();
                        long mark = requireNonNull(marks.floorEntry(home)).getValue();
                        Verdict verdict = Verdict.of(all.subList(from, to), mark, revived);
                        if (verdict.changesAnything()) {
                            // The sort is stable, so a home's row comes first.
                            suspects.add(new Suspect(first.getName(), versionOf(first), verdict));
                        }
                    }
                    return suspects;
                });
    }

    private static long versionOf(@Nullable Evidence row) {
        return row != null && row.getKind() == Evidence.Kind.HOME ? row.getVersion() : 0;
    }

    /** Notes in {@code marks}, at the key where each page begins, the mark of the range that it came from. */
    private CompletableFuture<Void> scan(Span span, Span homes, List<Evidence> found, Map<Key, Long> marks) {
        Map<Key, ByteString> resumeAfter = new HashMap<>();
        return session.walk(span, rest -> {
            RecoveryRequest.Scan.Builder scan = RecoveryRequest.Scan.newBuilder()
                    .setEnd(Wire.of(rest.end()))
                    .setAfterName(resumeAfter.getOrDefault(rest.start(), ByteString.EMPTY))
                    .setHomes(Wire.of(homes));
            return session.askLeader(rest.start(), RecoveryRequest.newBuilder().setScan(scan))
                    .thenApply(page -> {
                        Key next = Wire.key(page.getNext());
                        found.addAll(page.getEvidenceList());
                        marks.put(rest.start(), page.getMark());
                        if (!page.getAfterName().isEmpty()) {
                            resumeAfter.put(next, page.getAfterName());
                        }
                        return next;
                    });
        });
    }

    /** Gets each entry to the leader of its key, in batches. */
    private <T> CompletableFuture<Void> send(
            Span span, List<T> entries, Function<T, Key> keyOf, Function<List<T>, RecoveryRequest.Builder> request) {
        TreeMap<Key, List<T>> byKey = entries.stream().collect(groupingBy(keyOf, TreeMap::new, toList()));
        return session.walk(span, rest -> {
            SortedMap<Key, List<T>> left = byKey.subMap(rest.start(), rest.end());
            if (left.isEmpty()) {
                return completedFuture(rest.end());
            }
            List<Key> keys = left.keySet().stream().limit(BATCH + 1).toList();
            Key end = keys.size() > BATCH ? keys.getLast() : rest.end();
            List<T> batch = byKey.subMap(rest.start(), end).values().stream()
                    .flatMap(List::stream)
                    .toList();
            return session.askLeader(keys.getFirst(), request.apply(batch))
                    .thenApply(reply -> Key.min(end, Wire.key(reply.getNext())));
        });
    }
}
