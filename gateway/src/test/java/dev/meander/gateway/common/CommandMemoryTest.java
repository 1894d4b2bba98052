package dev.meander.gateway.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.AsyncClient;
import dev.meander.client.ClientOptions;
import dev.meander.gateway.resp.DropsInDoubt;
import dev.meander.gateway.resp.RespConnection;
import dev.meander.net.Security;
import dev.meander.net.SlowCallLog;
import dev.meander.protocol.Link;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.testkit.StillLoop;
import dev.meander.wire.Message;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a Redis command holds is counted while it runs, and a lack of memory garbles no reply. The cluster never answers. */
class CommandMemoryTest extends StillLoop implements Loop, Network {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private final AsyncClient client = AsyncClient.on(this, this, ClientOptions.of("n:1"));
    private final EmbeddedChannel caller = new EmbeddedChannel();
    private Worker worker;

    @ParameterizedTest
    @ValueSource(strings = {"EXISTS", "DEL", "ZREM", "GEOPOS"})
    void aLongCommandTakesAboutWhatIsCountedForIt(String command) {
        Limits limits = serve(1 << 30);
        long before = liveBytes();

        send(command, 500_000);

        assertThat(liveBytes() - before).isLessThan(limits.heldBytes.get() * 3 / 2);
    }

    @Test
    void theStepsOfACommandNeedRoom() {
        serve(300_000);

        send("GEOPOS", 2000);

        assertThat(caller.<ByteBuf>readOutbound().toString(UTF_8)).startsWith("-ERR overloaded");
    }

    @Test
    void aPipelineThatWaitsIsReadOnlyAFewKilobytesAhead() {
        serve(1 << 30);
        send("ZREM", 2);
        send("ZCARD", 1);
        int read = 0;

        for (; caller.config().isAutoRead() && read < 1 << 20; read += 600) {
            caller.writeInbound(Unpooled.wrappedBuffer("PING\r\n".repeat(100).getBytes(UTF_8)));
        }

        assertThat(read).isBetween(1, 8 << 10);
    }

    @Test
    void aCallerThatHangsUpFreesNothingUntilItsCallsEnd() {
        Limits limits = serve(1 << 30);
        send("ZREM", 5000);
        long held = limits.heldBytes.get();

        caller.close().syncUninterruptibly();
        runTasks();
        assertThat(limits.connections).hasValue(0);
        assertThat(limits.heldBytes).hasPositiveValue().hasValue(held);

        client.close();
        runTasks();
        assertThat(limits.heldBytes).hasValue(0);
    }

    @Test
    void aReplyThatFindsNoDirectMemoryEndsItsConnectionAndReachesNoOther() {
        serve(1 << 30);
        EmbeddedChannel other = new EmbeddedChannel();
        RespConnection.serve(worker, other, new DropsInDoubt());
        caller.config().setAllocator(new AbstractByteBufAllocator() {
            @Override
            public ByteBuf ioBuffer(int bytes) {
                throw new OutOfMemoryError("Cannot reserve direct buffer memory");
            }

            @Override
            protected ByteBuf newHeapBuffer(int bytes, int most) {
                return Unpooled.buffer(bytes, most);
            }

            @Override
            protected ByteBuf newDirectBuffer(int bytes, int most) {
                return Unpooled.buffer(bytes, most);
            }

            @Override
            public boolean isDirectBufferPooled() {
                return false;
            }
        });

        caller.writeInbound(Unpooled.copiedBuffer("NOSUCHCOMMAND\r\n", UTF_8));
        other.writeInbound(Unpooled.copiedBuffer("PING\r\n", UTF_8));
        runTasks();

        assertThat(other.<ByteBuf>readOutbound().toString(UTF_8)).isEqualTo("+PONG\r\n");
        assertThat(caller.isOpen()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void nothingIsSentAfterAWriteThatHasFailed(int bytes) {
        caller.pipeline().addLast(new ChannelOutboundHandlerAdapter() {
            boolean failed;

            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) throws Exception {
                if (!failed) {
                    failed = true;
                    throw new OutOfMemoryError("Cannot reserve direct buffer memory");
                }
                super.write(context, message, promise);
            }
        });
        serve(1 << 30);

        caller.writeInbound(Unpooled.copiedBuffer(
                "*2\r\n$4\r\nECHO\r\n$" + bytes + "\r\n" + "x".repeat(bytes) + "\r\nPING\r\n", UTF_8));
        runTasks();

        assertThat(caller.outboundMessages()).isEmpty();
        assertThat(caller.isOpen()).isFalse();
    }

    private Limits serve(long bytes) {
        Limits limits = new Limits(bytes, false);
        Metrics metrics = new Metrics(limits, new SlowCallLog(Duration.ofHours(1)));
        worker = new Worker(this, client, Security.none(), limits, metrics);
        RespConnection.serve(worker, caller, new DropsInDoubt());
        return limits;
    }

    private void send(String command, int arguments) {
        StringBuilder text =
                new StringBuilder("*" + (1 + arguments) + "\r\n$" + command.length() + "\r\n" + command + "\r\n");
        for (int i = 0; i < arguments; i++) {
            text.append("$7\r\n").append(1_000_000 + i).append("\r\n");
        }
        caller.writeInbound(Unpooled.wrappedBuffer(text.toString().getBytes(UTF_8)));
        runTasks();
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private static long liveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void listen(String address, Link.Handler handler) {}

    @Override
    public Link connect(String address, Link.Handler handler) {
        return new Link() {
            @Override
            public void send(Message message) {}

            @Override
            public boolean writable() {
                return false;
            }

            @Override
            public Access access() {
                return Access.PEER;
            }

            @Override
            public void close() {}
        };
    }
}
