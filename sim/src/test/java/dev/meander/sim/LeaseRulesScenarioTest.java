package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.protocol.CausalClock;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.query.PlainSearches;
import dev.meander.server.query.QueryService;
import dev.meander.server.range.core.Replica;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.load.SimClient.Pace;
import dev.meander.sim.load.SimClient.Result;
import dev.meander.wire.Failure;
import dev.meander.wire.LogEntry;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.RaftMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rules of leases and witnesses whose loss other rules hide in nearly every run. These watch the rules themselves. */
class LeaseRulesScenarioTest {
    private static final Point PLACE = new Point(48.85, 2.35);
    private static final Question HERE = Question.search(new Area.Circle(PLACE, 100));

    private final Stage stage = new Stage(1, 3, Map.of("merge.after-ms", "600000"));

    LeaseRulesScenarioTest() {
        stage.put(bike(0), PLACE);
    }

    /** Either its thread stalls, or the loop meanwhile hears that this server's clock has stood still. */
    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void aSearchOfTwoRangesIsRunAgainIfALeaseEndsMeanwhile(boolean stalls, boolean flat) {
        stage.cluster.network.setFlatFrames(flat);
        stage.split(new Key(PLACE.cell(), 0));
        stage.rest();
        warmUp();
        List<Message> replies = new ArrayList<>();
        stage.cluster.network.tap((_, _, message) -> {
            if (message.hasQueryReply()) {
                replies.add(message);
            }
        });
        boolean[] interrupted = {false};
        for (Machine server : stage.cluster.machines) {
            CausalClock clock = server.host().calls().causalClock();
            server.loop().beforeEachReading(() -> {
                if (!interrupted[0] && isEndOfSearch(flat ? PlainSearches.class : QueryService.class)) {
                    interrupted[0] = true;
                    if (stalls) {
                        server.loop().standStill(1500 * MILLIS);
                    } else {
                        clock.observe(clock.now() + 1500 * MILLIS);
                    }
                }
            });
        }

        warmUp();

        assertThat(interrupted[0]).isTrue();
        assertThat(replies)
                .isNotEmpty()
                .allMatch(
                        reply -> reply.getCausalNanos() - reply.getQueryReply().getReadAtNanos() < SECONDS);
    }

    private static boolean isEndOfSearch(Class<?> type) {
        return StackWalker.getInstance()
                .walk(frames -> frames.dropWhile(frame -> !frame.getMethodName().equals("nanos"))
                        .skip(1)
                        .limit(1)
                        .anyMatch(frame -> frame.getClassName().equals(type.getName())
                                && frame.getMethodName().equals("search")));
    }

    @Test
    void newMembersAreProposedUnderAnEpochThatNoHeartbeatHasNamed() {
        Machine leader = stage.leader(Key.FIRST);
        long range = stage.cluster.rangeOf(Key.FIRST).getId();
        long follower = id(followerOf(leader));
        long[] named = {0};
        Map<Long, Boolean> endedByIndex = new HashMap<>();
        stage.cluster.network.tap((_, _, message) -> {
            for (RaftMessage raft : message.getPeer().getRaftList()) {
                if (raft.getRange() == range && Ids.nodeOf(raft.getTo()) == follower) {
                    for (int i = 0; i < raft.getEntriesCount(); i++) {
                        if (raft.getEntries(i).hasMembers()) {
                            endedByIndex.putIfAbsent(
                                    raft.getIndex() + i, message.getPeer().getEpoch() != named[0]);
                        }
                    }
                    named[0] = raft.getType() == RaftMessage.Type.HEARTBEAT ? raft.getEpoch() : named[0];
                }
            }
        });
        // Heartbeats then go between the steps of the move.
        stage.cluster.machines.forEach(machine -> machine.drive.syncNanos = 150 * MILLIS);

        addVoter(message -> message, () -> isFinal(leader));
        stage.world.runFor(SECONDS);

        assertThat(endedByIndex).hasSizeGreaterThanOrEqualTo(3).doesNotContainValue(false);
    }

    /** Such a reader names the old voters as its witnesses. */
    @Test
    void aJointConfigurationIsNotLeftWhileAReaderThatLacksItHasALease() {
        Machine leader = stage.leader(Key.FIRST);
        Machine reader = followerOf(leader);

        addVoter(
                message -> message.getPeer().getTo() == id(reader)
                                && message.getPeer().getRaftList().stream()
                                        .flatMap(raft -> raft.getEntriesList().stream())
                                        .map(LogEntry::getMembers)
                                        .anyMatch(members -> members.getOldVotersCount() > 0)
                        ? message.toBuilder()
                                .setPeer(message.getPeer().toBuilder().clearRaft())
                                .build()
                        : message,
                () -> isFinal(leader));

        assertThat(ground(reader).descriptor().getMembers().getVotersCount()).isEqualTo(3);
        assertThat(ground(reader).mayAnswer(reader.loop().nanos())).isFalse();
    }

    @Test
    void aLeaseUnderAJointConfigurationNeedsWitnessesAmongTheOldVotersToo() {
        warmUp();
        List<Message> queries = new ArrayList<>();
        stage.cluster.network.setCensor(message -> {
            Message.Builder joint = message.toBuilder();
            if (message.hasLease()) {
                joint.getLeaseBuilder()
                        .getGroupsBuilder(0)
                        .addOldVoters(Ids.replica(Ids.newNode(stage.world.random()), 1));
            } else if (message.hasQuery()) {
                queries.add(message);
            }
            return joint.build();
        });

        assertThat(stage.client.readNow(HERE).hits()).hasSize(1);

        assertThat(queries.getFirst().getNewLease()).isFalse();
        assertThat(queries.getLast().getNewLease()).isTrue();
    }

    @Test
    void aServerWhoseDiskIsNotVouchedForIsNoWitness() {
        warmUp();
        Machine waiting = stage.cluster.machines.getLast();
        stage.cluster.network.separate(
                List.of(waiting.computer),
                List.of(stage.cluster.machines.get(0).computer, stage.cluster.machines.get(1).computer));
        waiting.stop(false);
        waiting.start();
        stage.cluster.network.separate(
                List.of(stage.client.computer), List.of(stage.cluster.machines.getFirst().computer));
        List<Long> testimonies = new ArrayList<>();
        stage.cluster.network.tap((from, _, message) -> {
            if (from == waiting.computer && message.hasPing()) {
                testimonies.add(message.getPing().getWitness());
            }
        });

        warmUp();

        assertThat(testimonies).containsOnly(0L);
    }

    /** It asks no witness, so it takes no lease from before its request. */
    @Test
    void anExportThatSleptWithItsServerWaitsForANewLease() {
        Machine sleeper = stage.cluster.machines.getLast();
        var others = List.of(stage.cluster.machines.get(0).computer, stage.cluster.machines.get(1).computer);
        var reader = stage.cluster.addClient(options -> options);
        List<Message> pages = new ArrayList<>();
        assertThat(reader.readNow(HERE).hits()).hasSize(1);
        stage.world.runFor(3 * SECONDS);
        assertThat(reader.readNow(Question.export(List.of())).hits()).hasSize(1);
        stage.cluster.network.tap((from, _, message) -> {
            if (from == sleeper.computer && message.hasScanReply()) {
                pages.add(message);
            }
        });

        List<Runnable> resumes = List.of(sleeper.computer.suspend(), reader.computer.suspend());
        stage.cluster.network.separate(List.of(sleeper.computer), others);
        stage.put(bike(1), PLACE);
        resumes.forEach(Runnable::run);
        List<Result> results = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            reader.read(Question.export(List.of()), Pace.EAGER, results::add);
        }
        stage.cluster.await("the exports", 30, () -> results.size() == 10);

        assertThat(pages).isEmpty();
    }

    /** The other servers refuse pages for a while, so the client's choice of a replica cannot spare the sleeper. */
    @Test
    void anExportThatMustAskTheServerThatSleptWithItMissesNoWrite() {
        Machine sleeper = followerOf(stage.leader(Key.FIRST));
        var others = stage.cluster.machines.stream()
                .filter(machine -> machine != sleeper)
                .map(machine -> machine.computer)
                .toList();
        var reader = stage.cluster.addClient(options -> options);
        assertThat(reader.readNow(HERE).hits()).hasSize(1);
        stage.world.runFor(3 * SECONDS);
        assertThat(reader.readNow(Question.export(List.of())).hits()).hasSize(1);
        List<Boolean> leasedWhenAsked = new ArrayList<>();
        List<Message> pages = new ArrayList<>();
        stage.cluster.network.tap((from, to, message) -> {
            if (to == sleeper.computer && message.hasScan()) {
                leasedWhenAsked.add(ground(sleeper).mayAnswer(sleeper.loop().nanos()));
            } else if (from == sleeper.computer && message.hasScanReply()) {
                pages.add(message);
            }
        });
        // The others are ahead of it by the pause.
        CausalClock sleepers = sleeper.host().calls().causalClock();
        stage.cluster.network.setCensor(message -> message.hasScanReply() && message.getCausalNanos() > sleepers.now()
                ? message.toBuilder()
                        .setFailure(Wire.failure(Failure.Code.OVERLOADED, "refused by the scenario"))
                        .build()
                : message);

        List<Runnable> resumes = List.of(sleeper.computer.suspend(), reader.computer.suspend());
        stage.cluster.network.separate(List.of(sleeper.computer), others);
        stage.put(bike(1), PLACE);
        resumes.forEach(Runnable::run);
        List<Result> results = new ArrayList<>();
        reader.read(Question.export(List.of()), Pace.EAGER, results::add);
        stage.world.runFor(2 * SECONDS);
        stage.cluster.network.setCensor(message -> message);
        stage.cluster.await("the export", 30, () -> !results.isEmpty());

        assertThat(leasedWhenAsked).contains(true);
        assertThat(pages).isEmpty();
        assertThat(results.getFirst().hits()).hasSize(2);
    }

    private void warmUp() {
        for (int i = 0; i < 30; i++) {
            assertThat(stage.client.readNow(HERE).hits()).hasSize(1);
            stage.world.runFor(100 * MILLIS);
        }
    }

    /** Orders a fourth voter, and runs until the very moment that the condition holds. The planner's orders are lost. */
    private void addVoter(UnaryOperator<Message> censor, BooleanSupplier until) {
        stage.cluster.network.setCensor(message -> message.getControl().hasOrders()
                ? message.toBuilder()
                        .setControl(message.getControl().toBuilder()
                                .setOrders(message.getControl().getOrders().getDefaultInstanceForType()))
                        .build()
                : censor.apply(message));
        stage.cluster.startServers(1);
        stage.world.runFor(15 * SECONDS);
        stage.cluster.order(Order.newBuilder()
                .setRange(stage.cluster.rangeOf(Key.FIRST).getId())
                .setMove(Order.Move.newBuilder().setAdd(id(stage.cluster.machines.getLast()))));
        for (int millis = 0; !until.getAsBoolean(); millis++) {
            assertThat(millis).isLessThan(30_000);
            stage.world.runFor(MILLIS);
        }
    }

    private static boolean isFinal(Machine leader) {
        var members = ground(leader).raft().members();
        return members.getVotersCount() == 4 && members.getOldVotersCount() == 0;
    }

    private Machine followerOf(Machine leader) {
        return stage.cluster.machines.stream()
                .filter(machine -> machine != leader)
                .findFirst()
                .orElseThrow();
    }

    private static Replica ground(Machine machine) {
        return machine.node().groundReplicas().iterator().next();
    }

    private static long id(Machine machine) {
        return machine.host().self().getId();
    }

    /** The old leader has logged the caretaker's removal from the readers, and commits that once it is elected again. */
    @Test
    void nobodyWhoWouldOverlookACaretakersLeaseIsElectedBeforeItEnds() {
        Stage slow = new Stage(1, 3, Map.of("lease.ms", "5000"));
        slow.put(bike(0), PLACE);
        slow.rest();
        Machine full = slow.cluster.machines.getLast();
        full.drive.nearlyFull++;
        slow.world.runFor(5 * SECONDS);
        full.drive.freeBytes = 0;
        Machine old = slow.leader(Key.FIRST);
        Machine caretaker = slow.cluster.machines.get(1 - slow.cluster.machines.indexOf(old));

        var _ = slow.cluster.network.separate(List.of(old.computer), List.of(caretaker.computer));
        slow.cluster.await(
                "the removal",
                20,
                () -> ground(old).raft().lastIndex() > ground(old).applied());
        Runnable reunite = slow.cluster.network.separate(List.of(old.computer), List.of(full.computer));
        slow.cluster.await(
                "a lease",
                20,
                () -> ground(caretaker).mayAnswer(caretaker.loop().nanos()));
        slow.world.runFor(2 * SECONDS);
        var _ = slow.cluster.network.separate(List.of(caretaker.computer), List.of(full.computer));
        reunite.run();
        full.drive.freeBytes = 1L << 40;
        slow.cluster.await("the old leader", 20, () -> ground(old).leadership().isPresent());

        assertThat(ground(old).descriptor().getReadersList())
                .doesNotContain(ground(caretaker).self());
        assertThat(ground(caretaker).mayAnswer(caretaker.loop().nanos())).isFalse();
    }
}
