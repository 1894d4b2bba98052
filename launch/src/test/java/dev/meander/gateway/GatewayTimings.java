package dev.meander.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.launch.LocalCluster;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import redis.clients.jedis.GeoCoordinate;
import redis.clients.jedis.Jedis;

/**
 * Times every call through a gateway process and three servers, and the Redis commands on a real Redis too.
 * The load is closed-loop, so the figure to read is CPU time. Arguments: a new folder, and a pattern for the calls.
 */
final class GatewayTimings {
    private static final int ITEMS = 1_000_000;
    private static final int CONNECTIONS = 32;
    private static final Duration RUN = Duration.ofSeconds(Long.getLong("seconds", 3));
    /** The items are spread evenly over this square, at the equator. */
    private static final double SIDE_METERS = 111_195;

    private static final String VALUE = "battery=87;".repeat(12).substring(0, 128);

    /** {@code items} is how many a reply must hold on average, or 0 for a call that returns no list. */
    private record Call(String name, int depth, int items, Function<SplittableRandom, String> request) {}

    private record Totals(long replies, long items) {}

    /** CPU time for each call, in the first process and in all the rest. */
    private record Cost(double callsPerSecond, double firstMicros, double restMicros) {}

    private GatewayTimings() {}

    public static void main(String[] args) throws Exception {
        LocalCluster cluster = LocalCluster.create(Path.of(args[0]), 3, Map.of());
        Pattern wanted = Pattern.compile(args.length > 1 ? args[1] : "");
        try (AutoCloseable _ = cluster::kill;
                RealRedis redis = RealRedis.start(cluster.dir())) {
            cluster.start();
            try (MeanderClient client = cluster.connect()) {
                Rig.fill(client, "t", ITEMS, 0, 0, VALUE);
                Rig.await("the cluster settles", () -> client.status().getSettled());
                try (Jedis jedis = new Jedis("127.0.0.1", redis.port())) {
                    client.export(
                            List.of(),
                            page -> Lists.partition(page, 1000)
                                    .forEach(items -> jedis.geoadd(
                                            "t",
                                            items.stream()
                                                    .collect(Collectors.toMap(
                                                            Item::id,
                                                            item -> new GeoCoordinate(item.lon(), item.lat()))))));
                }
            }
            List<ProcessHandle> processes = Stream.concat(Stream.of(LocalCluster.GATEWAY), cluster.names().stream())
                    .map(name -> cluster.process(name).orElseThrow())
                    .toList();
            System.out.println(
                    "| Call | Calls/s | Gateway CPU µs | Servers CPU µs | Redis CPU µs |\n|---|---|---|---|---|");
            // Lets the compilers finish before anything is measured.
            calls().stream()
                    .filter(call -> call.name.equals("HTTP near 100"))
                    .forEach(call -> IntStream.range(0, 4)
                            .forEach(_ -> drive(call, URI.create(cluster.http()).getPort())));
            for (Call call : calls()) {
                if (wanted.matcher(call.name).find()) {
                    boolean http = call.name.startsWith("HTTP");
                    Cost ours = measure(
                            call,
                            URI.create(http ? cluster.http() : "redis://" + cluster.resp())
                                    .getPort(),
                            processes);
                    String theirs = http
                            ? ""
                            : "%.0f"
                                    .formatted(measure(
                                                    call,
                                                    redis.port(),
                                                    List.of(redis.process().toHandle()))
                                            .firstMicros);
                    System.out.printf(
                            "| %s | %.0f | %.0f | %.0f | %s |%n",
                            call.name, ours.callsPerSecond, ours.firstMicros, ours.restMicros, theirs);
                }
            }
        }
    }

    private static List<Call> calls() {
        List<Call> calls = new ArrayList<>();
        for (int items : new int[] {10, 100, 1000, 100_000}) {
            double radius = SIDE_METERS * Math.sqrt(items / Math.PI / ITEMS);
            Function<SplittableRandom, String> circle =
                    random -> "?layer=t&lat=" + inner(random) + "&lon=" + inner(random) + "&radius_m=" + radius;
            for (String option : List.of("", "&sort=distance", "&values=false", "&format=geojson")) {
                calls.add(new Call(
                        "HTTP near " + items + option,
                        1,
                        items,
                        random -> get("/v1/near" + circle.apply(random) + option)));
            }
            calls.add(new Call("HTTP count " + items, 1, 0, random -> get("/v1/count" + circle.apply(random))));
            double side = Math.sqrt((double) items / ITEMS);
            calls.add(new Call("HTTP box " + items, 1, items, random -> {
                double south = inner(random) - side / 2;
                double west = inner(random) - side / 2;
                return get("/v1/box?south=" + south + "&west=" + west + "&north=" + (south + side) + "&east="
                        + (west + side));
            }));
            calls.add(new Call(
                    "RESP radius " + items, 1, items, random -> search(random, "BYRADIUS " + radius + " m WITHDIST")));
            calls.add(new Call(
                    "RESP box " + items,
                    1,
                    items,
                    random -> search(random, "BYBOX " + side * SIDE_METERS + " " + side * SIDE_METERS + " m")));
        }
        calls.add(new Call(
                "HTTP nearest 20",
                1,
                20,
                random ->
                        get("/v1/near?layer=t&radius_m=2000&limit=20&lat=" + inner(random) + "&lon=" + inner(random))));
        calls.add(new Call("HTTP get", 1, 0, random -> get(Http.item("t", id(random)))));
        calls.add(new Call("HTTP status", 1, 0, _ -> get("/v1/status")));
        calls.add(new Call("HTTP metrics", 1, 0, _ -> get("/metrics")));
        calls.add(new Call("HTTP health", 1, 0, _ -> get("/healthz")));
        calls.add(new Call("HTTP put", 1, 0, random -> send("PUT " + Http.item("t", id(random)), write(random, ""))));
        calls.add(new Call(
                "HTTP batch 1000",
                1,
                0,
                random -> send(
                        "POST /v1/batch",
                        Stream.generate(() -> write(random, "\"layer\":\"t\",\"id\":\"" + id(random) + "\","))
                                .limit(1000)
                                .collect(Collectors.joining(",", "{\"writes\":[", "]}")))));
        for (int depth : new int[] {1, 100}) {
            calls.add(new Call(
                    "RESP nearest 20, depth " + depth,
                    depth,
                    20,
                    random -> search(random, "BYRADIUS 2 km COUNT 20 WITHDIST")));
            calls.add(new Call("RESP GEOPOS, depth " + depth, depth, 1, random -> command("GEOPOS t " + id(random))));
            calls.add(new Call(
                    "RESP GEOADD, depth " + depth,
                    depth,
                    0,
                    random ->
                            command("GEOADD t " + random.nextDouble() + " " + random.nextDouble() + " " + id(random))));
        }
        calls.add(new Call("RESP ZCARD", 1, 0, _ -> command("ZCARD t")));
        return calls;
    }

    private static Cost measure(Call call, int port, List<ProcessHandle> processes) {
        drive(call, port);
        long[] before = cpuNanos(processes);
        long start = System.nanoTime();
        Totals totals = drive(call, port);
        double seconds = (System.nanoTime() - start) / 1e9;
        long[] used = cpuNanos(processes);
        Arrays.setAll(used, i -> (used[i] - before[i]) / totals.replies);
        if (call.items > 0) {
            assertThat((double) totals.items / totals.replies)
                    .as(call.name)
                    .isBetween(0.95 * call.items, 1.05 * call.items);
        }
        return new Cost(
                totals.replies / seconds,
                used[0] / 1e3,
                Arrays.stream(used).skip(1).sum() / 1e3);
    }

    private static Totals drive(Call call, int port) {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            return Stream.generate(() -> CompletableFuture.supplyAsync(() -> converse(call, port), threads))
                    .limit(call.items > 1000 ? CONNECTIONS / 8 : CONNECTIONS)
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .reduce(new Totals(0, 0), (a, b) -> new Totals(a.replies + b.replies, a.items + b.items));
        }
    }

    private static Totals converse(Call call, int port) {
        SplittableRandom random = new SplittableRandom();
        long replies = 0;
        long items = 0;
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            InputStream in = new BufferedInputStream(socket.getInputStream(), 1 << 16);
            for (long end = System.nanoTime() + RUN.toNanos(); System.nanoTime() - end < 0; replies += call.depth) {
                String requests = Stream.generate(() -> call.request.apply(random))
                        .limit(call.depth)
                        .collect(Collectors.joining());
                socket.getOutputStream().write(requests.getBytes(UTF_8));
                for (int i = 0; i < call.depth; i++) {
                    items += call.name.startsWith("HTTP") ? readHttp(in) : readResp(in);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Totals(replies, items);
    }

    /** The count that the body ends with, or 0. */
    private static long readHttp(InputStream in) throws IOException {
        assertThat(line(in)).isEqualTo("HTTP/1.1 200 OK");
        int length = -1;
        for (String header = line(in); !header.isEmpty(); header = line(in)) {
            length = header.startsWith("content-length: ") ? Integer.parseInt(header.substring(16)) : length;
        }
        String tail = length < 0 ? "" : tail(in, length);
        for (int chunk = length < 0 ? 1 : 0; chunk > 0; line(in)) {
            chunk = Integer.parseInt(line(in), 16);
            tail = chunk > 0 ? tail(in, chunk) : tail;
        }
        assertThat(tail).doesNotContainPattern("\"failed\":[1-9]");
        int at = tail.indexOf("\"count\":");
        return at < 0 ? 0 : Long.parseLong(tail, at + 8, tail.length() - 1, 10);
    }

    /** The length of an array, or 0. */
    private static long readResp(InputStream in) throws IOException {
        String head = line(in);
        long number = head.startsWith("-") ? -1 : Long.parseLong(head, 1, head.length(), 10);
        if (number < 0) {
            throw new IOException(head);
        }
        in.skipNBytes(head.startsWith("$") ? number + 2 : 0);
        long elements = head.startsWith("*") ? number : 0;
        for (long i = 0; i < elements; i++) {
            readResp(in);
        }
        return elements;
    }

    private static String tail(InputStream in, int length) throws IOException {
        in.skipNBytes(Math.max(0, length - 20));
        return new String(in.readNBytes(Math.min(length, 20)), UTF_8);
    }

    private static String line(InputStream in) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next != '\r'; next = in.read()) {
            if (next < 0) {
                throw new EOFException();
            }
            line.append((char) next);
        }
        in.skipNBytes(1);
        return line.toString();
    }

    private static long[] cpuNanos(List<ProcessHandle> processes) {
        return processes.stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toNanos())
                .toArray();
    }

    /** Far enough from the square's edges for the largest search. */
    private static double inner(SplittableRandom random) {
        return random.nextDouble(0.2, 0.8);
    }

    private static String id(SplittableRandom random) {
        return Integer.toString(random.nextInt(ITEMS));
    }

    private static String write(SplittableRandom random, String name) {
        return "{" + name + "\"lat\":" + random.nextDouble() + ",\"lon\":" + random.nextDouble() + ",\"value\":\""
                + VALUE + "\"}";
    }

    private static String get(String path) {
        return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
    }

    private static String send(String line, String body) {
        return line + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private static String search(SplittableRandom random, String shape) {
        return command("GEOSEARCH t FROMLONLAT " + inner(random) + " " + inner(random) + " " + shape);
    }

    private static String command(String words) {
        List<String> parts = Splitter.on(' ').splitToList(words);
        return parts.stream()
                .map(part -> "$" + part.length() + "\r\n" + part + "\r\n")
                .collect(Collectors.joining("", "*" + parts.size() + "\r\n", ""));
    }
}
