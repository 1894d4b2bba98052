package dev.meander.gateway.resp;

import dev.meander.client.Search;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The commands that read members or keys by name. */
final class ReadCommands {
    /** The text of a missing member, as it is encoded and sent. */
    private static final int ABSENT_BYTES = 16;

    private ReadCommands() {}

    static CompletableFuture<Reply> geopos(RespConnection connection, Arguments arguments) {
        return each(connection, arguments, point -> out -> out.point(point), ReplyWriter::noArray);
    }

    static CompletableFuture<Reply> geohash(RespConnection connection, Arguments arguments) {
        return each(connection, arguments, point -> out -> out.bulk(point.geohash()), ReplyWriter::noString);
    }

    static CompletableFuture<Reply> geodist(RespConnection connection, Arguments arguments) {
        String layer = arguments.key();
        List<String> members = List.of(arguments.member(), arguments.member());
        if (arguments.remaining() > 1) {
            throw Arguments.syntaxError();
        }
        double unit = arguments.remaining() == 1 ? arguments.unit() : 1;
        return Waves.map(connection, members, member -> lookUp(connection, layer, member))
                .thenApply(found -> {
                    List<Point> points =
                            found.stream().flatMap(Optional::stream).toList();
                    return points.size() < 2
                            ? ReplyWriter::noString
                            : out -> out.distance(points.get(0).metersTo(points.get(1)) / unit);
                });
    }

    static CompletableFuture<Reply> zcard(RespConnection connection, Arguments arguments) {
        return connection.client().count(arguments.key()).thenApply(Reply::of);
    }

    static CompletableFuture<Reply> zscore(RespConnection connection, Arguments arguments) {
        return lookUp(connection, arguments.key(), arguments.member())
                .thenApply(point -> point.isEmpty()
                        ? ReplyWriter::noString
                        : out -> out.decimal(Long.toString(point.get().score())));
    }

    /** A key that is named twice counts twice. */
    static CompletableFuture<Reply> exists(RespConnection connection, Arguments arguments) {
        return Waves.inWavesOf(
                        1,
                        connection,
                        arguments.rest(Arguments::key),
                        key -> connection.client().count(key).thenApply(size -> size > 0))
                .thenApply(Reply::countOfTrue);
    }

    static CompletableFuture<Reply> type(RespConnection connection, Arguments arguments) {
        return connection
                .client()
                .count(arguments.key())
                .thenApply(size -> out -> out.status(size > 0 ? "zset" : "none"));
    }

    static Search everywhere(String layer) {
        return Search.circle(0, 0, 4 * Point.EARTH_RADIUS_METERS)
                .layers(layer)
                .withoutValues()
                .withoutFields();
    }

    /** As {@link #locate}, in the member's turn. */
    private static CompletableFuture<Optional<Point>> lookUp(RespConnection connection, String layer, String member) {
        return connection.turns.take(layer, member, connection.worker.loop(), () -> locate(connection, layer, member));
    }

    static CompletableFuture<Optional<Point>> locate(RespConnection connection, String layer, String member) {
        return connection
                .worker
                .get(connection.client(), layer, member, false)
                .thenApply(item -> item.map(Point::snapped));
    }

    private static CompletableFuture<Reply> each(
            RespConnection connection, Arguments arguments, Function<Point, Reply> present, Reply absent) {
        String layer = arguments.key();
        return Waves.map(
                        connection,
                        arguments.rest(Arguments::member),
                        member -> lookUp(connection, layer, member).thenApply(point -> {
                            int bytes = point.isPresent() ? Reply.MEMBER_BYTES : ABSENT_BYTES;
                            connection.reserve(bytes);
                            arguments.heldBytes += bytes;
                            return point.map(present).orElse(absent);
                        }))
                .thenApply(Reply::array);
    }
}
