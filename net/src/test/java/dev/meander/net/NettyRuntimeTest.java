package dev.meander.net;

import static dev.meander.net.Probe.next;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.meander.protocol.Link;
import dev.meander.protocol.Protocol;
import dev.meander.wire.Drop;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.Write;
import dev.meander.wire.WriteRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyRuntimeTest {
    private static final byte[] GREETING =
            Samples.frame(Compatibility.offer(Protocol.CLIENT).build().toByteArray());

    private static final int WELCOME_BYTES =
            8 + Message.newBuilder().setVersion(1).build().getSerializedSize();

    private final Probe server = new Probe(Security.none());
    private final Probe client = new Probe(Security.none());

    @AfterEach
    void stop() {
        client.close();
        server.close();
    }

    @Test
    void aThreadThatStartsLaterHasTheSameClock() throws Exception {
        try (NettyRuntime first = NettyRuntime.start("first", Security.none(), thrown -> {})) {
            Thread.sleep(200);
            long before = first.nanos();
            try (NettyRuntime second = NettyRuntime.start("second", Security.none(), thrown -> {})) {
                assertThat(second.nanos()).isBetween(before, first.nanos());
            }
        }
    }

    @Test
    void messagesOfEverySizeComeBackInOrder() throws Exception {
        server.onMessage = Link::send;
        Link link = client.open(server.listen());
        List<Message> sent = new ArrayList<>();
        for (int bytes = 0; bytes < 16_000_000; bytes = bytes * 3 + 1) {
            sent.add(Samples.rows(bytes + 1, bytes));
            sent.add(Message.getDefaultInstance());
        }
        client.run(() -> sent.forEach(link::send));
        for (Message message : sent) {
            assertThat(next(client.received).equals(message)).isTrue();
        }
        assertThat(server.ask(next(server.opened)::access)).isEqualTo(Link.Access.PEER);
    }

    @Test
    void whatWasSentBeforeACloseArrivesAndEachEndHearsOfItOnce() throws Exception {
        Link link = client.open(server.listen());
        client.run(() -> {
            link.send(Samples.rows(1, 100));
            link.close();
            link.close();
            link.send(Samples.rows(2, 100));
            assertThat(client.closed).isEmpty();
        });
        assertThat(next(client.closed)).isEqualTo("closed by this end");
        assertThat(next(server.closed)).isEqualTo("closed by the other end");
        assertThat(server.received).containsExactly(Samples.rows(1, 100));
        stop();
        assertThat(client.closed).isEmpty();
        assertThat(server.closed).isEmpty();
    }

    @Test
    void closingTheRuntimeSendsWhatWasQueuedAndFreesThePort() throws Exception {
        int port = server.listen();
        client.open(port);
        Link link = next(server.opened);
        server.runtime.execute(() -> link.send(Samples.rows(1, 100)));
        server.close();
        assertThat(next(client.received)).isEqualTo(Samples.rows(1, 100));
        client.runtime.listen("127.0.0.1:" + port, client);
    }

    @Test
    void theLoopGoesOnBesideLongWorkAndThenGetsItsResult() throws Exception {
        CompletableFuture<String> fromTheLoop = new CompletableFuture<>();
        CompletableFuture<String> result = new CompletableFuture<>();
        client.run(() -> client.runtime.compute(
                fromTheLoop::join, value -> result.complete(value + " " + client.runtime.inLoop())));
        client.run(() -> fromTheLoop.complete("done"));
        assertThat(result.get()).isEqualTo("done true");
    }

    @Test
    void aLinkThatCannotOpenSaysWhy() throws Exception {
        client.dial(Probe.freePort());
        assertThat(next(client.closed)).contains("refused");
        client.run(() -> client.runtime.connect("localhost", client));
        assertThat(next(client.closed)).contains("host:port");
        assertThat(client.opened).isEmpty();
    }

    @Test
    void hostNamesAreLookedUp() throws Exception {
        int port = server.listen();
        client.run(() -> client.runtime.connect("localhost:" + port, client));
        assertThat(client.ask(next(client.opened)::writable)).isTrue();
    }

    @Test
    void aTakenPortIsRefused() throws Exception {
        String address = "127.0.0.1:" + server.listen();
        assertThatThrownBy(() -> client.runtime.listen(address, client)).hasMessageContaining(address);
        assertThatThrownBy(() -> client.run(() -> client.runtime.listen(address, client)))
                .hasMessageContaining("in use");
    }

    @Test
    void malformedFramesGetAFailureThatNamesTheCause() throws Exception {
        int port = server.listen();
        byte[] flipped = Samples.frame(Samples.rows(1, 10).toByteArray());
        flipped[12] ^= 1;
        assertThat(refusal(port, "GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8))).contains("format version 71");
        assertThat(refusal(port, Samples.frame(new byte[2000]))).contains("over the limit of 1024");
        assertThat(refusal(port, GREETING, flipped)).contains("checksum");
        assertThat(refusal(port, GREETING, Samples.frame(new byte[] {-1}))).contains("no valid message");
        assertThat(server.received).isEmpty();
    }

    /** A client sends requests only once its greeting is answered. So none can reach a server that has restarted since. */
    @Test
    void theRestOfAnEarlierLinkIsNotServed() throws Exception {
        int port = server.listen();
        Message.Builder request = Message.newBuilder().setCall(3).setCluster(4);
        for (Message late : List.of(
                request.setWrite(WriteRequest.newBuilder()
                                .addWrites(Write.newBuilder().setStamp(3)))
                        .build(),
                request.setDrop(Drop.newBuilder().setLayer("bikes").setStamp(3)).build())) {
            byte[] frame = Samples.frame(late.toByteArray());
            for (int from = 0; from < frame.length; from++) {
                byte[] rest = Bytes.concat(Arrays.copyOfRange(frame, from, frame.length), frame, new byte[1024]);
                assertThat(refusal(port, rest)).isNotEmpty();
            }
        }
        assertThat(server.received).isEmpty();
    }

    @Test
    void anOversizedMessageClosesTheLink() throws Exception {
        Link link = client.open(server.listen());
        client.run(() -> link.send(Samples.rows(1, 1 << 24)));
        assertThat(next(client.closed)).contains("over the limit");
        assertThat(next(server.received).getFailure().getCode()).isEqualTo(Failure.Code.TOO_LARGE);
    }

    @Test
    void aClientThatDoesNotReadIsNotReadEither() throws Exception {
        int requests = 2000;
        Message reply = Samples.rows(1, 100_000);
        AtomicInteger answered = new AtomicInteger();
        server.onMessage = (link, message) -> {
            answered.incrementAndGet();
            link.send(reply);
        };
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.listen())) {
            socket.getOutputStream().write(GREETING);
            for (int i = 0; i < requests; i++) {
                socket.getOutputStream().write(Samples.frame(new byte[0]));
            }
            Link link = next(server.opened);
            while (server.ask(link::writable)) {
                Thread.sleep(5);
            }
            Thread.sleep(300);
            assertThat(answered.get()).isLessThan(requests / 4);
            socket.getInputStream().skipNBytes(WELCOME_BYTES + requests * (8L + reply.getSerializedSize()));
            assertThat(answered).hasValue(requests);
        }
    }

    @Test
    void aBacklogWithoutEndClosesTheLink() throws Exception {
        Message reply = Samples.rows(1, 1 << 20);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.listen())) {
            socket.getOutputStream().write(GREETING);
            Link link = next(server.opened);
            for (int i = 0; i < 200; i++) {
                server.run(() -> link.send(reply));
            }
            assertThat(next(server.closed)).contains("does not read");
        }
    }

    @Test
    void aTaskThatQueuesItselfForEverStarvesNothing() throws Exception {
        server.onMessage = Link::send;
        server.runtime.execute(new Runnable() {
            @Override
            public void run() {
                server.runtime.execute(this);
            }
        });
        Link link = client.open(server.listen());
        for (int call = 1; call <= 200; call++) {
            Message message = Samples.rows(call, 10);
            client.run(() -> link.send(message));
            assertThat(next(client.received)).isEqualTo(message);
        }
    }

    @Test
    void aLongPassDoesNotHoldBackAReply() throws Exception {
        Link link = client.open(server.listen());
        CountDownLatch arrived = new CountDownLatch(1);
        server.onMessage = (from, message) -> arrived.countDown();
        BlockingQueue<Long> missing = new LinkedBlockingQueue<>();
        client.run(() -> {
            client.runtime.execute(() -> link.send(Samples.rows(1, 10)));
            for (int i = 0; i < 10_000; i++) {
                client.runtime.execute(() -> {
                    long start = System.nanoTime();
                    while (arrived.getCount() > 0 && System.nanoTime() - start < 1_000_000) {
                        Thread.onSpinWait();
                    }
                });
            }
            client.runtime.execute(() -> missing.add(arrived.getCount()));
        });
        assertThat(next(missing)).isZero();
    }

    @Test
    void timersRunInOrderAndNeverEarly() throws Exception {
        BlockingQueue<Long> fired = new LinkedBlockingQueue<>();
        server.run(() -> {
            for (long delay : new long[] {200_000, 3_000_000, 40_000_000}) {
                long due = server.runtime.nanos() + delay;
                server.runtime.schedule(delay, () -> fired.add(server.runtime.nanos() >= due ? delay : -1));
            }
        });
        assertThat(List.of(next(fired), next(fired), next(fired))).containsExactly(200_000L, 3_000_000L, 40_000_000L);
    }

    @Test
    void whatTasksTimersAndHandlersThrowReachesTheHook() throws Exception {
        Runnable thrower = () -> {
            throw new AssertionError("broken");
        };
        server.onMessage = (link, message) -> thrower.run();
        server.runtime.execute(thrower);
        server.run(() -> server.runtime.schedule(1, thrower));
        Link link = client.open(server.listen());
        client.run(() -> link.send(Samples.rows(1, 1)));
        for (int i = 0; i < 3; i++) {
            assertThat(next(server.uncaught)).hasMessage("broken");
        }
    }

    @Test
    void aRequestThatWouldBalloonIsRefusedUndecoded() throws Exception {
        int port = server.listen();
        byte[] manyWrites = emptyWrites(PartCount.MAX_PARTS + 1).toByteArray();
        byte[] manyUnknownFields = HexFormat.of().parseHex("f80100".repeat(PartCount.MAX_PARTS + 1));
        assertThat(refusal(port, GREETING, Samples.frame(manyWrites))).contains("at most 250000 parts");
        assertThat(refusal(port, GREETING, Samples.frame(manyUnknownFields))).contains("at most 250000 parts");

        Link link = client.open(port);
        client.run(() -> link.send(emptyWrites(PartCount.MAX_PARTS - 1)));
        assertThat(next(server.received).getWrite().getWritesCount()).isEqualTo(PartCount.MAX_PARTS - 1);
    }

    @Test
    void connectionsPastTheLimitAreRefusedUntilOneCloses() throws Exception {
        int port = Probe.freePort();
        server.run(() -> server.runtime.listen("127.0.0.1:" + port, server, new Occupancy(2, 2, 1 << 20, 1 << 20)));
        Link first = client.open(port);
        client.open(port);
        client.dial(port);
        assertThat(next(client.closed)).isEqualTo("overloaded: the server takes at most 2 connections");

        client.run(first::close);
        Link admitted = null;
        while (admitted == null) {
            client.dial(port);
            admitted = client.opened.poll(1500, TimeUnit.MILLISECONDS);
        }
        assertThat(client.ask(admitted::writable)).isTrue();
    }

    private static Message emptyWrites(int count) {
        return Message.newBuilder()
                .setCall(1)
                .setWrite(
                        WriteRequest.newBuilder().addAllWrites(Collections.nCopies(count, Write.getDefaultInstance())))
                .build();
    }

    /** The message of the last frame that the server sends before it closes. */
    private static String refusal(int port, byte[]... input) throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            for (byte[] bytes : input) {
                socket.getOutputStream().write(bytes);
            }
            ByteBuf answer = Unpooled.wrappedBuffer(socket.getInputStream().readAllBytes());
            FrameReader reader = new FrameReader();
            Message last = Message.getDefaultInstance();
            while (answer.isReadable()) {
                last = FrameReader.parse(reader.next(answer, 1024));
            }
            return last.getFailure().getMessage();
        }
    }
}
