package dev.meander.server.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.home.state.HomeState.Decision;
import dev.meander.storage.Changes;
import dev.meander.wire.Command;
import dev.meander.wire.Cut;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.HomeMend;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.Write;
import dev.meander.wire.WriteResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A home's part in a drop, with steps and writes that come late or twice. */
class HomeDropTest {
    private static final ItemName BIKE = ItemName.of("bikes".getBytes(UTF_8), "1".getBytes(UTF_8));
    private static final long SECOND = 1_000_000;
    private static final long CUT = 12 * SECOND;
    private static final Drop DROP = Drop.newBuilder()
            .setLayer("bikes")
            .setId(7)
            .setStamp(10 * SECOND)
            .setCloses(true)
            .build();

    /** The layer's own. */
    private final HomeState home = new HomeState(Span.HOMES, RangeMeta.getDefaultInstance());

    HomeDropTest() {
        home.loader().install();
    }

    @Test
    void aHomeTakesNoWriteFromItsClosingToItsClearingAndThenGivesVersionsAboveTheCut() {
        finish(log(write(1, SECOND)));

        take(step(DropStep.Kind.CLOSE));
        assertThat(log(write(1, 9 * SECOND)).result().getFailure().getCause()).isEqualTo(LayerNames.CLOSED);
        take(step(DropStep.Kind.CUT));
        assertThat(log(write(1, 9 * SECOND)).result().getFailure().getCause()).isEqualTo(LayerNames.CLOSED);
        assertThat(take(step(DropStep.Kind.CLEAR).setDeleted(5)).getCut().getDeleted())
                .isEqualTo(6);

        WriteResult put = log(write(1, 9 * SECOND)).result();
        assertThat(put.getExisted()).isFalse();
        assertThat(put.getVersion()).isGreaterThan(CUT);
    }

    @Test
    void itGivesItsVersionOnlyOnceTheGroundHasFollowedAChangeThatAFloorRenumbers() {
        Decision put = log(write(1, SECOND));
        assertThat(take(step(DropStep.Kind.CLOSE)).getPending()).isTrue();

        Decision again = apply(HomeBatch.newBuilder().setClock(11 * SECOND).addAgain(place(put)));
        assertThat(take(step(DropStep.Kind.CLOSE)).getPending()).isTrue();
        finish(again);

        DropStepReply closed = take(step(DropStep.Kind.CLOSE));
        assertThat(closed.getPending()).isFalse();
        assertThat(closed.getMark()).isEqualTo(11 * SECOND);
    }

    @Test
    void noWriteFromBeforeTheDropComesAfterIt() {
        finish(log(write(1, SECOND)));
        Decision recent = log(write(2, 9 * SECOND));
        finish(recent);
        drop();

        assertThat(log(write(1, SECOND)).result().getFailure().getCode()).isEqualTo(Failure.Code.STALE_STAMP);
        assertThat(log(write(3, 7 * SECOND)).result().getFailure().getCode()).isEqualTo(Failure.Code.STALE_STAMP);
        assertThat(log(write(2, 9 * SECOND)).result()).isEqualTo(recent.result());
        assertThat(home.items()).isZero();
    }

    @Test
    void aDropRightAfterAnotherKeepsItsReceiptsAndVoidsOnlyWhatNeverHappened() {
        finish(log(write(1, SECOND)));
        Decision recent = log(write(2, 9 * SECOND));
        finish(recent);
        dropAt(1, 10 * SECOND, 14 * SECOND);
        dropAt(2, 15 * SECOND, 16 * SECOND);

        assertThat(log(write(1, SECOND)).result().getVoided()).isFalse();
        assertThat(log(write(2, 9 * SECOND)).result()).isEqualTo(recent.result());
        assertThat(log(write(3, 9 * SECOND)).result().getVoided()).isTrue();
        assertThat(home.items()).isZero();
    }

    @Test
    void aLaterDropClearsThoseReceiptsAndVoidsNothing() {
        finish(log(write(2, 9 * SECOND)));
        dropAt(1, 10 * SECOND, 11 * SECOND);
        dropAt(2, 15 * SECOND, 16 * SECOND);

        var repeat = log(write(2, 9 * SECOND)).result();
        assertThat(repeat.getFailure().getCode()).isEqualTo(Failure.Code.STALE_STAMP);
        assertThat(repeat.getVoided()).isFalse();
    }

    /** Its client would send it again under a new stamp. Writes come late and twice, amid drops, with stamps on both sides of the clock. */
    @Test
    void noWriteIsBothAppliedAndCalledVoid() {
        Random random = new Random(1);
        List<Write.Builder> sent = new ArrayList<>();
        Set<Write> applied = new HashSet<>();
        Set<Write> voided = new HashSet<>();
        for (long now = 100 * SECOND; sent.size() < 5000; now += random.nextInt(3) * SECOND / 2 + 1000) {
            long stamp = now + random.nextInt(-8, 8) * SECOND / 2;
            sent.add(write(random.nextInt(1, 30), stamp)
                    .setOutranksDoubt(stamp > now)
                    .setStampedAt(stamp > now ? now : 0));
            for (int i = 0; i < 3; i++) {
                Write.Builder write = sent.get(Math.max(0, sent.size() - 1 - random.nextInt(20)));
                Decision decision = apply(
                        HomeBatch.newBuilder().addWrites(write).addCells(5).setClock(now));
                if (decision.pending() != null) {
                    applied.add(write.build());
                    finish(decision);
                } else if (decision.result().getVoided()) {
                    voided.add(write.build());
                }
            }
            if (random.nextInt(4) == 0) {
                dropAt(now, now - random.nextInt(3) * SECOND / 2, now, Math.max(now, home.highestVersion() + 1));
            }
            long forget = now - random.nextInt(6, 20) * SECOND;
            home.apply(Command.newBuilder().setForget(forget).build(), new Changes());
        }

        assertThat(applied).hasSizeGreaterThan(100);
        assertThat(voided).hasSizeGreaterThan(100).doesNotContainAnyElementsOf(applied);
    }

    private void dropAt(long run, long called, long cleared) {
        dropAt(run, called, cleared, CUT);
    }

    private void dropAt(long run, long called, long cleared, long cut) {
        Drop drop = DROP.toBuilder().setId(run).setStamp(called).build();
        List.of(DropStep.Kind.CLOSE, DropStep.Kind.CUT, DropStep.Kind.CLEAR)
                .forEach(kind -> take(step(kind)
                        .setVersion(kind == DropStep.Kind.CLOSE ? 0 : cut)
                        .setDrop(drop)
                        .setRun(run)
                        .setClock(cleared)
                        .setLeavesRows(true)));
    }

    @Test
    void aDropNeverBeginsAgainNorAfterALaterOne() {
        drop();
        Drop earlier = DROP.toBuilder().setId(8).setStamp(9 * SECOND).build();
        Drop restamped = DROP.toBuilder().setStamp(11 * SECOND).build();

        Runnable noneBegins = () -> assertThat(List.of(DROP, earlier, restamped))
                .noneMatch(drop ->
                        take(step(DropStep.Kind.CLOSE).setDrop(drop).setRun(2)).hasCut());

        noneBegins.run();
        forgetAll();
        noneBegins.run();
        for (int i = 0; i < 64; i++) {
            drop(DROP.toBuilder().setLayer("l" + i).setStamp(20 * SECOND).build());
        }
        forgetAll();

        assertThat(home.cuts().named(DROP)).isNull();
        noneBegins.run();
    }

    @Test
    void itStillTellsItsCountAfterTheRetention() {
        finish(log(write(1, SECOND)));
        drop();
        forgetAll();

        assertThat(home.meta().getCutsList()).isEmpty();
        assertThat(take(step(DropStep.Kind.CLEAR)).getCut().getDeleted()).isOne();
    }

    @Test
    void theNextDropDoesNotBeginBeforeTheLastHasEnded() {
        take(step(DropStep.Kind.CLOSE));
        Drop later = DROP.toBuilder().setId(8).setStamp(11 * SECOND).build();

        assertThat(take(step(DropStep.Kind.CLOSE).setDrop(later).setRun(2)).hasCut())
                .isFalse();
    }

    @Test
    void aRecoveryCallsOffADropThatHasNoCutAndItsLateStepsDoNotBringItBack() {
        finish(log(write(1, SECOND)));
        take(step(DropStep.Kind.CLOSE));

        apply(HomeBatch.newBuilder()
                .setMend(HomeMend.newBuilder().setMark(11 * SECOND))
                .addAgain(Place.getDefaultInstance()));
        take(step(DropStep.Kind.CLOSE).clearOwnHome());
        take(step(DropStep.Kind.CUT));
        take(step(DropStep.Kind.CLEAR));

        assertThat(home.meta().getCutsList()).isEmpty();
        assertThat(home.items()).isOne();
    }

    /** Its other part would be left out of the count, or would never hear of the cut. */
    @Test
    void theOwnHomeTakesNoStepThatASplitHasComeBefore() {
        take(step(DropStep.Kind.CLOSE));
        home.splitOff(new Key(LayerNames.homeKey("bikes").cell() + 1, 0), new Changes());

        assertThat(take(step(DropStep.Kind.CUT)).getCut().getVersion()).isZero();
    }

    @Test
    void theCountStaysWithTheLayersKeyInASplit() {
        finish(log(write(1, SECOND)));
        drop();

        RangeMeta right = home.splitOff(new Key(LayerNames.homeKey("bikes").cell(), 0), new Changes())
                .meta();

        assertThat(right.getCutsList()).extracting(Cut::getDeleted).containsExactly(1L);
        assertThat(home.meta().getCutsList()).extracting(Cut::getDeleted).containsExactly(0L);
    }

    private void drop() {
        drop(DROP);
    }

    private void drop(Drop drop) {
        List.of(DropStep.Kind.CLOSE, DropStep.Kind.CUT, DropStep.Kind.CLEAR)
                .forEach(kind -> take(step(kind).setDrop(drop)));
    }

    private void forgetAll() {
        home.apply(Command.newBuilder().setForget(home.unforgottenMark()).build(), new Changes());
    }

    private static DropStep.Builder step(DropStep.Kind kind) {
        return DropStep.newBuilder()
                .setKind(kind)
                .setDrop(DROP)
                .setRun(1)
                .setVersion(kind == DropStep.Kind.CLOSE ? 0 : CUT)
                .setOwnHome(Wire.of(Span.HOMES));
    }

    private DropStepReply take(DropStep.Builder step) {
        return (DropStepReply) home.apply(Command.newBuilder().setDrop(step).build(), new Changes());
    }

    private Decision log(Write.Builder write) {
        return apply(HomeBatch.newBuilder().addWrites(write).addCells(5));
    }

    private static Write.Builder write(long client, long stamp) {
        return Write.newBuilder().setName(BIKE.toWire()).setClient(client).setStamp(stamp);
    }

    private static Place place(Decision decision) {
        return Place.newBuilder().setVersion(decision.result().getVersion()).build();
    }

    private void finish(Decision decision) {
        home.apply(
                Command.newBuilder()
                        .setHome(HomeBatch.newBuilder().addDone(place(decision)))
                        .build(),
                new Changes());
    }

    private Decision apply(HomeBatch.Builder batch) {
        return ((Decision[]) home.apply(Command.newBuilder().setHome(batch).build(), new Changes()))[0];
    }
}
