package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Write;
import dev.meander.sim.check.Read;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.wire.Message;
import dev.meander.wire.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A message of over 16 MiB cannot be sent, so none may grow without a bound. */
class MessageSizeScenarioTest {
    private final Stage stage = new Stage(1, 3, Map.of());
    private final List<Message> sent = new ArrayList<>();

    @Test
    void conditionsCountTowardsTheSizeOfARequest() {
        List<String> depots =
                IntStream.range(0, 250).mapToObj("%036d"::formatted).toList();
        var _ = stage.cluster.network.tap((_, _, message) -> sent.add(message));

        var outcomes = stage.client.client.batch(IntStream.range(0, 500)
                .mapToObj(i -> Write.delete("vans", "v" + i).filter("depot IN (?)", depots))
                .toList());
        stage.cluster.await("the batch", 20, outcomes::isDone);

        assertThat(sent.stream().filter(Message::hasWrite).map(Message::getSerializedSize))
                .isNotEmpty()
                .allMatch(bytes -> bytes < 300_000);
    }

    @Test
    void aLatePageHasOneNoteForEachItemThatHasMoved() {
        stage.populate(300);
        var _ = stage.cluster.network.tap((_, _, message) -> sent.add(message));
        List<Result> results = new ArrayList<>();
        SimClient reader = stage.cluster.addClient(options -> options.withPageBytes(200));
        stage.cluster.network.lag(reader.computer, SECONDS / 20);
        reader.read(Question.search(stage.town.whole()).as(Read.Kind.STREAM), Pace.EAGER, results::add);
        for (int move = 0; results.isEmpty(); move++) {
            stage.put(bike(move % 4), stage.town.place());
        }

        assertThat(results.getFirst().error()).isNull();
        assertThat(sent.stream().map(message -> message.getQueryReply().getNotesList()))
                .anyMatch(notes -> !notes.isEmpty())
                .allSatisfy(notes -> assertThat(notes).extracting(Note::getName).doesNotHaveDuplicates());
        var _ = stage.cluster.history.check();
    }
}
