package dev.meander.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.rocksdb.util.Environment;

/** RocksDB, holding the records and the list of runs. One synced write to it commits a checkpoint or a merge. */
final class Catalog implements AutoCloseable {
    private static final byte COMMIT = 1;
    private static final byte RECORD = 2;

    /** The store at one moment. Runs go from oldest to newest. */
    record Commit(long sequence, Checkpoint checkpoint, List<Long> runs) {
        static final Commit FIRST = new Commit(0, Checkpoint.EMPTY, List.of());

        static Commit decode(long sequence, byte[] bytes) {
            ByteBuffer in = ByteBuffer.wrap(bytes);
            Checkpoint checkpoint = new Checkpoint(in.getLong(), in.getLong(), in.getLong());
            List<Long> runs = new ArrayList<>();
            while (in.hasRemaining()) {
                runs.add(in.getLong());
            }
            return new Commit(sequence, checkpoint, runs);
        }

        byte[] encode() {
            ByteBuffer out = ByteBuffer.allocate(8 * (3 + runs.size()));
            out.putLong(checkpoint.number()).putLong(checkpoint.batches()).putLong(checkpoint.logPosition());
            runs.forEach(out::putLong);
            return out.array();
        }
    }

    private final Path dir;
    private final Options options = options();
    private @Nullable RocksDB db;
    private Commit latest = Commit.FIRST;

    Catalog(Path dir) {
        this.dir = dir;
    }

    /** Unpacks the library into a folder that this process has locked, and unlinks it, so no kill leaves it behind. */
    static void loadLibrary(Path lockedDir) throws IOException {
        NativeLibraryLoader.getInstance().loadLibrary(lockedDir.toString());
        RocksDB.loadLibrary();
        Files.deleteIfExists(lockedDir.resolve(Environment.getJniLibraryFileName("rocksdb")));
    }

    static void create(Path dir) throws IOException {
        try (Options options = options().setCreateIfMissing(true);
                RocksDB db = RocksDB.open(options, dir.toString());
                WriteOptions synced = new WriteOptions().setSync(true)) {
            db.put(synced, key(COMMIT, 0), Commit.FIRST.encode());
        } catch (RocksDBException e) {
            throw new IOException("cannot create " + dir + ": " + e.getMessage(), e);
        }
    }

    /** Does nothing while it is open. */
    RocksDB open() throws IOException {
        RocksDB open = db;
        if (open != null) {
            return open;
        }
        RocksLogs.check(dir);
        try {
            open = RocksDB.open(options, dir.toString());
        } catch (RocksDBException e) {
            throw failure(e);
        }
        try {
            SortedMap<Long, byte[]> commits = scan(open, COMMIT);
            if (!commits.containsKey(0L) || commits.size() > 2 || commits.lastKey() < latest.sequence) {
                throw new DamagedDiskException("RocksDB has lost commits; it holds " + commits.keySet());
            }
            latest = Commit.decode(commits.lastKey(), commits.lastEntry().getValue());
        } catch (IOException | RuntimeException e) {
            open.close();
            throw e;
        }
        db = open;
        return open;
    }

    Commit latest() {
        return latest;
    }

    SortedMap<Long, byte[]> records() throws IOException {
        return scan(open(), RECORD);
    }

    /** Atomic and durable. An empty value deletes its record. May be repeated after a failure. */
    void write(Commit commit, Map<Long, Optional<byte[]>> records) throws IOException {
        RocksDB open = open();
        try (WriteBatch batch = new WriteBatch();
                WriteOptions synced = new WriteOptions().setSync(true)) {
            for (Map.Entry<Long, Optional<byte[]>> record : records.entrySet()) {
                if (record.getValue().isPresent()) {
                    batch.put(key(RECORD, record.getKey()), record.getValue().get());
                } else {
                    batch.delete(key(RECORD, record.getKey()));
                }
            }
            // RocksDB does not notice a cut manifest, which loses writes from the middle of its history. So the first
            // commit stays and each later one deletes the one before it: any gap leaves the wrong ones behind.
            if (commit.sequence > 1) {
                batch.delete(key(COMMIT, commit.sequence - 1));
            }
            batch.put(key(COMMIT, commit.sequence), commit.encode());
            open.write(synced, batch);
            latest = commit;
        } catch (RocksDBException e) {
            // Opening it again is the one sure way out of RocksDB's error states.
            open.close();
            db = null;
            throw failure(e);
        }
    }

    @Override
    public void close() {
        if (db != null) {
            db.close();
        }
        options.close();
    }

    private static SortedMap<Long, byte[]> scan(RocksDB db, byte prefix) throws IOException {
        SortedMap<Long, byte[]> found = new TreeMap<>();
        try (RocksIterator entries = db.newIterator()) {
            for (entries.seek(new byte[] {prefix}); entries.isValid() && entries.key()[0] == prefix; entries.next()) {
                found.put(ByteBuffer.wrap(entries.key()).getLong(1), entries.value());
            }
            entries.status();
        } catch (RocksDBException e) {
            throw failure(e);
        }
        return found;
    }

    private static byte[] key(byte prefix, long id) {
        return ByteBuffer.allocate(9).put(prefix).putLong(id).array();
    }

    private static Options options() {
        return new Options()
                // A torn end of RocksDB's own log is normal after a power loss. Our log's marks catch a greater loss.
                .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
                // What it recovers may be in the page cache alone, so it must be written anew.
                .setAvoidFlushDuringRecovery(false)
                .setParanoidChecks(true)
                .setAllowFAllocate(false)
                .setWriteBufferSize(8 << 20)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setMaxFileOpeningThreads(1)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2)
                .setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
    }

    /** Returns the exception for a failure that is not damage, and throws the one for damage. */
    private static IOException failure(RocksDBException e) {
        String message = "RocksDB: " + e.getMessage();
        if (e.getStatus() != null && e.getStatus().getSubCode() == Status.SubCode.NoSpace) {
            return new IOException(Space.FULL, e);
        }
        if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Corruption) {
            return new IOException(message, e);
        }
        throw new DamagedDiskException(message, e);
    }
}
