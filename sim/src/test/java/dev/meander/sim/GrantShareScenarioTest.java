package dev.meander.sim;

import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.client.AsyncClient;
import dev.meander.client.ChangePage;
import dev.meander.client.Feed;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Pages;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.WatchPage;
import dev.meander.client.Write;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.Calls;
import dev.meander.protocol.Link;
import dev.meander.protocol.Principal;
import dev.meander.protocol.Wire;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessGrant.Right;
import dev.meander.wire.AccessRequest;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.GrantLimits;
import dev.meander.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a grant's limits leave it, and what one caller leaves others of the room for request keys. */
class GrantShareScenarioTest {
    private static final List<String> BIKES = List.of("bikes");
    private static final List<String> MANY =
            IntStream.range(0, 100).mapToObj(i -> "l" + i).toList();
    private static final Search AREA = Search.circle(1, 2, 5000).layers("bikes");
    private static final Map<String, String> LITTLE_MEMORY = Map.of("memory.mb", "1", "placement.busy-ms", "1000");
    private static final Set<Right> RIGHTS = Set.of(Right.READ, Right.WRITE);

    private Stage stage;
    private int keys;

    @Test
    void aSearchThatBeginsWithinTheLimitIsServedWhole() {
        putBikes(20_000);
        AsyncClient fleet = grant(BIKES, GrantLimits.newBuilder().setCpuMsPerS(1));

        KnownIssue.shows(
                "over their limit",
                () -> assertThat(stage.await(fleet.search(AREA)).items()).hasSize(20_000));
    }

    @Test
    void aSnapshotIsNotHeldToTheLimitOnTime() {
        putBikes(20);
        AsyncClient fleet = grant(BIKES, GrantLimits.newBuilder().setCpuMsPerS(1));
        stage.await(CompletableFuture.allOf(IntStream.range(0, 1000)
                .mapToObj(i ->
                        fleet.count(Search.circle(1, 2, 1 + i).layers("bikes")).exceptionally(_ -> null))
                .toArray(CompletableFuture[]::new)));

        KnownIssue.shows("over their limit", () -> {
            ChangePage page = stage.await(fleet.changes(Feed.of("bikes").fromSnapshot()));
            assertThat(page.changes()).hasSize(20);
        });
    }

    @Test
    void aWatchIsNotHeldToTheLimitOnRanges() {
        putBikes(20);
        stage.split(new Key(Geo.cell(1, 2), 0));
        AsyncClient fleet = grant(BIKES, GrantLimits.newBuilder().setMaxRanges(1));

        Pages<WatchPage> watch = fleet.watch(Watch.of(AREA));

        KnownIssue.shows("at most 1 ranges", () -> {
            while (stage.await(watch.next()).orElseThrow().events().isEmpty()) {
                stage.world.runFor(SECONDS);
            }
        });
    }

    @Test
    void aGrantOfManyLayersLeavesRoomForOthersKeys() {
        stage = new Stage(1, 3, LITTLE_MEMORY);
        AsyncClient fleet = grant(MANY, GrantLimits.newBuilder());
        MANY.forEach(layer -> fillWithKeys(fleet, layer));

        assertThat(refusalsOfQuietLayer()).isEmpty();
    }

    /** A gateway calls with a node's rights, and names the grant that it acts for. */
    @Test
    void soItDoesThroughAGateway() {
        stage = new Stage(1, 3, LITTLE_MEMORY);
        grant(MANY, GrantLimits.newBuilder());
        AsyncClient gateway = stage.client.client.forGrant("fleet");
        MANY.forEach(layer -> fillWithKeys(gateway, layer));

        List<String> refusals = refusalsOfQuietLayer();
        KnownIssue.shows(
                "no room for more request keys", () -> assertThat(refusals).isEmpty());
    }

    @Test
    void aChangeOfLeaderLeavesThatRoom() {
        stage = new Stage(1, 3, LITTLE_MEMORY);
        DropScenarios.withoutPlanner(stage);
        List<Machine> machines = stage.cluster.machines;
        List<Key> homes = stage.cluster.ranges(Span.HOMES).stream()
                .map(home -> Wire.span(home).start())
                .toList();
        IntStream.range(0, homes.size()).forEach(i -> stage.lead(homes.get(i), machines.get(i)));
        fillWithKeys(stage.client.client, "busy");
        assertThat(refusalsOfQuietLayer()).isEmpty();

        homes.forEach(home -> stage.lead(home, machines.getFirst()));
        // A leader makes its index for the first keyed write.
        refusalsOfQuietLayer();

        assertThat(refusalsOfQuietLayer()).isEmpty();
    }

    private void putBikes(int count) {
        stage = new Stage(1, 3, Map.of());
        List<Write> bikes = IntStream.range(0, count)
                .mapToObj(i -> Write.put("bikes", "b" + i, 1 + i * 1e-6, 2, new byte[0]))
                .toList();
        assertThat(stage.await(stage.client.client.batch(bikes))).allMatch(Outcome::saved);
    }

    /** Gives a client that calls with the grant. */
    private AsyncClient grant(List<String> layers, GrantLimits.Builder limits) {
        AccessTable.Builder table = AccessTable.newBuilder()
                .setId(1)
                .addGrants(AccessGrant.newBuilder()
                        .setName("fleet")
                        .setDigest(ByteString.copyFrom(AccessGrants.digest("token")))
                        .addAllLayers(layers)
                        .addRights(Right.READ)
                        .addRights(Right.WRITE)
                        .setLimits(limits));
        Message.Builder request = Message.newBuilder()
                .setControl(ControlRequest.newBuilder()
                        .setAccess(AccessRequest.newBuilder().setReplacement(table)));
        Calls admin = new Calls(stage.client.loop, stage.cluster.network.attach(stage.client.loop));
        CompletableFuture<Message> reply = new CompletableFuture<>();
        call(stage, _ -> {
                    admin.call(stage.leader(Key.CONTROL).computer.address(), request, 5 * SECONDS, reply::complete);
                    return reply;
                })
                .join();
        assertThat(reply.join().hasFailure()).isFalse();

        SimClient granted = stage.cluster.addClient(options -> options.withPageBytes(200));
        granted.computer.principal = new Principal("fleet", Link.Access.GRANT, RIGHTS, Set.copyOf(layers));
        stage.world.runFor(5 * SECONDS);
        return granted.client;
    }

    private void fillWithKeys(AsyncClient client, String layer) {
        // The pause lets the servers count what is held, which is less than they have set aside.
        while (putWithKeys(client, layer, 100).stream().anyMatch(Outcome::saved)) {
            stage.world.runFor(SECONDS / 4);
        }
    }

    private List<String> refusalsOfQuietLayer() {
        stage.world.runFor(SECONDS);
        return putWithKeys(stage.client.client, "quiet" + keys, 6).stream()
                .map(Outcome::error)
                .filter(Objects::nonNull)
                .map(Throwable::getMessage)
                .toList();
    }

    private List<Outcome> putWithKeys(AsyncClient client, String layer, int items) {
        List<CompletableFuture<Outcome>> puts = IntStream.range(0, items)
                .mapToObj(i -> client.write(
                                Write.put(layer, "i" + i, 1, 2, new byte[0]).key("k" + keys++))
                        .exceptionally(thrown -> new Outcome(0, false, (MeanderException) thrown)))
                .toList();
        return puts.stream().map(stage::await).toList();
    }
}
