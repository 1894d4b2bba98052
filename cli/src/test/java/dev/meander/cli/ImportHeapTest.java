package dev.meander.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.meander.testkit.KnownIssue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportHeapTest {
    private static final String IMPORT = "MEANDER_OPTS=-Xmx48m ./meander import a.parquet --dry-run";

    @TempDir
    Path dir;

    @Test
    void aRowGroupMayBeLargerThanTheHeap() throws IOException, InterruptedException {
        write(1 << 20);
        Run run = Launcher.run(dir, IMPORT).ok();
        assertThat(run.out() + run.err()).contains("6,000 items");
    }

    @Test
    void aPageThatIsLargerIsNamedAsTheCause() throws IOException, InterruptedException {
        write(1 << 30);
        Launcher.run(dir, IMPORT).exits(Exit.INVALID, "larger heap");
    }

    @Test
    void aDamagedPageWithoutAChecksumIsNamedAsTheCause() throws IOException, InterruptedException {
        Path file = dir.resolve("a.parquet");
        MessageType schema = MessageTypeParser.parseMessageType("message rows { optional int32 id; }");
        try (ParquetWriter<Group> out = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withConf(new PlainParquetConfiguration())
                .withType(schema)
                .withPageWriteChecksumEnabled(false)
                .build()) {
            for (int id = 0; id < 64; id++) {
                out.write(id % 2 == 0 ? new SimpleGroup(schema).append("id", id) : new SimpleGroup(schema));
            }
        }
        byte[] bytes = Files.readAllBytes(file);
        // The header of the run of bits that says which cells are null now counts 2^29 of them.
        int bits = Bytes.indexOf(bytes, HexFormat.of().parseHex("5555555555555555"));
        ByteBuffer.wrap(bytes).putInt(bits - 1, 0x81808040);
        Files.write(file, bytes);

        Run run = Launcher.run(dir, IMPORT);
        KnownIssue.shows(
                "OutOfMemoryError", () -> assertThat(run.out() + run.err()).contains("damaged"));
    }

    /** One row group of 60 MB. */
    private void write(int pageBytes) throws IOException {
        MessageType schema = MessageTypeParser.parseMessageType(
                "message rows { required int32 id; required int32 lat; required int32 lon; required binary value (STRING); }");
        try (ParquetWriter<Group> out = ExampleParquetWriter.builder(new LocalOutputFile(dir.resolve("a.parquet")))
                .withConf(new PlainParquetConfiguration())
                .withType(schema)
                .withDictionaryEncoding(false)
                .withPageSize(pageBytes)
                .build()) {
            for (int id = 0; id < 6000; id++) {
                out.write(new SimpleGroup(schema)
                        .append("id", id)
                        .append("lat", 1)
                        .append("lon", 2)
                        .append("value", "x".repeat(10_000)));
            }
        }
    }
}
