package dev.meander.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.wire.LayerRows;
import dev.meander.wire.WireItem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One or more consecutive {@link Rows} of one layer, in the array that they arrived in. */
final class Chunk {
    final String layer;
    final byte[] rows;
    final int count;
    // Where the first row's parts are.
    final int headersAt;
    final int idsAt;
    final int valuesAt;

    Chunk(String layer, byte[] rows, int count, int headersAt, int idsAt, int valuesAt) {
        this.layer = layer;
        this.rows = rows;
        this.count = count;
        this.headersAt = headersAt;
        this.idsAt = idsAt;
        this.valuesAt = valuesAt;
    }

    static Chunk of(LayerRows layer) {
        ByteString rows = layer.getRows();
        Backing backing = new Backing(rows);
        return new Chunk(
                layer.getLayer(),
                backing.array == null ? rows.toByteArray() : backing.array,
                layer.getCount(),
                backing.at,
                backing.at + Rows.HEADER_BYTES * layer.getCount(),
                backing.at + rows.size() - layer.getValueBytes());
    }

    static Chunk of(ItemName name, WireItem item, boolean withValue) {
        ByteString value = withValue ? item.getValue() : ByteString.EMPTY;
        int idBytes = name.bytes().length - name.idOffset();
        byte[] row = new byte[Rows.HEADER_BYTES + idBytes + value.size()];
        Rows.putHeader(row, 0, item.getLat(), item.getLon(), item.getVersion(), idBytes, value.size());
        System.arraycopy(name.bytes(), name.idOffset(), row, Rows.HEADER_BYTES, idBytes);
        value.copyTo(row, Rows.HEADER_BYTES + idBytes);
        return new Chunk(name.layer(), row, 1, 0, Rows.HEADER_BYTES, Rows.HEADER_BYTES + idBytes);
    }

    int headerAt(int row) {
        return headersAt + Rows.HEADER_BYTES * row;
    }

    byte[] layerBytes() {
        return layer.getBytes(UTF_8);
    }

    /** Finds the array behind a byte string, which protobuf shows only to an output. */
    private static final class Backing extends ByteOutput {
        private final int size;
        byte @Nullable [] array;
        int at;

        Backing(ByteString bytes) {
            size = bytes.size();
            try {
                UnsafeByteOperations.unsafeWriteTo(bytes, this);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void writeLazy(byte[] value, int offset, int length) {
            if (length == size) {
                array = value;
                at = offset;
            }
        }

        @Override
        public void writeLazy(ByteBuffer value) {}

        @Override
        public void write(byte value) {}

        @Override
        public void write(byte[] value, int offset, int length) {}

        @Override
        public void write(ByteBuffer value) {}
    }
}
