package dev.meander.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import redis.clients.jedis.Connection;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.RedisProtocol;

/** A primary and two replicas that sync every write. One GEO key holds the items, without their values. */
final class Redis implements Contender {
    private static final String OPTIONS = "--bind 127.0.0.1 --appendonly yes --appendfsync always"
            + " --auto-aof-rewrite-percentage 0 --repl-diskless-sync-delay 0";
    private static final String KEY = "items";
    private static final int LOAD_BATCH = 5000;

    private final List<ProcessHandle> processes = new ArrayList<>();
    private final int port;

    Redis(Programs programs, String program, Places places) throws IOException {
        port = Programs.freePort();
        start(programs, program, port, List.of());
        for (int i = 0; i < 2; i++) {
            start(programs, program, Programs.freePort(), List.of("--replicaof", "127.0.0.1", "" + port));
        }
        try (Line line = open()) {
            for (long first = 0; first < places.world.items(); first += LOAD_BATCH) {
                for (long item = first; item < Math.min(first + LOAD_BATCH, places.world.items()); item++) {
                    line.add(places.spot(item));
                }
                line.awaitDurable((int) Math.min(LOAD_BATCH, places.world.items() - first));
            }
        }
    }

    private void start(Programs programs, String program, int own, List<String> more) throws IOException {
        String name = "redis-" + own;
        Path dir = Files.createDirectory(programs.dir.resolve(name));
        List<String> command = new ArrayList<>(List.of(program, "--port", "" + own, "--dir", "" + dir, "--save", ""));
        command.addAll(Splitter.on(' ').splitToList(OPTIONS));
        command.addAll(more);
        Process process = programs.start(name, command);
        processes.add(process.toHandle());
        programs.await(name, process, () -> {
            try (Connection connection = connect(own)) {
                connection.sendCommand(Command.INFO, "replication");
                return connection.getBulkReply().contains(more.isEmpty() ? "role:master" : "master_link_status:up");
            }
        });
    }

    @Override
    public String name() {
        return "redis";
    }

    /** It keeps 52 bits of a position, and its earth is 0.03% larger. */
    @Override
    public double toleranceMeters() {
        return 2;
    }

    @Override
    public List<ProcessHandle> processes() {
        return processes;
    }

    @Override
    public Line open() {
        return new Line(connect(port));
    }

    private static Connection connect(int port) {
        return new Connection(
                new HostAndPort("127.0.0.1", port),
                DefaultJedisClientConfig.builder()
                        .protocol(RedisProtocol.RESP3)
                        .timeoutMillis(60_000)
                        .build());
    }

    record Line(Connection connection) implements Session {
        @Override
        public long count(List<Ask> asks) {
            asks.forEach(this::send);
            return connection.getMany(asks.size()).stream()
                    .mapToLong(reply -> ((List<?>) reply).size())
                    .sum();
        }

        @Override
        public void find(Ask ask, Consumer<Spot> found) {
            send(ask);
            for (Object each : (List<?>) connection.getOne()) {
                List<?> row = (List<?>) each;
                List<?> at = (List<?>) row.get(1);
                found.accept(new Spot(new String((byte[]) row.get(0), UTF_8), (Double) at.get(1), (Double) at.get(0)));
            }
        }

        @Override
        public void move(List<Move> moves) throws IOException {
            moves.forEach(move -> add(move.to()));
            awaitDurable(moves.size());
        }

        @Override
        public void close() {
            connection.close();
        }

        private void add(Spot spot) {
            connection.sendCommand(Command.GEOADD, KEY, "" + spot.lon(), "" + spot.lat(), spot.id());
        }

        /** Waits for the disks of the primary and of one replica, which is a majority. */
        private void awaitDurable(int writes) throws IOException {
            connection.sendCommand(Command.WAITAOF, "1", "1", "30000");
            List<Object> replies = connection.getMany(writes + 1);
            if (!replies.subList(0, writes).stream().allMatch(Long.class::isInstance)
                    || !(replies.getLast() instanceof List<?> synced && (Long) synced.getLast() >= 1)) {
                throw new IOException("Redis (7.2 or later is needed) did not sync a replica: " + replies.getLast());
            }
        }

        private void send(Ask ask) {
            List<String> words = new ArrayList<>(List.of(
                    KEY,
                    "FROMLONLAT",
                    "" + ask.centre().lon(),
                    "" + ask.centre().lat()));
            words.addAll(List.of("BYRADIUS", "" + ask.radiusMeters(), "m", "WITHCOORD"));
            if (ask.limit() > 0) {
                words.addAll(List.of("ASC", "COUNT", "" + ask.limit()));
            }
            connection.sendCommand(Command.GEOSEARCH, words.toArray(String[]::new));
        }
    }
}
