package dev.meander.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import dev.meander.fuzzer.Fuzzer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class LogFuzzTest {
    private static final int SECTORS = 40;

    @Test
    void survivesFuzzing(@TempDir Path dir) throws Exception {
        Fuzzer.fuzz(LogFuzzTest.class, "dev.meander.storage.**", dir);
    }

    /** Edits a valid log. Random bytes alone would never pass a checksum, so some edits are sealed again. */
    public static void fuzzerTestOneInput(FuzzedDataProvider data) throws IOException {
        MemoryLog log = new MemoryLog(SECTORS);
        List<Integer> ends = new ArrayList<>();
        List<byte[]> written = new ArrayList<>();
        for (int groups = data.consumeInt(0, 4); groups > 0; groups--) {
            List<byte[]> group = List.of(data.consumeBytes(20), new byte[data.consumeInt(0, 1200)]);
            ends.add(log.write(group));
            written.addAll(group);
        }
        ByteBuffer sectors = log.sectors;
        byte[] intact = log.copy();
        boolean forged = false;
        while (data.remainingBytes() > 0) {
            int sector = data.consumeInt(0, SECTORS - 1);
            int at = sector * Sector.BYTES;
            sectors.putInt(at + data.consumeInt(0, Sector.BYTES - 4), data.consumeInt());
            if (data.consumeBoolean()) {
                forged = true;
                Sector.seal(sectors, at, sector - (long) data.consumeInt(-1, 1), sectors.getInt(at + 12));
            }
        }
        LogReader.Contents contents;
        try {
            contents = MemoryLog.read(log.copy());
        } catch (DamagedDiskException expected) {
            return;
        } catch (NoSuchFileException pastTheEnd) {
            assertThat(forged).isTrue();
            return;
        }
        List<byte[]> read = contents.batches();
        assertThat(read.stream().mapToInt(batch -> batch.length + 4).sum()).isLessThan(sectors.capacity());
        if (!forged) {
            // Doubt needs an edit in the group that is cut, so every group before the first edit is kept.
            int firstEdit = Arrays.mismatch(intact, log.copy());
            assertThat(contents.doubtful() && firstEdit < 0).isFalse();
            long groupsBefore = ends.stream()
                    .filter(end -> firstEdit < 0 || end * Sector.BYTES <= firstEdit)
                    .count();
            assertThat(read).hasSizeGreaterThanOrEqualTo(2 * (int) groupsBefore);
            assertThat(read.toArray())
                    .isEqualTo(written.subList(0, contents.doubtful() ? read.size() : written.size())
                            .toArray());
        }
    }
}
