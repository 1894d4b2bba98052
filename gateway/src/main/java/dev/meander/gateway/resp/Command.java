package dev.meander.gateway.resp;

import static dev.meander.gateway.common.Errors.invalid;

import dev.meander.gateway.common.Errors;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * A command that the gateway knows.
 *
 * @param weight how much of a connection's {@link RespConnection#MAX_WEIGHT} it takes, beyond one for each argument
 */
record Command(
        Kind kind,
        int minArguments,
        int maxArguments,
        int weight,
        BiFunction<RespConnection, Arguments, CompletableFuture<Reply>> handler) {
    enum Kind {
        /** Open to a caller without a token. */
        GREETING,
        /** Touches only the connection. */
        LOCAL,
        /** Reads the members that it names. */
        LOOKUP,
        /** Reads any member of its keys. */
        READ,
        WRITE;

        boolean isLocal() {
            return this == GREETING || this == LOCAL;
        }
    }

    private static final int ANY = Integer.MAX_VALUE;
    private static final int SEARCH = RespConnection.MAX_WEIGHT / 32;
    private static final int ALONE = RespConnection.MAX_WEIGHT;

    private static final Map<String, Command> ALL = Map.ofEntries(
            Map.entry("geoadd", new Command(Kind.WRITE, 4, ANY, 0, WriteCommands::geoadd)),
            Map.entry("zrem", new Command(Kind.WRITE, 2, ANY, 0, WriteCommands::zrem)),
            Map.entry("del", new Command(Kind.WRITE, 1, ANY, ALONE, WriteCommands::del)),
            Map.entry("geosearch", new Command(Kind.READ, 6, ANY, SEARCH, GeoSearch::run)),
            Map.entry("georadius", new Command(Kind.READ, 5, ANY, SEARCH, GeoSearch::run)),
            Map.entry("georadius_ro", new Command(Kind.READ, 5, ANY, SEARCH, GeoSearch::run)),
            Map.entry("georadiusbymember", new Command(Kind.READ, 4, ANY, SEARCH, GeoSearch::run)),
            Map.entry("georadiusbymember_ro", new Command(Kind.READ, 4, ANY, SEARCH, GeoSearch::run)),
            Map.entry("geopos", new Command(Kind.LOOKUP, 1, ANY, 0, ReadCommands::geopos)),
            Map.entry("geohash", new Command(Kind.LOOKUP, 1, ANY, 0, ReadCommands::geohash)),
            Map.entry("geodist", new Command(Kind.LOOKUP, 3, ANY, 0, ReadCommands::geodist)),
            Map.entry("zcard", new Command(Kind.READ, 1, 1, SEARCH, ReadCommands::zcard)),
            Map.entry("zscan", new Command(Kind.READ, 2, ANY, SEARCH, Zscan::run)),
            Map.entry("zscore", new Command(Kind.LOOKUP, 2, 2, 0, ReadCommands::zscore)),
            Map.entry("exists", new Command(Kind.READ, 1, ANY, SEARCH, ReadCommands::exists)),
            Map.entry("type", new Command(Kind.READ, 1, 1, SEARCH, ReadCommands::type)),
            local("hello", Kind.GREETING, 0, ANY, SessionCommands::hello),
            local("auth", Kind.GREETING, 1, 2, SessionCommands::auth),
            local("quit", Kind.GREETING, 0, ANY, SessionCommands::quit),
            local("ping", Kind.LOCAL, 0, 1, SessionCommands::ping),
            local("echo", Kind.LOCAL, 1, 1, SessionCommands::ping),
            local("info", Kind.LOCAL, 0, ANY, SessionCommands::info),
            local("select", Kind.LOCAL, 1, 1, SessionCommands::select),
            local("client", Kind.LOCAL, 1, ANY, SessionCommands::client));

    /** Throws unless there is such a command for this many arguments. */
    static Command find(Arguments arguments) {
        Command command = ALL.get(arguments.name);
        if (command == null) {
            throw invalid(refusal(arguments.name));
        }
        if (arguments.remaining() < command.minArguments || arguments.remaining() > command.maxArguments) {
            throw invalid("wrong number of arguments for '" + arguments.name + "' command");
        }
        return command;
    }

    boolean isLocal() {
        return kind.isLocal();
    }

    /** Scripts are not called unknown commands, since Redisson then sends them again without end. */
    private static String refusal(String name) {
        return switch (name) {
            case "eval", "eval_ro", "evalsha", "evalsha_ro", "fcall", "fcall_ro", "script", "function" ->
                "Meander runs no scripts. To change an item only if it is unchanged, use if_version over HTTP";
            default -> "unknown command " + Errors.quote(name) + ": " + advice(name);
        };
    }

    private static String advice(String name) {
        return switch (name) {
            case "multi", "exec", "discard", "watch", "unwatch" ->
                "Meander has no transactions. Pipeline without one (in redis-py, pipeline(transaction=False)),"
                        + " or use GEOADD NX or a conditional write over HTTP";
            case "expire", "pexpire", "expireat", "ttl" ->
                "a key cannot expire, but a member can: give it ttl_s over HTTP, which GEOADD keeps";
            case "geosearchstore" -> GeoQuery.NO_STORE;
            case "zrange", "scan", "keys" -> "list items with ZSCAN or GEOSEARCH, or with 'meander export'";
            case "flushall", "flushdb", "unlink" -> "empty one layer at a time with DEL";
            case "cluster" -> "connect as to a single Redis server; the gateway does the routing";
            default -> "Meander serves only " + String.join(", ", new TreeSet<>(ALL.keySet()));
        };
    }

    private static Map.Entry<String, Command> local(
            String name, Kind kind, int min, int max, BiFunction<RespConnection, Arguments, Reply> handler) {
        return Map.entry(name, new Command(kind, min, max, 0, handler.andThen(CompletableFuture::completedFuture)));
    }
}
