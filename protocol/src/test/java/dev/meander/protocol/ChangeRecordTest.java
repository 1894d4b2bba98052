package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import dev.meander.wire.Change;
import dev.meander.wire.Patch;
import dev.meander.wire.StepRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeRecordTest {
    private static final ItemName NAME = ItemName.of("vélos".getBytes(UTF_8), "b1".getBytes(UTF_8));

    private static final List<Change> CHANGES = List.of(
            arrival()
                    .setLat(-0.0)
                    .setLon(2.5)
                    .setValue(text("red"))
                    .setAttributes(text("fields"))
                    .setFresh(true)
                    .build(),
            arrival()
                    .setOrigin(0)
                    .setBase(6)
                    .setPatch(Patch.newBuilder().setKeepValue(true))
                    .build(),
            arrival()
                    .setPatch(Patch.newBuilder().setKeepPosition(true))
                    .setBackground(true)
                    .build(),
            arrival()
                    .clearArrive()
                    .setOrigin(3)
                    .setDeleted(true)
                    .setExpired(true)
                    .build(),
            arrival()
                    .setCheck(text("battery>30"))
                    .setShowAttributes(true)
                    .setAttributes(text("fields"))
                    .build(),
            arrival().setCheck(ByteString.EMPTY).build(),
            arrival().setSpread(true).build(),
            arrival().setGuard(text("user")).setAttributes(text("fields")).build(),
            arrival()
                    .setGuard(text("user"))
                    .setBase(6)
                    .setPatch(Patch.getDefaultInstance())
                    .build(),
            arrival().setShapeStep(text("put")).build(),
            arrival()
                    .setItems(ByteString.copyFrom(new byte[3 << 20]))
                    .setItemCount(9)
                    .build(),
            Change.newBuilder()
                    .setName(ItemName.of(new byte[128], new byte[512]).toWire())
                    .setValue(ByteString.copyFrom(new byte[ItemName.MAX_VALUE_BYTES]))
                    .build());

    @Test
    void theExamplesUseEveryFieldOfAChange() {
        assertThat(CHANGES.stream().flatMap(change -> change.getAllFields().keySet().stream()))
                .containsAll(Change.getDescriptor().getFields());
    }

    @Test
    void everyKindOfChangeComesBackFromARequestAndFromAnOldLog() throws Exception {
        StepRequest old = StepRequest.newBuilder().addAllSteps(CHANGES).build();
        for (StepRequest sent : List.of(request(CHANGES), old)) {
            assertThat(ChangeRecords.toWire(StepRequest.parseFrom(sent.toByteArray())))
                    .isEqualTo(CHANGES);
        }
    }

    @Test
    void aRecordEndsInTheRowThatTheGroundStores() {
        ChangeRecord put = ChangeRecords.of(request(CHANGES)).get(0);
        assertThat(put.row()).isEqualTo(Rows.of(NAME, -0.0, 2.5, 7, text("red"), text("fields")));
        assertThat(put.name()).isEqualTo(NAME);
    }

    @Test
    void aRecordThatIsCutShortAnywhereIsRefused() {
        ByteString whole = request(CHANGES.subList(0, 1)).getRecords();
        for (int size = 1; size < whole.size(); size++) {
            StepRequest.Builder cut = StepRequest.newBuilder().setRecords(whole.substring(0, size));
            assertThatIllegalArgumentException().isThrownBy(() -> ChangeRecords.of(cut));
        }
    }

    @Test
    void aFlagOfALaterReleaseIsRefused() {
        byte[] record = request(CHANGES.subList(0, 1)).getRecords().toByteArray();
        record[6] = 1;
        StepRequest.Builder later = StepRequest.newBuilder().setRecords(ByteString.copyFrom(record));
        assertThatIllegalArgumentException().isThrownBy(() -> ChangeRecords.of(later));
    }

    private static StepRequest request(List<Change> changes) {
        return ChangeRecords.put(
                        StepRequest.newBuilder(),
                        changes.stream().map(ChangeRecord::of).toList())
                .build();
    }

    private static Change.Builder arrival() {
        return Change.newBuilder()
                .setName(NAME.toWire())
                .setVersion(7)
                .setCell(5)
                .setArrive(true);
    }

    private static ByteString text(String text) {
        return ByteString.copyFromUtf8(text);
    }
}
