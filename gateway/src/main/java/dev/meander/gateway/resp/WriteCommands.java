package dev.meander.gateway.resp;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.gateway.common.Errors;
import dev.meander.gateway.common.GuardedClient;
import dev.meander.wire.AccessGrant.Right;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;

/** GEOADD, ZREM and DEL. Each member's write is atomic; a command of several is not. */
final class WriteCommands {
    private static final byte[] NO_VALUE = {};

    /** {@code countsMove}: a member that was elsewhere counts in the reply, like one that is new. */
    private record Addition(String layer, String id, Point point, boolean mayAdd, boolean mayMove, boolean countsMove) {
        /** A move keeps the member's value, fields and time to live. */
        Write write() {
            if (!mayMove) {
                return Write.put(layer, id, point.lat(), point.lon(), NO_VALUE).ifAbsent();
            }
            Write move = Write.patch(layer, id).at(point.lat(), point.lon());
            return mayAdd ? move.orInsert() : move;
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
            return new Addition(
                    layer,
                    rest.member(),
                    point,
                    !options.contains("xx"),
                    !options.contains("nx"),
                    options.contains("ch") && !options.contains("nx"));
        });
        // Checks every name before any is written.
        additions.forEach(Addition::write);
        connection.drops.requireSettled(layer);
        GuardedClient writer = connection.writer().forWrites(additions.size());
        return count(
                connection,
                RespConnection.MAX_WEIGHT,
                additions,
                addition -> connection.turns.take(
                        layer, addition.id, connection.worker.loop(), () -> add(connection, writer, addition)));
    }

    static CompletableFuture<Reply> zrem(RespConnection connection, Arguments arguments) {
        String layer = arguments.key();
        List<Write> deletes = arguments.rest(rest -> Write.delete(layer, rest.member()));
        GuardedClient writer = connection.writer().forWrites(deletes.size());
        return count(
                connection,
                RespConnection.MAX_WEIGHT,
                deletes,
                write -> connection
                        .turns
                        .take(layer, write.id(), connection.worker.loop(), () -> writer.write(write))
                        .thenApply(Outcome::existed));
    }

    static CompletableFuture<Reply> del(RespConnection connection, Arguments arguments) {
        // Checks every name before any is dropped.
        List<String> layers = arguments.rest(Arguments::key);
        layers.forEach(ReadCommands::everywhere);
        connection.client().require(Right.DROP, layers);
        GuardedClient writer = connection.writer();
        return count(
                connection,
                1,
                layers,
                layer -> connection
                        .drops
                        .watch(layer, () -> writer.dropLayer(layer, null))
                        .thenApply(count -> count > 0));
    }

    /** Whether the member counts in the reply. Only CH needs to read it first. */
    private static CompletableFuture<Boolean> add(RespConnection connection, GuardedClient writer, Addition addition) {
        Optional<Point> target = Optional.of(Point.snapped(addition.point.lat(), addition.point.lon()));
        CompletableFuture<Optional<Point>> before = addition.countsMove
                ? ReadCommands.locate(connection, addition.layer, addition.id)
                : completedFuture(target);
        return before.thenCompose(old ->
                        writer.write(addition.write()).thenApply(saved -> !saved.existed() || !old.equals(target)))
                .exceptionallyCompose(thrown -> {
                    MeanderException error = Errors.of(thrown);
                    boolean ruledOut = error.code() == ErrorCode.CONFLICT || error.code() == ErrorCode.NOT_FOUND;
                    return ruledOut ? completedFuture(false) : failedFuture(error);
                });
    }

    /** A failure keeps its code only if no part may have been done, which any code but one would promise. */
    private static <T> CompletableFuture<Reply> count(
            RespConnection connection, int atOnce, List<T> parts, Function<T, CompletableFuture<Boolean>> write) {
        if (parts.size() == 1) {
            return Waves.map(connection, parts, write).thenApply(Reply::countOfTrue);
        }
        AtomicInteger unrefused = new AtomicInteger();
        Function<T, CompletableFuture<Boolean>> counted = part -> {
            unrefused.incrementAndGet();
            return write.apply(part).whenComplete((_, thrown) -> {
                if (thrown != null && Errors.of(thrown).code() != ErrorCode.OUTCOME_UNKNOWN) {
                    unrefused.decrementAndGet();
                }
            });
        };
        return Waves.inWavesOf(atOnce, connection, parts, counted)
                .thenApply(Reply::countOfTrue)
                .exceptionally(thrown -> {
                    MeanderException error = Errors.of(thrown);
                    throw unrefused.get() == 0
                            ? error
                            : new MeanderException(
                                    ErrorCode.OUTCOME_UNKNOWN,
                                    "the command may be partly done, and is safe to repeat: " + error.getMessage());
                });
    }
}
