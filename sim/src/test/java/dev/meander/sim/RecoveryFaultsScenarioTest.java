package dev.meander.sim;

import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.meander.client.ClientOptions;
import dev.meander.client.Hit;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.config.Setting;
import dev.meander.server.ground.KeptRows;
import dev.meander.server.recovery.coordinator.Findings;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Change;
import dev.meander.sim.check.History;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.sim.cluster.Rollout;
import dev.meander.sim.cluster.SimCluster;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.world.DiskImage;
import dev.meander.sim.world.World;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RecoveryRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Further faults that meet a recovery, of servers and of the command itself. None may cost more than it was run for. */
class RecoveryFaultsScenarioTest {
    private static final int BIKES = 80;
    private static final Point PARIS = new Point(48.85, 2.35);

    private final Stage stage = new Stage(1, 3, Map.of("snapshot.chunk-bytes", "64"));
    private final World world = stage.world;
    private final SimCluster cluster = stage.cluster;
    private final Operator operator = new Operator(cluster);
    private final Machine n1 = cluster.machines.get(0);
    private final Machine n2 = cluster.machines.get(1);
    private final Machine n3 = cluster.machines.get(2);
    private final SimClient client = new SimClient(
            world,
            cluster.network,
            cluster.network.add("owner", 0),
            ClientOptions.of("n1:7000,n2:7000,n3:7000"),
            new History(),
            cluster.settings.nanos(Setting.RETENTION_MS));

    RecoveryFaultsScenarioTest() {
        for (int number = 0; number < BIKES; number++) {
            assertThat(client.writeNow(Edit.put(Stage.bike(number), PARIS)).error())
                    .isNull();
        }
        world.runFor(2 * SECONDS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSurvivorThatCrashesDuringTheRunIsNotGivenUp(boolean fenced) {
        replaceDisks(n1, n2);
        Operator.Run run = operator.begin(true);
        if (fenced) {
            suspendAt(run, request -> request.getSurvey().getSpansCount() > 0 && run.hasSaid("Fencing"))
                    .run();
        } else {
            world.runFor(4 * SECONDS);
        }
        n3.stop(false);
        assertThatThrownBy(run::await).hasMessageContaining("n3");

        n3.start();
        operator.recover();
        assertThat(everything()).hasSize(BIKES);
        assertThat(n3.drive.setAside).isEmpty();
    }

    @Test
    void aSurvivorThatStandsStillIsWaitedFor() {
        replaceDisks(n1, n2);
        Operator.Run run = operator.begin(true);
        world.runFor(4 * SECONDS);
        world.after(15 * SECONDS, n3.pause());
        assertThat(run.await().givenUp()).containsExactly("n1", "n2");
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void aServerWhoseDiskIsTooFullToGoOnIsNamedAtOnce() {
        replaceDisks(n1, n2);
        n3.drive.full++;
        long began = world.now();
        assertThatThrownBy(() -> operator.begin(true).await()).hasMessageContaining("the disk of n3 is too full");
        assertThat(world.now() - began).isLessThan(20 * SECONDS);

        n3.drive.full--;
        operator.recover();
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void serversBelowTheirReserveAreNoVotersWhileOthersHaveRoom() {
        List<Machine> full = addTwoFullServers();
        replaceDisks(n1, n2);

        operator.recover();

        assertThat(cluster.ranges(Span.ALL))
                .allSatisfy(range -> assertThat(cluster.holders(range)).doesNotContainAnyElementsOf(full));
        n3.stop(true);
        world.runFor(5 * SECONDS);
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void theFullServersAreNamedIfNoSecondHasRoom() {
        List<Machine> full = addTwoFullServers();
        n1.stop(true);
        n2.stop(true);

        assertThatThrownBy(operator.begin(true)::await).hasMessageContainingAll("too full", "n4", "n5");

        full.forEach(machine -> machine.drive.nearlyFull--);
        operator.recover();
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void anEmptyServerIsNotLetInUnderARunningServersName() {
        replaceDisks(n1, n2);
        Machine namesake = cluster.copy(n3, "n4", List.of(n3.computer.address()));
        namesake.wipe();
        namesake.start();
        operator.seeds = Stream.of(n1, n2, n3, namesake)
                .map(machine -> machine.computer.address())
                .toList();

        assertThatThrownBy(() -> operator.begin(true).await())
                .hasMessageContaining("two servers run under the name n3");

        namesake.stop(true);
        operator.recover();
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void aCopyThatDecaysDuringTheFenceIsNotUsedByAnEarlierPlan() {
        replaceDisks(n1, n2);
        Operator.Run run = operator.carryOut(operator.look());
        cluster.network.tap((_, _, message) -> {
            if (message.getRecovery().hasFence()) {
                n3.drive.damage(Span.GROUND);
            }
        });

        assertThatThrownBy(run::await).hasMessageContaining("no longer what plan");
    }

    /** If its link breaks, the request comes again while the first is under way. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRebuildMayTakeOverHalfAMinute(boolean linkBreaks) {
        replaceDisks(n1, n2);
        Operator.Run run = operator.begin(true);
        long usualNanos = n3.drive.readNanos;
        Set<Machine> slowed = new HashSet<>();
        cluster.network.tap((_, _, message) -> {
            if (message.getRecovery().getRevive().hasSource() && slowed.add(n3)) {
                n3.drive.readNanos = 25 * SECONDS;
                world.after(45 * SECONDS, () -> n3.drive.readNanos = usualNanos);
                if (linkBreaks) {
                    world.after(SECONDS, () -> cluster.network.resetLinks(1));
                }
            }
        });

        Throwable failure = catchThrowable(run::await);

        assertThat(failure).isNull();
        assertThat(everything()).hasSize(BIKES);
    }

    /** It asks the new range's other voters for a kept row that it lacks, and finds their links closed, as after their restart. */
    @Test
    void theFoundingServerAsksAgainOverANewLink() {
        Point rome = new Point(41.9, 12.5);
        stage.split(new Key(Math.max(PARIS.cell(), rome.cell()), 0));
        assertThat(client.writeNow(Edit.put(Stage.bike(0), rome)).error()).isNull();
        world.runFor(3 * SECONDS);
        n3.stop(true);
        assertThat(n3.drive.image.rows(Span.GROUND).keySet().removeIf(row -> KeptRows.isKept(row.name)))
                .isTrue();
        replaceDisks(n1, n2);
        n3.start();
        Operator.Run run = operator.begin(true);
        AtomicInteger searches = new AtomicInteger();
        cluster.network.tap((from, _, message) -> {
            if (from == n3.computer && message.getRecovery().hasSearch() && searches.getAndIncrement() < 2) {
                world.after(0, () -> cluster.network.resetLinks(1));
            }
        });

        run.await();

        assertThat(searches).as("the two voters, and one twice again").hasValueGreaterThan(3);
        assertThat(everything()).hasSize(BIKES);
    }

    /** Its first read takes 25 s, and so does that of each page. */
    @Test
    void aRebuildMayTakeLongerThanTwoCallsWait() {
        for (int number = 0; number < 60; number++) {
            assertThat(client.writeNow(new Edit(Stage.bike(number), PARIS, 100_000, Change.Condition.NONE))
                            .error())
                    .isNull();
        }
        world.runFor(10 * SECONDS);
        replaceDisks(n1, n2);
        Operator.Run run = operator.begin(true);
        cluster.network.tap((_, _, message) -> {
            if (message.getRecovery().hasRevive()) {
                Span span = Wire.span(message.getRecovery().getRevive().getRanges(0));
                n3.drive.readNanos = Span.GROUND.overlaps(span) ? 25 * SECONDS : 0;
            }
        });

        run.await();

        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void aRebuildThatHangsStopsTheRun() {
        replaceDisks(n1, n2);
        Operator.Run run = operator.begin(true);
        cluster.network.tap((_, _, message) -> {
            if (message.getRecovery().getRevive().hasSource()) {
                n3.drive.readNanos = 3600 * SECONDS;
            }
        });

        assertThatThrownBy(run::await).hasMessageContaining("no reply in time");
    }

    private List<Machine> addTwoFullServers() {
        cluster.equip(machine -> machine.drive.nearlyFull++);
        cluster.startServers(2);
        world.runFor(10 * SECONDS);
        return List.copyOf(cluster.machines.subList(3, 5));
    }

    /** The ground is not lost, and its servers are below their reserve. */
    @Test
    void groundThatTakesNoWritesForLackOfRoomDoesNotStopTheRun() {
        List<Machine> holders = addServersWithoutGround();
        List<Machine> others = cluster.machines.stream()
                .filter(machine -> !holders.contains(machine))
                .toList();
        stage.place(Key.FIRST_HOME, others);
        replaceDisks(others.get(0), others.get(1));
        holders.forEach(machine -> machine.drive.nearlyFull++);

        Operator.Run run = operator.begin(true);
        cluster.await(
                "the release of every range",
                60,
                () -> run.hasSaid("Comparing")
                        && cluster.ranges(Span.ALL).stream().allMatch(range -> range.getHeldBy() == 0));
        holders.forEach(machine -> machine.drive.nearlyFull--);
        run.await();
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void aCopyThatHasDecayedSinceTheLookIsNotUsedWithoutAnother() {
        replaceDisks(n1, n2);
        Findings shown = operator.look();
        n3.drive.damage(Span.GROUND);

        assertThatThrownBy(operator.carryOut(shown)::await).hasMessageContaining("showed");
        assertThat(operator.carryOut(operator.look()).await().gone().count()).isEqualTo(BIKES);
    }

    /** The next run is on another machine, and all servers have restarted. */
    @ParameterizedTest
    @ValueSource(strings = {"first mend", "third mend", "release", "end"})
    void theItemsThatAnInterruptedRunGaveUpAreListedByTheNext(String moment) {
        List<Machine> holders = addServersWithoutGround();
        List<Machine> others = cluster.machines.stream()
                .filter(machine -> !holders.contains(machine))
                .toList();
        // The planner would move them back.
        cluster.network.setCensor(message -> message.getControl().hasOrders() ? lost(message) : message);
        // Homes are still splitting, and an earlier move may be under way.
        for (int round = 0; round < 10; round++) {
            cluster.ranges(Span.HOMES)
                    .forEach(home -> stage.place(Wire.span(home).start(), others));
            world.runFor(2 * SECONDS);
        }
        assertThat(cluster.ranges(Span.HOMES)).allMatch(home -> others.containsAll(cluster.holders(home)));
        cluster.network.setCensor(message -> message);
        holders.forEach(machine -> machine.stop(true));
        operator.passBytes = 4000;
        Operator.Run run = operator.carryOut(operator.look());
        AtomicInteger mends = new AtomicInteger();
        var _ = suspendAt(run, request -> switch (moment) {
            case "release" -> request.hasHold() && !request.getHold();
            case "end" -> request.hasEnroll() && run.hasSaid("Comparing");
            default ->
                request.getMend().getRowsCount() > 0
                        && mends.incrementAndGet() == (moment.equals("first mend") ? 1 : 3);
        });
        world.runFor(SECONDS);
        run.interrupt();
        List<Machine> running = List.copyOf(cluster.running());
        running.forEach(machine -> machine.stop(true));
        running.forEach(Machine::start);
        world.runFor(10 * SECONDS);

        Operator other = new Operator(cluster);
        assertThat(other.look().unfinished()).isTrue();
        Findings.Items gone = other.recover().gone();
        assertThat(gone.count()).isEqualTo(BIKES);
        assertThat(gone.first()).hasSize(BIKES).doesNotHaveDuplicates();
        Findings after = other.look();
        assertThat(after.needsRecovery()).isFalse();
        assertThat(after.gone().count()).isZero();
    }

    @Test
    void groundIsFoundedEmptyOnlyByAPlanThatShowedIt() {
        List<Machine> holders = addServersWithoutGround();
        holders.subList(0, 2).forEach(machine -> machine.stop(true));
        Findings shown = operator.look();
        holders.getLast().stop(false);
        assertThatThrownBy(() -> operator.carryOut(shown).await()).hasMessageContaining("no longer what plan");

        holders.getLast().start();
        assertThat(operator.carryOut(operator.look()).await().givenUp()).isEqualTo(shown.givenUp());
        assertThat(everything()).hasSize(BIKES);
    }

    /** Without the plan, the older copy would do. */
    @Test
    void aPlanIsNotCarriedOutOnceItsBestCopyHasFailed() {
        n1.stop(true);
        n1.drive.setAside();
        assertThat(client.writeNow(Edit.put(Stage.bike(BIKES), PARIS)).error()).isNull();
        replaceDisks(n2);
        n1.start();
        Findings shown = operator.look();
        n3.stop(false);
        assertThatThrownBy(() -> operator.carryOut(shown).await()).hasMessageContaining("no longer what plan");

        n3.start();
        operator.recover();
        assertThat(everything()).hasSize(BIKES + 1);
    }

    @Test
    void aDiskThatAnEarlierRecoveryGaveUpIsTheLastCopy() {
        n1.stop(true);
        replaceDisks(n2);
        operator.recover();
        cluster.startServers(5);
        cluster.await("three replicas", 180, cluster::fullyReplicated);
        world.runFor(60 * SECONDS);
        // Its seeds and its map name only dead servers, so nobody tells it that it is given up.
        Stream.concat(Stream.of(n2, n3), cluster.holders(cluster.rangeOf(Key.FIRST)).stream())
                .distinct()
                .toList()
                .forEach(machine -> machine.stop(true));
        n1.start();
        world.runFor(5 * SECONDS);

        assertThat(operator.look().lost().getFirst().copies())
                .extracting(Findings.Remnant::server)
                .containsExactly("n1");
        assertThat(n1.drive.setAside).isEmpty();
        assertThat(operator.recover().gone().count()).isZero();
        assertThat(everything()).hasSize(BIKES);
    }

    /** A block of a small run lies between far-apart keys, at which other runs have sound rows. */
    @Test
    void aBadBlockInTheNewestCopyCostsOnlyWhatNoOlderCopyHas() {
        n1.stop(true);
        for (int number = BIKES; number < 2 * BIKES; number++) {
            assertThat(client.writeNow(Edit.put(Stage.bike(number), PARIS)).error())
                    .isNull();
        }
        assertThat(client.writeNow(new Edit(Stage.bike(1), null, 0, Change.Condition.NONE))
                        .error())
                .isNull();
        world.runFor(3 * cluster.settings.nanos(Setting.RETENTION_MS));
        n2.stop(true);
        n3.stop(true);
        var sound = new TreeMap<>(n3.drive.image.rows(Span.GROUND));
        List<ItemName> inBlock =
                List.of(Stage.bike(0).stored(), Stage.bike(BIKES).stored());
        sound.keySet().removeIf(row -> inBlock.stream().anyMatch(name -> Arrays.equals(name.bytes(), row.name)));
        n3.drive.damage(Span.GROUND);
        n3.drive.image.rows(Span.GROUND).putAll(sound);
        n2.wipe();
        cluster.machines.forEach(Machine::start);

        assertThat(operator.recover().gone().first())
                .containsExactly(Stage.bike(BIKES).stored());
        assertThat(everything())
                .extracting(hit -> hit.item().id())
                .hasSize(2 * BIKES - 2)
                .contains("b0")
                .doesNotContain("b1");
    }

    @Test
    void anOldCopyDoesNotStandInForADamagedHome() {
        DiskImage old = n1.drive.image.copy();
        for (int number = 0; number < BIKES / 2; number++) {
            assertThat(client.writeNow(new Edit(Stage.bike(number), null, 0, Change.Condition.NONE))
                            .error())
                    .isNull();
        }
        world.runFor(3 * cluster.settings.nanos(Setting.RETENTION_MS));
        n1.stop(true);
        replaceDisks(n2);
        n3.drive.damage(Span.HOMES);
        n1.restore(old);
        n1.start();

        operator.recover();
        assertThat(everything()).hasSize(BIKES / 2);
    }

    /** Otherwise they would take writes, which the next run gives up for the half-founded ranges. */
    @Test
    void replicasThatARunHasSealedStaySealedWhenTheyRestart() {
        List<Runnable> heals = separateAll();
        cluster.network.setCensor(message -> {
            RecoveryRequest request = message.getRecovery();
            boolean later = request.hasDiscard()
                    || request.getRevive().getRangesList().stream()
                            .anyMatch(range -> RangeKind.of(range) != RangeKind.GROUND);
            return later ? lost(message) : message;
        });
        Operator.Run run = operator.begin(true);
        cluster.await("new ground", 60, () -> cluster.rangeOf(Key.FIRST).getRevived());
        run.interrupt();
        world.runFor(SECONDS);
        cluster.network.setCensor(message -> message);
        Machine founder = founderOfGround();
        founder.stop(false);
        heals.forEach(Runnable::run);
        world.runFor(10 * SECONDS);
        for (Machine other : cluster.running()) {
            other.stop(false);
            other.start();
            world.runFor(10 * SECONDS);
        }
        assertThat(client.writeNow(Edit.put(Stage.bike(BIKES), PARIS)).saved()).isFalse();

        founder.start();
        operator.recover();
        assertThat(everything()).hasSize(BIKES);
    }

    /** The ranges serve without it, and would look healthy. */
    @Test
    void aFenceThatReachedOneServerShowsInTheStatusUntilARunEndsIt() {
        List<Runnable> heals = separateAll();
        Operator.Run run = operator.begin(true);
        AtomicInteger fences = new AtomicInteger();
        cluster.network.setCensor(
                message -> message.getRecovery().hasFence() && fences.getAndIncrement() > 0 ? lost(message) : message);
        cluster.await("the fence", 60, () -> run.hasSaid("Fencing"));
        world.runFor(SECONDS);
        run.interrupt();
        cluster.network.setCensor(message -> message);
        heals.forEach(Runnable::run);
        world.runFor(20 * SECONDS);
        assertThat(everything()).hasSize(BIKES);
        assertThat(stage.problems()).anyMatch(problem -> problem.contains("a recovery has stopped"));

        assertThat(operator.look().needsRecovery()).isTrue();
        assertThat(operator.recover().givenUp()).isEmpty();
        stage.rest();
        assertThat(stage.problems()).isEmpty();
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void theOtherCopiesAreKeptUntilTheNewRangeHasSpread() {
        cluster.machines.forEach(machine -> machine.stop(true));
        n3.wipe();
        cluster.machines.forEach(Machine::start);
        cluster.network.setCensor(message -> message.hasSnapshot() ? lost(message) : message);
        Operator.Run run = operator.begin(true);
        cluster.await(
                "the old replicas to go",
                60,
                () -> run.hasSaid("Founding")
                        && cluster.machines.stream()
                                        .filter(machine ->
                                                !machine.node().groundReplicas().isEmpty())
                                        .count()
                                == 1);
        run.interrupt();
        world.runFor(2 * SECONDS);
        replaceDisks(founderOfGround());
        cluster.network.setCensor(message -> message);

        operator.recover();
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void aServerThatOnlyEmptyOnesCanReachIsNotGivenUp() {
        for (Machine machine : List.of(n1, n2)) {
            machine.stop(true);
            machine.drive.setAside();
        }
        n1.start();
        n2.start();
        cluster.network.separate(List.of(operator.computer), List.of(n3.computer));
        assertThatThrownBy(() -> operator.begin(true).await()).hasMessageContaining("but not this machine");
    }

    @Test
    void aServerThatRefusesTheCommandIsNotTakenForLost() {
        replaceDisks(n1, n2);
        long survivor = n3.host().self().getId();
        cluster.network.setCensor(
                message -> message.getRecoveryReply().getSurvey().getSelf().getId() == survivor
                        ? message.toBuilder()
                                .setFailure(Wire.failure(Failure.Code.INVALID, "of another release"))
                                .build()
                        : message);
        assertThatThrownBy(() -> operator.begin(true).await()).hasMessageContaining("refuses: of another release");
    }

    /** As one of 0.3.0 does, for a field that it does not know. It answers the surveys. */
    @Test
    void anEmptyServerThatRefusesTheFenceIsNamed() {
        replaceDisks(n1, n2);
        long spare = n2.host().self().getId();
        Set<Long> sparesRun = new HashSet<>();
        Set<Long> fences = new HashSet<>();
        cluster.network.setCensor(message -> {
            if (sparesRun.contains(message.getRecovery().getFence().getPreviousRun())) {
                fences.add(message.getCall());
                Message.Builder harmless = message.toBuilder();
                harmless.getRecoveryBuilder().getSurveyBuilder();
                return harmless.build();
            }
            if (message.getRecoveryReply().getSurvey().getSelf().getId() != spare) {
                return message;
            }
            sparesRun.add(message.getRecoveryReply().getSurvey().getRun());
            return fences.remove(message.getCall())
                    ? message.toBuilder()
                            .setFailure(Wire.failure(Failure.Code.INVALID, "it lacks a feature"))
                            .build()
                    : message;
        });
        assertThatThrownBy(() -> operator.begin(true).await()).hasMessageContaining("n2 refuses: it lacks a feature");

        n2.stop(false);
        operator.recover();
        assertThat(everything()).hasSize(BIKES);
    }

    /** By their number alone they would fit in one. */
    @Test
    void longIdsAreComparedInMorePasses() {
        for (int number = 0; number < BIKES; number++) {
            Name name = new Name("bikes", "b".repeat(500) + number);
            assertThat(client.writeNow(Edit.put(name, PARIS)).error()).isNull();
        }
        replaceDisks(n1, n2);
        operator.passBytes = 4 * BIKES * 400;
        Operator.Run run = operator.begin(true);
        assertThat(run.await().disagreements()).isZero();
        assertThat(run.hasSaid("Comparing homes and ground: pass 2")).isTrue();
        assertThat(everything()).hasSize(2 * BIKES);
    }

    @Test
    void aRunThatWasOvertakenBringsNoDroppedItemBack() {
        for (Machine machine : List.of(n1, n2)) {
            machine.stop(true);
            machine.drive.setAside();
            machine.start();
        }
        Operator.Run first = operator.begin(true);
        Runnable resume =
                suspendAt(first, request -> request.hasScan() && Span.GROUND.contains(Wire.key(request.getKey())));
        operator.recover();
        List<CompletableFuture<Long>> drop = new ArrayList<>();
        client.loop.execute(() -> drop.add(client.client.dropLayer("bikes")));
        cluster.await("the drop", 30, () -> !drop.isEmpty() && drop.getFirst().isDone());
        assertThat(drop.getFirst().join()).isEqualTo(BIKES);

        resume.run();
        assertThatThrownBy(first::await).hasMessageContaining("taken over");
        assertThat(everything()).isEmpty();
    }

    @Test
    void aRunThatWasOvertakenBeforeItFoundedAnythingLeavesTheNewRangesAlone() {
        replaceDisks(n1, n2);
        Operator.Run first = operator.begin(true);
        Runnable resume = suspendAt(first, request -> request.hasSurvey() && first.hasSaid("Fencing"));
        operator.recover();
        long ground = cluster.rangeOf(Key.FIRST).getId();

        resume.run();
        assertThatThrownBy(first::await).hasMessageContaining("taken over");
        assertThat(cluster.rangeOf(Key.FIRST).getId()).isEqualTo(ground);
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void anEmptyServerWithTooOldABuildStopsBeforeItIsCountedOn() {
        List<String> refusals = new ArrayList<>();
        n2.install(Rollout.OLD, _ -> {}, (machine, reason) -> {
            refusals.add(reason);
            machine.install(Rollout.NEW, _ -> {}, (_, again) -> refusals.add(again));
        });
        replaceDisks(n1, n2);
        operator.recover();
        assertThat(refusals).singleElement().asString().contains("start this server with a later release");
        assertThat(everything()).hasSize(BIKES);
    }

    @Test
    void aClusterThatIsLeftOnlyInSetAsideFoldersKeepsItsVersion() {
        cluster.machines.forEach(machine -> machine.stop(true));
        cluster.machines.forEach(machine -> machine.drive.setAside());
        cluster.machines.forEach(Machine::start);
        operator.recover();
        assertThat(cluster.machines)
                .allMatch(machine -> machine.host().version().current() == Rollout.NEW.newest());
    }

    /** Runs the world until the run sends such a request. The result lets it go on. */
    private Runnable suspendAt(Operator.Run run, Predicate<RecoveryRequest> moment) {
        List<Runnable> resume = new ArrayList<>();
        Runnable untap = cluster.network.tap((from, _, message) -> {
            if (from == operator.computer && resume.isEmpty() && moment.test(message.getRecovery())) {
                resume.add(run.suspend());
            }
        });
        cluster.await("the moment to suspend the run", 60, () -> !resume.isEmpty());
        untap.run();
        return resume.getFirst();
    }

    /** Gives those that do hold the ground. */
    private List<Machine> addServersWithoutGround() {
        cluster.startServers(3);
        stage.rest();
        return cluster.holders(cluster.rangeOf(Key.FIRST));
    }

    /** Each of the result heals some links. */
    private List<Runnable> separateAll() {
        List<Runnable> heals = List.of(
                cluster.network.separate(List.of(n1.computer), List.of(n2.computer, n3.computer)),
                cluster.network.separate(List.of(n2.computer), List.of(n3.computer)));
        world.runFor(5 * SECONDS);
        return heals;
    }

    /** In its place, one that does nothing and gets no reply. */
    private static Message lost(Message message) {
        return message.toBuilder().setCancel(0).build();
    }

    private Machine founderOfGround() {
        return cluster.running().stream()
                .filter(machine -> machine.node().groundReplicas().stream()
                        .anyMatch(replica -> replica.descriptor().getRevived()))
                .findFirst()
                .orElseThrow();
    }

    private void replaceDisks(Machine... machines) {
        for (Machine machine : machines) {
            machine.stop(true);
        }
        for (Machine machine : machines) {
            machine.wipe();
            machine.start();
        }
    }

    private List<Hit> everything() {
        SimClient.Result result = client.readNow(Question.search(new Area.Circle(PARIS, 21_000_000)));
        assertThat(result.error()).isNull();
        return result.hits();
    }
}
