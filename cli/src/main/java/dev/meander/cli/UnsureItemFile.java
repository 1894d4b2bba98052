package dev.meander.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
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
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;

/** One run's unsure rows, as JSON Lines that {@code import} reads. The file is new, and is made only if there is a row. */
final class UnsureItemFile implements UnsureFile {
    private static final DateTimeFormatter STAMP =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    private final Path folder;
    private final Path file;
    private final Consumer<String> progress;
    private final List<Line> lines = new ArrayList<>();

    /** What the file does not say of a row, in little memory. */
    private record Line(long nameHash, long version) {}

    UnsureItemFile(Path folder, Consumer<String> progress) {
        this.folder = folder.toAbsolutePath().normalize();
        this.file = this.folder.resolve("unsure-" + STAMP.format(Instant.now()) + ".jsonl");
        this.progress = progress;
    }

    @Override
    public String append(List<Change> rows, long clusterMillis) {
        try {
            Durable.createDirectories(folder);
            Durable.write(file, out -> write(rows, clusterMillis, out), WRITE, lines.isEmpty() ? CREATE_NEW : APPEND);
            Durable.entry(file);
        } catch (IOException | JacksonException e) {
            throw new RecoveryException(
                    Failure.Code.UNAVAILABLE,
                    "cannot write " + file + " (" + e
                            + "). The servers still have those rows. Give --unsure-dir a folder that"
                            + " can be written, with a new plan");
        }
        if (lines.isEmpty()) {
            progress.accept("Saving the items that may have been deleted or lost to " + file);
        }
        rows.forEach(row -> lines.add(new Line(hash(ItemName.of(row.getName())), row.getVersion())));
        return file.toString();
    }

    @Override
    public Removed remove(Map<ItemName, Long> versions) {
        Map<Long, ItemName> names = Maps.uniqueIndex(versions.keySet(), UnsureItemFile::hash);
        Predicate<Line> goes = line ->
                names.containsKey(line.nameHash) && line.version <= versions.getOrDefault(names.get(line.nameHash), 0L);
        Set<Long> removed = lines.stream().filter(goes).map(Line::nameHash).collect(toCollection(HashSet::new));
        if (removed.isEmpty()) {
            return new Removed(Set.of(), null);
        }
        try {
            if (lines.stream().allMatch(goes)) {
                Files.delete(file);
            } else {
                Durable.replace(file, out -> copyWithout(goes, out));
            }
        } catch (IOException e) {
            throw new RecoveryException(
                    Failure.Code.UNAVAILABLE, "cannot rewrite " + file + " (" + e + "). Run this again");
        }
        lines.removeIf(goes);
        lines.forEach(line -> removed.remove(line.nameHash));
        return new Removed(
                Set.copyOf(Maps.filterKeys(names, removed::contains).values()),
                lines.isEmpty() ? file.toString() : null);
    }

    private void copyWithout(Predicate<Line> goes, OutputStream out) throws IOException {
        try (BufferedReader in = Files.newBufferedReader(file, ISO_8859_1)) {
            for (Line line : lines) {
                String text = in.readLine();
                if (!goes.test(line)) {
                    out.write((text + "\n").getBytes(ISO_8859_1));
                }
            }
        }
    }

    private static long hash(ItemName name) {
        return Hashing.sha256().hashBytes(name.bytes()).asLong();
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
