package dev.meander.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PassLoopTest {
    private final CompletableFuture<List<String>> ended = new CompletableFuture<>();
    private final PassLoop loop = new PassLoop(Thread::new, ended::completeExceptionally);

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void theThreadOutlivesAThrowOutsideATaskAndOneInItsReport() throws Exception {
        PassLoop full = new PassLoop(Thread::new, failure -> {
            throw new OutOfMemoryError("in the report");
        });
        EmbeddedChannel socket = new EmbeddedChannel() {
            @Override
            public EmbeddedChannel flush() {
                full.defer(() -> ended.complete(List.of("alive")));
                throw new OutOfMemoryError("in a write");
            }
        };
        full.execute(() -> {
            Outbox outbox = new Outbox(full, socket);
            outbox.reserve(1).writeByte(1);
            outbox.written();
        });

        assertThat(ended.get()).containsExactly("alive");
        full.submit(() -> {}).get();
        assertThat(full.isShuttingDown()).isFalse();
        full.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void aTaskThatIsHandedInRunsBeforeThoseThatInputHasDeferred() throws Exception {
        List<String> events = new ArrayList<>();
        loop.execute(() -> {
            loop.defer(() -> {
                events.add("round");
                ended.complete(List.copyOf(events));
            });
            loop.handIn(() -> events.add("synced"));
        });

        assertThat(ended.get()).containsExactly("synced", "round");
    }

    @Test
    void aPostponedTaskWaitsForTheNextPassAndItsReplies() throws Exception {
        List<String> events = new ArrayList<>();
        loop.execute(() -> loop.defer(() -> {
            EmbeddedChannel socket = new EmbeddedChannel();
            Outbox outbox = new Outbox(loop, socket);
            loop.postpone(() -> {
                events.add("long work, with " + socket.outboundMessages().size() + " written");
                ended.complete(events);
            });
            // Netty's own queue stands for the next pass's input.
            loop.execute(() -> loop.defer(() -> {
                events.add("query");
                outbox.reserve(1).writeByte(1);
                outbox.written();
            }));
        }));

        assertThat(ended.get()).containsExactly("query", "long work, with 1 written");
    }
}
