package dev.meander.gateway.resp;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes one connection's reads and writes of one member take effect in the order sent. Only its reads run side by side. */
final class Turns {
    private record Member(String layer, String id) {}

    /** The steps of one member that have yet to end. */
    private static final class Line {
        /** Each ends when the newest write has, or all steps so far have, with any outcome. */
        @Nullable
        CompletableFuture<?> written;

        @Nullable
        CompletableFuture<?> all;

        int steps;
    }

    private final Map<Member, Line> lines = new HashMap<>();

    /** Starts the write once the member's earlier reads and writes have an outcome, whichever it is. */
    <T> CompletableFuture<T> write(String layer, String id, Executor loop, Supplier<CompletableFuture<T>> write) {
        return take(new Member(layer, id), true, loop, write);
    }

    /** Starts the read once the member's earlier writes have one. */
    <T> CompletableFuture<T> read(String layer, String id, Executor loop, Supplier<CompletableFuture<T>> read) {
        return take(new Member(layer, id), false, loop, read);
    }

    private <T> CompletableFuture<T> take(
            Member member, boolean writes, Executor loop, Supplier<CompletableFuture<T>> step) {
        Line line = lines.getOrDefault(member, new Line());
        CompletableFuture<?> earlier = writes ? line.all : line.written;
        CompletableFuture<T> mine =
                earlier == null ? step.get() : earlier.handle((_, _) -> true).thenComposeAsync(_ -> step.get(), loop);
        line.all = writes || line.all == null ? mine : CompletableFuture.allOf(line.all, mine);
        line.written = writes ? mine : line.written;
        if (line.steps++ == 0) {
            lines.put(member, line);
        }
        return mine.whenComplete((_, _) -> {
            if (--line.steps == 0) {
                lines.remove(member);
            }
        });
    }
}
