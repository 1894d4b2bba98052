package dev.meander.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import dev.meander.files.Presence;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's folder, locked. All state is under {@code data}, which appears and is set aside by one rename each. */
final class DataFolder implements AutoCloseable {
    static final int VERSION = 2;
    static final String LOG = "log";
    static final String RUNS = "runs";
    static final String SET_ASIDE = "set-aside-";

    /** What a server keeps in its folder. */
    private static final Pattern ENTRIES =
            Pattern.compile("(?:data|joined)(?:\\.tmp)?|lock|ballast|" + SET_ASIDE + "[0-9]+");

    private static final String FORMAT = "format";
    private static final Pattern FORMAT_LINE = Pattern.compile("meander data format ([0-9]{1,9}) .*\n");

    /** A process loses its lock on a file by closing any descriptor of it, so it must not even try a second time. */
    private static final Set<Path> LOCKED_HERE = ConcurrentHashMap.newKeySet();

    private final Path dir;
    private final FileChannel lock;

    private DataFolder(Path dir, FileChannel lock) {
        this.dir = dir;
        this.lock = lock;
    }

    static DataFolder lock(Path given) throws IOException {
        Path dir = Durable.createDirectories(given);
        OwnerOnly.restrict(dir, ENTRIES.asMatchPredicate());
        String inUse = "the data folder " + given + " is in use by another server";
        if (!LOCKED_HERE.add(dir)) {
            throw new IOException(inUse);
        }
        try {
            FileChannel lock = OwnerOnly.open(dir.resolve("lock"), CREATE, WRITE);
            if (lock.tryLock() == null) {
                lock.close();
                throw new IOException(inUse);
            }
            return new DataFolder(dir, lock);
        } catch (IOException e) {
            LOCKED_HERE.remove(dir);
            throw e;
        }
    }

    static String formatLine(int version) {
        byte[] line = ("meander data format " + version).getBytes(ISO_8859_1);
        return new String(line, ISO_8859_1) + " " + Integer.toHexString(Checksum.of(line, line.length)) + "\n";
    }

    /** Throws unless it is one that this release reads. */
    static int version(Path data) throws IOException {
        Path format = data.resolve(FORMAT);
        String line = Files.readString(format, ISO_8859_1);
        Matcher parts = FORMAT_LINE.matcher(line);
        int version = parts.matches() ? Integer.parseInt(parts.group(1)) : VERSION;
        if (!line.equals(formatLine(version))) {
            throw new DamagedDiskException(format + " has a wrong checksum");
        }
        if (version != 1 && version != VERSION) {
            throw new IOException("the data in " + data + " has format version " + version
                    + ", and this Meander reads only versions 1 to " + VERSION + "; run the release that wrote it");
        }
        return version;
    }

    Path root() {
        return dir;
    }

    Path data() {
        return dir.resolve("data");
    }

    void createIfAbsent(Segments.Medium medium) throws IOException {
        if (!Presence.exists(data())) {
            create(medium);
        }
        // Also for old data, whose maker may have been killed just before this.
        Durable.directory(dir);
    }

    private void create(Segments.Medium medium) throws IOException {
        Path unfinished = dir.resolve("data.tmp");
        deleteIfPresent(unfinished);
        OwnerOnly.createDirectories(unfinished.resolve(LOG));
        OwnerOnly.createDirectories(unfinished.resolve(RUNS));
        new Segments(unfinished.resolve(LOG), medium, 0).extendTo(0);
        Manifest.create(unfinished, new Manifest.Contents(Commit.FIRST, new TreeMap<>(), false));
        writeFormat(unfinished);
        Files.move(unfinished, data(), ATOMIC_MOVE);
    }

    /**
     * Makes a folder of format 1 one of format 2. It changes by one rename, that of the format file: until then it
     * has only gained a manifest, which format 1 ignores, and afterwards it only loses the catalog.
     */
    void migrate(Manifest.Contents contents) throws IOException {
        boolean hasCatalog = Presence.exists(data().resolve(FormatOneCatalog.FOLDER));
        if (version(data()) == 1) {
            Manifest.create(data(), contents);
            Durable.directory(data());
        }
        if (hasCatalog) {
            // Also if it says 2, since the process that wrote that may have been killed before its sync.
            writeFormat(data());
            deleteIfPresent(data().resolve(FormatOneCatalog.FOLDER));
        }
    }

    private static void writeFormat(Path data) throws IOException {
        Durable.replace(data.resolve(FORMAT), formatLine(VERSION).getBytes(ISO_8859_1));
    }

    private static void deleteIfPresent(Path folder) throws IOException {
        if (Presence.exists(folder)) {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    Path setAside() throws IOException {
        int number = 1;
        while (Presence.exists(dir.resolve(SET_ASIDE + number))) {
            number++;
        }
        Path target = Files.move(data(), dir.resolve(SET_ASIDE + number), ATOMIC_MOVE);
        Durable.directory(dir);
        return target;
    }

    @Override
    public void close() throws IOException {
        if (lock.isOpen()) {
            lock.close();
            LOCKED_HERE.remove(dir);
        }
    }
}
