package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Item;
import dev.meander.client.Search;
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
import org.junit.jupiter.api.Test;

/** The only current disk has lost its ground's rows, and has patches of them in its log. An old copy lends its rows. */
class PatchedLoanScenarioTest {
    private Stage stage;

    @Test
    void aPatchChangesOnlyTheVersionThatItWasMeantFor() {
        stage = new Stage(1, 3, Map.of("checkpoint.ms", "5000"));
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
        Map<String, Object> patched = Map.of("owner", "alice", "paid", true);
        assertThat(fields(0)).isEqualTo(Map.of("owner", "alice"));
        assertThat(fields(1)).isEqualTo(patched);
        assertThat(fields(2)).isEqualTo(Map.of("owner", "carol", "paid", true));
        assertThat(setBack).containsExactly(bike(0).stored());
    }

    /** The last copy shows older rows, and has lost the homes too. */
    @Test
    void aDeleteAfterAPatchOfAnOlderRowHoldsAndThePatchIsListed() {
        stage = new Stage(1, 3, Map.of("checkpoint.ms", "5000"));
        List<Machine> machines = stage.cluster.machines;
        Machine last = machines.get(2);
        List.of(0, 1).forEach(number -> put(number, "alice"));
        stage.world.runFor(12 * SECONDS);
        DiskImage older = last.drive.image.copy();
        List.of(0, 1).forEach(number -> put(number, "bob"));
        stage.world.runFor(12 * SECONDS);
        List.of("b0", "b1")
                .forEach(id ->
                        await(stage.client.client.write(Write.patch("bikes", id).at(41.9, 12.5))));
        await(stage.client.client.write(Write.delete("bikes", "b0")));
        stage.world.runFor(100 * MILLIS);

        machines.forEach(machine -> machine.stop(true));
        last.drive.damage(new Span(Span.GROUND.start(), Span.HOMES.end()));
        last.drive.image.rows(Span.GROUND).putAll(older.rows(Span.GROUND));
        machines.subList(0, 2).forEach(Machine::wipe);
        machines.forEach(Machine::start);
        Findings findings = new Operator(stage.cluster).recover();

        assertThat(await(stage.client.client.search(Search.circle(45, 7, 1_000_000)))
                        .hits())
                .extracting(hit -> hit.item().id() + " " + hit.item().lat())
                .containsExactly("b1 48.85");
        assertThat(findings.setBack().first()).containsExactly(bike(1).stored());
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
