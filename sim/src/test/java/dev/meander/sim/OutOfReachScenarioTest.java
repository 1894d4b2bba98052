package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Search;
import dev.meander.geo.Key;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.world.Computer;
import dev.meander.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that some caller cannot reach, while the rest of the cluster serves. */
class OutOfReachScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    @Test
    void aStatusComesWithinAScrapesWaitThoughMostOfTheControlRangeIsSilent() {
        Stage stage = new Stage(1, 6, Map.of());
        List<Machine> control = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL));
        control.subList(0, 2).forEach(Machine::pause);

        for (int scrape = 0; scrape < 12; scrape++) {
            stage.world.runFor(10 * SECONDS);
            CompletableFuture<ClusterStatus> status = stage.client.client.status();
            stage.cluster.await("a status", 3, status::isDone);
            assertThat(status.join().getCurrent()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyStatusComesThoughTwoOfThreeServersAreSilent(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PLACE);
        stage.cluster.machines.subList(0, 2).forEach(Machine::pause);

        List<CompletableFuture<ClusterStatus>> statuses = new ArrayList<>();
        for (int call = 0; call < 100; call++) {
            statuses.add(stage.client.client.status());
            stage.world.runFor(call % 4 * SECONDS / 2);
        }
        stage.world.runFor(11 * SECONDS);

        assertThat(statuses).allSatisfy(status -> assertThat(status).isCompleted());
    }

    @ParameterizedTest
    @CsvSource({"false,true,true", "false,true,false", "false,false,true", "true,true,true"})
    void aServerThatIsCutFromTheControlLeaderAloneIsNotDown(boolean follower, boolean from, boolean to) {
        Stage stage = new Stage(1, 6, Map.of());
        List<Machine> control = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL));
        Machine leader = stage.leader(Key.CONTROL);
        Machine other = stage.cluster.machines.stream()
                .filter(machine -> !machine.equals(leader) && control.contains(machine) == follower)
                .findFirst()
                .orElseThrow();
        if (from) {
            var _ = stage.cluster.network.cut(List.of(leader.computer), List.of(other.computer));
        }
        if (to) {
            var _ = stage.cluster.network.cut(List.of(other.computer), List.of(leader.computer));
        }

        for (int look = 0; look < 60; look++) {
            stage.world.runFor(SECONDS / 4);
            assertThat(stage.problems()).noneMatch(problem -> problem.startsWith("Servers that are down"));
        }
        assertThat(stage.problems())
                .filteredOn(problem -> !problem.contains("out of its leader's reach"))
                .singleElement()
                .asString()
                .contains("Broken links", other + " to " + leader);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void norIsAZoneThatIsCutFromTheControlLeadersZone(long seed) {
        Stage stage = new Stage(seed, 6, Map.of());
        String zone = stage.leader(Key.CONTROL).zone();
        Map<String, List<Computer>> zones = stage.cluster.machines.stream()
                .collect(groupingBy(Machine::zone, TreeMap::new, mapping(machine -> machine.computer, toList())));
        List<Computer> near = requireNonNull(zones.remove(zone));
        stage.cluster.network.separate(near, zones.values().iterator().next());

        for (int look = 0; look < 40; look++) {
            stage.world.runFor(SECONDS / 4);
            assertThat(stage.problems()).noneMatch(problem -> problem.startsWith("Servers that are down"));
        }
    }

    @Test
    void ordersReachARangesLeaderThatIsCutFromTheControlLeader() {
        Stage stage = new Stage(1, 6, Map.of());
        stage.put(bike(0), PLACE);
        Key key = key(bike(0), PLACE);
        List<Machine> control = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL));
        List<Machine> others = stage.cluster.machines.stream()
                .filter(machine -> !control.contains(machine))
                .toList();
        stage.place(key, others);
        // Its successor is in its own zone, and must get a copy of the range from it.
        Machine cut = others.stream()
                .filter(machine ->
                        !machine.zone().equals(stage.leader(Key.CONTROL).zone()))
                .findFirst()
                .orElseThrow();
        stage.lead(key, cut);
        stage.cluster.network.separate(List.of(stage.leader(Key.CONTROL).computer), List.of(cut.computer));
        stage.world.runFor(5 * SECONDS);
        assertThat(stage.leader(key)).isEqualTo(cut);

        var _ = stage.client.client.drain(cut.toString());

        stage.cluster.await(
                "the range to leave the drained server",
                20,
                () -> !stage.cluster.holders(stage.cluster.rangeOf(key)).contains(cut));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void withoutFollowerReadsEveryReadGoesRoundABrokenLinkToTheLeader(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("reads.followers", "0", "range.max-items", "20"));
        stage.populate(60);
        stage.put(bike(0), PLACE);
        stage.rest();
        Machine leader = stage.leader(key(bike(0), PLACE));
        Runnable mend = stage.cluster.network.separate(List.of(stage.client.computer), List.of(leader.computer));

        for (int round = 0; round < 5; round++) {
            for (Question question :
                    List.of(Question.search(stage.town.circle()), Question.get(bike(0)), Question.export(List.of()))) {
                assertThat(stage.client.readNow(question).error()).isNull();
                stage.put(bike(1 + round), stage.town.place());
            }
            stage.world.runFor(round * 3L * SECONDS);
        }

        mend.run();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSearchsExplanationNamesItsRelayAndNoServerTwice(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("reads.followers", "0"));
        stage.put(bike(0), PLACE);
        Machine leader = stage.leader(key(bike(0), PLACE));
        stage.cluster.network.separate(List.of(stage.client.computer), List.of(leader.computer));
        Set<String> asked = new HashSet<>();
        stage.cluster.network.tap((from, to, message) -> {
            if (from == stage.client.computer && message.hasQuery()) {
                asked.add(to.toString());
            }
        });

        for (int i = 0; i < 20; i++) {
            asked.clear();
            var answer = stage.client.client.search(Search.circle(PLACE.lat(), PLACE.lon(), 10));
            stage.cluster.await("the answer", 10, answer::isDone);
            assertThat(answer.join().explain().servers()).containsAll(asked).doesNotHaveDuplicates();
            assertThat(asked).isNotEmpty();
        }
    }
}
