package dev.meander.server.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.Wire;
import dev.meander.server.home.state.HomeState.Decision;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Drop;
import dev.meander.wire.DropStep;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.InsertRequest;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RestoreStep;
import dev.meander.wire.Write;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class HomeInsertTest {
    private static final long STAMP = 100;

    private final HomeState home = new HomeState(Span.HOMES, RangeMeta.getDefaultInstance());

    HomeInsertTest() {
        home.loader().install();
    }

    @Test
    void itemsThatExistOrAreBusyOrLatelyDeletedAreSkipped() {
        long kept = write(1, false);
        write(3, true);

        Insertion insertion = insert(request(1, 6).setBusy(ByteString.copyFrom(new byte[] {1 << 4})));

        assertThat(skipped(insertion)).containsExactly(1, 3, 4);
        assertThat(home.table().get(name(1)).version()).isEqualTo(kept);
        assertThat(home.items()).isEqualTo(4);
        assertThat(home.pending()).extracting(each -> each.name).containsExactly(name(0), name(2), name(5));
        assertThat(home.pending()).allMatch(each -> home.table().get(each.name).version() == each.change.version());
    }

    @Test
    void anItemThatAnotherInsertHasMadeIsSkipped() {
        apply(HomeBatch.newBuilder().addAllDonePacked(insert(request(1, 1)).pending()));

        assertThat(skipped(insert(request(2, 2)))).containsExactly(0);
    }

    @Test
    void aRepeatIsInDoubtUntilTheGroundHasFollowedAndThenChangesNothing() {
        Insertion first = insert(request(1, 3));
        assertThat(home.settledVersion()).isLessThan(first.receipt().getVersion());
        assertThat(insert(request(1, 3)).failure().getCode()).isEqualTo(Failure.Code.IN_DOUBT);

        apply(HomeBatch.newBuilder().addAllDonePacked(first.pending()));
        write(0, true);

        assertThat(insert(request(1, 3)).receipt()).isEqualTo(first.receipt());
        assertThat(home.pending()).isEmpty();
        assertThat(home.items()).isEqualTo(2);
    }

    @Test
    void aCopyThatOutlivesItsReceiptBringsNoDeletedItemBack() {
        apply(HomeBatch.newBuilder().addAllDonePacked(insert(request(1, 1)).pending()));
        home.apply(Command.newBuilder().setForget(write(0, true)).build(), new Changes());

        assertThat(insert(request(1, 1)).failure().getCode()).isEqualTo(Failure.Code.STALE_STAMP);
        assertThat(home.items()).isZero();
        assertThat(home.meta().getInsertsList()).isEmpty();
    }

    @Test
    void aReceiptFollowsTheVersionsThatAFloorChanges() {
        long version = insert(request(1, 2)).receipt().getVersion();
        apply(HomeBatch.newBuilder().setClock(5000).addAgain(place(version + 1)));
        apply(HomeBatch.newBuilder().addDone(place(version)).addDone(place(5000)));

        assertThat(insert(request(1, 2)).receipt().getVersionsList()).containsExactly(version, 5000L);
        assertThat(home.table().get(name(1)).version()).isEqualTo(5000);
    }

    @Test
    void aSplitDividesThePackedChangesAndKeepsTheReceiptInBothParts() {
        Insertion insertion = insert(request(1, 50));
        assertThat(home.meta().getPendingList())
                .extracting(Change::getItemCount)
                .containsExactly(50);

        HomeState right = (HomeState) home.splitOff(home.quantiles(2).getFirst(), new Changes());

        for (HomeState part : new HomeState[] {home, right}) {
            assertThat(part.pending()).isNotEmpty().hasSize((int) part.items());
            assertThat(part.meta().getInsertsList()).containsExactly(insertion.receipt());
        }
    }

    @Test
    void aDropKeepsOutInsertsWhileItLastsAndThoseFromBeforeItAfterwards() {
        DropStep.Builder step = DropStep.newBuilder()
                .setDrop(Drop.newBuilder().setLayer("bikes").setId(1).setStamp(60_000_000))
                .setRun(1)
                .setOwnHome(Wire.of(Span.HOMES));
        drop(step.setKind(DropStep.Kind.CLOSE));
        assertThat(skipped(insert(request(1, 1).setStamp(60_000_001)))).containsExactly(0);

        drop(step.setKind(DropStep.Kind.CUT).setVersion(70_000_000));
        drop(step.setKind(DropStep.Kind.CLEAR));
        assertThat(skipped(insert(request(2, 1)))).containsExactly(0);
        assertThat(skipped(insert(request(3, 1).setStamp(70_000_001)))).isEmpty();
    }

    @Test
    void aRestoreKeepsOutAllOtherInserts() {
        home.apply(
                Command.newBuilder()
                        .setRestore(RestoreStep.newBuilder().setBegun(7))
                        .build(),
                new Changes());

        assertThat(skipped(insert(request(1, 1)))).containsExactly(0);
        assertThat(skipped(insert(request(2, 1).setRestore(7)))).isEmpty();
    }

    private static ItemName name(int number) {
        return ItemName.of("bikes".getBytes(UTF_8), ("b" + number).getBytes(UTF_8));
    }

    private static Place.Builder place(long version) {
        return Place.newBuilder().setVersion(version);
    }

    private static InsertRequest.Builder request(long id, int items) {
        ByteBuffer packed = ByteBuffer.allocate(100 * items);
        for (int i = 0; i < items; i++) {
            PackedItems.put(packed, name(i), 0, 0, ByteString.EMPTY, new byte[3]);
        }
        return InsertRequest.newBuilder().setId(id).setStamp(STAMP).setItems(ByteString.copyFrom(packed.flip()));
    }

    private static int[] skipped(Insertion insertion) {
        assertThat(insertion.failure()).isNull();
        return BitSet.valueOf(insertion.receipt().getSkipped().toByteArray()).stream()
                .toArray();
    }

    private Insertion insert(InsertRequest.Builder request) {
        return (Insertion) apply(HomeBatch.newBuilder().setInsert(request));
    }

    /** Gives its version. */
    private long write(int number, boolean delete) {
        Write.Builder write = Write.newBuilder()
                .setName(name(number).toWire())
                .setClient(1)
                .setStamp(STAMP)
                .setDelete(delete);
        long version = ((Decision[])
                        apply(HomeBatch.newBuilder().addWrites(write).addCells(5)))
                [0].result()
                .getVersion();
        apply(HomeBatch.newBuilder().addDone(place(version)));
        return version;
    }

    private void drop(DropStep.Builder step) {
        home.apply(Command.newBuilder().setDrop(step).build(), new Changes());
    }

    private Object apply(HomeBatch.Builder batch) {
        return home.apply(Command.newBuilder().setHome(batch).build(), new Changes());
    }
}
