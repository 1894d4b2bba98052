package dev.meander.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.meander.geo.Position;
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

/** A primary and two replicas that sync every write. One GEO key holds the items. It has no place for
 * values, so where they are compared each follows its id in the member's name. */
final class Redis implements Contender {
    private static final String OPTIONS = "--bind 127.0.0.1 --appendonly yes --appendfsync always"
            + " --auto-aof-rewrite-percentage 0 --repl-diskless-sync-delay 0";
    private static final String KEY = "items";
    private static final int LOAD_BATCH = 50_000;
    private static final String BEFORE_VALUE = ":";
    private static final long EVEN_BITS = 0x5555_5555_5555_5555L;
    private static final double MAX_LATITUDE = 85.05112878;

    private final List<ProcessHandle> processes = new ArrayList<>();
    private final int port;
    private final String name;
    private final boolean hashes;

    private Redis(Redis running) {
        processes.addAll(running.processes);
        port = running.port;
        name = running.name + "-hash";
        hashes = true;
    }

    Redis(Programs programs, String program, Places places) throws IOException {
        name = nameOf(program);
        hashes = false;
        port = startThree(programs, program, processes).getFirst();
        try (Line line = open()) {
            for (long first = 0; first < places.world.items(); first += LOAD_BATCH) {
                for (long item = first; item < Math.min(first + LOAD_BATCH, places.world.items()); item++) {
                    line.add(places.spot(item));
                }
                line.awaitDurable((int) Math.min(LOAD_BATCH, places.world.items() - first));
            }
        }
    }

    /** The same servers, asked for each position as its geohash: one integer, which is cheaper to print than two doubles. */
    Redis withHashes() {
        return new Redis(this);
    }

    static String nameOf(String program) {
        return program.endsWith("valkey-server") ? "valkey" : "redis";
    }

    /** Starts a primary and two replicas, adds them to the processes, and returns their ports. */
    static List<Integer> startThree(Programs programs, String program, List<ProcessHandle> processes)
            throws IOException {
        List<Integer> ports = new ArrayList<>();
        while (ports.size() < 3) {
            List<String> role =
                    ports.isEmpty() ? List.of() : List.of("--replicaof", "127.0.0.1", "" + ports.getFirst());
            ports.add(Programs.freePort());
            processes.add(start(programs, program, ports.getLast(), role));
        }
        return ports;
    }

    private static ProcessHandle start(Programs programs, String program, int own, List<String> more)
            throws IOException {
        String server = nameOf(program) + "-" + own;
        Path dir = Files.createDirectory(programs.dir.resolve(server));
        List<String> command = new ArrayList<>(List.of(program, "--port", "" + own, "--dir", "" + dir, "--save", ""));
        command.addAll(Splitter.on(' ').splitToList(OPTIONS));
        command.addAll(List.of("--client-output-buffer-limit", "replica 0 0 0"));
        command.addAll(more);
        Process process = programs.start(server, command);
        programs.await(server, process, () -> {
            try (Connection connection = connect(own)) {
                connection.sendCommand(Command.INFO, "replication");
                return connection.getBulkReply().contains(more.isEmpty() ? "role:master" : "master_link_status:up");
            }
        });
        return process.toHandle();
    }

    @Override
    public String name() {
        return name;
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
        return new Line(connect(port), hashes);
    }

    static Connection connect(int port) {
        return new Connection(
                new HostAndPort("127.0.0.1", port),
                DefaultJedisClientConfig.builder()
                        .protocol(RedisProtocol.RESP3)
                        .timeoutMillis(60_000)
                        .build());
    }

    /** The middle of a cell. Its 52 bits halve the longitudes and the latitudes in turn. */
    static Position position(long geohash) {
        return new Position(
                middle(Long.compress(geohash, EVEN_BITS), MAX_LATITUDE),
                middle(Long.compress(geohash, ~EVEN_BITS), 180));
    }

    /** The score that GEOADD would give. */
    static long geohash(double lat, double lon) {
        return Long.expand(step(lat, MAX_LATITUDE), EVEN_BITS) | Long.expand(step(lon, 180), ~EVEN_BITS);
    }

    private static long step(double degrees, double limit) {
        return (long) ((degrees + limit) / (2 * limit) * (1 << 26));
    }

    private static double middle(long step, double limit) {
        return ((step + 0.5) / (1 << 26) * 2 - 1) * limit;
    }

    record Line(Connection connection, boolean hashes) implements Session {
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
                Position at = row.get(1) instanceof List<?> pair
                        ? new Position((Double) pair.get(1), (Double) pair.get(0))
                        : position((Long) row.get(1));
                String[] member = new String((byte[]) row.get(0), UTF_8).split(BEFORE_VALUE, 2);
                found.accept(new Spot(member[0], at.lat(), at.lon(), member.length > 1 ? member[1] : ""));
            }
        }

        @Override
        public void close() {
            connection.close();
        }

        private void add(Spot spot) {
            String member = spot.value().isEmpty() ? spot.id() : spot.id() + BEFORE_VALUE + spot.value();
            connection.sendCommand(Command.GEOADD, KEY, "" + spot.lon(), "" + spot.lat(), member);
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
            words.addAll(List.of("BYRADIUS", "" + ask.radiusMeters(), "m", hashes ? "WITHHASH" : "WITHCOORD"));
            connection.sendCommand(Command.GEOSEARCH, words.toArray(String[]::new));
        }
    }
}
