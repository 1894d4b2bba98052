package dev.meander.server.recovery;

import dev.meander.server.base.Services;
import dev.meander.wire.Message;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The way of a server that founds a range to the rows on any server's disk, its own included. */
final class OtherDisks {
    /** Without a row read, as for the server that founds. */
    private static final long PATIENCE_NANOS = 60_000_000_000L;

    private static final long LONGEST_PAGE_NANOS = 10 * PATIENCE_NANOS;
    private static final long RETRY_NANOS = 200_000_000;

    private final Services services;
    private final BiConsumer<RecoveryRequest, Consumer<Message.Builder>> self;
    private final long run;
    private final ReadCount reads;
    private final Consumer<String> failed;

    /** @param self serves a request on this server */
    OtherDisks(
            Services services,
            BiConsumer<RecoveryRequest, Consumer<Message.Builder>> self,
            long run,
            ReadCount reads,
            Consumer<String> failed) {
        this.services = services;
        this.self = self;
        this.run = run;
        this.reads = reads;
        this.failed = failed;
    }

    boolean isGone(long node) {
        return node != services.node() && services.addressOf(node) == null;
    }

    /**
     * Sends a request that only reads. A server that has just restarted has answered the coordinator, while this one may
     * still have the link to its last process. So only an answer, or the end of the patience, is a failure.
     */
    void read(long node, RecoveryRequest.Builder request, Consumer<RecoveryReply> done) {
        read(node, request.setRun(run).build(), services.loop().nanos() + PATIENCE_NANOS, done);
    }

    private void read(long node, RecoveryRequest request, long deadlineNanos, Consumer<RecoveryReply> done) {
        String address = services.addressOf(node);
        if (node == services.node()) {
            self.accept(request, reply -> take(node, reply.build(), done));
        } else if (address == null) {
            fail(node, "it has been given up");
        } else {
            long leftNanos = deadlineNanos - services.loop().nanos();
            // Bounded, or two servers that wait for each other would take that for progress.
            long beganNanos = services.loop().nanos();
            WatchedCall call = new WatchedCall(services.loop(), services.calls(), address, leftNanos, (_, _) -> {
                if (services.loop().nanos() - beganNanos < LONGEST_PAGE_NANOS) {
                    reads.waited();
                }
            });
            var _ = call.send(Message.newBuilder().setRecovery(request))
                    .thenAccept(reply -> services.loop().execute(() -> {
                        if (reply.getCall() == 0 && services.loop().nanos() + RETRY_NANOS < deadlineNanos) {
                            services.loop().schedule(RETRY_NANOS, () -> read(node, request, deadlineNanos, done));
                        } else {
                            take(node, reply, done);
                        }
                    }));
        }
    }

    private void take(long node, Message reply, Consumer<RecoveryReply> done) {
        if (reply.hasFailure()) {
            fail(node, reply.getFailure().getMessage());
        } else {
            done.accept(reply.getRecoveryReply());
        }
    }

    private void fail(long node, String reason) {
        failed.accept("it cannot read the disk of " + services.nameOf(node) + ": " + reason);
    }
}
