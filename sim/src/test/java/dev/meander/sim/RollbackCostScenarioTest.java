package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.meander.geo.Span;
import dev.meander.server.lease.MembershipLease;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.Town;
import dev.meander.sim.world.Computer;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Message;
import dev.meander.wire.PeerBatch;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;

/** What it costs to find out old copies of disks must not grow with the cluster. */
class RollbackCostScenarioTest {
    private static final int WRITES = 1000;

    @Test
    void theHearsayOfAWriteDoesNotGrowWithTheCluster() {
        assertThat(hearsayBytesOfAWrite(96)).isLessThan(1.2 * hearsayBytesOfAWrite(24));
    }

    @Test
    void aRestartChangesOnlyTheTokensOfFellowVotersAndGreetsFewOthers() {
        Stage stage = loaded(48);
        // A move would change who the fellow voters are.
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        Machine restarted = stage.cluster.machines.getLast();
        Set<Computer> voters = stage.cluster.ranges(Span.ALL).stream()
                .map(stage.cluster::holders)
                .filter(holders -> holders.contains(restarted))
                .flatMap(List::stream)
                .map(machine -> machine.computer)
                .collect(Collectors.toSet());
        Map<Computer, Long> tokens = new HashMap<>();
        Set<Computer> changed = new HashSet<>();
        Set<Computer> greeted = new HashSet<>();
        stage.cluster.network.tap((from, to, message) -> {
            if (message.hasPeer()) {
                long token = message.getPeer().getStartsMet();
                if (tokens.computeIfAbsent(from, _ -> token) != token) {
                    changed.add(from);
                }
                if (message.getPeer().getHello() && from == restarted.computer) {
                    greeted.add(to);
                }
            }
        });
        stage.world.runFor(2 * SECONDS);
        restarted.stop(false);
        stage.world.runFor(2 * SECONDS);
        restarted.start();
        stage.world.runFor(5 * SECONDS);

        assertThat(restarted.host().confirmed()).isTrue();
        assertThat(voters).hasSizeLessThan(24);
        assertThat(changed).isEqualTo(voters);
        assertThat(greeted).hasSizeLessThan(12);
    }

    /** Every server reports to the same recorders, which would otherwise draw the gossip of all. */
    @Test
    void aRecordersAcknowledgementDoesNotMakeItAContact() {
        Stage stage = loaded(30);
        Map<Computer, Long> ids = stage.cluster.machines.stream()
                .collect(Collectors.toMap(
                        machine -> machine.computer,
                        machine -> machine.host().self().getId()));
        SetMultimap<Computer, Long> acknowledged = HashMultimap.create();
        SetMultimap<Computer, Long> otherwiseHeard = HashMultimap.create();
        stage.cluster.machines.forEach(machine -> otherwiseHeard.putAll(machine.computer, contactsOf(machine)));
        stage.cluster.network.tap((from, to, message) -> {
            if (ids.containsKey(from)) {
                (message.getPeer().getPairReportHeard() != 0 ? acknowledged : otherwiseHeard).put(to, ids.get(from));
            }
        });
        stage.cluster
                .holders(stage.cluster.rangeOf(Span.HOMES.start()))
                .getFirst()
                .stop(true);
        IntStream.range(0, 20).forEach(number -> stage.put(bike(number), Town.onEarth(stage.world)));
        stage.world.runFor(SECONDS);

        otherwiseHeard.forEach(acknowledged::remove);
        assertThat(acknowledged.values()).isNotEmpty();
        assertThat(stage.cluster.running())
                .allSatisfy(machine ->
                        assertThat(contactsOf(machine)).noneMatch(acknowledged.get(machine.computer)::contains));
    }

    private static List<Long> contactsOf(Machine machine) {
        return FieldSupport.extraction()
                .fieldValue("replicas.membership", MembershipLease.class, machine.node())
                .contacts(machine.loop().nanos());
    }

    private static double hearsayBytesOfAWrite(int servers) {
        Stage stage = loaded(servers);
        AtomicLong bytes = new AtomicLong();
        stage.cluster.network.tap((_, _, message) -> bytes.addAndGet(hearsayIn(message.getPeer())
                .mapToLong(DiskProgress::getSerializedSize)
                .sum()));
        IntStream.range(0, WRITES).forEach(number -> stage.put(bike(WRITES + number), Town.onEarth(stage.world)));
        assertThat(bytes.get()).isPositive();
        return (double) bytes.get() / WRITES;
    }

    private static Stream<DiskProgress> hearsayIn(PeerBatch batch) {
        return batch.getRaftList().stream()
                .flatMap(message -> message.getEntriesList().stream())
                .flatMap(entry -> entry.getHearsayList().stream());
    }

    private static Stage loaded(int servers) {
        Stage stage = new Stage(1, servers, Map.of("range.max-items", "40", "merge.after-ms", "3600000"));
        IntStream.range(0, WRITES).forEach(number -> stage.put(bike(number), Town.onEarth(stage.world)));
        stage.rest();
        stage.world.runFor(5 * SECONDS);
        return stage;
    }
}
