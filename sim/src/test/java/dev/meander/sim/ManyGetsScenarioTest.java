package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.ItemKey;
import dev.meander.client.ReadResult;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import dev.meander.wire.Warmth;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

    @Test
    void aHomeThatIsSlowToServeDoesNotUndoTheSharing() {
        long until = stage.world.now() + 2 * SECONDS;
        List<Message> sent = new ArrayList<>();
        stage.cluster.network.tap((_, _, message) -> sent.add(message));
        stage.cluster.network.setCensor(message -> message.hasLocateReply() && stage.world.now() < until
                ? refused(message, Failure.Code.MISROUTED)
                : message);
        assertThat(getAll()).allMatch(result -> result.get().isPresent());
        assertThat(sent.stream().filter(ManyGetsScenarioTest::locatesOne).count())
                .isZero();
    }

    @Test
    void anOverloadedHomeIsNotSentAllOfThemSinglyAtOnce() {
        int[] unanswered = {0};
        IntSummaryStatistics seen = new IntSummaryStatistics();
        stage.cluster.network.setCensor(message -> {
            unanswered[0] += message.hasLocate() ? 1 : message.hasLocateReply() ? -1 : 0;
            seen.accept(unanswered[0]);
            return message.getLocateReply().getPlacesCount() > 1 ? refused(message, Failure.Code.OVERLOADED) : message;
        });
        assertThat(getAll(10 * BIKES))
                .filteredOn(result -> result.get().isPresent())
                .hasSize(BIKES);
        assertThat(seen.getMax()).isLessThan(BIKES);
    }

    @ParameterizedTest
    @EnumSource(names = {"WARM", "LOADING"})
    void aHomeThatIsOutFailsOnlyItsOwnItems(Warmth warmth) {
        Span home = Wire.span(stage.cluster.rangeOf(bike(0).stored().homeKey()));
        stage.cluster.network.setCensor(message -> (message.getLocateReply().getPlacesList().stream()
                                .anyMatch(place -> home.contains(
                                        ItemName.of(place.getName()).homeKey()))
                        ? refused(message, Failure.Code.MISROUTED)
                        : message)
                .toBuilder().setWarmth(warmth).build());
        List<ReadResult<Optional<Item>>> results = getAll(5 * BIKES);
        for (int i = 0; i < results.size(); i++) {
            if (home.contains(bike(i).stored().homeKey())) {
                assertThat(results.get(i).error() != null || i >= BIKES).isTrue();
            } else {
                assertThat(results.get(i).get().isPresent()).isEqualTo(i < BIKES);
            }
        }
        assertThat(results.getFirst().error()).hasMessageContaining("home range");
    }

    private static boolean locatesOne(Message message) {
        return message.hasLocate() && message.getLocate().getMoreNamesCount() == 0;
    }

    private static Message refused(Message reply, Failure.Code code) {
        return reply.toBuilder().setFailure(Wire.failure(code, "not now")).build();
    }

    private List<ReadResult<Optional<Item>>> getAll() {
        return getAll(BIKES);
    }

    private List<ReadResult<Optional<Item>>> getAll(int count) {
        var all = stage.client.client.getAll(IntStream.range(0, count)
                .mapToObj(i -> ItemKey.of(bike(i).layer(), bike(i).id()))
                .toList());
        stage.cluster.await("the gets", 11, all::isDone);
        return all.join();
    }
}
