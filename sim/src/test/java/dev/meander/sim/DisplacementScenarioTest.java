package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.MeanderException;
import dev.meander.geo.Key;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Protos;
import dev.meander.server.range.store.SavedState;
import dev.meander.sim.check.Area;
import dev.meander.sim.check.Point;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.cluster.Operator;
import dev.meander.testkit.KnownIssue;
import dev.meander.wire.Command;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.RaftMessage;
import dev.meander.wire.RaftState;
import dev.meander.wire.ReplicaRecord;
import dev.meander.wire.SnapshotChunk;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter lags while its range splits, and the old range then loses its two other servers. The new one needs that voter. */
class DisplacementScenarioTest {
    private static final Point OLD = new Point(-33.86, 18.4);
    private static final Point NEW = new Point(48.85, 2.35);
    private static final Key CUT = new Key(NEW.cell(), 0);

    private final Stage stage = new Stage(1, 4, Map.of("merge.after-ms", "600000", "repair.after-ms", "600000"));
    private final long old = stage.cluster.rangeOf(CUT).getId();
    private final List<Machine> holders = stage.cluster.holders(stage.cluster.rangeOf(CUT));
    private final Machine behind = holders.get(0);
    private final Machine shared = holders.get(1);
    private final Machine spare = stage.cluster.machines.stream()
            .filter(machine -> !holders.contains(machine))
            .findAny()
            .orElseThrow();

    DisplacementScenarioTest() {
        assertThat(OLD.cell()).isLessThan(NEW.cell());
        stage.put(bike(0), OLD);
        stage.put(bike(1), NEW);
        stage.lead(CUT, behind);
        stage.lead(CUT, shared);
        stage.world.runFor(2 * SECONDS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOldRangeStillServesWithOneOfTheTwoBack(boolean restarted) {
        List<Runnable> resumes = splitAndLoseTheOthers(_ -> true);
        assertAnswers(NEW);
        if (restarted) {
            behind.stop(true);
            behind.start();
            stage.world.runFor(10 * SECONDS);
        }

        resumes.getLast().run();
        stage.world.runFor(10 * SECONDS);
        assertAnswers(OLD);
        resumes.getFirst().run();
        stage.finish();
    }

    @Test
    void aVoterThatHasLoggedTheSplitAppliesIt() {
        boolean[] logged = {false};
        List<Runnable> resumes = splitAndLoseTheOthers(message -> {
            boolean lost = logged[0];
            logged[0] |= message.getEntriesList().stream()
                    .anyMatch(entry ->
                            Protos.parse(Command.parser(), entry.getCommand()).hasSplit());
            return lost;
        });
        assertAnswers(NEW);
        assertThat(saved()).isPresent();
        resumes.forEach(Runnable::run);
        stage.finish();
    }

    @Test
    void theNewRangeServesThoughTheVoterHasLoggedAnotherSplitThatWasNeverCommitted() {
        stage.lead(CUT, behind);
        stage.cluster.network.setCensor(message -> without(message, _ -> true));
        Order.Split.Builder split = Order.Split.newBuilder().addKeys(Wire.of(CUT));
        stage.cluster.order(Order.newBuilder().setRange(old).setSplit(split));
        stage.world.runFor(5 * SECONDS);
        List<Runnable> resumes = splitAndLoseTheOthers(_ -> true);
        assertWaitsFor(resumes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNewRangeServesThoughTheVoterHasRestarted(boolean torn) {
        split(_ -> true);
        Runnable resumeShared = shared.pause();
        stage.world.runFor(10 * SECONDS);
        // A peer that ran throughout would end the doubt.
        List<Machine> rest = stage.cluster.machines.stream()
                .filter(machine -> machine != shared)
                .toList();
        rest.forEach(machine -> machine.stop(true));
        if (torn) {
            behind.drive.image.tearLogTail(false);
        }
        rest.forEach(Machine::start);
        stage.world.runFor(15 * SECONDS);
        assertThat(behind.host().confirmed()).isTrue();
        List<Runnable> resumes = List.of(resumeShared, spare.pause());
        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(20 * SECONDS);

        if (torn) {
            assertWaitsFor(resumes);
        } else {
            assertAnswers(NEW);
        }
    }

    /** The known issue: the new range answers only once the others are back. */
    private void assertWaitsFor(List<Runnable> resumes) {
        MeanderException error =
                stage.client.readNow(Question.search(new Area.Circle(NEW, 0))).error();
        resumes.forEach(Runnable::run);
        stage.world.runFor(10 * SECONDS);
        assertAnswers(NEW);
        KnownIssue.shows("has no majority", () -> assertThat(error).isNull());
    }

    @Test
    void aRecoveryFindsTheRowsOfTheDisplacedReplica() {
        splitAndLoseTheOthers(_ -> true);
        assertAnswers(NEW);
        Stream.of(shared, spare).forEach(machine -> machine.stop(true));
        new Operator(stage.cluster).recover();
        assertAnswers(OLD);
    }

    @Test
    void itReturnsWithItsVoteAndOnlyByACopyThatIsUpToDate() {
        RaftState before = saved().orElseThrow();
        assertThat(before.getVote()).isNotZero();
        List<Runnable> resumes = splitAndLoseTheOthers(_ -> true);
        behind.stop(true);
        behind.start();

        offerOnly(raft -> raft.setBaseIndex(1).setBaseTerm(1));
        resumes.getLast().run();
        stage.world.runFor(15 * SECONDS);
        assertThat(saved()).isEmpty();

        offerOnly(raft -> raft.setTerm(before.getTerm()));
        stage.cluster.await("the copy", 10, () -> saved().isPresent());
        assertThat(saved().orElseThrow().getVote()).isEqualTo(before.getVote());
    }

    /** Changes what the copies of the old range say of its log, and lets no election begin. */
    private void offerOnly(Consumer<RaftState.Builder> change) {
        stage.cluster.network.setCensor(message -> {
            SnapshotChunk chunk = message.getSnapshot();
            if (chunk.getRecord().getRange().getId() != old) {
                return without(message, part -> part.getType() == RaftMessage.Type.PRE_VOTE_REPLY);
            }
            Message.Builder changed = message.toBuilder();
            change.accept(changed.getSnapshotBuilder().getRecordBuilder().getRaftBuilder());
            return changed.build();
        });
    }

    /** Gives the ways to resume {@code shared} and {@code spare}. */
    private List<Runnable> splitAndLoseTheOthers(Predicate<RaftMessage> missed) {
        split(missed);
        List<Runnable> resumes = Stream.of(shared, spare).map(Machine::pause).toList();
        stage.cluster.network.setCensor(message -> message);
        stage.world.runFor(20 * SECONDS);
        return resumes;
    }

    /** Leaves {@code behind} without copies, and without the messages that it {@code missed}. */
    private void split(Predicate<RaftMessage> missed) {
        long behindId = behind.host().self().getId();
        stage.cluster.network.setCensor(
                message -> Ids.nodeOf(message.getSnapshot().getRecord().getReplica()) == behindId
                        ? Message.getDefaultInstance()
                        : message.getPeer().getTo() == behindId ? without(message, missed) : message);
        stage.split(CUT);
        stage.place(Key.FIRST, List.of(behind, shared, spare));
    }

    private Message without(Message message, Predicate<RaftMessage> lost) {
        List<RaftMessage> kept = message.getPeer().getRaftList().stream()
                .filter(part -> part.getRange() != old || !lost.test(part))
                .toList();
        return message.hasPeer()
                ? message.toBuilder()
                        .setPeer(message.getPeer().toBuilder().clearRaft().addAllRaft(kept))
                        .build()
                : message;
    }

    private Optional<RaftState> saved() {
        return SavedState.read(behind.drive.image.recovered(), new SplittableRandom(0)).replicas().stream()
                .filter(copy -> copy.getRange().getId() == old)
                .map(ReplicaRecord::getRaft)
                .findAny();
    }

    private void assertAnswers(Point place) {
        var result = stage.client.readNow(Question.search(new Area.Circle(place, 0)));
        assertThat(result.error()).isNull();
        assertThat(result.hits()).hasSize(1);
    }
}
