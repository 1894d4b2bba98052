package dev.meander.gateway.resp;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.meander.client.Answer;
import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Pages;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.gateway.common.Errors;
import dev.meander.gateway.common.Worker;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** GEOADD, ZREM and DEL. Each member's write is atomic; a command of several is not. */
final class WriteCommands {
    private static final byte[] NO_VALUE = {};
    private static final long CONFLICT_RETRY_NANOS = 10_000_000_000L;

    private enum Effect {
        NONE,
        MOVED,
        ADDED
    }

    private record Addition(String layer, String id, Point point, boolean mayAdd, boolean mayMove) {
        Write put(byte[] value) {
            return Write.put(layer, id, point.lat(), point.lon(), value);
        }
    }

    private WriteCommands() {}

    static CompletableFuture<Reply> geoadd(RespConnection connection, Arguments arguments) {
        String layer = arguments.key();
        Set<String> options = new HashSet<>();
        for (int before = -1; before != arguments.remaining(); ) {
            before = arguments.remaining();
            Stream.of("nx", "xx", "ch").filter(arguments::skip).forEach(options::add);
        }
        if (arguments.remaining() == 0 || arguments.remaining() % 3 != 0 || options.containsAll(List.of("nx", "xx"))) {
            throw Arguments.syntaxError();
        }
        List<Addition> additions = arguments.rest(rest -> {
            Point point = rest.point();
            return new Addition(layer, rest.member(), point, !options.contains("xx"), !options.contains("nx"));
        });
        // Checks every name before any is written.
        additions.forEach(addition -> addition.put(NO_VALUE));
        Predicate<Effect> counted = effect -> options.contains("ch") ? effect != Effect.NONE : effect == Effect.ADDED;
        return count(
                additions,
                addition -> connection
                        .turns
                        .take(
                                layer,
                                addition.id,
                                connection.worker.loop(),
                                () -> add(connection.worker, addition, System.nanoTime() + CONFLICT_RETRY_NANOS))
                        .thenApply(counted::test));
    }

    static CompletableFuture<Reply> zrem(RespConnection connection, Arguments arguments) {
        String layer = arguments.key();
        return count(
                arguments.rest(rest -> Write.delete(layer, rest.member())),
                write -> connection
                        .turns
                        .take(
                                layer,
                                write.id(),
                                connection.worker.loop(),
                                () -> connection.client().write(write))
                        .thenApply(Outcome::existed));
    }

    static CompletableFuture<Reply> del(RespConnection connection, Arguments arguments) {
        List<Search> layers = arguments.rest(rest -> ReadCommands.everywhere(rest.key()));
        return inDoubtOnFailure(Waves.inWavesOf(1, layers, layer -> {
                    Pages<Answer> pages = connection.client().stream(layer);
                    return deleteAll(connection, pages, false).whenComplete((existed, thrown) -> pages.close());
                }))
                .thenApply(WriteCommands::countTrue);
    }

    /** Reads the value and writes it back on condition that the item is unchanged, so that no update of it is lost. */
    private static CompletableFuture<Effect> add(Worker worker, Addition addition, long deadlineNanos) {
        CompletableFuture<Optional<Item>> read =
                addition.mayMove ? worker.get(addition.layer, addition.id) : completedFuture(Optional.empty());
        return read.thenCompose(found -> replace(worker.client(), addition, found.orElse(null)))
                .exceptionallyCompose(thrown -> {
                    MeanderException error = Errors.of(thrown);
                    if (error.code() != ErrorCode.CONFLICT) {
                        return failedFuture(error);
                    }
                    if (!addition.mayMove) {
                        return completedFuture(Effect.NONE);
                    }
                    return System.nanoTime() - deadlineNanos < 0
                            ? add(worker, addition, deadlineNanos)
                            : failedFuture(new MeanderException(
                                    ErrorCode.OVERLOADED, "others kept changing " + Errors.quote(addition.id)));
                });
    }

    private static CompletableFuture<Effect> replace(AsyncClient client, Addition addition, @Nullable Item old) {
        if (old == null) {
            return addition.mayAdd
                    ? client.write(addition.put(NO_VALUE).ifAbsent()).thenApply(saved -> Effect.ADDED)
                    : completedFuture(Effect.NONE);
        }
        boolean moved = !Point.snapped(old).equals(Point.snapped(addition.point.lat(), addition.point.lon()));
        return client.write(addition.put(old.value()).ifVersion(old.version()))
                .thenApply(saved -> moved ? Effect.MOVED : Effect.NONE);
    }

    private static CompletableFuture<Boolean> deleteAll(
            RespConnection connection, Pages<Answer> pages, boolean existed) {
        return pages.next().thenCompose(page -> {
            if (page.isEmpty()) {
                return completedFuture(existed);
            }
            List<Write> deletes = page.get().items().stream()
                    .map(item -> Write.delete(item.layer(), item.id()))
                    .toList();
            return Waves.map(deletes, connection.client()::write)
                    .thenComposeAsync(
                            outcomes -> deleteAll(connection, pages, existed || !outcomes.isEmpty()),
                            connection.worker.loop());
        });
    }

    private static <T> CompletableFuture<Reply> count(List<T> members, Function<T, CompletableFuture<Boolean>> write) {
        CompletableFuture<List<Boolean>> results = Waves.map(members, write);
        return (members.size() > 1 ? inDoubtOnFailure(results) : results).thenApply(WriteCommands::countTrue);
    }

    private static Reply countTrue(List<Boolean> results) {
        return Reply.of(Collections.frequency(results, true));
    }

    /** Any other code would promise that nothing was written. */
    private static <T> CompletableFuture<T> inDoubtOnFailure(CompletableFuture<T> writes) {
        return writes.exceptionally(thrown -> {
            throw new MeanderException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the command may be partly done, and is safe to repeat: "
                            + Errors.of(thrown).getMessage());
        });
    }
}
