package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.raft.Raft;
import dev.meander.server.config.Settings;
import dev.meander.server.range.state.Commands;
import dev.meander.server.rollback.DiskPeers;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Vouches;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.Server;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Several servers stop under a load of writes, and some stay dead. Every range keeps a majority, which should serve unaided.
 * Where that looks like a history of {@link HiddenWritesScenarioTest}, the wait is a known issue, and one vouch must end it.
 */
class OutageScenarioTest {
    private static final int ITEMS = 300;

    /** When a server was shut down, and which servers it told of its beats then. */
    private record Stop(long node, long nanos, Set<Long> peers) {}

    private final SetMultimap<Machine, Long> partners = HashMultimap.create();
    private final Map<Machine, Stop> stops = new HashMap<>();
    private final Map<String, String> settings = new HashMap<>(Map.of("repair.after-ms", "600000"));
    private Stage stage;
    private boolean writing = true;
    private Point isolatedPlace;

    private void start(long seed, int servers) {
        settings.put("range.max-items", "20");
        stage = new Stage(seed, servers, settings);
        stage.populate(ITEMS);
        stage.rest();
        write(0);
        stage.world.runFor(6 * SECONDS + seed * 130 * MILLIS);
    }

    private void write(int number) {
        if (writing) {
            stage.client.write(List.of(Edit.put(bike(number % ITEMS), stage.town.place())), _ -> {});
            stage.world.after(20 * MILLIS, () -> write(number + 1));
        }
    }

    private List<Machine> zone(int number) {
        String zone = stage.cluster.machines.get(number).zone();
        return stage.cluster.machines.stream()
                .filter(machine -> machine.zone().equals(zone))
                .toList();
    }

    private void losePower(List<Machine> machines, long thenMillis) {
        machines.stream().filter(Machine::up).forEach(this::notePartners);
        machines.forEach(machine -> machine.stop(true));
        stage.world.runFor(thenMillis * MILLIS);
    }

    /** Starts all that are stopped but for the dead, and then those too. */
    private void assertServesWithout(List<Machine> dead) {
        writing = false;
        stage.world.runFor(5 * SECONDS);
        stage.cluster.machines.stream()
                .filter(machine -> !machine.up() && !dead.contains(machine))
                .forEach(Machine::start);
        stage.world.runFor(15 * SECONDS);
        assertThat(stage.cluster.running()).allMatch(machine -> machine.host().confirmed());
        assertThat(stage.client.readNow(Question.export(List.of())).hits()).hasSize(ITEMS);
        IntStream.range(0, 50).forEach(number -> stage.put(bike(number), stage.town.place()));
        dead.forEach(Machine::start);
        assertThat(stage.finish()).doesNotContainKey("disk.given-up");
    }

    /** Likewise, but some wait for the operator. Only a server that shares a range with a dead one may. */
    @CanIgnoreReturnValue
    private List<Machine> assertOneVouchServesWithout(List<Machine> dead) {
        List<Machine> waited = assertAtMostOneVouchServesWithout(dead);
        KnownIssue.shows(
                "waiting servers",
                () -> assertThat(waited).as("waiting servers").isEmpty());
        return waited;
    }

    /** For an outage in which that depends on the moments of the last beats. Returns those that waited. */
    @CanIgnoreReturnValue
    private List<Machine> assertAtMostOneVouchServesWithout(List<Machine> dead) {
        stage.world.runFor(5 * SECONDS);
        writing = false;
        stage.cluster.machines.stream()
                .filter(machine -> !machine.up() && !dead.contains(machine))
                .forEach(Machine::start);
        stage.world.runFor(15 * SECONDS);
        List<Long> running = stage.cluster.running().stream()
                .map(machine -> machine.host().self().getId())
                .toList();
        assertThat(waiting()).extracting(machine -> machine.host().diskState()).allSatisfy(disk -> {
            assertThat(disk.getVouchable()).isTrue();
            assertThat(disk.getAwaitedList()).isNotEmpty().doesNotContainAnyElementsOf(running);
        });
        List<Machine> waited = waiting();
        for (Machine machine : waited) {
            notePartners(machine);
            assertThat(partners.get(machine))
                    .as("the servers that share a range with %s", machine)
                    .anyMatch(node -> !running.contains(node));
        }
        if (!waited.isEmpty()) {
            Vouches.giveToAll(stage.cluster);
        }
        assertServesWithout(dead);
        return waited;
    }

    /** A server that waits has yet to apply its log, so its ranges are also noted as it stops. */
    private void notePartners(Machine machine) {
        machine.ranges()
                .forEach(local -> Wire.replicas(local.hint().getRange().getMembers())
                        .forEach(replica -> partners.put(machine, Ids.nodeOf(replica))));
    }

    private List<Machine> waiting() {
        return stage.cluster.running().stream()
                .filter(machine -> !machine.host().confirmed())
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"1, 4, 1", "2, 5, 1", "3, 6, 1", "4, 7, 1", "5, 9, 1", "6, 12, 1", "7, 12, 2", "8, 24, 2", "9, 48, 1"})
    void allLosePowerAndAFewStayDead(long seed, int servers, int dead) {
        start(seed, servers);
        losePower(stage.cluster.machines, 0);
        assertServesWithout(zone(1).subList(0, dead));
    }

    @ParameterizedTest
    @CsvSource({"1, 5", "2, 6", "3, 12"})
    void allLosePowerLongAfterOneHasDied(long seed, int servers) {
        start(seed, servers);
        List<Machine> dead = zone(1).subList(0, 1);
        losePower(dead, 10_000);
        losePower(stage.cluster.running(), 0);
        assertServesWithout(dead);
    }

    @ParameterizedTest
    @CsvSource({"2, 6, 1", "4, 12, 2"})
    void allLosePowerWhileOneRestartsAndAnotherStaysDead(long seed, int servers, int zoneOfTheDead) {
        start(seed, servers);
        losePower(zone(2).subList(0, 1), 5000);
        losePower(stage.cluster.running(), 0);
        assertServesWithout(List.of(zone(zoneOfTheDead).get(1)));
    }

    /** No peer in that zone saw the end, as if it had been out while the two others were copied. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void thatNeedsOneVouchIfTheTwoAreAllOfAZonesPeers(long seed) {
        start(seed, 6);
        losePower(zone(2).subList(0, 1), 5000);
        losePower(stage.cluster.running(), 0);
        assertOneVouchServesWithout(List.of(zone(2).get(1)));
    }

    /** Whether some server has no third peer in that zone depends on where the planner has put the ranges. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void twoOfAZonesThreeNeedOneVouchAtMost(long seed) {
        start(seed, 9);
        losePower(zone(2).subList(0, 1), 5000);
        losePower(stage.cluster.running(), 0);
        assertAtMostOneVouchServesWithout(List.of(zone(2).get(1)));
    }

    @ParameterizedTest
    @CsvSource({"1, 4", "2, 5", "3, 6", "4, 7", "5, 12", "6, 24"})
    void aServerRestartsBesideADeadZone(long seed, int servers) {
        start(seed, servers);
        losePower(zone(0), 5000);
        losePower(zone(1).subList(0, 1), 0);
        assertServesWithout(zone(0));
    }

    @ParameterizedTest
    @CsvSource({"2, 9, 1000", "5, 12, 1500"})
    void zonesLosePowerAlmostTogetherAndOneServerStaysDead(long seed, int servers, long gapMillis) {
        start(seed, servers);
        IntStream.range(0, 3).forEach(number -> losePower(zone(number), gapMillis));
        assertServesWithout(List.of(zone(2).get(1)));
    }

    @ParameterizedTest
    @CsvSource({
        "1, 9, 4000, 2",
        "3, 12, 5000, 2",
        "4, 12, 2500, 2",
        "6, 24, 4000, 2",
        "7, 24, 3000, 2",
        "1, 12, 4000, 0",
        "4, 12, 4000, 1"
    })
    void zonesThatLosePowerOneAfterAnotherNeedOneVouchIfAServerStaysDead(
            long seed, int servers, long gapMillis, int zone) {
        start(seed, servers);
        IntStream.range(0, 3).forEach(number -> losePower(zone(number), gapMillis));
        assertOneVouchServesWithout(List.of(zone(zone).get(1)));
    }

    @Test
    void soDoTwoZonesThatLosePowerLongAfterTheThird() {
        start(1, 24);
        losePower(zone(0), 6000);
        losePower(stage.cluster.running(), 0);
        assertOneVouchServesWithout(List.of(zone(1).get(1)));
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 5", "3, 8", "4, 9"})
    void serversThatLosePowerThreeAtATimeMayNeedIt(long seed, int dead) {
        start(seed, 12);
        Lists.partition(stage.cluster.machines, 3).forEach(three -> losePower(three, 1500));
        assertAtMostOneVouchServesWithout(List.of(stage.cluster.machines.get(dead)));
    }

    /** Where a range's replicas stop together, and most of their peers do not, that looks like the three being cut off. */
    @ParameterizedTest
    @ValueSource(longs = {1, 3})
    void twoReplicasWaitForTheThirdIfTheThreeLostPowerLongBeforeTheRest(long seed) {
        start(seed, 12);
        List<Machine> holders = stage.cluster.ranges(Span.GROUND).stream()
                .map(stage.cluster::holders)
                .filter(all -> all.size() == 3)
                .findFirst()
                .orElseThrow();
        losePower(holders, 10_000);
        losePower(stage.cluster.running(), 1500);
        assertThat(assertOneVouchServesWithout(holders.subList(0, 1))).containsAll(holders.subList(1, 3));
    }

    @ParameterizedTest
    @CsvSource({"2, 9, 500", "4, 12, 0"})
    void theSiteIsShutDownAndOneServerStaysDead(long seed, int servers, long gapMillis) {
        start(seed, servers);
        shutDown(gapMillis);
        assertServesWithout(List.of(stage.cluster.machines.get(4)));
    }

    @ParameterizedTest
    @CsvSource({"1, 9, 3000", "3, 12, 3000", "5, 24, 3000"})
    void aSiteThatIsShutDownSlowlyNeedsOneVouchIfAServerStaysDead(long seed, int servers, long gapMillis) {
        start(seed, servers);
        shutDown(gapMillis);
        assertOneVouchServesWithout(List.of(stage.cluster.machines.get(4)));
    }

    /** These gaps are about as long as a sighting may lag. */
    @ParameterizedTest
    @CsvSource({"3, 12, 1000", "5, 24, 300", "6, 24, 700"})
    void oneThatIsShutDownFasterMayNeedIt(long seed, int servers, long gapMillis) {
        start(seed, servers);
        shutDown(gapMillis);
        Machine dead = stage.cluster.machines.get(4);
        List<Machine> mustHeal = stage.cluster.machines.stream()
                .filter(machine -> machine != dead && wasSeenToStop(machine, dead))
                .toList();
        assertThat(mustHeal).isNotEmpty();
        assertThat(assertAtMostOneVouchServesWithout(List.of(dead))).doesNotContainAnyElementsOf(mustHeal);
    }

    /**
     * By the times of the stops alone. A peer saw the server's end if it stopped at most a beat earlier. That must hold for some
     * peer in each other zone, and for most peers.
     */
    private boolean wasSeenToStop(Machine machine, Machine dead) {
        Stop own = stops.get(machine);
        List<Machine> peers = stops.keySet().stream()
                .filter(peer -> peer != dead && own.peers.contains(stops.get(peer).node))
                .toList();
        List<Machine> saw = peers.stream()
                .filter(peer -> stops.get(peer).nanos > own.nanos - SECONDS)
                .toList();
        return 2 * saw.size() > own.peers.size()
                && peers.stream()
                        .map(Machine::zone)
                        .allMatch(zone -> zone.equals(machine.zone())
                                || saw.stream().anyMatch(peer -> peer.zone().equals(zone)));
    }

    private void stop(Machine machine) {
        long node = machine.host().self().getId();
        DiskPeers peers = DiskPeers.of(
                node,
                machine.ranges().stream()
                        .map(local -> local.hint().getRange().getMembers())
                        .toList(),
                machine.host().map());
        stops.put(machine, new Stop(node, stage.world.now(), Sets.union(peers.voters(), peers.watchers())));
        machine.stop(false);
    }

    private void shutDown(long gapMillis) {
        for (Machine machine : stage.cluster.machines) {
            machine.loop().execute(() -> machine.node().handOver(() -> stop(machine)));
            stage.world.runFor(gapMillis * MILLIS);
        }
        stage.cluster.await("all to stop", 20, () -> stage.cluster.running().isEmpty());
    }

    /** The third cannot tell this from being cut off, but for their last words. */
    @ParameterizedTest
    @CsvSource({"1, 3", "2, 4"})
    void twoOfAFewAreShutDownTogetherAndOneReturns(long seed, int servers) {
        start(seed, servers);
        List<Machine> pair = stage.cluster.machines.subList(1, 3);
        pair.forEach(machine -> machine.loop().execute(() -> machine.node().handOver(() -> machine.stop(false))));
        stage.cluster.await("both to stop", 20, () -> pair.stream().noneMatch(Machine::up));
        assertServesWithout(pair.subList(0, 1));
    }

    @Test
    void oneVouchServesAllWhereThreeServersCannotTell() {
        start(1, 3);
        losePower(zone(0), 5000);
        losePower(stage.cluster.running(), 5000);
        Machine dead = zone(1).getFirst();
        stage.cluster.machines.stream().filter(machine -> machine != dead).forEach(Machine::start);
        stage.world.runFor(10 * SECONDS);
        assertThat(stage.cluster.running()).noneMatch(machine -> machine.host().confirmed());
        Vouches.giveToAll(stage.cluster);
        assertServesWithout(List.of(dead));
    }

    /** Too few of the usual recorders are left, so the reports go to all servers. */
    @Test
    void writesGoOnThoughMostOfTheSampleIsDead() {
        start(1, 48);
        List<Machine> dead = new ArrayList<>(zone(0));
        zone(1).stream()
                .sorted(Comparator.comparingLong(
                        machine -> machine.host().self().getId()))
                .limit(4)
                .forEach(dead::add);
        List<Integer> spared = IntStream.range(ITEMS, 2 * ITEMS)
                .filter(number -> hasMajority(bike(number).stored().homeKey(), dead))
                .boxed()
                .toList();
        Point place = Stream.generate(stage.town::place)
                .filter(any -> hasMajority(Stage.key(bike(spared.getFirst()), any), dead))
                .findFirst()
                .orElseThrow();
        writing = false;
        stage.world.runFor(5 * SECONDS);
        losePower(dead, 3000);
        stage.put(bike(spared.getFirst()), place);
    }

    /** Its partner reaches them, and so must take over. */
    @ParameterizedTest
    @CsvSource({"1, 9", "2, 9", "3, 9", "1, 24", "2, 24", "3, 24", "4, 24", "5, 24", "6, 24"})
    void writesGoOnThoughTheirLeaderReachesTooFewServers(long seed, int servers) {
        start(seed, servers);
        assertWritesGoOnBesideAnIsolatedLeader((_, _) -> {});
    }

    /** The silent reader cannot be dropped behind that write, so the handover must not wait for that. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void soTheyDoIfAWriteIsUnderWayWhenTheLeaderIsCutOff(long seed) {
        start(seed, 24);
        writing = false;
        stage.world.runFor(5 * SECONDS);
        assertWritesGoOnBesideAnIsolatedLeader((key, partner) -> {
            Machine leader = stage.leader(key);
            Raft ground = leader.node().groundReplicas().stream()
                    .filter(replica -> replica.span().contains(key))
                    .findAny()
                    .orElseThrow()
                    .raft();
            // The third must not receive the write, or it passes the gate.
            long range = stage.cluster.rangeOf(key).getId();
            long self = leader.host().self().getId();
            long other = partner.host().self().getId();
            stage.cluster.network.setCensor(message -> message.getPeer().getFrom() == self
                            && message.getPeer().getTo() != other
                            && message.getPeer().getRaftList().stream().anyMatch(part -> part.getRange() == range)
                    ? message.toBuilder()
                            .setPeer(message.getPeer().toBuilder().clearRaft())
                            .build()
                    : message);
            stage.client.write(List.of(Edit.put(bike(ITEMS + 1), isolatedPlace)), _ -> {});
            assertThat(stage.world.runUntil(
                            () -> ground.lastIndex() > ground.commit()
                                    && Commands.of(ground.entry(ground.lastIndex()).command)
                                            .hasSteps(),
                            SECONDS))
                    .isTrue();
        });
    }

    /** The leader cannot reach the newcomer, nor call the move off behind a write that it cannot commit. */
    @Test
    void soTheyDoIfThatPartnerIsLeavingTheRange() {
        stage = new Stage(1, 24, Map.of("range.max-items", "20"));
        stage.populate(ITEMS);
        stage.rest();
        assertWritesGoOnBesideAnIsolatedLeader((key, partner) -> {
            Machine newcomer = zone(stage.cluster.machines.indexOf(partner)).stream()
                    .filter(machine -> machine != partner)
                    .findFirst()
                    .orElseThrow();
            stage.cluster.network.setCensor(message -> message.hasSnapshot() ? Message.getDefaultInstance() : message);
            stage.cluster.order(Order.newBuilder()
                    .setRange(stage.cluster.rangeOf(key).getId())
                    .setMove(Order.Move.newBuilder()
                            .setAdd(newcomer.host().self().getId())
                            .setRemove(partner.host().self().getId())));
            stage.cluster.await("the move", 5, () -> stage.cluster.rangeOf(key).getLeaving() != 0);
        });
    }

    /** The partner must hand over before it leaves, and the old leader could only hand the lead back. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void theLeadDoesNotGoBackToThatLeaderWhenItsPartnerIsMoved(long seed) {
        start(seed, 24);
        DropScenarios.withoutPlanner(stage);
        Machine[] cutOff = new Machine[1];
        assertWritesGoOnBesideAnIsolatedLeader((key, _) -> cutOff[0] = stage.leader(key));
        Key key = Stage.key(bike(ITEMS), isolatedPlace);
        Machine partner = stage.leader(key);
        Machine newcomer = zone(stage.cluster.machines.indexOf(partner)).stream()
                .filter(machine -> machine != partner)
                .findFirst()
                .orElseThrow();
        long elections = cutOff[0].node().counters().getOrDefault("elections_won", 0L);

        stage.cluster.order(Order.newBuilder()
                .setRange(stage.cluster.rangeOf(key).getId())
                .setMove(Order.Move.newBuilder()
                        .setAdd(newcomer.host().self().getId())
                        .setRemove(partner.host().self().getId())));
        for (int i = 0; i < 50; i++) {
            stage.put(bike(ITEMS), isolatedPlace);
            stage.world.runFor(100 * MILLIS);
        }

        assertThat(cutOff[0].node().counters().getOrDefault("elections_won", 0L))
                .isEqualTo(elections);
    }

    private void assertWritesGoOnBesideAnIsolatedLeader(BiConsumer<Key, Machine> beforeTheCut) {
        writing = false;
        isolatedPlace = stage.town.place();
        Key key = Stage.key(bike(ITEMS), isolatedPlace);
        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(key));
        Machine leader = stage.leader(key);
        Machine partner = holders.stream()
                .filter(machine -> machine != leader)
                .findFirst()
                .orElseThrow();
        beforeTheCut.accept(key, partner);
        stage.cluster.network.separate(
                List.of(leader.computer),
                stage.cluster.machines.stream()
                        .filter(machine -> machine != leader && machine != partner)
                        .map(machine -> machine.computer)
                        .toList());
        stage.world.runFor(3 * SECONDS);
        long began = stage.world.now();
        stage.put(bike(ITEMS), isolatedPlace);
        assertThat(stage.world.now() - began).isLessThan(5 * SECONDS);
    }

    private boolean hasMajority(Key key, List<Machine> dead) {
        return stage.cluster.holders(stage.cluster.rangeOf(key)).stream()
                        .filter(dead::contains)
                        .count()
                < 2;
    }

    @ParameterizedTest
    @CsvSource({"1, 6", "2, 9", "3, 12", "4, 24", "5, 48"})
    void aLossOfPowerThatLeavesAZoneDeadNeedsOneVouch(long seed, int servers) {
        start(seed, servers);
        losePower(stage.cluster.machines, 0);
        assertOneVouchServesWithout(zone(1));
    }

    @ParameterizedTest
    @CsvSource({"1, 6, 0", "2, 9, 500", "3, 12, 500", "4, 12, 1600", "5, 24, 0", "6, 24, 1000"})
    void oneOfTwoServersThatDiedTogetherNeedsOneVouch(long seed, int servers, long gapMillis) {
        start(seed, servers);
        List<Machine> pair = stage.cluster.holders(stage.world.pick(stage.cluster.ranges(Span.GROUND)));
        losePower(pair.subList(0, 1), gapMillis);
        losePower(pair.subList(1, 2), 0);
        assertOneVouchServesWithout(List.of(pair.get((int) seed % 2)));
    }

    @ParameterizedTest
    @CsvSource({"1, 6", "2, 9", "3, 12", "4, 24"})
    void twoServersOfARangeDieInTurnAndOneReturns(long seed, int servers) {
        start(seed, servers);
        List<Machine> pair = stage.cluster.holders(stage.world.pick(stage.cluster.ranges(Span.GROUND)));
        losePower(pair.subList(0, 1), 3000);
        losePower(pair.subList(1, 2), 0);
        assertServesWithout(List.of(pair.get((int) seed % 2)));
    }

    @ParameterizedTest
    @CsvSource({"1, 9, 500", "2, 12, 500", "3, 12, 1700", "4, 24, 0"})
    void aServerThatDiedTogetherWithAZoneNeedsOneVouch(long seed, int servers, long gapMillis) {
        start(seed, servers);
        losePower(zone(1), gapMillis);
        losePower(zone(2).subList(0, 1), 0);
        assertOneVouchServesWithout(zone(1));
    }

    @ParameterizedTest
    @CsvSource({"1, 9, 0", "2, 12, 500", "3, 24, 0"})
    void oneOfTwoZonesThatDiedTogetherNeedsOneVouch(long seed, int servers, long gapMillis) {
        start(seed, servers);
        losePower(zone(1), gapMillis);
        losePower(zone(2), 0);
        assertOneVouchServesWithout(zone(1));
    }

    /** The moves begin at different points between two beats. */
    @ParameterizedTest
    @ValueSource(longs = {5000, 5300, 5600})
    void aServerThatDiesJustAfterARangeHasMovedToItDoesNotWaitForThatRangesDeadVoter(long deadMillis) {
        stage = new Stage(1, 12, Map.of("repair.after-ms", "600000"));
        stage.populate(ITEMS);
        stage.rest();
        Key key = Stage.key(bike(0), stage.town.place());
        List<Machine> all = stage.cluster.machines;
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        stage.placeHomes(all.subList(6, 9));
        stage.place(Key.CONTROL, all.subList(9, 12));
        stage.place(key, all.subList(0, 3));
        losePower(all.subList(0, 1), deadMillis);
        Machine target = all.get(5);
        stage.cluster.order(Order.newBuilder()
                .setRange(stage.cluster.rangeOf(key).getId())
                .setMove(Order.Move.newBuilder()
                        .setAdd(target.host().self().getId())
                        .setRemove(all.get(2).host().self().getId())));
        stage.cluster.await(
                "the move",
                10,
                () -> !stage.cluster.holders(stage.cluster.rangeOf(key)).contains(all.get(2)));
        losePower(List.of(target), 0);
        assertServesWithout(all.subList(0, 1));
    }

    /** The survivors' disks still count the emptied server, so that the dead and one more are four of seven. */
    @Test
    void aLossOfPowerJustAsADeadServerWasEmptiedNeedsOneVouch() {
        List<Machine> dead = emptyOneOfSevenAndLosePower(0, false);
        Throwable error = errorAfterAStartWithout(dead);
        KnownIssue.shows("meander vouch", () -> assertThat(error).isNull());
        Vouches.giveToAll(stage.cluster);
        assertServesWithout(dead);
    }

    /** Their disks count the emptied server and not yet its successor, so that only three of six run. */
    @Test
    void aLossOfPowerJustAsADeadServerWasEmptiedOntoASpareLeavesNoQuorum() {
        List<Machine> dead = emptyOneOfSevenAndLosePower(0, true);
        var _ = errorAfterAStartWithout(dead);
        Vouches.giveToAll(stage.cluster);
        Throwable error = errorAfterAStartWithout(dead);
        KnownIssue.shows("no more than half", () -> assertThat(error).isNull());
        // The one that returns has never had a part in that move.
        assertServesWithout(List.of(dead.getFirst(), dead.getLast()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLossOfPowerSoonAfterADeadServerWasEmptiedEndsUnaided(boolean ontoASpare) {
        assertServesWithout(emptyOneOfSevenAndLosePower(3000, ontoASpare));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItDoesIfCheckpointsAreRare(boolean ontoASpare) {
        settings.put("checkpoint.ms", "60000");
        assertServesWithout(emptyOneOfSevenAndLosePower(3000, ontoASpare));
    }

    /** Some have saved that the disk is gone, and the others learn it as they start. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aDiskThatIsStruckOffJustBeforeALossOfPowerIsNotMissed(long seed) {
        start(seed, 6);
        Machine renewed = zone(1).getFirst();
        long oldDisk = renewed.host().self().getId();
        renewed.stop(true);
        renewed.drive.image = new DiskImage();
        renewed.start();
        List<Machine> all = stage.cluster.machines;
        stage.cluster.await("the replacement", 30, () -> allList(all, oldDisk, Server.State.REPLACED));
        stage.cluster.await("the striking off", 120, () -> allList(zone(0), oldDisk, Server.State.GONE));
        losePower(zone(2), 600);
        losePower(stage.cluster.running(), 0);
        assertServesWithout(List.of(zone(1).getLast()));
    }

    private static boolean allList(List<Machine> machines, long node, Server.State state) {
        return machines.stream()
                .map(machine -> machine.host().map().server(node))
                .allMatch(server -> server != null && server.getState() == state);
    }

    private @Nullable Throwable errorAfterAStartWithout(List<Machine> dead) {
        stage.cluster.machines.stream()
                .filter(machine -> !machine.up() && !dead.contains(machine))
                .forEach(Machine::start);
        stage.world.runFor(30 * SECONDS);
        return stage.client.readNow(Question.export(List.of())).error();
    }

    /** Returns two servers that share no range, and the emptied one. A spare held nothing before. */
    private List<Machine> emptyOneOfSevenAndLosePower(long gapMillis, boolean ontoASpare) {
        stage = new Stage(1, 7, new Settings(settings), machine -> machine.setZone("a"));
        stage.populate(ITEMS);
        stage.rest();
        List<Machine> all = stage.cluster.machines;
        stage.cluster.network.setCensor(
                message -> message.getControl().hasOrders() ? Message.getDefaultInstance() : message);
        stage.place(Key.CONTROL, List.of(all.get(0), all.get(2), all.get(5)));
        // No censor stops the orders for ranges that the planner's own server leads, and this one will hold no other.
        stage.lead(Key.CONTROL, all.get(2));
        stage.placeHomes(List.of(all.get(0), all.get(1), all.get(4)));
        List<Machine> ground = List.of(all.get(0), all.get(3), all.get(4));
        if (!ontoASpare) {
            stage.place(bike(0).stored().homeKey(), ground);
        }
        stage.cluster
                .ranges(Span.GROUND)
                .forEach(range -> stage.place(Wire.span(range).start(), ground));
        Key key = Stage.key(bike(0), stage.town.place());
        stage.place(key, List.of(all.get(0), all.get(6), all.get(4)));
        stage.world.runFor(5 * SECONDS);
        stage.place(key, ground);
        stage.world.runFor(gapMillis * MILLIS);
        losePower(all, 0);
        stage.cluster.network.setCensor(message -> message);
        return all.subList(4, 7);
    }

    @ParameterizedTest
    @CsvSource({"1, 9, 4000", "2, 12, 3000", "3, 24, 3000"})
    void oneOfTwoZonesThatDiedInTurnNeedsOneVouch(long seed, int servers, long gapMillis) {
        start(seed, servers);
        losePower(zone(1), gapMillis);
        losePower(zone(2), 0);
        assertOneVouchServesWithout(zone(1));
    }
}
