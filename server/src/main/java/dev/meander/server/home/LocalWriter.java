package dev.meander.server.home;

import static dev.meander.server.base.Counters.Event.LOCAL_MISSES;
import static dev.meander.server.base.Counters.Event.WRITES_GROUND_BEHIND;
import static dev.meander.server.home.HomeLeader.failed;

import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Overload;
import dev.meander.server.base.Services;
import dev.meander.server.ground.GroundState;
import dev.meander.server.ground.LocalWrites;
import dev.meander.server.ground.StepService;
import dev.meander.server.range.Replica;
import dev.meander.server.range.Replicas;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.StepRequest;
import dev.meander.wire.Write;
import dev.meander.wire.WriteResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Admits the writes that clients send straight to the ground, and has them logged with their range's steps. */
final class LocalWriter {
    private static final int FULL_BYTES = 256 << 10;

    /** Writes of one request to one range. */
    private static final class Batch {
        final StepRequest.Builder request = StepRequest.newBuilder();
        final List<Consumer<WriteResult>> replies = new ArrayList<>(2);
        long beganNanos;
        int bytes;
    }

    /** The writes before one range's log. */
    private static final class Queue {
        final Admission admission = new Admission();
        /** Oldest first. */
        final Set<Batch> batches = new LinkedHashSet<>();
    }

    private final Services services;
    private final Replicas replicas;
    private final StepService steps;
    private final WriteRoom room;
    private final Map<Long, Queue> queues = new LinkedHashMap<>();
    private final Map<Long, Batch> unsent = new LinkedHashMap<>();

    LocalWriter(Services services, Replicas replicas, StepService steps, WriteRoom room) {
        this.services = services;
        this.replicas = replicas;
        this.steps = steps;
        this.room = room;
    }

    /** The write goes on at the next {@link #flush}. */
    void submit(ItemName name, Write write, Consumer<WriteResult> reply) {
        long cell = Geo.cell(write.getLat(), write.getLon());
        Key key = name.groundKey(cell);
        Replica range = replicas.owning(key);
        if (range == null || range.leadership().isEmpty()) {
            reply.accept(failed(range == null ? replicas.notHere(key) : range.notLeader()));
            return;
        }
        // A miss is not logged. A range that is not in memory cannot tell, and leaves it to the log.
        GroundState state = (GroundState) range.state();
        if (state.resident() && !state.mayTake(name, write, cell, services.clock())) {
            services.counters().count(LOCAL_MISSES);
            reply.accept(LocalWrites.ASK_HOME);
            return;
        }
        Admission admission = queues.computeIfAbsent(range.id(), _ -> new Queue()).admission;
        if (!admission.admit() || (admission.isLate() && room.isHalfFull())) {
            reply.accept(failed(Overload.refuse(
                    services.counters(), WRITES_GROUND_BEHIND, "range " + range.id() + " is behind with its writes")));
            return;
        }
        Batch batch = unsent.computeIfAbsent(range.id(), _ -> new Batch());
        if (batch.replies.isEmpty()) {
            batch.request
                    .setRange(range.id())
                    .setGeneration(range.descriptor().getGeneration())
                    .setKey(Wire.of(key));
        }
        batch.request.addWrites(write).addCells(cell);
        batch.replies.add(reply);
        batch.bytes += write.getSerializedSize();
        if (batch.bytes >= FULL_BYTES) {
            flush();
        }
    }

    void flush() {
        if (!unsent.isEmpty()) {
            unsent.forEach(this::send);
            unsent.clear();
        }
    }

    void tick(long nowNanos) {
        queues.values().removeIf(queue -> queue.batches.isEmpty() && !queue.admission.isLate());
        for (Queue queue : queues.values()) {
            queue.admission.observe(
                    queue.batches.stream()
                            .mapToInt(batch -> batch.replies.size())
                            .sum(),
                    queue.batches.isEmpty()
                            ? 0
                            : nowNanos - queue.batches.iterator().next().beganNanos,
                    services.map().failover().stallNanos());
        }
    }

    private void send(long range, Batch batch) {
        Queue queue = queues.computeIfAbsent(range, _ -> new Queue());
        batch.beganNanos = services.loop().nanos();
        queue.batches.add(batch);
        steps.handle(batch.request.build(), reply -> {
            queue.batches.remove(batch);
            queue.admission.finished(
                    batch.replies.size(), batch.beganNanos, services.loop().nanos());
            answer(batch, reply);
        });
    }

    private static void answer(Batch batch, Message.Builder reply) {
        Failure failure = reply.hasFailure() ? reply.getFailure() : null;
        for (int i = 0; i < batch.replies.size(); i++) {
            batch.replies.get(i).accept(failure == null ? reply.getStepReply().getWritten(i) : failed(failure));
        }
    }
}
