package dev.meander.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.bench.world.World;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Search;
import dev.meander.geo.Position;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands against real server processes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BenchCommandTest {
    @TempDir
    static Path dir;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.create(dir.resolve("cluster"), 3, Map.of());
        cluster.start();
    }

    @AfterAll
    static void stop() {
        cluster.kill();
    }

    @Test
    void theFloorAnswersAllOfTheSameTraffic() {
        String options = "floor --json --items 4000 --rate 500 --warmup 0 --duration 2 --dir " + dir;
        JsonNode floor = run(0, List.of(options.split(" ")));

        assertThat(floor.get("queries").asLong()).isBetween(650L, 950L);
        assertThat(floor.get("writes").asLong()).isBetween(140L, 280L);
        assertThat(floor.get("answer_bytes_mean").asLong()).isBetween(4000L, 40_000L);
        assertThat(floor.get("server_cpu_us_per_op").asDouble()).isPositive();
    }

    @Test
    void watchesAndFencesGiveExactlyTheEventsThatAreDue() {
        for (String circles : List.of("--circles 50", "--circles 5000 --fences")) {
            String options = "watch --json --movers 100 --rate 500 --warmup 0 --duration 2 --cluster " + cluster.dir()
                    + " " + circles;
            JsonNode figures = run(0, List.of(options.split(" ")));

            assertThat(figures.get("events").asLong()).isGreaterThan(300);
            assertThat(figures.get("wrong").asLong()).isZero();
        }
    }

    @Test
    @Order(1) // It needs the layers to itself.
    void shardsRunTheMixAndLeaveTheDataAsItWasAndLostItemsAreNoticed() {
        String mix = "--items 4000 --rate 200 --warmup 1 --duration 2 --stadium --stadium-at 0 --stadium-ramp 1";
        CompletableFuture<JsonNode> other = CompletableFuture.supplyAsync(
                () -> bench(0, mix + " --shard 1/2 --save", dir.resolve("1")), task -> new Thread(task).start());
        JsonNode own = bench(0, mix + " --shard 0/2 --save", dir.resolve("0"));
        long queries = own.get("queries").asLong() + other.join().get("queries").asLong();

        JsonNode merged = run(
                0,
                List.of(
                        "merge",
                        "--json",
                        dir.resolve("0").toString(),
                        dir.resolve("1").toString()));
        assertThat(merged.get("queries").asLong()).isEqualTo(queries).isBetween(250L, 400L);
        assertThat(merged.get("checked").asLong()).isGreaterThan(100);
        assertThat(merged.get("errors").asLong()).isZero();
        assertThat(merged.has("stadium_p99_ms")).isTrue();
        JsonNode writes = bench(0, "--items 4000 --no-load --writes-only --rate 100 --warmup 0 --duration 1");
        assertThat(writes.get("queries").asLong()).isZero();
        assertThat(writes.get("checked").asLong()).isGreaterThan(50);
        assertThat(bench(0, "verify --items 4000 --circles 20").get("checked").asLong())
                .isEqualTo(40);

        try (MeanderClient client = cluster.connect()) {
            Item lost = new World(1, 4000).item(0);
            client.delete(lost.layer(), lost.id());
        }
        assertThat(bench(1, "verify --items 4000 --circles 20").get("wrong").asLong())
                .isPositive();
        JsonNode wide =
                bench(1, "--items 4000 --no-load --queries-only --radius 50000 --rate 10 --warmup 0 --duration 1");
        assertThat(wide.get("problems").get(0).asString()).contains("-0 is missing");
    }

    @Test
    void aRunOfQueriesWritesNothingAndAllowsForBikesThatAnEarlierRunMoved() {
        String run = "--items 1000 --seed 2 --warmup 0 --duration 1 --rate 200 ";
        bench(0, run + "--writes-only --write-shares 1,0,0,0 --no-undo");
        Position centre = new World(2, 1000).centres().getFirst();
        Search city = Search.circle(centre.lat(), centre.lon(), 100_000);
        try (MeanderClient client = cluster.connect()) {
            List<Long> versions = client.search(city).items().stream()
                    .map(Item::version)
                    .sorted()
                    .toList();
            JsonNode queries = bench(0, run + "--queries-only --radius 1000");
            assertThat(queries.get("checked").asLong()).isGreaterThan(20);
            assertThat(queries.get("servers_1km_p99").asLong()).isPositive();
            assertThat(client.search(city).items())
                    .hasSizeGreaterThanOrEqualTo(1000)
                    .extracting(Item::version)
                    .containsExactlyInAnyOrderElementsOf(versions);
        }
    }

    @Test
    void replaysAFile() throws IOException {
        Path file = Files.writeString(dir.resolve("ops.csv"), """
                at_us,op,layer,id,lat,lon,radius_m,limit,value
                0,put,boats,a,10,180,,,first
                1,put,boats,b,10,-179.9999,,,
                2,delete,boats,a,,,,,
                3000000,near,boats,,10,179.9999,100,,
                """);
        JsonNode figures = bench(0, "--warmup 0 --speed 2 --replay", file);
        assertThat(figures.get("writes").asLong()).isEqualTo(3);
        assertThat(figures.get("checked").asLong()).isEqualTo(1);
        assertThat(figures.propertyNames())
                .contains("errors", "wrong", "items_returned", "query_p50_ms", "query_p99_ms", "query_p999_ms")
                .contains("queries", "write_p99_ms", "servers_mean", "servers_p99");
        try (MeanderClient client = cluster.connect()) {
            assertThat(client.get("boats", "a")).isEmpty();
            assertThat(client.get("boats", "b")).isPresent();
        }
    }

    private static JsonNode bench(int exitCode, String words, Path... files) {
        List<String> args = new ArrayList<>(List.of(words.split(" ")));
        for (Path file : files) {
            args.add(file.toString());
        }
        args.addAll(List.of("--json", "--cluster", cluster.dir().toString()));
        return run(exitCode, args);
    }

    private static JsonNode run(int exitCode, List<String> args) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int actual = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(args.toArray(String[]::new));
        assertThat(actual).as("%s%s", out, err).isEqualTo(exitCode);
        return JsonMapper.shared().readTree(out.toString());
    }
}
