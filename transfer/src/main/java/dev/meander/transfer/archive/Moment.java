package dev.meander.transfer.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.math.IntMath;
import dev.meander.client.RecordPage;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.NameSlices;
import dev.meander.transfer.Row;
import dev.meander.transfer.backup.Source;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The items that an archive has for one time, as parts for a restore. */
public final class Moment implements Source, Closeable {
    private static final long PART_ITEMS = 250_000;
    private static final int MIN_PARTS = 16;
    private static final int MAX_PARTS = 512;
    private static final int MAX_BUCKETS = 1 << 16;

    /** Of the heap, for one bucket's records. Up to eight are read at once, and each takes some three times its bytes. */
    private static final int HEAP_PER_BUCKET_BYTE = 64;

    private final List<String> ids;
    private final List<Replay> replays;
    private final Instant time;
    private final @Nullable String layer;
    private final Path scratch;
    private final int parts;
    private final int bucketsPerPart;
    private final Map<String, HistoryRecord> lastDrops = new HashMap<>();
    private @Nullable Buckets buckets;
    private long clusterMillis = Long.MAX_VALUE;

    Moment(List<String> ids, List<Replay> replays, Instant time, @Nullable String layer, Path scratch) {
        this.ids = ids;
        this.replays = replays;
        this.time = time;
        this.layer = layer;
        this.scratch = scratch;
        long items = replays.stream().mapToLong(replay -> replay.base().items()).sum();
        this.parts = IntMath.ceilingPowerOfTwo(Math.clamp(items / PART_ITEMS, MIN_PARTS, MAX_PARTS));
        long partBytes = replays.stream().mapToLong(Replay::mostBytes).sum() / parts;
        this.bucketsPerPart = IntMath.ceilingPowerOfTwo(Math.clamp(
                1 + partBytes * HEAP_PER_BUCKET_BYTE / Runtime.getRuntime().maxMemory(), 1, MAX_BUCKETS / parts));
    }

    @Override
    public String id() {
        return Hashing.sha256()
                .hashString(ids + "/" + time + "/" + parts, UTF_8)
                .toString();
    }

    @Override
    public Optional<Instant> time() {
        return Optional.of(time);
    }

    @Override
    public int parts() {
        return parts;
    }

    /** Reads, and so checks, all that the time needs. */
    @Override
    public void prepare(IntPredicate wanted) throws IOException {
        int count = parts * bucketsPerPart;
        Buckets sorted = new Buckets(scratch, count, Runtime.getRuntime().maxMemory() / 4);
        buckets = sorted;
        byte[] only = LayerNames.prefix(layer == null ? LayerNames.RESTORE : layer);
        Consumer<HistoryRecord> sort = record -> {
            if (record.isOfLayer(only) == (layer == null)) {
                return;
            }
            if (!record.isOfItem()) {
                // A copy, which does not keep its whole frame in memory.
                lastDrops.merge(
                        record.layer(),
                        record.withoutDropTime(),
                        (old, next) -> next.version() > old.version() ? next : old);
                return;
            }

            int bucket = NameSlices.of(record.hash(), count);
            if (wanted.test(bucket / bucketsPerPart)) {
                sorted.add(bucket, record);
            }
        };
        for (Replay replay : replays) {
            clusterMillis = Math.min(clusterMillis, replay.run(sort));
        }
        sorted.flush();
    }

    @Override
    public void read(int part, Consumer<Row> sink) throws IOException {
        long line = 0;
        for (int bucket = part * bucketsPerPart; bucket < (part + 1) * bucketsPerPart; bucket++) {
            Survivors items = new Survivors();
            lastDrops.values().forEach(items::add);
            requireNonNull(buckets).read(bucket, items::add);
            for (HistoryRecord put : items.puts().toList()) {
                sink.accept(Source.row(++line, put.layer(), RecordPage.item(put, clusterMillis)));
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (buckets != null) {
            buckets.close();
        }
    }
}
