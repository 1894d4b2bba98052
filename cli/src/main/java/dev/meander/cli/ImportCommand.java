package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CountingInputStream;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.protocol.ClusterMap;
import dev.meander.transfer.BadFileException;
import dev.meander.transfer.Field;
import dev.meander.transfer.Format;
import dev.meander.transfer.ItemReader;
import dev.meander.transfer.ItemWriter;
import dev.meander.transfer.Layout;
import dev.meander.transfer.Loader;
import dev.meander.transfer.Overrides;
import dev.meander.transfer.ReadAhead;
import dev.meander.transfer.ReadOptions;
import dev.meander.transfer.Repeats;
import dev.meander.transfer.Report;
import dev.meander.transfer.Row;
import dev.meander.transfer.Sample;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Load a CSV, TSV, GeoJSON, JSON Lines or Parquet file. Safe to run twice.")
final class ImportCommand extends ClientCommand implements Report {
    /** A file this small is loaded before its ranges could be laid out. */
    private static final long MIN_LAYOUT_BYTES = 1 << 20;

    @Parameters(paramLabel = "FILE", description = "May be gzipped; - reads standard input.")
    private Path file = Path.of("");

    @Option(
            names = {"-l", "--layer"},
            description = "For every row, unless --layer-column is given. Default: the file's, or default.")
    private @Nullable String layer;

    @Option(
            names = "--format",
            description = "csv, tsv, geojson, geojsonl, jsonl or parquet. Default: by the file's name and content.")
    private @Nullable Format format;

    @Option(names = "--encoding", paramLabel = "NAME", description = "Such as windows-1252. Default: UTF-8.")
    private Charset encoding = UTF_8;

    @Option(names = "--rest-as-value", description = "Store all other columns in the value, as a JSON object.")
    private boolean restAsValue;

    @Option(
            names = "--field-column",
            paramLabel = "[NAME=]C",
            description = "Store this column as a field; may be repeated.")
    private List<String> fieldColumns = new ArrayList<>();

    @Option(
            names = "--text-column",
            paramLabel = "[NAME=]C",
            description = "Likewise, but always as a text, exactly as written: for postcodes, versions and the like.")
    private List<String> textColumns = new ArrayList<>();

    @Option(
            names = "--items",
            paramLabel = "PATH",
            description = "In JSON, read only the items at this path, such as data.stations; may be repeated.")
    private List<String> items = new ArrayList<>();

    @Option(
            names = "--skip",
            paramLabel = "PATH",
            description = "In JSON, look for no items at this path; may be repeated.")
    private List<String> skipped = new ArrayList<>();

    @Option(
            names = "--assume-wgs84",
            description = "Take the numbers for signed WGS 84 degrees, whatever a heading, column or crs says.")
    private boolean assumeWgs84;

    @Option(
            names = "--side-column",
            paramLabel = "C",
            description = "This column says N or S, or E or W, of the position; may be repeated.")
    private List<String> sideColumns = new ArrayList<>();

    @Option(names = "--south-positive", description = "Latitudes count towards the south.")
    private boolean southPositive;

    @Option(names = "--west-positive", description = "Longitudes count towards the west.")
    private boolean westPositive;

    @Option(
            names = "--short-rows",
            description = "Read rows that end early, even if they may have slipped or been cut off.")
    private boolean shortRows;

    @Option(
            names = "--decimal-mark",
            paramLabel = "MARK",
            description = "A point or a comma, as a table's fields and times to live have it.")
    private String decimalMark = "";

    @Option(
            names = "--counterclockwise",
            paramLabel = "SIDE",
            description = "inside or outside: what such a ring means in the zones of GBFS 2.")
    private String counterclockwise = "";

    @Option(
            names = "--verbatim",
            description =
                    "Keep the apostrophes that an export puts before formulas, and quoted lines that look like rows.")
    private boolean verbatim;

    @Option(names = "--dry-run", description = "Check the file and save nothing. Needs no cluster.")
    private boolean dryRun;

    @Option(names = "--print", description = "A dry run that prints the items it would save, as JSON Lines.")
    private boolean print;

    @Option(names = "--all-bad-rows", description = "Report every bad row, and not only the first 20 of each kind.")
    private boolean allBadRows;

    @Option(names = "--no-layout", description = "Do not split and place ranges in advance.")
    private boolean noLayout;

    private final Map<Field, String> columns = new EnumMap<>(Field.class);
    private final Complaints complaints =
            new Complaints(text -> terminal().say(Terminal.visible(label() + ": " + text)));
    private long badRows;

    @Option(
            names = "--id-column",
            paramLabel = "C",
            description = "A column's name, its number from 1, or a path such as a.b or a.0 into a cell.")
    void idColumn(String column) {
        choose(Field.ID, column);
    }

    @Option(names = "--lat-column", paramLabel = "C", description = "Likewise for the latitude.")
    void latColumn(String column) {
        choose(Field.LAT, column);
    }

    @Option(names = "--lon-column", paramLabel = "C", description = "Likewise for the longitude.")
    void lonColumn(String column) {
        choose(Field.LON, column);
    }

    @Option(names = "--position-column", paramLabel = "C", description = "Likewise for both, as in POINT (13.4 52.5).")
    void positionColumn(String column) {
        choose(Field.POSITION, column);
    }

    @Option(names = "--value-column", paramLabel = "C", description = "Likewise for the value; '' for none.")
    void valueColumn(String column) {
        choose(Field.VALUE, column);
    }

    @Option(names = "--layer-column", paramLabel = "C", description = "Likewise for the layer; '' for none.")
    void layerColumn(String column) {
        choose(Field.LAYER, column);
    }

    @Option(
            names = "--fields-column",
            paramLabel = "C",
            description = "Likewise for a JSON object of fields; '' for none.")
    void fieldsColumn(String column) {
        choose(Field.FIELDS, column);
    }

    @Option(names = "--ttl-column", paramLabel = "C", description = "Likewise for the seconds to live; '' for none.")
    void ttlColumn(String column) {
        choose(Field.TTL, column);
    }

    private void choose(Field field, @Nullable String column) {
        if (column != null) {
            columns.put(field, column);
        }
    }

    @Override
    public Integer call() throws IOException {
        if (Files.isDirectory(file)) {
            throw new IllegalArgumentException(
                    file + " is a folder, not a file; import each of its files, such as the parts of a Parquet table");
        }
        try (InputStream in = isInput() ? terminal().in() : Files.newInputStream(file)) {
            dryRun |= print;
            if (dryRun) {
                check(in);
            } else {
                load(in);
            }
        } finally {
            complaints.sumUp();
        }
        return badRows == 0 ? Exit.OK : Exit.BAD_ROWS;
    }

    private void check(InputStream in) throws IOException {
        AtomicLong valid = new AtomicLong();
        ItemWriter printer = ItemWriter.of(Format.JSONL, terminal().out(), ItemWriter.Width.SHAPES);
        Consumer<Row> sink = row -> {
            valid.incrementAndGet();
            if (print) {
                printer.write(row.item());
            }
        };
        try {
            transfer(in, sink, () -> {}, valid::get);
        } finally {
            printer.finish();
        }
    }

    private void load(InputStream in) throws IOException {
        if (size() > 0) {
            try (InputStream again = Files.newInputStream(file)) {
                ItemReader.requireNamedColumns(file.toString(), again, options());
            } catch (BadFileException e) {
                throw new IllegalArgumentException(label() + ": " + e.getMessage(), e);
            }
        }
        // A client's thread sends rows half as fast as this one reads them.
        try (MeanderClient client = cluster.connect();
                MeanderClient second = cluster.connect()) {
            requireWritable(client);
            if (!noLayout && size() >= MIN_LAYOUT_BYTES) {
                layOut(client);
            }
            Loader loader = new Loader(
                    List.of(Loader.Sender.of(client.async()), Loader.Sender.of(second.async())),
                    client.readMap(ClusterMap::serverCount));
            Runnable finish = () -> {
                loader.finish();
                Layout.finish(client);
            };
            transfer(in, loader, finish, loader::saved);
        }
    }

    private void layOut(MeanderClient client) throws IOException {
        try {
            Sample sample = Sample.of(file, options());
            terminal().say("Laying out ranges for about " + Terminal.number(sample.items()) + " items...");
            Layout.prepare(client, sample);
        } catch (BadFileException e) {
            // The import meets the same fault, and says what it saved before it.
            note("the file could not be sampled");
        } catch (MeanderException e) {
            if (e.code() == ErrorCode.UNAUTHORIZED) {
                throw e;
            }
            note("the ranges could not be laid out, so the import may be slow: " + e.getMessage());
        }
    }

    private void transfer(InputStream in, Consumer<Row> sink, Runnable finish, LongSupplier done) throws IOException {
        CountingInputStream counted = new CountingInputStream(in);
        double size = size();
        Repeats repeats = new Repeats();
        String summary;
        double seconds;
        try (Progress progress = new Progress(terminal(), done, () -> size == 0 ? 0 : counted.getCount() / size)) {
            try {
                ReadAhead.copy(
                        rows -> ItemReader.read(file.toString(), counted, options(), this, rows),
                        repeats.andThen(sink));
            } catch (BadFileException | IOException e) {
                finish.run();
                throw new IllegalArgumentException(
                        label() + ": " + e.getMessage()
                                + (dryRun || done.getAsLong() == 0
                                        ? ""
                                        : ". The " + Terminal.number(done.getAsLong()) + " rows before it are saved"),
                        e);
            }
            finish.run();
            summary = repeats.isComplete()
                    ? progress.summary(done.getAsLong() - repeats.count())
                    : progress.summary(done.getAsLong(), "row");
            seconds = progress.seconds();
        }
        complaints.sumUp();
        String result = (dryRun ? "Checked " : "Imported ")
                + summary
                + "." + describe(repeats)
                + (badRows == 0 ? "" : " Bad rows left out: " + Terminal.number(badRows) + ".");
        if (print) {
            terminal().say(result);
        } else if (json) {
            terminal()
                    .printJson(Map.of(
                            dryRun ? "valid" : "imported",
                            done.getAsLong() - repeats.count(),
                            "repeated_rows",
                            repeats.count(),
                            "bad_rows",
                            badRows,
                            "seconds",
                            seconds));
        } else {
            terminal().print(result);
        }
    }

    private static String describe(Repeats repeats) {
        return repeats.count() == 0
                ? ""
                : " Rows that repeated an id, and replaced the earlier row: "
                        + (repeats.isComplete() ? "" : "at least ") + Terminal.number(repeats.count())
                        + ", the first at line " + repeats.firstLine() + ".";
    }

    @Override
    public void badRows(long line, long count, String why) {
        badRows += count;
        complaints.add(line, count, why, allBadRows);
    }

    @Override
    public void note(String text) {
        terminal().say("note: " + Terminal.visible(text));
    }

    private ReadOptions options() {
        return new ReadOptions(
                format,
                encoding,
                layer,
                columns,
                restAsValue,
                verbatim,
                fieldColumns,
                new Overrides(
                        items,
                        skipped,
                        assumeWgs84,
                        sideColumns,
                        southPositive,
                        westPositive,
                        shortRows,
                        decimalMark,
                        textColumns,
                        counterclockwise));
    }

    private boolean isInput() {
        return file.toString().equals("-");
    }

    private String label() {
        return isInput() ? "input" : file.toString();
    }

    /** 0 for a pipe, which can be read only once. */
    private long size() throws IOException {
        return !isInput() && Files.isRegularFile(file) ? Files.size(file) : 0;
    }
}
