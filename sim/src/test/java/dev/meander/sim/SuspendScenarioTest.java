package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.Outcome;
import dev.meander.client.Search;
import dev.meander.geo.Key;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Name;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Kind;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.load.SimClient.Edit;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.sim.world.Computer;
import dev.meander.wire.Message;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole machines are paused with their clocks stopped. The history checks every answer at the end of each run. */
class SuspendScenarioTest {
    private static final Point PARIS = new Point(48.85, 2.35);
    private static final Point SYDNEY = new Point(-33.87, 151.21);
    private static final Question AT_PARIS = Question.search(new Area.Circle(PARIS, 1));

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aServerThatWakesUpDoesNotTrustItsLease(long seed) {
        staleServer(seed, false);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void norForAGatewayThatSleptWithIt(long seed) {
        staleServer(seed, true);
    }

    private static void staleServer(long seed, boolean beside) {
        Stage stage = new Stage(seed, 3, Map.of());
        Machine sleeper = stage.cluster.machines.get((int) (seed % 3));
        SimClient reader = stage.cluster.addClient(options -> options, beside ? sleeper : null);
        stage.put(bike(0), stage.town.place());
        List<Computer> others = others(stage, sleeper);
        Runnable rejoin = stage.cluster.network.separate(List.of(reader.computer), others);
        Question town = Question.search(stage.town.whole());
        assertThat(reader.readNow(town).hits()).hasSize(1);
        stage.world.runFor(SECONDS);
        assertThat(reader.readNow(town).hits()).hasSize(1);

        Runnable resume = sleeper.computer.suspend();
        Runnable reconnect = stage.cluster.network.separate(List.of(sleeper.computer), others);
        stage.put(bike(0), stage.town.place());
        stage.put(bike(1), stage.town.place());
        resume.run();
        List<Result> results = new ArrayList<>();
        Stream.of(town, town.as(Kind.COUNT), town.as(Kind.STREAM))
                .forEach(question -> reader.read(question, Pace.EAGER, results::add));
        stage.world.runFor(300 * MILLIS);

        assertThat(results).as("answers from a server that is out of touch").isEmpty();
        reconnect.run();
        rejoin.run();
        stage.finish();
    }

    /** It would otherwise answer under that lease, and the client would throw the answer away. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aServerThatHasHeardAPeerSinceItsPauseKnowsThatItsLeaseIsOver(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PARIS);
        Machine leader = stage.leader(Key.FIRST);
        Machine sleeper = stage.cluster.machines.stream()
                .filter(machine -> machine != leader)
                .findFirst()
                .orElseThrow();
        SimClient reader = stage.cluster.addClient(options -> options);
        warmUp(stage, reader);

        Runnable resume = suspend(sleeper.computer, reader.computer);
        keepRangesFrom(stage, sleeper);
        stage.put(bike(0), SYDNEY);
        resume.run();
        stage.world.runFor(10 * MILLIS);
        List<Message> queries = new ArrayList<>();
        List<Message> answers = new ArrayList<>();
        stage.cluster.network.tap((from, to, message) -> {
            if (to == sleeper.computer && message.hasQuery() && !message.getNewLease()) {
                queries.add(message);
            } else if (from == sleeper.computer && message.getQueryReply().getAnsweredCount() > 0) {
                answers.add(message);
            }
        });

        assertThat(answersAtParis(stage, reader))
                .allMatch(result -> result.hits().isEmpty());
        assertThat(queries).isNotEmpty();
        assertThat(answers).isEmpty();
    }

    /** As when their one host is paused. The reader may or may not reach another replica when it wakes. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
    void anAnswerIsCurrentAfterTheClocksOfBothMachinesHaveStopped(long seed, boolean rejoins) {
        Stage stage = new Stage(seed, 3, Map.of());
        assertCurrentAfterPause(stage, stage.cluster.addClient(options -> options), rejoins);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "2, true"})
    void anAnswerIsCurrentAfterAPauseOfTheMachineThatBothShare(long seed, boolean rejoins) {
        Stage stage = new Stage(seed, 3, Map.of());
        assertCurrentAfterPause(
                stage, stage.cluster.addClient(options -> options, stage.cluster.machines.getLast()), rejoins);
    }

    /** The item leaves while the reader and the last server are paused, and that server wakes out of touch. */
    private static void assertCurrentAfterPause(Stage stage, SimClient reader, boolean rejoins) {
        Machine sleeper = stage.cluster.machines.getLast();
        stage.put(bike(0), PARIS);
        Runnable rejoin = readOnlyAt(stage, reader, sleeper);

        Runnable resume = suspend(sleeper.computer, reader.computer);
        stage.cluster.network.separate(List.of(sleeper.computer), others(stage, sleeper));
        stage.put(bike(0), SYDNEY);
        resume.run();
        if (rejoins) {
            rejoin.run();
        }
        assertThat(answersAtParis(stage, reader))
                .as("answers with an item that has left")
                .allMatch(result -> result.hits().isEmpty());
    }

    /** The reader has no reason to doubt any replica, so it takes the sleeper's answer unless a witness objects. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aWitnessObjectsToALeaseThatRanOutInThePause(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        Machine sleeper = stage.cluster.machines.getLast();
        SimClient reader = stage.cluster.addClient(options -> options);
        stage.put(bike(0), PARIS);
        warmUp(stage, reader);

        Runnable resume = suspend(sleeper.computer, reader.computer);
        stage.cluster.network.separate(List.of(sleeper.computer), others(stage, sleeper));
        stage.put(bike(0), SYDNEY);
        resume.run();

        assertThat(answersAtParis(stage, reader))
                .isNotEmpty()
                .allMatch(result -> result.error() == null && result.hits().isEmpty());
    }

    @Test
    void witnessesThatHaveRestartedTogetherObjectToo() {
        Stage stage = new Stage(1, 4, Map.of());
        stage.put(bike(0), PARIS);
        stage.world.runFor(60 * SECONDS);
        Machine sleeper =
                stage.cluster.holders(stage.cluster.rangeOf(Key.FIRST)).getLast();
        SimClient reader = stage.cluster.addClient(options -> options);
        warmUp(stage, reader);

        Runnable resume = suspend(sleeper.computer, reader.computer);
        stage.cluster.network.separate(List.of(sleeper.computer), others(stage, sleeper));
        stage.put(bike(0), SYDNEY);
        stage.world.runFor(5 * SECONDS);
        restartAllBut(stage, sleeper, false);
        stage.world.runFor(8 * SECONDS);
        resume.run();

        assertThat(answersForASecond(stage, reader))
                .allMatch(result -> result.hits().isEmpty());
    }

    /** Their logs hang before they lose power, so their causal clocks resume from long before the lease. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aWitnessThatHasRestartedSinceALeaseWasAskedForDoesNotConfirmIt(long seed) {
        Stage stage = new Stage(seed, 4, Map.of());
        stage.put(bike(0), PARIS);
        stage.world.runFor(30 * SECONDS);
        Machine sleeper =
                stage.cluster.holders(stage.cluster.rangeOf(Key.FIRST)).getLast();
        SimClient reader = stage.cluster.addClient(options -> options);
        Runnable mend = hangDisks(stage, 20 * SECONDS);
        warmUp(stage, reader);

        Runnable resume = suspend(sleeper.computer, reader.computer);
        stage.cluster.network.separate(List.of(sleeper.computer), others(stage, sleeper));
        mend.run();
        restartAllBut(stage, sleeper, true);
        stage.world.runFor(8 * SECONDS);
        stage.put(bike(0), SYDNEY);
        resume.run();

        assertThat(answersForASecond(stage, reader))
                .allMatch(result -> result.hits().isEmpty());
    }

    /** The two others have logged the write, but not the time at which they gave up the sleeper. It then vouches for them. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aWitnessThatHasRestartedIsNoBetterForTheSleepersWord(long seed) {
        Stage stage = new Stage(seed, 3, Map.of("lease.ms", "4000"));
        stage.put(bike(0), PARIS);
        stage.rest();
        List<Machine> leaders =
                List.of(stage.leader(Key.FIRST), stage.leader(bike(1).stored().homeKey()));
        Machine sleeper = stage.cluster.machines.stream()
                .filter(machine -> !leaders.contains(machine))
                .findFirst()
                .orElseThrow();
        SimClient reader = stage.cluster.addClient(options -> options);
        warmUp(stage, reader);

        Runnable resume = suspend(sleeper.computer, reader.computer);
        long node = sleeper.host().self().getId();
        // Batches that waited in its links would tell it the time.
        stage.cluster.network.setCensor(message -> message.getPeer().getTo() == node
                ? message.toBuilder()
                        .clearCausalNanos()
                        .setPeer(PeerBatch.getDefaultInstance())
                        .build()
                : message);
        List<Outcome> outcomes = new ArrayList<>();
        stage.client.write(List.of(Edit.put(bike(1), PARIS)), outcomes::addAll);
        stage.world.runFor(200 * MILLIS);
        Runnable mend = hangDisks(stage, 5 * SECONDS);
        assertThat(outcomes).singleElement().matches(Outcome::saved);
        mend.run();
        restartAllBut(stage, sleeper, true);
        keepRangesFrom(stage, sleeper);
        resume.run();
        stage.world.runFor(300 * MILLIS);

        assertThat(answersForASecond(stage, reader))
                .allMatch(result -> result.error() != null || result.hits().size() == 2);
    }

    /** That peer may have forgotten when it backed a lease, and a witness that has slept would take its time from it. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aServersTokenChangesWhenItMeetsAPeerThatHasRestarted(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PARIS);
        Machine restarted = stage.cluster.machines.getFirst();
        Set<Long> tokens = new HashSet<>();
        stage.cluster.network.tap((from, _, message) -> {
            if (from != restarted.computer && message.getPing().getWitness() != 0) {
                tokens.add(message.getPing().getToken());
            }
        });
        warmUp(stage, stage.client);
        Set<Long> before = Set.copyOf(tokens);

        restarted.stop(false);
        restarted.start();
        stage.rest();
        tokens.clear();
        warmUp(stage, stage.client);

        assertThat(tokens).isNotEmpty().doesNotContainAnyElementsOf(before);
    }

    /** No disk syncs for so long, nor until what it returns is run. */
    private static Runnable hangDisks(Stage stage, long nanos) {
        long usual = stage.cluster.machines.getFirst().drive.syncNanos;
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 600 * SECONDS);
        stage.world.runFor(nanos);
        return () -> stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = usual);
    }

    /** Stale answers wait for the reader's links to restarted servers. */
    private static List<Result> answersForASecond(Stage stage, SimClient reader) {
        List<Result> answers = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            reader.read(AT_PARIS, Pace.EAGER, answers::add);
            stage.world.runFor(5 * MILLIS);
        }
        stage.cluster.await("the answers", 20, () -> answers.size() == 200);
        return answers;
    }

    /**
     * It gets no entries and no leases, but votes, and vouches for its peers' disks. No message shows the leap of a causal
     * clock, which would hide the loss of the rules that are tested with this.
     */
    private static void keepRangesFrom(Stage stage, Machine sleeper) {
        long node = sleeper.host().self().getId();
        stage.cluster.network.setCensor(message -> {
            Message.Builder censored = message.toBuilder()
                    .setCausalNanos(
                            message.getCausalNanos() % Duration.ofDays(1).toNanos());
            if (message.getPeer().getTo() == node) {
                censored.getPeerBuilder()
                        .clearGrants()
                        .clearRaft()
                        .addAllRaft(message.getPeer().getRaftList().stream()
                                .filter(raft -> raft.getType() != RaftMessage.Type.APPEND)
                                .toList());
            }
            return censored.build();
        });
    }

    private static void restartAllBut(Stage stage, Machine sleeper, boolean powerLoss) {
        List<Machine> rest = stage.cluster.machines.stream()
                .filter(machine -> machine != sleeper)
                .toList();
        rest.forEach(machine -> machine.stop(powerLoss));
        rest.forEach(Machine::start);
    }

    /** Of three servers, the two that restart wait for the sleeper, whose clock is as it was when the stream began. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aStreamThatSleptThroughARestartOfTheOtherServersKnowsThatItsNotesAreGone(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        Result result = sleepInStreamWithItsServer(stage, () -> {}, (sleeper, moveItems) -> {
            moveItems.run();
            stage.world.runFor(45 * SECONDS);
            restartAllBut(stage, sleeper, false);
        });

        assertThat(result.error()).hasMessageContaining("for longer than");
    }

    /** Of four servers, the three that restart go on by themselves, and cannot know how far their clocks had got. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
    void aStreamThatSleptWhileTheOtherServersWentOnAfterARestartIsWholeOrFails(long seed, boolean logsHang) {
        Stage stage = new Stage(seed, 4, Map.of());
        Runnable[] mend = {() -> {}};
        Result result = sleepInStreamWithItsServer(
                stage, () -> mend[0] = logsHang ? hangDisks(stage, 20 * SECONDS) : mend[0], (sleeper, moveItems) -> {
                    mend[0].run();
                    restartAllBut(stage, sleeper, true);
                    stage.world.runFor(8 * SECONDS);
                    moveItems.run();
                    stage.world.runFor(2 * SECONDS);
                });

        assertWholeOrOutlasted(result);
    }

    /**
     * The logs hang before the servers lose power, so the causal clocks resume from before the stream began. With {@code
     * oneSleeps}, the third server keeps its power, but has been paused since the logs began to hang.
     */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
    void aStreamThatSleptWhileItsServersRebootedIsWholeOrFails(long seed, boolean oneSleeps) {
        sleepThroughRestarts(new Stage(seed, 3, Map.of()), () -> {}, oneSleeps, true);
    }

    /** Each machine is paused while its log hangs, so its uptime no longer tells its causal clock. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void soIsOneThatSleptWhileOnlyTheirProcessesRestarted(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        Runnable pauseEach = () -> {
            for (int i = 0; i < 300; i++) {
                // Too short for an election, which the logs would not allow.
                Runnable resume = suspend(stage.cluster.machines.get(i % 3).computer);
                stage.world.runFor(200 * MILLIS);
                resume.run();
                stage.world.runFor(400 * MILLIS);
            }
        };
        sleepThroughRestarts(stage, pauseEach, false, false);
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "3, 6"})
    void rebootsOfOneMachineAtATimeMakeNoCausalClockLeap(long seed, int servers) {
        Stage stage = new Stage(seed, servers, Map.of());
        stage.populate(20);
        for (Machine machine : stage.cluster.machines) {
            machine.stop(true);
            stage.world.runFor(5 * SECONDS);
            machine.start();
            stage.world.runFor(2 * SECONDS);
        }

        assertThat(stage.cluster.machines)
                .allMatch(machine -> machine.host().calls().causalClock().now() < 3600 * SECONDS);
    }

    @Test
    void aCausalClockRunsOnWhileOnlyItsProcessIsDown() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.populate(20);
        Machine machine = stage.cluster.machines.getFirst();
        long before = machine.host().calls().causalClock().now();

        machine.stop(false);
        stage.world.runFor(10 * SECONDS);
        machine.start();

        assertThat(machine.host().calls().causalClock().now() - before).isBetween(9 * SECONDS, 11 * SECONDS);
    }

    private static void sleepThroughRestarts(
            Stage stage, Runnable whileLogsHang, boolean oneSleeps, boolean powerLoss) {
        List<Point> places = sortedPlaces(stage);
        for (int i = 0; i < places.size(); i++) {
            stage.put(bike(i), places.get(i));
        }
        stage.world.runFor(60 * SECONDS);
        Machine leader = stage.leader(Key.FIRST);
        Machine sleeper = stage.cluster.machines.stream()
                .filter(machine -> oneSleeps && machine != leader)
                .findFirst()
                .orElse(null);
        Runnable wake = () -> {};
        if (sleeper != null) {
            wake = suspend(sleeper.computer);
            // Batches that waited in its links would tell it the time.
            stage.cluster.network.setCensor(message ->
                    message.getPeer().getTo() == sleeper.host().self().getId()
                            ? message.toBuilder().clearCausalNanos().build()
                            : message);
        }
        Runnable mend = hangDisks(stage, 20 * SECONDS);
        whileLogsHang.run();
        SimClient reader = stage.cluster.addClient(options -> options.withPageBytes(50));
        reader.onFailure(_ -> {});
        Question town = Question.search(stage.town.whole());
        assertThat(reader.readNow(town).hits()).hasSize(60);
        List<Result> results = new ArrayList<>();
        reader.read(town.as(Kind.STREAM), new Pace(100 * MILLIS, 0), results::add);
        stage.world.runFor(150 * MILLIS);

        Runnable resume = suspend(reader.computer);
        mend.run();
        restartAllBut(stage, sleeper, powerLoss);
        stage.cluster.network.setCensor(message -> message);
        wake.run();
        stage.world.runFor(5 * SECONDS);
        IntStream.range(1, places.size()).forEach(i -> stage.put(bike(i), places.getFirst()));
        stage.world.runFor(10 * SECONDS);
        assertThat(results).isEmpty();
        resume.run();
        stage.cluster.await("the stream's end", 30, () -> !results.isEmpty());

        assertWholeOrOutlasted(results.getFirst());
    }

    private static void assertWholeOrOutlasted(Result result) {
        if (result.error() == null) {
            assertThat(result.hits()).hasSize(60);
        } else {
            assertThat(result.error()).hasMessageContaining("for longer than");
        }
    }

    /** {@code meanwhile} is given the sleeper, and what moves the items to ground that the stream has read. */
    private static Result sleepInStreamWithItsServer(
            Stage stage, Runnable before, BiConsumer<Machine, Runnable> meanwhile) {
        List<Point> places = sortedPlaces(stage);
        for (int i = 0; i < places.size(); i++) {
            stage.put(bike(i), places.get(i));
        }
        stage.world.runFor(60 * SECONDS);
        before.run();
        Machine sleeper =
                stage.cluster.holders(stage.cluster.rangeOf(Key.FIRST)).getLast();
        SimClient reader = stage.cluster.addClient(options -> options.withPageBytes(50));
        reader.onFailure(_ -> {});
        Runnable rejoin = stage.cluster.network.separate(List.of(reader.computer), others(stage, sleeper));
        Question town = Question.search(stage.town.whole());
        assertThat(reader.readNow(town).hits()).hasSize(60);
        List<Result> results = new ArrayList<>();
        reader.read(town.as(Kind.STREAM), new Pace(100 * MILLIS, 0), results::add);
        stage.world.runFor(150 * MILLIS);

        Runnable resume = suspend(reader.computer, sleeper.computer);
        Runnable reconnect = stage.cluster.network.separate(List.of(sleeper.computer), others(stage, sleeper));
        meanwhile.accept(
                sleeper, () -> IntStream.range(1, places.size()).forEach(i -> stage.put(bike(i), places.getFirst())));
        assertThat(results).isEmpty();
        rejoin.run();
        if (stage.cluster.machines.size() == 3) {
            reconnect.run();
            keepRangesFrom(stage, sleeper);
        }
        resume.run();
        stage.cluster.await("the stream's end", 30, () -> !results.isEmpty());
        return results.getFirst();
    }

    @Test
    void aSearchsExplanationNamesItsWitness() {
        Stage stage = new Stage(1, 3, Map.of());
        stage.put(bike(0), PARIS);
        warmUp(stage, stage.client);
        Set<Computer> contacted = new HashSet<>();
        stage.cluster.network.tap((from, to, _) -> {
            if (from == stage.client.computer) {
                contacted.add(to);
            }
        });
        var answer = stage.client.client.search(Search.circle(48.85, 2.35, 1));
        stage.cluster.await("the answer", 1, answer::isDone);

        assertThat(answer.join().explain().servers()).hasSize(2).hasSameSizeAs(contacted);
    }

    /** The client has lately heard other servers. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSearchOfManyPagesPingsOnlyTheReplicasOfItsGround(long seed) {
        Stage stage = new Stage(seed, 9, Map.of("merge.after-ms", "600000"));
        stage.populate(60);
        Key far = Stage.key(bike(100), SYDNEY);
        Key near = Stage.key(bike(0), PARIS);
        stage.split(new Key((far.cell() >>> 1) + (near.cell() >>> 1), 0));
        stage.moveAway(far);
        stage.put(bike(100), SYDNEY);
        SimClient reader = stage.cluster.addClient(options -> options.withPageBytes(50));
        assertThat(reader.readNow(Question.search(new Area.Circle(SYDNEY, 1))).hits())
                .hasSize(1);
        Set<Computer> contacted = new HashSet<>();
        stage.cluster.network.tap((from, to, message) -> {
            // The map is refreshed by a timer, not by a search.
            if (from == reader.computer && !message.hasMap()) {
                contacted.add(to);
            }
        });
        var answer = reader.client.search(Search.circle(48.85, 2.35, 10_000));
        stage.cluster.await("the answer", 1, answer::isDone);

        List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(near));
        assertThat(answer.join().explain().requests()).isGreaterThan(1);
        assertThat(contacted)
                .isSubsetOf(holders.stream().map(machine -> machine.computer).toList());
    }

    private static void warmUp(Stage stage, SimClient reader) {
        for (int i = 0; i < 30; i++) {
            assertThat(reader.readNow(AT_PARIS).hits()).hasSize(1);
            stage.world.runFor(100 * MILLIS);
        }
    }

    /** The second follower has logged the move, and all but the leader then sleep while the first one's lease runs out. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void norDoesItHelpThatTheWitnessSleptToo(long seed) {
        // The leader must not step down before the lease has run out.
        Stage stage = new Stage(seed, 6, Map.of("raft.election-ticks", "25"));
        stage.world.runFor(30 * SECONDS);
        Machine leader = stage.leader(Key.FIRST);
        List<Machine> followers = stage.cluster.holders(stage.cluster.rangeOf(Key.FIRST)).stream()
                .filter(machine -> machine != leader)
                .toList();
        Machine witness = followers.getFirst();
        Machine behind = followers.getLast();
        Name bike = IntStream.range(0, 1000)
                .mapToObj(Stage::bike)
                .filter(name -> Collections.disjoint(
                        followers,
                        stage.cluster.holders(
                                stage.cluster.rangeOf(name.stored().homeKey()))))
                .findFirst()
                .orElseThrow();
        stage.put(bike, PARIS);
        SimClient reader = stage.cluster.addClient(options -> options);
        stage.cluster.network.separate(List.of(reader.computer), List.of(leader.computer));
        warmUp(stage, reader);

        Runnable resumeFirst = suspend(behind.computer, reader.computer);
        stage.cluster.network.separate(List.of(behind.computer), others(stage, behind));
        List<Outcome> outcomes = new ArrayList<>();
        stage.client.onFailure(_ -> {});
        stage.client.write(List.of(Edit.put(bike, SYDNEY)), outcomes::addAll);
        stage.world.runFor(200 * MILLIS);
        Runnable resumeSecond = suspend(witness.computer);
        stage.cluster.network.separate(List.of(witness.computer), others(stage, witness));
        stage.world.runFor(3 * SECONDS);
        boolean saved = outcomes.stream().anyMatch(Outcome::saved);
        resumeFirst.run();
        resumeSecond.run();

        assertThat(answersAtParis(stage, reader))
                .allMatch(result -> !saved || result.hits().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void readsThatLeaveTogetherShareAWitness(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), PARIS);
        assertThat(stage.client.readNow(AT_PARIS).hits()).hasSize(1);
        stage.world.runFor(3 * SECONDS);
        List<Message> pings = new ArrayList<>();
        stage.cluster.network.tap((from, _, message) -> {
            if (from == stage.client.computer && message.hasPing()) {
                pings.add(message);
            }
        });
        List<Result> results = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            stage.client.read(AT_PARIS, Pace.EAGER, results::add);
        }
        stage.cluster.await("the answers", 1, () -> results.size() == 20);

        assertThat(pings).hasSizeBetween(1, 4);
    }

    /** Returns what lets the reader reach the other servers again. */
    private static Runnable readOnlyAt(Stage stage, SimClient reader, Machine server) {
        Runnable rejoin = stage.cluster.network.separate(List.of(reader.computer), others(stage, server));
        assertThat(reader.readNow(AT_PARIS).hits()).hasSize(1);
        stage.world.runFor(SECONDS);
        assertThat(reader.readNow(AT_PARIS).hits()).hasSize(1);
        return rejoin;
    }

    private static List<Result> answersAtParis(Stage stage, SimClient reader) {
        List<Result> results = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            reader.read(AT_PARIS, Pace.EAGER, results::add);
            stage.world.runFor(3 * MILLIS);
        }
        stage.world.runFor(300 * MILLIS);
        return results;
    }

    private static Runnable suspend(Computer... computers) {
        List<Runnable> resumes = Stream.of(computers).map(Computer::suspend).toList();
        return () -> resumes.forEach(Runnable::run);
    }

    /** The stream goes on at another server, and the only clock that can time it has stood still with the reader's. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aStreamThatSleptWithItsServerStillFindsWhatMoved(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        List<Point> places = sortedPlaces(stage);
        for (int i = 0; i < places.size(); i++) {
            stage.put(bike(i), places.get(i));
        }
        Machine sleeper = stage.cluster.machines.getLast();
        SimClient reader = stage.cluster.addClient(options -> options.withPageBytes(50));
        Runnable rejoin = stage.cluster.network.separate(List.of(reader.computer), others(stage, sleeper));
        Question town = Question.search(stage.town.whole());
        assertThat(reader.readNow(town).hits()).hasSize(60);
        List<Result> results = new ArrayList<>();
        reader.read(town.as(Kind.STREAM), new Pace(100 * MILLIS, 0), results::add);
        stage.world.runFor(150 * MILLIS);

        Runnable resume = suspend(reader.computer, sleeper.computer);
        Runnable reconnect = stage.cluster.network.separate(List.of(sleeper.computer), others(stage, sleeper));
        for (int i = 1; i < places.size(); i++) {
            stage.put(bike(i), places.getFirst());
        }
        stage.world.runFor(10 * SECONDS);
        assertThat(results).isEmpty();
        rejoin.run();
        resume.run();
        stage.cluster.await("the stream's end", 30, () -> !results.isEmpty());
        reconnect.run();

        assertThat(results.getFirst().hits()).hasSize(60);
        stage.finish();
    }

    /** The query is sent before the pause and read after it, when the server has learned of only half of a move. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aReplyThatSpansAPauseIsNotTakenForOneInstant(long seed) {
        readAcrossAPause(seed, false, false);
    }

    /** The server finds that out by itself, with no witness. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void norIfTheClientSleptToo(long seed) {
        readAcrossAPause(seed, true, false);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void norIfTheOtherTwoServersRebootedAfterTheMove(long seed) {
        readAcrossAPause(seed, true, true);
    }

    private static void readAcrossAPause(long seed, boolean clientSleeps, boolean othersReboot) {
        Stage stage = new Stage(seed, 3, Map.of("merge.after-ms", "600000"));
        UnaryOperator<Message> usual = clientSleeps ? Stage::withoutWitnesses : UnaryOperator.identity();
        stage.cluster.network.setCensor(usual::apply);
        List<Point> places = sortedPlaces(stage);
        Key to = Stage.key(bike(0), places.getLast());
        stage.split(new Key(places.getLast().cell(), 0));
        stage.put(bike(0), places.getFirst());
        stage.rest();
        List<Machine> leaders = List.of(stage.leader(Key.FIRST), stage.leader(to));
        Machine sleeper = stage.cluster.machines.stream()
                .filter(machine -> !leaders.contains(machine))
                .findFirst()
                .orElseThrow();
        SimClient reader = stage.cluster.addClient(options -> options);
        Runnable rejoin = stage.cluster.network.separate(List.of(reader.computer), others(stage, sleeper));
        Question town = Question.search(stage.town.whole());
        assertThat(reader.readNow(town).hits()).hasSize(1);
        stage.world.runFor(SECONDS);

        Runnable deliver = stage.cluster.network.cut(List.of(reader.computer), List.of(sleeper.computer));
        List<Result> results = new ArrayList<>();
        reader.read(town, Pace.EAGER, results::add);
        stage.world.runFor(MILLIS);
        Runnable resume = clientSleeps ? suspend(sleeper.computer, reader.computer) : suspend(sleeper.computer);
        long behind = stage.cluster.rangeOf(to).getId();
        long node = sleeper.host().self().getId();
        stage.cluster.network.setCensor(message -> message.getPeer().getTo() != node
                ? usual.apply(message)
                : usual.apply(message).toBuilder()
                        .setPeer(message.getPeer().toBuilder()
                                .clearRaft()
                                .addAllRaft(message.getPeer().getRaftList().stream()
                                        .filter(raft -> raft.getRange() != behind)
                                        .toList()))
                        .build());
        stage.put(bike(0), places.getLast());
        if (othersReboot) {
            restartAllBut(stage, sleeper, true);
        }
        resume.run();
        stage.world.runFor(50 * MILLIS);
        deliver.run();
        stage.world.runFor(400 * MILLIS);
        stage.cluster.network.setCensor(message -> message);
        rejoin.run();

        stage.finish();
        assertThat(results.getFirst().hits()).hasSize(1);
    }

    private static List<Computer> others(Stage stage, Machine sleeper) {
        return stage.cluster.machines.stream()
                .filter(machine -> machine != sleeper)
                .map(machine -> machine.computer)
                .toList();
    }

    private static List<Point> sortedPlaces(Stage stage) {
        return Stream.generate(stage.town::place)
                .limit(60)
                .sorted(Comparator.comparingLong(Point::cell))
                .toList();
    }

    /** An item leaves ground that is yet to be read for ground that has been, while the reader's clock stands still. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aStreamThatSleptStillFindsWhatMoved(long seed) {
        assertThat(sleepInStream(seed, 3 * SECONDS).hits()).hasSize(60);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aStreamThatSleptPastTheNotesFails(long seed) {
        assertThat(sleepInStream(seed, 40 * SECONDS).error()).hasMessageContaining("for longer than");
    }

    private static Result sleepInStream(long seed, long sleepNanos) {
        Stage stage = new Stage(seed, 3, Map.of());
        List<Point> places = sortedPlaces(stage);
        for (int i = 0; i < places.size(); i++) {
            stage.put(bike(i), places.get(i));
        }
        Machine beside = seed % 2 == 0 ? stage.cluster.machines.getLast() : null;
        SimClient reader = stage.cluster.addClient(options -> options.withPageBytes(50), beside);
        List<Result> results = new ArrayList<>();
        reader.read(Question.search(stage.town.whole()).as(Kind.STREAM), new Pace(100 * MILLIS, 0), results::add);
        stage.world.runFor(150 * MILLIS);

        Runnable resume = reader.computer.suspend();
        for (int i = 1; i < places.size(); i++) {
            stage.put(bike(i), places.getFirst());
        }
        stage.world.runFor(sleepNanos);
        assertThat(results).isEmpty();
        resume.run();
        stage.finish();
        return results.getFirst();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noQueryWaitsForALease(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        Question town = Question.search(stage.town.whole());
        SimClient reader = stage.cluster.addClient(options -> options);
        stage.world.runFor(2 * SECONDS);
        long waited = stage.cluster.total("queries_waited");

        for (long gap : List.of(2 * SECONDS, MILLIS, 100 * MILLIS, 3 * SECONDS, 20 * SECONDS, 400 * SECONDS)) {
            stage.world.runFor(gap);
            assertThat(reader.readNow(town).hits()).hasSize(1);
        }

        assertThat(stage.cluster.total("queries_waited")).isEqualTo(waited);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void norDoesThatOfAGatewayOnAServersMachine(long seed) {
        Stage stage = new Stage(seed, 3, Map.of());
        stage.put(bike(0), stage.town.place());
        SimClient gateway = stage.cluster.addClient(options -> options, stage.cluster.machines.getFirst());
        Question town = Question.search(stage.town.whole());
        assertThat(gateway.readNow(town).hits()).hasSize(1);
        stage.world.runFor(2 * SECONDS);
        long waited = stage.cluster.total("queries_waited");

        for (int i = 0; i < 100; i++) {
            assertThat(gateway.readNow(town).hits()).hasSize(1);
        }

        assertThat(stage.cluster.total("queries_waited")).isEqualTo(waited);
    }
}
