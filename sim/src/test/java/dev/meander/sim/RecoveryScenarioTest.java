package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.meander.client.ClientOptions;
import dev.meander.client.Hit;
import dev.meander.client.Outcome;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Setting;
import dev.meander.server.config.Settings;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.History;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.World;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.OrderBatch;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lost majorities, and the way back. These runs may lose acknowledged writes, so their items stay out of the cluster's
 * history, and each test says exactly what must be left.
 */
class RecoveryScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final Key BORDER = new Key(Math.max(PARIS.cell(), SYDNEY.cell()), 0);
    private static final Question EVERYTHING = Question.search(new Area.Circle(PARIS, 21_000_000));

    private final Stage stage = new Stage(1, 3, Map.of("snapshot.chunk-bytes", "64"));
    private final World world = stage.world;
    private final SimCluster cluster = stage.cluster;
    private final Operator operator = new Operator(cluster);
    private final SimClient client = client("owner");
    private final Machine n1 = cluster.machines.get(0);
    private final Machine n2 = cluster.machines.get(1);
    private final Machine n3 = cluster.machines.get(2);
    /** Where each item was last put. */
    private final Map<Name, Point> written = new HashMap<>();

    @Test
    void aSoundClusterIsLeftAlone() {
        put(0, 40, PARIS);
        n3.stop(false);
        assertThat(operator.look().needsRecovery()).isFalse();
        Findings findings = operator.recover();
        assertThat(findings.needsRecovery()).isFalse();
        assertThat(findings.givenUp()).isEmpty();
        n3.start();
        finishWith(written);
        assertThat(n3.drive.setAside).isEmpty();
    }

    @Test
    void oneSurvivorBringsBackGroundHomesAndTheControlRange() {
        put(0, 40, PARIS);
        replaceDisks(n1, n2);

        Findings look = operator.look();
        assertThat(look.lost()).extracting(Findings.LostRange::kind).contains(RangeKind.values());
        assertThat(look.lost()).allSatisfy(range -> {
            assertThat(range.missing()).containsExactly("n1", "n2");
            assertThat(range.copies()).extracting(Findings.Remnant::server).containsExactly("n3");
        });
        assertThat(look.givenUp()).containsExactly("n1", "n2");
        assertThat(client.readNow(EVERYTHING).error()).isNotNull();

        assertThat(operator.recover().gone().count()).isZero();
        assertThat(operator.look().needsRecovery()).isFalse();
        finishWith(written);
    }

    @Test
    void aLookChangesNothingSoTheMissingCanStillComeBack() {
        put(0, 40, PARIS);
        List<RangeDescriptor> ranges = cluster.ranges(Span.ALL);
        n1.stop(true);
        n2.stop(true);
        assertThat(operator.look().lost()).hasSameSizeAs(ranges);
        assertThatThrownBy(() -> operator.begin(true).await()).hasMessageContaining("only one server answers");
        n1.start();
        n2.start();
        finishWith(written);
        assertThat(cluster.machines).allMatch(machine -> machine.drive.setAside.isEmpty());
    }

    @Test
    void twoServersAreEnoughToServeAgain() {
        put(0, 40, PARIS);
        n1.stop(true);
        replaceDisks(n2);
        operator.recover();
        put(30, 50, SYDNEY);
        assertHolds(written);
        n1.start();
        finishWith(written);
        assertThat(n1.drive.setAside).hasSize(1);
    }

    @Test
    void aServerThatOnlyTheOperatorCannotReachIsNotGivenUp() {
        cluster.startServers(3);
        stage.rest();
        put(0, 10, PARIS);
        List<Machine> holders = holdersAt(PARIS);
        Runnable heal = cluster.network.separate(List.of(operator.computer), computers(holders));
        assertThatThrownBy(() -> operator.begin(true).await()).hasMessageContaining("but not this machine");
        heal.run();
        finishWith(written);
        assertThat(cluster.machines).allMatch(machine -> machine.drive.setAside.isEmpty());
    }

    @Test
    void theBestCopyMayBeInASetAsideFolder() {
        put(0, 20, PARIS);
        n3.stop(false);
        put(10, 40, SYDNEY);
        delete(0, 5);
        // No checkpoint has the last writes, so they must be taken from the folder's log.
        n1.stop(true);
        n1.drive.setAside();
        n1.start();
        replaceDisks(n2);
        n3.start();

        Findings findings = operator.recover();
        assertThat(findings.lost().getFirst().copies())
                .extracting(copy -> copy.server() + "/" + copy.folder())
                .containsExactly("n1/set-aside-1", "n3/");
        finishWith(written);
    }

    @Test
    void everyDiskMayHaveBeenSetAside() {
        put(0, 40, PARIS);
        restartAll(machine -> machine.drive.setAside());
        operator.recover();
        finishWith(written);
    }

    @Test
    void aMergeThatNoCheckpointHoldsIsReplayed() {
        restartAll(machine -> machine.configure(new Settings(Map.of("checkpoint.ms", "60000"))));
        stage.rest();
        put(0, 20, PARIS);
        put(20, 40, SYDNEY);
        stage.split(BORDER);
        stage.rest();
        long left = cluster.rangeOf(Key.FIRST).getId();
        long right = cluster.rangeOf(BORDER).getId();
        cluster.await("a merge", 30, () -> {
            cluster.order(Order.newBuilder().setRange(left).setMerge(right));
            return cluster.rangeOf(BORDER).getId() == left;
        });
        cluster.machines.forEach(machine -> machine.drive.checkpointNanos = 60 * SECONDS);
        put(0, 5, SYDNEY);
        put(20, 25, PARIS);
        restartAll(machine -> {
            machine.drive.checkpointNanos = 0;
            assertThat(machine.drive.image.records()).containsKey(right);
            machine.drive.setAside();
            machine.configure(cluster.settings);
        });
        operator.recover();
        finishWith(written);
    }

    @Test
    void aSplitThatOnlyTheSurvivorHasLoggedIsReplayed() {
        put(0, 20, PARIS);
        put(20, 40, SYDNEY);
        stage.lead(BORDER, n3);
        n1.stop(true);
        n2.stop(true);
        cluster.order(Order.newBuilder()
                .setRange(cluster.rangeOf(BORDER).getId())
                .setSplit(Order.Split.newBuilder().addKeys(Wire.of(BORDER))));
        for (Machine machine : List.of(n1, n2)) {
            machine.wipe();
            machine.start();
        }
        assertThat(operator.recover().lost())
                .extracting(range -> range.span().start())
                .contains(Key.FIRST, BORDER);
        finishWith(written);
    }

    @Test
    void homesWithNoCopyAreRebuiltFromTheGround() {
        List<Machine> homes = separateHomesFromGround();
        put(0, 40, PARIS);
        delete(0, 5);
        replaceDisks(homes.toArray(Machine[]::new));

        Findings findings = operator.recover();
        assertThat(findings.lost())
                .anyMatch(range ->
                        range.kind() == RangeKind.HOME && range.copies().isEmpty());
        assertThat(findings.gone().count()).isZero();
        finishWith(written);
    }

    @Test
    void groundWithNoCopyStartsEmptyAndItsItemsAreNamed() {
        separateHomesFromGround();
        put(0, 40, PARIS);
        replaceDisks(holdersAt(PARIS).toArray(Machine[]::new));

        Findings findings = operator.recover();
        assertThat(findings.gone().first())
                .containsExactlyInAnyOrderElementsOf(
                        written.keySet().stream().map(Name::stored).toList());
        finishWith(Map.of());
    }

    @Test
    void groundThatGoesBackLosesOnlyWhatNoOtherRangeKnows() {
        cluster.startServers(3);
        stage.rest();
        stage.split(BORDER);
        List<Machine> first = List.of(n1, n2, n3);
        List<Machine> second = List.copyOf(cluster.machines.subList(3, 6));
        put(0, 30, PARIS);
        pin(Map.of(keyAt(PARIS), first, keyAt(SYDNEY), second), second);
        n3.stop(false);
        Map<Name, Point> expected = new HashMap<>(written);
        Point nearby = new Point(48.851, 2.35);
        put(0, 5, SYDNEY);
        delete(5, 10);
        put(10, 15, nearby);
        put(30, 35, nearby);
        replaceDisks(n1, n2);
        n3.start();

        Findings findings = operator.recover();
        IntStream.range(0, 5).forEach(number -> expected.put(bike(number), SYDNEY));
        IntStream.range(5, 10).forEach(number -> expected.remove(bike(number)));
        assertThat(findings.setBack().first()).containsExactlyInAnyOrderElementsOf(names(10, 15));
        assertThat(findings.gone().first()).containsExactlyInAnyOrderElementsOf(names(30, 35));
        finishWith(expected);
    }

    @Test
    void serversRestoredFromSnapshotsSecondsApartGetTheNewest() {
        Map<Machine, DiskImage> snapshots = new HashMap<>();
        for (Machine machine : List.of(n2, n1, n3)) {
            put(0, 10 + 10 * snapshots.size(), snapshots.size() % 2 == 0 ? PARIS : SYDNEY);
            world.runFor(3 * SECONDS);
            snapshots.put(machine, machine.drive.image.copy());
        }
        Map<Name, Point> expected = Map.copyOf(written);
        put(0, 50, SYDNEY);
        restore(snapshots);
        operator.recover();
        finishWith(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void homesAndGroundThatWereRestoredToDifferentMomentsAreMended(boolean homesAreOlder) {
        List<Machine> homes = separateHomesFromGround();
        put(0, 20, PARIS);
        Map<Name, Point> before = Map.copyOf(written);
        Map<Machine, DiskImage> snapshots = new HashMap<>();
        cluster.machines.stream()
                .filter(machine -> homes.contains(machine) == homesAreOlder)
                .forEach(machine -> snapshots.put(machine, machine.drive.image.copy()));
        put(10, 30, SYDNEY);
        // A change that is still pending would be repeated, and not lost.
        world.runFor(2 * SECONDS);
        cluster.machines.forEach(machine -> snapshots.putIfAbsent(machine, machine.drive.image.copy()));
        restore(snapshots);
        world.runFor(10 * SECONDS);

        assertThat(operator.look().needsRecovery()).isTrue();
        Findings findings = operator.recover();
        assertThat(findings.gone().first())
                .containsExactlyInAnyOrderElementsOf(homesAreOlder ? List.of() : names(20, 30));
        assertThat(findings.setBack().first())
                .containsExactlyInAnyOrderElementsOf(homesAreOlder ? List.of() : names(10, 20));
        finishWith(homesAreOlder ? written : before);
    }

    /** The best copy of its old ground has lost it, and the best copy of its new ground has yet to get it. */
    @Test
    void anItemThatMovedBetweenTwoSnapshotsIsTakenFromAnOlderCopy() {
        cluster.startServers(3);
        stage.rest();
        stage.split(BORDER);
        Machine late = cluster.machines.get(3);
        List<Machine> first = List.of(n2, n3, late);
        put(0, 20, PARIS);
        pin(Map.of(keyAt(PARIS), first, keyAt(SYDNEY), List.of(n1, n2, n3)), first);
        Map<Name, Point> expected = new HashMap<>(written);
        Map<Machine, DiskImage> snapshots = new HashMap<>();
        cluster.machines.forEach(machine -> snapshots.put(machine, machine.drive.image.copy()));
        put(0, 10, SYDNEY);
        delete(5, 15);
        world.runFor(2 * SECONDS);
        snapshots.put(late, late.drive.image.copy());
        restore(snapshots);

        Findings findings = operator.recover();
        IntStream.range(5, 15).forEach(number -> expected.remove(bike(number)));
        assertThat(findings.setBack().first()).containsExactlyInAnyOrderElementsOf(names(0, 5));
        assertThat(findings.gone().count()).isZero();
        finishWith(expected);
    }

    @Test
    void aFolderFromBeforeTheLossBringsNoDeletedValueBack() {
        put(0, 10, PARIS);
        restartAll(machine -> machine.drive.setAside());
        operator.recover();
        delete(0, 10);
        world.runFor(3 * cluster.settings.nanos(Setting.RETENTION_MS));
        put(0, 10, SYDNEY);
        replaceDisks(n1, n2);
        n3.drive.damage(cellOf(SYDNEY));

        assertThat(operator.recover().gone().first()).containsExactlyInAnyOrderElementsOf(names(0, 10));
        finishWith(Map.of());
    }

    /** As when all its servers were set back to before a split, and another server ran on. */
    @Test
    void aRangeThatTheMapRemembersFurtherOnIsFoundedAnew() {
        put(0, 20, PARIS);
        put(20, 40, SYDNEY);
        RangeDescriptor ground = cluster.rangeOf(BORDER);
        RangeDescriptor.Builder vanished = ground.toBuilder()
                .setId(ground.getId() + 1)
                .setSpan(Wire.of(new Span(BORDER, Key.FIRST_HOME)))
                .setGeneration(ground.getGeneration() + 100);
        n1.host().map().learn(RangeHint.newBuilder().setRange(vanished).build());
        world.runFor(5 * SECONDS);

        assertThat(operator.recover().lost()).isNotEmpty().allMatch(range -> range.kind() == RangeKind.GROUND);
        finishWith(written);
    }

    @Test
    void copiesWithBadBlocksMakeUpForEachOther() {
        put(0, 20, PARIS);
        put(20, 40, SYDNEY);
        world.runFor(2 * SECONDS);
        n1.drive.damage(cellOf(PARIS));
        n2.drive.damage(cellOf(PARIS));
        n3.drive.damage(cellOf(SYDNEY));
        cluster.machines.forEach(machine -> machine.drive.damage(Span.HOMES));
        world.runFor(10 * SECONDS);

        assertThat(operator.recover().gone().count()).isZero();
        finishWith(written);
    }

    @Test
    void aBadBlockInTheOnlyCopyCostsOnlyItsItems() {
        put(0, 20, PARIS);
        put(20, 40, SYDNEY);
        replaceDisks(n1, n2);
        n3.drive.damage(cellOf(SYDNEY));

        assertThat(operator.look().lost().getFirst().copies()).singleElement().matches(Findings.Remnant::damaged);
        assertThat(operator.recover().gone().first()).containsExactlyInAnyOrderElementsOf(names(20, 40));
        finishWith(Maps.filterValues(written, PARIS::equals));
    }

    /** The two make a majority of the old ground, and carry on by themselves until they hear from anybody. */
    @Test
    void replicasThatWereOnlyCutOffNeverServeAgainAndKeepTheirFolders() {
        cluster.startServers(3);
        stage.rest();
        put(0, 20, PARIS);
        List<Machine> cutOff = holdersAt(PARIS).subList(0, 2);
        Runnable heal = cluster.network.separate(computers(cutOff), everyComputer());
        operator.recover();
        put(0, 20, SYDNEY);
        heal.run();
        cluster.await(
                "both to set their folders aside",
                5,
                () -> cutOff.stream().allMatch(machine -> machine.drive.setAside.size() == 1));
        assertThat(cutOff)
                .allMatch(machine ->
                        machine.drive.setAside.getFirst().rows(Span.GROUND).size() >= 20);
        finishWith(written);
    }

    /** The sender of the first is a home that was only cut off, and the second was held up since before the loss. */
    @Test
    void groundRefusesTheStepsOfAGivenUpHomeAndThoseFromBeforeItsRevival() {
        put(0, 5, PARIS);
        long givenUp = n1.host().self().getId();
        long oldVersion = client.writeNow(Edit.put(bike(0), PARIS)).version();
        replaceDisks(n1, n2);
        operator.recover();
        stage.rest();

        assertThat(arrive(givenUp, Long.MAX_VALUE / 2).getFailure().getMessage())
                .contains("given up");
        assertThat(arrive(n3.host().self().getId(), Long.MAX_VALUE / 2, givenUp)
                        .getFailure()
                        .getMessage())
                .contains("given up");
        assertThat(arrive(n3.host().self().getId(), oldVersion).getStepReply().getResultsList())
                .containsExactly(StepReply.Result.BELOW_FLOOR);
        finishWith(written);
    }

    /** Sends the ground's leader a step that puts the first bike in a second place. */
    private Message arrive(long sender, long version, Long... combinedSenders) {
        SimLoop loop = new SimLoop(operator.computer);
        StepRequest.Builder request = StepRequest.newBuilder()
                .setSender(sender)
                .addAllCombinedSenders(List.of(combinedSenders))
                .setRange(cluster.rangeOf(keyAt(SYDNEY)).getId());
        request.addStepsBuilder()
                .setName(bike(0).stored().toWire())
                .setVersion(version)
                .setArrive(true)
                .setCell(SYDNEY.cell());
        List<Message> replies = new ArrayList<>();
        new Calls(loop, cluster.network.attach(loop))
                .call(
                        stage.leader(keyAt(SYDNEY)).computer.address(),
                        Message.newBuilder().setStep(request),
                        5 * SECONDS,
                        replies::add);
        cluster.await("a reply", 10, () -> !replies.isEmpty());
        return replies.getFirst();
    }

    /** They wake with all that they need to renew their leases. */
    @ParameterizedTest
    // Two of four servers are a quorum, so there nothing else stops them.
    @ValueSource(ints = {1, 3})
    void replicasThatWerePausedAnswerNobodyWhenTheyWake(int moreServers) {
        cluster.startServers(moreServers);
        stage.rest();
        put(0, 20, PARIS);
        Machine leader = stage.leader(keyAt(PARIS));
        Machine follower = holdersAt(PARIS).stream()
                .filter(machine -> !machine.equals(leader))
                .findAny()
                .orElseThrow();
        List<Machine> paused = List.of(leader, follower);
        List<Runnable> resumes = paused.stream().map(Machine::pause).toList();
        operator.recover();
        put(0, 20, SYDNEY);
        // News from the others comes later than their own.
        List<Machine> others = cluster.machines.stream()
                .filter(machine -> !paused.contains(machine))
                .toList();
        Runnable heal = cluster.network.cut(computers(others), computers(paused));
        resumes.forEach(Runnable::run);
        for (int millis = 0; millis < 2000; millis++) {
            world.runFor(MILLIS);
            assertThat(paused).noneMatch(machine -> mayAnswer(machine));
        }
        heal.run();
        finishWith(written);
        assertThat(paused).allMatch(machine -> machine.drive.setAside.size() == 1);
    }

    /** The fence comes long before the end of the lease that the survivor last backed. */
    @Test
    void noWriteIsTakenWhileAnOldReplicaStillHoldsALease() {
        Stage slow = new Stage(1, 4, Map.of("lease.ms", "30000"));
        slow.populate(5);
        List<Machine> holders = slow.cluster.holders(slow.cluster.rangeOf(keyAt(PARIS)));
        Machine reader = holders.getFirst();
        Operator other = new Operator(slow.cluster);
        List<Computer> rest = new ArrayList<>(slow.cluster.computers());
        rest.add(other.computer);
        slow.cluster.network.separate(List.of(reader.computer), rest);
        holders.get(1).stop(true);

        Operator.Run run = other.begin(true);
        slow.cluster.await(
                "new ground", 25, () -> slow.cluster.rangeOf(keyAt(PARIS)).getRevived());
        assertThat(mayAnswer(reader)).isTrue();
        slow.cluster.await(
                "its release", 60, () -> !slow.cluster.rangeOf(keyAt(PARIS)).getRevived());
        assertThat(mayAnswer(reader)).isFalse();
        run.await();
    }

    @Test
    void aRecoveryThatIsInterruptedAgainAndAgainIsFinishedByTheNext() {
        put(0, 40, PARIS);
        replaceDisks(n1, n2);
        int interruptions = 0;
        for (long allowed = 5 * SECONDS; allowed < 8 * SECONDS; allowed += 20 * MILLIS, interruptions++) {
            Operator.Run run = operator.begin(true);
            world.runFor(allowed);
            run.interrupt();
            if (cluster.rangeOf(Key.FIRST).getRevived()) {
                break;
            }
        }
        assertThat(interruptions).isPositive();
        world.runFor(5 * SECONDS);
        assertThat(client.readNow(EVERYTHING).error()).isNotNull();
        assertThat(operator.look().unfinished()).isTrue();
        for (long allowed = MILLIS; cluster.rangeOf(Key.FIRST_HOME).getHeldBy() != 0; allowed += allowed / 2) {
            Operator.Run run = operator.begin(true);
            world.runFor(allowed);
            run.interrupt();
        }
        operator.recover();
        finishWith(written);
    }

    private static boolean mayAnswer(Machine machine) {
        return machine.node().groundReplicas().stream()
                .anyMatch(replica -> replica.mayAnswer(machine.loop().nanos()));
    }

    private SimClient client(String name) {
        return new SimClient(
                world,
                cluster.network,
                cluster.network.add(name, 0),
                ClientOptions.of("n1:7000,n2:7000,n3:7000"),
                new History(),
                cluster.settings.nanos(Setting.RETENTION_MS));
    }

    private void put(int from, int to, Point place) {
        for (int number = from; number < to; number++) {
            assertThat(client.writeNow(Edit.put(bike(number), place)).error()).isNull();
            written.put(bike(number), place);
        }
    }

    private void delete(int from, int to) {
        IntStream.range(from, to).forEach(number -> delete(bike(number)));
    }

    private void delete(Name name) {
        Outcome outcome = client.writeNow(new Edit(name, null, 0, Change.Condition.NONE));
        assertThat(outcome.error()).isNull();
        assertThat(outcome.existed()).isTrue();
        written.remove(name);
    }

    private static List<ItemName> names(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(number -> bike(number).stored())
                .toList();
    }

    private static Key keyAt(Point place) {
        return new Key(place.cell(), 0);
    }

    private static Span cellOf(Point place) {
        return new Span(keyAt(place), new Key(place.cell() + 1, 0));
    }

    private List<Machine> holdersAt(Point place) {
        return cluster.holders(cluster.rangeOf(keyAt(place)));
    }

    private static List<Computer> computers(List<Machine> machines) {
        return machines.stream().map(machine -> machine.computer).toList();
    }

    private List<Computer> everyComputer() {
        return Stream.concat(cluster.computers().stream(), Stream.of(operator.computer, client.computer))
                .toList();
    }

    /** Gives the servers of the homes, which hold no ground. */
    private List<Machine> separateHomesFromGround() {
        cluster.startServers(3);
        stage.rest();
        List<Machine> homes = List.copyOf(cluster.machines.subList(3, 6));
        pin(Map.of(Key.FIRST, List.of(n1, n2, n3)), homes);
        return homes;
    }

    /** Places ranges, and keeps the planner's orders from undoing that. */
    private void pin(Map<Key, List<Machine>> ground, List<Machine> homes) {
        Map<Key, List<Machine>> places = new TreeMap<>(ground);

        cluster.network.setCensor(message -> message.getControl().hasOrders()
                ? message.toBuilder()
                        .setControl(ControlRequest.newBuilder().setOrders(OrderBatch.getDefaultInstance()))
                        .build()
                : message);
        // The planner may split a home meanwhile.
        do {
            cluster.ranges(Span.HOMES)
                    .forEach(home -> places.put(Wire.span(home).start(), homes));
            places.forEach(stage::place);
            stage.rest();
        } while (places.size() < ground.size() + cluster.ranges(Span.HOMES).size());
        places.forEach((key, machines) ->
                assertThat(cluster.holders(cluster.rangeOf(key))).isEqualTo(machines));
    }

    /** Once the homes have logged every change as done: one that is still pending would be repeated, and not lost. */
    private void replaceDisks(Machine... machines) {
        world.runFor(2 * SECONDS);
        Arrays.stream(machines).forEach(machine -> machine.stop(true));
        for (Machine machine : machines) {
            machine.wipe();
            machine.start();
        }
    }

    private void restore(Map<Machine, DiskImage> snapshots) {
        restartAll(machine -> machine.restore(snapshots.get(machine)));
    }

    private void restartAll(Consumer<Machine> meanwhile) {
        cluster.machines.forEach(machine -> machine.stop(true));
        cluster.machines.forEach(meanwhile);
        cluster.machines.forEach(Machine::start);
    }

    /** A search reads the ground, and an export the homes. */
    private void assertHolds(Map<Name, Point> expected) {
        for (Question question : List.of(EVERYTHING, Question.export(List.of()))) {
            SimClient.Result result = client.readNow(question);
            assertThat(result.error()).isNull();
            assertThat(result.hits().stream()
                            .map(Hit::item)
                            .collect(toMap(Name::of, item -> new Point(item.lat(), item.lon()))))
                    .isEqualTo(expected);
        }
    }

    /** The cluster holds just these, each can be deleted, and it then passes the checks that end every run. */
    private void finishWith(Map<Name, Point> items) {
        Map<Name, Point> expected = new TreeMap<>(Comparator.comparing(Name::id));
        expected.putAll(items);
        cluster.network.setCensor(message -> message);
        stage.rest();
        assertHolds(expected);
        expected.keySet().forEach(this::delete);
        assertHolds(Map.of());
        stage.finish();
    }
}
