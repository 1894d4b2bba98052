package dev.meander.server.recovery;

import dev.meander.protocol.Calls;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.RecoveryRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A call that uses a disk. Its timeout begins anew whenever its server has read more rows for a recovery. */
public final class WatchedCall {
    /** So often the server is asked how it is getting on. */
    public static final long POLL_NANOS = 5_000_000_000L;

    private static final long NEVER_NANOS = Long.MAX_VALUE / 4;

    private final Loop loop;
    private final Calls calls;
    private final String address;
    private final long timeoutNanos;
    private final BiConsumer<Survey, CompletableFuture<Message>> polled;
    /** Null once it is complete: the timer must not keep the reply, which may be a large page. */
    private @Nullable CompletableFuture<Message> awaited;

    private long reads;
    private long sinceNanos;

    /** @param polled is given each survey, which is empty if the server has not answered, and may end the call */
    public WatchedCall(
            Loop loop,
            Calls calls,
            String address,
            long timeoutNanos,
            BiConsumer<Survey, CompletableFuture<Message>> polled) {
        this.loop = loop;
        this.calls = calls;
        this.address = address;
        this.timeoutNanos = timeoutNanos;
        this.polled = polled;
        this.sinceNanos = loop.nanos();
    }

    /** Only once. */
    public CompletableFuture<Message> send(Message.Builder request) {
        CompletableFuture<Message> reply = new CompletableFuture<>();
        awaited = reply;
        var _ = reply.whenComplete((_, _) -> awaited = null);
        calls.call(address, request, NEVER_NANOS, reply::complete);
        goOn();
        return reply;
    }

    private void goOn() {
        loop.schedule(POLL_NANOS, () -> {
            if (awaited != null) {
                Message.Builder request = Message.newBuilder()
                        .setRecovery(
                                RecoveryRequest.newBuilder().setSurvey(RecoveryRequest.Survey.getDefaultInstance()));
                calls.call(
                        address,
                        request,
                        POLL_NANOS,
                        reply -> judge(reply.getRecoveryReply().getSurvey()));
            }
        });
    }

    private void judge(Survey survey) {
        CompletableFuture<Message> reply = awaited;
        if (reply == null) {
            return;
        }
        if (survey.getReads() > reads) {
            reads = survey.getReads();
            sinceNanos = loop.nanos();
        }
        polled.accept(survey, reply);
        if (loop.nanos() - sinceNanos >= timeoutNanos) {
            reply.complete(Wire.failed(Failure.Code.IN_DOUBT, address + ": no reply in time")
                    .build());
        } else {
            goOn();
        }
    }
}
