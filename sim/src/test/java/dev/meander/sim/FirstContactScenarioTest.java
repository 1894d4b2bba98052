package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import dev.meander.sim.world.SimLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which cluster a client takes its addresses for, when one of them has gone to a server of another. */
class FirstContactScenarioTest extends Servers {
    private static final ClientOptions ALL = ClientOptions.of("a0:7000,a1:7000,a2:7000");
    private static final int CLIENTS = 12;

    private final List<Started> ours = cluster("a", 3);
    private final SimLoop loop = new SimLoop(computer("app"));
    private final AsyncClient early = client(ALL);

    FirstContactScenarioTest() {
        assertThat(ended(early.put("bikes", "b", 10, 10, new byte[0]))).isCompleted();
    }

    @Test
    void aServerOfAnotherClusterIsOutvoted() {
        giveFirstAddressToAnotherCluster();
        for (int i = 0; i < CLIENTS; i++) {
            assertFindsTheBike(client(ALL));
        }
    }

    @Test
    void aServerOfAnotherClusterCountsAsDown() {
        giveFirstAddressToAnotherCluster();
        for (int i = 0; i < 200; i++) {
            assertFindsTheBike(early);
            world.runFor(SECONDS / 10);
        }
    }

    @Test
    void addressesThatAreEvenlyDividedAreRefused() {
        giveFirstAddressToAnotherCluster();
        AsyncClient client = client(ClientOptions.of("a0:7000,a1:7000"));
        assertUnavailable(client.put("bikes", "c", 10, 10, new byte[0]), "different clusters");
        assertUnavailable(client.status(), "different clusters");
    }

    @Test
    void aLoneStrayLosesToOneServerOfALargerCluster() {
        startLoneStray();
        for (int i = 0; i < CLIENTS; i++) {
            assertFindsTheBike(client(ClientOptions.of("a0:7000,a1:7000")));
        }
    }

    @Test
    void aLoneStrayIsNotTakenWhileTheOtherAddressesAreSilent() {
        startLoneStray();
        ours.subList(1, 3).forEach(server -> server.loop.pause());
        AsyncClient client = client(ALL);
        assertUnavailable(client.status(), "a cluster of one server");
        ours.subList(1, 3).forEach(server -> server.loop.resume());
        world.runFor(30 * SECONDS);
        assertFindsTheBike(client);
    }

    @Test
    void theThreadsOfAClientShareOneCluster() {
        ours.forEach(Started::stop);
        cluster("a", 3);
        assertUnavailable(early.sibling(loop, network.attach(loop)).status(), "another cluster");
    }

    @Test
    void aClientWhoseServersAreAllReplacedSaysSo() {
        assertFindsTheBike(early);
        ours.forEach(Started::stop);
        cluster("a", 3);
        assertUnavailable(early.get("bikes", "b"), "another cluster");
        assertUnavailable(early.search(Search.circle(10, 10, 100)), "another cluster");
        assertUnavailable(early.put("bikes", "c", 10, 10, new byte[0]), "another cluster");
    }

    @Test
    void aClientThatIsGivenItsClusterUsesNoOther() {
        ours.forEach(Started::stop);
        cluster("a", 3);
        AsyncClient client = client(ALL.withCluster(ours.getFirst().cluster()));
        assertUnavailable(client.put("bikes", "c", 10, 10, new byte[0]), "another cluster");
        assertUnavailable(client.status(), "another cluster");
    }

    @Test
    void everyAddressOfANameIsAsked() {
        ours.getFirst().stop();
        new Started().start("n0", "z0", "a0", List.of(), true);
        ClientOptions options = ClientOptions.of(nameFor("a0", "a1", "a2"));
        Stream.generate(() -> client(options)).limit(CLIENTS).forEach(this::assertFindsTheBike);
    }

    private void giveFirstAddressToAnotherCluster() {
        Started moved = cluster("b", 3).getLast();
        moved.stop();
        ours.getFirst().stop();
        moved.start("n2", "z2", "a0", seeds("b"), false);
        world.runFor(5 * SECONDS);
    }

    private void startLoneStray() {
        ours.getFirst().stop();
        new Started().start("n0", "z0", "a0", List.of(), true);
        world.runFor(5 * SECONDS);
    }

    private AsyncClient client(ClientOptions options) {
        return AsyncClient.on(loop, withNames(network.attach(loop)), options);
    }

    private <T> CompletableFuture<T> ended(CompletableFuture<T> call) {
        await(call::isDone);
        return call;
    }

    private void assertFindsTheBike(AsyncClient client) {
        assertThat(ended(client.search(Search.circle(10, 10, 100))).join().size())
                .isOne();
        assertThat(ended(client.get("bikes", "b")).join()).isPresent();
    }

    private void assertUnavailable(CompletableFuture<?> call, String saying) {
        assertThat(ended(call).exceptionNow())
                .hasMessageContaining(saying)
                .isInstanceOfSatisfying(
                        MeanderException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
}
