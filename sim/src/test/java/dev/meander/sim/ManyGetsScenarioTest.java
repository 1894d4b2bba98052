package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.ItemKey;
import dev.meander.client.ReadResult;
import dev.meander.geo.Span;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyGetsScenarioTest {
    private static final int BIKES = 300;

    private final Stage stage = new Stage(1, 3, Map.of());

    ManyGetsScenarioTest() {
        stage.populate(BIKES);
    }

    @Test
    void theyShareTheirRequests() {
        List<Message> sent = new ArrayList<>();
        stage.cluster.network.tap((_, _, message) -> sent.add(message));
        assertThat(getAll()).allMatch(result -> result.get().isPresent());
        assertThat(sent).filteredOn(Message::hasLocate).hasSameSizeAs(stage.cluster.ranges(Span.HOMES));
        assertThat(sent).filteredOn(Message::hasFetch).hasSize(1);
    }

    @Test
    void aHomeThatHasSplitDoesNotCallItsFormerItemsMissing() {
        for (int i = 0; i < 5; i++) {
            stage.split(bike(i).stored().homeKey());
            assertThat(getAll()).allMatch(result -> result.get().isPresent());
        }
    }

    @Test
    void anItemThatCannotBeFetchedFailsAlone() {
        stage.cluster.network.setCensor(message -> message.getFetch().getPlacesList().stream()
                        .anyMatch(
                                place -> place.getName().equals(bike(0).stored().toWire()))
                ? message.toBuilder().setPing(Ping.getDefaultInstance()).build()
                : message);
        List<ReadResult<Optional<Item>>> results = getAll();
        assertThat(results.getFirst().error()).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
        assertThat(results.subList(1, BIKES)).allMatch(result -> result.get().isPresent());
    }

    private List<ReadResult<Optional<Item>>> getAll() {
        var all = stage.client.client.getAll(IntStream.range(0, BIKES)
                .mapToObj(i -> ItemKey.of(bike(i).layer(), bike(i).id()))
                .toList());
        stage.cluster.await("the gets", 11, all::isDone);
        return all.join();
    }
}
