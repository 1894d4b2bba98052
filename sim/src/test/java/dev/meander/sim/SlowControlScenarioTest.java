package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.meander.client.Write;
import dev.meander.geo.Key;
import dev.meander.sim.cluster.Machine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowControlScenarioTest {
    @Test
    void aLeaderThatCannotKeepUpWithItsReportsStillLeadsAndYetIsReplacedWhenItDiesWithAFollower() {
        Stage stage = new Stage(1, 255, Map.of());
        Machine leader = stage.leader(Key.CONTROL);
        long term = term(leader);
        List<Machine> control = stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL));
        // A report and its answer take 6 ms, and 500 are due each second.
        control.forEach(machine -> machine.computer.processor.setPrices(3 * MILLIS, 0));

        stage.world.runFor(30 * SECONDS);

        assertThat(control).allSatisfy(machine -> assertThat(term(machine)).isEqualTo(term));
        assertThat(leader.host().leadsControl()).isTrue();

        assertThat(control).hasSize(5);
        control.stream()
                .filter(machine -> machine != leader)
                .findFirst()
                .orElseThrow()
                .stop(true);
        leader.stop(true);
        stage.cluster.await(
                "a new leader",
                10,
                () -> stage.cluster.running().stream()
                        .anyMatch(machine -> machine.host().leadsControl()));
    }

    /** At these prices one pass over all reports takes 2 s or 3.6 s, and a report is due every 0.5 s. */
    @ParameterizedTest
    @ValueSource(ints = {4, 7})
    void aSlowLeaderIsSentLittleButOneReportAtATimeFromEachServer(int priceMillis) {
        Stage stage = new Stage(2, 255, Map.of());
        Machine leader = stage.leader(Key.CONTROL);
        Multiset<String> sent = TreeMultiset.create();
        stage.cluster.network.tap((from, to, message) -> {
            if (message.getControl().hasReport()) {
                sent.add(to == leader.computer ? "reports" : "stray reports");
            } else if (to == leader.computer && (message.hasControl() || message.hasStep())) {
                sent.add("greetings and pings");
            } else if (message.getControlReply().hasReport()) {
                sent.add("answers");
            }
        });
        stage.cluster
                .holders(stage.cluster.rangeOf(Key.CONTROL))
                .forEach(machine -> machine.computer.processor.setPrices(priceMillis * MILLIS, 0));
        stage.world.runFor(20 * SECONDS);

        assertThat(leader.host().leadsControl()).isTrue();

        assertThat(sent.count("stray reports")).isLessThan(sent.count("answers") / 20);
        // Each server may have one waiting still.
        assertThat(sent.count("reports")).isLessThanOrEqualTo(sent.count("answers") + 255);
        assertThat(sent.count("greetings and pings")).isLessThan(sent.count("answers") / 4);
    }

    @Test
    void aLayoutThatIsAskedForAgainIsLoggedOnce() {
        Stage stage = new Stage(1, 3, Map.of("range.max-items", "1000"));
        List<Write> sample = Stream.generate(stage.town::place)
                .limit(2000)
                .map(place -> Write.put("bikes", "b", place.lat(), place.lon(), new byte[0]))
                .toList();
        Machine leader = stage.leader(Key.CONTROL);
        long control = stage.cluster.rangeOf(Key.CONTROL).getId();
        long before = Objects.requireNonNull(leader.node().appliedIndexes().get(control));

        List<CompletableFuture<Boolean>> calls = Stream.generate(() -> stage.client.client.layOut(sample, 20_000, 0))
                .limit(3)
                .toList();
        stage.cluster.await("the answers", 10, () -> calls.stream().allMatch(CompletableFuture::isDone));

        assertThat(calls).noneMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(leader.node().appliedIndexes()).containsEntry(control, before + 1);
    }

    private static long term(Machine machine) {
        return Objects.requireNonNull(machine.host().map().route(Key.CONTROL))
                .hint()
                .getTerm();
    }
}
