package dev.meander.server.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.home.state.HomeState.Decision;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.HomeMend;
import dev.meander.wire.Patch;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.Write;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A home's part in a drop of cluster version 2, with steps and writes that come late or twice. */
class Version2DropTest {
    private static final ItemName BIKE = ItemName.of("bikes".getBytes(UTF_8), "1".getBytes(UTF_8));
    private static final long SECOND = 1_000_000;
    private static final Drop DROP =
            Drop.newBuilder().setLayer("bikes").setId(7).setStamp(10 * SECOND).build();

    private HomeState home = new HomeState(Span.HOMES, RangeMeta.getDefaultInstance());

    Version2DropTest() {
        home.loader().install();
    }

    @Test
    void afterTheCutAPatchFindsNoItemAndAPutStillTakesTheOldCopyAway() {
        finish(log(write(1, SECOND), 5));
        step(DropStep.Kind.CUT);

        Decision patch = log(write(1, 11 * SECOND).setPatch(Patch.newBuilder().setKeepValue(true)), 6);
        assertThat(patch.result().getFailure().getCode()).isEqualTo(Failure.Code.CONFLICT);
        Decision put = log(write(1, 12 * SECOND).setIfAbsent(true), 6);
        assertThat(put.existed()).isFalse();
        assertThat(put.pending().change.origin()).isEqualTo(5);
        finish(put);

        assertThat(step(DropStep.Kind.CLEAR).getCut().getDeleted()).isZero();
        assertThat(home.items()).isEqualTo(1);
    }

    @Test
    void anItemThatIsPutAgainAfterTheCutCountsAsDeletedOnce() {
        finish(log(write(1, SECOND), 5));
        step(DropStep.newBuilder().setTracked(true));
        log(write(1, 11 * SECOND).setIfPresent(true), 6);
        finish(log(write(1, 12 * SECOND), 6));
        finish(log(write(1, 13 * SECOND), 7));

        assertThat(step(DropStep.Kind.CLEAR).getCut().getDeleted()).isOne();
        assertThat(home.items()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"true,false,false", "false,true,false", "false,false,true"})
    void aWriteFromBeforeTheDropIsStaleFromTheCutOn(boolean first, boolean tracked, boolean backdated) {
        DropStep.Builder cut =
                DropStep.newBuilder().setFirst(first).setTracked(tracked).setBackdated(backdated);

        assertThat(leftByAnOldWriteAfter(cut)).isZero();
    }

    /** In a log of 0.3.0, whose servers took the write. */
    @Test
    void aCutOfClusterVersion1IsAppliedAsItWas() {
        assertThat(leftByAnOldWriteAfter(DropStep.newBuilder())).isOne();
    }

    private long leftByAnOldWriteAfter(DropStep.Builder cut) {
        step(cut);
        Decision late = log(write(1, 7 * SECOND), 5);
        if (late.pending() != null) {
            finish(late);
        }
        step(DropStep.Kind.CLEAR);
        return home.items();
    }

    @Test
    void theCutWaitsForAChangeUnderItWhichAFloorTurnsIntoADelete() {
        finish(log(write(1, SECOND), 5));
        Decision move = log(write(1, 2 * SECOND), 6);
        assertThat(step(DropStep.Kind.CUT).getPending()).isTrue();

        Change again = apply(HomeBatch.newBuilder().addAgain(place(move)))
                .pending()
                .change
                .toWire();

        assertThat(again.getDeleted()).isTrue();
        assertThat(again.getOrigin()).isEqualTo(5);
        assertThat(home.report(DropStep.newBuilder().setDrop(DROP).build()).getPending())
                .isFalse();
        assertThat(home.items()).isZero();
    }

    @Test
    void aDropThatComesAgainDeletesNothingMoreEvenOnceItIsForgotten() {
        step(DropStep.Kind.CUT);
        step(DropStep.Kind.CLEAR);
        finish(log(write(1, 11 * SECOND), 5));

        step(DropStep.Kind.CUT);
        step(DropStep.Kind.CLEAR);
        forgetAll();
        assertThat(home.meta().getCutsList()).isEmpty();
        assertThat(step(DropStep.Kind.CUT).hasCut()).isFalse();
        step(DropStep.Kind.CLEAR);

        assertThat(home.items()).isEqualTo(1);
    }

    @Test
    void aDropThatIsTooOldIsTakenSinceAMarkButOnlyOnce() {
        finish(log(write(1, 11 * SECOND), 5));
        forgetAll();
        DropStepReply refusal = step(DropStep.Kind.CUT);
        assertThat(refusal.hasCut()).isFalse();
        DropStep.Builder renewed = DropStep.newBuilder().setSince(refusal.getMark());

        assertThat(step(renewed).hasCut()).isTrue();
        assertThat(step(DropStep.Kind.CLEAR).getCut().getDeleted()).isEqualTo(1);
        forgetAll();

        assertThat(step(renewed).hasCut()).isFalse();
    }

    @Test
    void afterARecoveryAnUnclearedCutNoLongerVouchesForTheOtherHomes() {
        assertThat(step(DropStep.newBuilder().setFirst(true)).getCut().getFirst())
                .isTrue();

        HomeBatch.Builder mend =
                HomeBatch.newBuilder().setMend(HomeMend.newBuilder().setSetBack(true));
        home.apply(Command.newBuilder().setHome(mend).build(), new Changes());

        assertThat(step(DropStep.newBuilder().setFirst(true)).getCut().getFirst())
                .isFalse();
    }

    @Test
    void aTrackedDropIsTakenHoweverOldButOnlyOnce() {
        finish(log(write(1, 11 * SECOND), 5));
        forgetAll();

        assertThat(step(DropStep.newBuilder().setTracked(true)).hasCut()).isTrue();
        step(DropStep.newBuilder().setKind(DropStep.Kind.CLEAR).setTracked(true));
        forgetAll();

        assertThat(step(DropStep.newBuilder().setTracked(true)).hasCut()).isFalse();
    }

    @Test
    void aRevivedHomeTakesAnOldDropOnlyBackdated() {
        finish(log(write(1, 11 * SECOND), 5));
        HomeMend.Builder mend = HomeMend.newBuilder()
                .setMark(50 * SECOND)
                .setForgotten(50 * SECOND)
                .setSetBack(true);
        home.apply(
                Command.newBuilder()
                        .setHome(HomeBatch.newBuilder().setMend(mend))
                        .build(),
                new Changes());

        assertThat(step(DropStep.newBuilder().setTracked(true)).hasCut()).isFalse();
        assertThat(step(DropStep.newBuilder().setBackdated(true)).hasCut()).isTrue();
        step(DropStep.Kind.CLEAR);
        assertThat(home.items()).isEqualTo(1);
    }

    /** The copy that the home was revived from ends at 20 s, and had not heard of the drop. */
    @ParameterizedTest
    @CsvSource({"11, 0", "21, 1"})
    void aBackdatedTrackedDropTakesWhatTheCopyHeldAndNothingLater(int putAt, int left) {
        home = new HomeState(
                Span.HOMES, RangeMeta.newBuilder().setMarkWhenLost(20 * SECOND).build());
        home.loader().install();
        finish(log(write(1, putAt * SECOND), 5));

        step(DropStep.newBuilder().setTracked(true).setBackdated(true));
        step(DropStep.Kind.CLEAR);

        assertThat(home.items()).isEqualTo(left);
    }

    @Test
    void noRepeatOfAWriteBringsADroppedItemBack() {
        finish(log(write(1, SECOND), 5));
        Decision recent = log(write(2, 9 * SECOND), 6);
        finish(recent);
        step(DropStep.Kind.CUT);
        assertThat(step(DropStep.Kind.CLEAR).getCut().getDeleted()).isEqualTo(1);

        assertThat(log(write(1, SECOND), 5).result().getFailure().getCode()).isEqualTo(Failure.Code.STALE_STAMP);
        assertThat(log(write(2, 9 * SECOND), 6).result()).isEqualTo(recent.result());
        assertThat(home.items()).isZero();
    }

    private static Write.Builder write(long client, long stamp) {
        return Write.newBuilder().setName(BIKE.toWire()).setClient(client).setStamp(stamp);
    }

    private static Place place(Decision decision) {
        return Place.newBuilder().setVersion(decision.result().getVersion()).build();
    }

    private Decision log(Write.Builder write, long cell) {
        return apply(HomeBatch.newBuilder().addWrites(write).addCells(cell));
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

    private void forgetAll() {
        home.apply(Command.newBuilder().setForget(home.unforgottenMark()).build(), new Changes());
    }

    private DropStepReply step(DropStep.Kind kind) {
        return step(DropStep.newBuilder().setKind(kind));
    }

    private DropStepReply step(DropStep.Builder step) {
        step.setDrop(DROP);
        return (DropStepReply) home.apply(Command.newBuilder().setDrop(step).build(), new Changes());
    }
}
