package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.Stage.key;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.Computer;
import dev.meander.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The homes, the ground and the control range have three servers each, and some links on a write's way break. */
class BrokenLinkScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);

    enum Cut {
        REQUESTS,
        REPLIES,
        BOTH
    }

    private final Stage stage = new Stage(1, 3, Map.of());
    private final List<Machine> homes;
    private final List<Machine> ground;
    private final Machine homeLeader;
    private final Machine groundLeader;
    private int bikes;

    BrokenLinkScenarioTest() {
        stage.cluster.startServers(6);
        homes = stage.cluster.machines.subList(0, 3);
        ground = stage.cluster.machines.subList(3, 6);
        stage.place(Key.CONTROL, stage.cluster.machines.subList(6, 9));
        stage.cluster
                .ranges(Span.HOMES)
                .forEach(home -> stage.place(Wire.span(home).start(), homes));
        stage.place(key(bike(0), PLACE), ground);
        stage.rest();
        stage.put(bike(0), PLACE);
        homeLeader = stage.leader(bike(0).stored().homeKey());
        groundLeader = stage.leader(key(bike(0), PLACE));
        assertThat(stage.cluster.holders(stage.cluster.rangeOf(key(bike(0), PLACE))))
                .doesNotContain(homeLeader);
    }

    @ParameterizedTest
    @EnumSource
    void aHomeThatCannotReachTheGroundsLeaderGoesThroughAnotherServer(Cut cut) {
        Runnable heal = cut(cut, homeLeader.computer, List.of(groundLeader));
        writesGoOn();
        assertThat(stage.problems())
                .contains("Broken links, which writes go around: " + homeLeader + " to " + groundLeader + ".");
        heals(heal);
    }

    @ParameterizedTest
    @EnumSource
    void aHomeThatReachesNoneOfTheGroundsServersGoesThroughItsOwnPeers(Cut cut) {
        Runnable heal = cut(cut, homeLeader.computer, ground);
        writesGoOn();
        heals(heal);
    }

    /** The ground's leader has the highest address, so the server that passes a step on to it has dialled. */
    @ParameterizedTest
    @EnumSource
    void aDropGoesRoundTheLinksToTheGroundsLeader(Cut cut) {
        stage.lead(key(bike(0), PLACE), ground.getLast());
        dropsWithout(cut, List.of(ground.getLast()));
    }

    @ParameterizedTest
    @EnumSource
    void aDropGoesRoundTheLinksToAllOfTheGroundsServers(Cut cut) {
        dropsWithout(cut, ground);
    }

    private void dropsWithout(Cut cut, List<Machine> unreached) {
        homes.forEach(home -> cut(cut, home.computer, unreached));
        stage.client.drop(List.of(bike(0)), () -> {});
        stage.cluster.await("the drop to reach the ground", 20, () -> {
            SimClient.Result found = stage.client.readNow(Question.search(stage.town.whole()));
            return found.error() == null && found.hits().isEmpty();
        });
    }

    @ParameterizedTest
    @EnumSource
    void aClientThatCannotReachAHomesLeaderGoesThroughAFollower(Cut cut) {
        Runnable heal = cut(cut, stage.client.computer, List.of(homeLeader));
        writesGoOn();
        assertThat(stage.client.readNow(Question.get(bike(0))).hits()).hasSize(1);
        assertThat(notices())
                .containsExactly("Broken links, which writes go around: some clients to " + homeLeader + ".");
        assertThat(stage.problems()).as("what `status --wait` waits out").isEmpty();
        heals(heal);
    }

    @Test
    void aClientThatReachesNoneOfAHomesServersGoesThroughAnyOther() {
        assertThat(stage.client.readNow(Question.search(stage.town.circle())).error())
                .isNull();
        Runnable heal = cut(Cut.BOTH, stage.client.computer, homes);
        writesGoOn();
        heals(heal);
    }

    @Test
    void aLinkIsBlamedOnlyOnceItsEndHasStoppedStalling() {
        Runnable heal = cut(Cut.BOTH, stage.client.computer, List.of(homeLeader));
        writesGoOn();
        for (int i = 0; i < 8; i++) {
            Runnable thaw = homeLeader.pause();
            stage.world.runFor(400 * MILLIS);
            thaw.run();
            assertThat(write(1)).allMatch(Outcome::saved);
        }
        assertThat(stage.problems())
                .containsExactly("Servers that stall, so that writes go around them: " + homeLeader + ".");
        assertThat(write(10)).allMatch(Outcome::saved);
        assertThat(notices())
                .containsExactly("Broken links, which writes go around: some clients to " + homeLeader + ".");
        assertThat(stage.problems()).isEmpty();
        heals(heal);
    }

    @Test
    void groundThatIsDownIsNoBrokenLinkAndChangesNoHomesLeader() {
        long elections = stage.cluster.total("elections_won");
        List<Runnable> thaws = ground.stream().map(Machine::pause).toList();
        assertThat(write(10)).noneMatch(Outcome::saved);
        assertThat(stage.cluster.total("elections_won")).isEqualTo(elections);
        assertThat(stage.cluster.total("detours")).isZero();
        assertThat(stage.problems()).noneMatch(problem -> problem.startsWith("Broken links"));
        assertThat(notices()).noneMatch(notice -> notice.startsWith("Broken links"));
        thaws.forEach(Runnable::run);
        stage.finish();
    }

    private Runnable cut(Cut cut, Computer caller, List<Machine> called) {
        List<Computer> others = called.stream().map(machine -> machine.computer).toList();
        return switch (cut) {
            case REQUESTS -> stage.cluster.network.cut(List.of(caller), others);
            case REPLIES -> stage.cluster.network.cut(others, List.of(caller));
            case BOTH -> stage.cluster.network.separate(List.of(caller), others);
        };
    }

    private void writesGoOn() {
        long elections = stage.cluster.total("elections_won");
        long began = stage.world.now();
        stage.put(bike(0), PLACE);
        assertThat(stage.world.now() - began).isLessThan(2500 * MILLIS);
        assertThat(write(8)).allMatch(Outcome::saved);
        began = stage.world.now();
        stage.put(bike(0), PLACE);
        assertThat(stage.world.now() - began).isLessThan(100 * MILLIS);
        assertThat(stage.cluster.total("elections_won")).isEqualTo(elections);
    }

    private void heals(Runnable heal) {
        heal.run();
        assertThat(write(5)).allMatch(Outcome::saved);
        long relayed = stage.cluster.total("calls_relayed");
        assertThat(write(6)).allMatch(Outcome::saved);
        assertThat(stage.cluster.total("calls_relayed")).isEqualTo(relayed);
        assertThat(stage.problems()).isEmpty();
        assertThat(notices()).isEmpty();
        stage.finish();
    }

    private List<String> notices() {
        CompletableFuture<ClusterStatus> status = stage.client.client.status();
        stage.cluster.await("a status", 11, status::isDone);
        return status.join().getNoticesList().stream()
                .map(ClusterStatus.Problem::getWhat)
                .toList();
    }

    /** Ten new items a second. */
    private List<Outcome> write(int seconds) {
        List<Outcome> outcomes = new ArrayList<>();
        for (int i = 0; i < 10 * seconds; i++) {
            stage.client.write(List.of(Edit.put(bike(++bikes), PLACE)), outcomes::addAll);
            stage.world.runFor(SECONDS / 10);
        }
        stage.cluster.await("the writes to end", 11, () -> outcomes.size() == 10 * seconds);
        return outcomes;
    }
}
