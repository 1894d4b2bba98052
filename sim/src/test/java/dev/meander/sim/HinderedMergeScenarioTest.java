package dev.meander.sim;

import static dev.meander.sim.Stage.bike;
import static dev.meander.sim.world.World.MICROS;
import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Calls;
import dev.meander.protocol.Wire;
import dev.meander.sim.cluster.Machine;
import dev.meander.sim.world.DiskImage;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeMend;
import dev.meander.wire.IndexTable;
import dev.meander.wire.MergeSignal;
import dev.meander.wire.Message;
import dev.meander.wire.Order;
import dev.meander.wire.RecoveryRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge needs all three servers, and one of them fails it. The right range must not spend its time frozen. */
class HinderedMergeScenarioTest {
    private static final long STEP_NANOS = 100 * MILLIS;

    private final Stage stage = new Stage(1, 3, Map.of("merge.after-ms", "600000"));
    private final Key border = new Key(stage.town.whole().centre().cell(), 0);
    private final Machine leftLeader = stage.cluster.machines.get(0);
    private final Machine rightLeader = stage.cluster.machines.get(1);
    private final Machine third = stage.cluster.machines.get(2);

    HinderedMergeScenarioTest() {
        stage.split(border);
        stage.rest();
        stage.lead(Key.FIRST, leftLeader);
        stage.lead(border, rightLeader);
        assertThat(stage.leader(Key.FIRST)).isSameAs(leftLeader);
        assertThat(stage.leader(border)).isSameAs(rightLeader);
    }

    @Test
    void aRangeWhoseLeaderCannotReachAFollowerDoesNotFreeze() {
        Runnable heal = stage.cluster.network.cut(List.of(rightLeader.computer), List.of(third.computer));
        stage.world.runFor(3 * SECONDS);

        assertThat(frozenNanosWhileOrdered(20)).isZero();
        heal.run();
        merges();
    }

    @Test
    void aRangeThawsThoughTheTwoLeadersHaveLostEachOther() {
        List<Runnable> heals = new ArrayList<>();
        whenThirdReportsItsFreeze(() ->
                heals.add(stage.cluster.network.separate(List.of(leftLeader.computer), List.of(rightLeader.computer))));
        rightLeader.drive.syncNanos += 50 * MILLIS;

        assertThat(frozenNanosWhileOrdered(20)).isBetween(SECONDS, 2500 * MILLIS);
        stage.put(bike(0), stage.town.whole().centre());
        heals.forEach(Runnable::run);
        merges();
    }

    @Test
    void aMergeThatASlowDiskHasSpoiledIsNotBegunAgainAtOnce() {
        third.drive.syncNanos += 2 * SECONDS;

        assertThat(frozenNanosWhileOrdered(60)).isBetween(SECONDS, 6 * SECONDS);
        third.drive.syncNanos -= 2 * SECONDS;
        merges();
    }

    /** Such an entry would halt every replica that applies it. */
    @ParameterizedTest
    @EnumSource(names = {"INDEXES", "MEND"})
    void aRecoveryLogsNothingInAFrozenRangeAndAsksAgain(RecoveryRequest.BodyCase step) {
        RecoveryRequest.Builder request = step == RecoveryRequest.BodyCase.INDEXES
                ? RecoveryRequest.newBuilder().setIndexes(IndexTable.getDefaultInstance())
                : RecoveryRequest.newBuilder().setMend(HomeMend.getDefaultInstance());
        third.drive.syncNanos += 2 * SECONDS;
        stage.cluster.await("the freeze", 20, () -> {
            orderMerge();
            return stage.cluster.rangeOf(border).getFrozenInto() != 0;
        });

        assertThat(askAtBorder(request).getFailure().getCode()).isIn(Failure.Code.MISROUTED, Failure.Code.UNAVAILABLE);

        third.drive.syncNanos -= 2 * SECONDS;
        awaitMerge();
        assertThat(askAtBorder(request).hasRecoveryReply()).isTrue();
        stage.finish();
    }

    /** It must either be found out, or hold the freeze that it has reported. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4, 8, 12, 16, 24, 32})
    void aDiskMayGoBackToAnyMomentBeforeItsReport(int stepsBack) {
        List<Runnable> heals = new ArrayList<>();
        whenThirdReportsItsFreeze(() -> heals.add(stage.cluster.network.cut(
                List.of(leftLeader.computer, rightLeader.computer), List.of(third.computer))));
        List<DiskImage> copies = new ArrayList<>();
        orderMerge();
        for (int step = 0; heals.isEmpty(); step++) {
            assertThat(step).isLessThan(10_000);
            copies.add(third.drive.image.copy());
            stage.world.runFor(100 * MICROS);
        }
        stage.cluster.await(
                "the merge", 1, () -> stage.cluster.ranges(Span.GROUND).size() == 1);

        third.stop(true);
        third.restore(copies.get(copies.size() - stepsBack));
        heals.forEach(Runnable::run);
        stage.cluster.network.resetLinks(1);
        third.start();
        stage.world.runFor(10 * SECONDS);
        stage.finish();
    }

    /** In the name of the run that its leader's server obeys. */
    private Message askAtBorder(RecoveryRequest.Builder request) {
        RecoveryRequest.Builder survey = RecoveryRequest.newBuilder();
        survey.getSurveyBuilder();
        return callAtBorder(request.setRun(
                callAtBorder(survey).getRecoveryReply().getSurvey().getRun()));
    }

    private Message callAtBorder(RecoveryRequest.Builder request) {
        Calls calls = new Calls(stage.client.loop, stage.cluster.network.attach(stage.client.loop));
        Message.Builder message = Message.newBuilder().setRecovery(request.setKey(Wire.of(border)));
        String address = stage.leader(border).computer.address();
        CompletableFuture<Message> reply = new CompletableFuture<>();
        return DropScenarios.call(stage, _ -> {
                    calls.call(address, message, 5 * SECONDS, reply::complete);
                    return reply;
                })
                .join();
    }

    private void whenThirdReportsItsFreeze(Runnable action) {
        AtomicBoolean reported = new AtomicBoolean();
        stage.cluster.network.tap((from, to, message) -> {
            if (from == third.computer
                    && message.getPeer().getMergesList().stream()
                            .anyMatch(signal -> signal.getKind() == MergeSignal.Kind.FROZEN)
                    && !reported.getAndSet(true)) {
                action.run();
            }
        });
    }

    private long frozenNanosWhileOrdered(int seconds) {
        long frozen = 0;
        for (long end = stage.world.now() + seconds * SECONDS; stage.world.now() < end; ) {
            orderMerge();
            stage.world.runFor(STEP_NANOS);
            assertThat(stage.cluster.ranges(Span.GROUND)).hasSize(2);
            frozen += stage.cluster.rangeOf(border).getFrozenInto() == 0 ? 0 : STEP_NANOS;
        }
        return frozen;
    }

    private void merges() {
        awaitMerge();
        stage.finish();
    }

    private void awaitMerge() {
        stage.cluster.await("the merge", 90, () -> {
            orderMerge();
            return stage.cluster.ranges(Span.GROUND).size() == 1;
        });
    }

    private void orderMerge() {
        stage.cluster.order(Order.newBuilder()
                .setRange(stage.cluster.rangeOf(Key.FIRST).getId())
                .setMerge(stage.cluster.rangeOf(border).getId()));
    }
}
