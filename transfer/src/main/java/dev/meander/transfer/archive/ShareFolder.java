package dev.meander.transfer.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import dev.meander.transfer.SealedJson;
import dev.meander.transfer.backup.Share;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The folder of one share of an archive. One process writes it, and any number may read it meanwhile. */
public final class ShareFolder implements Shelf, Closeable {
    static final String CATALOG = "archive.json";

    private static final String LOCK = "archive.lock";
    private static final Pattern OURS =
            Pattern.compile("archive\\.(lock|(definitions\\.)?json(\\.tmp)?)|changes|base-[0-9]+");
    private static final SealedJson JSON = new SealedJson("archive", "the catalog of an archive", Catalog.FORMAT);

    private final Path dir;
    private final @Nullable FileChannel lock;
    private final Map<String, Series> written = new HashMap<>();
    private final List<String> cutShort = new ArrayList<>();
    private Catalog catalog;

    private ShareFolder(Path dir, Catalog catalog, @Nullable FileChannel lock) {
        this.dir = dir;
        this.catalog = catalog;
        this.lock = lock;
    }

    static ShareFolder forReading(Path dir) throws IOException {
        return new ShareFolder(dir, JSON.read(dir.resolve(CATALOG), Catalog.class), null);
    }

    /** Makes it, or takes up where its last writer has stopped. */
    static ShareFolder forWriting(Path dir, Share share) throws IOException {
        boolean isNew = Files.notExists(dir.resolve(CATALOG));
        for (String name : Files.exists(dir) ? names(dir) : List.<String>of()) {
            if (isNew && !name.startsWith("archive.") && !name.equals("lost+found")) {
                throw new IllegalArgumentException(
                        dir + " holds " + name + ", and no " + CATALOG + ". Name a new or empty folder");
            }
        }
        OwnerOnly.restrict(Durable.createDirectories(dir), OURS.asMatchPredicate());
        FileChannel lock = OwnerOnly.open(dir.resolve(LOCK), CREATE, WRITE);
        try {
            if (lock.tryLock() == null) {
                throw new IllegalArgumentException("another process is writing the archive in " + dir);
            }
            if (Files.notExists(dir.resolve(CATALOG))) {
                Durable.replace(
                        dir.resolve(CATALOG),
                        JSON.encode(Catalog.empty(UUID.randomUUID().toString(), share)));
            }
            ShareFolder folder = new ShareFolder(dir, JSON.read(dir.resolve(CATALOG), Catalog.class), lock);
            folder.undoUncommitted();
            return folder;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    static List<String> names(Path dir) throws IOException {
        if (Files.exists(dir) && !Files.isDirectory(dir)) {
            throw new IllegalArgumentException(dir + " is a file, not a folder");
        }
        try (Stream<Path> entries = Files.list(dir)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        }
    }

    private void undoUncommitted() throws IOException {
        // Its last writer may have been killed before it synced the catalog's name.
        Durable.directory(dir);
        deleteUnneeded();
        if (!series(Catalog.CHANGES).cutAt(catalog.head().bytes())) {
            cutShort.add(dir.resolve(Catalog.CHANGES).toString());
            commit(catalog.rewound(
                    series(Catalog.CHANGES).lastCompleteMillis(catalog.head().bytes())));
        }
        for (Base base : catalog.bases()) {
            if (!series(base.series()).cutAt(base.bytes())) {
                cutShort.add(dir.resolve(base.series()).toString());
                commit(catalog.without(base));
            }
        }
    }

    /** The folders of the series whose ends were found missing when it was opened for writing. The catalog no longer has their times. */
    public List<String> cutShort() {
        return cutShort;
    }

    public DefinitionFile definitions() {
        return new DefinitionFile(dir);
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public void append(String series, long at, Frame frame) {
        try {
            written.computeIfAbsent(series, this::series).append(at, frame);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void commit(Catalog next) {
        boolean basesChange = !servingOf(next).equals(servingOf(catalog))
                || next.bases().size() != catalog.bases().size();
        try {
            for (Series series : written.values()) {
                series.sync();
            }
            Durable.replace(dir.resolve(CATALOG), JSON.encode(next));
            catalog = next;
            if (basesChange) {
                // The changes too begin a new file, so that those of a quiet cluster can be pruned.
                closeSeries();
                deleteUnneeded();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Base> servingOf(Catalog catalog) {
        return catalog.bases().stream().filter(Base::serves).toList();
    }

    private void deleteUnneeded() throws IOException {
        List<String> needed = catalog.bases().stream().map(Base::series).toList();
        for (String name : names(dir)) {
            if (name.startsWith(Base.PREFIX) && OURS.matcher(name).matches() && !needed.contains(name)) {
                MoreFiles.deleteRecursively(dir.resolve(name), RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
        series(Catalog.CHANGES).deleteBefore(catalog.changesFrom());
    }

    @Override
    public void read(String series, long from, long to, Predicate<Frame> reader) {
        try {
            series(series).read(from, to, reader);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads every byte that a restore could need, and names the files that are not whole. */
    List<String> check() throws IOException {
        List<String> faults = new ArrayList<>();
        try {
            var _ = definitions().read();
        } catch (IllegalArgumentException e) {
            faults.add(String.valueOf(e.getMessage()));
        }
        for (Base base : catalog.bases()) {
            faults.addAll(series(base.series()).check(0, base.bytes()));
        }
        faults.addAll(series(Catalog.CHANGES)
                .check(catalog.changesFrom(), catalog.head().bytes()));
        return faults;
    }

    private Series series(String name) {
        return new Series(dir, catalog.id(), name);
    }

    private void closeSeries() throws IOException {
        for (Series series : written.values()) {
            series.close();
        }
        written.clear();
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            closeSeries();
        }
    }
}
