package dev.meander.transfer;

import com.google.common.collect.Comparators;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.meander.client.Item;
import dev.meander.geo.Geometry;
import dev.meander.protocol.Attributes;
import dev.meander.transfer.ItemWriter.Width;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps an export in a temporary file until all its items have been seen, since its columns depend on them. Items come back as
 * they were stored, whether or not an import would take them.
 */
public final class Spool implements Consumer<List<Item>>, Closeable {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final long NEVER = -1;

    private final Path file;
    private final OutputStream bytes;
    private final CodedOutputStream out;
    private final OwnColumns.Survey survey = new OwnColumns.Survey();
    private Width width = Width.PLAIN;
    private long count;

    public Spool(Path folder) throws IOException {
        file = Files.createTempFile(folder, "meander-export-", "");
        file.toFile().deleteOnExit();
        bytes = Files.newOutputStream(file);
        out = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
    }

    @Override
    public void accept(List<Item> page) {
        try {
            for (Item item : page) {
                survey.add(item);
                width = Comparators.max(width, Width.of(item));
                write(item);
                count++;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Writes the whole document. */
    public void writeTo(OutputStream target, Format format, boolean fieldsAsColumns, Consumer<String> notes)
            throws IOException {
        out.flush();
        ItemWriter writer =
                ItemWriter.of(format, target, width, fieldsAsColumns ? survey.finish(notes) : OwnColumns.NONE, false);
        try (InputStream stored = Files.newInputStream(file)) {
            CodedInputStream in = CodedInputStream.newInstance(stored, BUFFER_BYTES);
            for (long i = 0; i < count; i++) {
                writer.write(read(in));
                in.resetSizeCounter();
            }
        }
        writer.finish();
    }

    private void write(Item item) throws IOException {
        out.writeStringNoTag(item.layer());
        out.writeStringNoTag(item.id());
        out.writeDoubleNoTag(item.lat());
        out.writeDoubleNoTag(item.lon());
        out.writeByteArrayNoTag(item.value());
        out.writeByteArrayNoTag(Attributes.of(item.fields(), false));
        out.writeSInt64NoTag(item.timeLeft() == null ? NEVER : item.timeLeft().toMillis());
        out.writeByteArrayNoTag(
                item.geometry() == null ? new byte[0] : item.geometry().encoded());
    }

    private static Item read(CodedInputStream in) throws IOException {
        String layer = in.readString();
        String id = in.readString();
        double lat = in.readDouble();
        double lon = in.readDouble();
        byte[] value = in.readByteArray();
        byte[] fields = in.readByteArray();
        long millis = in.readSInt64();
        byte[] outline = in.readByteArray();
        return new Item(
                layer,
                id,
                lat,
                lon,
                value,
                0,
                Attributes.fields(fields, 0, fields.length),
                millis == NEVER ? null : Duration.ofMillis(millis),
                outline.length == 0 ? null : Geometry.decode(outline));
    }

    @Override
    public void close() throws IOException {
        try (bytes) {
            Files.deleteIfExists(file);
        }
    }
}
