package dev.meander.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.Pages;
import dev.meander.client.Search;
import dev.meander.files.Presence;
import dev.meander.transfer.Format;
import dev.meander.transfer.ItemWriter.Width;
import dev.meander.transfer.PageWriter;
import dev.meander.transfer.Spool;
import dev.meander.transfer.WholeFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write out all items or some, for other programs to read.")
final class ExportCommand extends ClientCommand {
    static final Path SCRATCH = Path.of(System.getProperty("java.io.tmpdir"));

    @Parameters(
            arity = "0..1",
            paramLabel = "FILE",
            description = "Appears only once it is whole; gzipped if it ends in .gz. Default: standard output.")
    private Path file = Path.of("-");

    @Option(
            names = {"-l", "--layer"},
            description = "Only this layer; may be repeated. Default: all.")
    private List<String> layers = new ArrayList<>();

    @Option(
            names = "--format",
            description =
                    "csv, tsv, geojson, geojsonl, jsonl or parquet. Default: by the file's name, or csv if that has no ending.")
    private @Nullable Format format;

    @Option(names = "--fields-as-columns", description = "Give each field a column of its own, as Parquet always does.")
    private boolean fieldsAsColumns;

    @Mixin
    private Selection selection = new Selection();

    private @Nullable Search search;

    private static final long FEW_BYTES = 8 << 20;
    private static final long ITEM_BYTES = 256;

    private final AtomicLong written = new AtomicLong();

    @Override
    public Integer call() throws IOException {
        boolean toOutput =
                List.of("-", "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1").contains(file.toString());
        // A descriptor that the shell has not opened may be one of the JVM's own files.
        checkArgument(
                toOutput
                        || !isOpenAlready()
                        || Files.getPosixFilePermissions(file, LinkOption.NOFOLLOW_LINKS)
                                .contains(PosixFilePermission.OWNER_WRITE),
                "%s is not open for writing",
                file);
        Optional<String> foreign = Format.foreignEnding(file.toString());
        checkArgument(
                format != null || foreign.isEmpty(),
                "export cannot write .%s files. End the name in .csv, .tsv, .geojson, .geojsonl, .jsonl or .parquet, perhaps with"
                        + " .gz, or give --format. For other formats, convert an export, as with ogr2ogr FILE items.geojsonl",
                foreign.orElse(""));
        search = selection.search(layers).orElse(null);
        String summary;
        try (MeanderClient client = cluster.connect();
                Progress progress = new Progress(terminal(), written::get, () -> 0)) {
            if (toOutput) {
                write(client, terminal().out(), json ? Format.JSONL : Format.CSV);
            } else if (isOpenAlready()
                    || (Presence.exists(file)
                            && !Files.readAttributes(file, BasicFileAttributes.class)
                                    .isRegularFile())) {
                try (OutputStream pipe = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
                    write(client, pipe, Format.CSV);
                }
            } else {
                WholeFile.write(file, out -> write(client, out, Format.CSV));
            }
            summary = "Exported " + progress.summary(written.get()) + ".";
        }
        if (toOutput) {
            terminal().say(summary);
        } else if (json) {
            terminal().printJson(Map.of("exported", written.get()));
        } else {
            terminal().print(summary);
        }
        return Exit.OK;
    }

    /** Such a name leads to a file that the shell has opened, perhaps to append to it, and which must not be replaced. */
    private boolean isOpenAlready() {
        return file.startsWith("/dev/fd") || file.startsWith("/proc/self/fd") || file.equals(Path.of("/dev/stderr"));
    }

    private void write(MeanderClient client, OutputStream out, Format otherwise) throws IOException {
        OutputStream packed = Format.isCompressed(file.toString()) ? new GZIPOutputStream(out, 1 << 16) : out;
        Format chosen =
                Optional.ofNullable(format).or(() -> Format.of(file.toString())).orElse(otherwise);
        boolean table = chosen == Format.CSV || chosen == Format.TSV;
        client.async().setScratchFolder(SCRATCH);
        boolean asColumns = fieldsAsColumns || chosen == Format.PARQUET;
        if (asColumns || (table && search != null)) {
            try (Spool spool = new Spool(SCRATCH)) {
                read(client, spool);
                spool.writeTo(packed, chosen, asColumns, note -> terminal().say("note: " + note));
            }
        } else {
            // A table's header depends on all its items, which takes a reading of its own unless they are few.
            List<Item> few = table && !layers.isEmpty() ? readIfFew(client) : null;
            PageWriter writer = new PageWriter(chosen, packed, table ? widthFor(client, few) : Width.SHAPES);
            if (few == null) {
                read(client, writer);
            } else {
                counting(writer).accept(few);
            }
            writer.finish();
        }
        if (packed instanceof GZIPOutputStream gzip) {
            gzip.finish();
        }
    }

    private void read(MeanderClient client, Consumer<List<Item>> onPage) {
        if (search == null) {
            client.export(layers, counting(onPage));
        } else {
            client.export(search, counting(onPage));
        }
    }

    private Consumer<List<Item>> counting(Consumer<List<Item>> onPage) {
        return onPage.andThen(page -> written.addAndGet(page.size()));
    }

    private Width widthFor(MeanderClient client, @Nullable List<Item> all) {
        if (all != null) {
            return all.stream().map(Width::of).max(Comparator.naturalOrder()).orElse(Width.PLAIN);
        }
        return !client.anyHasFields(layers) ? Width.PLAIN : client.anyIsShape(layers) ? Width.SHAPES : Width.FIELDS;
    }

    private @Nullable List<Item> readIfFew(MeanderClient client) {
        List<Item> items = new ArrayList<>();
        try (Pages<List<Item>> pages = client.async().export(layers)) {
            for (long bytes = 0; bytes < FEW_BYTES; ) {
                Optional<List<Item>> page = pages.next().join();
                if (page.isEmpty()) {
                    return items;
                }
                items.addAll(page.get());
                bytes += page.get().stream()
                        .mapToLong(item -> ITEM_BYTES * (1 + item.fields().size()) + item.contentBytes())
                        .sum();
            }
            return null;
        }
    }
}
