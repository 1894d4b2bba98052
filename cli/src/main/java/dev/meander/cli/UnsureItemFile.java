package dev.meander.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.meander.client.Item;
import dev.meander.files.Durable;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ItemName;
import dev.meander.server.recovery.coordinator.RecoveryException;
import dev.meander.server.recovery.coordinator.UnsureFile;
import dev.meander.transfer.Format;
import dev.meander.transfer.ItemWriter;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;

/** One run's unsure rows, as JSON Lines that {@code import} reads. The file is new, and is made only if there is a row. */
final class UnsureItemFile implements UnsureFile {
    private static final DateTimeFormatter STAMP =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    private final Path folder;
    private final Path file;
    private final Consumer<String> progress;
    private boolean made;

    UnsureItemFile(Path folder, Consumer<String> progress) {
        this.folder = folder.toAbsolutePath().normalize();
        this.file = this.folder.resolve("unsure-" + STAMP.format(Instant.now()) + ".jsonl");
        this.progress = progress;
    }

    @Override
    public String append(List<Change> rows, long clusterMillis) {
        try {
            Durable.createDirectories(folder);
            Durable.write(file, out -> write(rows, clusterMillis, out), WRITE, made ? APPEND : CREATE_NEW);
            Durable.entry(file);
        } catch (IOException | JacksonException e) {
            throw new RecoveryException(
                    Failure.Code.UNAVAILABLE,
                    "cannot write " + file + " (" + e
                            + "). The servers still have those rows. Give --unsure-dir a folder that"
                            + " can be written, with a new plan");
        }
        if (!made) {
            progress.accept("Saving the items that may have been deleted or lost to " + file);
            made = true;
        }
        return file.toString();
    }

    private static void write(List<Change> rows, long clusterMillis, OutputStream out) throws IOException {
        ItemWriter writer = ItemWriter.of(Format.JSONL, out, true);
        rows.forEach(row -> writer.write(itemOf(row, clusterMillis)));
        writer.finish();
    }

    private static Item itemOf(Change row, long clusterMillis) {
        ItemName name = ItemName.of(row.getName());
        byte[] attributes = row.getAttributes().toByteArray();
        return new Item(
                name.layer(),
                name.id(),
                row.getLat(),
                row.getLon(),
                row.getValue().toByteArray(),
                row.getVersion(),
                Attributes.fields(attributes, 0, attributes.length),
                Attributes.timeLeft(attributes, 0, attributes.length, clusterMillis));
    }
}
