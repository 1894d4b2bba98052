package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.testkit.StillLoop;
import dev.meander.wire.Message;
import dev.meander.wire.Ping;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A thread's own lateness does not count against the server that it calls. */
class HeldUpCallsTest extends StillLoop implements Loop, Network, Link {
    private static final long MS = 1_000_000;

    private final List<Runnable> timers = new ArrayList<>();
    private final List<Message> replies = new ArrayList<>();
    private final Calls calls = new Calls(this, this);
    private long now;
    private boolean closed;

    @Test
    void aPingOutlastsPassesThatAreLongerThanItsTimeoutButNotASilentServer() {
        calls.call("n1:1", Message.newBuilder().setPing(Ping.getDefaultInstance()), 3000 * MS, replies::add);
        pass(5, 1600 * MS);
        assertThat(replies).isEmpty();

        pass(150, 20 * MS);
        assertThat(replies).singleElement().matches(Message::hasFailure);
    }

    @Test
    void anyOtherCallEndsOnTimeAndOnlyTrueSilenceClosesItsLink() {
        calls.call("n1:1", Message.newBuilder(), 3500 * MS, replies::add);
        pass(3, 1600 * MS);
        assertThat(replies).hasSize(1);
        assertThat(closed).isFalse();

        calls.call("n1:1", Message.newBuilder(), 3500 * MS, replies::add);
        pass(180, 20 * MS);
        assertThat(closed).isTrue();
    }

    private void pass(int count, long nanos) {
        for (int i = 0; i < count; i++) {
            now += nanos;
            List<Runnable> due = List.copyOf(timers);
            timers.clear();
            due.forEach(Runnable::run);
        }
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        timers.add(task);
    }

    @Override
    public Link connect(String address, Handler handler) {
        return this;
    }

    @Override
    public void send(Message message) {}

    @Override
    public boolean writable() {
        return true;
    }

    @Override
    public Access access() {
        return Access.WRITE;
    }

    @Override
    public void close() {
        closed = true;
    }

    @Override
    public void listen(String address, Handler handler) {}
}
