package dev.meander.transfer.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.meander.client.Item;
import dev.meander.files.Presence;
import dev.meander.geo.Geometry;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Outlines;
import dev.meander.transfer.Row;
import dev.meander.transfer.WholeFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.commons.io.output.TeeOutputStream;

/**
 * One file of items. Its scalars are encoded as protocol buffers encode them, without tags:
 *
 * <pre>
 * for each item:  layer | id | lat | lon | value | fields, as {@link Attributes} | milliseconds left, or 0
 *                 A shape's value ends in its outline, and its fields begin with the mark: see {@link Outlines}.
 * at the end:     items (8 bytes) | those that never expire (8) | SHA-256 of the identity and all of the above (32)
 * </pre>
 *
 * @param identity of its backup and its place in it, so that no other part passes for this one
 */
record Part(Path file, String identity) {
    private static final int COUNTS_BYTES = 2 * Long.BYTES;
    private static final int CHECKSUM_BYTES = 32;
    private static final int BUFFER_BYTES = 1 << 16;

    /** @param lasting the items that never expire */
    record Summary(long items, long lasting, long bytes, String checksum) {}

    /** Takes the items of one part. */
    interface Sink {
        void accept(ItemName name, Item item);
    }

    /** Replaces each file with the items that the source gives to its sink, or leaves it as it was. */
    static void write(List<Part> parts, Consumer<List<Sink>> source) throws IOException {
        write(parts, new ArrayList<>(), source);
    }

    private static void write(List<Part> parts, List<Sink> opened, Consumer<List<Sink>> source) throws IOException {
        if (opened.size() == parts.size()) {
            source.accept(opened);
            return;
        }
        Part part = parts.get(opened.size());
        WholeFile.write(part.file, out -> {
            Hasher hasher = part.hasher();
            Encoder encoder = new Encoder(new TeeOutputStream(out, Funnels.asOutputStream(hasher)));
            opened.add(encoder);
            write(parts, opened, source);
            encoder.finish();
            out.write(hasher.hash().asBytes());
        });
    }

    /** Reads the whole file. Empty if it is missing, cut, damaged or another part. */
    Optional<Summary> check() throws IOException {
        long bytes = Presence.exists(file) ? Files.size(file) : 0;
        if (bytes < COUNTS_BYTES + CHECKSUM_BYTES) {
            return Optional.empty();
        }
        try (InputStream in = Files.newInputStream(file)) {
            Hasher hasher = hasher();
            ByteStreams.copy(
                    ByteStreams.limit(in, bytes - COUNTS_BYTES - CHECKSUM_BYTES), Funnels.asOutputStream(hasher));
            byte[] counts = in.readNBytes(COUNTS_BYTES);
            var checksum = hasher.putBytes(counts).hash();
            ByteBuffer numbers = ByteBuffer.wrap(counts);
            return Arrays.equals(checksum.asBytes(), in.readNBytes(CHECKSUM_BYTES))
                    ? Optional.of(new Summary(numbers.getLong(), numbers.getLong(), bytes, checksum.toString()))
                    : Optional.empty();
        }
    }

    /** Trusts the file: {@link #check} it first. */
    void read(long items, Consumer<Row> sink) throws IOException {
        try (InputStream bytes = Files.newInputStream(file)) {
            CodedInputStream in = CodedInputStream.newInstance(bytes, BUFFER_BYTES);
            for (long number = 1; number <= items; number++) {
                sink.accept(decode(number, in));
                in.resetSizeCounter();
            }
        }
    }

    private static Row decode(long number, CodedInputStream in) throws IOException {
        String layer = in.readString();
        String id = in.readString();
        double lat = in.readDouble();
        double lon = in.readDouble();
        byte[] value = in.readByteArray();
        byte[] attributes = in.readByteArray();
        long millis = in.readUInt64();
        int end = value.length - Outlines.length(attributes, 0, attributes.length);
        Geometry geometry = end == value.length ? null : Geometry.decode(Arrays.copyOfRange(value, end, value.length));
        value = geometry == null ? value : Arrays.copyOf(value, end);
        Map<String, Object> fields =
                attributes.length == 0 ? Map.of() : Attributes.fields(attributes, 0, attributes.length);
        Duration left = millis == 0 ? null : Duration.ofMillis(millis);
        return Source.row(number, layer, new Item(layer, id, lat, lon, value, 0, fields, left, geometry));
    }

    private Hasher hasher() {
        return Hashing.sha256().newHasher().putString(identity, UTF_8);
    }

    private static final class Encoder implements Sink {
        private final CodedOutputStream out;
        private long items;
        private long lasting;

        Encoder(OutputStream bytes) {
            out = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
        }

        @Override
        public void accept(ItemName name, Item item) {
            Duration left = item.timeLeft();
            try {
                // A name starts with its layer's length, but not as a varint.
                writeText(name.bytes(), 1, name.idOffset());
                writeText(name.bytes(), name.idOffset(), name.bytes().length);
                out.writeDoubleNoTag(item.lat());
                out.writeDoubleNoTag(item.lon());
                byte[] fields = item.fields().isEmpty() ? Attributes.NONE : Attributes.of(item.fields(), false);
                if (item.geometry() == null) {
                    out.writeByteArrayNoTag(item.value());
                    out.writeByteArrayNoTag(fields);
                } else {
                    byte[] outline = item.geometry().encoded();
                    out.writeByteArrayNoTag(Bytes.concat(item.value(), outline));
                    out.writeByteArrayNoTag(
                            Bytes.concat(Outlines.mark(outline.length).toByteArray(), fields));
                }
                out.writeUInt64NoTag(left == null ? 0 : left.toMillis());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            items++;
            lasting += left == null ? 1 : 0;
        }

        private void writeText(byte[] utf8, int from, int to) throws IOException {
            out.writeUInt32NoTag(to - from);
            out.writeRawBytes(utf8, from, to - from);
        }

        void finish() throws IOException {
            out.writeRawBytes(ByteBuffer.allocate(COUNTS_BYTES)
                    .putLong(items)
                    .putLong(lasting)
                    .array());
            out.flush();
        }
    }
}
