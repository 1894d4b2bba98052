package dev.meander.server.home;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.base.Counters;
import dev.meander.server.ground.GroundState;
import dev.meander.server.home.HomeState.Decision;
import dev.meander.server.range.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Failure.Code;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.Note;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import dev.meander.wire.Write;
import dev.meander.wire.WriteResult;
import org.junit.jupiter.api.Test;

/** One home and one ground range, in orders of events that the simulator seldom finds. */
class AnchorTest {
    private static final ItemName BIKE = ItemName.of("bikes".getBytes(UTF_8), "1".getBytes(UTF_8));

    private final HomeState home = new HomeState(Span.HOMES, RangeMeta.getDefaultInstance());
    private GroundState ground = new GroundState(Span.GROUND, RangeMeta.getDefaultInstance(), new Counters());
    private Change lastChange = Change.getDefaultInstance();
    private final Write lending = put(1, 200, 2).setLend(true).build();

    AnchorTest() {
        home.loader().install();
        ground.loader().install();
        atHome(put(1, 100, 1).build());
        atHome(lending);
    }

    @Test
    void aLocalMoveLeavesANoteThatLeadsToTheItem() {
        WriteResult moved = local(put(1, 300, 3).build());
        local(put(1, 400, 4).build());

        Note note = ground.fetch(cell(3), BIKE, moved.getVersion()).getNote();
        assertThat(note.getToCell()).isEqualTo(cell(4));
        assertThat(ground.items()).isEqualTo(1);
    }

    @Test
    void aLateArrivalMakesNoSecondAnchor() {
        Change lend = lastChange;
        atHome(put(2, 300, 2).setIfAbsent(true).build());
        step(lend);

        assertThat(local(put(1, 400, 3).build()).getFailure().getCode()).isEqualTo(Code.ASK_HOME);
    }

    @Test
    void anArrivalWhoseOldCopyIsElsewhereMakesNoAnchor() {
        atHome(put(1, 300, 2).build());
        Key border = new Key(Math.max(cell(2), cell(60)), 0);
        GroundState right = (GroundState) ground.splitOff(border, new Changes());
        ground = cell(60) == border.cell() ? right : ground;
        atHome(put(1, 400, 60).setLend(true).build());

        assertThat(local(put(1, 500, 60).build()).getFailure().getCode()).isEqualTo(Code.ASK_HOME);
    }

    @Test
    void onlyHomesDelete() {
        assertThat(local(put(1, 300, 2).setDelete(true).build()).getFailure().getCode())
                .isEqualTo(Code.ASK_HOME);
    }

    @Test
    void aWriteThatTheHomeTookIsNotTakenAgain() {
        assertThat(local(lending).getFailure().getCode()).isEqualTo(Code.ASK_HOME);
    }

    @Test
    void aWriteWhoseReceiptHasExpiredIsTakenNowhere() {
        Write write = put(2, 300, 3).build();
        local(write);
        forgetNotes();

        assertThat(local(write).getFailure().getCode()).isEqualTo(Code.ASK_HOME);
        assertThat(atHome(write).getFailure().getCode()).isEqualTo(Code.STALE_STAMP);
    }

    @Test
    void norIsItAfterAMergeWithALowerFloor() {
        RangeState right = ground.splitOff(new Key(cell(-60) + 1, 0), new Changes());
        GroundState left = ground;
        ground = left.items() > 0 ? left : (GroundState) right;
        Write write = put(2, 300, 3).build();
        assertThat(local(write).hasFailure()).isFalse();
        forgetNotes();
        ground = new GroundState(Span.GROUND, RangeState.merged(left.meta(), right.meta()), new Counters());
        ground.takeOver(left, right);

        assertThat(local(write).getFailure().getCode()).isEqualTo(Code.ASK_HOME);
    }

    @Test
    void aConflictStaysAConflictWhenItsConditionLaterHolds() {
        Write claim = put(2, 300, 3).setIfVersion(401).build();
        assertThat(local(claim).getFailure().getCode()).isEqualTo(Code.CONFLICT);
        assertThat(local(put(1, 400, 4).build()).getVersion()).isEqualTo(401);

        assertThat(local(claim).getFailure().getCode()).isEqualTo(Code.CONFLICT);
        assertThat(atHome(claim).getFailure().getCode()).isEqualTo(Code.CONFLICT);
    }

    @Test
    void versionsRiseAcrossARecall() {
        long ahead = local(put(1, 9000, 3).build()).getVersion();

        assertThat(atHome(put(2, 300, 4).build()).getVersion()).isGreaterThan(ahead);
    }

    private static long cell(double lat) {
        return Geo.cell(lat, 0);
    }

    private static Write.Builder put(long client, long stamp, double lat) {
        return Write.newBuilder()
                .setName(BIKE.toWire())
                .setClient(client)
                .setStamp(stamp)
                .setLat(lat);
    }

    private void forgetNotes() {
        ground.apply(Command.newBuilder().setForget(ground.unforgottenMark()).build(), new Changes());
    }

    private WriteResult local(Write write) {
        return onGround(StepRequest.newBuilder().addWrites(write).addCells(cell(write.getLat())))
                .getWritten(0);
    }

    /** Recalls the item if it is lent, logs the write, and has the ground follow. */
    private WriteResult atHome(Write write) {
        HomeBatch.Builder batch = HomeBatch.newBuilder()
                .addWrites(write)
                .addCells(cell(write.getLat()))
                .addLends(write.getLend());
        HomeRow row = home.table().get(BIKE);
        if (row.lent()) {
            Change.Builder recall =
                    Change.newBuilder().setName(BIKE.toWire()).setArrive(true).setRecall(true);
            batch.putRecalled(
                    0,
                    step(recall.setCell(row.cell()).setVersion(row.version()).build())
                            .getLoans(0));
        }
        Decision decision = log(batch)[0];
        HomeState.Pending pending = decision.pending();
        if (pending != null) {
            lastChange = pending.change;
            step(lastChange);
            log(HomeBatch.newBuilder().addDone(Place.newBuilder().setVersion(lastChange.getVersion())));
        }
        return decision.result();
    }

    private Decision[] log(HomeBatch.Builder batch) {
        return (Decision[])
                requireNonNull(home.apply(Command.newBuilder().setHome(batch).build(), new Changes()));
    }

    private StepReply.Builder step(Change step) {
        return onGround(StepRequest.newBuilder().addSteps(step));
    }

    private StepReply.Builder onGround(StepRequest.Builder entry) {
        return (StepReply.Builder)
                requireNonNull(ground.apply(Command.newBuilder().setSteps(entry).build(), new Changes()));
    }
}
