package dev.meander.client.internal.feed;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.WatchEvent;
import dev.meander.client.WatchPage;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.PageQueue;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.rows.ArraySpace;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The events of one watch that its caller has yet to ask for. */
final class EventQueue {
    private static final int PAGE_BYTES = 256 << 10;

    /** A watch stops reading when it holds so much. */
    private static final int MAX_BYTES = 16 << 20;

    /** Or so much, while the watches together are over their share of memory. */
    private static final int MIN_BYTES = 8 << 10;

    /** What an event takes in memory, beyond its item. */
    private static final int EVENT_BYTES = 192;

    /** The memory of all queues of a client. */
    static final class Budget {
        /** A caller that takes no page for so long is stalled. */
        private static final long STALL_NANOS = 1_000_000_000L;

        /** Those past {@code MIN_BYTES}, as by a listing or one large value. */
        private final Set<EventQueue> large = new LinkedHashSet<>();

        /** The large values, once for each queue that holds one. Watches that share a reader share those arrays. */
        private final Multiset<Object> values = HashMultiset.create();

        private long bytes;
        /** The sum over the queues, in which a shared value counts for each. */
        private long unsharedBytes;

        private boolean checking;

        /** Stalled callers must leave half of the memory to the client's other calls. One alone may have it all. */
        private boolean isOver(ClientOptions options) {
            return large.size() > 1 && bytes > options.maxAnswerBytes() / 2;
        }

        /** The last quarter cannot wait for a caller to prove stalled: those who have not read for longest give way. */
        private void leaveRoom(ClientOptions options) {
            while (isOver(options) && bytes > options.maxAnswerBytes() / 4 * 3) {
                Optional<EventQueue> slowest = large.stream()
                        .filter(queue -> !queue.pages.isAwaited() && !queue.scope.hasEnded())
                        .min(Comparator.comparingLong(EventQueue::lastPageNanos));
                if (slowest.isEmpty()) {
                    return;
                }
                end(slowest.get());
            }
        }

        private static void end(EventQueue queue) {
            queue.scope.fail(Errors.onLoop(
                    ErrorCode.OVERLOADED,
                    "the watch was not being read, and others need its memory (maxAnswerBytes); resume it"));
        }

        private void check(Loop loop, ClientOptions options) {
            if (checking || !isOver(options)) {
                return;
            }
            checking = true;
            loop.schedule(STALL_NANOS / 10, () -> {
                checking = false;
                for (EventQueue queue : List.copyOf(large)) {
                    if (isOver(options) && loop.nanos() - queue.lastPageNanos > STALL_NANOS) {
                        end(queue);
                    }
                }
                check(loop, options);
            });
        }
    }

    private final Scope scope;
    private final PageQueue<WatchPage> pages;
    private final Budget budget;
    private final Deque<WatchEvent> events = new ArrayDeque<>(0);
    private long bytes;
    private long lastPageNanos;
    private @Nullable Enters enters;

    /** How many of the events come before the {@link #enters}. */
    private int eventsBefore;

    /** First items, each of which becomes an event only for its page. All at once would hold up the other watches. */
    private record Enters(Listing rows, BiFunction<ItemName, Item, WatchEvent> asEvent) {}

    EventQueue(Scope scope, PageQueue<WatchPage> pages, Budget budget) {
        this.scope = scope;
        this.pages = pages;
        this.budget = budget;
        this.lastPageNanos = scope.cluster.loop.nanos();
        scope.onRelease(() -> {
            while (!events.isEmpty()) {
                WatchEvent event = events.remove();
                count(events.peek(), event, -1);
            }
            enters = null;
            count(-bytes);
        });
    }

    static long bytesOf(@Nullable Item item) {
        return EVENT_BYTES + (item == null ? EVENT_BYTES : item.memory());
    }

    void add(WatchEvent event) {
        if (!scope.hasEnded()) {
            count(events.peekLast(), event, 1);
            events.add(event);
            budget.check(scope.cluster.loop, scope.options);
        }
    }

    /** Takes the rows over. At most once. */
    void add(Listing rows, BiFunction<ItemName, Item, WatchEvent> asEvent) {
        if (!scope.hasEnded() && !rows.isEmpty()) {
            enters = new Enters(rows, asEvent);
            eventsBefore = events.size();
            count(rows.bytes());
        }
    }

    /** So that the client's other calls have room at any moment. That may end this watch or others. */
    void leaveRoom() {
        budget.leaveRoom(scope.options);
    }

    /** Its share of what all queues take. */
    long bytes() {
        return bytes == 0 ? 0 : Math.round((double) bytes * budget.bytes / budget.unsharedBytes);
    }

    boolean isEmpty() {
        return bytes == 0;
    }

    boolean isFull() {
        return bytes > (budget.bytes > scope.options.maxAnswerBytes() / 4 ? MIN_BYTES : MAX_BYTES);
    }

    long lastPageNanos() {
        return lastPageNanos;
    }

    /** Gives the caller a page, if it waits for one and there is any event. */
    void flush() {
        if (isEmpty() || !pages.isAwaited()) {
            return;
        }
        List<WatchEvent> page = new ArrayList<>();
        for (long size = 0; size < PAGE_BYTES && !isEmpty(); ) {
            WatchEvent event = takeFirst();
            size += bytesOf(event.item());
            page.add(event);
        }
        give(page, page.get(page.size() - 1).cursor());
    }

    /** Likewise a page with only this cursor, if there is no event. */
    void offerCursor(Supplier<String> cursor) {
        if (isEmpty() && pages.isAwaited()) {
            give(List.of(), cursor.get());
        }
    }

    private WatchEvent takeFirst() {
        Enters first = enters;
        if (first != null && eventsBefore == 0) {
            long before = first.rows.bytes();
            WatchEvent enter = first.rows.takeFirst(first.asEvent);
            count(first.rows.bytes() - before);
            enters = first.rows.isEmpty() ? null : first;
            return enter;
        }
        eventsBefore = Math.max(0, eventsBefore - 1);
        WatchEvent event = events.remove();
        count(events.peek(), event, -1);
        return event;
    }

    /** The enters of one put share their item, however many fences it is in. */
    @SuppressWarnings("ReferenceEquality")
    private void count(@Nullable WatchEvent neighbour, WatchEvent event, int sign) {
        Item item = neighbour != null && neighbour.item() == event.item() ? null : event.item();
        count(sign * bytesOf(item));
        if (item != null && item.value().length > MIN_BYTES) {
            int others = sign > 0 ? budget.values.add(item.value(), 1) : budget.values.remove(item.value(), 1) - 1;
            budget.bytes -= others > 0 ? sign * ArraySpace.of(item.value().length) : 0;
        }
    }

    private void give(List<WatchEvent> page, String cursor) {
        lastPageNanos = scope.cluster.loop.nanos();
        pages.add(new WatchPage(Collections.unmodifiableList(page), cursor));
    }

    private void count(long more) {
        boolean wasLarge = bytes > MIN_BYTES;
        bytes += more;
        budget.bytes += more;
        budget.unsharedBytes += more;
        if (!wasLarge && bytes > MIN_BYTES) {
            budget.large.add(this);
        } else if (wasLarge && bytes <= MIN_BYTES) {
            budget.large.remove(this);
        }
    }
}
