package dev.meander.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** A node's folder, locked. All state is under {@code data}, which appears and is set aside by one rename each. */
final class DataFolder implements AutoCloseable {
    static final int VERSION = 1;
    static final String LOG = "log";
    static final String CATALOG = "catalog";
    static final String RUNS = "runs";

    private static final String FORMAT = "format";
    private static final Pattern FORMAT_LINE = Pattern.compile("meander data format ([0-9]{1,9}) .*\n");

    /** A process loses its lock on a file by closing any descriptor of it, so it must not even try a second time. */
    private static final Set<Path> LOCKED_HERE = ConcurrentHashMap.newKeySet();

    private final Path dir;
    private final FileChannel lock;

    interface Initializer {
        void fill(Path data) throws IOException;
    }

    private DataFolder(Path dir, FileChannel lock) {
        this.dir = dir;
        this.lock = lock;
    }

    static DataFolder lock(Path given) throws IOException {
        Path dir = Files.createDirectories(given).toRealPath();
        String inUse = "the data folder " + given + " is in use by another server";
        if (!LOCKED_HERE.add(dir)) {
            throw new IOException(inUse);
        }
        try {
            FileChannel lock = FileChannel.open(dir.resolve("lock"), CREATE, WRITE);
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
        String line = "meander data format " + version;
        CRC32C crc = new CRC32C();
        crc.update(line.getBytes(ISO_8859_1));
        return line + " " + Long.toHexString(crc.getValue()) + "\n";
    }

    Path root() {
        return dir;
    }

    Path data() {
        return dir.resolve("data");
    }

    void createIfAbsent(Initializer initializer) throws IOException {
        if (!Presence.exists(data())) {
            create(initializer);
        }
        // Also for old data, whose maker may have been killed just before this.
        Sync.directory(dir);
    }

    private void create(Initializer initializer) throws IOException {
        Path unfinished = dir.resolve("data.tmp");
        if (Files.exists(unfinished)) {
            MoreFiles.deleteRecursively(unfinished, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        Files.createDirectories(unfinished.resolve(LOG));
        Files.createDirectories(unfinished.resolve(RUNS));
        initializer.fill(unfinished);
        Files.writeString(unfinished.resolve(FORMAT), formatLine(VERSION), CREATE, WRITE, SYNC);
        Sync.directory(unfinished);
        Sync.directory(dir.resolve(".."));
        Files.move(unfinished, data(), ATOMIC_MOVE);
    }

    /** Throws unless the data is of this version. */
    void verify() throws IOException {
        Path format = data().resolve(FORMAT);
        String line = Files.readString(format, ISO_8859_1);
        Matcher parts = FORMAT_LINE.matcher(line);
        int version = parts.matches() ? Integer.parseInt(parts.group(1)) : VERSION;
        if (!line.equals(formatLine(version))) {
            throw new DamagedDiskException(format + " is damaged");
        }
        if (version != VERSION) {
            throw new IOException("the data folder " + dir + " has format version " + version
                    + ", and this Meander reads only version " + VERSION + "; run the release that wrote it");
        }
    }

    Path setAside() throws IOException {
        int number = 1;
        while (Files.exists(dir.resolve("set-aside-" + number))) {
            number++;
        }
        Path target = Files.move(data(), dir.resolve("set-aside-" + number), ATOMIC_MOVE);
        Sync.directory(dir);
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
