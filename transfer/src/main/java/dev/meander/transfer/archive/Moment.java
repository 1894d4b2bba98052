package dev.meander.transfer.archive;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.math.IntMath;
import dev.meander.client.Item;
import dev.meander.client.RecordPage;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.NameSlices;
import dev.meander.transfer.Definitions;
import dev.meander.transfer.Row;
import dev.meander.transfer.backup.Restore;
import dev.meander.transfer.backup.Source;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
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
    private final Definitions definitions;
    private final Instant time;
    private final @Nullable String layer;
    private final Path scratch;
    private final int parts;
    private final int bucketsPerPart;
    private final Map<String, HistoryRecord> lastDrops = new HashMap<>();
    private final Set<String> leftOut = new ConcurrentSkipListSet<>();

    /** What a restore that was then under way had written of its progress. */
    private List<Item> ledgers = List.of();

    private @Nullable Buckets buckets;
    private long clusterMillis = Long.MAX_VALUE;

    Moment(
            List<String> ids,
            List<Replay> replays,
            Definitions definitions,
            Instant time,
            @Nullable String layer,
            Path scratch) {
        this.ids = ids;
        this.replays = replays;
        this.definitions = definitions;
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
    public Definitions definitions() {
        return definitions;
    }

    @Override
    public int parts() {
        return parts;
    }

    /** Reads, and so checks, all that the time needs. */
    @Override
    public void prepare(IntPredicate wanted) throws IOException {
        close();
        int count = parts * bucketsPerPart;
        Buckets sorted = new Buckets(scratch, count, Runtime.getRuntime().maxMemory() / 4);
        buckets = sorted;
        byte[] only = layer == null ? null : LayerNames.prefix(layer);
        byte[] own = LayerNames.prefix(LayerNames.RESTORE);
        Survivors progress = new Survivors();
        Consumer<HistoryRecord> sort = record -> {
            if (record.isOfLayer(own)) {
                progress.add(record);
                return;
            }
            if (only != null && !record.isOfLayer(only)) {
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
        ledgers =
                progress.puts().map(put -> RecordPage.item(put, clusterMillis)).toList();
        checkArgument(
                !wasClosed(layer),
                "at %s, %s was being restored, and had only a part of its items. Choose a time before or after that",
                time,
                layer == null ? "the cluster" : "the layer " + layer);
    }

    private boolean wasClosed(@Nullable String name) {
        return !ledgers.isEmpty() && ledgers.stream().anyMatch(ledger -> Restore.closes(ledger, name));
    }

    /** Of the parts that have been read: the layers that were being restored at the time, and so had been shown to nobody. */
    public Set<String> leftOut() {
        return leftOut;
    }

    @Override
    public void read(int part, Consumer<Row> sink) throws IOException {
        long line = 0;
        for (int bucket = part * bucketsPerPart; bucket < (part + 1) * bucketsPerPart; bucket++) {
            Survivors items = new Survivors();
            lastDrops.values().forEach(items::add);
            requireNonNull(buckets).read(bucket, items::add);
            for (HistoryRecord put : items.puts().toList()) {
                Item item = RecordPage.item(put, clusterMillis);
                if (wasClosed(item.layer())) {
                    leftOut.add(item.layer());
                } else {
                    sink.accept(Source.row(++line, item.layer(), item));
                }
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
