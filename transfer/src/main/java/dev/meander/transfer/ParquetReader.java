package dev.meander.transfer;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.commons.io.IOUtils;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.MessageType;

/** Reads Parquet and GeoParquet, page by page. */
final class ParquetReader {
    static final int MAGIC_BYTES = 5;

    private ParquetReader() {}

    /** Of a file's first bytes. A text could start with the same letters, but has no such control character after them. */
    static boolean isMagic(byte[] start) {
        return start.length == MAGIC_BYTES
                && Arrays.equals(start, 0, 4, new byte[] {'P', 'A', 'R', '1'}, 0, 4)
                && start[4] >= 0
                && start[4] < ' '
                && !Character.isWhitespace(start[4]);
    }

    /** @param bytes those of the file, unpacked. Parquet is read from its end, so what is no plain file is first copied to one. */
    static void read(String name, InputStream bytes, ReadOptions options, Rows.Opener rows) throws IOException {
        if (!Format.isCompressed(name) && !name.equals("-") && Files.isRegularFile(Path.of(name))) {
            read(Path.of(name), bytes, options, rows);
            return;
        }
        Path folder = Files.createTempDirectory("meander-import-");
        Path copy = folder.resolve("copy");
        try {
            Files.copy(bytes, copy, REPLACE_EXISTING);
            read(copy, bytes, options, rows);
        } finally {
            Files.deleteIfExists(copy);
            Files.delete(folder);
        }
    }

    private static void read(Path path, InputStream bytes, ReadOptions options, Rows.Opener opener) throws IOException {
        ParquetMetadata footer = decoding(() -> footer(path));
        MessageType schema = footer.getFileMetaData().getSchema();
        Map<String, String> about = footer.getFileMetaData().getKeyValueMetaData();
        ParquetRows lines = decoding(() -> new ParquetRows(schema, about, options));
        Rows rows = opener.open(lines.options, lines.primary);
        lines.geometries.checkSystems(rows);
        lines.geometries.declareSides(rows);
        lines.noteBytes(rows);
        JsonReader json = new JsonReader(rows);
        long mostBytes = Runtime.getRuntime().maxMemory() / 3 * 2;
        try (FileChannel file = FileChannel.open(path);
                ParquetCodecs codecs = new ParquetCodecs()) {
            List<BlockMetaData> groups = footer.getBlocks().stream()
                    .filter(group -> group.getRowCount() > 0)
                    .toList();
            ParquetCells cells = decoding(() -> new ParquetCells(
                    schema,
                    about,
                    () -> groups.stream().map(group -> new ParquetPages(file, group, codecs, mostBytes))));
            long row = 0;
            for (BlockMetaData group : groups) {
                ParquetPages pages = decoding(() -> new ParquetPages(file, group, codecs, mostBytes));
                RecordReader<Group> records = decoding(() -> new ColumnIOFactory()
                        .getColumnIO(schema)
                        .getRecordReader(pages, new GroupRecordConverter(schema)));
                for (long i = 0; i < group.getRowCount(); i++) {
                    // Callers follow the progress by the stream, and end the reading through it.
                    IOUtils.skip(bytes, pages.takeProgress());
                    json.readPart(decoding(() -> lines.line(cells.members(records.read()))), row++);
                }
            }
        }
        json.finish();
    }

    private static ParquetMetadata footer(Path path) throws IOException {
        LocalInputFile input = new LocalInputFile(path) {
            @Override
            public String toString() {
                return "it";
            }
        };
        try (ParquetFileReader file = ParquetFileReader.open(
                input,
                ParquetReadOptions.builder(new PlainParquetConfiguration()).build())) {
            checkRowCounts(file.getFooter());
            return file.getFooter();
        }
    }

    /** A footer has no checksum, and a group's count alone says how many rows are read. A column without lists has a value for each. */
    private static void checkRowCounts(ParquetMetadata footer) throws IOException {
        MessageType schema = footer.getFileMetaData().getSchema();
        for (BlockMetaData group : footer.getBlocks()) {
            for (ColumnChunkMetaData chunk : group.getColumns()) {
                if (schema.getMaxRepetitionLevel(chunk.getPath().toArray()) == 0
                        && chunk.getValueCount() != group.getRowCount()) {
                    throw new IOException("a group of " + group.getRowCount() + " rows has a column of "
                            + chunk.getValueCount() + " values");
                }
            }
        }
    }

    /** The library has many exceptions for a damaged file, most of them unchecked. */
    private static <T> T decoding(Callable<T> step) {
        try {
            return step.call();
        } catch (Exception e) {
            Throwable cause = Throwables.getRootCause(e);
            throw cause instanceof BadFileException named
                    ? named
                    : new BadFileException("this Parquet file is cut short, damaged or of a kind that cannot be read: "
                            + Objects.requireNonNullElse(
                                    cause.getMessage(), cause.getClass().getSimpleName()));
        }
    }
}
