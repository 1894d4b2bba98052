package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Vouches;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.World;
import dev.meander.wire.DiskState;
import dev.meander.wire.Message;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.WriteRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tries to pass an old copy off as the disk of a server that died together with its peers. At the moment of the copy, the
 * server is cut off from all but those peers. They take writes for a while and die, and the server returns on the copy.
 * No write that was saved may then be missing from an answer.
 */
class HiddenWritesScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final Key GROUND = Stage.key(bike(0), PLACE);
    private static final Question SEARCH = Question.search(new Area.Circle(PLACE, 1));
    private static final Key HOME = bike(0).stored().homeKey();

    private final List<Name> saved = new ArrayList<>();
    private Stage stage;
    private World world;
    /** The holders of the home: the one that is set back, the one that stays dead, and the third. */
    private Machine restored;

    private Machine partner;
    private Machine third;
    private boolean othersRestart;
    private final Map<String, String> settings =
            new HashMap<>(Map.of("range.max-items", "100000", "repair.after-ms", "600000"));
    private int written = 1000;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("hidden.seeds", 42));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noSavedWriteIsMissing(long seed) {
        begin(seed, List.of(5, 6, 9, 12, 12, 12, 24).get((int) seed % 7), seed % 5 != 0);
        List<Machine> dead = world.chance(0.5) ? List.of(partner) : zoneOf(partner);
        Machine groundThird = world.chance(0.6) ? third : world.pick(zoneOf(third));
        Machine groundFirst = world.chance(0.6) ? restored : world.pick(zoneOf(restored));
        stage.place(GROUND, List.of(groundFirst, world.pick(dead), groundThird));
        world.runFor(5 * SECONDS);
        if (world.chance(0.4)) {
            groundThird.stop(world.chance(0.5));
            write(world.between(3 * SECONDS, 6 * SECONDS));
        }
        write(world.between(0, SECONDS));
        long nanos = world.pick(List.of(10 * MILLIS, 300 * MILLIS, 2 * SECONDS, 4 * SECONDS, 12 * SECONDS));
        othersRestart = world.chance(0.2);
        hide(dead, world.chance(0.5), nanos);
    }

    /** They would go on once the third replica's lease has run out. */
    @Test
    void twoThatAreCutOffTogetherSaveNothing() {
        begin(1, 12, true);
        stage.place(GROUND, List.of(restored, partner, third));
        leadAll(partner);
        world.runFor(5 * SECONDS);
        hide(List.of(partner), true, 4 * SECONDS);
        assertThat(saved).isEmpty();
        Vouches.giveIfAsked(stage.cluster, restored);
        assertThat(restored.host().confirmed()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoThatHadGoneOnWithoutTheThirdAreWaitedFor(boolean othersRestart) {
        begin(1, 12, true);
        this.othersRestart = othersRestart;
        stage.place(GROUND, List.of(restored, partner, third));
        leadAll(partner);
        third.stop(true);
        write(4 * SECONDS);
        saved.clear();
        hide(List.of(partner), true, 300 * MILLIS);
        assertThat(saved).isNotEmpty();
        assertThat(stage.client.readNow(SEARCH).error())
                .hasMessageContainingAll("waits for " + partner, "meander vouch " + restored);
    }

    @Test
    void theGroundKnowsOfAWriteThatOnlyItsHomeHasForgotten() {
        begin(1, 12, true);
        List<Machine> others = List.of(otherIn(restored), partner, otherIn(third));
        stage.place(GROUND, others);
        stage.cluster.network.separate(List.of(third.computer), List.of(partner.computer, restored.computer));
        world.runFor(5 * SECONDS);
        hide(List.of(partner), false, 300 * MILLIS);
        assertThat(saved).isNotEmpty();
        assertThat(restored.host().diskState().getVerdict()).isEqualTo(DiskState.Verdict.OUTDATED);
    }

    @Test
    void theWriteMayBeKnownOnlyToGroundThatIsDead() {
        begin(1, 12, true);
        List<Machine> ground = List.of(otherIn(restored), otherIn(partner), otherIn(third));
        DropScenarios.withoutPlanner(stage);
        stage.place(GROUND, ground);
        stage.leadNothingBesideThePlanner();
        ground.getLast().stop(true);
        stage.cluster.network.separate(List.of(third.computer), List.of(partner.computer, restored.computer));
        write(4 * SECONDS);
        saved.clear();
        hide(List.of(partner, ground.get(0), ground.get(1)), true, 300 * MILLIS);
        assertThat(saved).isNotEmpty();
        assertThat(restored.host().confirmed()).isFalse();
    }

    @Test
    void twoThatOutlastTheOthersPowerSaveNothing() {
        begin(1, 12, true);
        stage.place(GROUND, List.of(restored, partner, third));
        leadAll(partner);
        world.runFor(5 * SECONDS);
        stage.cluster.machines.stream()
                .filter(machine -> machine != restored && machine != partner)
                .forEach(machine -> machine.stop(true));
        hide(List.of(partner), true, 5 * SECONDS);
        assertThat(saved).isEmpty();
    }

    /** They record each other's reports. */
    @Test
    void aQuorumThatIsCutOffIsWaitedFor() {
        begin(1, 6, true);
        stage.place(GROUND, List.of(restored, partner, third));
        leadAll(partner);
        world.runFor(5 * SECONDS);
        hide(List.of(partner, otherIn(partner), otherIn(restored)), true, 5 * SECONDS);
        assertThat(saved).isNotEmpty();
        assertThat(restored.host().confirmed()).isFalse();
    }

    /** The other peers run on, so this is no loss of power of the site. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aThirdThatStoppedWithTheTwoMayLackTheWriteToo(boolean setBack) {
        beginOnOneSetOfServers(12);
        long syncNanos = third.drive.syncNanos;
        third.drive.syncNanos = setBack ? syncNanos : 900 * MILLIS;
        Runnable heal = cutOff(List.of(restored, partner, third));
        DiskImage copy = restored.drive.image.copy();
        DiskImage copyOfThird = third.drive.image.copy();
        write(300 * MILLIS);
        third.stop(true);
        third.drive.syncNanos = syncNanos;
        if (setBack) {
            third.restore(copyOfThird);
        }
        assertWaitsOn(copy, heal);
    }

    /** A zone has lost power long before the rest, so no majority of the peers saw the server to its end. */
    @Test
    void aPairThatOutlastsAGradualLossOfPowerIsWaitedFor() {
        beginOnOneSetOfServers(12);
        zoneOf(third).forEach(machine -> machine.stop(true));
        write(8 * SECONDS);
        stage.cluster.running().stream()
                .filter(machine -> machine != restored && machine != partner)
                .forEach(machine -> machine.stop(true));
        write(3 * SECONDS);
        DiskImage copy = restored.drive.image.copy();
        saved.clear();
        write(SECONDS);
        assertWaitsOn(copy, () -> {});
    }

    /** It makes their quorum, and loses power as soon as it has acknowledged their report, or much later. */
    @ParameterizedTest
    @ValueSource(longs = {0, 4})
    void theOnlyRecorderKeepsAReportThroughItsLossOfPower(long seconds) {
        beginOnOneSetOfServers(5);
        Machine recorder = outsider();
        Runnable heal = cutOff(List.of(restored, partner, recorder));
        world.runFor(8 * SECONDS);
        for (int tries = 0; saved.isEmpty() && tries < 200; tries++) {
            write(20 * MILLIS);
        }
        write(seconds * SECONDS);
        recorder.stop(true);
        DiskImage copy = restored.drive.image.copy();
        saved.clear();
        write(3 * SECONDS);
        assertWaitsOn(copy, heal);
    }

    /** Both disks go back to the moment of the cut, so the recorder has forgotten the report, and nobody can prove it old. */
    @Test
    void theOnlyRecorderMayBeAnOldCopyToo() {
        beginOnOneSetOfServers(5);
        Machine recorder = outsider();
        Runnable heal = cutOff(List.of(restored, partner, recorder));
        DiskImage copy = restored.drive.image.copy();
        DiskImage copyOfRecorder = recorder.drive.image.copy();
        write(5 * SECONDS);
        List<String> owed = saved.stream().map(Name::id).toList();
        assertThat(owed).isNotEmpty();
        recorder.stop(true);
        recorder.restore(copyOfRecorder);
        setBack(copy, heal);
        List.of(restored, recorder).forEach(Machine::start);
        world.runFor(20 * SECONDS);

        assertNoAnswerLacks(owed);
    }

    /**
     * The simulator cannot copy a process. So the recorder hears nothing after the cut, as its copy did not, and the network
     * sends the acknowledgements of the run that is undone.
     */
    @Test
    void theOnlyRecorderMayBeRestoredWithItsMemory() {
        beginOnOneSetOfServers(5);
        Machine recorder = outsider();
        long id = recorder.host().self().getId();
        Runnable heal = cutOff(List.of(restored, partner, recorder));
        DiskImage copy = restored.drive.image.copy();
        Map<Long, Long> heard = new HashMap<>();
        stage.cluster.network.setCensor(message -> {
            PeerBatch batch = message.getPeer();
            if (batch.getTo() == id && batch.hasPairReport()) {
                heard.put(
                        batch.getFrom(),
                        batch.getPairReport().getBoot() + batch.getPairReport().getSerial());
            } else if (batch.getFrom() == id) {
                return message.toBuilder()
                        .setPeer(batch.toBuilder().setPairReportHeard(heard.getOrDefault(batch.getTo(), 0L)))
                        .build();
            }
            return batch.getTo() == id ? Message.getDefaultInstance() : message;
        });
        write(5 * SECONDS);
        List<String> owed = saved.stream().map(Name::id).toList();
        assertThat(owed).isNotEmpty();
        setBack(copy, heal);
        censor(_ -> false);
        restored.start();
        world.runFor(20 * SECONDS);

        assertNoAnswerLacks(owed);
    }

    /** Servers of one zone share no range, so most of these recorders have never sighted each other. */
    @ParameterizedTest
    @CsvSource({"6, false", "12, false", "12, true", "24, false", "24, true"})
    void aWholeZoneOfRecordersMayBeOldCopies(int servers, boolean restRestart) {
        beginOnOneSetOfServers(servers);
        Runnable heal = cutOff(zoneOf(third));
        Map<Machine, DiskImage> copies = Maps.toMap(zoneOf(restored), machine -> machine.drive.image.copy());
        write(5 * SECONDS);
        List<String> owed = saved.stream().map(Name::id).toList();
        assertThat(owed).isNotEmpty();
        Stream.concat(zoneOf(restored).stream(), zoneOf(partner).stream()).forEach(machine -> machine.stop(true));
        copies.forEach(Machine::restore);
        stage.cluster.network.resetLinks(1);
        heal.run();
        if (restRestart) {
            zoneOf(third).forEach(machine -> machine.stop(true));
            zoneOf(third).forEach(Machine::start);
        }
        copies.keySet().forEach(Machine::start);
        world.runFor(20 * SECONDS);

        assertNoAnswerLacks(owed);
        assertThat(restored.host().confirmed()).isFalse();
    }

    /**
     * The third's zone has missed the server for long, and the copies know that it had parted from the partner. Either its own zone
     * returns on those, or two zones do without any server that saw it to its end.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartingThatOnlyOldCopiesKnowOfConfirmsNothing(boolean twoZones) {
        beginOnOneSetOfServers(24);
        censor(message -> message.getControl().hasOrders());
        Runnable heal = cutOff(zoneOf(third));
        write(20 * SECONDS);
        Set<Computer> peers = new HashSet<>();
        stage.cluster.network.tap((from, to, message) -> {
            if (from == restored.computer && message.getPeer().hasParted()) {
                peers.add(to);
            }
        });
        Runnable rejoin = cutOff(zoneOf(partner));
        world.runFor(8 * SECONDS);
        List<Machine> both = Stream.concat(zoneOf(restored).stream(), zoneOf(partner).stream())
                .toList();
        Map<Machine, DiskImage> copies = Maps.toMap(
                twoZones
                        ? both.stream()
                                .filter(machine -> !peers.contains(machine.computer))
                                .toList()
                        : zoneOf(restored),
                machine -> machine.drive.image.copy());
        rejoin.run();
        saved.clear();
        write(10 * SECONDS);
        List<String> owed = saved.stream().map(Name::id).toList();
        assertThat(owed).isNotEmpty();
        both.forEach(machine -> machine.stop(true));
        copies.forEach(Machine::restore);
        stage.cluster.network.resetLinks(1);
        heal.run();
        copies.keySet().forEach(Machine::start);
        world.runFor(20 * SECONDS);

        assertNoAnswerLacks(owed);
    }

    /** To the third's zone, the copies look as if they had lost power with it. */
    @ParameterizedTest
    @ValueSource(ints = {6, 9, 12, 24})
    void aZoneThatWasCopiedAsAnotherLostPowerWaits(int servers) {
        beginOnOneSetOfServers(servers);
        zoneOf(third).forEach(machine -> machine.stop(true));
        assertNoLossOn(copiesOf(zoneOf(restored)), () -> {});
    }

    /** The third's zone runs throughout, and to it the two others have died in turn. */
    @ParameterizedTest
    @ValueSource(ints = {6, 12})
    void soDoesOneThatWasCopiedAsAnotherWasCutOff(int servers) {
        beginOnOneSetOfServers(servers);
        Runnable rejoin = cutOff(zoneOf(partner));
        world.runFor(5 * SECONDS);
        Runnable heal = cutOff(zoneOf(third));
        rejoin.run();
        assertNoLossOn(copiesOf(zoneOf(restored)), heal);
    }

    /** That looks like zones that lost power one after another, and of which only the partner stays dead. */
    @ParameterizedTest
    @CsvSource({"6, 0", "6, 5", "9, 0", "9, 5", "12, 0", "12, 5"})
    void oldCopiesInTwoZonesDoNotConfirmEachOther(int servers, long secondsApart) {
        beginOnOneSetOfServers(servers);
        zoneOf(third).forEach(machine -> machine.stop(true));
        world.runFor(10 * SECONDS);
        Runnable rejoin = cutOff(zoneOf(partner));
        Map<Machine, DiskImage> copies = copiesOf(zoneOf(partner));
        copies.remove(partner);
        world.runFor(secondsApart * SECONDS);
        copies.putAll(copiesOf(zoneOf(restored)));
        rejoin.run();
        assertNoLossOn(copies, () -> {});
    }

    /** Most of the peers lost power well before the copy was made. */
    @ParameterizedTest
    @CsvSource({"checkpoint.ms, 30000, 1400", "raft.tick-ms, 1000, 14000"})
    void noSettingMakesAnOldSightingCurrent(String setting, String value, String leaseMillis) {
        settings.putAll(Map.of(setting, value, "lease.ms", leaseMillis));
        begin(1, 4, true);
        third = stage.cluster.machines.get(0);
        restored = stage.cluster.machines.get(1);
        partner = stage.cluster.machines.get(2);
        world.runFor(35 * SECONDS);
        zoneOf(third).forEach(machine -> machine.stop(true));
        world.runFor(6 * SECONDS);
        Map<Machine, DiskImage> copies = copiesOf(List.of(restored));
        world.runFor(30 * SECONDS);
        assertNoLossOn(copies, () -> {});
    }

    /** Three servers join after the copy, make a quorum with the pair, and give up their replicas again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPairWhoseRecordersHaveComeAndGoneIsWaitedFor(boolean allSawItStop) {
        beginOnOneSetOfServers(6);
        censor(message -> message.getControl().hasOrders());
        List<Machine> rest =
                Stream.of(restored, partner, third).map(this::otherIn).toList();
        Key otherGround = Stage.key(bike(0), new Point(-33.9, 151.2));
        stage.place(Key.CONTROL, rest);
        stage.split(Comparators.max(GROUND, otherGround));
        stage.place(otherGround, rest);
        List<Machine> early = allSawItStop ? List.of() : zoneOf(third);
        early.forEach(machine -> machine.stop(true));
        world.runFor(6 * SECONDS);
        restored.stop(false);
        DiskImage copy = restored.drive.image.copy();
        world.runFor(6 * SECONDS);
        early.forEach(Machine::start);
        stage.cluster.startServers(3);
        world.runFor(10 * SECONDS);
        List<Machine> newcomers = stage.cluster.machines.subList(6, 9);
        stage.place(otherGround, newcomers);
        world.runFor(10 * SECONDS);

        List<Machine> others = Stream.concat(rest.stream(), Stream.of(third)).toList();
        others.forEach(machine -> machine.stop(true));
        restored.start();
        Vouches.giveIfAsked(stage.cluster, restored);
        write(10 * SECONDS);
        assertThat(saved).isNotEmpty();
        setBack(copy, () -> others.forEach(Machine::start));
        others.forEach(machine -> Vouches.giveIfAsked(stage.cluster, machine));
        stage.place(otherGround, rest);
        world.runFor(10 * SECONDS);
        newcomers.forEach(machine -> machine.stop(true));
        restored.start();
        world.runFor(20 * SECONDS);

        assertThat(restored.host().confirmed()).isFalse();
    }

    private static Map<Machine, DiskImage> copiesOf(List<Machine> machines) {
        return new LinkedHashMap<>(Maps.toMap(machines, machine -> machine.drive.image.copy()));
    }

    /** Two zones save writes and die. The third's zone returns, and so do the servers that have copies, on those. */
    private void assertNoLossOn(Map<Machine, DiskImage> copies, Runnable heal) {
        write(10 * SECONDS);
        List<String> owed = saved.stream().map(Name::id).toList();
        assertThat(owed).isNotEmpty();
        Stream.concat(zoneOf(restored).stream(), zoneOf(partner).stream()).forEach(machine -> machine.stop(true));
        copies.forEach(Machine::restore);
        stage.cluster.network.resetLinks(1);
        heal.run();
        zoneOf(third).stream().filter(machine -> !machine.up()).forEach(Machine::start);
        copies.keySet().forEach(Machine::start);
        world.runFor(40 * SECONDS);

        assertNoAnswerLacks(owed);
        assertThat(restored.host().confirmed()).isFalse();
    }

    private void assertNoAnswerLacks(List<String> owed) {
        Result search = stage.client.readNow(SEARCH);
        if (search.error() == null) {
            assertThat(idsIn(search)).containsAll(owed);
        }
    }

    /** Four holders report no pairs. The fifth is on the copy's list, and gets its first replica after the two have died. */
    @Test
    void aDiskFromBeforeTheClusterGrewPastFourIsWaitedFor() {
        begin(1, 4, true);
        List<Machine> all = stage.cluster.machines;
        restored = all.get(0);
        partner = all.get(1);
        third = all.get(2);
        stage.place(HOME, List.of(restored, partner, third));
        stage.place(GROUND, List.of(restored, partner, third));
        stage.place(Key.CONTROL, all.subList(1, 4));
        leadAll(partner);
        censor(message -> message.getControl().hasOrders());
        stage.cluster.startServers(1);
        world.runFor(5 * SECONDS);
        Runnable heal = cutOff(List.of(restored, partner));
        DiskImage copy = restored.drive.image.copy();
        write(4 * SECONDS);
        assertWaitsOn(copy, () -> {
            heal.run();
            censor(_ -> false);
            world.runFor(5 * SECONDS);
            stage.place(Key.CONTROL, all.subList(2, 5));
        });
    }

    /** The partner still counts four holders, so it reports no pair. */
    @Test
    void aDiskWhosePartnerHadNotHeardOfTheFifthHolderIsWaitedFor() {
        begin(1, 4, true);
        censor(message -> message.getControl().hasOrders());
        List<Machine> all = stage.cluster.machines;
        partner = all.get(0);
        restored = all.get(1);
        third = all.get(2);
        stage.place(HOME, List.of(restored, partner, third));
        stage.place(GROUND, List.of(restored, partner, third));
        stage.place(Key.CONTROL, all.subList(1, 4));
        leadAll(partner);
        stage.cluster.startServers(1);
        world.runFor(5 * SECONDS);
        // It is left with one peer, which tells it nothing of other ranges.
        Runnable reconnect = stage.cluster.network.separate(
                List.of(partner.computer),
                all.subList(2, 5).stream().map(machine -> machine.computer).toList());
        Set<Long> calls = new HashSet<>();
        stage.cluster.network.tap((from, _, message) -> {
            if (from.equals(partner.computer) && message.hasMap()) {
                calls.add(message.getCall());
            }
        });
        censor(message -> message.getControl().hasOrders()
                || message.getFailure().getHintsCount() > 0
                || message.hasControlReply()
                || (message.hasMapReply() && calls.contains(message.getCall())));
        stage.place(Key.CONTROL, all.subList(2, 5));
        world.runFor(5 * SECONDS);
        Runnable heal = cutOff(List.of(restored, partner));
        DiskImage copy = restored.drive.image.copy();
        write(4 * SECONDS);
        assertWaitsOn(copy, () -> {
            heal.run();
            reconnect.run();
            censor(_ -> false);
        });
    }

    /** The three that recorded the pair no longer hold anything, so they are not missed among the holders. */
    @Test
    void aPairWhoseRecordersHaveAllBeenRepairedAroundIsWaitedFor() {
        begin(1, 9, true);
        censor(message -> message.getControl().hasOrders());
        List<Machine> own = List.of(restored, partner, third);
        List<Machine> recorders = own.stream().map(this::otherIn).toList();
        List<Machine> rest = own.stream()
                .map(one -> zoneOf(one).stream()
                        .filter(machine -> machine != one && !recorders.contains(machine))
                        .findAny()
                        .orElseThrow())
                .toList();
        Key otherGround = Stage.key(bike(0), new Point(-33.9, 151.2));
        // A planner on a server that leads ground would merge the two parts again.
        stage.place(Key.CONTROL, rest);
        stage.place(GROUND, own);
        stage.split(Comparators.max(GROUND, otherGround));
        stage.placeHomes(own);
        stage.place(otherGround, recorders);
        leadAll(partner);
        world.runFor(5 * SECONDS);
        Runnable heal = cutOff(
                Stream.concat(recorders.stream(), Stream.of(restored, partner)).toList());
        DiskImage copy = restored.drive.image.copy();
        write(4 * SECONDS);
        assertThat(saved).isNotEmpty();
        setBack(copy, heal);
        List<Machine> holders = new ArrayList<>(recorders);
        for (int zone = 0; zone < 3; zone++) {
            holders.set(zone, rest.get(zone)).stop(true);
            stage.place(otherGround, holders);
            world.runFor(10 * SECONDS);
        }
        restored.start();
        world.runFor(20 * SECONDS);
        assertThat(restored.host().confirmed()).isFalse();
    }

    /** The two answer queries for some seconds after the cut. The client reaches only one of them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatWasSeenButNotAcknowledgedStays(boolean askLeader) {
        beginOnOneSetOfServers(12);
        keepHomeLedByPartner();
        Runnable heal = cutOff(List.of(restored, partner));
        DiskImage copy = restored.drive.image.copy();
        write(300 * MILLIS);
        Runnable reconnect = stage.cluster.network.separate(
                List.of(stage.client.computer), List.of(third.computer, (askLeader ? restored : partner).computer));
        Result before = stage.client.readNow(SEARCH);
        reconnect.run();
        assertThat(before.error()).isNull();
        assertThat(saved).isEmpty();
        setBack(copy, heal);
        world.runFor(10 * SECONDS);
        restored.start();
        Vouches.giveIfAsked(stage.cluster, restored);
        world.runFor(20 * SECONDS);
        Result after = stage.client.readNow(SEARCH);
        assertThat(after.error()).isNull();
        assertThat(idsIn(after)).containsAll(idsIn(before));
    }

    /** A home says that an item is gone without asking the ground. The third may be cut off too, and not sync in time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeleteThatAGetHasShownStays(boolean withThird) {
        begin(1, 12, true);
        stage.place(GROUND, List.of(otherIn(restored), otherIn(partner), otherIn(third)));
        world.runFor(5 * SECONDS);
        keepHomeLedByPartner();
        third.drive.syncNanos *= withThird ? 4000 : 1;
        Runnable heal = cutOff(withThird ? List.of(restored, partner, third) : List.of(restored, partner));
        DiskImage copy = restored.drive.image.copy();
        stage.client.write(List.of(new Edit(bike(0), null, 0, Change.Condition.NONE)), _ -> {});
        world.runFor(100 * MILLIS);
        Result before = stage.client.readNow(Question.get(bike(0)));
        if (withThird) {
            third.stop(true);
            third.drive.syncNanos /= 4000;
        }
        setBack(copy, heal);
        world.runFor(10 * SECONDS);
        Stream.of(restored, third).filter(machine -> !machine.up()).forEach(Machine::start);
        if (!withThird) {
            Vouches.giveIfAsked(stage.cluster, restored);
        }
        world.runFor(20 * SECONDS);
        Result after = stage.client.readNow(Question.get(bike(0)));
        assertThat(before.error() == null
                        && before.hits().isEmpty()
                        && !after.hits().isEmpty())
                .as("gone, and then back")
                .isFalse();
    }

    /**
     * The partner loses power before it has saved its last sighting. Its reports after that name no pair. They may reach only a
     * recorder that never heard of the pair.
     */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aShownDeleteStaysThoughThePartnerHasRunAgainMeanwhile(boolean partnerLeads, boolean oneRecorder) {
        begin(1, 12, true);
        stage.place(GROUND, List.of(otherIn(restored), otherIn(partner), otherIn(third)));
        keepHomeLedByPartner();
        Machine leader = partnerLeads ? partner : restored;
        stage.lead(HOME, leader);
        Machine recorder = otherIn(third);
        Runnable mendLink = stage.cluster.network.separate(
                List.of(leader.computer), oneRecorder ? List.of(recorder.computer) : List.of());
        third.stop(true);
        write(4 * SECONDS);
        assertThat(stage.client.readNow(Question.get(bike(written))).hits()).hasSize(1);
        stage.client.write(List.of(new Edit(bike(written), null, 0, Change.Condition.NONE)), _ -> {});
        world.runFor(200 * MILLIS);
        assertThat(isShownGone(bike(written)))
                .as("an answer that makes the pair")
                .isTrue();
        Runnable heal = cutOff(List.of(restored, partner));
        DiskImage copy = restored.drive.image.copy();
        stage.client.write(List.of(new Edit(bike(0), null, 0, Change.Condition.NONE)), _ -> {});
        world.runFor(10 * MILLIS);
        assertThat(isShownGone(bike(0))).isTrue();
        setBack(copy, heal);
        mendLink.run();
        world.runFor(10 * SECONDS);
        Runnable reconnect = cutOff(oneRecorder ? List.of(partner, recorder) : List.of());
        partner.start();
        Vouches.giveIfAsked(stage.cluster, partner);
        world.runFor(2 * SECONDS);
        partner.stop(true);
        stage.cluster.network.resetLinks(1);
        reconnect.run();

        List.of(restored, third).forEach(Machine::start);
        world.runFor(20 * SECONDS);

        assertThat(stage.client.readNow(Question.get(bike(0))).hits())
                .as("the item that was gone")
                .isEmpty();
        assertThat(restored.host().confirmed()).isFalse();
    }

    /** The pair outlasts the others' power, so only the count that the partner has saved tells of its last writes. */
    @Test
    void aRestartedPartnersSavedCountProvesTheCopyOld() {
        beginOnOneSetOfServers(12);
        third.stop(true);
        write(8 * SECONDS);
        List<Machine> others = stage.cluster.running().stream()
                .filter(machine -> machine != restored && machine != partner)
                .toList();
        others.forEach(machine -> machine.stop(true));
        DiskImage copy = restored.drive.image.copy();
        saved.clear();
        write(SECONDS);
        List<String> owed = saved.stream().map(Name::id).toList();
        assertThat(owed).isNotEmpty();
        setBack(copy, () -> {});
        stage.cluster.await("the last calls", 60, () -> stage.client.running() == 0);
        others.forEach(Machine::start);
        partner.start();
        stage.cluster.await("the partner", 20, () -> partner.host().confirmed());
        world.runFor(2 * SECONDS);
        partner.stop(true);
        restored.start();
        world.runFor(10 * SECONDS);
        third.start();
        world.runFor(20 * SECONDS);

        assertNoAnswerLacks(owed);
        assertThat(restored.host().diskState().getVerdict()).isEqualTo(DiskState.Verdict.OUTDATED);
    }

    private boolean isShownGone(Name name) {
        List<Result> results = new ArrayList<>();
        stage.client.read(Question.get(name), new Pace(0, 0), results::add);
        while (results.isEmpty()) {
            world.runFor(MILLIS);
        }
        return results.getFirst().error() == null && results.getFirst().hits().isEmpty();
    }

    private static List<String> idsIn(Result result) {
        return result.hits().stream().map(hit -> hit.item().id()).toList();
    }

    /** A write waits for the one before it of the same item, and so for that one's report. */
    @Test
    void noConflictRestsOnAWriteThatIsNotAcknowledged() {
        beginOnOneSetOfServers(12);
        cutOff(List.of(restored, partner));
        write(20 * MILLIS);
        world.runFor(100 * MILLIS);
        Edit again = new Edit(bike(written), PLACE, 0, Change.Condition.ABSENT);
        assertThat(stage.client.writeNow(again).error())
                .extracting(MeanderException::code)
                .isNotEqualTo(ErrorCode.CONFLICT);
        assertThat(saved).isEmpty();
    }

    /** Only the two have its receipt. The network delivers the request again once its condition holds. */
    @Test
    void aWriteThatWasRefusedForAConflictNeverTakesEffect() {
        beginOnOneSetOfServers(12);
        keepHomeLedByPartner();
        List<WriteRequest> sent = new ArrayList<>();
        Runnable untap = stage.cluster.network.tap((_, _, message) -> {
            if (message.hasWrite()) {
                sent.add(message.getWrite());
            }
        });
        List<Machine> others = stage.cluster.machines.stream()
                .filter(machine -> machine != restored && machine != partner)
                .toList();
        others.forEach(machine -> machine.stop(true));
        DiskImage copy = restored.drive.image.copy();
        MeanderException error = stage.client
                .writeNow(new Edit(bike(0), PLACE, 0, Change.Condition.ABSENT))
                .error();
        untap.run();
        setBack(copy, () -> others.forEach(Machine::start));
        restored.start();
        world.runFor(8 * SECONDS);
        SimClient other = stage.cluster.addClient(options -> options);
        Edit delete = new Edit(bike(0), null, 0, Change.Condition.NONE);
        assertThat(other.writeNow(delete).error()).isNull();
        stage.cluster.network.setCensor(message -> message.hasWrite()
                ? message.toBuilder().setWrite(sent.getFirst()).build()
                : message);
        var _ = other.writeNow(delete);

        assertThat(error)
                .extracting(MeanderException::code)
                .isIn(isShownGone(bike(0)) ? ErrorCode.CONFLICT : ErrorCode.OUTCOME_UNKNOWN, ErrorCode.OUTCOME_UNKNOWN);
    }

    private void censor(Predicate<Message> lost) {
        stage.cluster.network.setCensor(message -> lost.test(message) ? Message.getDefaultInstance() : message);
    }

    private void beginOnOneSetOfServers(int servers) {
        begin(1, servers, true);
        stage.place(GROUND, List.of(restored, partner, third));
        leadAll(partner);
        world.runFor(5 * SECONDS);
    }

    /** The two lose power, and one of them gets the copy. */
    private void setBack(DiskImage copy, Runnable heal) {
        List.of(restored, partner).forEach(machine -> machine.stop(true));
        restored.restore(copy);
        stage.cluster.network.resetLinks(1);
        heal.run();
        world.runFor(5 * SECONDS);
    }

    /** All but the partner return. */
    private void assertWaitsOn(DiskImage copy, Runnable heal) {
        assertThat(saved).isNotEmpty();
        setBack(copy, heal);
        stage.cluster.machines.stream()
                .filter(machine -> !machine.up() && machine != partner)
                .forEach(Machine::start);
        world.runFor(20 * SECONDS);
        assertThat(restored.host().confirmed()).isFalse();
    }

    private Runnable cutOff(List<Machine> inside) {
        return stage.cluster.network.separate(
                inside.stream().map(machine -> machine.computer).toList(),
                stage.cluster.machines.stream()
                        .filter(machine -> !inside.contains(machine))
                        .map(machine -> machine.computer)
                        .toList());
    }

    private void begin(long seed, int servers, boolean followersRead) {
        settings.put("reads.followers", followersRead ? "1" : "0");
        stage = new Stage(seed, servers, settings);
        world = stage.world;
        stage.put(bike(0), PLACE);
        stage.rest();
        List<Machine> holders = new ArrayList<>(stage.cluster.holders(stage.cluster.rangeOf(HOME)));
        Collections.shuffle(holders, world.random());
        restored = holders.get(0);
        partner = holders.get(1);
        third = holders.get(2);
    }

    /** The planner would hand it back, and the writes after a cut would then wait for an election. */
    private void keepHomeLedByPartner() {
        censor(message -> message.getControl().hasOrders());
        if (stage.leader(Key.CONTROL) == partner) {
            // Its orders to itself do not cross the network.
            stage.lead(
                    Key.CONTROL,
                    stage.cluster.holders(stage.cluster.rangeOf(Key.CONTROL)).stream()
                            .filter(machine -> machine != partner && machine != restored)
                            .findFirst()
                            .orElseThrow());
        }
        stage.lead(HOME, partner);
        stage.put(bike(0), PLACE);
        assertThat(stage.leader(HOME)).isSameAs(partner);
    }

    private void leadAll(Machine leader) {
        stage.lead(GROUND, leader);
        stage.lead(HOME, leader);
    }

    private List<Machine> zoneOf(Machine one) {
        return stage.cluster.machines.stream()
                .filter(machine -> machine.zone().equals(one.zone()))
                .toList();
    }

    private Machine outsider() {
        return stage.cluster.machines.stream()
                .filter(machine -> !List.of(restored, partner, third).contains(machine))
                .findFirst()
                .orElseThrow();
    }

    private Machine otherIn(Machine one) {
        return zoneOf(one).stream().filter(machine -> machine != one).findAny().orElseThrow();
    }

    /** New items of the one home, at the one place. */
    private void write(long nanos) {
        Span home = Wire.span(stage.cluster.rangeOf(HOME));
        for (long end = world.now() + nanos; world.now() < end; world.runFor(Math.min(nanos / 2, 50 * MILLIS))) {
            written = IntStream.iterate(written + 1, number -> number + 1)
                    .filter(number -> home.contains(bike(number).stored().homeKey()))
                    .findFirst()
                    .orElseThrow();
            Name name = bike(written);
            stage.client.write(List.of(Edit.put(name, PLACE)), outcomes -> {
                if (outcomes.getFirst().saved()) {
                    saved.add(name);
                }
            });
        }
    }

    private void hide(List<Machine> dead, boolean deadCutOffToo, long nanos) {
        List<Machine> inside = new ArrayList<>(dead);
        inside.add(restored);
        List<Computer> outside = stage.cluster.machines.stream()
                .filter(machine -> !inside.contains(machine))
                .map(machine -> machine.computer)
                .toList();
        List<Machine> cutOff = deadCutOffToo ? inside : List.of(restored);
        Runnable heal = stage.cluster.network.separate(
                cutOff.stream().map(machine -> machine.computer).toList(), outside);
        DiskImage copy = restored.drive.image.copy();
        write(nanos);
        inside.forEach(machine -> machine.stop(true));
        restored.restore(copy);
        // The client must not repeat what was lost.
        List<Name> owed = List.copyOf(saved);
        stage.cluster.network.resetLinks(1);
        heal.run();
        world.runFor(othersRestart ? 6 * SECONDS : world.between(0, 6 * SECONDS));
        if (othersRestart) {
            stage.cluster.running().forEach(machine -> machine.stop(true));
        }
        stage.cluster.machines.stream()
                .filter(machine -> !machine.up() && !dead.contains(machine))
                .forEach(Machine::start);
        world.runFor(15 * SECONDS);
        saved.retainAll(owed);

        Result search = stage.client.readNow(SEARCH);
        if (search.error() == null) {
            assertThat(search.hits())
                    .extracting(hit -> hit.item().id())
                    .containsAll(owed.stream().map(Name::id).toList());
        }
        for (Name name : owed.subList(Math.max(0, owed.size() - 3), owed.size())) {
            Result get = stage.client.readNow(Question.get(name));
            assertThat(get.error() != null || get.hits().size() == 1)
                    .as("an error, or %s", name)
                    .isTrue();
        }
    }
}
