package dev.meander.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Sets;
import dev.meander.client.Item;
import dev.meander.files.Durable;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.server.recovery.coordinator.RecoveryException;
import dev.meander.server.recovery.coordinator.UnsureFile;
import dev.meander.transfer.Format;
import dev.meander.transfer.ItemWriter;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One run's unsure rows, as JSON Lines that {@code import} reads. The file is new, and is made only if there is a row. */
final class UnsureItemFile implements UnsureFile {
    private static final DateTimeFormatter STAMP =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    private final Path folder;
    private final Path file;
    private final Consumer<String> progress;
    private boolean exists;

    UnsureItemFile(Path folder, Consumer<String> progress) {
        this.folder = folder.toAbsolutePath().normalize();
        this.file = this.folder.resolve("unsure-" + STAMP.format(Instant.now()) + ".jsonl");
        this.progress = progress;
    }

    @Override
    public String append(List<Change> rows, long clusterMillis) {
        try {
            Durable.createDirectories(folder);
            Durable.write(file, out -> write(rows, clusterMillis, out), WRITE, exists ? APPEND : CREATE_NEW);
            Durable.entry(file);
        } catch (IOException | JacksonException e) {
            throw new RecoveryException(
                    Failure.Code.UNAVAILABLE,
                    "cannot write " + file + " (" + e
                            + "). The servers still have those rows. Give --unsure-dir a folder that"
                            + " can be written, with a new plan");
        }
        if (!exists) {
            progress.accept("Saving the items that may have been deleted or lost to " + file);
        }
        exists = true;
        return file.toString();
    }

    @Override
    public Removed remove(List<String> files, ToLongFunction<ItemName> upTo) {
        Set<ItemName> removed = new HashSet<>();
        Set<ItemName> kept = new HashSet<>();
        Predicate<String> stays = text -> {
            Line line = Line.of(text);
            long back = line == null ? 0 : upTo.applyAsLong(line.name);
            if (line == null || back == 0) {
                return true;
            }
            (line.version > back ? kept : removed).add(line.name);
            return line.version > back;
        };
        Set<String> gone = new HashSet<>();
        for (String name : files) {
            if (Files.isRegularFile(Path.of(name)) && !retain(Path.of(name), stays)) {
                gone.add(name);
            }
        }
        exists &= !gone.contains(file.toString());
        return new Removed(Set.copyOf(Sets.difference(removed, kept)), gone);
    }

    /** Returns whether any of the file is left. */
    private static boolean retain(Path file, Predicate<String> stays) {
        try {
            Map<Boolean, Long> counts;
            try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
                counts = lines.collect(groupingBy(stays::test, counting()));
            }
            if (!counts.containsKey(false)) {
                return true;
            }
            if (!counts.containsKey(true)) {
                Files.delete(file);
                return false;
            }
            Durable.replace(file, out -> copy(file, stays, out));
            return true;
        } catch (IOException | UncheckedIOException e) {
            throw new RecoveryException(
                    Failure.Code.UNAVAILABLE, "cannot rewrite " + file + " (" + e + "). Run this again");
        }
    }

    private static void copy(Path file, Predicate<String> stays, OutputStream out) throws IOException {
        try (BufferedReader in = Files.newBufferedReader(file, ISO_8859_1)) {
            for (String text = in.readLine(); text != null; text = in.readLine()) {
                if (stays.test(text)) {
                    out.write((text + "\n").getBytes(ISO_8859_1));
                }
            }
        }
    }

    private record Line(ItemName name, long version) {
        /** Null for a line that does not tell, as after the operator has edited it. */
        static @Nullable Line of(String bytes) {
            try {
                JsonNode row = JsonMapper.shared().readTree(bytes.getBytes(ISO_8859_1));
                return new Line(
                        ItemName.of(
                                row.required("layer").asString().getBytes(UTF_8),
                                row.required("id").asString().getBytes(UTF_8)),
                        Long.parseLong(row.required("version").asString()));
            } catch (JacksonException | IllegalArgumentException e) {
                return null;
            }
        }
    }

    /** As an export does, but each object also has its row's version. */
    private static void write(List<Change> rows, long clusterMillis, OutputStream out) throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        ItemWriter writer = ItemWriter.of(Format.JSONL, line, ItemWriter.Width.SHAPES);
        for (Change row : rows) {
            line.reset();
            writer.write(itemOf(row, clusterMillis));
            writer.flush();
            out.write(line.toByteArray(), 0, line.size() - "}\n".length());
            out.write((",\"version\":\"" + row.getVersion() + "\"}\n").getBytes(UTF_8));
        }
    }

    private static Item itemOf(Change row, long clusterMillis) {
        ItemName name = ItemName.of(row.getName());
        byte[] stored =
                Rows.of(name, row.getLat(), row.getLon(), row.getVersion(), row.getValue(), row.getAttributes());
        return Item.ofStored(name, stored, clusterMillis);
    }
}
