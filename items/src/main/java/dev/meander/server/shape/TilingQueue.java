package dev.meander.server.shape;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Geometry;
import dev.meander.geo.Tiling;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tiles a server's shapes away from its loop. Small ones go many at a time, and never wait for a large one. */
public final class TilingQueue {
    private static final int SMALL_BYTES = 16 << 10;

    /** About 50 ms of work. */
    private static final int BATCH_BYTES = 64 << 10;

    /** Of the outlines and tilings that are kept from their check until their write is logged. */
    private static final int KEPT_BYTES = 8 << 20;

    /** @param work runs away from the loop, and gives what is then to be done on it */
    private record Job(int bytes, BooleanSupplier isWanted, Supplier<Runnable> work) {}

    private final Cache<ByteString, Tiling> checked = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(KEPT_BYTES)
            .weigher((ByteString outline, Tiling tiling) -> outline.size() + tiling.bytes())
            .build();

    /** For the rows that its callers have fetched, from before they are tiled until they are spread. */
    public final OldRowRoom oldRows;

    private final Loop loop;
    private final Lane small = new Lane();
    private final Lane large = new Lane();

    public TilingQueue(Loop loop, long oldRowBytes) {
        this.oldRows = new OldRowRoom(oldRowBytes);
        this.loop = loop;
    }

    /** Says why the outline is no polygon, or null if it is one, unless that is no longer wanted by its turn. */
    public void check(ByteString outline, BooleanSupplier isWanted, Consumer<@Nullable String> then) {
        add(new Job(outline.size(), isWanted, () -> {
            byte[] bytes = outline.toByteArray();
            try {
                Tiling tiling = Geometry.decode(bytes).checkedTiling();
                return () -> {
                    checked.put(UnsafeByteOperations.unsafeWrap(bytes), tiling);
                    then.accept(null);
                };
            } catch (RuntimeException invalid) {
                return () -> then.accept(String.valueOf(invalid.getMessage()));
            }
        }));
    }

    /** Gives what {@link Spread#tile} does, unless it is no longer wanted by its turn. At once, if the outline has just been checked. */
    public void tile(byte[] row, BooleanSupplier isWanted, Consumer<@Nullable Tiling> then) {
        int length = Outlines.length(row);
        Tiling known =
                checked.asMap().remove(UnsafeByteOperations.unsafeWrap(row, Rows.attributesAt(row) - length, length));
        if (known != null) {
            then.accept(known);
            return;
        }
        add(new Job(row.length, isWanted, () -> {
            Tiling tiling = Spread.tile(row);
            return () -> then.accept(tiling);
        }));
    }

    private void add(Job job) {
        Lane lane = job.bytes <= SMALL_BYTES ? small : large;
        lane.jobs.add(job);
        lane.proceed();
    }

    private final class Lane {
        final ArrayDeque<Job> jobs = new ArrayDeque<>();
        boolean running;

        void proceed() {
            List<Job> batch = new ArrayList<>();
            for (int bytes = 0; !running && bytes < BATCH_BYTES && !jobs.isEmpty(); ) {
                Job job = jobs.remove();
                if (job.isWanted.getAsBoolean()) {
                    batch.add(job);
                    bytes += job.bytes;
                }
            }
            if (!batch.isEmpty()) {
                running = true;
                loop.compute(() -> batch.stream().map(job -> job.work.get()).toList(), endings -> {
                    running = false;
                    proceed();
                    endings.forEach(Runnable::run);
                });
            }
        }
    }
}
