package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogReaderTest {
    private final Model model = new Model(1);
    private final MemoryLog log = new MemoryLog(32);
    private byte[] beforeLastGroup;
    private int lastGroup;
    private int end;

    @BeforeEach
    void writeThreeGroups() throws IOException {
        log.write(List.of(model.batch(0), model.batch(700)));
        lastGroup = log.write(List.of(model.batch(10)));
        beforeLastGroup = log.copy();
        end = log.write(List.of(model.batch(100), model.batch(3500)));
    }

    @Test
    void batchesOfEveryLengthAroundASectorComeBack() throws IOException {
        MemoryLog longer = new MemoryLog(10_000);
        model.batches.clear();
        for (int length = 0; length < 1100; length++) {
            longer.write(List.of(model.batch(length)));
        }
        longer.write(List.of(model.batch(512 * Sector.PAYLOAD_BYTES - 8)));
        assertThat(MemoryLog.read(longer.copy()).batches()).containsExactlyElementsOf(model.batches);
    }

    @Test
    void aFlippedBitIsDamageBeforeTheLastGroupAndPutsThatOneInDoubt() throws IOException {
        byte[] bytes = log.copy();
        for (int bit = 0; bit < end * Sector.BYTES * 8; bit++) {
            bytes[bit / 8] ^= (byte) (1 << bit % 8);
            if (bit < lastGroup * Sector.BYTES * 8) {
                assertThrows(DamagedDiskException.class, () -> MemoryLog.read(bytes));
            } else {
                LogReader.Contents contents = MemoryLog.read(bytes);
                assertThat(contents.doubtful()).isTrue();
                assertThat(contents.end()).isEqualTo(lastGroup);
                assertThat(contents.batches()).containsExactlyElementsOf(model.batches.subList(0, 3));
            }
            bytes[bit / 8] ^= (byte) (1 << bit % 8);
        }
    }

    @Test
    void zerosFromAnySyncedOffsetOnPutTheEndInDoubt() throws IOException {
        byte[] whole = log.copy();
        for (int length = 0; length <= end * Sector.BYTES; length++) {
            byte[] cut = Arrays.copyOf(Arrays.copyOf(whole, length), whole.length);
            assertThat(MemoryLog.read(cut).doubtful()).isTrue();
        }
    }

    @Test
    void aLogThatStopsAtAnySyncedOffsetIsRefused() {
        byte[] whole = log.copy();
        for (int length = 0; length <= end * Sector.BYTES; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThrows(NoSuchFileException.class, () -> MemoryLog.read(cut));
        }
    }

    @Test
    void noTwoGroupsShareAPage() {
        assertThat(lastGroup * Sector.BYTES).isEqualTo(2 * Sector.PAGE_BYTES);
    }

    @Test
    void everyWayOfTearingTheLastGroupCutsThatGroupAlone() throws IOException {
        int sectors = end - lastGroup;
        assertThat(sectors).isEqualTo(8);
        for (int written = 0; written < (1 << sectors) - 1; written++) {
            byte[] torn = beforeLastGroup.clone();
            for (int i = 0; i < sectors; i++) {
                if ((written >> i & 1) == 1) {
                    int at = (lastGroup + i) * Sector.BYTES;
                    log.sectors.get(at, torn, at, Sector.BYTES);
                }
            }
            LogReader.Contents contents = MemoryLog.read(torn);
            assertThat(contents.batches()).containsExactlyElementsOf(model.batches.subList(0, 3));
            assertThat(contents.doubtful()).isFalse();
            assertThat(contents.tornEnd()).isEqualTo(lastGroup + 32 - Integer.numberOfLeadingZeros(written));
        }
    }

    @Test
    void aLostWriteBeforeTheLastGroupIsDamage() {
        for (int sector = 0; sector < lastGroup; sector++) {
            byte[] bytes = log.copy();
            Sector.blanks(1).get(bytes, sector * Sector.BYTES, Sector.BYTES);
            assertThrows(DamagedDiskException.class, () -> MemoryLog.read(bytes));
        }
    }
}
