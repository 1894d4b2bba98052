package dev.meander.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.wire.Message;
import dev.meander.wire.Warmth;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server that says that it is loading gets only a few reads at a time. The others wait in the client, and then succeed. */
class LoadingServerScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final Question SEARCH = Question.search(new Area.Circle(PLACE, 1));
    private static final int BURST = 500;

    private final Stage stage = new Stage(1, 3, Map.of());
    private final List<Message> sent = new ArrayList<>();

    @BeforeEach
    void letEveryServerSayThatItIsLoading() {
        stage.cluster.network.setCensor(message -> {
            sent.add(message);
            return message.hasPeer()
                    ? message
                    : message.toBuilder().setWarmth(Warmth.LOADING).build();
        });
        for (int i = 0; i < 20; i++) {
            stage.put(Stage.bike(0), PLACE);
            assertThat(stage.client.readNow(SEARCH).hits()).hasSize(1);
        }
    }

    @Test
    void aBurstOfSearchesWaitsInTheClient() {
        assertThat(sentAtOnce()).isBetween(1L, 24L);
    }

    @Test
    void aServerThatAnswersInTimeGetsMore() {
        for (int i = 0; i < 5; i++) {
            sentAtOnce();
        }
        assertThat(sentAtOnce()).isGreaterThan(24);
    }

    /** How many searches of a burst leave before the first reply. */
    private long sentAtOnce() {
        sent.clear();
        List<Result> results = new ArrayList<>();
        for (int i = 0; i < BURST; i++) {
            stage.client.read(SEARCH, Pace.EAGER, results::add);
        }
        stage.cluster.await("the answers", 5, () -> results.size() == BURST);

        assertThat(results).allSatisfy(result -> assertThat(result.hits()).hasSize(1));
        return sent.stream()
                .takeWhile(message -> !message.hasQueryReply())
                .filter(Message::hasQuery)
                .count();
    }
}
