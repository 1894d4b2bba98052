package dev.meander.launch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Feed;
import dev.meander.client.ItemKey;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import dev.meander.client.Write;
import dev.meander.geo.Position;
import dev.meander.protocol.RequestLimits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every kind of call at its documented limits, all at once, against real servers with small heaps. */
class LargestCallsTest {
    private static final int CLIENTS = 3;
    private static final int LARGE_ITEMS = 48;
    private static final int MANY = RequestLimits.MAX_READS;
    private static final String LARGE = "l".repeat(128);
    private static final String WIDE = "w".repeat(128);
    private static final byte[] VALUE = new byte[1 << 20];
    private static final Map<String, String> FIELDS =
            IntStream.range(10, 25).boxed().collect(Collectors.toMap(i -> "f".repeat(30) + i, _ -> "t".repeat(64)));
    private static final List<String> TEXTS = list(256, i -> "%064d".formatted(i));
    private static final Search WORLD = Search.circle(0, 0, 21_000_000);
    private static final Search POLYGON = Search.polygon(List.of(list(
            32_000, i -> new Position(10 * Math.sin(i * Math.TAU / 32_000), 10 * Math.cos(i * Math.TAU / 32_000)))));

    private static final List<Consumer<MeanderClient>> CALLS = List.of(
            client -> client.batch(list(LARGE_ITEMS, LargestCallsTest::large)),
            client -> client.batch(
                    list(LARGE_ITEMS, i -> Write.patch(LARGE, id(i)).at(-i, 170))),
            client -> client.batch(list(RequestLimits.MAX_WRITES, i -> wide(i).ttl(RequestLimits.MAX_TTL))),
            client -> client.batch(
                    list(RequestLimits.MAX_WRITES, i -> Write.patch(WIDE, id(i)).add("n", 1))),
            client -> client.batch(list(1000, i -> Write.delete(WIDE, id(i)).filter("s IN (?)", TEXTS))),
            client -> client.getAll(list(MANY, i -> ItemKey.of(WIDE, id(i)))),
            client -> client.getAll(list(LARGE_ITEMS, i -> ItemKey.of(LARGE, id(i)))),
            client -> client.searchAll(
                    Collections.nCopies(MANY, Search.circle(0, 0, 100).filter("s IN (?)", TEXTS))),
            client -> client.searchAll(Collections.nCopies(
                    1000, Search.circle(0, 0, 100).layers(list(RequestLimits.MAX_LAYERS, "%0128d"::formatted)))),
            client -> client.searchAll(
                    Collections.nCopies(20, POLYGON.layers(LARGE).withoutValues())),
            client -> client.search(WORLD.nearest(10_000).withoutValues()),
            client -> client.stream(WORLD, _ -> {}),
            client -> client.count(WORLD.filter("s IN (?)", TEXTS)),
            client -> client.grid(Search.box(-80, -180, 80, 180), 8),
            client -> client.list(WIDE, 10_000, null),
            client -> client.export(List.of(), _ -> {}),
            client -> client.changes(Feed.of(LARGE, WIDE).fromSnapshot().limit(Feed.MAX_LIMIT)),
            client -> client.dropLayer("d".repeat(128)));

    @Test
    void eachEndsInAnAnswerOrARefusalAndNoServerEnds(@TempDir Path dir) throws Exception {
        LocalCluster cluster = LocalCluster.create(dir, 3, Map.of());
        cluster.jvmFlags(List.of("-Xmx256m"));
        List<MeanderClient> clients = new ArrayList<>();
        try (var threads = Executors.newCachedThreadPool()) {
            cluster.start();
            clients.addAll(list(CLIENTS, _ -> cluster.connect()));
            list(LARGE_ITEMS, LargestCallsTest::large).forEach(clients.getFirst()::write);
            assertThat(clients.getFirst().batch(list(MANY, LargestCallsTest::wide)))
                    .anyMatch(outcome -> outcome.saved());

            List<Callable<Boolean>> all = new ArrayList<>();
            clients.forEach(client -> CALLS.forEach(call -> all.add(() -> isAnswered(call, client))));
            List<Future<Boolean>> ended = threads.invokeAll(all, 2, TimeUnit.MINUTES);

            for (String name : cluster.names()) {
                assertThat(Files.readString(cluster.log(name))).doesNotContain("OutOfMemoryError", " ERROR ");
                assertThat(cluster.process(name)).isPresent();
            }
            List<Boolean> answered = new ArrayList<>();
            for (Future<Boolean> call : ended) {
                answered.add(call.get());
            }
            assertThat(answered).contains(true);
            cluster.awaitServing(cluster.names(), Duration.ofMinutes(1));
            assertThat(clients.getFirst().count(LARGE)).isEqualTo(LARGE_ITEMS);
        } finally {
            clients.forEach(MeanderClient::close);
            cluster.kill();
        }
    }

    private static boolean isAnswered(Consumer<MeanderClient> call, MeanderClient client) {
        try {
            call.accept(client);
            return true;
        } catch (MeanderException e) {
            assertThat(e.code())
                    .as(e.toString())
                    .isIn(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.TOO_LARGE);
            return false;
        }
    }

    private static Write large(int number) {
        return Write.put(LARGE, id(number), number / 10.0, 1, VALUE).fields(FIELDS);
    }

    private static Write wide(int number) {
        return Write.put(WIDE, id(number), number % 160 - 80, number % 359 - 179, new byte[0])
                .fields(FIELDS);
    }

    private static String id(int number) {
        return "%0512d".formatted(number);
    }

    private static <T> List<T> list(int size, IntFunction<T> element) {
        return IntStream.range(0, size).mapToObj(element).toList();
    }
}
