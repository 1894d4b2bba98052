package dev.meander.transfer.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import dev.meander.files.Presence;
import dev.meander.transfer.SealedJson;
import dev.meander.transfer.backup.Share;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The folder of one share of an archive. One process writes it, and any number may read it meanwhile. */
public final class ShareFolder implements Shelf, Closeable {
    static final String CATALOG = "archive.json";

    private static final String LOCK = "archive.lock";

    /** Keeps room for the catalog that prunes a full disk. */
    private static final String RESERVE = "archive.reserve";

    private static final int RESERVE_BYTES = 256 << 10;

    /** A catalog that had more times than its successor. It is named by the last base that it had begun. */
    private static final Pattern SET_ASIDE = Pattern.compile("archive\\.set-aside-([0-9]{1,18})\\.json");

    private static final Pattern OURS = Pattern.compile(
            "archive\\.(lock|reserve|(definitions\\.|set-aside-[0-9]+\\.)?json(\\.tmp)?)|changes|base-[0-9]+");
    private static final SealedJson JSON = new SealedJson("archive", "the catalog of an archive", Catalog.FORMAT);

    private final Path dir;
    private final @Nullable FileChannel lock;
    private final Map<String, Series> written = new HashMap<>();
    private final List<String> cutShort = new ArrayList<>();
    private Catalog catalog;
    private boolean hasReserve;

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
        for (String name : Presence.exists(dir) ? names(dir) : List.<String>of()) {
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
        try (Stream<Path> entries = Files.list(dir)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        } catch (NotDirectoryException e) {
            throw new IllegalArgumentException(dir + " is a file, not a folder", e);
        }
    }

    private void undoUncommitted() throws IOException {
        // Its last writer may have been killed before it synced the catalog's name.
        Durable.directory(dir);
        freeReserve();
        deleteUnneeded();
        if (!series(Catalog.CHANGES).cutAt(catalog.head().bytes())) {
            cutShort.add(dir.resolve(Catalog.CHANGES).toString());
            commitWithLoss(catalog.rewound(
                    series(Catalog.CHANGES).lastCompleteMillis(catalog.head().bytes())));
        }
        for (Base base : catalog.inUse()) {
            if (!series(base.series()).cutAt(base.bytes())) {
                cutShort.add(dir.resolve(base.series()).toString());
                commitWithLoss(catalog.givingUp(base));
            }
        }
    }

    /** The folders of the series whose ends were found missing when it was opened for writing. The catalog no longer has their times. */
    public List<String> cutShort() {
        return cutShort;
    }

    public DefinitionFile definitions() {
        return new DefinitionFile(dir, this::catalog);
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public void append(String series, long at, Frame frame) {
        try {
            if (!hasReserve) {
                Durable.write(dir.resolve(RESERVE), new byte[RESERVE_BYTES], CREATE, WRITE);
                hasReserve = true;
            }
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
            if (basesChange) {
                freeReserve();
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

    @Override
    public void commitWithLoss(Catalog next) {
        Path earlier = dir.resolve("archive.set-aside-" + catalog.basesBegun() + ".json");
        try {
            if (!Presence.exists(earlier)) {
                Durable.replace(earlier, JSON.encode(catalog));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        commit(next);
    }

    private void freeReserve() throws IOException {
        Files.deleteIfExists(dir.resolve(RESERVE));
        hasReserve = false;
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
            Matcher setAside = SET_ASIDE.matcher(name);
            if (setAside.matches() && catalog.hasPruned(Long.parseLong(setAside.group(1)))) {
                Files.delete(dir.resolve(name));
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
        Multimap<String, String> ofBases = LinkedListMultimap.create();
        for (Base base : catalog.inUse()) {
            ofBases.putAll(
                    base.series(), series(base.series()).check(0, base.bytes()).values());
        }
        NavigableMap<Long, String> ofChanges = series(Catalog.CHANGES)
                .check(firstNeeded(catalog), catalog.head().bytes());
        // The writer deletes a file only after its catalog has ceased to need it.
        Catalog now = forReading(dir).catalog;
        now.inUse().forEach(base -> faults.addAll(ofBases.get(base.series())));
        faults.addAll(ofChanges.tailMap(firstNeeded(now), false).values());
        return faults;
    }

    private static long firstNeeded(Catalog catalog) {
        return catalog.inUse().stream()
                .mapToLong(Base::changesFrom)
                .min()
                .orElse(catalog.head().bytes());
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
