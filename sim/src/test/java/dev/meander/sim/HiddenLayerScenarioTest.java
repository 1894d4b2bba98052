package dev.meander.sim;

import static dev.meander.sim.DropScenarios.begin;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.meander.client.AsyncClient;
import dev.meander.client.ChangePage;
import dev.meander.client.Feed;
import dev.meander.client.GridCell;
import dev.meander.client.Item;
import dev.meander.client.ItemPage;
import dev.meander.client.Outcome;
import dev.meander.client.Pages;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.Write;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.protocol.Link;
import dev.meander.protocol.Principal;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.load.SimClient;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.AccessGrant.Right;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.ScanRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A grant for "bikes" makes every kind of call. No byte that it is sent may come from a row of "patients". */
class HiddenLayerScenarioTest {
    private static final Principal GRANT =
            new Principal("bikes", Link.Access.GRANT, Set.of(Right.READ, Right.WRITE, Right.DROP), Set.of("bikes"));

    /** Of the hidden items: their cells, hashes and home keys, and the number after each. */
    private final Set<Long> secrets = new HashSet<>();

    private final Set<String> leaks = new TreeSet<>();
    private final List<Point> bikes = new ArrayList<>();
    private Stage stage;
    private SimClient reader;
    private Calls calls;

    @ParameterizedTest
    @CsvSource({"0, 3000, 4000", "2, 3000, 4000", "48, 600, 100000", "1, 40000, 0"})
    void noReplyHasAHiddenKeyOrName(String memoryMb, int patients, int valueBytes) {
        start(Map.of("memory.mb", memoryMb));
        Feed feed = Feed.of("bikes");
        String cursor = ask(client -> client.changes(feed)).cursor();
        call(stage.client, client -> client.changes(Feed.of("patients")));
        plant(patients, valueBytes);
        stage.rest();

        for (int i = 0; i < 20; i++) {
            searchAround(place());
            askServersAround(place(), i % 2 == 0);
        }
        readWholeLayer();
        assertThat(ask(client -> client.changes(feed.after(cursor))).changes()).hasSameSizeAs(bikes);
        assertThat(ask(client -> client.get("bikes", "b0")).isPresent()).isTrue();
        assertThat(ask(AsyncClient::layers)).containsOnlyKeys("bikes");
        assertThat(ask(AsyncClient::status).getRangesList()).isNotEmpty();
        assertThat(ask(client -> client.dropLayer("bikes")).intValue()).isEqualTo(bikes.size());
        assertThat(leaks).isEmpty();
    }

    @Test
    void aRangeDoesNotSplitAtTheKeyOfItsBusiestItem() {
        start(Map.of("range.hot-writes", "5"));
        plant(1000, 0);
        Write busy = hidden("patient-busy", place(), 0);
        for (long end = stage.world.now() + 15 * SECONDS; stage.world.now() < end; stage.world.runFor(MILLIS)) {
            call(stage.client, client -> client.write(busy));
        }
        assertThat(stage.cluster.total("splits_by_load")).isPositive();
        ask(AsyncClient::status);
        assertThat(leaks).isEmpty();
    }

    @Test
    void norAtAPileOfHiddenItems() {
        start(Map.of("range.max-items", "100"));
        Point spot = place();
        for (int i = 0; i < 300; i++) {
            Write write = hidden("patient-" + i, spot, 0);
            call(stage.client, client -> client.write(write));
        }
        stage.rest();
        ask(AsyncClient::status);
        KnownIssue.shows("a key in", () -> assertThat(leaks).isEmpty());
    }

    private void start(Map<String, String> settings) {
        stage = new Stage(1, 3, settings);
        reader = stage.cluster.addClient(options -> options.withPageBytes(2000));
        reader.computer.principal = GRANT;
        calls = new Calls(reader.loop, stage.cluster.network.attach(reader.loop));
        stage.cluster.network.tap((_, to, message) -> {
            if (to.equals(reader.computer)) {
                examine(message.getBodyCase().name(), message.toByteArray());
            }
        });
    }

    private void examine(String what, byte[] bytes) {
        if (new String(bytes, ISO_8859_1).contains("patient")) {
            leaks.add("a name in " + what);
        }
        ByteBuffer numbers = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at + Long.BYTES <= bytes.length; at++) {
            if (secrets.contains(numbers.getLong(at)) || secrets.contains(Long.reverseBytes(numbers.getLong(at)))) {
                leaks.add("a key in " + what);
            }
        }
    }

    private Point place() {
        return new Point(
                stage.world.random().nextDouble(48.84, 48.86),
                stage.world.random().nextDouble(2.34, 2.36));
    }

    private Write hidden(String id, Point at, int valueBytes) {
        var name = new Name("patients", id).stored();
        for (long secret : new long[] {at.cell(), name.hash(), name.homeKey().cell()}) {
            secrets.addAll(List.of(secret, secret + 1));
        }
        return Write.put("patients", id, at.lat(), at.lon(), new byte[valueBytes]);
    }

    private void plant(int patients, int valueBytes) {
        List<Write> writes = new ArrayList<>();
        for (int i = 0; i < patients; i++) {
            writes.add(hidden("patient-" + i, place(), valueBytes));
            if (i % (patients / 100) == 0) {
                Point at = place();
                writes.add(Write.put("bikes", "b" + bikes.size(), at.lat(), at.lon(), new byte[0]));
                bikes.add(at);
            }
        }
        for (List<Write> some : Lists.partition(writes, 200_000 / (400 + valueBytes))) {
            assertThat(call(stage.client, client -> client.batch(some)).stream())
                    .allMatch(Outcome::saved);
        }
    }

    private void searchAround(Point centre) {
        Search search = Search.circle(centre.lat(), centre.lon(), 900).layers("bikes");
        List<Double> meters = bikes.stream()
                .map(bike -> Geo.distanceMeters(centre.lat(), centre.lon(), bike.lat(), bike.lon()))
                .filter(distance -> distance <= 900)
                .sorted()
                .toList();
        assertThat(ask(client -> client.search(search.nearest(3))).hits())
                .extracting(hit -> Math.round(hit.distanceMeters()))
                .isEqualTo(Lists.transform(meters.subList(0, 3), Math::round));
        assertThat(ask(client -> client.search(search)).hits()).hasSameSizeAs(meters);
        assertThat(ask(client -> client.grid(search, 0)).stream())
                .extracting(GridCell::count)
                .containsExactly((long) meters.size());
    }

    /** With requests that the client would not make: the least page, a grid of few items, or by way of another server. */
    private void askServersAround(Point centre, boolean relayed) {
        QueryRequest query = QueryRequest.newBuilder()
                .setLat(centre.lat())
                .setLon(centre.lon())
                .setRadiusM(900)
                .addLayers("bikes")
                .addSpans(Wire.of(Span.GROUND))
                .build();
        ScanRequest.Builder scan = ScanRequest.newBuilder()
                .setSpan(Wire.of(new Span(new Key(centre.cell(), 0), Span.GROUND.end())))
                .setHomes(Wire.of(Span.HOMES))
                .addLayers("bikes")
                .setPageBytes(1);
        for (Message.Builder request : List.of(
                Message.newBuilder().setQuery(query),
                Message.newBuilder().setQuery(query.toBuilder().setGridZoom(10)),
                Message.newBuilder().setScan(scan))) {
            request.setRelayTo(
                    relayed ? stage.cluster.machines.getLast().host().self().getId() : 0);
            String address = stage.cluster.machines.getFirst().computer.address();
            Message reply = ask(_ -> {
                CompletableFuture<Message> answer = new CompletableFuture<>();
                calls.call(address, request, 5 * SECONDS, answer::complete);
                return answer;
            });
            assertThat(reply.getFailure().getMessage()).isEmpty();
            reply.getQueryReply()
                    .getGridList()
                    .forEach(part -> assertThat(part.getCountsList().stream()
                                    .mapToLong(count -> count)
                                    .sum())
                            .isEqualTo(bikesIn(Wire.span(part.getSpan()), centre)));
        }
    }

    private long bikesIn(Span span, Point centre) {
        return bikes.stream()
                .filter(bike -> span.contains(Stage.key(Stage.bike(bikes.indexOf(bike)), bike)))
                .filter(bike -> Geo.distanceMeters(centre.lat(), centre.lon(), bike.lat(), bike.lon()) <= 900)
                .count();
    }

    private void readWholeLayer() {
        List<Item> exported = new ArrayList<>();
        try (Pages<List<Item>> export = reader.client.export(List.of("bikes"))) {
            for (var page = ask(_ -> export.next()); page.isPresent(); page = ask(_ -> export.next())) {
                exported.addAll(page.get());
            }
        }
        assertThat(exported).hasSameSizeAs(bikes);

        List<Item> listed = new ArrayList<>();
        Optional<String> next = Optional.empty();
        do {
            String after = next.orElse(null);
            ItemPage page = ask(client -> client.list("bikes", 30, after));
            listed.addAll(page.items());
            next = page.next();
        } while (next.isPresent());
        assertThat(listed).hasSameSizeAs(bikes);

        Feed snapshot = Feed.of("bikes").fromSnapshot().limit(7);
        for (int given = 0; given < bikes.size(); ) {
            Feed asked = snapshot;
            ChangePage page = ask(client -> client.changes(asked));
            examine("a cursor", Base64.getUrlDecoder().decode(page.cursor()));
            given += page.changes().size();
            snapshot = Feed.of("bikes").after(page.cursor()).limit(7);
        }

        try (var watch =
                reader.client.watch(Watch.of(Search.circle(48.85, 2.35, 900).layers("bikes")))) {
            assertThat(ask(_ -> watch.next()).isPresent()).isTrue();
        }
    }

    private <T> T ask(Function<AsyncClient, CompletableFuture<T>> call) {
        return call(reader, call);
    }

    private <T> T call(SimClient by, Function<AsyncClient, CompletableFuture<T>> call) {
        CompletableFuture<T> result = begin(by, call);
        stage.cluster.await("the call", 30, result::isDone);
        return result.join();
    }
}
