package dev.meander.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.jspecify.annotations.Nullable;

/** A row group, of which one page of each column is in memory. The library would read all of it at once, and a group may have gigabytes. */
final class ParquetPages implements PageReadStore {
    private final FileChannel file;
    private final BlockMetaData group;
    private final ParquetCodecs codecs;
    private final long mostBytes;
    private final Map<ColumnPath, ColumnChunkMetaData> chunks;
    private long heldBytes;
    private long readBytes;

    /** @param mostBytes of pages in memory */
    ParquetPages(FileChannel file, BlockMetaData group, ParquetCodecs codecs, long mostBytes) {
        this.file = file;
        this.group = group;
        this.codecs = codecs;
        this.mostBytes = mostBytes;
        chunks = group.getColumns().stream().collect(Collectors.toMap(ColumnChunkMetaData::getPath, chunk -> chunk));
    }

    @Override
    public PageReader getPageReader(ColumnDescriptor column) {
        return new Chunk(requireNonNull(chunks.get(ColumnPath.get(column.getPath())), "a column is missing"));
    }

    @Override
    public long getRowCount() {
        return group.getRowCount();
    }

    /** How many of the file's bytes have been read since the last call. */
    long takeProgress() {
        long bytes = readBytes;
        readBytes = 0;
        return bytes;
    }

    private static Encoding encoding(org.apache.parquet.format.Encoding stored) {
        return Encoding.valueOf(stored.name());
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Page(PageHeader header, byte[] packed) {}

    private final class Chunk implements PageReader {
        private final ColumnChunkMetaData chunk;
        private long at;
        private long lastPageBytes;

        /** The first page, if it has turned out to be no dictionary. */
        private @Nullable Page ahead;

        Chunk(ColumnChunkMetaData chunk) {
            this.chunk = chunk;
            at = chunk.getStartingPos();
        }

        @Override
        public long getTotalValueCount() {
            return chunk.getValueCount();
        }

        @Override
        public @Nullable DictionaryPage readDictionaryPage() {
            Page page = next();
            if (page.header.getType() != PageType.DICTIONARY_PAGE) {
                ahead = page;
                return null;
            }
            // It stays for the whole group.
            lastPageBytes = 0;
            DictionaryPageHeader header = page.header.getDictionary_page_header();
            return new DictionaryPage(unpacked(page, 0), header.getNum_values(), encoding(header.getEncoding()));
        }

        /** The library asks for pages only while the chunk has more values. */
        @Override
        public DataPage readPage() {
            Page page = ahead == null ? next() : ahead;
            ahead = null;
            return switch (page.header.getType()) {
                case DATA_PAGE -> version1(page, page.header.getData_page_header());
                case DATA_PAGE_V2 -> version2(page, page.header.getData_page_header_v2());
                default -> throw new IllegalStateException("a column has a page of the type " + page.header.getType());
            };
        }

        private DataPage version1(Page page, DataPageHeader header) {
            return new DataPageV1(
                    unpacked(page, 0),
                    header.getNum_values(),
                    page.header.getUncompressed_page_size(),
                    null,
                    encoding(header.getRepetition_level_encoding()),
                    encoding(header.getDefinition_level_encoding()),
                    encoding(header.getEncoding()));
        }

        /** Its levels are never packed. */
        private DataPage version2(Page page, DataPageHeaderV2 header) {
            int repetitions = header.getRepetition_levels_byte_length();
            int levels = repetitions + header.getDefinition_levels_byte_length();
            return DataPageV2.uncompressed(
                    header.getNum_rows(),
                    header.getNum_nulls(),
                    header.getNum_values(),
                    BytesInput.from(page.packed, 0, repetitions),
                    BytesInput.from(page.packed, repetitions, levels - repetitions),
                    encoding(header.getEncoding()),
                    header.isIs_compressed()
                            ? unpacked(page, levels)
                            : BytesInput.from(page.packed, levels, page.packed.length - levels),
                    null);
        }

        private BytesInput unpacked(Page page, int from) {
            try {
                return codecs.unpack(
                        chunk.getCodec(), page.packed, from, page.header.getUncompressed_page_size() - from);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private Page next() {
            try {
                InputStream rest = Channels.newInputStream(file.position(at));
                CountingInputStream in = new CountingInputStream(new BufferedInputStream(rest));
                PageHeader header = Util.readPageHeader(in);
                reserve(header);
                byte[] packed = new byte[header.getCompressed_page_size()];
                ByteStreams.readFully(in, packed);
                CRC32 sum = new CRC32();
                sum.update(packed);
                if (header.isSetCrc() && header.getCrc() != (int) sum.getValue()) {
                    throw new IOException("a page has a wrong checksum");
                }
                at += in.getCount();
                readBytes += in.getCount();
                return new Page(header, packed);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** The page before is still held while this one is unpacked. Some writers make one page of a whole column. */
        private void reserve(PageHeader header) throws IOException {
            long size = header.getUncompressed_page_size();
            if (header.getCompressed_page_size() > file.size() - at) {
                throw new IOException("a page is longer than the file");
            }
            long needed = heldBytes + size + header.getCompressed_page_size();
            if (needed > mostBytes) {
                throw new BadFileException("the pages of this Parquet file need " + (needed >> 20)
                        + " MB of memory at once; give the import a larger heap, as with MEANDER_OPTS=-Xmx"
                        + (2 * (needed >> 20) + 64) + "m, or save the file with smaller row groups");
            }
            heldBytes += size - lastPageBytes;
            lastPageBytes = size;
        }
    }
}
