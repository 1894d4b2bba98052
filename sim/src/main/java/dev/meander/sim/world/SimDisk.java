package dev.meander.sim.world;

import static dev.meander.sim.world.World.MILLIS;

import com.google.common.hash.Hashing;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.storage.Changes;
import dev.meander.storage.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One process's use of a disk. Only what has reached the {@link DiskImage} outlives it. */
public final class SimDisk implements Disk {
    /** The state of the hardware, which outlives the process. */
    public static final class Drive {
        public DiskImage image = new DiskImage();
        /** The images that the server has given up, oldest first. */
        public final List<DiskImage> setAside = new ArrayList<>();

        public long syncNanos = MILLIS / 2;
        /** Added to the time that reading a span takes. */
        public long readNanos;
        /** No checkpoint is written while this is set, though the log is. */
        public boolean checkpointsHang;

        /** Of all the rows that have been staged on it. */
        public long stagedBytes;

        /** How often its index has been asked for the size of a span, which on a real disk takes a search in every run. */
        public long spansMeasured;

        /** Added to the time that each checkpoint takes. */
        public long checkpointNanos;
        /** How many rows make a block. */
        public int blockRows = 3;

        /** What the indexes of the blocks are said to take. A large figure leaves a server next to no memory for rows. */
        public long indexBytes;

        /** It has room for its writes, but for no more replicas. */
        public boolean tight;
        /** What it reports, and no write uses up. */
        public long freeBytes = 1L << 40;
        /** Likewise, but for the {@link #stagedBytes}. */
        public long bytesForNewReplicas = 1L << 40;
        /** Free space is below the reserve while this is positive, but writes still succeed. */
        public int nearlyFull;
        /** Beside {@link #nearlyFull}. */
        public boolean belowHalfTheReserve;
        /** No write succeeds while this is positive. */
        public int full;
        /** Whether it has been told that it may drop rows. It drops none, since they take no space here. */
        public boolean mayGiveUpRows;
        /** How long the scrub takes to find a bad block. */
        public long scrubNanos = 2000 * MILLIS;

        private Runnable scrub = () -> {};

        /** As {@link DiskImage#damage}, also while a process runs. */
        public void damage(Span span) {
            image.damage(span);
            scrub.run();
        }

        /** Only while no process uses it. */
        public void setAside() {
            setAside.add(image);
            image = new DiskImage();
        }
    }

    /** Writes that reach the image in order, a group at a time. */
    private final class Writer {
        private record Write(Runnable effect, Runnable callback) {}

        private final Queue<Write> waiting = new ArrayDeque<>();
        private final int slowness;
        private final BooleanSupplier hangs;

        Writer(int slowness, BooleanSupplier hangs) {
            this.slowness = slowness;
            this.hangs = hangs;
        }

        void add(Runnable effect, Runnable callback) {
            if (loop.alive() && !failed) {
                waiting.add(new Write(effect, callback));
                if (waiting.size() == 1) {
                    sync();
                }
            }
        }

        private void sync() {
            int group = waiting.size();
            world.after(drive.full > 0 ? 100 * MILLIS : slowness * duration(), () -> {
                if (!loop.alive() || failed) {
                    return;
                }
                for (int i = 0; i < group && drive.full == 0 && !hangs.getAsBoolean(); i++) {
                    Write write = waiting.remove();
                    write.effect.run();
                    loop.at(world.now(), write.callback);
                }
                if (!waiting.isEmpty()) {
                    sync();
                }
            });
        }

        void keepSome() {
            int kept = drive.full > 0 || world.chance(0.5) ? 0 : world.random().nextInt(waiting.size() + 1);
            waiting.stream().limit(kept).forEach(write -> write.effect.run());
            world.count("disk.unsynced-write-lost", waiting.size() - kept);
            waiting.clear();
        }
    }

    private final SimLoop loop;
    private final World world;
    private final Drive drive;
    private final DiskImage image;
    private final Writer log = new Writer(1, () -> false);
    private final Writer checkpoints;
    private final Queue<Changes> unwritten = new ArrayDeque<>();
    private long appended;
    private long synced;
    private long lastRead;
    private long lastCheckpoint = Long.MIN_VALUE;
    private boolean failed;
    private Consumer<Span> onDamage = span -> {};

    public SimDisk(SimLoop loop, Drive drive) {
        this.loop = loop;
        this.world = loop.computer.world;
        this.drive = drive;
        this.checkpoints = new Writer(4, () -> drive.checkpointsHang);
        this.image = drive.image;
        this.appended = image.lastBatch;
        this.synced = image.lastBatch;
    }

    @Override
    public Recovered recover() {
        return image.recovered();
    }

    @Override
    public long syncedBatches() {
        return synced;
    }

    @Override
    public void append(byte[] batch, Runnable callback) {
        long number = ++appended;
        loop.computer.processor.chargeLog(batch.length);
        world.witness(Hashing.crc32c().hashBytes(batch).asInt());
        log.add(() -> image.append(number, batch), () -> {
            synced = number;
            callback.run();
        });
    }

    @Override
    public void checkpoint(Changes changes, Runnable durable) {
        long retired = appended;
        unwritten.add(changes);
        Runnable write = () -> checkpoints.add(() -> image.checkpoint(unwritten.remove(), retired), durable);
        if (drive.checkpointNanos == 0 && lastCheckpoint < world.now()) {
            write.run();
        } else {
            lastCheckpoint = Math.max(lastCheckpoint + 1, world.now()) + drive.checkpointNanos;
            world.after(lastCheckpoint - world.now(), write);
        }
    }

    @Override
    public <T extends RowReader> void read(Span span, T reader, Consumer<T> done, Runnable damaged) {
        read(copy(span), span, reader, done, damaged);
    }

    @Override
    public <T extends RowReader> void readDurable(Span span, T reader, Consumer<T> done, Runnable damaged) {
        readAt(world.now() + 2 * duration() + drive.readNanos, image.copyRows(span), span, reader, done, damaged);
    }

    @Override
    public View view(Span whole) {
        DiskImage view = copy(whole);
        return new View() {
            @Override
            public <T extends RowReader> void read(Span span, T reader, Consumer<T> done, Runnable damaged) {
                SimDisk.this.read(view, span, reader, done, damaged);
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public Stage stage(Span span) {
        Changes staged = new Changes();
        return new Stage() {
            @Override
            public void add(Changes rows, Runnable written, Runnable full) {
                drive.stagedBytes += rows.bytes();
                staged.addAll(rows);
                answer(duration() / 4, written, full);
            }

            @Override
            public void finish(Runnable durable, Runnable full) {
                answer(2 * duration(), durable, full);
            }

            @Override
            public void commitWith(Changes changes) {
                changes.deleteRows(span);
                changes.addAll(staged);
            }

            @Override
            public void discard() {}
        };
    }

    private void answer(long afterNanos, Runnable done, Runnable full) {
        loop.at(world.now() + afterNanos, () -> {
            if (!failed) {
                (drive.full > 0 ? full : done).run();
            }
        });
    }

    private <T extends RowReader> void read(DiskImage view, Span span, T reader, Consumer<T> done, Runnable damaged) {
        lastRead = Math.max(lastRead, Math.max(world.now(), lastCheckpoint) + 2 * duration() + drive.readNanos);
        readAt(lastRead, view, span, reader, done, damaged);
    }

    private <T extends RowReader> void readAt(
            long nanos, DiskImage view, Span span, T reader, Consumer<T> done, Runnable damaged) {
        loop.at(nanos, () -> {
            if (failed) {
                return;
            }
            if (!view.isDamaged(span) || reader.salvages()) {
                view.salvage(span, reader);
            }
            if (view.isDamaged(span)) {
                reportDamage();
                damaged.run();
            } else {
                done.accept(reader);
            }
        });
    }

    /** It sees no checkpoint that is not written when it begins, and may overtake other reads. */
    @Override
    public <T extends RowReader> void readStored(List<Span> spans, T reader, Consumer<T> done, Runnable damaged) {
        List<Span> sorted = new SpanSet(spans).spans();
        DiskImage view = new DiskImage();
        sorted.forEach(span -> view.addRows(image, span));
        loop.at(world.now() + duration() / 2 + drive.readNanos, () -> {
            if (failed) {
                return;
            }
            if (sorted.stream().anyMatch(view::isDamaged)) {
                reportDamage();
                damaged.run();
            } else {
                view.rows(Span.ALL).forEach((row, value) -> reader.row(row.key, row.name, value));
                reader.end();
                done.accept(reader);
            }
        });
    }

    @Override
    public long bytesIn(Span span) {
        drive.spansMeasured++;
        return image.rows(span).entrySet().stream()
                .mapToLong(row -> row.getKey().name.length + row.getValue().length)
                .sum();
    }

    @Override
    public Span blocksAround(Span span) {
        return image.around(span, drive.blockRows / 2);
    }

    @Override
    public Predicate<Span> mayHoldLayers(List<byte[]> prefixes) {
        return span -> image.isDamaged(span)
                || image.rows(span).keySet().stream()
                        .anyMatch(row -> prefixes.stream().anyMatch(prefix -> Changes.startsWith(row.name, prefix)));
    }

    @Override
    public void readHistory(long offset, int length, Consumer<byte[]> done) {
        loop.at(world.now() + duration() / 8 + drive.readNanos, () -> {
            if (!failed) {
                done.accept(image.readHistory(offset, length));
            }
        });
    }

    @Override
    public long indexBytes() {
        return drive.indexBytes;
    }

    @Override
    public void onDamage(Consumer<Span> listener) {
        onDamage = listener;
        drive.scrub = () -> loop.at(world.now() + drive.scrubNanos, this::reportDamage);
        if (image.isDamaged(Span.ALL)) {
            drive.scrub.run();
        }
    }

    /** As on a real disk, the report may cross a checkpoint that erases the keys. */
    private void reportDamage() {
        if (!failed) {
            image.badBlocks.spans().forEach(onDamage);
        }
    }

    private DiskImage copy(Span span) {
        DiskImage view = image.copyRows(span);
        List.copyOf(unwritten).forEach(changes -> changes.replay(view));
        return view;
    }

    @Override
    public long scrubRead() {
        return drive.readNanos == 0 ? 0 : 1 + world.now() / drive.readNanos;
    }

    @Override
    public boolean hasRoom() {
        return drive.nearlyFull == 0 && drive.full == 0;
    }

    @Override
    public boolean hasRoomToSpare() {
        return hasRoom() && !drive.tight;
    }

    @Override
    public long freeBytes() {
        return drive.full > 0 ? 0 : drive.freeBytes;
    }

    @Override
    public long bytesForNewReplicas() {
        return drive.bytesForNewReplicas - drive.stagedBytes;
    }

    @Override
    public boolean hasRoomToCatchUp() {
        return drive.full == 0 && !drive.belowHalfTheReserve;
    }

    @Override
    public void giveUp(BiPredicate<Key, byte[]> rows, long ageNanos) {
        drive.mayGiveUpRows = true;
    }

    @Override
    public boolean waitsForRoom() {
        return drive.full > 0;
    }

    /** A crash or a failed sync: some of the oldest unsynced writes reach the disk, and nothing more ever does. */
    public void fail() {
        failed = true;
        log.keepSome();
        checkpoints.keepSome();
    }

    private long duration() {
        return drive.syncNanos / 2 + world.random().nextLong(drive.syncNanos);
    }
}
