package dev.meander.client.internal.read;

import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * For each home, the version up to which it had <em>settled</em> its changes at the start of an export: the ground had
 * followed all of them. So the ground has exactly one row of a name at or below that version until the name changes
 * again, and none once that change is settled too.
 */
final class Baseline {
    /** How many items the cluster had, and how many of those the export wants. */
    final long items;

    final long wanted;

    /** The cell at which each home starts, in order. */
    private final long[] starts;

    private final List<Home> homes;
    /** The homes that had a wanted item. */
    private final SpanSet holding;

    private record Home(long settled, LongSupplier time, OptionalLong epoch, long boot) {}

    private Baseline(SortedMap<Key, Home> settled, long items, long wanted, SpanSet holding) {
        this.holding = holding;
        this.items = items;
        this.wanted = wanted;
        this.starts = settled.keySet().stream().mapToLong(Key::cell).toArray();
        this.homes = List.copyOf(settled.values());
    }

    /** No layers means all. */
    static void take(Scope scope, Set<String> layers, Consumer<Baseline> then) {
        SortedMap<Key, Home> settled = new TreeMap<>();
        long[] items = {0, 0};
        SpanSet holding = new SpanSet(layers.isEmpty() ? List.of(Span.HOMES) : List.of());
        LocateRequest question = LocateRequest.newBuilder()
                .setCountItems(true)
                .setCountLayers(!layers.isEmpty())
                .addAllOnlyLayers(HomeWalk.toName(layers))
                .build();
        new HomeTour(
                        scope,
                        question,
                        (start, reply) -> {
                            settled.put(
                                    start,
                                    new Home(
                                            reply.getSettled(),
                                            ExportTime.of(scope, reply),
                                            reply.hasEpoch() ? OptionalLong.of(reply.getEpoch()) : OptionalLong.empty(),
                                            reply.getBoot()));
                            items[0] += reply.getItems();
                        },
                        () -> then.accept(new Baseline(settled, items[0], items[layers.isEmpty() ? 0 : 1], holding)))
                .onLayer((home, total) -> {
                    if (layers.contains(total.getLayer())) {
                        items[1] += total.getCount();
                        holding.add(home);
                    }
                })
                .start();
    }

    /** The parts of the span whose homes had a wanted item. Any in the others is newer than the export. */
    List<Span> wantedIn(Span span) {
        return holding.spans().stream()
                .filter(span::overlaps)
                .map(span::intersect)
                .toList();
    }

    /** That of the home which had this key. Homes never merge, so it holds for all of the home that has it now. */
    long versionAt(Key homeKey) {
        return homeOf(homeKey).settled;
    }

    /** Likewise its {@link ExportTime}. */
    long millisAt(Key homeKey) {
        return homeOf(homeKey).time.getAsLong();
    }

    /** Whether another process answers for this key's home now. It cannot tell whether it was started on a restored disk. */
    boolean mayBeOutdatedBy(Key homeKey, LocateReply reply) {
        return homeOf(homeKey).boot != reply.getBoot();
    }

    /** Whether this key's home has surely been recovered or restored since. */
    boolean isOutdatedBy(Key homeKey, LocateReply reply) {
        Home then = homeOf(homeKey);
        return reply.hasEpoch()
                && (then.epoch.orElse(reply.getEpoch()) != reply.getEpoch() || reply.getHighest() < then.settled);
    }

    private Home homeOf(Key homeKey) {
        int at = Arrays.binarySearch(starts, homeKey.cell());
        return homes.get(at >= 0 ? at : -at - 2);
    }
}
