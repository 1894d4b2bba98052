package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.SimNetwork;
import dev.meander.wire.Order;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is taken for dead and how soon, and what servers say to each other to that end. All times are simulated. */
class LivenessScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aServerThatIsEverLaterNeitherDeposesNorIsDeposed(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PLACE);
        Machine late = stage.leader(key(bike(0), PLACE));
        List<PeerBatch> batches = watch(stage);
        for (long stall = 300 * MILLIS; stall <= 1200 * MILLIS; stall += 30 * MILLIS) {
            stage.client.write(List.of(Edit.put(bike(0), PLACE)), outcomes -> {});
            Runnable resume = late.pause();
            stage.world.runFor(stall);
            resume.run();
            stage.world.runFor(stage.world.between(5 * MILLIS, 100 * MILLIS));
        }
        assertThat(batches.stream().flatMap(batch -> batch.getRaftList().stream()))
                .noneMatch(message -> message.getType() == RaftMessage.Type.VOTE && !message.getTransfer());
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void writesGoOnWithinASecondAndAHalfOfADeathAndSearchesAllTheWhile(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PLACE);
        stage.world.runFor(stage.world.between(20 * SECONDS, 21 * SECONDS));
        Machine victim = stage.leader(seed % 3 == 0 ? bike(0).stored().homeKey() : key(bike(0), PLACE));
        Runnable revive = seed % 2 == 0 ? victim.pause() : victim::start;
        if (seed % 2 != 0) {
            victim.stop(true);
        }
        long began = stage.world.now();
        List<Long> savedAfter = new ArrayList<>();
        stage.client.write(List.of(Edit.put(bike(0), PLACE)), outcomes -> {
            assertThat(outcomes.getFirst().saved()).isTrue();
            savedAfter.add(stage.world.now() - began);
        });
        while (stage.world.now() < began + 3 * SECONDS) {
            assertThat(stage.cluster.running())
                    .filteredOn(machine -> machine != victim)
                    .allMatch(machine -> machine.node().groundReplicas().stream()
                            .allMatch(
                                    replica -> replica.mayAnswer(machine.loop().nanos())));
            stage.world.runFor(20 * MILLIS);
        }
        assertThat(savedAfter).hasSize(1).allMatch(nanos -> nanos < 1500 * MILLIS);
        revive.run();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void ordersToHandOverDoNotProlongTheWaitForADeadReader(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PLACE);
        Machine victim = stage.leader(key(bike(0), PLACE));
        long range = stage.cluster.rangeOf(key(bike(0), PLACE)).getId();
        victim.stop(true);
        List<Boolean> saved = new ArrayList<>();
        stage.client.write(
                List.of(Edit.put(bike(0), PLACE)),
                outcomes -> saved.add(outcomes.getFirst().saved()));
        for (int turn = 0; turn < 30; turn++) {
            Machine next = stage.cluster.running().get(turn % 2);
            stage.cluster.order(Order.newBuilder()
                    .setRange(range)
                    .setLead(next.host().self().getId()));
            stage.world.runFor(100 * MILLIS);
        }
        assertThat(saved).containsExactly(true);
        victim.start();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderWhoseDiskHangsIsReplaced(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PLACE);
        Machine stuck = stage.leader(key(bike(0), PLACE));
        stuck.failSync();
        stage.put(bike(0), PLACE);
        stage.cluster.await("the handover", 3, () -> stuck.ranges().stream().noneMatch(local -> local.leading()));
        stage.put(bike(0), PLACE);
        stuck.stop(false);
        stuck.start();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void idleRangesKeepTheirLeadersAndLeasesWithoutAWord(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("range.max-items", "8", "merge.after-ms", "600000"));
        stage.populate(100);
        stage.world.runFor(90 * SECONDS);
        List<PeerBatch> batches = watch(stage);
        stage.world.runFor(10 * SECONDS);
        assertThat(batches)
                .hasSizeLessThan(6 * 10 * 4)
                .allMatch(batch -> batch.getRaftCount() + batch.getReportsCount() + batch.getGrantsCount() == 0);
        for (Machine machine : stage.cluster.running()) {
            assertThat(machine.node().groundReplicas())
                    .hasSizeGreaterThan(10)
                    .allMatch(replica -> replica.mayAnswer(machine.loop().nanos()));
        }
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void onASlowNetworkAWriteTakesSixBatchesAndAFewMoreOnTicks(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.cluster.network.setWeather(new SimNetwork.Weather(MILLIS, 0, 0));
        stage.populate(200);
        List<PeerBatch> batches = watch(stage);
        stage.populate(200);
        assertThat(batches).hasSizeLessThan(200 * 8);
        stage.finish();
    }

    private static List<PeerBatch> watch(Stage stage) {
        List<PeerBatch> batches = new ArrayList<>();
        stage.cluster.network.tap((from, to, message) -> {
            if (message.hasPeer()) {
                batches.add(message.getPeer());
            }
        });
        return batches;
    }
}
