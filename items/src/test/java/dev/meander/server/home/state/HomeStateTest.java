package dev.meander.server.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.home.state.HomeState.Decision;
import dev.meander.storage.Changes;
import dev.meander.wire.Command;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.HomeMend;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.Write;
import dev.meander.wire.WriteResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class HomeStateTest {
    private static final ItemName BIKE = ItemName.of("bikes".getBytes(UTF_8), "1".getBytes(UTF_8));

    private final HomeState home = new HomeState(Span.HOMES, RangeMeta.getDefaultInstance());

    HomeStateTest() {
        home.loader().install();
    }

    @Test
    void aRetryGetsItsFirstResultEvenAfterAnotherClientHasWritten() {
        WriteResult first = run(write(1, 100), 5);
        WriteResult other = run(write(2, 100), 6);

        assertThat(run(write(1, 100), 5)).isEqualTo(first);
        assertThat(home.table().get(BIKE).version()).isEqualTo(other.getVersion());
        assertThat(home.table().get(BIKE).cell()).isEqualTo(6);
    }

    @Test
    void aPendingChangeSharesNoMemoryWithItsRequest() {
        byte[] request = new byte[1 << 20];
        Write.Builder write = write(1, 100).setValue(UnsafeByteOperations.unsafeWrap(request, 0, 1));
        apply(HomeBatch.newBuilder().addWrites(write).addCells(5));

        request[0] = 1;

        assertThat(home.meta().getPending(0).getValue().toByteArray()).containsExactly(0);
    }

    @Test
    void aCopyThatOutlivesItsReceiptIsRefused() {
        long version = run(write(1, 100), 5).getVersion();
        home.apply(Command.newBuilder().setForget(version).build(), new Changes());

        assertThat(run(write(1, 100), 5).getFailure().getCode()).isEqualTo(Failure.Code.STALE_STAMP);
    }

    @Test
    void aStampAheadMovesNoVersionAndOutranksItsDoubtUntilTheClockHasPassedIt() {
        long hour = 3_600_000_000L;
        Write.Builder ahead = write(1, hour).setOutranksDoubt(true).setDelete(true);
        WriteResult first = run(ahead, 0);
        assertThat(first.getVersion()).isBetween(1L, 100L);

        for (long forgotten : new long[] {first.getVersion(), hour - 1, hour}) {
            forget(forgotten);
            assertThat(run(ahead, 0)).isEqualTo(first);
            assertThat(run(write(1, hour - 1), 5).getFailure().getCode()).isEqualTo(Failure.Code.STALE_STAMP);
        }
        forget(hour + 1);
        assertThat(home.table().has(BIKE)).isFalse();
        assertThat(run(ahead, 0).getFailure().getCode()).isEqualTo(Failure.Code.STALE_STAMP);
    }

    @Test
    void stampsAheadCannotGrowARowWithoutBound() {
        for (long client = 1; client <= 1000; client++) {
            run(write(client, Long.MAX_VALUE).setOutranksDoubt(true), 5);
        }

        assertThat(home.table().get(BIKE).receipts()).hasSize(64);
        assertThat(run(write(1001, 100), 6).hasFailure()).isFalse();
    }

    /** An item that the home lacks counts as deleted if its version is up to the mark. */
    @Test
    void aRevivedHomeKeepsItsMarkUntilTheLastMend() {
        long version = run(write(1, 100), 5).getVersion();
        HomeMend.Builder mend = HomeMend.newBuilder().setSetBack(true);
        apply(HomeBatch.newBuilder().setMend(mend));
        apply(HomeBatch.newBuilder()
                .setMend(mend.addRows(
                        Place.newBuilder().setName(BIKE.toWire()).setCell(6).setVersion(version))));
        assertThat(home.meta().getMark()).isEqualTo(version);

        apply(HomeBatch.newBuilder().setMend(mend.clearRows().setMark(version)));
        assertThat(home.meta().getMark()).isGreaterThan(version);
    }

    @Test
    void aReceiptOutlastsItsPendingChange() {
        WriteResult first =
                apply(HomeBatch.newBuilder().addWrites(write(1, 100)).addCells(5))[0].result();
        home.apply(Command.newBuilder().setForget(home.unforgottenMark()).build(), new Changes());
        apply(HomeBatch.newBuilder()
                .addDone(Place.newBuilder().setName(BIKE.toWire()).setVersion(first.getVersion())));

        assertThat(run(write(1, 100), 5)).isEqualTo(first);
        assertThat(home.unforgottenMark()).isEqualTo(first.getVersion());
    }

    @Test
    void noVersionIsSettledFromTheFirstThatIsPending() {
        long stuck = apply(HomeBatch.newBuilder().addWrites(write(1, 100)).addCells(5))[0]
                .result()
                .getVersion();
        ItemName other = ItemName.of("bikes".getBytes(UTF_8), "2".getBytes(UTF_8));
        long later = run(write(1, 200).setName(other.toWire()), 5).getVersion();
        assertThat(home.settledVersion()).isEqualTo(stuck - 1);

        apply(HomeBatch.newBuilder().addDone(Place.newBuilder().setVersion(stuck)));
        assertThat(home.settledVersion()).isEqualTo(later);
    }

    @Test
    void aStuckChangeDoesNotKeepLaterReceiptsForGood() {
        apply(HomeBatch.newBuilder().addWrites(write(1, 100)).addCells(5));
        ItemName other = ItemName.of("bikes".getBytes(UTF_8), "2".getBytes(UTF_8));
        run(write(1, 100_000_000).setName(other.toWire()), 5);

        assertThat(home.unforgottenMark()).isBetween(60_000_000L, 100_000_000L);
    }

    @Test
    void aConflictStaysAConflictWhenItsConditionLaterHolds() {
        run(write(1, 100), 5);
        Write.Builder claim = write(2, 100).setIfAbsent(true);
        assertThat(run(claim, 6).getFailure().getCode()).isEqualTo(Failure.Code.CONFLICT);
        run(write(1, 200).setDelete(true), 0);

        assertThat(run(claim, 6).getFailure().getCode()).isEqualTo(Failure.Code.CONFLICT);
        assertThat(home.items()).isZero();
    }

    @Test
    void versionsRiseAcrossADeleteWhoseRowIsGone() {
        run(write(1, 100), 5);
        long deleted = run(write(1, 5000).setDelete(true), 0).getVersion();
        home.apply(Command.newBuilder().setForget(deleted).build(), new Changes());
        home.checkpointed().run();
        home.tidy(new Changes());

        assertThat(home.table().get(BIKE)).isEqualTo(HomeRow.ABSENT);
        assertThat(run(write(2, deleted), 5).getVersion()).isGreaterThan(deleted);
    }

    @Test
    void sheddingKeepsTheRowsThatAnEntryWaitsFor() {
        run(write(1, 100), 5);
        home.checkpointed().run();
        home.rows().pin(List.of(BIKE));

        assertThat(home.rows().shed(true).pieces()).isOne();
        assertThat(home.table().cell(BIKE)).isEqualTo(5);
    }

    @Test
    void aDeadlineThatIsSetWithoutTheRowsComesDue() {
        assertThat(home.rows().shed(false).pieces()).isOne();
        apply(HomeBatch.newBuilder()
                .setFresh(true)
                .setLatestMs(5000)
                .addWrites(write(1, 100).setTtlMs(1000))
                .addCells(5));

        assertThat(home.mayBeDue(5999)).isFalse();
        assertThat(home.mayBeDue(6000)).isTrue();
    }

    private static Write.Builder write(long client, long stamp) {
        return Write.newBuilder().setName(BIKE.toWire()).setClient(client).setStamp(stamp);
    }

    /** Logs the write and then that it is done. */
    private WriteResult run(Write.Builder write, long cell) {
        WriteResult result = apply(HomeBatch.newBuilder().addWrites(write).addCells(cell))[0].result();
        apply(HomeBatch.newBuilder()
                .addDone(Place.newBuilder().setName(BIKE.toWire()).setVersion(result.getVersion())));
        return result;
    }

    private void forget(long version) {
        home.apply(Command.newBuilder().setForget(version).build(), new Changes());
        home.rows().saved(version);
        home.tidy(new Changes());
    }

    private Decision[] apply(HomeBatch.Builder batch) {
        return (Decision[]) home.apply(Command.newBuilder().setHome(batch).build(), new Changes());
    }
}
