package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Settings;
import dev.meander.sim.cluster.Machine;
import dev.meander.wire.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A small server is full of request keys, and then applies no more entries. So it stays full, and goes on saying so. */
class StalledFullServerScenarioTest {
    private static final Map<String, String> SETTINGS =
            Map.of("keys.retention-ms", "120000", "raft.log-keep-bytes", "0");

    private final Stage stage = new Stage(1, 3, SETTINGS);
    private final Machine small = stage.cluster.machines.getLast();
    private int keys;

    @BeforeEach
    void fill() {
        Map<String, String> own = new HashMap<>(SETTINGS);
        own.put("memory.mb", "2");
        small.stop(false);
        small.configure(new Settings(own));
        small.start();
        stage.rest();
        stage.cluster.ranges(Span.HOMES).stream()
                .map(home -> Wire.span(home).start())
                .filter(start -> stage.leader(start).equals(small))
                .forEach(start -> stage.lead(start, stage.cluster.machines.getFirst()));
        // Leaders learn late that it is full.
        add(600);
        stage.world.runFor(SECONDS);
        assertThat(add(1).getFirst().error().code()).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void oneThatHearsNoPeerStopsNoWrite() {
        long deaf = small.host().self().getId();
        stage.cluster.network.setCensor(
                message -> message.getPeer().getTo() == deaf ? Message.getDefaultInstance() : message);

        assertKeyedWritesGoOnAfter(3);
    }

    @Test
    void norDoesOneWhoseDiskHangs() {
        small.drive.readNanos = 1000 * SECONDS;

        assertKeyedWritesGoOnAfter(12);
    }

    @Test
    void norOneThatHasNoRoomForTheCopiesThatItNeeds() {
        small.stop(false);
        assertKeyedWritesGoOnAfter(3);
        stage.world.runFor(5 * SECONDS);
        small.drive.belowHalfTheReserve = true;
        small.start();

        assertKeyedWritesGoOnAfter(35);
    }

    private void assertKeyedWritesGoOnAfter(int seconds) {
        stage.world.runFor(seconds * SECONDS);
        assertThat(add(20)).allMatch(Outcome::saved);
    }

    /** Each receipt has the item's fields, which take 1.3 KB. */
    private List<Outcome> add(int count) {
        Map<String, Object> fields = new HashMap<>();
        IntStream.range(0, 15).forEach(i -> fields.put("attribute_of_the_locker_" + i, "x".repeat(60)));
        return stage.await(stage.client.client.batch(IntStream.range(0, count)
                .mapToObj(i -> Write.patch("lockers", "l" + i)
                        .at(1, 2)
                        .upsert()
                        .fields(fields)
                        .add("taken", 1)
                        .key("k" + keys++))
                .toList()));
    }
}
