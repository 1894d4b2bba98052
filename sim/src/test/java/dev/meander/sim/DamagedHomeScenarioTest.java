package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.LayerNames;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.wire.DropStep;
import dev.meander.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The homes lose their majority amid a drop, and the last copy of one has a bad block. */
class DamagedHomeScenarioTest {
    private static final int BIKES = 40;

    private final Stage stage = new Stage(1, 6, Map.of());
    private final List<Machine> machines = stage.cluster.machines;

    /** Every home has cut, so all bikes are gone for clients. The ground has yet to erase them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theDropTakesWhatItHadCutAndNotWhatWasPutAgain(boolean ownHome) {
        stage.populate(BIKES);
        List<Key> homes = IntStream.range(0, BIKES)
                .mapToObj(number -> bike(number).stored().homeKey())
                .toList();
        stage.place(Key.FIRST, machines.subList(3, 6));
        stage.place(homes.stream().filter(home -> !isOwn(home)).findFirst().orElseThrow(), machines.subList(0, 3));
        stage.place(LayerNames.homeKey("bikes"), machines.subList(0, 3));
        stage.cluster.network.setCensor(message -> message.getControl().hasOrders()
                        || message.getDropStep().getStep().getKind() == DropStep.Kind.ERASE
                ? Message.getDefaultInstance()
                : message);
        CompletableFuture<?> drop = stage.client.client.dropLayer("bikes");
        stage.cluster.await("the drop's timeout", 120, drop::isDone);
        assertThat(drop).isCompletedExceptionally();
        stage.world.runFor(5 * SECONDS);

        Key block = homes.stream()
                .filter(home -> isOwn(home) == ownHome)
                .filter(home ->
                        stage.cluster.holders(stage.cluster.rangeOf(home)).containsAll(machines.subList(0, 2)))
                .findFirst()
                .orElseThrow();
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(block));
        holders.forEach(machine -> machine.stop(true));
        holders.getLast().drive.damage(Span.of(block));
        holders.getLast().start();
        loseErasures();
        new Operator(stage.cluster).recover();
        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(15 * SECONDS);
        stage.populate(BIKES / 2);
        stage.world.runFor(15 * SECONDS);

        assertThat(stage.client.readNow(Question.search(stage.town.whole())).hits())
                .extracting(hit -> hit.item().id())
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, BIKES / 2)
                        .mapToObj(number -> bike(number).id())
                        .toList());
    }

    private boolean isOwn(Key home) {
        return stage.cluster.rangeOf(home).getId()
                == stage.cluster.rangeOf(LayerNames.homeKey("bikes")).getId();
    }

    private void loseErasures() {
        stage.cluster.network.setCensor(
                message -> message.getDropStep().getStep().getKind() == DropStep.Kind.ERASE
                        ? Message.getDefaultInstance()
                        : message);
    }
}
