package dev.meander.storage;

import dev.meander.files.Presence;
import dev.meander.geo.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A data folder as it lies on the disk, of any format version. Reading it changes nothing, and blocks. */
public final class StoredData implements AutoCloseable {
    final Manifest.Contents manifest;
    final Segments segments;
    final LogReader.Contents log;
    final Runs runs;

    /** With {@code salvage}, the log ends wherever it stops being whole, and a missing run counts as damaged. */
    StoredData(Path data, Segments.Medium medium, boolean salvage) throws IOException {
        manifest = version(data, salvage) == 1 ? FormatOneCatalog.read(data) : Manifest.read(data);
        Checkpoint checkpoint = manifest.commit().checkpoint();
        segments = new Segments(data.resolve(DataFolder.LOG), medium, checkpoint.logPosition());
        try {
            log = salvage
                    ? LogReader.salvage(segments::sector, checkpoint.logPosition())
                    : LogReader.read(segments::sector, checkpoint.logPosition());
            if (!salvage && log.markedCheckpoint() > checkpoint.number()) {
                throw new DamagedDiskException("the manifest holds checkpoint " + checkpoint.number()
                        + ", but checkpoint " + log.markedCheckpoint() + " was durable");
            }
            runs = Runs.open(data.resolve(DataFolder.RUNS), manifest.commit().runs(), salvage);
        } catch (NoSuchFileException e) {
            if (manifest.endsBadly()) {
                throw new DamagedDiskException("the manifest has lost the commit that removed " + e.getFile(), e);
            }
            throw e;
        }
    }

    /** The format file only names the version, which the other files show too. */
    private static int version(Path data, boolean salvage) throws IOException {
        try {
            return DataFolder.version(data);
        } catch (DamagedDiskException e) {
            if (!salvage) {
                throw e;
            }
            return Presence.exists(data.resolve(FormatOneCatalog.FOLDER)) ? 1 : DataFolder.VERSION;
        }
    }

    /**
     * Opens a folder that has been set aside, for what can be saved from it.
     *
     * @throws DamagedDiskException if it has lost its manifest, without which its rows mean nothing
     */
    public static StoredData open(Path data) throws IOException {
        return new StoredData(data, Segments.Medium.STANDARD, true);
    }

    /** The folders that have been set aside in a server's folder. */
    public static List<Path> setAsideIn(Path serverDir) throws IOException {
        try (Stream<Path> entries = Files.list(serverDir)) {
            return entries.filter(entry -> entry.getFileName().toString().startsWith(DataFolder.SET_ASIDE))
                    .sorted()
                    .toList();
        }
    }

    public Disk.Recovered recovered() {
        return new Disk.Recovered(
                manifest.records(),
                log.batches(),
                log.doubtful() || manifest.commit().doubtfulTail());
    }

    /** Gives the reader every row that is left. Returns the spans in which rows may be missing or out of date. */
    public List<Span> read(Span span, Disk.RowReader reader) throws IOException {
        try {
            return runs.read(List.of(span), reader, true);
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    @Override
    public void close() throws IOException {
        runs.close();
    }
}
