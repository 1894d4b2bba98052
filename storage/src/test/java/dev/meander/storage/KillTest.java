package dev.meander.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process counts upwards, one batch and one row a number, and is killed in the middle of whatever it is doing. */
class KillTest {
    private static final byte[] NAME = {};

    @TempDir
    Path dir;

    @Test
    void rowsRecordsAndLogAgreeAfterEveryKill() throws Exception {
        Random random = new Random(1);
        Path data = dir.resolve("node");
        Path temp = Files.createDirectory(dir.resolve("tmp"));
        for (int life = 0; life < 6; life++) {
            Process child = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djava.io.tmpdir=" + temp,
                            "-cp",
                            System.getProperty("java.class.path"),
                            KillTest.class.getName(),
                            data.toString())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            long acknowledged = 0;
            try (BufferedReader lines = child.inputReader(UTF_8)) {
                for (int i = 200 + random.nextInt(500); i > 0; i--) {
                    acknowledged = Long.parseLong(lines.readLine());
                }
                assertThatThrownBy(() -> new Driver(data, Driver.SMALL)).hasMessageContaining("in use");
            } finally {
                child.destroyForcibly().waitFor();
            }
            try (Driver driver = new Driver(data, Driver.SMALL)) {
                List<Long> numbers = new ArrayList<>();
                driver.await(done -> driver.disk.read(
                        Span.ALL, (key, name, value) -> numbers.add(key.cell()), r -> done.run(), Driver::damaged));
                assertThat(numbers)
                        .hasSize((int) number(driver.recovered.records().getOrDefault(0L, new byte[8])));
                driver.recovered.batches().forEach(batch -> numbers.add(number(batch)));
                long last = driver.disk.syncedBatches();
                assertThat(last).isGreaterThanOrEqualTo(acknowledged);
                assertThat(numbers)
                        .isEqualTo(LongStream.rangeClosed(1, last).boxed().toList());
            }
        }
        assertThat(temp).isEmptyDirectory();
    }

    public static void main(String[] args) throws IOException {
        Driver driver = new Driver(Path.of(args[0]), Driver.SMALL);
        long checkpointed = number(driver.recovered.records().getOrDefault(0L, new byte[8]));
        for (long number = driver.disk.syncedBatches() + 1; !System.out.checkError(); number++) {
            byte[] batch = ByteBuffer.allocate(8 + (int) (number * 97 % 3000))
                    .putLong(number)
                    .array();
            driver.append(batch);
            System.out.println(number);
            if (number % 7 == 0) {
                Changes changes = new Changes();
                while (checkpointed < number) {
                    changes.putRow(new Key(++checkpointed, 0), NAME, batch);
                }
                changes.putRecord(0, batch);
                driver.disk.checkpoint(changes, () -> {});
            }
        }
    }

    private static long number(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getLong();
    }
}
