package dev.meander.server.shape;

import com.google.common.collect.Streams;
import dev.meander.geo.Tiling;
import dev.meander.protocol.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tiles a server's shapes away from its loop. Small ones go many at a time, and never wait for a large one. */
public final class TilingQueue {
    private static final int SMALL_BYTES = 16 << 10;

    /** About 50 ms of work. */
    private static final int BATCH_BYTES = 64 << 10;

    @SuppressWarnings("ArrayRecordComponent")
    private record Job(byte[] row, BooleanSupplier isWanted, Consumer<@Nullable Tiling> then) {}

    private final Loop loop;
    private final Lane small = new Lane();
    private final Lane large = new Lane();

    public TilingQueue(Loop loop) {
        this.loop = loop;
    }

    /** Gives what {@link Spread#tile} does, unless it is no longer wanted by its turn. */
    public void tile(byte[] row, BooleanSupplier isWanted, Consumer<@Nullable Tiling> then) {
        Lane lane = row.length <= SMALL_BYTES ? small : large;
        lane.jobs.add(new Job(row, isWanted, then));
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
                    bytes += job.row.length;
                }
            }
            if (!batch.isEmpty()) {
                running = true;
                loop.compute(
                        () -> batch.stream().map(job -> Spread.tile(job.row)).toList(), tilings -> {
                            running = false;
                            proceed();
                            Streams.forEachPair(
                                    batch.stream(), tilings.stream(), (job, tiling) -> job.then.accept(tiling));
                        });
            }
        }
    }
}
