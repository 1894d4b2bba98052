package dev.meander.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.util.Environment;

/** How RocksDB is loaded and set up, and what its errors mean. */
final class Rocks {
    /** Failures that say nothing against the files. Calling them damage would have a sound node rebuilt. */
    private static final List<String> ENVIRONMENT =
            List.of("Too many open files", "Permission denied", "Read-only file system", "Cannot allocate memory");

    private Rocks() {}

    /** Unpacks the library into a folder that this process has locked, and unlinks it, so no kill leaves it behind. */
    static void load(Path lockedDir) throws IOException {
        NativeLibraryLoader.getInstance().loadLibrary(lockedDir.toString());
        RocksDB.loadLibrary();
        Files.deleteIfExists(lockedDir.resolve(Environment.getJniLibraryFileName("rocksdb")));
    }

    static Options options() {
        try (CompactionOptionsUniversal universal = new CompactionOptionsUniversal()) {
            return new Options()
                    // A torn end of RocksDB's own log is normal after a power loss. Losing more is caught by our marks.
                    .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
                    // What it recovers may be in the page cache alone, so it must be written anew.
                    .setAvoidFlushDuringRecovery(false)
                    .setParanoidChecks(true)
                    .setAllowFAllocate(false)
                    .setWriteBufferSize(Long.getLong("wb", 32) << 20)
                    .setAllowConcurrentMemtableWrite(false)
                    .setCompressionType(CompressionType.NO_COMPRESSION)
                    .setCompactionStyle(Boolean.getBoolean("level") ? CompactionStyle.LEVEL : CompactionStyle.UNIVERSAL)
                    .setCompactionOptionsUniversal(universal
                            .setMaxSizeAmplificationPercent(150)
                            .setMinMergeWidth(Integer.getInteger("width", 6))
                            .setSizeRatio(20))
                    .setLevel0FileNumCompactionTrigger(Integer.getInteger("runs", 16))
                    .setLevel0SlowdownWritesTrigger(60)
                    .setLevel0StopWritesTrigger(80)
                    .setTargetFileSizeBase(256 << 20)
                    .setMaxBackgroundJobs(2)
                    .setMaxFileOpeningThreads(1)
                    // Spreads out writeback, which would otherwise hold up the log's syncs.
                    .setBytesPerSync(1 << 20)
                    .setStatsDumpPeriodSec(0)
                    .setStatsPersistPeriodSec(0)
                    .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                    .setKeepLogFileNum(2)
                    .setTableFormatConfig(
                            new BlockBasedTableConfig().setNoBlockCache(true).setBlockSize(64 << 10));
        }
    }

    /** The exception to throw for a failure that is not damage; throws itself for one that is. */
    static IOException failure(RocksDBException e) {
        String message = "RocksDB: " + e.getMessage();
        if (Space.meansFull(message) || ENVIRONMENT.stream().anyMatch(message::contains)) {
            return new IOException(message, e);
        }
        throw new DamagedDiskException(message, e);
    }
}
