package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Settings;
import dev.meander.sim.check.Point;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.world.SimLoop;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.FetchRequest;
import dev.meander.wire.Fetched;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetentionScenarioTest {
    private Stage stage = new Stage(1, 3, Map.of("notes.retention-ms", "3000"));

    @Test
    void aHigherSettingTakesEffectOnceNotesHaveBeenKeptForThatLong() {
        stage.populate(20);
        restartWith(30_000);
        stage.populate(20);
        stage.world.runFor(10 * SECONDS);
        assertThat(retentions()).containsOnly(3000);
        CompletableFuture<ClusterStatus> status = stage.client.client.status();
        stage.cluster.await("a status", 11, status::isDone);
        assertThat(status.join().getNoticesList())
                .extracting(ClusterStatus.Problem::getWhat)
                .contains("The servers have notes.retention-ms=30000, and some ranges have 3000.");

        stage.world.runFor(60 * SECONDS);

        assertThat(retentions()).containsOnly(30_000);
        stage.finish();
    }

    @Test
    void notesAreForgottenThoughNoLeaderLastsForTheRetention() {
        stage.populate(20);
        stage.world.runFor(10 * SECONDS);
        DropScenarios.withoutPlanner(stage);
        stage.populate(20);

        for (int turn = 0; turn < 40; turn++) {
            stage.lead(Key.FIRST, stage.cluster.machines.get(turn % 3));
        }

        assertThat(stage.cluster.total("notes_forgotten")).isPositive();
    }

    @Test
    void aLowerSettingTakesEffectAtOnceAndCanBeTakenBack() {
        stage.populate(20);
        restartWith(1000);
        assertThat(retentions()).containsOnly(1000);
        stage.populate(20);

        restartWith(3000);
        stage.world.runFor(10 * SECONDS);
        assertThat(retentions()).containsOnly(3000);
        stage.finish();
    }

    /** The map of a client may still have the longer one. */
    @Test
    void aNoteThatIsForgottenSoonerComesWithTheLowerRetention() {
        restartWith(1000);
        Point first = stage.town.place();
        stage.put(bike(0), first);
        stage.put(bike(0), stage.town.place());
        Place left = Place.newBuilder()
                .setName(bike(0).stored().toWire())
                .setCell(first.cell())
                .setVersion(1)
                .build();
        assertThat(fetch(left).hasItem()).as("found by its note").isTrue();

        stage.world.runFor(2 * SECONDS);

        Fetched forgotten = fetch(left);
        assertThat(forgotten.getContentCase()).isEqualTo(Fetched.ContentCase.CONTENT_NOT_SET);
        assertThat(forgotten.getFloor()).isPositive();
        assertThat(forgotten.getLoweredRetentionMs()).isEqualTo(1000);
    }

    private Fetched fetch(Place place) {
        SimLoop loop = new SimLoop(stage.cluster.network.add("reader" + stage.world.now(), 0));
        Message.Builder request =
                Message.newBuilder().setFetch(FetchRequest.newBuilder().addPlaces(place));
        List<Message> reply = new ArrayList<>();
        new Calls(loop, stage.cluster.network.attach(loop)).call("n1:7000", request, SECONDS, reply::add);
        stage.cluster.await("a reply", 2, () -> !reply.isEmpty());
        return reply.getFirst().getFetchReply().getResults(0);
    }

    private void restartWith(int millis) {
        for (Machine machine : stage.cluster.machines) {
            machine.stop(false);
            machine.configure(new Settings(Map.of("notes.retention-ms", Integer.toString(millis))));
        }
        stage.cluster.machines.forEach(Machine::start);
        stage.rest();
    }

    private List<Integer> retentions() {
        return stage.cluster.ranges(Span.ALL).stream().map(Wire::retentionMs).toList();
    }
}
