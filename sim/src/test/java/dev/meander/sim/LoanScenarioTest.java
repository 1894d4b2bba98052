package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ClientOptions;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.config.Setting;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.History;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A recovery whose only current disk has lost its ground and a row of each home, while an old copy is at hand. */
class LoanScenarioTest {
    private static final int BIKES = 80;
    private static final int DELETED = 40;
    private static final Point PARIS = new Point(48.85, 2.35);

    private final Stage stage = new Stage(1, 3, Map.of());
    private final SimCluster cluster = stage.cluster;
    private final long retentionNanos = cluster.settings.nanos(Setting.RETENTION_MS);
    private final SimClient client = new SimClient(
            stage.world,
            cluster.network,
            cluster.network.add("owner", 0),
            ClientOptions.of("n1:7000,n2:7000,n3:7000"),
            new History(),
            retentionNanos);

    @Test
    void theOldCopyLendsWhatWasLostAndNotWhatWasDeleted() {
        Machine n1 = cluster.machines.get(0);
        Machine n2 = cluster.machines.get(1);
        Machine n3 = cluster.machines.get(2);
        IntStream.range(0, BIKES).forEach(number -> save(Edit.put(bike(number), PARIS)));
        stage.world.runFor(retentionNanos);
        DiskImage old = n1.drive.image.copy();
        IntStream.range(0, DELETED).forEach(number -> save(new Edit(bike(number), null, 0, Change.Condition.NONE)));
        stage.world.runFor(3 * retentionNanos);

        cluster.machines.forEach(machine -> machine.stop(true));
        n3.drive.damage(Span.GROUND);
        for (int number = DELETED; number < BIKES; number += 2) {
            Key home = bike(number).stored().homeKey();
            n3.drive.damage(new Span(home, home.next()));
        }
        n2.wipe();
        n1.restore(old);
        cluster.machines.forEach(Machine::start);
        Operator operator = new Operator(cluster);
        Findings findings = operator.recover();

        assertThat(client.readNow(Question.search(new Area.Circle(PARIS, 1000))).hits())
                .extracting(hit -> hit.item().id())
                .containsExactlyInAnyOrderElementsOf(undeleted(1));
        // Their home rows are lost, so nothing tells them from deleted ones.
        assertThat(operator.unsureRows)
                .map(row -> ItemName.of(row.getName()).id())
                .containsExactlyInAnyOrderElementsOf(undeleted(0));
        assertThat(findings.unsure().first()).map(ItemName::id).containsExactlyInAnyOrderElementsOf(undeleted(0));
    }

    private static List<String> undeleted(int parity) {
        return IntStream.range(DELETED, BIKES)
                .filter(number -> number % 2 == parity)
                .mapToObj(number -> "b" + number)
                .toList();
    }

    private void save(Edit edit) {
        assertThat(client.writeNow(edit).error()).isNull();
    }
}
