package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Outcome;
import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecords;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two callers' writes leave their client in one request. */
class SharedRequestScenarioTest {
    @Test
    void aWriteThatIsStuckLeavesNoOtherOfItsBatchInDoubt() {
        List<Outcome> outcomes = batchWithStuckGround(30, number -> number == 0);

        assertThat(outcomes.getFirst().error()).hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
        assertThat(outcomes.subList(1, 30)).allMatch(Outcome::saved);
    }

    /** Each of the three servers logs 1,024 of them. */
    @Test
    void norDoesItThoseThatWaitUnloggedForTheSameGround() {
        List<Outcome> outcomes = batchWithStuckGround(6000, number -> number % 10 != 0);

        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.saved() && outcome.error().code() == ErrorCode.OUTCOME_UNKNOWN)
                        .count())
                .isBetween(1L, 3 * 1024L);
    }

    @Test
    void aSavedWriteWhoseReplyWasLostIsConfirmedThoughItsGroundTakesNoMore() {
        Stage stage = new Stage(1, 6, Map.of());
        List<Machine> machines = stage.cluster.machines;
        DropScenarios.withoutPlanner(stage);
        stage.placeHomes(machines.subList(0, 3));
        stage.place(Key.FIRST, machines.subList(3, 6));
        stage.cluster.network.setCensor(message -> message.hasWriteReply() ? Message.getDefaultInstance() : message);
        List<Outcome> outcomes = new ArrayList<>();
        stage.client.write(List.of(Edit.put(bike(0), stage.town.place())), outcomes::addAll);
        stage.world.runFor(SECONDS / 2);

        stage.cluster.network.setCensor(message -> message.hasStep() ? Message.getDefaultInstance() : message);
        stage.cluster.await("the outcome", 15, () -> !outcomes.isEmpty());

        assertThat(outcomes).allMatch(Outcome::saved);
    }

    private static List<Outcome> batchWithStuckGround(int writes, IntPredicate isFar) {
        Stage stage = new Stage(1, 6, Map.of());
        Point far = new Point(1, 2);
        stage.split(new Key(2L << Key.FACE_SHIFT, 0));
        DropScenarios.withoutPlanner(stage);
        stage.placeHomes(stage.cluster.machines.subList(0, 3));
        stage.place(Stage.key(bike(0), far), stage.cluster.machines.subList(3, 6));
        long stuck = stage.cluster.rangeOf(Stage.key(bike(0), far)).getId();
        stage.cluster.network.setCensor(message -> message.getControl().hasOrders()
                        || (message.getStep().getRange() == stuck && !ChangeRecords.isEmpty(message.getStep()))
                ? Message.getDefaultInstance()
                : message);
        // A home that changed its leader would give its writes the room of two servers.
        stage.world.runFor(SECONDS);
        SimClient hasty = stage.cluster.addClient(options -> options.withTimeout(Duration.ofMillis(3950)));

        List<Outcome> outcomes = new ArrayList<>();
        hasty.write(
                IntStream.range(0, writes)
                        .mapToObj(number -> Edit.put(bike(number), isFar.test(number) ? far : stage.town.place()))
                        .toList(),
                outcomes::addAll);
        stage.cluster.await("the outcomes", 5, () -> !outcomes.isEmpty());
        return outcomes;
    }

    @Test
    void aSavedWriteIsAnsweredWhileTheOtherWaitsForItsGround() {
        Stage stage = new Stage(1, 3, Map.of());
        Name other = IntStream.range(1, 100)
                .mapToObj(Stage::bike)
                .filter(name -> stage.cluster.rangeOf(name.stored().homeKey()).getId()
                        == stage.cluster.rangeOf(bike(0).stored().homeKey()).getId())
                .findFirst()
                .orElseThrow();
        Point quick = stage.town.place();
        Point slow = stage.town.place();
        Key slowKey = Stage.key(other, slow);
        stage.split(Collections.max(List.of(Stage.key(bike(0), quick), slowKey)));
        stage.rest();
        stage.put(bike(0), quick);
        stage.put(other, slow);

        long slowRange = stage.cluster.rangeOf(slowKey).getId();
        List<Integer> requests = new ArrayList<>();
        stage.cluster.network.setCensor(message -> {
            if (message.hasWrite()) {
                requests.add(message.getWrite().getWritesCount());
            }
            boolean reports =
                    message.getPeer().getReportsList().stream().anyMatch(report -> report.getRange() == slowRange);
            if (!reports) {
                return message;
            }
            var rest = message.getPeer().getReportsList().stream()
                    .filter(report -> report.getRange() != slowRange)
                    .toList();
            return message.toBuilder()
                    .setPeer(message.getPeer().toBuilder().clearReports().addAllReports(rest))
                    .build();
        });
        List<Outcome> ofQuick = new ArrayList<>();
        List<Outcome> ofSlow = new ArrayList<>();
        stage.client.write(List.of(Edit.put(bike(0), quick)), ofQuick::addAll);
        stage.client.write(List.of(Edit.put(other, slow)), ofSlow::addAll);
        stage.world.runFor(20 * MILLIS);

        assertThat(requests).containsExactly(2);
        assertThat(ofQuick).singleElement().matches(Outcome::saved);
        assertThat(ofSlow).isEmpty();

        stage.cluster.network.setCensor(message -> message);
        stage.cluster.await("the other write", 5, () -> !ofSlow.isEmpty());
        assertThat(ofSlow).singleElement().matches(Outcome::saved);
        stage.finish();
    }
}
