package dev.meander.cli;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.WatchEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps a copy of what a search finds, from the events of its watch alone. */
final class DemoWatch {
    private final MeanderClient client;
    private final Search search;
    private final Map<String, Item> inside = new HashMap<>();
    private final Multiset<WatchEvent.Type> counts = ConcurrentHashMultiset.create();
    private final CompletableFuture<Void> following;
    private volatile boolean stopping;
    private @Nullable String cursor;

    DemoWatch(MeanderClient client, Search search) {
        this.client = client;
        this.search = search;
        this.following = CompletableFuture.runAsync(this::follow, Thread::startVirtualThread);
    }

    int count(WatchEvent.Type type) {
        return counts.count(type);
    }

    /** Once nothing is written any more: catches up, and says in how many items its copy differs from the search's answer. */
    int finish() {
        stopping = true;
        following.join();
        int readies = count(WatchEvent.Type.READY);
        readWhile(() -> count(WatchEvent.Type.READY) == readies);
        return Sets.symmetricDifference(
                        Set.copyOf(inside.values()),
                        Set.copyOf(client.search(search).items()))
                .size();
    }

    private void follow() {
        while (!stopping) {
            try {
                readWhile(() -> !stopping);
            } catch (MeanderException e) {
                // If it lasts, the last call fails too.
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            }
        }
    }

    private void readWhile(BooleanSupplier more) {
        client.watch(cursor == null ? Watch.of(search) : Watch.of(search).after(cursor), page -> {
            for (WatchEvent event : page.events()) {
                counts.add(event.type());
                inside.compute(event.layer() + "/" + event.id(), (_, _) -> event.item());
            }
            cursor = page.cursor();
            return more.getAsBoolean();
        });
    }
}
