package dev.meander.transfer;

import com.google.common.base.Throwables;
import dev.meander.client.Item;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Writes pages of items in order, and formats a few at a time on other threads: one cannot keep up with an export. */
public final class PageWriter implements Consumer<List<Item>> {
    private static final int MAX_FORMATTING = 4;

    private final Format format;
    private final OutputStream out;
    private final ItemWriter.Width width;

    /** Writes the document's start, its first items and its end. */
    private final ItemWriter document;

    private final Queue<CompletableFuture<ByteArrayOutputStream>> formatting = new ArrayDeque<>();
    private boolean begun;

    /** As {@link ItemWriter#of}. */
    public PageWriter(Format format, OutputStream out, ItemWriter.Width width) {
        this.format = format;
        this.out = out;
        this.width = width;
        this.document = ItemWriter.of(format, out, width);
    }

    @Override
    public void accept(List<Item> page) {
        if (begun) {
            formatting.add(CompletableFuture.supplyAsync(() -> format(page)));
            writeAllBut(MAX_FORMATTING);
        } else {
            writeAndFlush(page, document);
            begun = !page.isEmpty() && format != Format.PARQUET;
        }
    }

    /** As {@link ItemWriter#finish}. */
    public void finish() throws IOException {
        writeAllBut(0);
        document.finish();
    }

    private ByteArrayOutputStream format(List<Item> page) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        writeAndFlush(page, ItemWriter.of(format, bytes, width, OwnColumns.NONE, true));
        return bytes;
    }

    private static void writeAndFlush(List<Item> page, ItemWriter writer) {
        page.forEach(writer::write);
        try {
            writer.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeAllBut(int pages) {
        try {
            while (formatting.size() > pages) {
                formatting.remove().join().writeTo(out);
            }
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(
                    Throwables.getRootCause(e) instanceof IOException io ? new UncheckedIOException(io) : e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
