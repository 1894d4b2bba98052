package dev.meander.server.recovery.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.testkit.StillLoop;
import dev.meander.wire.Message;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SessionTest extends StillLoop implements Loop, Network, Link {
    private final List<Runnable> timers = new ArrayList<>();
    private final List<Handler> handlers = new ArrayList<>();
    private long lastCall;

    /** A comparison reads more pages in a few seconds than the heap holds. */
    @Test
    void noTimerKeepsAReplyInMemory() {
        WeakReference<Message> reply = answeredCall(new Session(this, this));

        System.gc();

        assertThat(reply.get()).isNull();
        assertThat(timers).isNotEmpty();
    }

    private WeakReference<Message> answeredCall(Session session) {
        CompletableFuture<Message> call = session.call(
                "n1:1", Message.newBuilder().setRecovery(RecoveryRequest.getDefaultInstance()), Session.DISK_NANOS);
        handlers.getFirst().opened(this);
        handlers.getFirst()
                .received(
                        this,
                        Message.newBuilder()
                                .setCall(lastCall)
                                .setRecoveryReply(RecoveryReply.getDefaultInstance())
                                .build());
        assertThat(call).isCompleted();
        return new WeakReference<>(call.join());
    }

    @Override
    public Link connect(String address, Handler handler) {
        handlers.add(handler);
        return this;
    }

    @Override
    public void send(Message message) {
        lastCall = message.getCall();
    }

    @Override
    public boolean writable() {
        return true;
    }

    @Override
    public Access access() {
        return Access.WRITE;
    }

    @Override
    public void close() {}

    @Override
    public void listen(String address, Handler handler) {}

    @Override
    public void schedule(long delayNanos, Runnable task) {
        timers.add(task);
    }
}
