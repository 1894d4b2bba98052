package dev.meander.bench.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;

import dev.meander.bench.peers.Density.Square;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.world.World;
import dev.meander.client.Item;
import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Protocol.Command;

/**
 * Shards of Redis or Valkey, with a GEO key for each layer and square of 2.8 km. The keys are dealt to the shards by their load. A
 * member holds the id, the exact position and the value, and a hash finds it by its id. The application remembers each item's key.
 */
final class RedisStore implements MixStore {
    private static final double KEY_DEGREES = 0.025;
    private static final double THEIR_EARTH = 6_372_797.560856 / Geo.EARTH_RADIUS_METERS;

    /** More than its rounding of a position. */
    private static final double SLACK_METERS = 0.5;

    /** A search costs about as much as so many more items in its answer. */
    private static final int SEARCH_ITEMS = 25;

    private static final int LOAD_BATCH = 50_000;
    private static final char AFTER_ID = '|';

    /** Takes the member out of the first key, and puts it into the second. Either may be empty. */
    private static final String CHANGE = """
            local id, score = ARGV[1], redis.call('HGET', 'at', ARGV[1])
            if score and KEYS[1] ~= '' then
              for _, member in ipairs(redis.call('ZRANGEBYSCORE', KEYS[1], score, score)) do
                if string.sub(member, 1, #id + 1) == id .. '|' then redis.call('ZREM', KEYS[1], member) break end
              end
            end
            if KEYS[2] == '' then return redis.call('HDEL', 'at', id) end
            redis.call('ZADD', KEYS[2], ARGV[2], ARGV[3])
            return redis.call('HSET', 'at', id, ARGV[2])""";

    private final World world;
    private final Density density;
    private final List<RedisShard> shards = new ArrayList<>();
    private final Map<Square, RedisShard> shardOf = new ConcurrentHashMap<>();
    private final Map<Long, Square> movedTo = new ConcurrentHashMap<>();

    /** For large answers, during which a connection's server would stand idle. Not the common pool, where callers may wait. */
    private final ExecutorService decoders = Executors.newCachedThreadPool();

    private Object script = "";

    RedisStore(Programs programs, String program, int shardCount, World world) throws IOException {
        this.world = world;
        this.density = new Density(world);
        programs.onClose(decoders::shutdownNow);
        while (shards.size() < shardCount) {
            shards.add(new RedisShard(programs, program));
            script = shards.getLast().write(Command.SCRIPT, "LOAD", CHANGE).join();
        }
        deal();
        Application.batches(world, LOAD_BATCH).forEach(this::load);
    }

    /** By the searches of some seconds. */
    private void deal() {
        List<Query> sample = new ArrayList<>();
        MixRun.traffic(world, 10_000, 10).operations(0, 1).forEachRemaining(operation -> {
            if (operation instanceof Query query) {
                sample.add(query);
            }
        });
        Map<Square, Double> costs = new HashMap<>();
        for (Query query : sample) {
            double area = Math.PI * Math.pow(density.firstRadius(query), 2);
            for (String layer : Application.layers(query)) {
                double items = area * density.perSquareMeter(layer, query.centre());
                costs.merge(square(layer, query.centre()), SEARCH_ITEMS + items, Double::sum);
            }
        }
        double[] loads = new double[shards.size()];
        costs.entrySet().stream()
                .sorted(Map.Entry.<Square, Double>comparingByValue().reversed())
                .forEachOrdered(cost -> {
                    int least = 0;
                    for (int shard = 0; shard < loads.length; shard++) {
                        least = loads[shard] < loads[least] ? shard : least;
                    }
                    loads[least] += cost.getValue();
                    shardOf.put(cost.getKey(), shards.get(least));
                });
    }

    private void load(List<Put> batch) {
        List<CompletableFuture<?>> saved = new ArrayList<>();
        batch.stream()
                .map(put -> requireNonNull(put.item()))
                .collect(groupingBy(RedisStore::square))
                .forEach((square, items) -> {
                    List<Object> members = new ArrayList<>(List.of(key(square)));
                    List<Object> ids = new ArrayList<>(List.of("at"));
                    for (Item item : items) {
                        members.addAll(List.of(score(item), member(item)));
                        ids.addAll(List.of(item.id(), score(item)));
                    }
                    saved.add(shard(square).write(Command.ZADD, members.toArray()));
                    saved.add(shard(square).write(Command.HSET, ids.toArray()));
                });
        saved.forEach(CompletableFuture::join);
    }

    @Override
    public CompletableFuture<List<Item>> ask(Query query) {
        return search(query, density.firstRadius(query));
    }

    private CompletableFuture<List<Item>> search(Query query, double radius) {
        List<Square> squares = squaresWithin(query, radius);
        List<CompletableFuture<Object>> replies =
                squares.stream().map(square -> search(square, query, radius)).toList();
        return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
                .thenComposeAsync(
                        _ -> {
                            List<Item> answer = Application.finish(query, radius, decode(squares, replies));
                            return radius >= query.radiusMeters() || answer.size() >= query.limit()
                                    ? completedFuture(answer)
                                    : search(query, Math.min(query.radiusMeters(), 1.6 * radius));
                        },
                        query.layer() == null ? decoders : Runnable::run);
    }

    private CompletableFuture<Object> search(Square square, Query query, double radius) {
        Position at = query.centre();
        Stream<Object> circle = Stream.of(
                key(square), "FROMLONLAT", at.lon(), at.lat(), "BYRADIUS", (radius + SLACK_METERS) * THEIR_EARTH, "m");
        Stream<Object> limit = query.limit() > 0 ? Stream.of("ASC", "COUNT", query.limit()) : Stream.of();
        return shard(square)
                .search(query.layer() == null, Stream.concat(circle, limit).toArray());
    }

    private List<Square> squaresWithin(Query query, double radius) {
        Position at = query.centre();
        double north = World.latitudeReach(radius);
        double east = World.longitudeReach(at.lat(), radius);
        List<Square> squares = new ArrayList<>();
        for (String layer : Application.layers(query)) {
            Square first = Square.of(layer, at.lat() - north, at.lon() - east, KEY_DEGREES);
            Square last = Square.of(layer, at.lat() + north, at.lon() + east, KEY_DEGREES);
            for (int row = first.row(); row <= last.row(); row++) {
                for (int column = first.column(); column <= last.column(); column++) {
                    squares.add(new Square(layer, row, column));
                }
            }
        }
        squares.retainAll(shardOf.keySet());
        return squares;
    }

    /** An item that is moving may be under two keys. */
    private static List<Item> decode(List<Square> squares, List<CompletableFuture<Object>> replies) {
        List<Item> items = new ArrayList<>();
        Set<String> seen = new HashSet<>();
        for (int i = 0; i < squares.size(); i++) {
            for (Object member : (List<?>) replies.get(i).join()) {
                Item item = item(squares.get(i).layer(), (byte[]) member);
                if (squares.size() == 1 || seen.add(item.id())) {
                    items.add(item);
                }
            }
        }
        return items;
    }

    @Override
    public CompletableFuture<?> write(Put put) {
        Item item = put.item();
        Square to = item == null ? null : square(item);
        Square from = to == null ? movedTo.remove(put.number()) : movedTo.put(put.number(), to);
        if (from == null && put.number() < world.items()) {
            from = square(put.layer(), world.position(put.number()));
        }
        return from != null && to != null && !shard(from).equals(shard(to))
                ? CompletableFuture.allOf(change(null, to, put), change(from, null, put))
                : change(from, to, put);
    }

    private CompletableFuture<?> change(@Nullable Square from, @Nullable Square to, Put put) {
        Item item = to == null ? null : put.item();
        Square either = to == null ? from : to;
        if (either == null) {
            return completedFuture(null);
        }
        Object score = item == null ? "" : score(item);
        Object member = item == null ? "" : member(item);
        return shard(either).write(Command.EVALSHA, script, 2, key(from), key(to), put.id(), score, member);
    }

    @Override
    public double toleranceMeters() {
        return 1;
    }

    @Override
    public List<ProcessHandle> processes() {
        return shards.stream().flatMap(shard -> shard.processes.stream()).toList();
    }

    private RedisShard shard(Square square) {
        return shardOf.computeIfAbsent(
                square, _ -> shards.get(Math.floorMod(key(square).hashCode(), shards.size())));
    }

    private static Square square(Item item) {
        return Square.of(item.layer(), item.lat(), item.lon(), KEY_DEGREES);
    }

    private static Square square(String layer, Position at) {
        return Square.of(layer, at.lat(), at.lon(), KEY_DEGREES);
    }

    private static String key(@Nullable Square square) {
        return square == null ? "" : square.layer() + ":" + square.row() + ":" + square.column();
    }

    private static long score(Item item) {
        return Redis.geohash(item.lat(), item.lon());
    }

    private static byte[] member(Item item) {
        byte[] id = (item.id() + AFTER_ID).getBytes(ISO_8859_1);
        return ByteBuffer.allocate(id.length + 2 * Double.BYTES + item.value().length)
                .put(id)
                .putDouble(item.lat())
                .putDouble(item.lon())
                .put(item.value())
                .array();
    }

    private static Item item(String layer, byte[] member) {
        int end = 0;
        while (member[end] != AFTER_ID) {
            end++;
        }
        ByteBuffer rest = ByteBuffer.wrap(member).position(end + 1);
        return new Item(
                layer,
                new String(member, 0, end, ISO_8859_1),
                rest.getDouble(),
                rest.getDouble(),
                Arrays.copyOfRange(member, rest.position(), member.length),
                0);
    }
}
