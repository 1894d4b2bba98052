package dev.meander.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.util.Environment;

/**
 * Reads the RocksDB database that format 1 had in place of a {@link Manifest}, without changing it. Nothing else uses
 * RocksDB, so its native library is loaded only where such a folder is met.
 */
final class FormatOneCatalog {
    static final String FOLDER = "catalog";

    private static final byte COMMIT = 1;
    private static final byte RECORD = 2;

    private FormatOneCatalog() {}

    static Manifest.Contents read(Path data) throws IOException {
        Path dir = data.resolve(FOLDER);
        RocksLogs.check(dir);
        loadLibrary(data.resolve(".."));
        // A torn end of RocksDB's own log is normal after a power loss. Our log's marks catch a greater loss.
        try (Options options = new Options().setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery);
                RocksDB db = RocksDB.openReadOnly(options, dir.toString())) {
            SortedMap<Long, byte[]> commits = scan(db, COMMIT);
            // Commit 0 stayed and each later one deleted the one before it, so any gap leaves the wrong ones behind.
            if (!commits.containsKey(0L) || commits.size() > 2) {
                throw new DamagedDiskException(dir + " has lost commits; it holds " + commits.keySet());
            }
            ByteBuffer in = ByteBuffer.wrap(commits.lastEntry().getValue());
            Checkpoint checkpoint = new Checkpoint(in.getLong(), in.getLong(), in.getLong());
            List<Long> runs = new ArrayList<>();
            while (in.hasRemaining()) {
                runs.add(in.getLong());
            }
            return new Manifest.Contents(new Commit(0, checkpoint, false, runs), scan(db, RECORD), false);
        } catch (RocksDBException e) {
            if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption) {
                throw new DamagedDiskException(dir + " is damaged: " + e.getMessage(), e);
            }
            throw new IOException(dir + " cannot be read: " + e.getMessage(), e);
        }
    }

    /** Unpacks it where the release that wrote the folder did, and unlinks it, so that no kill leaves it behind. */
    private static void loadLibrary(Path serverDir) throws IOException {
        String library = Environment.getJniLibraryFileName("rocksdb");
        if (RocksDB.class.getResource("/" + library) == null) {
            throw new IOException("migrating a folder of 0.2.0 or earlier needs " + library + ", which this release"
                    + " lacks; replace lib/rocksdbjni.jar with org.rocksdb:rocksdbjni from Maven Central");
        }
        NativeLibraryLoader.getInstance().loadLibrary(serverDir.toString());
        RocksDB.loadLibrary();
        Files.deleteIfExists(serverDir.resolve(library));
    }

    private static SortedMap<Long, byte[]> scan(RocksDB db, byte prefix) throws RocksDBException {
        SortedMap<Long, byte[]> found = new TreeMap<>();
        try (RocksIterator entries = db.newIterator()) {
            for (entries.seek(new byte[] {prefix}); entries.isValid() && entries.key()[0] == prefix; entries.next()) {
                found.put(ByteBuffer.wrap(entries.key()).getLong(1), entries.value());
            }
            entries.status();
        }
        return found;
    }
}
