package dev.meander.sim;

import static dev.meander.sim.DropScenarios.begin;
import static dev.meander.sim.DropScenarios.call;
import static dev.meander.sim.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.sim.load.SimClient;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A busy home lets writes wait for their entry, and a whole drop can pass one that has already read its item. */
class WriteBesideDropScenarioTest {
    private static final Write UPSERT = Write.patch("gates", "g").at(1, 2).upsert();

    @Test
    void anAddDoesNotBringBackADroppedSum() {
        Stage stage = new Stage(1, 3, Map.of("replication.pace-us", "100000"));
        // Writes wait only where the entries of many ranges overlap.
        for (int i = 0; i < 30; i++) {
            stage.split(Stage.bike(i).stored().homeKey());
        }
        keepBusy(stage.cluster.addClient(options -> options), 0);
        SimClient dropper = stage.cluster.addClient(options -> options);
        for (int round = 0; round < 40; round++) {
            call(stage, client -> client.write(UPSERT.fields(Map.of("n", 1000))))
                    .join();
            stage.world.runFor(stage.world.between(150 * MILLIS, 250 * MILLIS));
            CompletableFuture<Outcome> written = begin(stage.client, client -> client.write(UPSERT.add("n", 1)));
            stage.world.runFor(stage.world.between(1, 15 * MILLIS));
            CompletableFuture<Long> drop = begin(dropper, client -> client.dropLayer("gates"));
            stage.cluster.await("both calls", 30, () -> written.isDone() && drop.isDone());
            assertThat(drop.join()).isOne();
            assertThat(written.join().fields())
                    .containsEntry("n", written.join().existed() ? 1001.0 : 1.0);
        }
    }

    private static void keepBusy(SimClient writer, int count) {
        writer.loop.schedule(MILLIS, () -> {
            var _ = writer.client.write(Write.put("other", "o" + count % 500, 1, 2, new byte[0]));
            keepBusy(writer, count + 1);
        });
    }
}
