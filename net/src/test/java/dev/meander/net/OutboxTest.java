package dev.meander.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OutboxTest {
    private static final int REPLY_BYTES = 1 << 20;

    /** Takes nothing until it is told to. */
    private static final class SlowSocket extends EmbeddedChannel {
        @Override
        protected void doWrite(ChannelOutboundBuffer waiting) {}

        void takeAll() {
            ChannelOutboundBuffer waiting = unsafe().outboundBuffer();
            while (!waiting.isEmpty()) {
                waiting.remove();
            }
        }
    }

    @Test
    void aReplyThatLeftEarlierInThePassIsNotCountedWithTheNext() throws Exception {
        PassLoop loop = new PassLoop(Thread::new, failure -> {});
        long unsent = loop.submit(() -> {
                    SlowSocket socket = new SlowSocket();
                    Outbox outbox = new Outbox(loop, socket);
                    send(outbox);
                    socket.takeAll();
                    long counted = send(outbox);
                    socket.takeAll();
                    return counted;
                })
                .get();
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();

        assertThat(unsent).isBetween((long) REPLY_BYTES, 2L * REPLY_BYTES - 1);
    }

    private static long send(Outbox outbox) {
        outbox.reserve(REPLY_BYTES).writeZero(REPLY_BYTES);
        outbox.written();
        return outbox.unsentBytes();
    }
}
