package dev.meander.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** The library unpacks gzip only with the help of Hadoop, so here the JDK does. */
final class ParquetCodecs extends CodecFactory {
    ParquetCodecs() {
        super(new PlainParquetConfiguration(), 0);
    }

    @Override
    @SuppressWarnings("deprecation") // The signature is the library's.
    protected BytesDecompressor createDecompressor(CompressionCodecName codec) {
        return switch (codec) {
            case UNCOMPRESSED, SNAPPY, ZSTD, LZ4_RAW -> super.createDecompressor(codec);
            case GZIP ->
                new BytesDecompressor() {
                    @Override
                    public BytesInput decompress(BytesInput packed, int size) throws IOException {
                        try (InputStream bytes = new GZIPInputStream(packed.toInputStream())) {
                            return BytesInput.from(bytes.readNBytes(size));
                        }
                    }

                    @Override
                    public void decompress(ByteBuffer packed, int packedSize, ByteBuffer out, int size) {
                        throw new UnsupportedOperationException("only direct buffers are unpacked in this way");
                    }

                    @Override
                    public void release() {}
                };
            default ->
                throw new BadFileException("it is packed with " + codec + "; save it with snappy, zstd, gzip or lz4");
        };
    }
}
