package dev.meander.gateway.resp;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Makes one connection's reads and writes of one member take effect in the order sent. Reads take turns too: of two that ran side by side,
 * the earlier could see a move that the later does not.
 */
final class Turns {
    private record Member(String layer, String id) {}

    /** The newest step of each member, until it has ended. */
    private final Map<Member, CompletableFuture<?>> last = new HashMap<>();

    /** Starts the step once the member's earlier ones have an outcome, whichever it is. */
    <T> CompletableFuture<T> take(String layer, String id, Executor loop, Supplier<CompletableFuture<T>> step) {
        Member member = new Member(layer, id);
        CompletableFuture<?> earlier = last.get(member);
        CompletableFuture<T> mine =
                earlier == null ? step.get() : earlier.handle((_, _) -> true).thenComposeAsync(_ -> step.get(), loop);
        last.put(member, mine);
        return mine.whenComplete((_, _) -> last.remove(member, mine));
    }
}
