package dev.meander.server.home.link;

import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.StepAnswer;
import dev.meander.protocol.Wire;
import dev.meander.server.transport.Detour;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.StepRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Passes the calls of several servers' homes on to one leader of a crowd, as one call for each range. It repeats none, and
 * keeps nothing that a home could not send again.
 */
final class Combiner implements GroundLink.Waiter {
    /** All that waits goes in one burst, whatever the link's window. */
    private static final int MAX_WAITING_BYTES = 256 << 10;

    private record Start(long node, long boot) {}

    /** A call that is to be passed on. Only one from another server has its steps in the request too. */
    record Passed(StepRequest request, List<ChangeRecord> steps, Consumer<Message.Builder> reply) {
        int bytes() {
            return ChangeRecords.size(steps);
        }
    }

    private final long self;
    private final GroundCaller caller;
    private final GroundLink link;
    private Map<Long, List<Passed>> byRange = new LinkedHashMap<>();
    private int waitingBytes;
    private long restNanos;
    private boolean rested;

    Combiner(long self, GroundCaller caller, GroundLink link) {
        this.self = self;
        this.caller = caller;
        this.link = link;
    }

    void add(Passed call) {
        if (link.isSilent() || waitingBytes > MAX_WAITING_BYTES) {
            decline(List.of(call));
            return;
        }
        byRange.computeIfAbsent(call.request().getRange(), _ -> new ArrayList<>())
                .add(call);
        waitingBytes += call.bytes();
        flushSoon();
    }

    @Override
    public void endRest() {
        rested = true;
        flushSoon();
    }

    @Override
    public void flushSoon() {
        caller.flushSoon(link);
    }

    void flush() {
        if (byRange.isEmpty()) {
            return;
        }
        if (link.isSilent()) {
            take().values().forEach(Combiner::decline);
        } else if (restNanos > 0 && !rested) {
            link.rest(this, restNanos);
        } else if (link.room() == 0) {
            link.await(this);
        } else {
            take().values().forEach(this::send);
        }
    }

    boolean isIdle() {
        return byRange.isEmpty();
    }

    private Map<Long, List<Passed>> take() {
        Map<Long, List<Passed>> taken = byRange;
        byRange = new LinkedHashMap<>();
        waitingBytes = 0;
        rested = false;
        return taken;
    }

    private void send(List<Passed> calls) {
        StepRequest first = calls.getFirst().request();
        StepRequest.Builder all = StepRequest.newBuilder()
                .setRange(first.getRange())
                .setGeneration(first.getGeneration())
                .setKey(first.getKey())
                .setSender(self);
        Set<Long> homes = new LinkedHashSet<>();
        Map<Start, DiskProgress> disks = new LinkedHashMap<>();
        List<ChangeRecord> steps = new ArrayList<>();
        int bytes = 0;
        for (Passed call : calls) {
            StepRequest request = call.request();
            all.setGeneration(Math.min(all.getGeneration(), request.getGeneration()));
            steps.addAll(call.steps());
            if (request.getTimeMs() != 0 && (all.getTimeMs() == 0 || request.getTimeMs() < all.getTimeMs())) {
                all.setTimeMs(request.getTimeMs());
            }
            homes.add(request.getSender());
            bytes += call.bytes();
            for (DiskProgress disk : request.getDisksList()) {
                disks.merge(
                        new Start(disk.getNode(), disk.getBoot()),
                        disk,
                        (one, other) -> one.getSyncs() >= other.getSyncs() ? one : other);
            }
        }
        link.call(
                all.addAllCombinedSenders(homes).addAllDisks(disks.values()),
                steps,
                bytes,
                reply -> replied(calls, reply));
    }

    private void replied(List<Passed> calls, Message reply) {
        if (Detour.isLost(reply)) {
            decline(calls);
        } else if (reply.hasFailure()) {
            refuse(calls, reply.getFailure());
        } else {
            // A new piece asks for no rest until it has measured its rate.
            long asked = 1000L * reply.getStepReply().getRestMicros();
            restNanos = asked > 0 ? asked : restNanos;
            StepAnswer.of(reply.getStepReply())
                    .divide(
                            calls,
                            call -> call.steps.size(),
                            (call, own) -> call.reply.accept(own.toMessage(reply.getStepReply())));
        }
    }

    private static void refuse(List<Passed> calls, Failure failure) {
        calls.forEach(call -> call.reply.accept(Message.newBuilder().setFailure(failure)));
    }

    private static void decline(List<Passed> calls) {
        refuse(calls, Wire.failure(Failure.Code.IN_DOUBT, "the steps could not be passed on"));
    }
}
