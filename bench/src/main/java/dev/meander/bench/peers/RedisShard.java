package dev.meander.bench.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;

/** A primary and two replicas of Redis or Valkey. All three serve searches, and sync each write before it is done. */
final class RedisShard {
    private static final int SEARCHES_AT_ONCE = 8;
    private static final int WRITES_AT_ONCE = 2000;

    /** Each batch of writes stops all three for a sync. Without this pause, the searches' p99 is eight times as long. */
    private static final long WRITE_PAUSE_MILLIS = 5;

    private static final String WAIT_MILLIS = "30000";

    private record Call(Command command, List<Object> arguments) {}

    final List<ProcessHandle> processes = new ArrayList<>();

    private final CallQueue<Call, Object> writes = new CallQueue<>();
    private final CallQueue<Call, Object> searches = new CallQueue<>();

    /** These all go to one replica, so that the others hold up no small search. */
    private final CallQueue<Call, Object> largeSearches = new CallQueue<>();

    RedisShard(Programs programs, String program) throws IOException {
        List<Integer> ports = Redis.startThree(programs, program, processes);
        Connection primary = connect(programs, ports.getFirst());
        writes.serve(programs, WRITES_AT_ONCE, WRITE_PAUSE_MILLIS, batch -> save(primary, batch));
        for (int port : ports) {
            Connection connection = connect(programs, port);
            searches.serve(programs, SEARCHES_AT_ONCE, 0, batch -> run(connection, batch));
        }
        Connection last = connect(programs, ports.getLast());
        largeSearches.serve(programs, 1, 0, batch -> run(last, batch));
    }

    CompletableFuture<Object> write(Command command, Object... arguments) {
        return writes.call(new Call(command, Arrays.asList(arguments)));
    }

    CompletableFuture<Object> search(boolean large, Object... arguments) {
        return (large ? largeSearches : searches).call(new Call(Command.GEOSEARCH, Arrays.asList(arguments)));
    }

    private static Connection connect(Programs programs, int port) {
        Connection connection = Redis.connect(port);
        programs.onClose(connection::close);
        return connection;
    }

    private static List<Object> save(Connection primary, List<Call> batch) throws IOException {
        List<Call> all = new ArrayList<>(batch);
        // Alone, WAITAOF asks the replicas before they have synced, and then waits a second for their next report.
        all.add(new Call(Command.WAIT, List.of(2, WAIT_MILLIS)));
        List<Object> replies = run(primary, all);
        // Valkey 9.1 hangs if it has read only a part of the command that follows a blocking one.
        List<Object> synced = run(primary, List.of(new Call(Command.WAITAOF, List.of(1, 2, WAIT_MILLIS))));
        if (!synced.getFirst().equals(List.of(1L, 2L))) {
            throw new IOException("the replicas did not sync: " + synced.getFirst());
        }
        return replies.subList(0, batch.size());
    }

    private static List<Object> run(Connection connection, List<Call> batch) throws IOException {
        for (Call call : batch) {
            connection.sendCommand(
                    call.command,
                    call.arguments.stream()
                            .map(word -> word instanceof byte[] raw
                                    ? raw
                                    : word.toString().getBytes(ISO_8859_1))
                            .toArray(byte[][]::new));
        }
        List<Object> replies = connection.getMany(batch.size());
        for (Object reply : replies) {
            if (reply instanceof Exception refusal) {
                throw new IOException("Redis (7.2 or later is needed) refused a command", refusal);
            }
        }
        return replies;
    }
}
