package dev.meander.transfer;

import com.google.common.collect.Comparators;
import dev.meander.client.Item;
import dev.meander.transfer.ItemWriter.Width;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Keeps an export in a temporary file until all its items have been seen, since its columns depend on them. */
public final class Spool implements Consumer<List<Item>>, Closeable {
    private final Path file;
    private final OutputStream out;
    private final PageWriter pages;
    private final OwnColumns.Survey survey = new OwnColumns.Survey();
    private Width width = Width.PLAIN;

    public Spool(Path folder) throws IOException {
        file = Files.createTempFile(folder, "meander-export-", ".jsonl");
        file.toFile().deleteOnExit();
        out = Files.newOutputStream(file);
        pages = new PageWriter(Format.JSONL, out, Width.SHAPES);
    }

    @Override
    public void accept(List<Item> page) {
        for (Item item : page) {
            survey.add(item);
            width = Comparators.max(width, Width.of(item));
        }
        pages.accept(page);
    }

    /** Writes the whole document. */
    public void writeTo(OutputStream target, Format format, boolean fieldsAsColumns, Consumer<String> notes)
            throws IOException {
        pages.finish();
        ItemWriter writer =
                ItemWriter.of(format, target, width, fieldsAsColumns ? survey.finish(notes) : OwnColumns.NONE, false);
        try (InputStream in = Files.newInputStream(file)) {
            ReadAhead.copy(
                    rows -> {
                        if (ItemReader.read(file.toString(), in, ReadOptions.DEFAULTS, Report.NOBODY, rows) > 0) {
                            throw new IOException("the temporary file " + file + " did not give back every item");
                        }
                    },
                    row -> writer.write(row.item()));
        }
        writer.finish();
    }

    @Override
    public void close() throws IOException {
        try (out) {
            Files.deleteIfExists(file);
        }
    }
}
