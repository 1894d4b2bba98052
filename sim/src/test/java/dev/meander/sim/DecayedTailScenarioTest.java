package dev.meander.sim;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.DiskState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk whose log ends in damage is proved outdated, and later holds the last copy of its ranges. */
class DecayedTailScenarioTest {
    private final Stage stage = new Stage(1, 3, Map.of("checkpoint.ms", "20000"));

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDiskThatLacksOnlyItsDamagedEndNeedsNoSalvage(boolean setAside) {
        assertThat(needsSalvageWithout(1, setAside)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDiskThatLacksMoreMayBeARestoredCopy(boolean setAside) {
        assertThat(needsSalvageWithout(2, setAside)).isTrue();
    }

    private boolean needsSalvageWithout(int batches, boolean setAside) {
        Machine decayed = stage.cluster.machines.getFirst();
        List<Machine> others = stage.cluster.machines.subList(1, 3);
        stage.populate(10);
        awaitSightingOf(decayed, batches);
        decayed.stop(true);
        for (int i = 0; i < batches; i++) {
            decayed.drive.image.tearLogTail(true);
        }
        decayed.expectRebuild();
        others.getLast().stop(true);
        decayed.start();
        // Past a checkpoint, which saves the verdict and retires the log that was cut.
        stage.world.runFor(30 * SECONDS);
        assertThat(decayed.host().diskState().getVerdict()).isEqualTo(DiskState.Verdict.OUTDATED);
        if (setAside) {
            others.getLast().start();
            stage.cluster.await(
                    "a new disk", 60, () -> decayed.up() && decayed.host().confirmed());
        }

        stage.cluster.running().forEach(machine -> machine.stop(true));
        others.forEach(Machine::wipe);
        if (setAside) {
            decayed.drive.image = new DiskImage();
        }
        stage.cluster.machines.forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);
        Findings findings = new Operator(stage.cluster).look();
        assertThat(findings.lost()).anyMatch(range -> !range.copies().isEmpty());
        return findings.restored().needSalvage();
    }

    /** Until the log holds so many batches, and the peers have been told of the last. */
    private void awaitSightingOf(Machine machine, int batches) {
        long synced;
        do {
            synced = machine.drive.image.syncedBatches();
            stage.world.runFor(500 * MILLIS);
        } while (synced != machine.drive.image.syncedBatches()
                || machine.drive.image.recovered().batches().size() < batches);
    }
}
