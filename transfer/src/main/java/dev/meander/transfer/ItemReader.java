package dev.meander.transfer;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** Reads the items of a file in any format, as a stream. */
public final class ItemReader {
    static final int START_CHARS = 1 << 16;

    private static final String CONVERT = "; convert it first, as with ogr2ogr -t_srs EPSG:4326 items.geojsonl FILE";

    /** How the files start that people bring, and that cannot be read. */
    private static final Map<String, Pattern> OTHER_FORMATS = Map.of(
            "XML, such as KML or GPX" + CONVERT,
            Pattern.compile("\\s*+<(?:\\?xml|kml|gpx|osm)\\b"),
            "a GeoPackage or another SQLite database" + CONVERT + " -preserve_fid",
            Pattern.compile("SQLite format 3\0"),
            "FlatGeobuf" + CONVERT,
            Pattern.compile("fgb\\p{Cc}fgb"),
            "a shapefile" + CONVERT,
            Pattern.compile("\0\0'\n"),
            "packed with bzip2; unpack it first",
            Pattern.compile("BZh\\d1AY&SY"),
            "packed with zstd; unpack it first",
            Pattern.compile("\\(" + Rows.UNDECODABLE + "/"),
            "packed with gzip; unpack it, or end its name in .gz",
            Pattern.compile("\037" + Rows.UNDECODABLE));

    private ItemReader() {}

    /**
     * Gives each valid row to the sink, in order, and reports the others.
     *
     * @param name of the file, whose ending tells its format and compression
     * @return how many rows were bad
     * @throws BadFileException if the rest of the file cannot be read
     */
    public static long read(String name, InputStream bytes, ReadOptions options, Report report, Consumer<Row> sink)
            throws IOException {
        Rows.Opener opener = new Rows.Opener(report, sink);
        read(name, bytes, options, report, opener);
        Rows rows = opener.opened();
        rows.finish();
        return rows.bad();
    }

    /**
     * Reads until each column and path that an option names has been met, which in JSON may take the whole file.
     *
     * @throws BadFileException only if one is in no row. Other faults are left for the import to report.
     */
    public static void requireNamedColumns(String name, InputStream bytes, ReadOptions options) {
        Rows.Opener rows = new Rows.Opener(Report.NOBODY, _ -> {});
        try {
            read(
                    name,
                    new ProxyInputStream(bytes) {
                        @Override
                        protected void beforeRead(int count) throws IOException {
                            if (rows.isOpen() && !rows.opened().named.isWaiting()) {
                                throw new IOException("all have been met");
                            }
                        }
                    },
                    options,
                    Report.NOBODY,
                    rows);
        } catch (BadFileException | IOException stopped) {
            return;
        }
        rows.opened().requireNamedColumns();
    }

    private static void read(String name, InputStream bytes, ReadOptions options, Report report, Rows.Opener rows)
            throws IOException {
        BufferedInputStream unpacked = new BufferedInputStream(Format.isCompressed(name) ? gunzip(bytes) : bytes);
        try {
            if (isParquet(unpacked)) {
                ParquetReader.read(name, unpacked, options, rows);
            } else {
                readText(name, decode(unpacked, options.encoding()), report, rows.open(options, null));
            }
        } catch (BadFileException | IOException e) {
            if (rows.isOpen()) {
                rows.opened().release();
            }
            throw e;
        }
    }

    static boolean isParquet(BufferedInputStream bytes) throws IOException {
        bytes.mark(ParquetReader.MAGIC_BYTES);
        byte[] start = bytes.readNBytes(ParquetReader.MAGIC_BYTES);
        bytes.reset();
        return ParquetReader.isMagic(start);
    }

    private static void readText(String name, BufferedReader text, Report report, Rows rows) throws IOException {
        ReadOptions options = rows.options;
        char[] buffer = new char[START_CHARS];
        text.mark(START_CHARS);
        String start = new String(buffer, 0, IOUtils.read(text, buffer));
        text.reset();
        if (start.isBlank() && start.length() < START_CHARS) {
            // That is how JSON Lines says "no items"; in the other formats it means that something went wrong.
            if (format(name, options)
                    .filter(format -> format == Format.JSONL || format == Format.GEOJSONL)
                    .isEmpty()) {
                throw new BadFileException("the file is empty");
            }
            report.note("the file is empty");
        }
        OTHER_FORMATS.forEach((format, magic) -> {
            if (magic.matcher(start).lookingAt()) {
                throw new BadFileException("this is " + format);
            }
        });
        if (start.substring(0, Math.min(8, start.length())).indexOf(0) >= 0 || start.startsWith("PK\3\4")) {
            throw new BadFileException("this is not " + options.encoding() + " text; save a workbook as CSV, unpack an"
                    + " archive, or name the encoding with --encoding");
        }
        read(format(name, options), start, text, rows);
    }

    private static void read(Optional<Format> given, String start, BufferedReader text, Rows rows) throws IOException {
        if (start.startsWith(JsonReader.RECORD_SEPARATOR)) {
            new JsonReader(rows).readSequence(text);
            return;
        }
        switch (given.orElseGet(
                () -> start.stripLeading().matches("(?s)[{\\[]\\s*[{\"].*") ? Format.GEOJSON : Format.CSV)) {
            case CSV, TSV -> TableReader.read(start, text, rows);
            case PARQUET -> throw new AssertionError("it is no text");
            case GEOJSON -> new JsonReader(rows).readDocument(text);
            case JSONL, GEOJSONL -> {
                if (start.stripLeading().startsWith("[")) {
                    new JsonReader(rows).readDocument(text);
                } else {
                    new JsonReader(rows).readLines(text);
                }
            }
        }
    }

    /** Of a text. Parquet is known by its first bytes alone: exports of 0.6.0 wrote CSV under such names. */
    static Optional<Format> format(String name, ReadOptions options) {
        return Optional.ofNullable(options.format())
                .or(() -> Format.of(name))
                .filter(format -> format != Format.PARQUET);
    }

    /** The JDK's reader takes a damaged header of a later member for the end of the file. */
    private static InputStream gunzip(InputStream bytes) throws IOException {
        return new ProxyInputStream(new GzipCompressorInputStream(new BufferedInputStream(bytes, 1 << 16), true)) {
            @Override
            protected void handleIOException(IOException e) throws IOException {
                throw new IOException("the gzip data "
                        + (e instanceof EOFException ? "is cut short" : "cannot be read: " + e.getMessage()));
            }
        };
    }

    private static BufferedReader decode(InputStream bytes, Charset encoding) throws IOException {
        BOMInputStream marked = BOMInputStream.builder()
                .setInputStream(bytes)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset charset = marked.hasBOM() ? Charset.forName(marked.getBOMCharsetName()) : encoding;
        // Failing here would lose the line number, so bad bytes are marked, and fail their row.
        return new BufferedReader(
                new InputStreamReader(
                        marked,
                        charset.newDecoder()
                                .onMalformedInput(CodingErrorAction.REPLACE)
                                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                                .replaceWith(String.valueOf(Rows.UNDECODABLE))),
                START_CHARS);
    }
}
