package dev.meander.server.range.memory;

import dev.meander.geo.Span;
import dev.meander.server.base.Counters;
import dev.meander.server.base.Services;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.health.DiskWork;
import dev.meander.server.range.state.RangeState;
import dev.meander.storage.Disk;
import java.util.ArrayDeque;
import java.util.List;

/**
 * One queue of small reads into the memory of ranges that are not whole there. Room is made before a read begins. If there
 * is none to be had, the reads go on one at a time, so that no budget is too small to get anything done.
 */
final class PartialReads {
    /** Enough to keep an SSD busy, and few enough that the other queue's reads are not far behind. */
    private static final int MAX_UNDER_WAY = 64;

    /** About a tenth of a second's work for an SSD. */
    private static final int MAX_WAITING = 1024;

    /** See {@link RangeState.Reads#read}. */
    record Request(
            Replica replica, RangeState state, List<Span> spans, long bytes, RangeState.Loader loader, Runnable ended) {
        /** Whether the state is still that of a replica here. */
        @SuppressWarnings("ReferenceEquality") // A snapshot or a merge puts another object in its place.
        boolean isCurrent() {
            return replica.status != Replica.Status.REMOVED && replica.state() == state;
        }
    }

    private final Services services;
    private final Disk disk;
    private final DiskWork work;
    private final RowBudget budget;
    private final long pauseNanos;
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private int underWay;
    private long endedNanos = Long.MIN_VALUE / 2;
    private boolean retrying;

    /** {@code pauseNanos} lies between two reads for which there is no room. */
    PartialReads(Services services, Disk disk, DiskWork work, RowBudget budget, long pauseNanos) {
        this.services = services;
        this.disk = disk;
        this.work = work;
        this.budget = budget;
        this.pauseNanos = pauseNanos;
    }

    boolean isBehind() {
        return waiting.size() >= MAX_WAITING;
    }

    void add(Request request) {
        waiting.add(request);
        if (waiting.size() == 1) {
            start();
        }
    }

    void start() {
        while (underWay < MAX_UNDER_WAY && !waiting.isEmpty()) {
            Request request = waiting.element();
            if (!request.isCurrent() || request.replica.isQuarantined()) {
                services.loop().execute(waiting.remove().ended);
            } else if (budget.makeRoom(request.bytes) || mayGoWithoutRoom()) {
                underWay++;
                budget.add(waiting.remove().bytes, 0);
                services.counters().count(Counters.Event.BLOCK_READS);
                // A read that keeps no rows is a pass over its whole range.
                DiskWork.Queue.Job job = (request.bytes == 0 ? work.longReads : work.blockReads).begin();
                disk.readStored(
                        request.spans,
                        request.loader,
                        _ -> finish(request, job, true),
                        () -> finish(request, job, false));
            } else {
                return;
            }
        }
    }

    /** If not, {@link #start} is sure to be called again. */
    private boolean mayGoWithoutRoom() {
        long leftNanos = endedNanos + pauseNanos - services.loop().nanos();
        if (leftNanos > 0 && !retrying) {
            retrying = true;
            services.loop().schedule(leftNanos, () -> {
                retrying = false;
                start();
            });
        }
        return underWay == 0 && leftNanos <= 0;
    }

    private void finish(Request request, DiskWork.Queue.Job job, boolean whole) {
        job.end();
        long before = request.state.memoryBytes();
        if (whole && request.isCurrent()) {
            request.loader.install();
        }
        budget.add(-request.bytes, request.state.memoryBytes() - before);
        underWay--;
        endedNanos = services.loop().nanos();
        request.ended.run();
        start();
    }
}
