package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Item;
import dev.meander.client.Write;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.world.DiskImage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only current disk has lost its ground's rows, and has patches of them in its log. An old copy lends its rows. */
class PatchedLoanScenarioTest {
    private Stage stage;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aPatchChangesOnlyTheVersionThatItWasMeantFor(int version) {
        stage = Stage.atVersion(version, 1, 3, Map.of("checkpoint.ms", "5000"));
        List<Machine> machines = stage.cluster.machines;
        put(0, "alice");
        put(1, "alice");
        stage.world.runFor(12 * SECONDS);
        DiskImage old = machines.get(0).drive.image.copy();
        put(0, "bob");
        stage.world.runFor(12 * SECONDS);
        put(2, "carol");
        for (int number = 0; number < 3; number++) {
            await(stage.client.client.write(Write.patch("bikes", "b" + number).fields(Map.of("paid", true))));
        }
        stage.world.runFor(100 * MILLIS);

        machines.forEach(machine -> machine.stop(true));
        machines.get(2).drive.damage(Span.GROUND);
        machines.get(1).wipe();
        machines.get(0).restore(old);
        machines.forEach(Machine::start);
        Findings findings = new Operator(stage.cluster).recover();

        List<ItemName> setBack = findings.setBack().first();
        assertThat(fields(0)).isEqualTo(Map.of("owner", "alice"));
        assertThat(setBack).contains(bike(0).stored());
        assertThat(fields(2)).isEqualTo(Map.of("owner", "carol", "paid", true));
        // Only a patch that names its base can tell that the old copy's row is still the right one.
        assertThat(fields(1))
                .isEqualTo(version == 1 ? Map.of("owner", "alice") : Map.of("owner", "alice", "paid", true));
        assertThat(setBack).hasSize(version == 1 ? 2 : 1);
    }

    private void put(int number, String owner) {
        await(stage.client.client.write(
                Write.put("bikes", "b" + number, 48.85, 2.35, new byte[0]).fields(Map.of("owner", owner))));
    }

    private Map<String, Object> fields(int number) {
        Item item = await(stage.client.client.get("bikes", "b" + number)).orElseThrow();
        return item.fields();
    }

    private <T> T await(CompletableFuture<T> call) {
        stage.cluster.await("a call", 11, call::isDone);
        return call.join();
    }
}
