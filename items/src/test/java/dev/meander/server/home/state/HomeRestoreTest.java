package dev.meander.server.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.home.state.HomeState.Decision;
import dev.meander.storage.Changes;
import dev.meander.wire.Command;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.Failure.Code;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RestoreStep;
import dev.meander.wire.Write;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A home keeps a restore's writes and all others apart. */
class HomeRestoreTest {
    private static final long RESTORE = 1000;

    private HomeState home = loaded(RangeMeta.getDefaultInstance());
    private long stamp = 2000;

    @Test
    void fromItsFirstWriteUntilItsEndNoOtherIsTaken() {
        log(put("bikes", "1").setRestore(RESTORE));
        home = loaded(home.meta());

        assertThat(code(put("bikes", "2"))).isEqualTo(Code.UNAVAILABLE);
        assertThat(code(put("bikes", "1").setDelete(true))).isEqualTo(Code.UNAVAILABLE);
        assertThat(log(put(LayerNames.RESTORE, "progress")).result().hasFailure())
                .isFalse();
        end();
        assertThat(log(put("bikes", "2")).result().hasFailure()).isFalse();
    }

    @Test
    void afterItsEndItsWritesAreRefusedForGoodEvenWhereItNeverWrote() {
        end();
        home.apply(Command.newBuilder().setForget(home.unforgottenMark()).build(), new Changes());
        home = loaded(home.meta());

        assertThat(code(put("bikes", "1").setRestore(RESTORE))).isEqualTo(Code.CONFLICT);
        assertThat(home.items()).isZero();
        assertThat(log(put("bikes", "1").setRestore(stamp)).result().hasFailure())
                .isFalse();
    }

    @Test
    void itLeavesAnItemThatWasPutBeforeItCameAlone() {
        log(put("bikes", "1"));

        Decision restored = log(put("bikes", "1").setRestore(RESTORE));

        assertThat(restored.result().hasFailure()).isFalse();
        assertThat(restored.pending()).isNull();
    }

    @Test
    void fromVersion6OnAWriteBeginsNoRestore() {
        HomeBatch.Builder batch = HomeBatch.newBuilder()
                .setChecksRestores(true)
                .addWrites(put("bikes", "1").setRestore(RESTORE))
                .addCells(5);

        assertThat(apply(batch)[0].result().getFailure().getCode()).isEqualTo(Code.CONFLICT);
        assertThat(log(put("bikes", "2")).result().hasFailure()).isFalse();
    }

    @Test
    void aMirrorsNumberEndsThoseBeforeIt() {
        for (long number : new long[] {RESTORE, RESTORE + 2}) {
            RestoreStep.Builder step = RestoreStep.newBuilder().setBegun(number).setLayer(LayerNames.MIRROR);
            home.apply(Command.newBuilder().setRestore(step).build(), new Changes());
        }

        assertThat(code(put("bikes", "1").setRestore(RESTORE))).isEqualTo(Code.CONFLICT);
    }

    /** Its leader has found nothing against any of them, just before the mirror's end was logged. */
    @Test
    void aDropAPolicyAndAnIndexOfAMirrorAreTestedWhenTheyAreApplied() {
        home.apply(
                Command.newBuilder()
                        .setRestore(RestoreStep.newBuilder().setEnded(RESTORE))
                        .build(),
                new Changes());
        Command.Builder drop = Command.newBuilder()
                .setDrop(DropStep.newBuilder()
                        .setKind(DropStep.Kind.CLOSE)
                        .setDrop(Drop.newBuilder().setLayer("bikes").setStamp(stamp))
                        .setRun(1)
                        .setOwnHome(Wire.of(Span.HOMES))
                        .setRestore(RESTORE));
        Command.Builder policy = Command.newBuilder();
        policy.getPolicyBuilder()
                .setLayer("lockers")
                .getChangeBuilder()
                .setProtects(true)
                .setRestore(RESTORE);
        Command.Builder index = Command.newBuilder();
        index.getIndexesBuilder().setRestore(RESTORE).getTableBuilder().setRevision(1);

        RangeMeta before = home.meta();
        Stream.of(drop, policy, index).forEach(command -> home.apply(command.build(), new Changes()));

        assertThat(home.meta()).isEqualTo(before);
    }

    /** As when the home is revived from before the restore's last drop. */
    @Test
    void aBackdatedCutEndsItButNoLaterOne() {
        log(put("bikes", "1").setRestore(RESTORE));
        backdate(RESTORE - 1);
        assertThat(code(put("bikes", "2"))).isEqualTo(Code.UNAVAILABLE);

        backdate(RESTORE + 1);
        assertThat(log(put("bikes", "2")).result().hasFailure()).isFalse();
        assertThat(code(put("bikes", "3").setRestore(RESTORE))).isEqualTo(Code.CONFLICT);
    }

    private void backdate(long dropStamp) {
        DropStep.Builder cut = DropStep.newBuilder()
                .setDrop(Drop.newBuilder().setLayer(LayerNames.RESTORE).setStamp(dropStamp))
                .setBackdated(true)
                .setEndsRestore(true);
        home.apply(Command.newBuilder().setDrop(cut).build(), new Changes());
    }

    private static HomeState loaded(RangeMeta meta) {
        HomeState state = new HomeState(Span.HOMES, meta);
        state.loader().install();
        return state;
    }

    private Write.Builder put(String layer, String id) {
        return Write.newBuilder()
                .setName(ItemName.of(layer.getBytes(UTF_8), id.getBytes(UTF_8)).toWire())
                .setClient(1)
                .setStamp(stamp += 1000);
    }

    private Code code(Write.Builder write) {
        return log(write).result().getFailure().getCode();
    }

    private Decision log(Write.Builder write) {
        Decision decision = apply(HomeBatch.newBuilder().addWrites(write).addCells(5))[0];
        apply(HomeBatch.newBuilder()
                .addDone(Place.newBuilder().setVersion(decision.result().getVersion())));
        return decision;
    }

    private Decision[] apply(HomeBatch.Builder batch) {
        return (Decision[]) home.apply(Command.newBuilder().setHome(batch).build(), new Changes());
    }

    private void end() {
        DropStep.Builder cut = DropStep.newBuilder()
                .setDrop(Drop.newBuilder().setLayer(LayerNames.RESTORE).setStamp(stamp += 1000))
                .setEndsRestore(true);
        home.apply(Command.newBuilder().setDrop(cut).build(), new Changes());
    }
}
