package dev.meander.gateway.resp;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Makes one connection's writes of one member run in the order sent. */
final class Turns {
    private record Member(String layer, String id) {}

    private final Map<Member, CompletableFuture<?>> newest = new HashMap<>();

    /** Starts the write once the member's earlier ones have an outcome, whichever it is. */
    <T> CompletableFuture<T> take(String layer, String id, Executor loop, Supplier<CompletableFuture<T>> write) {
        Member member = new Member(layer, id);
        CompletableFuture<?> earlier = newest.get(member);
        CompletableFuture<T> mine = earlier == null
                ? write.get()
                : earlier.handle((result, thrown) -> true).thenComposeAsync(ended -> write.get(), loop);
        newest.put(member, mine);
        return mine.whenComplete((result, thrown) -> newest.remove(member, mine));
    }
}
