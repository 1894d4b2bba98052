package dev.meander.transfer;

import com.google.common.io.ByteStreams;
import io.airlift.compress.Decompressor;
import io.airlift.compress.MalformedInputException;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Unpacks pages. Parquet's own library needs Hadoop for gzip and LZ4, and two more copies of a page for Snappy. */
final class ParquetCodecs implements AutoCloseable {
    private final CodecFactory library = new CodecFactory(new PlainParquetConfiguration(), 0);

    /** The bytes from {@code from} on, which must unpack to this size. */
    BytesInput unpack(CompressionCodecName codec, byte[] packed, int from, int size) throws IOException {
        int length = packed.length - from;
        if (codec == CompressionCodecName.UNCOMPRESSED || size == 0) {
            return BytesInput.from(packed, from, size);
        }
        byte[] page = new byte[size];
        switch (codec) {
            case SNAPPY -> unpackBlock(new SnappyDecompressor(), packed, from, page);
            case LZ4_RAW -> unpackBlock(new Lz4Decompressor(), packed, from, page);
            case LZ4 -> {
                // Writers disagree about this codec, and Arrow too tries one reading after the other.
                if (!unpackHadoopFrames(packed, from, page)) {
                    unpackBlock(new Lz4Decompressor(), packed, from, page);
                }
            }
            case GZIP -> {
                try (InputStream bytes = new GZIPInputStream(new ByteArrayInputStream(packed, from, length))) {
                    ByteStreams.readFully(bytes, page);
                    // Only at its end does gzip test its checksum.
                    ByteStreams.exhaust(bytes);
                }
            }
            case ZSTD ->
                ByteStreams.readFully(
                        library.getDecompressor(codec)
                                .decompress(BytesInput.from(packed, from, length), size)
                                .toInputStream(),
                        page);
            default ->
                throw new BadFileException(
                        "this Parquet file is packed with " + codec
                                + "; save it with snappy, zstd, gzip or lz4, as with duckdb -c \"COPY 'FILE' TO 'items.parquet'\"");
        }
        return BytesInput.from(page);
    }

    private static void unpackBlock(Decompressor codec, byte[] packed, int from, byte[] page) throws IOException {
        if (codec.decompress(packed, from, packed.length - from, page, 0, page.length) != page.length) {
            throw new IOException("a page is shorter than its header says");
        }
    }

    /** Each frame is its unpacked length, and then blocks, each after its own length. False if the bytes are not so. */
    private static boolean unpackHadoopFrames(byte[] bytes, int from, byte[] page) {
        ByteBuffer packed = ByteBuffer.wrap(bytes).position(from);
        int filled = 0;
        while (packed.remaining() >= Integer.BYTES) {
            int end = filled + packed.getInt();
            if (end < filled || end > page.length) {
                return false;
            }
            while (filled < end) {
                int length = packed.remaining() < Integer.BYTES ? 0 : packed.getInt();
                if (length <= 0 || length > packed.remaining()) {
                    return false;
                }
                try {
                    filled += new Lz4Decompressor()
                            .decompress(bytes, packed.position(), length, page, filled, end - filled);
                } catch (MalformedInputException noBlock) {
                    return false;
                }
                packed.position(packed.position() + length);
            }
        }
        return filled == page.length && !packed.hasRemaining();
    }

    @Override
    public void close() {
        library.release();
    }
}
