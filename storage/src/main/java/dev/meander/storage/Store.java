package dev.meander.storage;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The checkpoint in RocksDB, a row per item. Used by one thread. */
final class Store implements AutoCloseable {
    // A cell is never negative, so rows sort below these prefixes.
    private static final byte STAMP = (byte) 0x80;
    private static final byte RECORD = (byte) 0x81;

    private final Path dir;
    private final Options options = Rocks.options();
    private @Nullable RocksDB db;
    private Checkpoint latest = Checkpoint.EMPTY;
    private ByteBuffer scratch = ByteBuffer.allocateDirect(4096);

    Store(Path dir) {
        this.dir = dir;
    }

    static void create(Path dir) throws IOException {
        try (Options options = Rocks.options().setCreateIfMissing(true);
                RocksDB db = RocksDB.open(options, dir.toString());
                WriteOptions synced = new WriteOptions().setSync(true)) {
            db.put(synced, key(STAMP, 0), stamp(Checkpoint.EMPTY));
        } catch (RocksDBException e) {
            throw new IOException("cannot create " + dir + ": " + e.getMessage(), e);
        }
    }

    Checkpoint latest() throws IOException {
        db();
        return latest;
    }

    long storedBytes() {
        try {
            return db == null
                    ? 0
                    : db.getLongProperty("rocksdb.live-sst-files-size")
                            + db.getLongProperty("rocksdb.cur-size-all-mem-tables");
        } catch (RocksDBException e) {
            throw new IllegalStateException(e);
        }
    }

    SortedMap<Long, byte[]> records() throws IOException {
        SortedMap<Long, byte[]> records = new TreeMap<>();
        scan(new byte[] {RECORD}, new byte[] {RECORD + 1}, (key, value) -> records.put(id(key), value));
        return records;
    }

    void read(Span span, Disk.RowReader reader) throws IOException {
        if (!span.isEmpty()) {
            scan(key(span.start()), key(span.end()), (key, value) -> {
                ByteBuffer parts = ByteBuffer.wrap(key);
                reader.row(new Key(parts.getLong(), parts.getLong()), Arrays.copyOfRange(key, 16, key.length), value);
            });
        }
        reader.end();
    }

    /** Atomic and durable. May be tried again after a failure. */
    void write(Changes changes, Checkpoint checkpoint) throws IOException {
        RocksDB open = db();
        if (latest.equals(checkpoint)) {
            return;
        }
        try (WriteBatch batch = new WriteBatch((int) Math.min(1 << 30, changes.bytes() + 128));
                WriteOptions synced = new WriteOptions().setSync(true)) {
            Encoder encoder = new Encoder(batch);
            changes.replay(encoder, encoder.rows::add);
            encoder.flushRows();
            // The first stamp stays and each later one replaces the last, so a lost stretch leaves a wrong count.
            if (latest.number() > 0) {
                batch.delete(key(STAMP, latest.number()));
            }
            batch.put(key(STAMP, checkpoint.number()), stamp(checkpoint));
            open.write(synced, batch);
            latest = checkpoint;
        } catch (RocksDBException e) {
            // Opening again is the one sure way out of RocksDB's error states.
            open.close();
            db = null;
            throw Rocks.failure(e);
        }
    }

    @Override
    public void close() {
        if (db != null) {
            db.close();
        }
        options.close();
    }

    private RocksDB db() throws IOException {
        if (db != null) {
            return db;
        }
        try {
            db = RocksDB.open(options, dir.toString());
        } catch (RocksDBException e) {
            throw Rocks.failure(e);
        }
        List<Checkpoint> stamps = new ArrayList<>();
        scan(new byte[] {STAMP}, new byte[] {STAMP + 1}, (key, value) -> {
            ByteBuffer parts = ByteBuffer.wrap(value);
            stamps.add(new Checkpoint(id(key), parts.getLong(), parts.getLong()));
        });
        if (stamps.isEmpty()
                || stamps.size() > 2
                || stamps.getFirst().number() != 0
                || stamps.getLast().number() < latest.number()) {
            throw new DamagedDiskException("RocksDB has lost checkpoints; it holds " + stamps);
        }
        latest = stamps.getLast();
        return db;
    }

    private void scan(byte[] from, byte[] to, BiConsumer<byte[], byte[]> consumer) throws IOException {
        try (Slice end = new Slice(to);
                ReadOptions bounded = new ReadOptions().setIterateUpperBound(end);
                RocksIterator rows = db().newIterator(bounded)) {
            for (rows.seek(from); rows.isValid(); rows.next()) {
                consumer.accept(rows.key(), rows.value());
            }
            rows.status();
        } catch (RocksDBException e) {
            throw Rocks.failure(e);
        }
    }

    private static byte[] key(Key key) {
        return ByteBuffer.allocate(16).putLong(key.cell()).putLong(key.hash()).array();
    }

    private static byte[] key(byte prefix, long id) {
        return ByteBuffer.allocate(9).put(prefix).putLong(id).array();
    }

    private static long id(byte[] key) {
        return ByteBuffer.wrap(key).getLong(1);
    }

    private static byte[] stamp(Checkpoint checkpoint) {
        return ByteBuffer.allocate(16)
                .putLong(checkpoint.batches())
                .putLong(checkpoint.logPosition())
                .array();
    }

    private interface Edit {
        void run() throws RocksDBException;
    }

    /** Sorts rows, since the memtable takes them faster in order, and keeps only the last change of each. */
    private final class Encoder implements Changes.Target {
        final WriteBatch batch;
        final List<PackedRow> rows = new ArrayList<>();

        Encoder(WriteBatch batch) {
            this.batch = batch;
        }

        void flushRows() throws RocksDBException {
            rows.sort(null);
            for (int i = 0; i < rows.size(); i++) {
                PackedRow row = rows.get(i);
                if (i + 1 < rows.size() && row.compareTo(rows.get(i + 1)) == 0) {
                    continue;
                }
                int from = row.start + PackedRow.KEY_OFFSET;
                int keyBytes = row.valueStart() - from;
                int bytes = row.end() - from;
                if (scratch.capacity() < bytes) {
                    scratch = ByteBuffer.allocateDirect(2 * bytes);
                }
                scratch.put(0, row.bytes, from, bytes);
                if (row.isDeletion()) {
                    batch.delete(scratch.slice(0, keyBytes));
                } else {
                    batch.put(scratch.slice(0, keyBytes), scratch.slice(keyBytes, bytes - keyBytes));
                }
            }
            rows.clear();
        }

        @Override
        public void putRow(Key key, byte[] name, byte[] value) {
            throw new AssertionError("rows arrive packed");
        }

        @Override
        public void deleteRow(Key key, byte[] name) {
            throw new AssertionError("rows arrive packed");
        }

        @Override
        public void deleteRows(Span span) {
            if (!span.isEmpty()) {
                edit(this::flushRows);
                edit(() -> batch.deleteRange(key(span.start()), key(span.end())));
            }
        }

        @Override
        public void putRecord(long id, byte[] value) {
            edit(() -> batch.put(key(RECORD, id), value));
        }

        @Override
        public void deleteRecord(long id) {
            edit(() -> batch.delete(key(RECORD, id)));
        }

        private void edit(Edit edit) {
            try {
                edit.run();
            } catch (RocksDBException e) {
                throw new UncheckedIOException(new IOException(e));
            }
        }
    }
}
